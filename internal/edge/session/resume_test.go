package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/session/sessiontest"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestResumedFrameStatesRefusedSamplesAfterItsOwn(t *testing.T) {
	for _, refusal := range []string{"never", "before resuming", "before the request"} {
		h := newLiveHarness(t)
		writeRefusedRow := func(when string) {
			if when == refusal {
				qualities := []schema.Quality{schema.Good, schema.Absent, schema.Absent, schema.Absent}
				err := h.sender.WriteAt(h.now, h.getWallMs(), epochMs, qualities, make([]schema.Value, len(qualities)))
				expect.Equal(t, "refused", errors.Is(err, ErrTimestampBackward), true)
			}
		}
		h.heartbeat.LinkUp = false
		h.run(3 * time.Second)
		h.write = nil
		writeRefusedRow("before resuming")
		frameCount := len(h.shore.Frames)
		h.heartbeat.LinkUp = true
		h.setAllocations(lan.Allocation{WaitsForRequest: true})
		h.run(time.Second)
		writeRefusedRow("before the request")
		h.setAllocations(lan.Allocation{})
		h.run(3 * time.Second)
		frames := h.shore.Frames[frameCount:]
		index := slices.IndexFunc(frames, func(frame sessiontest.Frame) bool {
			return frame.Priority == schema.High && !frame.Backfill && frame.Skip != schema.SkipNone
		})
		expect.Equal(t, "LacksSamples with a refusal "+refusal, frames[index].Rows.LacksSamples, refusal != "never")
	}
}

func TestResumedFramesPrecedeTheRefusedSamplesAfterThem(t *testing.T) {
	h := newLiveHarness(t)
	h.heartbeat.LinkUp = false
	h.run(3 * time.Second)
	h.write = nil
	// writeSample returns the spool index of the row.
	writeSample := func(channel int, timeMs int64, expected error) uint64 {
		qualities, index := make([]schema.Quality, len(testChannels)), h.sender.spool.EndIndex()
		qualities[channel] = schema.Good
		err := h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, make([]schema.Value, len(qualities)))
		expect.Equal(t, "expected error", errors.Is(err, expected), true)
		return index
	}
	const power, alarm = 1, 2
	powerIndex := writeSample(power, epochMs, ErrTimestampBackward)
	writeSample(alarm, h.getWallMs()+100, nil)
	alarmIndex := writeSample(alarm, epochMs, ErrTimestampBackward)
	writeSample(power, epochMs+1, ErrTimestampBackward)
	frameCount := len(h.shore.Frames)
	h.heartbeat.LinkUp = true
	h.run(3 * time.Second)
	var actual []schema.FrameRows
	for _, frame := range h.shore.Frames[frameCount:] {
		if frame.Priority == schema.Normal && !frame.Backfill && frame.Skip != schema.SkipNone {
			actual = append(actual, frame.Rows)
		}
	}
	expect.Equal(t, "rows of the resumed frames", actual, []schema.FrameRows{
		{IsStated: true, Start: powerIndex, End: powerIndex, LacksSamples: true},
		{IsStated: true, Start: alarmIndex, End: alarmIndex, LacksSamples: true},
	})
}
