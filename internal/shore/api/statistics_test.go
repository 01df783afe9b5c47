package api_test

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const minuteMs = 60_000

// timeline is a device with one channel, x, whose times count from a full hour.
type timeline struct {
	t       *testing.T
	cluster *apitest.Cluster
	device  *apitest.Device
	baseMs  int64
}

func newTimeline(t *testing.T, channel schema.Channel) *timeline {
	c := apitest.New(t)
	channel.Name = "x"
	baseMs := (c.NowMs()/(60*minuteMs) + 1) * 60 * minuteMs
	return &timeline{t: t, cluster: c, device: c.AddDevice(site, "a", channel), baseMs: baseMs}
}

func (l *timeline) advanceTo(offsetMs int64) {
	l.cluster.Advance(time.Duration(max(l.baseMs+offsetMs-l.cluster.NowMs(), 0)) * time.Millisecond)
}

func (l *timeline) write(offsetMs int64, row readings) {
	l.advanceTo(offsetMs + 1)
	l.cluster.Commit(site, twin.Input{Messages: l.device.EncodeRow(l.baseMs+offsetMs, row)})
}

func (l *timeline) newQuery(pattern string, fromMs, toMs int64) client.Query {
	from, to := time.UnixMilli(l.baseMs+fromMs), time.UnixMilli(l.baseMs+toMs)
	return client.Query{Patterns: []string{"fenmark/" + pattern}, From: from, To: to}
}

func (l *timeline) readWindows(fromMs, toMs int64, length time.Duration) []*apiv1.WindowSeries {
	reader := l.cluster.NewClient(apitest.ReadToken)
	return expect.Must(reader.GetWindows(l.t.Context(), l.newQuery("a/x", fromMs, toMs), length))
}

// listSamples returns each sample as "channel value unit", and checks that both history methods agree.
func (l *timeline) listSamples(pattern string, fromMs, toMs int64) (streamed []string) {
	query, reader := l.newQuery(pattern, fromMs, toMs), l.cluster.NewClient(apitest.ReadToken)
	expect.NoError(l.t, reader.ReadHistory(l.t.Context(), query, func(series *client.Series) error {
		for _, sample := range series.Samples {
			streamed = append(streamed,
				fmt.Sprint(series.Channel, " ", sample.Number.Format(series.Kind), " ", series.Unit))
		}
		return nil
	}))
	ctx, stub := l.cluster.Nodes[0].NewStub(apitest.ReadToken)
	for _, pageSize := range []uint32{0, 1, 3} {
		request := &apiv1.GetHistoryRequest{
			Streams: query.Patterns, From: timestamppb.New(query.From), To: timestamppb.New(query.To),
			PageSize: pageSize,
		}
		var paged []string
		for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
			page := expect.Must(stub.GetHistory(ctx, request))
			for _, series := range page.Series {
				for _, sample := range series.Samples {
					number := cmp.Or(sample.GetIntValue(), fmt.Sprint(sample.GetValue()))
					paged = append(paged, fmt.Sprint(path.Base(series.Stream), " ", number, " ", series.Unit))
				}
			}
			request.PageToken = page.NextPageToken
		}
		expect.Equal(l.t, fmt.Sprint("samples in pages of ", pageSize), paged, slices.Clone(streamed))
	}
	return streamed
}

func expectEstimate(t *testing.T, estimate *apiv1.Estimate, expected, maxBound float64) {
	t.Helper()
	if estimate == nil || math.Abs(estimate.Value-expected) > estimate.Bound || estimate.Bound > maxBound {
		t.Errorf("estimate is {%v}, expected %v within %v", estimate, expected, maxBound)
	}
}

var windowLengths = []time.Duration{time.Minute, 10 * time.Minute}

func TestSampleKeepsItsUnitAndKind(t *testing.T) {
	l := newTimeline(t, schema.Channel{Unit: "kW", Interval: time.Second})
	l.write(0, readings{"x": 3000.0})
	l.device.Restart([]schema.Channel{{Name: "x", Unit: "MW", Interval: time.Second}})
	l.write(10_000, readings{"x": 3.0})
	l.device.Restart([]schema.Channel{{Name: "x", Unit: "MW", Kind: schema.Int, Interval: time.Second}})
	l.write(20_000, readings{"x": int64(4)})
	l.advanceTo(minuteMs)
	expect.Equal(t, "samples", l.listSamples("a/x", 0, minuteMs), []string{"x 3000 kW", "x 3 MW", "x 4 MW"})
	for _, length := range windowLengths {
		var means []string
		for _, series := range l.readWindows(0, minuteMs, length) {
			means = append(means, fmt.Sprint(series.Windows[0].Mean.GetValue(), " ", series.Unit, " ", series.Kind))
		}
		expect.Equal(t, "means", means, []string{"3000 kW KIND_FLOAT", "3 MW KIND_FLOAT", "4 MW KIND_INT"})
	}
}

