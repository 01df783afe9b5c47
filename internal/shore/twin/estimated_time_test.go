package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWindowWithAnEstimatedTimeIsMarked(t *testing.T) {
	const rollupMs = int64(history.RollupLength / time.Millisecond)
	f := newFixture(t, Options{})
	device := f.addDevice("a", schema.Channel{Name: "speed", Interval: time.Hour})
	f.advance(5 * rollupMs)
	// Only the second row is estimated. It holds into the third window, and the third row into the fourth.
	for index, timeMs := range []int64{startMs, startMs + rollupMs, startMs + 2*rollupMs + 1000} {
		backfill := device.startSegment(schema.High, true)
		message := backfill.encodeTimes(timeMs)
		if index == 1 {
			frame := message.Payload[len(backfill.header.Append(nil)):]
			backfill.header.TimestampScope = 1
			tags := []protocol.RowTag{{Index: getRowIndex(timeMs), IsTimeEstimated: true}}
			message.Payload = append(protocol.AppendRowTags(backfill.header.Append(nil), tags), frame...)
		}
		f.save(message)
	}
	// The second read of the rollups takes them from the Store.
	for _, length := range []time.Duration{time.Minute, history.RollupLength, history.RollupLength} {
		var marks []bool
		for index := range int64(4) {
			marks = append(marks, f.readWindow(startMs+index*rollupMs, length).IsTimeEstimated)
		}
		expect.Equal(t, "marks of "+length.String(), marks, []bool{false, true, true, false})
	}
}

func TestFrameWithEstimatedTimesMarksItsSamplesAndWindows(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	for _, live.parameters.IsTimeEstimated = range []bool{false, true, false} {
		f.runLive(live, history.RollupLength.Milliseconds())
	}
	samples, _ := f.readHistory("a", "speed", startMs, f.nowMs)
	for _, sample := range samples {
		windowIndex := (sample.TimeMs - startMs) / history.RollupLength.Milliseconds()
		expect.Equal(t, "mark", sample.IsTimeEstimated, windowIndex == 1)
	}
	for index := range int64(2) {
		window := f.readWindow(startMs+index*history.RollupLength.Milliseconds(), history.RollupLength)
		expect.Equal(t, "mark of the rollup", window.IsTimeEstimated, index == 1)
	}
}
