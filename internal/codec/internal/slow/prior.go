package slow

import (
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A Prior has learned from other devices, and from decoded values. A Predictor that adopts it multiplies the
	// variances of its weights and loadings by priorDoubt, and gives its levels priorEvidence.
	priorDoubt, priorEvidence = 8, 4
)

// Prior is a slow lane's part of a model: what a Predictor has learned, for others to start from.
type Prior struct {
	channels        []priorChannel
	filters         []filter
	factorVariances numeric.Vector
}

// priorChannel holds those fields of a channel that outlast its samples. center is a typical value.
type priorChannel struct {
	center                 float64
	loadings               numeric.Vector
	loadingVariance, level float32
	hasFilter              bool
}

// NewTrainer returns a Predictor that encodes only to learn, for NewPrior.
func NewTrainer(channelCount int) *Predictor {
	p := New(channelCount)
	p.selector = newSelector(channelCount, 0, trainerPolicy)
	return p
}

// NewPrior returns what p has learned. centers holds a typical value of each channel.
func NewPrior(p *Predictor, centers []float64) *Prior {
	prior := &Prior{filters: slices.Clone(p.filters), factorVariances: p.factorVariances}
	for index, ch := range p.channels {
		prior.channels = append(prior.channels,
			priorChannel{centers[index], ch.loadings, ch.loadingVariance, ch.walk.level, ch.hasFilter})
	}
	return prior
}

// GetChannelCount returns the number of the lane's bounded channels.
func (r *Prior) GetChannelCount() int { return len(r.channels) }

// Adopt replaces what p has learned with prior, which has as many channels. It keeps the estimates.
func (p *Predictor) Adopt(prior *Prior) {
	p.filters, p.factorVariances = slices.Clone(prior.filters), prior.factorVariances
	for index := range p.filters {
		update(&p.filters[index].weights, new(numeric.Vector), 0, 0, priorDoubt)
	}
	for index, learned := range prior.channels {
		ch := &p.channels[index]
		ch.loadings, ch.loadingVariance = learned.loadings, min(learned.loadingVariance*priorDoubt, maxLoadingVariance)
		ch.walk, ch.hasFilter = walk{level: learned.level, evidence: priorEvidence}, learned.hasFilter
		if !ch.escapes.HasSample {
			ch.estimate = learned.center
		}
	}
	if p.selector != nil {
		p.selector.untilReview = max(p.selector.untilReview, matureSampleCount)
	}
}

// ForgetSamples prepares p for the rows of another device or time. It keeps what p has learned.
func (p *Predictor) ForgetSamples() {
	for index := range p.channels {
		p.channels[index].series, p.channels[index].escapes = series{}, residual.Escapes{}
	}
}

// Rescale converts r to other bounds. factors holds each channel's number of new units in an old one.
func (r *Prior) Rescale(factors []float32) {
	filters := r.filters
	for index, factor := range factors {
		ch := &r.channels[index]
		ch.level = min(max(ch.level+float32(2*math.Log2(float64(factor))), minLevel), maxLevel)
		ch.loadingVariance = min(ch.loadingVariance*factor*factor, maxLoadingVariance)
		for slot := range ch.loadings {
			ch.loadings[slot] *= factor
		}
		if ch.hasFilter {
			filters[0].rescale(factor, factors)
			filters = filters[1:]
		}
	}
}

// rescale takes the factor of the filter's own channel, and those of all.
func (f *filter) rescale(own float32, factors []float32) {
	for row, of := range f.getInputs() {
		ratio := own / factors[of.getChannel()]
		f.weights.mean[row] *= ratio
		for column := range f.getInputs() {
			f.weights.covariance[row][column] *= ratio
			f.weights.covariance[column][row] *= ratio
		}
	}
}

var errPriorNumber = errors.New("a number of a slow lane's prior is out of range")

// Visit writes r, or reads and validates it into a zero Prior.
func (r *Prior) Visit(v *entropy.StateVisitor) {
	entropy.VisitLength(v, &r.channels, schema.MaxChannelCount)
	v.VisitNumberSlice(r.factorVariances[:])
	filterCount := 0
	for index := range r.channels {
		ch := &r.channels[index]
		v.VisitFloat64(&ch.center)
		v.VisitNumberSlice(ch.loadings[:])
		v.VisitNumbers(&ch.loadingVariance, &ch.level)
		v.VisitBool(&ch.hasFilter)
		filterCount += numeric.ToInt(ch.hasFilter)
	}
	visitFilters(v, &r.filters, filterCount, len(r.channels))
	if v.Reader != nil && !r.isValid() {
		v.Reader.Fail(errPriorNumber)
	}
}

func (r *Prior) isValid() bool {
	areInRange := func(numbers numeric.Vector, least float32) bool {
		return !slices.ContainsFunc(numbers[:], func(number float32) bool {
			return !(least <= number && number <= maxPower)
		})
	}
	isValid := areInRange(r.factorVariances, 0)
	for _, ch := range r.channels {
		isValid = isValid && numeric.IsFinite(ch.center) && areInRange(ch.loadings, -maxPower) &&
			ch.loadingVariance >= 0 && ch.level >= minLevel && ch.level <= maxLevel
	}
	for index := range r.filters {
		weights := &r.filters[index].weights
		isValid = isValid && areInRange(weights.mean, -maxPower)
		for _, row := range weights.covariance {
			isValid = isValid && areInRange(row, -maxPower)
		}
	}
	return isValid
}