func TestRenamedChannelKeepsItsSamplesAndUnit(t *testing.T) {
	l := newTimeline(t, schema.Channel{Unit: "kW"})
	l.write(0, readings{"x": 1.0})
	l.device.Restart([]schema.Channel{{Name: "y", Unit: "kW"}})
	l.write(10_000, readings{"y": 2.0})
	l.advanceTo(minuteMs)
	expect.Equal(t, "old name", l.listSamples("*/x", 0, minuteMs), []string{"x 1 kW"})
	l.advanceTo(5 * minuteMs)
	query, reader := l.newQuery("a/*", 0, minuteMs), l.cluster.NewClient(apitest.ReadToken)
	var streams []string
	for _, series := range expect.Must(reader.GetWindows(t.Context(), query, time.Minute)) {
		streams = append(streams, fmt.Sprint(series.Stream, " ", series.Unit, " ", series.Windows[0].GoodCount))
	}
	expect.Equal(t, "streams of a wildcard", streams, []string{"fenmark/a/y kW 1", "fenmark/a/x kW 1"})
	later := expect.Must(reader.GetWindows(t.Context(), l.newQuery("a/*", 4*minuteMs, 5*minuteMs), time.Minute))
	expect.Equal(t, "stream count after the rename", len(later), 1)
}

func TestMeanIsWeightedByTime(t *testing.T) {
	l := newTimeline(t, schema.Channel{Unit: "kW", Bound: 0.5, MaxBound: 0.5, Interval: time.Minute})
	for offsetMs := int64(0); offsetMs < 10_000; offsetMs += 100 {
		l.write(offsetMs, readings{"x": 4020.0})
	}
	l.write(10_000, readings{"x": 0.0})
	l.advanceTo(10 * minuteMs)
	windows := l.readWindows(0, 3*minuteMs, time.Minute)[0].Windows
	expectEstimate(t, windows[0].Mean, 670, 0.501)
	expectEstimate(t, windows[1].Mean, 0, 0.501)
	expect.Equal(t, "completeness", []float64{windows[0].Completeness, windows[1].Completeness}, []float64{1, 1.0 / 6})
	expect.Equal(t, "status after the interval", windows[2].MeanStatus, apiv1.MeanStatus_MEAN_STATUS_NO_VALUE)
	expectEstimate(t, l.readWindows(0, 1, 10*time.Minute)[0].Windows[0].Mean, 4020.0/7, 0.501)
}

func TestExtremesIncludeTheSampleThatHoldsFromBeforeTheWindow(t *testing.T) {
	l := newTimeline(t, schema.Channel{Bound: 0.5, MaxBound: 0.5, Interval: time.Hour})
	l.write(0, readings{"x": 9000.0})
	l.write(9*minuteMs, readings{"x": 4000.0})
	l.write(10*minuteMs+30_000, readings{"x": 100.0})
	l.advanceTo(40 * minuteMs)
	for _, length := range windowLengths {
		windows := l.readWindows(10*minuteMs, 30*minuteMs, length)[0].Windows
		expectEstimate(t, windows[0].Minimum, 100, 0.5)
		expectEstimate(t, windows[0].Maximum, 4000, 0.5)
		expectEstimate(t, windows[1].Minimum, 100, 0.5)
		expectEstimate(t, windows[1].Maximum, 100, 0.5)
	}
}

