package engine

import (
	"math"

	"twinsync.example/twinsync/internal/shore/twin/history"
)

// counterFilter keeps a counter's values from decreasing within their bounds, which PromQL would take for a reset.
type counterFilter struct {
	// peak is the highest point since the last reset.
	peak    history.Point
	hasPeak bool
}

// apply returns the series's next point. If it raises the value, it widens the bound by as much.
func (f *counterFilter) apply(p history.Point) history.Point {
	if !f.hasPeak || p.Value >= f.peak.Value || p.IsResetAfter(f.peak) {
		f.peak, f.hasPeak = p, true
		return p
	}
	distance := math.Nextafter(f.peak.Value-p.Value, math.Inf(1))
	p.Value, p.Bound = f.peak.Value, math.Nextafter(p.Bound+distance, math.Inf(1))
	return p
}
