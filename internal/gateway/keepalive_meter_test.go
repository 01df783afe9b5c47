package gateway

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// 600 idle devices take about half of the link. The lanes fit beside them only at a further step.
func TestKeepalivesLeaveNoLaneStaleWithoutAStep(t *testing.T) {
	t.Parallel()
	const liveCount, keepaliveTickCount = 30, 160
	for _, sampleBits := range []float64{4, 8} {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 32, DelayMs: 300}, 1, liveCount)
		for index := range 600 {
			s.addDevice(s.cores[0], fmt.Sprint("idle", index), 1).isIdle = true
		}
		s.run(20 * time.Second)
		s.sampleBits = sampleBits
		for tick := range int(2 * time.Minute / TickInterval) {
			if tick == int(time.Minute/TickInterval) {
				s.resetMeasurements()
			}
			for index := liveCount + tick%keepaliveTickCount; index < len(s.devices); index += keepaliveTickCount {
				s.cores[0].HandleMessage(s.now, s.devices[index].id, &lan.Frame{
					Class: lan.ClassControl, Sequence: uint64(1 + tick/keepaliveTickCount), Payload: keepalivePayload,
				})
			}
			s.run(TickInterval)
		}
		s.expectLag(schema.High, 1, 2*time.Second)
		s.expectLag(schema.Normal, 1, 10*time.Second)
	}
}
