package session

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCorrectionGetsTheTimestampOfItsSampleWhileTheTimelineSlews(t *testing.T) {
	for _, leadMs := range []int64{200, -200} {
		h := newLiveHarness(t)
		h.write, h.wallLeadMs = nil, leadMs
		h.run(time.Second)
		qualities, values := []schema.Quality{schema.Good, 0, 0, 0}, make([]schema.Value, len(testChannels))
		sampledAt, offsetMs := h.now, h.sender.timeline.offsetMs
		h.check(h.sender.WriteSampled(h.now, sampledAt, qualities, values))
		timeMs := h.sender.row.TimeMs
		h.run(2 * time.Second)
		expect.Equal(t, "whether the timeline has slewed", h.sender.timeline.offsetMs != offsetMs, true)
		h.check(h.sender.WriteCorrection(h.now, sampledAt, qualities, values))
		expect.Equal(t, "timestamp of the correction", h.sender.row.TimeMs, timeMs)
		for range maxAdjustmentCount {
			h.sender.timeline.recordAdjustment(h.now, 0)
		}
		expect.Equal(t, "whether a correction before all adjustments is refused",
			errors.Is(h.sender.WriteCorrection(h.now, sampledAt, qualities, values), ErrInvalidRow), true)
	}
}

func TestBurstsOfDifferentChannelsDoNotAddUp(t *testing.T) {
	h := newHarness(t, 1)
	for channel := range testChannels {
		qualities := make([]schema.Quality, len(testChannels))
		qualities[channel] = schema.Good
		for index := range int64(10) {
			timeMs := expect.Must(h.sender.Write(h.now, qualities, make([]schema.Value, len(testChannels))))
			expect.Equal(t, "timestamp", timeMs, h.getTrueMs()+index)
		}
	}
}
