package adaptive

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/regression"
)

const (
	// targetSeries exists on the device only: the change from the previous estimate to the reading.
	// It shows relations that the decoded values still hide inside their bounds.
	targetSeries = seriesCount
	// maxWindowRowCount is the most rows that a search looks at.
	maxWindowRowCount = 1024
	recordedRowCount  = warmUpRowCount + maxWindowRowCount
	// warmUpRowCount is the number of rows that precede a loaded window, for lags and for the
	// deviation series to settle.
	warmUpRowCount = 64
)

// recordedSample holds one sample's numbers with the precision that choosing inputs needs.
type recordedSample struct {
	// change holds the high 16 bits of a float32.
	change                    uint16
	innovation, estimateError smallFloat
}

// smallFloat is a sign, five exponent bits and two fraction bits. It covers 2^-10 to 2^22.
type smallFloat uint8

const smallFloatBias = (127 - 10) << 2

func newSmallFloat(number float32) smallFloat {
	magnitude := int32((math.Float32bits(numeric.GetAbsolute(number))+1<<20)>>21) - smallFloatBias
	return smallFloat(math.Float32bits(number)>>24&0x80) | smallFloat(min(max(magnitude, 0), 0x7f))
}

var smallFloatValues = func() (values [256]float32) {
	for magnitude := uint32(1); magnitude < 0x80; magnitude++ {
		values[magnitude] = math.Float32frombits((magnitude + smallFloatBias) << 21)
		values[0x80|magnitude] = -values[magnitude]
	}
	return values
}()

func newRecordedSample(change, innovation, estimateError float32) recordedSample {
	return recordedSample{
		uint16((math.Float32bits(change) + 1<<15) >> 16), newSmallFloat(innovation), newSmallFloat(estimateError),
	}
}

func (s recordedSample) expand() (change, innovation, target float32) {
	change = math.Float32frombits(uint32(s.change) << 16)
	return change, smallFloatValues[s.innovation], change + smallFloatValues[s.estimateError]
}

// recording is a ring with the device's last recordedRowCount rows.
type recording struct {
	samples []recordedSample
	// logScales holds each row's mean log2 of the channels' error scales.
	logScales    []float32
	channelCount int
	// rowCount counts all rows, and current is the next one.
	rowCount int64
	current  []recordedSample
}

func newRecording(channelCount int) recording {
	samples := make([]recordedSample, recordedRowCount*channelCount)
	return recording{
		samples: samples, logScales: make([]float32, recordedRowCount), channelCount: channelCount,
		current: samples[:channelCount],
	}
}

// getPosition returns the ring position of the row that precedes current by age rows.
func (r *recording) getPosition(age int) int {
	return int((r.rowCount + int64(recordedRowCount-age)) % recordedRowCount)
}

func (r *recording) getRow(position int) []recordedSample {
	return r.samples[position*r.channelCount:][:r.channelCount]
}

func (r *recording) finishRow(logScale float32) {
	r.logScales[r.getPosition(0)] = logScale
	r.rowCount++
	r.current = r.getRow(r.getPosition(0))
	clear(r.current)
}

// window holds recent rows column by column, for dot products between inputs.
type window struct {
	// Selection.RowWeights makes rows with large errors count less. Its mean is 1.
	regression.Selection
	channelCount, rowCount int
	// energies caches the weighted sum of squares of each column and lag; 0 means unknown.
	energies []float32
}

// load takes the last rowCount rows, rounded down to whole vectors.
func (w *window) load(from *recording, rowCount int) {
	w.channelCount, w.rowCount = from.channelCount, rowCount&^(numeric.VectorLength-1)
	columnCount, length := (targetSeries+1)*w.channelCount, warmUpRowCount+w.rowCount
	w.Data, w.energies = numeric.Resize(w.Data, columnCount*length), numeric.Resize(w.energies, columnCount*(maxLag+1))
	clear(w.energies)
	for channel := range w.channelCount {
		getNumbers := func(series int) []float32 { return w.Data[(series*w.channelCount+channel)*length:][:length] }
		changes := getNumbers(changeSeries)
		deviations := getNumbers(deviationSeries)
		innovations := getNumbers(innovationSeries)
		targets := getNumbers(targetSeries)
		var deviation float32
		index := from.getPosition(length)*w.channelCount + channel
		for row := range length {
			sample := from.samples[index]
			changes[row], innovations[row], targets[row] = sample.expand()
			deviation = getNextDeviation(deviation, changes[row])
			deviations[row] = deviation
			index += w.channelCount
			if index >= len(from.samples) {
				index = channel
			}
		}
	}
	w.loadWeights(from)
}

func (w *window) loadWeights(from *recording) {
	w.RowWeights = numeric.Resize(w.RowWeights, w.rowCount)
	var total float32
	for row := range w.RowWeights {
		w.RowWeights[row] = numeric.GetExp2(-from.logScales[from.getPosition(w.rowCount-row)])
		total += w.RowWeights[row]
	}
	for row := range w.RowWeights {
		w.RowWeights[row] /= total / float32(w.rowCount)
	}
}

func (w *window) getColumn(of input) int { return int(of.series)*w.channelCount + int(of.channel) }

func (w *window) getStart(of input) int32 {
	return int32(w.getColumn(of)*(warmUpRowCount+w.rowCount) + warmUpRowCount - int(of.lag))
}

func (w *window) getSeries(of input) []float32 { return w.Data[w.getStart(of):][:w.rowCount] }

// getEnergy returns a positive number.
func (w *window) getEnergy(of input) float32 {
	energy := &w.energies[w.getColumn(of)*(maxLag+1)+int(of.lag)]
	if *energy == 0 {
		*energy = numeric.DotProduct(w.ApplyWeights(w.getSeries(of)), w.getSeries(of)) + 1e-20
	}
	return *energy
}
