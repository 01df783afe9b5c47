package link_test

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
)

// runLoad writes kbps to streams for duration, and returns the longest time that the first one's
// payloads waited for delivery.
func (f *fixture) runLoad(streams []*stream, kbps int, duration time.Duration) (maxDelay time.Duration) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		for _, s := range streams {
			f.write(s, kbps*1000/8/10/len(streams))
		}
		f.run(interval)
		maxDelay = max(maxDelay, time.Duration(uint64(len(streams[0].payloads))-streams[0].deliveredCount)*interval)
	}
	return maxDelay
}

func (f *fixture) expectMTU(expected int) {
	f.t.Helper()
	if mtu, isFinal := f.sender.GetMTU(); !isFinal || mtu > expected || mtu < expected-16 {
		f.t.Errorf("MTU = %d and final = %v, expected up to 16 below %d", mtu, isFinal, expected)
	}
}

func TestMTUIsDiscoveredAtTheStartAndInService(t *testing.T) {
	for _, mtu := range []int{1420, 1280, 700, link.BaseMTU} {
		for seed := range uint64(3) {
			conditions := linkemu.DefaultConditions()
			limited := conditions
			limited.MTUBytes = mtu
			f := newFixture(t, limited, seed)
			streams := []*stream{f.openStream(link.High), f.openStream(link.Normal), f.openStream(link.Low)}
			f.run(time.Second)
			if delay := f.runLoad(streams, 1700, 30*time.Second); delay >= 2*time.Second {
				t.Errorf("MTU %d from the start: High waited %v", mtu, delay)
			}
			f.expectMTU(mtu)

			f = newFixture(t, conditions, seed)
			streams = []*stream{f.openStream(link.High), f.openStream(link.Normal), f.openStream(link.Low)}
			f.runLoad(streams, 1700, 5*time.Second)
			f.expectMTU(link.MaxMTU)
			f.shore.SetConditions(f.now, limited)
			delay := f.runLoad(streams, 1700, 30*time.Second)
			t.Log(mtu, delay)
			if delay > 4*time.Second {
				t.Errorf("MTU %d in service: High waited %v", mtu, delay)
			}
			f.expectMTU(mtu)
			f.run(10 * time.Second)
			f.expectSaved()

			f.shore.SetConditions(f.now, conditions)
			f.run(10 * time.Minute)
			f.expectMTU(link.MaxMTU)
		}
	}
}

func TestLossAndOutagesAreNoBlackHole(t *testing.T) {
	conditions := linkemu.Conditions{RateKbps: 4000, DelayMs: 300, LossPercent: 5, LossBurst: 4}
	f := newFixture(t, conditions, 1)
	streams := []*stream{f.openStream(link.High)}
	f.runLoad(streams, 1000, 5*time.Second)
	for second := range 120 {
		conditions.UplinkDown = second%20 < 3
		f.shore.SetConditions(f.now, conditions)
		f.runLoad(streams, 1000, time.Second)
		f.expectMTU(link.MaxMTU)
	}
}
