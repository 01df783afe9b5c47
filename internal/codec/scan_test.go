package codec

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/schema"
)

// staggerRows gives each sample of rows its own time, by adding getOffset. It starts with the rows in
// held, and leaves the last heldCount rows there, so that frames cut scans.
func staggerRows(rows, held *schema.RowTable, heldCount int, getOffset func(row, column int) int64) {
	all := *held
	all.Width = rows.Width
	for cell, quality := range rows.Qualities {
		if row, column := cell/rows.Width, cell%rows.Width; quality != schema.Absent {
			qualities, values := all.AppendRow(rows.Times[row] + getOffset(row, column))
			qualities[column], values[column] = quality, rows.Values[cell]
		}
	}
	MergeRows(&all)
	end := max(len(all.Times)-heldCount, 0)
	cell := end * all.Width
	*rows = schema.RowTable{
		Width: all.Width, Times: all.Times[:end], Qualities: all.Qualities[:cell], Values: all.Values[:cell],
	}
	*held = schema.RowTable{
		Times: slices.Clone(all.Times[end:]), Qualities: slices.Clone(all.Qualities[cell:]),
		Values: slices.Clone(all.Values[cell:]),
	}
}

// measureTimestamps returns the bits per reading of 24 oscillating channels in frames of 20 scans.
func measureTimestamps(t *testing.T, heldCount int, getOffset func(row, column int) int64) float64 {
	const channelCount, scanCount, frameCount = 24, 20, 100
	s, noise := newUniformSegment(channelCount), signal.NewNoise(1)
	var oscillators [channelCount]signal.Resonator
	var held schema.RowTable
	bitCount := 0
	for frame := range frameCount {
		rows := schema.RowTable{Width: channelCount}
		for row := range scanCount {
			qualities, values := rows.AppendRow(int64(100 * (frame*scanCount + row)))
			for column := range values {
				qualities[column] = schema.Good
				values[column] = schema.FloatValue(oscillators[column].Advance(noise.GetNoise() / 8))
			}
		}
		staggerRows(&rows, &held, heldCount, func(row, column int) int64 {
			return getOffset(frame*scanCount+row, column)
		})
		s.isRestoring = frame%10 == 0
		bitCount += s.sendFrame(t, &rows, schema.Parameters{})
	}
	return float64(bitCount) / (channelCount * scanCount * frameCount)
}

func TestOwnTimestampsCostLittleMoreThanTheirEntropy(t *testing.T) {
	aligned := measureTimestamps(t, 0, func(int, int) int64 { return 0 })
	noise := signal.NewNoise(2)
	getFixed := func(row, column int) int64 {
		return int64(10+column*17%41) + int64(signal.NewNoise(uint64(row)).Uint64()%4)
	}
	checkCost(t, "offsets with jitter per scan", measureTimestamps(t, 0, getFixed), 1.15*aligned)
	checkCost(t, "the same in cut scans", measureTimestamps(t, 9, getFixed), 1.2*aligned)
	random := measureTimestamps(t, 9, func(int, int) int64 { return int64(noise.Uint64() % 100) })
	checkCost(t, "independent times", random, math.Log2(100)+1.5*aligned)
	t.Logf("aligned: %.3f bits; independent: %.3f", aligned, random)
}

func TestSlowChannelIsPredictedFromItsOwnSamples(t *testing.T) {
	measure := func(period int) float64 {
		noise := signal.NewNoise(3)
		var oscillator signal.Resonator
		return float64(period) * newUniformSegment(2).sendRows(t, 1000*period, schema.Parameters{},
			func(row int, qualities []schema.Quality, values []schema.Value) {
				qualities[1] = schema.Quality(numeric.ToInt(row%period == 0))
				if row%period == 0 {
					values[1] = schema.FloatValue(oscillator.Advance(8 * noise.GetNoise()))
				}
			})
	}
	// Ten times as many frames cost 3.6 bits per sample, and holding the last sample would cost 2 more.
	checkCost(t, "every tenth row", measure(10), measure(1)+4.4)
}

