package trained

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// precision says how finely a model stores one kind of weight. The quantum of a row is about its largest magnitude
// divided by levelCount, but at least minQuantum. journal/decisions/model-size.md has the measurements.
type precision struct{ levelCount, minQuantum float32 }

var (
	// The inputs of dynamics are correlated and of any scale, so their weights are large and cancel out.
	dynamicsPrecision   = precision{4095, 0}
	gainPrecision       = precision{255, 0.008}
	networkPrecision    = precision{127, 0.06}
	forecasterPrecision = precision{63, 0}
)

// A quantum is a whole number of exponentSteps per octave, from 2^minExponent to 2^maxExponent.
const exponentSteps, minExponent, maxExponent = 4, -40, 20

// MaxWeight keeps every sum of products finite.
const MaxWeight = 1 << 20

var errWeight = fmt.Errorf("a weight is not a number from -%d to %[1]d", MaxWeight)

func isOutOfRange(weight float32) bool { return !(numeric.GetAbsolute(weight) <= MaxWeight) }

// getExponent returns the number of exponentSteps from 2^minExponent to the quantum of row.
func (p precision) getExponent(row []float32) int64 {
	quantum := max(max(slices.Max(row), -slices.Min(row))/p.levelCount, p.minQuantum, numeric.GetExp2(minExponent))
	return int64(float32((numeric.GetLog2(quantum) - minExponent) * exponentSteps))
}

// weightModel holds the contexts of one matrix.
type weightModel struct {
	exponent entropy.IntegerModel
	// multiples is indexed by the expected magnitude of a multiple, in half octaves.
	multiples [24]entropy.FineIntegerModel
}

// codeWeights codes rows of width weights. The neighbours of a weight in its row and its column predict its magnitude.
func codeWeights(c *entropy.Coder, weights []float32, width int, p precision) {
	m, columnMeans := new(weightModel), make([]float32, width)
	var exponent int64
	for row := range slices.Chunk(weights, width) {
		exponent = c.CodeChange(&m.exponent, exponent, p.getExponent(row))
		exponent = c.CheckLimit("exponent", exponent, (maxExponent-minExponent)*exponentSteps)
		quantum := numeric.GetExp2(float32(float32(exponent)/exponentSteps) + minExponent)
		rowMean := columnMeans[0]
		for column := 0; column < width && c.Err() == nil; column++ {
			expected := uint64(min(float32(float32(rowMean+columnMeans[column])*4), 1<<12))
			context := min(bits.Len64(expected*expected), len(m.multiples)-1)
			multiple := c.CodeFineInteger(&m.multiples[context], int64(math.Round(float64(row[column]/quantum))))
			if c.IsDecoding {
				row[column] = float32(float32(multiple) * quantum)
			}
			magnitude := float32(numeric.GetMagnitude(multiple))
			rowMean += float32((magnitude - rowMean) * 0.25)
			columnMeans[column] += float32((magnitude - columnMeans[column]) * 0.125)
		}
	}
}

// visitWeights visits a matrix of rowCount rows, which it allocates when reading.
func (v modelVisitor) visitWeights(weights *[]float32, rowCount, width int, p precision) {
	var c entropy.Coder
	if v.Reader == nil {
		c.StartEncoding(nil)
		codeWeights(&c, *weights, width, p)
		v.Data = wire.AppendBytes(v.Data, c.FinishEncoding())
		return
	}
	*weights = make([]float32, rowCount*width)
	if v.version == 1 {
		readPlainWeights(v.StateVisitor, *weights, width)
	} else if data := v.Reader.ReadBytes(); v.Reader.Err() == nil {
		c.StartDecoding(data)
		codeWeights(&c, *weights, width, p)
		c.FinishDecoding()
	}
	if c.Err() != nil {
		v.Reader.Fail(c.Err())
	} else if slices.ContainsFunc(*weights, isOutOfRange) {
		v.Reader.Fail(errWeight)
	}
}

// readPlainWeights reads the rows of version 1: a quantum and, unless that is 0, a varint multiple per column.
func readPlainWeights(v *entropy.StateVisitor, weights []float32, width int) {
	for row := range slices.Chunk(weights, width) {
		var quantum float32
		v.VisitNumbers(&quantum)
		for column := 0; column < width && quantum != 0; column++ {
			var multiple int32
			entropy.VisitSigned(v, &multiple)
			row[column] = float32(float32(multiple) * quantum)
		}
	}
}
