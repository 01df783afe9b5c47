package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

func TestFramesOfUnsynchronizedDevicesFormRunsOfHandles(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 220, DelayMs: 300, LossPercent: 1}, 1, 600)
	random := rand.New(rand.NewPCG(1, 2))
	for _, d := range s.devices {
		d.phaseOffset = random.IntN(int(testRowPeriod / TickInterval))
	}
	var frameCount, runCount int
	var previousHandle uint16
	s.onDelivery = func(message protocol.Message) {
		if message.Segment.Number == s.byName[message.Segment.Device].lanes[schema.High].segment {
			handle := s.cores[0].deviceByName[message.Segment.Device].lanes[schema.High].handle
			if frameCount++; handle != previousHandle+1 {
				runCount++
			}
			previousHandle = handle
		}
	}
	s.run(time.Minute)
	if frameCount < 10*runCount {
		t.Errorf("%d frames form %d runs of handles, expected at least 10 frames per run", frameCount, runCount)
	}
	s.expectLag(schema.High, 0.999, 2*time.Second)
}
