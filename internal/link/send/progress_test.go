package send

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLossDisturbsByItsShareOfThePackets(t *testing.T) {
	for name, test := range map[string]struct {
		packetInterval time.Duration
		lossPeriod     int
		isDisturbed    bool
	}{
		"a standby loses 2%":       {333 * time.Millisecond, 50, false},
		"a standby loses 20%":      {333 * time.Millisecond, 5, true},
		"a busy gateway loses 2%":  {5 * time.Millisecond, 50, false},
		"a busy gateway loses 20%": {5 * time.Millisecond, 5, true},
	} {
		var d disturbances
		now := time.Duration(0)
		for number := 1; now < time.Minute; number, now = number+1, now+test.packetInterval {
			d.recordPacket(now, number%test.lossPeriod == 0)
		}
		expect.Equal(t, name, now < d.end, test.isDisturbed)
	}
}

func TestTrialCountsOnlyItsOwnPackets(t *testing.T) {
	current := trial{startTime: 5 * time.Second, missingCount: 2}
	for _, packet := range []sentPacket{
		{sendTime: 2 * time.Second, isTrial: true}, {sendTime: 5 * time.Second},
		{sendTime: 5 * time.Second, isTrial: true},
	} {
		current.recordArrival(6*time.Second, &packet)
	}
	expect.Equal(t, "expiry after one arrival", current.passExpiry, 0)
	current.recordArrival(6*time.Second, &sentPacket{sendTime: 5 * time.Second, isTrial: true})
	expect.Equal(t, "expiry after two arrivals", current.passExpiry, 6*time.Second+trialInterval)
}
