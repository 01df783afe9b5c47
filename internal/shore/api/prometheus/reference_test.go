package prometheus_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const mixedSiteMs = 3 * 3_600_000

// writeMixedSite writes three hours of devices with different rates, gaps, sensor faults, counter resets, bounds and
// units. One is backfilled, one removed, and only the hourly one is not stale. It returns the start.
func writeMixedSite(c *apitest.Cluster) (startMs int64) {
	startMs = getNextWindowStart(c)
	random := rand.New(rand.NewPCG(1, 2))
	listChannels := func(interval time.Duration, unit string) []schema.Channel {
		return []schema.Channel{
			{Name: "power", Unit: unit, Bound: 0.5, MaxBound: 8, Interval: interval, Priority: schema.High},
			{Name: "energy", Kind: schema.Uint, IsCounter: true, Interval: interval, Priority: schema.High},
			{Name: "level", Interval: interval, Priority: schema.High},
		}
	}
	c.Advance(time.Duration(startMs+mixedSiteMs-c.NowMs()) * time.Millisecond)
	for _, source := range []struct {
		name                        string
		intervalMs, jitterMs, endMs int64
	}{
		{"aligned", 5000, 0, mixedSiteMs - 600_000}, {"jittered", 7000, 900, mixedSiteMs - 100_000},
		{"backfilled", 10_000, 0, mixedSiteMs - 100_000}, {"changed", 20_000, 0, mixedSiteMs - 100_000},
		{"removed", 60_000, 0, mixedSiteMs / 2}, {"slow", 240_000, 50_000, mixedSiteMs - 900_000},
		{"hourly", 3_600_000, 0, mixedSiteMs + 1},
	} {
		interval := time.Duration(source.intervalMs) * time.Millisecond
		device := c.AddDevice(apitest.Site, source.name, listChannels(interval, "kW")...)
		late, energy := schema.RowTable{Width: 3}, uint64(0)
		for offsetMs := int64(0); offsetMs < source.endMs; offsetMs += source.intervalMs {
			if source.name == "changed" && offsetMs%3_000_000 == 0 {
				device.Restart(listChannels(interval, []string{"kW", "MW"}[offsetMs/3_000_000%2]))
			}
			rows := &schema.RowTable{Width: 3}
			switch draw := random.IntN(300); {
			case source.name == "backfilled" && offsetMs/1_000_000%3 == 1:
				rows = &late
			case draw < 3 && source.name != "hourly":
				offsetMs += source.intervalMs * int64(draw*draw*10)
				continue
			case draw < 5:
				energy = 0
			case draw < 7:
				device.Parameters[schema.High].Level = uint8(random.IntN(3))
			}
			energy += random.Uint64N(20)
			qualities, values := rows.AppendRow(startMs + offsetMs + random.Int64N(source.jitterMs+1))
			for column, reading := range []schema.Value{
				schema.FloatValue(1000 + 300*random.NormFloat64()), schema.Value(energy),
				schema.FloatValue(float64(random.IntN(5))),
			} {
				qualities[column], values[column] = schema.Good, reading
				if random.IntN(40) == 0 {
					qualities[column], values[column] = schema.SensorFault, 0
				}
			}
			if rows != &late {
				c.Commit(apitest.Site, twin.Input{Messages: []protocol.Message{device.EncodeFrame(schema.High, rows)}})
			}
		}
		if len(late.Times) > 0 {
			backfill := device.EncodeBackfill(9, schema.High, &late)
			c.Commit(apitest.Site, twin.Input{Messages: []protocol.Message{backfill}})
		}
	}
	c.CommitConfig(apitest.Site, twin.SiteConfig{Revision: 1, RemovedDevices: []string{"removed"}})
	return startMs
}

func readHistory(t *testing.T, c *apitest.Cluster) []*apiv1.Series {
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	response, err := stub.GetHistory(ctx, &apiv1.GetHistoryRequest{
		Streams: []string{apitest.Site + "/*/*"}, From: timestamppb.New(time.Now()),
	})
	expect.NoError(t, err)
	expect.Equal(t, "next page", response.NextPageToken, "")
	return response.Series
}

// rawStorage is a storage.Queryable with every sample of history, and a stale marker wherever one stops holding.
type rawStorage struct {
	storage.Querier
	series []promql.Series
}

