package session

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The harness's shore knows no guard set, so it rejects each frame that names one.
func TestRejectedKeyframeIsFollowedByOneThatSpellsItsGuards(t *testing.T) {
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
	h.deliver(h.shore.NewDirective(protocol.Directive{Controls: controls}))
	h.run(10 * time.Second)
	expect.Equal(t, "guarded channels", len(h.getLastFrame(schema.High).Overrides), len(channels))
	// Live frames and backfill each name the guards in their running segment, and in the next keyframe.
	expect.Equal(t, "rejections", h.sender.counters.RejectionCount, 4)
	h.expectComplete()
}
