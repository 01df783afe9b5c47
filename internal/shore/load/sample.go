package load

import (
	"slices"
	"time"
)

// Sample describes the last Interval.
type Sample struct {
	// Occupancy is the share of the capacity to apply entries that was in use, from 0 to 1.
	Occupancy float64
	// Delay is how long committed entries now wait to be applied.
	Delay time.Duration
	// IsCatchingUp is ApplySpeed.IsCatchingUp, for a node that of most sites.
	IsCatchingUp bool
}

// IsSaturated reports whether the sample is above the target.
func (s Sample) IsSaturated() bool { return s.Occupancy > targetOccupancy }

// siteBacklogLimit is the backlog at which one site counts as fully occupied, although other cores may be idle.
const siteBacklogLimit = 300 * time.Millisecond

// NewSiteSample returns the Sample of one site whose oldest unapplied entry has waited for backlog.
func NewSiteSample(backlog time.Duration) Sample {
	return Sample{Occupancy: min(float64(backlog)/float64(siteBacklogLimit), 1), Delay: backlog - siteBacklogLimit}
}

// NewNodeSample returns the Sample of a node from the occupancy of its slots and from its sites' backlogs, which it
// sorts. It takes medians, so that one site that is stuck degrades no other. With fewer sites than slots, those can be
// saturated although slots are free.
func NewNodeSample(slotOccupancy float64, backlogs []time.Duration) (sample Sample, areSitesSaturated bool) {
	slices.Sort(backlogs)
	idleCount, _ := slices.BinarySearch(backlogs, 1)
	typicalSite := NewSiteSample(getLowerMedian(backlogs))
	sample = Sample{Occupancy: max(slotOccupancy, typicalSite.Occupancy), Delay: getLowerMedian(backlogs[idleCount:])}
	return sample, typicalSite.IsSaturated()
}

func getLowerMedian(sorted []time.Duration) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)-1)/2]
}

// ApplySpeed is the smoothed cluster time that a replica applies per second.
type ApplySpeed struct {
	appliedTimeMs int64
	speed         float64
}

// Update takes the cluster time of the last applied entry, once in each Interval.
func (s *ApplySpeed) Update(appliedTimeMs int64) {
	if s.appliedTimeMs > 0 {
		// The limit keeps a step of the time, as after a copy of the site, from counting for more than a few seconds.
		const maxSpeed = 20
		// The smoothing spans a scan of all sources, whose entries take longer than those that follow it.
		const weight = float64(Interval) / float64(time.Second)
		speed := float64(appliedTimeMs-s.appliedTimeMs) / float64(Interval.Milliseconds())
		s.speed += (min(max(speed, 0), maxSpeed) - s.speed) * weight
	} else {
		s.speed = 1
	}
	s.appliedTimeMs = appliedTimeMs
}

// IsCatchingUp reports whether the replica is so fast that the entries alone would leave it below the target occupancy.
func (s *ApplySpeed) IsCatchingUp() bool { return s.speed*targetOccupancy > 1 }
