package session

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// maxStepCount limits stepHistory.steps to 2 MB.
const maxStepCount = 64

// stepHistory holds the steps of the timeline that are too large for an adjustment. Such a step applies to every later
// write, whenever it was sampled, so a correction has to undo those that have followed the write of its sample.
type stepHistory struct {
	steps []timelineStep
	// newestSampledAt maps a channel to the latest time of a WriteSampled.
	newestSampledAt []time.Duration
	// forgotten is the newest step that has left steps, or nil.
	forgotten *timelineStep
}

type timelineStep struct {
	stepMs int64
	// newestSampledAt and wasDisputed describe the rows before the step.
	newestSampledAt []time.Duration
	wasDisputed     bool
}

func newStepHistory(channelCount int) stepHistory {
	return stepHistory{newestSampledAt: slices.Repeat([]time.Duration{-Never}, channelCount)}
}

func (h *stepHistory) remapChannels(previous, next *schema.Schema) {
	h.newestSampledAt = remapChannels(h.newestSampledAt, previous, next, -Never)
	for index := range h.steps {
		h.steps[index].newestSampledAt = remapChannels(h.steps[index].newestSampledAt, previous, next, -Never)
	}
	if h.forgotten != nil {
		h.forgotten.newestSampledAt = remapChannels(h.forgotten.newestSampledAt, previous, next, -Never)
	}
}

func (h *stepHistory) addStep(stepMs int64, wasDisputed bool) {
	if len(h.steps) == maxStepCount {
		h.forgotten, h.steps = new(h.steps[0]), h.steps[1:]
	}
	h.steps = append(h.steps, timelineStep{stepMs, slices.Clone(h.newestSampledAt), wasDisputed})
}

// laterSteps describes the steps since the write of a sample.
type laterSteps struct {
	sumMs int64
	// wasDisputed means that the sample's timestamp is an estimate, and isUnknown that sumMs lacks a step.
	wasDisputed, isUnknown bool
}

// findLaterSteps relies on the samples of a channel being written in order.
func (h *stepHistory) findLaterSteps(channel int, sampledAt time.Duration) (later laterSteps) {
	for _, step := range slices.Backward(h.steps) {
		if sampledAt <= step.newestSampledAt[channel] {
			later.sumMs, later.wasDisputed = later.sumMs+step.stepMs, step.wasDisputed
		}
	}
	later.isUnknown = h.forgotten != nil && sampledAt <= h.forgotten.newestSampledAt[channel]
	return later
}
