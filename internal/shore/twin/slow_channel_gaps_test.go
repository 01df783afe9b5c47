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
	device := f.addCountingDevice("a", schema.Channel{Name: "speed", Interval: tickMs * time.Millisecond},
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

func TestSavedRowsOfALossReportGiveASlowChannelNoGap(t *testing.T) {
	f := newFixture(t, Options{})
	device, live := f.addSlowChannelDevice()
	f.nowMs += 10_000
	f.save(live.encodeFirstColumn(startMs+tickMs, f.nowMs))
	f.runLive(live, 1000)
	f.runAfterSkip(live, tickMs)
	// After a rollback, the report ends at the newest live time, and backfill can have passed that.
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: startMs + 2000, ToMs: startMs + 3000, Start: protocol.RowPosition{BootCount: 1, Index: 20},
		End: protocol.RowPosition{BootCount: 1, Index: 111},
	}))
	_, gaps := f.readHistory("a", "slow", startMs, startMs+10_000)
	expect.Equal(t, "gaps", gaps, nil)
}

func TestSubrangeIgnoresALossReportThatHoldsSamplesAfterManySpans(t *testing.T) {
	f := newFixture(t, Options{})
	device, live := f.addSlowChannelDevice()
	f.nowMs += 200_000
	for timeMs := int64(startMs + 2*tickMs); timeMs < startMs+2000; timeMs += tickMs {
		live = device.startSegment(schema.High, false)
		f.save(live.encodeFirstColumn(timeMs, timeMs+tickMs))
	}
	f.save(live.encodeRange(startMs+2000, f.nowMs)...)
	f.save(device.encodeControl(&protocol.LostRange{
		FromMs: startMs + tickMs, ToMs: f.nowMs, Start: protocol.RowPosition{BootCount: 1, Index: 1},
		End: protocol.RowPosition{BootCount: 1, Index: getRowIndex(f.nowMs)},
	}))
	_, gaps := f.readHistory("a", "slow", startMs+100_000, startMs+101_000)
	expect.Equal(t, "gaps", gaps, nil)
}
