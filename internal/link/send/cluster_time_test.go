package send

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestClusterTimeAfterASecondAcknowledgement(t *testing.T) {
	const roundTrip, pause = 600 * time.Millisecond, 6 * time.Second
	for name, test := range map[string]struct {
		replica                          link.ReplicaState
		expectedLowerMs, expectedUpperMs int64
	}{
		"a paused replica does not widen it": {link.ReplicaState{ClusterTimeMs: 11_010, Era: 1}, 11_010, 11_602},
		"a step replaces it":                 {link.ReplicaState{ClusterTimeMs: 50_000, Era: 1}, 50_000, 56_001},
		"an earlier time does not lower it":  {link.ReplicaState{ClusterTimeMs: 10_500, Era: 1}, 10_999, 11_602},
		"a new era replaces it":              {link.ReplicaState{ClusterTimeMs: 10_500, Era: 2}, 10_500, 16_501},
	} {
		var s Sender
		s.clusterClock.observeAck(0, link.ReplicaState{ClusterTimeMs: 10_000, Era: 1}, roundTrip, 0)
		s.clusterClock.observeAck(time.Second, test.replica, pause, 0)
		interval, era := s.GetClusterTime(time.Second)
		expect.Equal(t, name+": lower bound", interval.Lower.Milliseconds(), test.expectedLowerMs)
		expect.Equal(t, name+": upper bound", interval.Upper.Milliseconds(), test.expectedUpperMs)
		expect.Equal(t, name+": era", era, test.replica.Era)
	}
}
