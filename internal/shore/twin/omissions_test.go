package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOmittedSamplesRestartOnlyTheDelaysOfTheirChannel(t *testing.T) {
	for _, lacksSamples := range []bool{false, true} {
		for column := range uint64(3) {
			o := newOrderFixture(t, 2*time.Second)
			index := o.live.parameters.Rows.End
			o.live = o.device.startSegment(schema.High, false)
			o.live.parameters.Omissions = schema.Omissions{
				IsStated: true, Channels: rangeset.Set{{Start: column, End: column + 1}},
			}
			for range 30 {
				o.nowMs, index = o.nowMs+tickMs, index+2
				o.live.nextRows = schema.FrameRows{IsStated: true, Start: index - 1, End: index}
				if lacksSamples {
					o.live.nextRows.Start, o.live.nextRows.LacksSamples = index-2, true
				}
				o.save(o.live.encodeNumber(o.nowMs, 25))
				o.restoreSnapshot(o.takeSnapshot())
			}
			expect.Equal(t, "whether the alarm on column 0 is active", o.getAlarm("a", "overspeed").IsActive,
				column != 0)
		}
	}
}

func TestRefusedRowJustBeforeASkipIsPending(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.nowMs += 3000
	// Row 10 had a timestamp in the future, and row 11 is the first to be accepted again.
	live.parameters.Skip, live.parameters.Omissions.Channels = schema.SkipInterruption, rangeset.Set{{End: 3}}
	live.nextRows = schema.FrameRows{IsStated: true, Start: 11, End: 12}
	f.save(live.encodeTimes(f.nowMs))
	f.expectGaps("speed", f.nowMs, history.Gap{FromMs: startMs + 901, ToMs: f.nowMs, Reason: history.GapPending})
}
