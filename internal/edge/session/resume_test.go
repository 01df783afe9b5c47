package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/session/sessiontest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestResumedFrameStatesRefusedSamplesAfterItsOwn(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		h := newLiveHarness(t)
		h.heartbeat.LinkUp = false
		h.run(3 * time.Second)
		h.write = nil
		if isRefused {
			qualities := []schema.Quality{schema.Good, schema.Absent, schema.Absent, schema.Absent}
			err := h.sender.WriteAt(h.now, h.getWallMs(), epochMs, qualities, make([]schema.Value, len(qualities)))
			expect.Equal(t, "refused", errors.Is(err, ErrTimestampBackward), true)
		}
		frameCount := len(h.shore.Frames)
		h.heartbeat.LinkUp = true
		h.run(3 * time.Second)
		frames := h.shore.Frames[frameCount:]
		index := slices.IndexFunc(frames, func(frame sessiontest.Frame) bool {
			return frame.Priority == schema.High && !frame.Backfill && frame.Skip != schema.SkipNone
		})
		expect.Equal(t, "LacksSamples", frames[index].Rows.LacksSamples, isRefused)
	}
}
