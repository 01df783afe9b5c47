package history

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// TestUsableSummaryGivesTheStepsOfItsSamples includes repeated times, and the summaries of the release that had no run.
func TestUsableSummaryGivesTheStepsOfItsSamples(t *testing.T) {
	channel := &schema.Channel{Interval: 2 * time.Minute}
	definitions := []definedChannel{{Definition: NewDefinition(channel, 0), channel: channel}}
	qualities := rapid.SampledFrom([]schema.Quality{schema.Good, schema.Good, schema.SensorFault})
	rapid.Check(t, func(t *rapid.T) {
		minutes := rapid.SliceOfN(rapid.Int64Range(0, 9), 1, 8).Draw(t, "minutes")
		slices.Sort(minutes)
		var whole Summary
		var parts []*Summary
		for index, minute := range minutes {
			sample := Sample{
				TimeMs: minute * minuteMs, Value: schema.FloatValue(float64(rapid.IntRange(0, 9).Draw(t, "value"))),
				Bound:   rapid.SampledFrom([]float64{1, 1, 1, 2}).Draw(t, "bound"),
				Quality: qualities.Draw(t, "quality"),
			}
			if index == 0 || minute > minutes[index-1] {
				parts = append(parts, &Summary{})
			}
			whole.Add(sample, &definitions[0].Definition)
			parts[len(parts)-1].Add(sample, &definitions[0].Definition)
		}
		if rapid.Bool().Draw(t, "lacksRun") {
			whole.flags, whole.run, whole.boundaryValue, whole.boundaryBound = 0, run{}, 0, 0
		}
		if stored := ReadSummary(wire.NewReader(whole.Append(nil))); stored != whole {
			t.Fatalf("the stored summary is %+v, expected %+v", stored, whole)
		}
		for statistic := StatisticSample; statistic < StatisticCost; statistic++ {
			query := &StepQuery{
				StartMs: rapid.Int64Range(-1, 10).Draw(t, "start") * minuteMs, StepMs: rollupMs, StepCount: 3,
				Statistic: statistic,
			}
			if !statistic.IsInstant() {
				query.RangeMs = rapid.SampledFrom([]int64{minuteMs, rollupMs, 2 * rollupMs}).Draw(t, "range")
			}
			evaluate := func(summaries ...*Summary) (values []Point) {
				builder := stepBuilder{query: query, definitions: definitions}
				for _, summary := range summaries {
					builder.addSummary(summary)
				}
				for _, series := range builder.finish(nil, 0, 4*rollupMs) {
					for _, value := range series.Values {
						values = append(values, Point{int64(value.Index), value.Value, value.Bound})
					}
				}
				return values
			}
			if !query.canUse(&whole) {
				continue
			}
			if actual, expected := evaluate(&whole), evaluate(parts...); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%+v gives %v, expected %v", *query, actual, expected)
			}
		}
	})
}
