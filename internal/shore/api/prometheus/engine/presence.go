package engine

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"twinsync.example/twinsync/internal/schema/pattern"
)

// twoPointFunctions have no value for a range with one sample.
var twoPointFunctions = []string{"irate", "idelta", "deriv", "predict_linear", "double_exponential_smoothing"}

// stepPresence counts the steps at which the streams of one aggregated selector have a value.
type stepPresence struct {
	*selectorRead
	// hasValue tells for each step whether any stream has one, and stepCount counts those steps.
	hasValue  []bool
	stepCount int
	// valueCounts is keyed by site, device and channel.
	valueCounts map[[3]string]int
}

// addStepPresence returns the counts from which addWarnings names the selector's omitted streams.
func (r *selectorRead) addStepPresence() *stepPresence {
	p := &stepPresence{selectorRead: r, hasValue: make([]bool, r.grid.count), valueCounts: map[[3]string]int{}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.presences = append(r.presences, p)
	return p
}

func (p *stepPresence) markStep(step int64) {
	if !p.hasValue[step] {
		p.hasValue[step] = true
		p.stepCount++
	}
}

func (p *stepPresence) addCalls(calls []stepCall) {
	for _, call := range calls {
		firstStep := (call.request.StartMs - p.grid.startMs) / p.grid.stepMs
		for _, part := range call.response.Series {
			p.valueCounts[[3]string{call.request.Site, part.Device, part.Channel.Name}] += len(part.StepIndexes)
			for _, index := range part.StepIndexes {
				p.markStep(firstStep + int64(index))
			}
		}
	}
}

// addPoints takes all samples of one series of stream.
func (p *stepPresence) addPoints(stream [3]string, points []promql.FPoint) {
	minPointCount, valueCount := 1, 0
	if slices.Contains(twoPointFunctions, p.function) {
		minPointCount = 2
	}
	for step := range p.grid.count {
		endMs := p.grid.getTime(step)
		for len(points) > 0 && points[0].T <= endMs-p.rangeMs {
			points = points[1:]
		}
		if len(points) >= minPointCount && points[minPointCount-1].T <= endMs {
			valueCount++
			p.markStep(step)
		}
	}
	p.valueCounts[stream] += valueCount
}

// listOmittedStreams returns the selected streams that lack a value at a step at which another has one.
func (p *stepPresence) listOmittedStreams() (streams []string) {
	for _, device := range p.devices {
		for _, channel := range device.Channels {
			if p.valueCounts[[3]string{device.Site, device.Device, channel.Name}] < p.stepCount {
				streams = append(streams, pattern.JoinStream(device.Site, device.Device, channel.Name))
			}
		}
	}
	return streams
}
