package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// One decimated frame of the large lane occupies the link for about half of its lag limit.
func TestLargeDecimatedLaneDoesNotDecimateHighRepeatedly(t *testing.T) {
	t.Parallel()
	// The longest interval lets a repair be late, so the lag limit holds for every frame only without loss.
	for seed := range uint64(8) {
		runLargeDecimatedLane(t, makeConditions(64), seed+1, 0.99)
	}
	runLargeDecimatedLane(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 1)
}

func runLargeDecimatedLane(t *testing.T, conditions linkemu.Conditions, seed uint64, freshQuantile float64) {
	s := newTestSite(t, conditions, seed, 5)
	s.devices[0].lanes[schema.Normal].addedSize = 15_000
	s.run(30 * time.Second)
	s.resetMeasurements()
	high, startCount := &s.devices[1].heartbeat.Allocations[schema.High], 0
	for range 600 {
		wasDecimated := high.Decimated
		s.run(testRowPeriod)
		if high.Decimated && !wasDecimated {
			startCount++
		}
	}
	s.expectLag(schema.Low, freshQuantile, 10*time.Second)
	s.expectLag(schema.Low, 1, 11*time.Second)
	s.devices[0].lanes[schema.Normal].addedSize = 0
	s.run(30 * time.Second)
	s.expectNominal()
	expect.Equal(t, "decimations of High in a minute of constant demand", startCount, 0)
}

// The device writes 300 kB at once, which the link would carry in 40 s.
func TestImportOfOneDeviceKeepsTheOthersFresh(t *testing.T) {
	t.Parallel()
	for imported := range schema.Priority(schema.PriorityCount) {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 10)
		s.devices[0].lanes[imported].addedSize = 300_000
		s.devices[0].writeRow(s.now, s.sampleBits)
		s.devices[0].lanes[imported].addedSize = 0
		// A request precedes the report of the import.
		s.devices[0].sendFrame(s.now, int(imported))
		for range 400 {
			s.run(testRowPeriod)
			for priority, limit := range schema.DefaultLagLimits() {
				if lag := s.now - s.devices[1].lanes[priority].shoreTime; lag > limit {
					t.Fatalf("an import of %v delays lane %d by %v, beyond %v", imported, priority, lag, limit)
				}
			}
		}
		s.expectNominal()
	}
}

func TestLaneThatExceedsTheLinkIsShedAlone(t *testing.T) {
	t.Parallel()
	for large := range schema.Priority(schema.PriorityCount) {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 10)
		s.devices[0].lanes[large].addedSize = 100_000
		s.run(30 * time.Second)
		s.resetMeasurements()
		s.run(30 * time.Second)
		var expected [schema.PriorityCount]int
		expected[large] = 1
		_, shed := s.countDegraded()
		expect.Equal(t, "shed lanes", shed, expected)
		for priority, limit := range schema.DefaultLagLimits() {
			s.expectLag(schema.Priority(priority), 1, limit)
		}
	}
}

// The lane takes over half of the link, so its restoration would take several seconds.
func TestLargeLaneThatFitsIsNotShedAfterAPause(t *testing.T) {
	t.Parallel()
	for deviceCount := 1; deviceCount <= 2; deviceCount++ {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 256, DelayMs: 300}, 1, deviceCount)
		high := &s.devices[0].lanes[schema.High]
		high.addedSize = 2000
		s.run(10 * time.Second)
		// The frames of a pause of 1.8 s arrive at once.
		high.addedSize *= 18
		s.devices[0].writeRow(s.now, s.sampleBits)
		high.addedSize /= 18
		s.devices[0].sendFrame(s.now, int(schema.High))
		for range 100 {
			s.run(testRowPeriod)
			if _, shed := s.countDegraded(); shed[schema.High] > 0 {
				t.Fatalf("at %v the lane is shed on a site of %d devices", s.now, deviceCount)
			}
		}
		expect.Equal(t, "has a new segment", high.segment > 1, deviceCount > 1)
	}
}
