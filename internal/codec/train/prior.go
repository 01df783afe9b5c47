package train

import (
	"context"
	"math/rand/v2"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/slow"
)

const (
	// A prior learns from maxPriorScanCount scans, or fewer if they have more than maxPriorSampleCount samples. A slow
	// predictor forgets older ones anyway.
	maxPriorScanCount, maxPriorSampleCount = 4096, 1 << 21
	// pieceScanCount is the number of consecutive scans of one run. A search's window thus has several devices.
	pieceScanCount = 32
)

// trainPrior sets l.prior to what a slow predictor learns from coding random pieces of all, if that has enough scans.
func (l *laneTrainer) trainPrior(ctx context.Context, all []*series) error {
	count := len(l.bounds.Columns)
	predictor, values := slow.NewTrainer(count), make([]float64, pieceScanCount*count)
	var pieces [][]float64
	scanCount := 0
	for _, s := range all {
		scanCount += len(s.times)
		for start := 0; start+1 < len(s.times); start += pieceScanCount {
			pieces = append(pieces, s.readings[start*count:min(start+pieceScanCount, len(s.times))*count])
		}
	}
	if scanCount < minScanCount {
		return nil
	}
	random := rand.New(rand.NewPCG(1, 1))
	random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	var coder entropy.Coder
	for budget := min(maxPriorScanCount*count, maxPriorSampleCount); budget > 0 && len(pieces) > 0; {
		piece := pieces[0]
		pieces, budget = pieces[1:], budget-len(piece)
		if err := throttle.Wait(ctx); err != nil {
			return err
		}
		predictor.ForgetSamples()
		coder.StartEncoding(nil)
		predictor.Code(&coder, &residual.Samples{
			ScanCount: len(piece) / count, Quantizers: l.bounds.Quantizers, Readings: piece, Values: values,
		})
	}
	*l.prior = *slow.NewPrior(predictor, listCenters(all, count))
	return nil
}
