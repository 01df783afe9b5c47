package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newGuardedHarness returns a live device, and a directive with a guard for each of its 4 channels.
func newGuardedHarness(t *testing.T) (*harness, lan.Message) {
	h := newHarness(t, 1)
	var channels []schema.Channel
	var controls []protocol.ChannelControl
	for index := range 4 {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("c", index), Bound: 0.1, MaxBound: 1})
		controls = append(controls, protocol.ChannelControl{Channel: index, Guards: []float64{1}})
	}
	h.start(channels)
	h.connect()
	h.run(3 * time.Second)
	return h, h.shore.NewDirective(protocol.Directive{Controls: controls})
}

// The harness's shore knows no guard set, so it rejects each frame that names one.
func TestRejectedKeyframeIsFollowedByOneThatSpellsItsGuards(t *testing.T) {
	h, directive := newGuardedHarness(t)
	h.deliver(directive)
	h.run(10 * time.Second)
	expect.Equal(t, "guarded channels", len(h.getLastFrame(schema.High).Overrides), 4)
	// Live frames and backfill each name the guards in their running segment, and in the next keyframe.
	expect.Equal(t, "rejections", h.sender.counters.RejectionCount, 4)
	h.expectComplete()
}

func TestOneWayFramesSpellGuardsThatNoSavedFrameHas(t *testing.T) {
	for hasSavedFrame, expectedCount := range map[bool]int{true: 0, false: 2} {
		h, directive := newGuardedHarness(t)
		if !hasSavedFrame {
			h.heartbeat.LinkUp = false
		}
		h.deliver(directive)
		h.run(10 * time.Second)
		h.heartbeat.LinkUp = false
		h.run(3 * time.Second)
		h.sentFrames = nil
		for range 4 {
			h.run(500 * time.Millisecond)
			h.sender.sendOneWayFrame(h.now)
			h.collectOutput()
		}
		expect.Equal(t, "one-way frames", len(h.sentFrames), 4)
		spelledCount := 0
		for _, frame := range h.sentFrames {
			id := protocol.SegmentID{Device: h.sender.name, Incarnation: h.sender.incarnation, Number: frame.Segment}
			_, payload, err := protocol.ParseSegmentHeader(frame.Payload)
			expect.NoError(t, err)
			decoder := codec.NewDecoder(h.sender.lanes[schema.High].Channels, id.Hash())
			if _, err := decoder.Decode(payload, new(schema.RowTable)); !errors.Is(err, codec.ErrGuardSetUnavailable) {
				expect.NoError(t, err)
				spelledCount++
			}
		}
		expect.Equal(t, fmt.Sprint("spelled frames if hasSavedFrame is ", hasSavedFrame), spelledCount, expectedCount)
	}
}
