package train

import (
	"context"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

// The ridge gives each input a noise of minNoise squared units, priorScanCount scans' worth of one unit,
// priorShare of one scan's variance, and the relative rounding error of the sums, which is at least minRoundingError.
const minNoise, priorScanCount, priorShare, minRoundingError = 0.003, 20, 0.1, 1e-7

// normalEquations holds the weighted sums of products between a regression's columns: a constant, the
// inputs from the filter, those from the reference lane, and the changes that they predict.
type normalEquations struct {
	// products is row-major and has its lower triangle.
	products    []float64
	columnCount int
	// columns holds one window, column by column, from the offsets in starts.
	columns, row, sums []float32
	starts             []int32
}

func newNormalEquations(columnCount int) *normalEquations {
	padded := numeric.RoundUpToVector(columnCount)
	n := &normalEquations{
		products: make([]float64, columnCount*columnCount), columnCount: columnCount,
		columns: make([]float32, padded*windowScanCount), row: make([]float32, padded), sums: make([]float32, padded),
	}
	for column := range padded {
		n.starts = append(n.starts, int32(column*windowScanCount))
	}
	return n
}

// addWindow adds the scans of w with weight. setRow fills the columns after the constant.
func (n *normalEquations) addWindow(w window, weight float64, setRow func(row []float32, scan int)) {
	clear(n.columns)
	n.row[0] = 1
	for scan := w.start; scan < w.end; scan++ {
		setRow(n.row[1:], scan)
		for column, number := range n.row {
			n.columns[column*windowScanCount+scan-w.start] = number
		}
	}
	for column := range n.columnCount {
		series := n.columns[column*windowScanCount:][:numeric.RoundUpToVector(w.end-w.start)]
		if !slices.ContainsFunc(series, func(number float32) bool { return number != 0 }) {
			continue
		}
		numeric.Correlate(n.sums, series, n.columns, n.starts[:numeric.RoundUpToVector(column+1)])
		products := n.products[column*n.columnCount:][:column+1]
		for other := range products {
			products[other] += weight * float64(n.sums[other])
		}
	}
}

// fitDynamics sets r.dynamics by ridge regression, in which a window counts less the more active it is.
func (l *laneTrainer) fitDynamics(ctx context.Context, r *regime, usesLevel []bool) error {
	m := l.model
	referenceStart, referenceCount := 1+m.GetInputCount(), 0
	if len(m.ReferenceCenters) > 0 {
		referenceCount = trained.GetReferenceInputCount(len(m.ReferenceCenters))
	}
	changeStart := referenceStart + referenceCount
	n := newNormalEquations(changeStart + m.Width)
	var scanCount int
	for _, w := range r.windows {
		if err := throttle.Wait(ctx); err != nil {
			return err
		}
		n.addWindow(w, math.Exp2(-2*w.activity), func(row []float32, scan int) {
			l.setFilter(row, w.series, scan-1)
			for channel, isUsed := range usesLevel {
				row[channel] *= float32(numeric.ToInt(isUsed))
			}
			rest := row[m.GetInputCount():]
			if referenceCount > 0 {
				m.SetReferenceInputs(rest[:referenceCount], w.reference[scan*len(m.ReferenceCenters):])
			}
			copy(rest[referenceCount:], m.GetRow(w.changes, scan))
		})
		scanCount += w.end - w.start
	}
	factor := n.factorize(changeStart, float64(scanCount))
	r.dynamics = nil
	for _, inputCount := range slices.Compact([]int{referenceStart, changeStart}) {
		weights := n.solve(factor, inputCount, changeStart, m.Width)
		r.dynamics = append(r.dynamics, &trained.Dynamics{
			Biases: weights[:m.Width], Weights: weights[m.Width : referenceStart*m.Width],
			ReferenceWeights: weights[referenceStart*m.Width:],
		})
	}
	return nil
}

// factorize returns the Cholesky factor of the first inputCount columns with their ridge. The ridge
// treats each input as if it had noise: a little in any case, and more the fewer scans there are.
func (n *normalEquations) factorize(inputCount int, scanCount float64) []float64 {
	factor := make([]float64, inputCount*n.columnCount)
	for roundingError := minRoundingError; !n.fillFactor(factor, inputCount, scanCount, roundingError) &&
		roundingError < 1; {
		roundingError *= 4
	}
	return factor
}

// fillFactor returns false if a pivot is so negative that the sums have more than roundingError. The factor's
// later rows would then grow until they overflow.
func (n *normalEquations) fillFactor(factor []float64, inputCount int, scanCount, roundingError float64) bool {
	totalWeight := n.products[0]
	for row := range inputCount {
		current, products := factor[row*n.columnCount:][:row+1], n.products[row*n.columnCount:]
		variance := max(products[row]-products[0]*products[0]/totalWeight, 0)
		ridge := totalWeight*(minNoise+priorScanCount/scanCount) + variance*priorShare/scanCount +
			products[row]*roundingError
		for column := range current {
			sum := products[column]
			for index, number := range factor[column*n.columnCount:][:column] {
				sum -= number * current[index]
			}
			switch {
			case column < row:
				current[column] = sum / factor[column*n.columnCount+column]
			case sum < -ridge:
				return false
			default:
				current[column] = math.Sqrt(max(sum, 0) + ridge)
			}
		}
	}
	return true
}

// solve returns the weights, a row per input, with which the first inputCount columns predict the
// width columns from firstTarget on.
func (n *normalEquations) solve(factor []float64, inputCount, firstTarget, width int) []float32 {
	weights, solution := make([]float32, inputCount*width), make([]float64, inputCount)
	for target := range width {
		copy(solution, n.products[(firstTarget+target)*n.columnCount:])
		for row := range solution {
			for column, number := range factor[row*n.columnCount:][:row] {
				solution[row] -= number * solution[column]
			}
			solution[row] /= factor[row*n.columnCount+row]
		}
		for row := inputCount - 1; row >= 0; row-- {
			solution[row] /= factor[row*n.columnCount+row]
			for column, number := range factor[row*n.columnCount:][:row] {
				solution[column] -= number * solution[row]
			}
			weights[row*width+target] = float32(min(max(solution[row], -trained.MaxWeight/2), trained.MaxWeight/2))
		}
	}
	return weights
}
