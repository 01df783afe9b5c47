package workload

import (
	"slices"
	"sync"
	"sync/atomic"
)

// The course of a storm, in seconds.
const (
	stormStart  = 40.0
	stormPeriod = 180.0
	// frontCrossing is the time between the front's arrival at the first and at the last turbine.
	frontCrossing = 6.0
	stormRise     = 3.0
	stormPlateau  = 21.0
	stormDecay    = 20.0
	// stormPeak leaves the last turbines 3 s to respond to the full wind.
	stormPeak = stormStart + frontCrossing + stormRise + 3
)

// weather is the storm schedule that all turbines of a farm share.
type weather struct {
	// timeScale compresses the recurring storm; 0 means that there is none.
	timeScale float64
	// triggered holds the start times of added storms. It is replaced, never modified.
	triggered atomic.Pointer[[]float64]
	mutex     sync.Mutex
}

func (w *weather) addFront(start float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	starts := append(slices.Clone(w.getTriggered()), start)
	w.triggered.Store(&starts)
}

func (w *weather) getTriggered() []float64 {
	if starts := w.triggered.Load(); starts != nil {
		return *starts
	}
	return nil
}

// getIntensity returns 0 in fair weather and 1 in the full storm, at time seconds and at a
// position between 0 (the farm's upwind edge) and 1.
func (w *weather) getIntensity(seconds, position float64) float64 {
	delay := position * frontCrossing
	intensity := 0.0
	if w.timeScale > 0 {
		scaled := seconds / w.timeScale
		intensity = getEnvelope(scaled - stormPeriod*float64(int64(scaled/stormPeriod)) - stormStart - delay)
	}
	for _, start := range w.getTriggered() {
		intensity = max(intensity, getEnvelope(seconds-start-delay))
	}
	return intensity
}

// getEnvelope returns the intensity at elapsed seconds after the front's arrival.
func getEnvelope(elapsed float64) float64 {
	const end = stormRise + stormPlateau + stormDecay
	if elapsed <= 0 || elapsed >= end {
		return 0
	}
	ramp := min(elapsed/stormRise, 1, (end-elapsed)/stormDecay)
	return ramp * ramp * (3 - 2*ramp)
}
