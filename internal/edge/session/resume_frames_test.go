package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/session/sessiontest"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// resumeSeparateRows writes one row per channel during an outage, and returns the frames that answer a short request.
func resumeSeparateRows(t *testing.T, channelCount int) (frames []sessiontest.Frame) {
	h := newHarness(t, 1)
	channels := make([]schema.Channel, channelCount)
	for index := range channels {
		channels[index].Name = fmt.Sprint("channel", index)
	}
	h.write, h.hasCredit = nil, false
	h.fs = vfs.NewMem()
	h.start(channels)
	h.connect()
	h.run(5 * time.Second)
	h.heartbeat.LinkUp = false
	h.run(3 * time.Second)
	for index := range channels {
		qualities := make([]schema.Quality, channelCount)
		qualities[index] = schema.Good
		timeMs := h.getTrueMs() - int64(channelCount-index)
		h.check(h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, make([]schema.Value, channelCount)))
	}
	h.heartbeat.LinkUp = true
	h.setAllocations(lan.Allocation{WaitsForRequest: true, MaxInterval: time.Second, RequestedSpan: time.Second / 2})
	h.run(3 * time.Second)
	for _, frame := range h.shore.Frames {
		if len(frame.Times) > 0 {
			frames = append(frames, frame)
		}
	}
	return frames
}

func TestLaneResumesInOneFrameThatFollowsTheLastRow(t *testing.T) {
	frames := resumeSeparateRows(t, 3)
	expect.Equal(t, "frame count", len(frames), 1)
	expect.Equal(t, "rows", frames[0].Rows, schema.FrameRows{IsStated: true, Start: 3, End: 3})
}

func TestFrameStatesThatFurtherResumedSamplesFollow(t *testing.T) {
	frames := resumeSeparateRows(t, 300)
	expect.Equal(t, "frame count", len(frames), 2)
	expect.Equal(t, "LacksSamples", []bool{frames[0].Rows.LacksSamples, frames[1].Rows.LacksSamples},
		[]bool{true, false})
}
