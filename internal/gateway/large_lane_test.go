package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/protocol"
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

// A frame can hold an alarm's only crossing, and backfill does not run in an overload.
func TestLargeFrameIsDeliveredWithoutANewSegment(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 10)
	s.cores[0].devices[0].HandleDirective(new(protocol.Directive).Append(nil))
	isDelivered := false
	s.onDelivery = func(message protocol.Message) { isDelivered = isDelivered || len(message.Payload) > 40_000 }
	s.importRows(schema.High, 50_000)
	s.run(20 * time.Second)
	expect.Equal(t, "is delivered", isDelivered, true)
}