func newRawStorage(history []*apiv1.Series) *rawStorage {
	type event struct {
		timeMs int64
		// sample is nil for the start of a gap.
		sample *apiv1.Sample
		unit   string
	}
	events := map[string][]event{}
	for _, series := range history {
		for _, gap := range series.Gaps {
			events[series.Stream] = append(events[series.Stream], event{timeMs: gap.From.AsTime().UnixMilli()})
		}
		for _, sample := range series.Samples {
			events[series.Stream] = append(events[series.Stream],
				event{sample.Time.AsTime().UnixMilli(), sample, series.Unit})
		}
	}
	raw := &rawStorage{Querier: storage.NoopQuerier()}
	for stream, list := range events {
		slices.SortFunc(list, func(a, b event) int { return cmp.Compare(a.timeMs, b.timeMs) })
		segments := strings.Split(stream, "/")
		for _, unit := range []string{"", "kW", "MW"} {
			for _, metric := range []string{"twinsync_value", "twinsync_bound"} {
				series := promql.Series{Metric: labels.NewBuilder(labels.FromStrings("__name__", metric,
					"site", segments[0], "device", segments[1], "channel", segments[2])).Set("unit", unit).Labels()}
				for _, e := range list {
					point := promql.FPoint{T: e.timeMs, F: e.sample.GetValue()}
					switch {
					case e.sample.GetQuality() != apiv1.Quality_QUALITY_GOOD || e.unit != unit:
						point.F = math.Float64frombits(value.StaleNaN)
					case metric == "twinsync_bound":
						point.F = e.sample.Bound
					case e.sample.GetIntValue() != "":
						point.F = expect.Must(strconv.ParseFloat(e.sample.GetIntValue(), 64))
					}
					series.Floats = append(series.Floats, point)
				}
				raw.series = append(raw.series, series)
			}
		}
	}
	return raw
}

func (s *rawStorage) Select(
	_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher,
) storage.SeriesSet {
	set := &rawSeriesSet{SeriesSet: storage.EmptySeriesSet()}
	for _, series := range s.series {
		if labels.Selector(matchers).Matches(series.Metric) {
			set.remaining = append(set.remaining, series)
		}
	}
	return set
}

type rawSeriesSet struct {
	storage.SeriesSet
	remaining []promql.Series
	current   promql.Series
}

func (s *rawSeriesSet) Next() bool {
	if len(s.remaining) == 0 {
		return false
	}
	s.current, s.remaining = s.remaining[0], s.remaining[1:]
	return true
}

func (s *rawSeriesSet) At() storage.Series { return promql.NewStorageSeries(s.current) }

// drawExpression returns an instant vector. Sums that are rounded differently feed no comparison.
func drawExpression(t *rapid.T, modifiers []string, depth int) string {
	draw := func(name string, options ...string) string { return rapid.SampledFrom(options).Draw(t, name) }
	drawRange := func() string { return draw("range", "10m", "1h", "20m", "1d", "7s", "1m", "25m3s") }
	drawModifier := func() string { return draw("modifier", modifiers...) }
	drawSelector := func(channels ...string) string {
		return fmt.Sprintf(`%s{channel=~%q, %s}`, draw("metric", "twinsync_value", "twinsync_value", "twinsync_bound"),
			draw("channel", channels...), draw("matcher", `site="fenmark"`, `device!="aligned"`, `device="removed"`,
				`unit!="kW"`, `device=~"slow|hourly"`))
	}
	anyChannel := []string{"power", "energy", "level", ".+"}
	function := draw("function", "avg_over_time", "sum_over_time", "count_over_time", "min_over_time", "max_over_time",
		"first_over_time", "last_over_time", "present_over_time", "absent_over_time", "delta", "stddev_over_time",
		"idelta")
	switch rapid.IntRange(0, 3+3*min(depth, 1)).Draw(t, "form") {
	case 0:
		wrapper := draw("wrapper", "", "timestamp", "count by (channel) ", "sum by (unit) ", "absent")
		modifier := drawModifier()
		if wrapper == "timestamp" {
			// The reference would ignore an offset after an @.
			modifier = strings.TrimSuffix(modifier, " offset -10m")
		}
		return fmt.Sprintf("%s(%s%s)", wrapper, drawSelector(anyChannel...), modifier)
	case 1, 2:
		return fmt.Sprintf("%s(%s[%s]%s)", function, drawSelector(anyChannel...), drawRange(), drawModifier())
	case 3:
		// A decrease within a bound is a reset to Prometheus only, so these take the exact channels.
		return fmt.Sprintf("%s(%s[%s]%s)", draw("counter function", "rate", "increase", "irate", "resets", "changes"),
			drawSelector("energy", "level"), drawRange(), drawModifier())
	case 4:
		return fmt.Sprintf("%s by (device) (%s)", draw("aggregation", "sum", "max", "count"),
			drawExpression(t, modifiers, depth-1))
	case 5:
		return fmt.Sprintf("(%s) %s (%s)", drawExpression(t, modifiers, depth-1), draw("operator", "+", "or", "unless"),
			drawExpression(t, modifiers, depth-1))
	default:
		modifier, hasAt := drawModifier(), func(text string) bool { return strings.Contains(text, "@") }
		if hasAt(modifier) {
			// The engine misplaces an inner @ if this subquery happens to start at the time of the query.
			modifiers = slices.DeleteFunc(slices.Clone(modifiers), hasAt)
		}
		return fmt.Sprintf("%s((%s)[%s:%s]%s)", function, drawExpression(t, modifiers, depth-1),
			draw("subquery range", "10m", "1h", "25m3s"), draw("subquery step", "10m", "1m", "47s"), modifier)
	}
}

