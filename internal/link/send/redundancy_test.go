package send

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link/capacity"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCopiesFollowTheLossAndTheRoundsThatFit(t *testing.T) {
	// With a round trip of 600 ms, a repair fits into a slack of 1.2 s, and none into 500 ms.
	slacks := [3]time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second}
	for lossInterval, expected := range map[int][3]int{1000: {1, 0, 0}, 100: {1, 0, 0}, 20: {2, 1, 0}, 5: {3, 2, 0}} {
		u := NewSender(SenderOptions{RateKbps: 4000}).active
		u.baseRoundTrip.Record(0, 600*time.Millisecond, baseRoundTripWindow)
		for index := range 5000 {
			u.estimator.AddPacket(capacity.Packet{IsLost: index%lossInterval == 0, IsPrimary: true})
		}
		var actual [3]int
		for index, slack := range slacks {
			actual[index] = u.getCopyCount(slack)
		}
		expect.Equal(t, fmt.Sprintf("copies at 1 loss in %d", lossInterval), actual, expected)
	}
}

func TestSlowRowsGetSpreadCopiesAfterABurstUnlessTheReplicaIsLate(t *testing.T) {
	s := NewSender(SenderOptions{RateKbps: 4000})
	s.SetPolicy(Policy{CopyCount: 1, BatchDelay: 100 * time.Millisecond})
	u := s.active
	getCopyLimit := func() int {
		sent := &sentBlock{}
		sent.deadline = time.Second
		u.planCopies(0, sent, false)
		return sent.copyLimit
	}
	other := &path{lastLoss: sentPacket{state: lost, size: 100, sentTotal: 100}}
	u.bursts.recordLoss(0, &sentPacket{state: lost, size: 100, sentTotal: 300}, []*path{other})
	expect.Equal(t, "copies after a single loss", getCopyLimit(), 1)
	u.bursts.recordLoss(0, &sentPacket{state: lost, size: 100, sentTotal: 200}, []*path{other})
	expect.Equal(t, "copies after a burst", getCopyLimit(), 2)
	u.primary.replica.IsLate = true
	expect.Equal(t, "copies for a late replica", getCopyLimit(), 1)
}
