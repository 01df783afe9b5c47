package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The remote clock runs at the limit of the drift bound, and each message has a random delay.
func TestIntervalContainsTheRemoteClock(t *testing.T) {
	for _, ratePerMillion := range []time.Duration{-1000, 0, 1000} {
		readRemote := func(at time.Duration) time.Duration { return time.Hour + at + at*ratePerMillion/1e6 }
		random := rand.New(rand.NewPCG(1, 2))
		var roundTrip, oneWay Interval
		for now := time.Second; now < 10*time.Minute; now += 100 * time.Millisecond {
			uplink := 300*time.Millisecond + time.Duration(random.Int64N(int64(200*time.Millisecond)))
			downlink := 300*time.Millisecond + time.Duration(random.Int64N(int64(200*time.Millisecond)))
			measured := NewInterval(now, readRemote(now-downlink).Milliseconds(), uplink+downlink)
			roundTrip = roundTrip.Intersect(measured)
			oneWay = oneWay.CompensateDelay(measured)
			for _, at := range []time.Duration{0, now, now + time.Minute} {
				actual, bounds := readRemote(at), roundTrip.Extrapolate(at)
				if actual < bounds.Lower || actual > bounds.Upper || actual < oneWay.Extrapolate(at).Lower {
					t.Fatalf("the clock reads %v at %v, outside %+v or below %+v", actual, at, bounds, oneWay)
				}
			}
		}
		if width := roundTrip.Upper - roundTrip.Lower; width > 650*time.Millisecond {
			t.Errorf("the width is %v, expected about the least round trip of 600ms", width)
		}
	}
}

func TestIntersectFollowsAStep(t *testing.T) {
	for _, timeMs := range []int64{5000, 500_000} {
		measured := NewInterval(time.Second, timeMs, time.Second)
		if actual := NewInterval(0, 100_000, time.Second).Intersect(measured); actual != measured {
			t.Errorf("the interval after a step is %+v, expected %+v", actual, measured)
		}
	}
}
