package twin

import (
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Decimated frames have each sample of step, and only the last of noise. The spool then loses their rows.
func TestLossOfDecimatedRowsMakesNoCertainGapInACompleteChannel(t *testing.T) {
	for _, active := range []capability.Set{0, capability.CompleteChannels} {
		f := newFixture(t, Options{})
		f.applyInput(Input{Capabilities: active})
		device := f.addDevice("a", schema.Channel{Name: "step"}, schema.Channel{Name: "noise", Bound: 1, MaxBound: 1})
		live := device.startSegment(schema.High, false)
		f.runLive(live, 1000)
		fromMs := f.nowMs
		live.parameters.Decimated = true
		for range 4 {
			rows := schema.RowTable{Width: 2}
			for row := range 5 {
				qualities, _ := rows.AppendRow(f.nowMs)
				if qualities[0] = schema.Good; row == 4 {
					qualities[1] = schema.Good
				}
				f.nowMs += tickMs
			}
			f.save(live.encodeRows(&rows))
		}
		lost := newExtent(fromMs, f.nowMs-tickMs)
		lost.IsLost, live.parameters.Decimated = true, false
		f.runLive(live, 1000)
		f.save(device.encodeControl(&protocol.Extents{List: []protocol.Extent{lost}}))

		isUncertainLoss := func(gap history.Gap) bool { return gap.Reason == history.GapLost && gap.IsUncertain }
		// Until the capability is active, the replicas keep the state of release 0.5.0, which lacks the counts.
		for channel, hasGaps := range map[string]bool{"step": active == 0, "noise": true} {
			_, gaps := f.readHistory("a", channel, fromMs-tickMs, f.nowMs-tickMs)
			expect.Equal(t, "whether "+channel+" has gaps", len(gaps) > 0, hasGaps)
			expect.Equal(t, "other gaps of "+channel, len(slices.DeleteFunc(gaps, isUncertainLoss)), 0)
		}
	}
}
