package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBacklogOfARemovedDeviceIsLostUntilItReturns(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 1000)
	fromMs := f.nowMs
	f.advance(10_000)
	f.save(device.encodePending(fromMs, f.nowMs-tickMs))
	live.parameters.Skip = schema.SkipInterruption
	f.runLive(live, tickMs)
	for revision, removed := range [][]string{nil, {"a"}, nil} {
		f.commitConfig(SiteConfig{Revision: uint64(revision + 1), RemovedDevices: removed})
		_, gaps := f.readHistory("a", "speed", fromMs+1000, fromMs+2000)
		expected := history.Gap{FromMs: fromMs + 1000, ToMs: fromMs + 2000, Reason: history.GapPending}
		if removed != nil {
			expected.Reason, expected.IsUncertain = history.GapLost, true
		}
		expect.Equal(t, "gaps", gaps, []history.Gap{expected})
	}
}
