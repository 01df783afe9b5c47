package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

// runSurgeWithLowLimit returns a site 80 s after a surge to ten times its link's rate.
func runSurgeWithLowLimit(t *testing.T, lowLimit, surgeDuration time.Duration) *testSite {
	limits := schema.DefaultLagLimits()
	limits[schema.Low] = lowLimit
	s := newTestSiteWithLimits(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, limits, 1, 20)
	s.sampleBits = 40
	s.run(surgeDuration)
	s.sampleBits = 1
	s.run(80 * time.Second)
	s.expectNominal()
	return s
}

func TestBacklogOfThePriorityWithTheShorterLagLimitIsWidened(t *testing.T) {
	t.Parallel()
	for _, lowLimit := range []time.Duration{time.Minute, 20 * time.Minute} {
		runSurgeWithLowLimit(t, lowLimit, 5*time.Second).expectLag(schema.Normal, 1, 10*time.Second)
	}
}

func TestBacklogOfThePriorityWithTheShorterLagLimitIsDecimatedInTime(t *testing.T) {
	t.Parallel()
	// The lag depends on the phase of the lanes' frames at the end of the surge.
	for _, seconds := range []time.Duration{20, 25, 30, 35, 40} {
		s := runSurgeWithLowLimit(t, time.Minute, seconds*time.Second)
		s.expectLag(schema.Normal, 1, 10*time.Second)
		s.expectLag(schema.Low, 1, time.Minute)
	}
}

// All decimated lanes of Low are due at once, and hold rows of the surge when it ends.
func TestLongerLagLimitHoldsAfterALongSurge(t *testing.T) {
	t.Parallel()
	s := runSurgeWithLowLimit(t, time.Minute, 80*time.Second)
	s.expectLag(schema.Normal, 1, 10*time.Second)
	s.expectLag(schema.Low, 1, time.Minute)
}
