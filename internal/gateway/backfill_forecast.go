package gateway

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol"
)

const (
	// The rate of backfill is averaged over progressWindow, and is unknown before minProgressTime.
	progressWindow, minProgressTime = 2 * time.Minute, 10 * time.Second
	// minFillRise, in percent, is the least rise of a spool's fill from which its slope is extrapolated.
	minFillRise = 2
)

// spoolTrend follows one connection's statuses, so that a device that comes or goes is no progress and no growth.
type spoolTrend struct {
	isObserved         bool
	pendingSampleCount uint64
	// The fill has been at least baseFill since it rose to that at baseTime, and at most peakFill.
	baseFill, fill, peakFill uint64
	baseTime                 time.Duration
}

// observe returns by how many samples the device's backlog has shrunk since the last call.
func (t *spoolTrend) observe(now time.Duration, pendingSampleCount, fill uint64) (decrease int64) {
	if t.isObserved {
		decrease = int64(t.pendingSampleCount - pendingSampleCount)
	}
	if t.baseFill == 0 || fill < t.baseFill {
		t.baseFill, t.peakFill, t.baseTime = fill, fill, now
	}
	t.isObserved, t.pendingSampleCount, t.fill, t.peakFill = true, pendingSampleCount, fill, max(t.peakFill, fill)
	return decrease
}

// getSecondsUntilFull extrapolates the fill's mean slope. It returns +Inf for a spool that backfill is emptying.
func (t *spoolTrend) getSecondsUntilFull(now time.Duration, isSiteShrinking bool) float64 {
	switch {
	case t.fill >= 100:
		return 0
	case t.fill < t.baseFill+minFillRise || isSiteShrinking && t.fill < t.peakFill:
		return math.Inf(1)
	}
	return (now - t.baseTime).Seconds() * float64(100-t.fill) / float64(t.fill-t.baseFill)
}

// progressMeter holds the site's cumulative decrease of pending samples, since their peak within progressWindow.
type progressMeter struct {
	points   []progressPoint
	decrease int64
}

type progressPoint struct {
	time     time.Duration
	decrease int64
}

// addDecrease returns the samples per second by which the backlog shrinks, or 0.
func (m *progressMeter) addDecrease(now time.Duration, decrease int64) float64 {
	m.decrease += decrease
	m.points = append(slices.DeleteFunc(m.points, func(point progressPoint) bool {
		return now-point.time > progressWindow
	}), progressPoint{now, m.decrease})
	peak := m.points[0]
	for _, point := range m.points {
		if point.decrease <= peak.decrease {
			peak = point
		}
	}
	if now-peak.time < minProgressTime {
		return 0
	}
	return float64(m.decrease-peak.decrease) / (now - peak.time).Seconds()
}

// forecastHistory must be called for each status.
func (c *Core) forecastHistory(now time.Duration) protocol.HistoryForecast {
	var decrease int64
	var pendingSampleCount float64
	devices := slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool {
		return d.isSilent(now) || d.status.Health.Version == ""
	})
	for _, d := range devices {
		decrease += d.backfill.trend.observe(now, d.status.PendingSampleCount, d.status.Health.SpoolFillPercent)
		pendingSampleCount += float64(d.status.PendingSampleCount)
	}
	rate, completionS, lossS := c.backfillProgress.addDecrease(now, decrease), math.Inf(1), math.Inf(1)
	if pendingSampleCount == 0 {
		return protocol.HistoryForecast{}
	} else if rate > 0 {
		completionS = pendingSampleCount / rate
	}
	for _, d := range devices {
		if seconds := d.backfill.trend.getSecondsUntilFull(now, rate > 0); seconds < completionS {
			lossS = min(lossS, seconds)
		}
	}
	return protocol.HistoryForecast{CompletionS: roundForecast(completionS), LossS: roundForecast(lossS)}
}

// roundForecast returns at least 1, or 0 for a time that the forecast cannot hold.
func roundForecast(seconds float64) uint32 {
	if seconds > math.MaxUint32 {
		return 0
	}
	return max(uint32(seconds), 1)
}
