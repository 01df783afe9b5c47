package training

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	regimeSampleVersion = 1
	// maxRegimeSampleCellCount bounds a regime sample. It gives 50 runs of 80 channels, in about 2 MB.
	maxRegimeSampleCellCount = 4_000_000
	// regimeWidth is the difference of activity, in bits per sample, from which two runs count as different regimes.
	regimeWidth = 0.5
	// activityScanCount is the number of scans over which the activity is a mean.
	activityScanCount = 200
	// quantaPerBound makes the rounding noise of a stored value 1/64 of the variance that it has from the codec.
	quantaPerBound = 4
	// maxQuantumCount keeps the difference of two stored values within an int64.
	maxQuantumCount = 1 << 61
)

// selectRegimeRuns returns as many of runs as fit a regime sample. The regimes take turns, so a common one never
// displaces a rare one. Within a regime, the earlier elements of runs are preferred.
func selectRegimeRuns(channels *schema.Schema, runs []train.Run) (selected []train.Run) {
	regimes := map[int][]train.Run{}
	for index := range runs {
		regime := int(measurePeakActivity(channels, &runs[index]) / regimeWidth)
		regimes[regime] = append(regimes[regime], runs[index])
	}
	order, cellCount := slices.Sorted(maps.Keys(regimes)), 0
	for turn := range runs {
		for _, regime := range slices.Backward(order) {
			if turn >= len(regimes[regime]) {
				continue
			}
			run := regimes[regime][turn]
			if cellCount += countCells(&run); cellCount > maxRegimeSampleCellCount {
				return selected
			}
			selected = append(selected, run)
		}
	}
	return selected
}

func countCells(run *train.Run) (count int) {
	for priority := range run {
		count += len(run[priority].Values)
	}
	return count
}

// measurePeakActivity estimates the bits per sample of the run's busiest part, from the changes of its values.
func measurePeakActivity(channels *schema.Schema, run *train.Run) float64 {
	var peakSum, boundedCount float64
	for priority, lane := range channels.Lanes {
		rows := &run[priority]
		activities := make([]float64, max(len(rows.Times)/activityScanCount, 1))
		for column, channel := range lane.Channels {
			if channel.Bound == 0 {
				continue
			}
			boundedCount++
			previous := math.NaN()
			for row := range rows.Times {
				if cell := row*rows.Width + column; rows.Qualities[cell] == schema.Good {
					value := rows.Values[cell].Float()
					if bitCount := math.Log2(1 + math.Abs(value-previous)/channel.Bound); bitCount < 64 {
						activities[row*len(activities)/len(rows.Times)] += bitCount
					}
					previous = value
				}
			}
		}
		peakSum += slices.Max(activities) * float64(len(activities)) / float64(max(len(rows.Times), 1))
	}
	return peakSum / max(boundedCount, 1)
}

// newSampleUpload returns the upload of a result of selectRegimeRuns, without its last runs if it would be too large.
func newSampleUpload(channels *schema.Schema, runs []train.Run) (*twin.ModelUpload, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	for ; ; runs = runs[:len(runs)*3/4] {
		encoding := binary.AppendUvarint(nil, uint64(len(runs)))
		for index := range runs {
			for priority, lane := range channels.Lanes {
				encoding = appendRows(encoding, &runs[index][priority], lane.Channels)
			}
		}
		if data := encoder.EncodeAll(encoding, []byte{regimeSampleVersion}); len(data) <= twin.MaxRegimeSampleSize {
			return twin.NewSampleUpload(train.GetLayoutHash(channels), data), nil
		}
	}
}

// appendRows leaves out the values of exact channels, which no model predicts.
func appendRows(dst []byte, rows *schema.RowTable, channels []schema.Channel) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(rows.Times)))
	var previousMs int64
	for _, timeMs := range rows.Times {
		dst, previousMs = binary.AppendVarint(dst, timeMs-previousMs), timeMs
	}
	for column, channel := range channels {
		quantum := channel.Bound / quantaPerBound
		dst = wire.AppendFloat64(dst, quantum)
		for row := range rows.Times {
			dst = append(dst, byte(rows.Qualities[row*rows.Width+column]))
		}
		var previous int64
		for cell := column; cell < len(rows.Times)*rows.Width && quantum > 0; cell += rows.Width {
			if rows.Qualities[cell] == schema.Good {
				rounded := math.Round(rows.Values[cell].Float() / quantum)
				count := int64(min(max(rounded, -maxQuantumCount), maxQuantumCount))
				dst, previous = binary.AppendVarint(dst, count-previous), count
			}
		}
	}
	return dst
}

// readRegimeRuns returns the site's regime sample for the layout of channels, which can be empty.
func readRegimeRuns(site *twin.Site, channels *schema.Schema) ([]train.Run, error) {
	data, err := site.ReadRegimeSample(train.GetLayoutHash(channels))
	if data == nil {
		return nil, err
	}
	reader := wire.NewReader(data)
	reader.ExpectVersion("regime sample", regimeSampleVersion)
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	encoding, err := zstd.DecodeTo(nil, reader.ReadRest())
	if err != nil {
		return nil, fmt.Errorf("read the regime sample: %w", err)
	}
	reader = wire.NewReader(encoding)
	runs := make([]train.Run, reader.ReadCount())
	for index := range runs {
		for priority, lane := range channels.Lanes {
			runs[index][priority] = readRows(reader, len(lane.Channels))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("read the regime sample: %w", err)
	}
	return runs, nil
}

func readRows(reader *wire.Reader, width int) schema.RowTable {
	rows := schema.RowTable{Width: width}
	var timeMs int64
	for range reader.ReadCount() {
		timeMs += reader.ReadVarint()
		rows.AppendRow(timeMs)
	}
	for column := range width {
		quantum := reader.ReadFloat64()
		for row := range rows.Times {
			rows.Qualities[row*width+column] = schema.Quality(reader.ReadUint8())
		}
		var count int64
		for cell := column; cell < len(rows.Times)*width && quantum > 0; cell += width {
			if rows.Qualities[cell] == schema.Good {
				count += reader.ReadVarint()
				rows.Values[cell] = schema.FloatValue(float64(count) * quantum)
			}
		}
	}
	return rows
}
