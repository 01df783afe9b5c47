package train

import (
	"context"
	"math"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// History holds decoded values, whose quantization noise the readings of a device do not have. A model of that
// noise would expect too many corrections, and trust them too little.
//
// For Gaussian values with white noise, the expected noise is its variance times the values' precision matrix
// times the values. A regression on the changes around a scan gives that product.

const (
	// noiseLagCount is the number of changes on each side of a value from which its noise is estimated.
	noiseLagCount = 4
	// noiseVariance, in squared units, is less than a quantizer's 1/12, because the expected values would be
	// smoother than true readings.
	noiseVariance = 0.06
	// maxNoiseShare limits the noise to a share of what other values leave unexplained of a value. In a
	// quiet channel, most values are predictions, and their errors are not white.
	maxNoiseShare = 0.5
)

// removeNoise moves the readings of every regime's windows towards the true ones.
func (l *laneTrainer) removeNoise(ctx context.Context) error {
	m := l.model
	inputs, noise := make([]float32, 2*noiseLagCount*m.Width), make([]float32, m.Width)
	for _, r := range l.regimes {
		weights, err := l.fitNoise(ctx, r)
		if err != nil {
			return err
		}
		for _, w := range r.windows {
			for scan := w.start; scan < w.end; scan++ {
				l.setSurroundingChanges(inputs, w.series, scan)
				copy(noise, weights)
				numeric.Accumulate(noise, weights[m.Width:], inputs)
				numeric.Limit(noise, 0.5)
				for channel, quantizer := range l.bounds.Quantizers {
					w.readings[scan*m.ChannelCount+channel] -= float64(noise[channel]) * quantizer.Unit
				}
			}
		}
	}
	for _, s := range l.series {
		l.deriveFeatures(s)
	}
	return nil
}

// setSurroundingChanges fills inputs with the noiseLagCount rows of changes up to scan, and as many after it.
func (l *laneTrainer) setSurroundingChanges(inputs []float32, s *series, scan int) {
	for row := range 2 * noiseLagCount {
		source := min(max(scan+row+1-noiseLagCount, 0), len(s.times)-1)
		copy(l.model.GetRow(inputs, row), l.model.GetRow(s.changes, source))
	}
}

// fitNoise returns the weights with which a constant and the surrounding changes give a scan's noise, in units.
func (l *laneTrainer) fitNoise(ctx context.Context, r *regime) ([]float32, error) {
	m := l.model
	inputCount, scanCount := 1+2*noiseLagCount*m.Width, 0.0
	n := newNormalEquations(inputCount + m.Width)
	for _, w := range r.windows {
		if err := throttle.Wait(ctx); err != nil {
			return nil, err
		}
		n.addWindow(w, 1, func(inputs []float32, scan int) { l.setSurroundingChanges(inputs, w.series, scan) })
		scanCount += float64(w.end - w.start)
	}
	// A value's noise adds to its own change and subtracts from the next one.
	own, next := 1+(noiseLagCount-1)*m.Width, 1+noiseLagCount*m.Width
	for channel := range m.ChannelCount {
		products := n.products[(inputCount+channel)*n.columnCount:]
		products[own+channel], products[next+channel] = scanCount, -scanCount
	}
	weights := n.solve(n.factorize(inputCount, scanCount), inputCount, inputCount, m.Width)
	for channel := range m.ChannelCount {
		precision := weights[(own+channel)*m.Width+channel] - weights[(next+channel)*m.Width+channel]
		variance := float32(math.Min(noiseVariance, maxNoiseShare/float64(precision)))
		for cell := channel; cell < len(weights); cell += m.Width {
			weights[cell] *= variance
		}
	}
	return weights, nil
}
