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
