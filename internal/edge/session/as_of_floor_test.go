package session

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// listLiveTimes returns the timestamps in the high lane's live frames, from the frame at firstIndex on.
func (h *harness) listLiveTimes(firstIndex int) (timesMs []int64) {
	for _, frame := range h.shore.Frames[firstIndex:] {
		if frame.Priority == schema.High && !frame.Backfill {
			timesMs = append(timesMs, frame.Times...)
		}
	}
	return timesMs
}

func TestP4RestartedDeviceSendsANewEpochNoEarlierTimestampLive(t *testing.T) {
	for _, ending := range []string{"kill", "close", "kill in the new epoch"} {
		t.Run(ending, func(t *testing.T) {
			h := newHarness(t, 1)
			h.shore.Epoch = 1
			h.connect()
			h.run(6 * time.Second)
			servedMs, frameCount := slices.Max(h.listLiveTimes(0)), len(h.shore.Frames)
			expectedMs := servedMs + 100
			if ending == "close" {
				h.check(h.sender.spool.Close(h.now))
			} else {
				expectedMs += 3000
			}
			h.start(testChannels)
			h.shore.Epoch = 2
			h.check(h.sender.spool.StartEpoch(h.shore.Epoch, protocol.Checkpoint{}))
			if ending == "kill in the new epoch" {
				h.start(testChannels)
			}
			h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
				timeMs := h.getTrueMs() - 4050
				err := h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, values)
				if timeMs <= servedMs && !errors.Is(err, ErrTimestampBackward) {
					t.Fatalf("WriteAt(%d) = %v after %d was live, expected ErrTimestampBackward", timeMs, err, servedMs)
				}
				return timeMs, nil
			}
			h.connect()
			h.run(10 * time.Second)
			if firstMs := h.listLiveTimes(frameCount)[0]; firstMs <= servedMs || firstMs > expectedMs+1000 {
				t.Errorf("the first live timestamp is %+d ms from the last of the old epoch", firstMs-servedMs)
			}
			h.expectComplete()
		})
	}
}

func TestWarningOfATimestampBelowTheFloorNamesIt(t *testing.T) {
	h := newLiveHarness(t)
	h.check(h.sender.spool.Close(h.now))
	h.start(testChannels)
	h.check(h.sender.spool.StartEpoch(2, protocol.Checkpoint{}))
	err := h.sender.WriteAt(h.now, h.getWallMs(), epochMs, []schema.Quality{schema.Good, 0, 0, 0},
		make([]schema.Value, len(testChannels)))
	if !errors.Is(err, ErrTimestampBackward) || !strings.Contains(err.Error(), "live up to 2027-01-15T08:00:06Z") {
		t.Errorf("error is %v, expected ErrTimestampBackward with the time of the last live row", err)
	}
}
