package send

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPausedReplicaDoesNotRaiseTheClockUncertainty(t *testing.T) {
	const roundTrip, pause = 600 * time.Millisecond, 6 * time.Second
	for timeMs, expected := range map[int64]time.Duration{11_010: roundTrip + 2*time.Millisecond, 500_000: pause} {
		s := NewSender(SenderOptions{RateKbps: 4000})
		s.observeClusterTime(0, 10_000, roundTrip)
		s.observeClusterTime(time.Second, timeMs, pause)
		lowerMs, uncertainty := s.GetClusterTime(time.Second)
		expect.Equal(t, "lower bound", lowerMs, timeMs)
		expect.Equal(t, "uncertainty", uncertainty, expected)
	}
}
