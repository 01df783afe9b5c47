package adaptive

import (
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/lookahead"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// decimatedWeight is the first weight of the deviation in a decimated lane. A channel that oscillates
// is closer to its recent mean than to its value of seconds ago.
const decimatedWeight = -0.3

// minNeighbourScanCount is the frame length from which new filters can get their neighbours as inputs. A lane
// with shorter frames has spare capacity, and its decoder's time matters more.
const minNeighbourScanCount = 4

// Lane codes whole frames. It has a second Predictor for decimated frames, whose scans are seconds
// apart, so that what it has learned at the full rate outlasts them.
type Lane struct {
	fullRate Predictor
	// decimated is nil until the first decimated frame.
	decimated   *Predictor
	isDecimated bool
	// isSkipped says for each channel whether the last scan has no number of it.
	isSkipped []bool
	// savesTime is the probability that a frame has neither overlap nor neighbours as inputs.
	savesTime entropy.BitModel
}

// Allocate prepares a zero Lane for StartSegment.
func (l *Lane) Allocate(quantizers []residual.Quantizer) {
	l.fullRate.Allocate(quantizers)
	l.isSkipped = make([]bool, len(quantizers))
	entropy.InitializeRare(&l.savesTime)
}

// GetFullRate returns the predictor with which a segment starts.
func (l *Lane) GetFullRate() *Predictor { return &l.fullRate }

// GetActive returns the predictor of the last scan.
func (l *Lane) GetActive() *Predictor {
	if l.isDecimated {
		return l.decimated
	}
	return &l.fullRate
}

func (l *Lane) allocateDecimated() {
	quantizers := make([]residual.Quantizer, len(l.isSkipped))
	for index := range quantizers {
		quantizers[index] = l.fullRate.channels[index].Quantizer
	}
	l.decimated = &Predictor{initialWeight: decimatedWeight}
	l.decimated.Allocate(quantizers)
}

// SetDecimated selects the predictor for the next scan, which continues from the last one's estimates.
func (l *Lane) SetDecimated(isDecimated bool) {
	if isDecimated == l.isDecimated {
		return
	}
	previous := l.GetActive()
	if l.decimated == nil {
		l.allocateDecimated()
		if l.fullRate.selector != nil {
			l.decimated.EnableSelection(0)
		}
	}
	l.isDecimated = isDecimated
	clear(l.isSkipped)
	next := l.GetActive()
	for index := range next.channels {
		estimate, hasEstimate := previous.GetEstimate(index)
		if !hasEstimate {
			continue
		}
		deviation, magnitude := float32(0), next.GetMagnitude(index)
		if isDecimated {
			deviation = previous.GetDeviation(index)
			magnitude = previous.GetMagnitude(index) + previous.getSpread(index)/next.channels[index].StepInUnits
		}
		next.Resume(index, estimate, deviation, magnitude, func(int) float32 { return 0 })
	}
}

// getSpread returns the mean magnitude of the channel's last deviations, in units.
func (p *Predictor) getSpread(index int) (spread float32) {
	deviation := p.GetDeviation(index)
	for lag := range maxLag {
		spread += float32(numeric.GetAbsolute(deviation) * (1.0 / maxLag))
		deviation -= p.GetChange(index, lag)
	}
	return spread
}

// allowsOverlap reports whether samples are long and widened enough for overlap to pay.
func allowsOverlap(samples *residual.Samples) bool {
	isWidened := func(quantizer residual.Quantizer) bool { return quantizer.StepInUnits > 1 }
	return samples.ScanCount >= minOverlapScanCount && len(samples.Quantizers) <= maxOverlapChannelCount &&
		slices.ContainsFunc(samples.Quantizers, isWidened)
}

// Code codes samples, and returns the number that needed a correction. An encoder looks ahead on pathCount paths.
func (l *Lane) Code(c *entropy.Coder, samples *residual.Samples, pathCount int) (correctionCount int) {
	p, width := l.GetActive(), len(l.isSkipped)
	p.SetQuantizers(samples.Quantizers)
	savesTime := samples.ScanCount < minNeighbourScanCount ||
		c.CodeFlag(&l.savesTime, pathCount < lookahead.MinPathCount)
	group := Group{hasOverlap: !savesTime && allowsOverlap(samples)}
	var ahead *planner
	if group.hasOverlap && !c.IsDecoding {
		ahead = planners.Get().(*planner)
		defer planners.Put(ahead)
	}
	for scan := 0; scan < samples.ScanCount && c.Err() == nil; scan++ {
		if !samples.IsContinued {
			for index, isSkipped := range l.isSkipped {
				if isSkipped {
					p.removeSkippedSample(index)
				}
			}
			p.StartRow(c, !savesTime)
		}
		if ahead != nil {
			if scan%plannedScanCount == 0 {
				ahead.planScans(p, samples, scan, pathCount)
			}
			group.plan = ahead.plan[scan%plannedScanCount*width:]
		}
		readings, values := samples.Readings[scan*width:][:width], samples.Values[scan*width:][:width]
		for index, reading := range readings {
			if !math.IsNaN(reading) {
				l.isSkipped[index] = false
			} else if !samples.IsContinued {
				p.SkipSample(index)
				l.isSkipped[index] = true
			}
		}
		group.isUncached = scan == 0
		for first := 0; first < width; first += groupSize {
			p.startGroup(&group, first)
			correctionCount += p.codeSamples(c, &group, first, readings[first:group.end], values[first:])
		}
		group.FinishGroup()
	}
	return correctionCount
}

// CopyFrom makes l a copy of other that keeps its inputs. It reuses the storage of l.
func (l *Lane) CopyFrom(other *Lane) {
	l.fullRate.copyFrom(&other.fullRate)
	l.isDecimated, l.isSkipped = other.isDecimated, append(l.isSkipped[:0], other.isSkipped...)
	l.decimated, l.savesTime = nil, other.savesTime
	if other.decimated != nil {
		l.decimated = new(Predictor)
		l.decimated.copyFrom(other.decimated)
	}
}

func copyInto[T any](storage, source []T) []T { return append(storage[:0], source...) }

func (p *Predictor) copyFrom(other *Predictor) {
	storage := *p
	*p = *other
	p.channels, p.selector = copyInto(storage.channels, other.channels), nil
	p.filterNumbers = copyInto(storage.filterNumbers, other.filterNumbers)
	p.filterInputs = copyInto(storage.filterInputs, other.filterInputs)
	p.history = storage.history
	p.history.copyFrom(&other.history)
	numbers, inputs := p.filterNumbers, p.filterInputs
	for index := range p.channels {
		f := &p.channels[index].filter
		f.numbers, numbers = numbers[:len(f.numbers)], numbers[len(f.numbers):]
		f.extraInputs, inputs = inputs[:len(f.extraInputs)], inputs[len(f.extraInputs):]
	}
}

// Fork returns a copy of an encoder's l, which takes over the choice of inputs until Join.
func (l *Lane) Fork() *Lane {
	fork := new(Lane)
	fork.CopyFrom(l)
	fork.fullRate.selector = l.fullRate.selector
	if l.decimated != nil {
		fork.decimated.selector = l.decimated.selector
	}
	return fork
}

// Join makes l choose inputs again, at once, from the rows that its fork has seen.
func (l *Lane) Join() {
	if selector := l.fullRate.selector; selector != nil && selector.rowCount >= firstReviewAge {
		selector.nextReview = selector.rowCount + changeInterval
	}
}

// VisitState visits everything that Allocate does not derive.
func (l *Lane) VisitState(v *entropy.StateVisitor) {
	hasDecimated := l.decimated != nil
	v.VisitBool(&hasDecimated)
	entropy.VisitSigned(v, &l.savesTime)
	l.fullRate.visitStateAndBounds(v)
	if hasDecimated {
		if v.Reader != nil {
			l.allocateDecimated()
		}
		v.VisitBool(&l.isDecimated)
		l.decimated.visitStateAndBounds(v)
	}
	for index := range l.isSkipped {
		v.VisitBool(&l.isSkipped[index])
	}
}

// visitStateAndBounds includes the bounds, because those of an idle predictor are not the lane's current ones.
func (p *Predictor) visitStateAndBounds(v *entropy.StateVisitor) {
	for index := range p.channels {
		quantizer := &p.channels[index].Quantizer
		bound := quantizer.Bound
		v.VisitFloat64(&bound)
		if v.Reader != nil && !(bound > 0) {
			v.Reader.Fail(fmt.Errorf("bound %v is not positive", bound))
		} else if v.Reader != nil {
			*quantizer = quantizer.WithBound(bound)
		}
	}
	p.VisitState(v, nil)
	for index := range p.channels {
		if channel := &p.channels[index]; channel.isFiltering {
			v.VisitBool(&channel.needsNeighbours)
		}
	}
}
