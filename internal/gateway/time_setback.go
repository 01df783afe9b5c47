package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// timeSetback remembers the cluster time from which a new era has gone back, for lan.Heartbeat.SetbackFromMs.
type timeSetback struct {
	fromMs int64
	// interval and era are the last measurement.
	interval clock.Interval
	era      clock.Era
}

// measureClusterTime returns the bounds of cluster time at now and its era, which it compares with the previous ones.
func (c *Core) measureClusterTime(now time.Duration) (clock.Interval, clock.Era) {
	t := &c.setback
	interval, era := c.sender.GetClusterTime(now)
	if earlier := t.interval.Extrapolate(now); t.era != 0 && era != t.era && earlier.Lower > interval.Upper {
		t.addWitness(earlier.Upper.Milliseconds())
	}
	t.interval, t.era = interval, era
	return interval, era
}

func (t *timeSetback) addWitness(fromMs int64) { t.fromMs = max(t.fromMs, fromMs) }
