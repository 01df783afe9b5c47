package history

import (
	"math"
	"math/rand/v2"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// drawRows returns one column of rows after timeMs, within the minute of the first.
func drawRows(random *rand.Rand, definition *Definition, timeMs int64) *RegularRows {
	rows := &RegularRows{RowTable: schema.RowTable{Width: 1}}
	for range 1 + random.IntN(8) {
		timeMs += []int64{100, 100, 100, 100, 100, 100, 30, 1, 340, 350, 351, 20_000}[random.IntN(12)]
		if len(rows.Times) == 0 {
			rows.MinuteStartMs = GetMinuteStart(timeMs)
		} else if GetMinuteStart(timeMs) != rows.MinuteStartMs {
			break
		}
		qualities, values := rows.AppendRow(timeMs)
		qualities[0] = []schema.Quality{schema.Good, schema.Held}[random.IntN(2)]
		if random.IntN(10) == 0 {
			qualities[0] = schema.Quality(random.IntN(int(schema.MaxQuality) + 1))
		}
		numbers := []float64{0, math.Copysign(0, -1), 1, 5e-324, -1e300, random.NormFloat64(), random.Float64() * 360}
		values[0] = schema.Value(math.Float64bits(numbers[random.IntN(len(numbers))]))
		if definition.isCode {
			values[0] = schema.Value(random.IntN(9) / 8)
		}
		rows.Bounds = append(rows.Bounds, []float64{0, 0.1, 0.6, 5e-324}[random.IntN(4)])
	}
	return rows
}

// Replicas of different releases compare their summaries, so the two must agree in every bit.
func TestAddRegularSamplesEqualsAdd(t *testing.T) {
	for name, definition := range map[string]*Definition{
		"float":            {intervalMs: 100, gapThresholdMs: 350},
		"without interval": {gapThresholdMs: 30_000},
		"counter":          {intervalMs: 100, gapThresholdMs: 350, isCounter: true},
		"integer":          {intervalMs: 100, gapThresholdMs: 350, kind: schema.Int},
		"code":             {intervalMs: 100, gapThresholdMs: 350, kind: schema.Int, isCode: true},
		"angle":            {intervalMs: 100, gapThresholdMs: 350, period: 360},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			var actual, expected Summary
			regularCount := 0
			for timeMs := minuteMs - 100; timeMs < 1000*minuteMs; {
				rows := drawRows(random, definition, timeMs)
				timeMs = rows.Times[len(rows.Times)-1]
				isEstimated := random.IntN(20) == 0
				addRows := func(summary *Summary, startRow int) {
					for row := startRow; row < len(rows.Times); row++ {
						if rows.Qualities[row] == schema.Absent {
							continue
						} else if !summary.CanAdd(rows.MinuteStartMs, definition) {
							*summary = Summary{}
						}
						summary.AddValue(rows.Times[row], rows.Values[row], rows.Bounds[row], rows.Qualities[row],
							isEstimated, definition)
					}
				}
				endRow, lastRow := 0, -1
				if !isEstimated {
					endRow, lastRow = actual.AddRegularSamples(rows, 0, actual.lastMs, definition)
				}
				if lastRow >= 0 {
					regularCount++
					expect.Equal(t, "time of lastRow", rows.Times[lastRow], actual.lastMs)
				}
				addRows(&actual, endRow)
				addRows(&expected, 0)
				expect.Equal(t, "encoding", actual.Append(nil), expected.Append(nil))
			}
			expect.Equal(t, "takes regular samples", regularCount > 100, definition.period == 0)
		})
	}
}
