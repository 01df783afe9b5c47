package send

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The acknowledgement that passes a trial can also bring the active gateway's lower estimate, and the devices move
// within a tick of it.
func TestTakeoverStartsAtTheRateOfATrialThatHasJustPassed(t *testing.T) {
	for _, test := range []struct {
		earlierKbps uint64
		nextCount   int
	}{{990, 0}, {990, 12}, {37, 0}, {37, 12}} {
		s := NewSender(SenderOptions{RateKbps: 1000, LagLimits: schema.DefaultLagLimits()})
		now := time.Minute
		s.otherDeviceCount, s.otherCapacityKbps = 30, test.earlierKbps
		s.SetDeviceCount(now, 0)
		s.otherCapacityKbps = 37
		s.active.trial = trial{startTime: now, passExpiry: now + trialValidity, rate: 2000 * bytesPerKilobit}
		s.SetDeviceCount(now, test.nextCount)
		s.SetDeviceCount(now, 30)
		expect.Equal(t, fmt.Sprint("IsFaded after ", test), s.IsFaded(), false)
	}
}
