package link_test

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestParityRepairsALossWithoutARoundTrip(t *testing.T) {
	for _, parityDelay := range []time.Duration{0, 200 * time.Millisecond} {
		f := newFixture(t, linkemu.Conditions{RateKbps: 100, DelayMs: 600}, 1)
		f.sender.SetPolicy(send.Policy{ParityDelay: parityDelay})
		streams := []*stream{f.openStream(link.High), f.openStream(link.Normal)}
		f.runLoad(streams, 60, 5*time.Second)
		// Copies are lost too, as if the link had no room for them.
		var dropTime time.Duration
		dropped, seen := map[uint64]bool{}, map[uint64]time.Duration{}
		f.dropsPacket = func(packet []byte) (isDropped bool) {
			for _, item := range expect.Must(link.ParseBody(packet[3:])).Blocks {
				if item.Class != link.High {
					continue
				}
				if seen[item.Number] == 0 {
					if seen[item.Number] = f.now; f.now >= dropTime+3*time.Second {
						dropped[item.Number], dropTime = true, f.now
					}
				}
				isDropped = isDropped || dropped[item.Number] && f.now-seen[item.Number] < time.Second
			}
			return isDropped
		}
		delay := f.runLoad(streams, 60, 20*time.Second)
		if isPrompt := delay < 1500*time.Millisecond; isPrompt != (parityDelay > 0) {
			t.Errorf("with a parity delay of %v, High waited %v", parityDelay, delay)
		}
	}
}

// The fixture checks every payload. A block that is repeated in its full form or in slices must not enter a parity.
func TestParityDeliversOnlyWhatWasSent(t *testing.T) {
	for seed := range uint64(4) {
		conditions := linkemu.Conditions{
			RateKbps: 400, DelayMs: 20, JitterMs: 100, LossPercent: 15, DuplicatePercent: 5, ReorderPercent: 10,
		}
		f := newFixture(t, conditions, seed)
		f.sender.SetPolicy(send.Policy{ParityDelay: 400 * time.Millisecond})
		streams := []*stream{f.openStream(link.High), f.openStream(link.High), f.openStream(link.Low)}
		f.runLoad(streams, 100, 10*time.Second)
		conditions.MTUBytes = link.BaseMTU
		f.shore.SetConditions(f.now, conditions)
		f.runLoad(streams, 100, 10*time.Second)
		f.run(20 * time.Second)
		f.expectSaved()
	}
}

func TestParityRejectsABlockInAnotherForm(t *testing.T) {
	var parity link.Parity
	parity.Toggle([]byte("first"))
	parity.Toggle([]byte("the second"))
	parity.Toggle([]byte("First"))
	expect.Equal(t, "restored block", parity.GetBlock() == nil, true)
	parity.Toggle([]byte("First"))
	parity.Toggle([]byte("first"))
	expect.Equal(t, "restored block", string(parity.GetBlock()), "the second")
}