func TestMeanOfDirectionsIsCircular(t *testing.T) {
	const linear, circular = apiv1.MeanStatus_MEAN_STATUS_LINEAR, apiv1.MeanStatus_MEAN_STATUS_CIRCULAR
	for name, test := range map[string]struct {
		unit     string
		period   float64
		values   []float64
		status   apiv1.MeanStatus
		expected float64
	}{
		"north":           {"deg", 0, []float64{359.8, 0.2, 359.8, 4.2}, circular, 1},
		"west of north":   {"°", 0, []float64{10, 330}, circular, 350},
		"signed south":    {"deg", 0, []float64{170, -150}, circular, -170},
		"negative pitch":  {"deg", 0, []float64{-4, -6}, linear, -5},
		"no half circle":  {"deg", 0, []float64{0, 120, 240}, apiv1.MeanStatus_MEAN_STATUS_DISPERSED, 0},
		"period is none":  {"deg", schema.NotPeriodic, []float64{350, 10}, linear, 180},
		"period in hours": {"h", 24, []float64{23, 3}, circular, 1},
	} {
		t.Run(name, func(t *testing.T) {
			channel := schema.Channel{
				Name: "x", Unit: test.unit, Period: test.period, Bound: 0.1, MaxBound: 0.1, Interval: time.Second,
			}
			expectMean := func(mean *apiv1.Estimate, status apiv1.MeanStatus) {
				t.Helper()
				expect.Equal(t, "status", status, test.status)
				if test.status == apiv1.MeanStatus_MEAN_STATUS_DISPERSED {
					expect.Equal(t, "mean", mean, nil)
					return
				}
				expectEstimate(t, mean, test.expected, 0.101)
			}
			l := newTimeline(t, channel)
			for index, value := range test.values {
				l.write(int64(index)*1000, readings{"x": value})
			}
			l.advanceTo(minuteMs)
			for _, length := range windowLengths {
				window := l.readWindows(0, 1, length)[0].Windows[0]
				expectMean(window.Mean, window.MeanStatus)
			}
			// The first half of the members is in one site, so that each site has a part of the arc.
			for _, sites := range [][2]string{{site, site}, {site, "holm"}} {
				c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "holm": {0}})
				for index, value := range test.values {
					c.AddDevice(sites[2*index/len(test.values)], fmt.Sprint("wtg", index),
						channel).Write(readings{"x": value})
				}
				aggregate := expect.Must(c.NewClient(apitest.ReadToken).GetAggregate(t.Context(), "*/*/x"))
				expectMean(aggregate.Mean, aggregate.MeanStatus)
			}
		})
	}
}

// expectCompleteness expects history's gaps and the windows of length to give one share.
func (l *timeline) expectCompleteness(fromMs, toMs int64, length time.Duration, expected float64) {
	l.t.Helper()
	fromGaps, fromWindows := 1.0, 0.0
	reader := l.cluster.NewClient(apitest.ReadToken)
	expect.NoError(l.t,
		reader.ReadHistory(l.t.Context(), l.newQuery("a/x", fromMs, toMs), func(series *client.Series) error {
			for _, gap := range series.Gaps {
				fromGaps -= float64(gap.To.AsTime().Sub(gap.From.AsTime()).Milliseconds()) / float64(toMs-fromMs)
			}
			return nil
		}))
	windows := l.readWindows(fromMs, toMs, length)[0].Windows
	for _, window := range windows {
		fromWindows += window.Completeness / float64(len(windows))
	}
	if math.Abs(fromGaps-expected) > 1e-9 || math.Abs(fromWindows-expected) > 1e-9 {
		l.t.Errorf("%d to %d ms is %v complete by its gaps and %v by windows of %v, expected %v",
			fromMs, toMs, fromGaps, fromWindows, length, expected)
	}
}

func TestCompletenessAgreesWithGaps(t *testing.T) {
	l := newTimeline(t, schema.Channel{Interval: 10 * time.Minute})
	for minute := int64(0); minute <= 120; minute += 10 {
		if minute != 40 {
			l.write(minute*minuteMs+6000, readings{"x": 1.0})
		}
	}
	for _, length := range []time.Duration{5 * time.Minute, 10 * time.Minute} {
		l.expectCompleteness(60*minuteMs, 100*minuteMs, length, 1)
		l.expectCompleteness(30*minuteMs, 40*minuteMs, length, 1)
		l.expectCompleteness(40*minuteMs, 50*minuteMs, length, 0.01)
		l.expectCompleteness(20*minuteMs, 60*minuteMs, length, 0.75)
	}

	l = newTimeline(t, schema.Channel{Priority: schema.Low})
	for offsetMs := int64(0); offsetMs <= 30_000; offsetMs += 100 {
		if offsetMs < 13_000 || offsetMs >= 17_000 {
			l.write(offsetMs, readings{"x": 1.0})
		}
	}
	lost := protocol.LostRange{FromMs: l.baseMs + 13_000, ToMs: l.baseMs + 16_900}
	message := protocol.Message{Segment: protocol.SegmentID{Device: "a", Incarnation: 1}, Payload: lost.Append(nil)}
	l.cluster.Commit(site, twin.Input{Messages: []protocol.Message{message}})
	l.advanceTo(10 * minuteMs)
	l.expectCompleteness(10_000, 20_000, 10*time.Second, 0.6)
	l.expectCompleteness(0, 10*minuteMs, 10*time.Minute, 26_250.0/(10*minuteMs))
}
