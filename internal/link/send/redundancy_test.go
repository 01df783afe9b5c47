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