func TestRowsAreMergedOnlyIfNoChannelChangesItsOrder(t *testing.T) {
	for _, test := range []struct{ times, columns, expected []int64 }{
		{[]int64{30, 10, 30, 20}, []int64{0, 1, 1, 2}, []int64{10, 20, 30}},
		{[]int64{30, 10, 20}, []int64{0, 1, 0}, []int64{30, 10, 20}},
		{[]int64{10, 10}, []int64{0, 0}, []int64{10, 10}},
	} {
		rows := schema.RowTable{Width: 3}
		for row, timeMs := range test.times {
			qualities, values := rows.AppendRow(timeMs)
			qualities[test.columns[row]], values[test.columns[row]] = schema.Good, schema.FloatValue(float64(timeMs))
		}
		MergeRows(&rows)
		sampleCount := 0
		for cell, quality := range rows.Qualities {
			sampleCount += numeric.ToInt(quality == schema.Good &&
				rows.Values[cell].Float() == float64(rows.Times[cell/3]))
		}
		if !slices.Equal(rows.Times, test.expected) || sampleCount != len(test.times) {
			t.Errorf("times %v became %v with %d samples, expected %v", test.times, rows.Times, sampleCount,
				test.expected)
		}
		newUniformSegment(3).sendFrame(t, &rows, schema.Parameters{})
	}
}

func TestDecimatedTimesCostOnlyTheirNumberOfScans(t *testing.T) {
	s, random := newUniformSegment(1), rand.New(rand.NewPCG(1, 2))
	var timeMs int64
	send := func(scanCount int64, isDecimated bool) int {
		rows := schema.RowTable{Width: 1}
		for range 500 {
			timeMs += 100 * (1 + random.Int64N(scanCount))
			qualities, _ := rows.AppendRow(timeMs)
			qualities[0] = schema.Good
		}
		return s.sendFrame(t, &rows, schema.Parameters{Decimated: isDecimated})
	}
	send(1, false)
	checkCost(t, "1 to 16 scans apart", float64(send(16, true))/500, 5)
}

func TestFullRatePredictorOutlastsDecimation(t *testing.T) {
	measure := func(isDecimated bool) float64 {
		s := newSite(nil, 4)
		s.measure(t, 30, schema.Parameters{})
		s.measure(t, 30, schema.Parameters{Decimated: isDecimated})
		s.measure(t, 1, schema.Parameters{})
		return s.measure(t, 2, schema.Parameters{})[schema.Normal]
	}
	checkCost(t, "after decimation", measure(true), 1.05*measure(false))
}

func TestBodyDecodesToItsChecksum(t *testing.T) {
	s := sendMixedSegment(t, 5, 30)
	decoder := NewDecoder(s.channels, testIdentity)
	for index, frame := range s.frames {
		_, completed, err := decoder.DecodeBody(bytes.Clone(frame[:len(frame)-ChecksumSize]), new(schema.RowTable))
		if err != nil || !bytes.Equal(completed, frame) {
			t.Fatalf("frame %d is completed to %x (%v), expected %x", index, completed, err, frame)
		}
	}
}

func TestChangedGuardsCostLessThanTheirBytes(t *testing.T) {
	const channelCount = 40
	s := newUniformSegment(channelCount)
	send := func(getGuards func(channel int) []float64) float64 {
		var p schema.Parameters
		for channel := range channelCount {
			p.Overrides = append(p.Overrides, schema.Override{Channel: channel, Guards: getGuards(channel)})
		}
		return float64(s.sendFrame(t, &schema.RowTable{}, p)) / channelCount
	}
	checkCost(t, "the same on every channel", send(func(int) []float64 { return []float64{-1.5, 0.1, 2, 1e9 / 7} }), 8)
	checkCost(t, "one more",
		send(func(channel int) []float64 { return []float64{-1.5, 0.1, 2, float64(channel) + 2.25, 1e9 / 7} }), 32)
}
