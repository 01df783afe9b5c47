package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newImportSite returns 10 devices on 64 kbps, of which the first has guards, if any are given.
func newImportSite(t *testing.T, guards ...float64) *testSite {
	s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 10)
	directive := protocol.Directive{Controls: []protocol.ChannelControl{{Guards: guards}}}
	s.cores[0].devices[0].HandleDirective(directive.Append(nil))
	return s
}

// importRows has the first device send size bytes at once, before it can report them. It returns whether their segment
// is rejected within a second.
func (s *testSite) importRows(priority schema.Priority, size float64) (isRejected bool) {
	d := s.devices[0]
	item := &d.lanes[priority]
	segment := item.segment
	item.addedSize += size
	d.writeRow(s.now, s.sampleBits)
	item.addedSize -= size
	d.sendFrame(s.now, int(priority))
	s.run(time.Second)
	return item.segment != segment
}

// isOtherDeviceFresh runs the site for 40 s, and reports whether the second device stays within its lag limits.
func (s *testSite) isOtherDeviceFresh() bool {
	for range 400 {
		s.run(testRowPeriod)
		for priority, limit := range schema.DefaultLagLimits() {
			if s.now-s.devices[1].lanes[priority].shoreTime > limit {
				return false
			}
		}
	}
	return true
}

// The link would carry 300 kB in 46 s.
func TestImportOfOneDeviceKeepsTheOthersFresh(t *testing.T) {
	t.Parallel()
	for imported := range schema.Priority(schema.PriorityCount) {
		s := newImportSite(t)
		s.importRows(imported, 300_000)
		expect.Equal(t, "is fresh beside an import of "+imported.String(), s.isOtherDeviceFresh(), true)
		s.expectNominal()
	}
}

func TestImportOfAGuardedDeviceKeepsTheOthersFresh(t *testing.T) {
	t.Parallel()
	s := newImportSite(t, 50)
	s.importRows(schema.Low, 300_000)
	expect.Failure(t, !s.isOtherDeviceFresh(), "the import makes another device stale")
}

func TestFramesStayIfTheirEventsCouldWaitForBackfill(t *testing.T) {
	t.Parallel()
	expect.Equal(t, "is rejected with a guard", newImportSite(t, 50).importRows(schema.High, 300_000), false)
	expect.Equal(t, "is rejected within the lag limit", newImportSite(t).importRows(schema.High, 10_000), false)

	overloaded := newImportSite(t)
	overloaded.sampleBits = 12
	overloaded.run(30 * time.Second)
	expect.Equal(t, "is rejected in an overload", overloaded.importRows(schema.High, 300_000), false)

	faded := newImportSite(t)
	faded.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 20 })
	faded.run(5 * time.Second)
	expect.Equal(t, "is rejected in a fade", faded.importRows(schema.High, 300_000), false)
}

func TestLaneThatExceedsTheLinkIsShedAlone(t *testing.T) {
	t.Parallel()
	for large := range schema.Priority(schema.PriorityCount) {
		s := newImportSite(t)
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
	}
}
