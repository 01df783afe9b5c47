package send

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLossAddsRoundsByItsShareOfThePackets(t *testing.T) {
	for name, test := range map[string]struct {
		packetInterval     time.Duration
		lossPeriod, rounds int
	}{
		"a standby loses 2%":       {333 * time.Millisecond, 50, minRoundCount},
		"a standby loses 20%":      {333 * time.Millisecond, 5, 4},
		"a busy gateway loses 2%":  {5 * time.Millisecond, 50, minRoundCount},
		"a busy gateway loses 20%": {5 * time.Millisecond, 5, 3},
		"a busy gateway loses 50%": {5 * time.Millisecond, 2, 8},
	} {
		var d disturbances
		now := time.Duration(0)
		for number := 1; now < time.Minute; number, now = number+1, now+test.packetInterval {
			d.recordPacket(now, number%test.lossPeriod == 0)
		}
		expect.Equal(t, name, int(d.getRoundCount()), test.rounds)
	}
}

func TestTrialCountsOnlyItsOwnFullPackets(t *testing.T) {
	current := trial{startTime: 5 * time.Second, missingCount: 2}
	full := sentPacket{sendTime: 5 * time.Second, size: link.BaseMTU, isTrial: true}
	for _, packet := range []sentPacket{
		{sendTime: 2 * time.Second, size: link.BaseMTU, isTrial: true}, {sendTime: 5 * time.Second, size: link.BaseMTU},
		{sendTime: 5 * time.Second, size: emptyPacketSize, isTrial: true}, full,
	} {
		current.recordArrival(6*time.Second, &packet)
	}
	expect.Equal(t, "expiry after one arrival", current.passExpiry, 0)
	current.recordArrival(6*time.Second, &full)
	expect.Equal(t, "expiry after two arrivals", current.passExpiry, 6*time.Second+trialValidity)
}

func TestTrialBoundsTheRateAndConfirmsAFade(t *testing.T) {
	const estimate, tolerance = 10_000, 50 * time.Millisecond
	for delay, expectedRate := range map[time.Duration]float64{0: 60_000, 250 * time.Millisecond: 10_000} {
		current := trial{startTime: time.Second, startTotal: 1000}
		current.recordQueueDelay(&sentPacket{sendTime: time.Second, sentTotal: 4000, isTrial: true}, delay, tolerance,
			estimate)
		expect.Equal(t, "rate", current.rate, expectedRate)
		expect.Equal(t, "the fade is confirmed", current.fadeExpiry > 0, expectedRate < fasterRatio*estimate)
	}
}
