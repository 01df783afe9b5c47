package workload

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Times of a storm, in seconds.
const (
	stormStart = 40.0
	stormDecay = 20.0
	// stormResponse is the time that a turbine takes to respond to the full wind.
	stormResponse = 3.0
)

// stormShape is the course of a storm at one turbine.
type stormShape struct {
	// CrossingS is the time between the front's arrival at the first and at the last turbine.
	CrossingS float64 `json:"crossing_s"`
	RiseS     float64 `json:"rise_s"`
	PlateauS  float64 `json:"plateau_s"`
	// Height is the plateau's intensity.
	Height float64 `json:"height"`
	// CalmS is the fair weather between the end of a storm at the first turbine and its next start.
	CalmS float64 `json:"calm_s"`
}

var defaultStormShape = stormShape{CrossingS: 6, RiseS: 3, PlateauS: 21, Height: 1, CalmS: 136}

func (s stormShape) getLength() float64 { return s.RiseS + s.PlateauS + stormDecay }

// getPeak returns the time at which the last turbine has responded to the first storm's full wind.
func (s stormShape) getPeak() Seconds {
	return Seconds(stormStart + s.CrossingS + s.RiseS + stormResponse)
}

// getIntensity returns the intensity at elapsed seconds after the front's arrival.
func (s stormShape) getIntensity(elapsed float64) float64 {
	if elapsed <= 0 || elapsed >= s.getLength() {
		return 0
	}
	ramp := min(elapsed/s.RiseS, 1, (s.getLength()-elapsed)/stormDecay)
	return s.Height * (ramp * ramp * (3 - 2*ramp))
}

// weather is the storm schedule that all turbines of a farm share.
type weather struct {
	// shape describes the recurring storm, and timeScale compresses it; 0 means that there is none.
	shape     stormShape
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
	intensity := 0.0
	if w.timeScale > 0 {
		scaled := seconds / w.timeScale
		period := w.shape.getLength() + w.shape.CalmS
		delay := position * w.shape.CrossingS
		intensity = w.shape.getIntensity(scaled - period*float64(int64(scaled/period)) - stormStart - delay)
	}
	for _, start := range w.getTriggered() {
		intensity = max(intensity, defaultStormShape.getIntensity(seconds-start-position*defaultStormShape.CrossingS))
	}
	return intensity
}
