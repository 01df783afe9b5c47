package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// addSlowChannelDevice saves one row with both channels at startMs.
func (f *fixture) addSlowChannelDevice() (*testDevice, *testSegment) {
	device := f.addDevice("a", schema.Channel{Name: "speed", Interval: tickMs * time.Millisecond},
		schema.Channel{Name: "slow", Interval: 10 * time.Second})
	live := device.startSegment(schema.High, false)
	f.save(live.encodeTimes(startMs))
	return device, live
}

// encodeFirstColumn returns a frame in which only the first channel has a sample at each tick of a range.
func (s *testSegment) encodeFirstColumn(fromMs, toMs int64) protocol.Message {
	rows := schema.RowTable{Width: len(s.channels)}
	for ; fromMs < toMs; fromMs += tickMs {
		qualities, _ := rows.AppendRow(fromMs)
		qualities[0] = schema.Good
	}
	return s.encodeRows(&rows)
}

func TestChannelThatAPartialResumptionOmitsCanLackSamples(t *testing.T) {
	f := newFixture(t, Options{})
	device, live := f.addSlowChannelDevice()
	f.nowMs += 20_000
	live.parameters.Skip = schema.SkipInterruption
	live.nextRows = schema.FrameRows{IsStated: true, Start: 150, End: 150, LacksSamples: true}
	f.save(live.encodeFirstColumn(startMs+5000, startMs+5100))
	expect.Equal(t, "reason", f.getGapReason("slow", startMs+10_000), history.GapPending)
	f.save(device.encodeLoss(startMs+tickMs, startMs+14_900))
	expect.Equal(t, "reason after the loss", f.getGapReason("slow", startMs+10_000), history.GapLost)
}
