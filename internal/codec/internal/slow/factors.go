package slow

import (
	"math/rand/v2"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// initialLoadingQuantum times a random int8 is an initial loading.
	initialLoadingQuantum = 1.0 / 4096
	// A loading's variance starts at maxLoadingVariance, and grows by loadingGrowth per sample.
	maxLoadingVariance, loadingGrowth = 0.02, 1.002
	// A factor's variance follows its squares at factorRate, each limited to maxFactorRise times that variance. It
	// returns to 1 at factorReturnRate, so that the loadings carry the scale.
	factorRate, maxFactorRise, factorReturnRate = 0.5, 10, 0.02
	// maxPower limits the factors' sum of squares.
	maxPower = 1 << 40
)

// getInitialLoadings returns small random ones, because learning cannot tell equal factors apart.
func getInitialLoadings(index int) (loadings numeric.Vector) {
	random := rand.NewPCG(uint64(index), 0).Uint64()
	for factor := range loadings {
		loadings[factor] = float32(float32(int8(random>>(8*factor))) * initialLoadingQuantum)
	}
	return loadings
}

// factorFilter estimates the factors of one scan from the channels that have been coded so far. It is no part of the
// state.
type factorFilter struct {
	gaussian
	samples []factorSample
}

// factorSample is a residual, restated as a measurement of its channel's response to the factors.
type factorSample struct {
	index              int
	measured, variance float32
	// applied is the response that the channel's estimate includes, and remaining the share of its error that the
	// estimate has kept.
	applied, remaining float32
}

var factorFilters = sync.Pool{New: func() any { return new(factorFilter) }}

func (f *factorFilter) startScan(variances *numeric.Vector, channelCount int) {
	f.gaussian, f.samples = gaussian{}, slices.Grow(f.samples[:0], channelCount)
	for factor, variance := range variances {
		f.covariance[factor][factor] = variance
	}
}

// projectLoadings sets common to the response of a channel with loadings, or to none if rounding has broken f.
func (f *factorFilter) projectLoadings(loadings *numeric.Vector, common *projection) {
	if project(&f.gaussian, loadings, common); !common.isValid() {
		*common = projection{}
	}
}

// addSample takes the response common that was predicted for the channel at index. It returns what remains of
// ownVariance, that of the errors of the channel's estimate and walk.
func (f *factorFilter) addSample(index int, o *observation, common *projection, ownVariance float32) float32 {
	step, shrinkage := float32(o.innovation*o.precision), float32(o.revealed*o.precision)
	update(&f.gaussian, &common.gain, step, shrinkage, 1)
	variance := limitBelow(o.variance/o.revealed-common.variance, ownVariance)
	remaining := 1 - ownVariance/variance
	// The CPU would stall on the copy of a composite literal.
	f.samples = f.samples[:len(f.samples)+1]
	s := &f.samples[len(f.samples)-1]
	s.index, s.measured, s.variance = index, common.mean+o.innovation/o.revealed, variance
	s.applied, s.remaining = common.mean+float32(common.variance*step), remaining
	return float32(ownVariance * remaining)
}

// finishScan corrects the estimates of p by what later channels have shown of the factors, and adapts their variances
// and the loadings by one step of expectation maximization.
func (f *factorFilter) finishScan(p *Predictor, quantizers []residual.Quantizer) {
	var squares numeric.Vector
	var power float32
	for factor, mean := range f.mean {
		squares[factor] = max(float32(mean*mean)+f.covariance[factor][factor], 0)
		power += squares[factor]
	}
	if len(f.samples) == 0 || !(power <= maxPower) {
		return
	}
	for factor, variance := range p.factorVariances {
		variance += float32((min(squares[factor], float32(variance*maxFactorRise)) - variance) * factorRate)
		p.factorVariances[factor] = variance + float32((1-variance)*factorReturnRate)
	}
	var common projection
	for index := range f.samples {
		s := &f.samples[index]
		ch := &p.channels[s.index]
		f.projectLoadings(&ch.loadings, &common)
		correction := limitChange(float32((common.mean - s.applied) * s.remaining))
		ch.estimate += float64(float64(correction) * quantizers[s.index].Unit)
		ch.series.correct(correction)
		if p.selector != nil {
			p.selector.recordChange(s.index, ch.series[changeSeries])
		}
		rate := ch.loadingVariance / (s.variance + float32(ch.loadingVariance*power))
		adaptLoadings(&f.gaussian, &ch.loadings, &common.gain, float32((s.measured-common.mean)*rate), rate)
		shrinkage := float32(float32(rate*power) * (1.0 / dimension))
		ch.loadingVariance = limitAbove(float32(ch.loadingVariance*(loadingGrowth-shrinkage)), maxLoadingVariance)
	}
}
