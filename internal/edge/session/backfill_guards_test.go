package session

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBackfillKeepsGuardsAcrossChannelListChange(t *testing.T) {
	const threshold = 5
	var channels []schema.Channel
	for index := range 4 {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("c", index), Bound: 1, MaxBound: 1})
	}
	h := newHarness(t, 1)
	h.start(channels)
	h.connect()
	h.run(3 * time.Second)
	h.heartbeat.LinkUp = false
	outageMs := h.getTrueMs()
	h.run(20 * time.Second)
	restartMs := h.getTrueMs()

	// One channel is removed. The others get another index, and one also another priority.
	channels = slices.Clone(channels[1:])
	slices.Reverse(channels)
	channels[0].Priority = schema.Low
	h.start(channels)
	h.hasCredit, h.heartbeat.LinkUp = false, true
	h.connect()
	h.run(3 * time.Second)
	var controls []protocol.ChannelControl
	for index := range channels {
		controls = append(controls, protocol.ChannelControl{Channel: index, Guards: []float64{threshold}})
	}
	h.deliver(h.shore.NewDirective(protocol.Directive{
		Controls: controls, FormerGuards: []protocol.FormerGuards{{Channel: "c0", Guards: []float64{threshold}}},
	}))
	h.hasCredit = true
	h.run(20 * time.Second)
	h.expectComplete()
	straddleCount := 0
	for _, history := range h.shore.History {
		for timeMs, sample := range history {
			if outageMs < timeMs && timeMs <= restartMs && math.Abs(sample.Value.Float()-threshold) < sample.Bound {
				straddleCount++
			}
		}
	}
	expect.Equal(t, "samples that straddle the guard", straddleCount, 0)
}