func TestDrawnQueriesMatchTheEngineOnRawSamples(t *testing.T) {
	// The first node has all live samples in memory, the second has to decode them, and the third forwards.
	c := apitest.NewFleet(t, 3, map[string][]int{apitest.Site: {0, 1}})
	startMs := writeMixedSite(c)
	c.Nodes[1].RestoreSnapshot(apitest.Site)
	raw := newRawStorage(readHistory(t, c))
	queryable := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return raw, nil })
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: math.MaxInt32, Timeout: time.Hour, LookbackDelta: 24 * time.Hour,
		EnableAtModifier: true, EnableNegativeOffset: true, Parser: parser.NewParser(parser.Options{}),
	})
	modifiers := []string{
		"", "", "", " offset 10m", " offset 77s", " @ end()", " @ " + formatTime(startMs+4_200_000),
		" @ " + formatTime(startMs+5_012_345) + " offset -10m",
	}
	rapid.Check(t, func(draws *rapid.T) {
		expression := drawExpression(draws, modifiers, 2)
		unitMs := rapid.SampledFrom([]int64{600_000, 600_000, 5000, 1}).Draw(draws, "unitMs")
		fromMs := startMs + unitMs*rapid.Int64Range(-600_000/unitMs, (mixedSiteMs-600_000)/unitMs).Draw(draws, "start")
		stepMs := rapid.SampledFrom([]int64{600_000, 3_600_000, 60_000, 171_001}).Draw(draws, "stepMs")
		toMs := rapid.SampledFrom([]int64{startMs + mixedSiteMs - 600_000, fromMs}).Draw(draws, "end")
		query, err := engine.NewRangeQuery(t.Context(), queryable, nil, expression, time.UnixMilli(fromMs),
			time.UnixMilli(toMs), time.Duration(stepMs)*time.Millisecond)
		expect.NoError(t, err)
		defer query.Close()
		matrix, err := query.Exec(t.Context()).Matrix()
		node := c.Nodes[rapid.IntRange(0, 2).Draw(draws, "node")]
		result := post(t, node, apitest.ReadToken, "query_range", url.Values{
			"query": {expression}, "start": {formatTime(fromMs)}, "end": {formatTime(toMs)},
			"step": {formatTime(stepMs)},
		})
		if err != nil || result.Error != "" {
			if err == nil || result.Error == "" {
				draws.Fatalf("%s: the error is %q, expected %v", expression, result.Error, err)
			}
			return
		}
		expected := map[string]float64{}
		for _, series := range matrix {
			for _, point := range series.Floats {
				expected[fmt.Sprint(series.Metric, point.T-startMs)] = point.F
			}
		}
		for _, series := range result.listSeries(t) {
			for _, pair := range series.Values {
				key := fmt.Sprint(labels.FromMap(series.Metric), int64(math.Round(pair[0].(float64)*1000))-startMs)
				actual := expect.Must(strconv.ParseFloat(pair[1].(string), 64))
				if number, found := expected[key]; !found || !(math.Abs(actual-number) <= 1e-7+1e-11*math.Abs(number)) {
					draws.Fatalf("%s: %s is %v, expected %v (present: %v)", expression, key, actual, number, found)
				}
				delete(expected, key)
			}
		}
		if len(expected) > 0 {
			draws.Fatalf("%s: %d points are missing, such as %s", expression, len(expected),
				slices.Min(slices.Collect(maps.Keys(expected))))
		}
	})
}

func TestStepsAtWindowEndsOrInTheLastSecondsNeedNoDecoding(t *testing.T) {
	c := apitest.New(t)
	startMs := writeDay(c, 1)
	c.Nodes[1].RestoreSnapshot(apitest.Site)
	for statistic := apiv1.Statistic_STATISTIC_SAMPLE; statistic < apiv1.Statistic_STATISTIC_COST; statistic++ {
		countValues := func(node int, offsetMs int64) (count int) {
			ctx, stub := c.Nodes[node].NewStub(apitest.ReadToken)
			request := &apiv1.GetStepsRequest{
				Site: apitest.Site, Devices: []string{"wtg0"}, Channels: []string{"power"},
				StartMs: startMs + 20*3_600_000 + offsetMs, StepMs: 3_600_000, StepCount: 3, Statistic: statistic,
			}
			if statistic >= apiv1.Statistic_STATISTIC_COUNT {
				request.RangeMs = 1_200_000
			}
			for _, series := range expect.Must(stub.GetSteps(ctx, request)).Series {
				count += len(series.Values)
			}
			return count
		}
		expect.Equal(t, fmt.Sprint(statistic, " at the ends of windows"), countValues(1, 0), 3)
		expect.Equal(t, fmt.Sprint(statistic, " from the last log entries"), countValues(0, 90_000), 3)
		isDeferred := countValues(1, 90_000) == 0
		expect.Equal(t, fmt.Sprint(statistic, " is deferred"), isDeferred,
			statistic != apiv1.Statistic_STATISTIC_PRESENCE)
	}
}
