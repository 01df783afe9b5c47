package check

import (
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	startMs      = 1_800_000_000_000
	rowCount     = 100
	faultRow     = 7
	counterStart = 1<<53 + 1
)

var (
	speed       = Stream{0, 0}
	counter     = Stream{0, 1}
	temperature = Stream{0, 2}

	testChannels = []schema.Channel{
		{Name: "speed", Bound: 0.5, MaxBound: 2, Priority: schema.High},
		{Name: "counter", Kind: schema.Uint, Priority: schema.Normal},
		{Name: "temperature", Bound: 1, MaxBound: 16, Priority: schema.Low, Interval: time.Minute},
	}
)

func getTimeMs(rowIndex int) int64 { return startMs + int64(rowIndex)*100 }

// newTruth writes speed = row index with one sensor fault, a counter above 2^53, and a single
// temperature in the first row.
func newTruth(name string, clockErrorMs int64) *Truth {
	truth := NewTruth(name, testChannels)
	block := schema.RowTable{Width: len(testChannels)}
	for index := range rowCount {
		qualities, values := block.AppendRow(getTimeMs(index))
		qualities[0], values[0] = schema.Good, schema.FloatValue(float64(index))
		qualities[1], values[1] = schema.Good, schema.Value(counterStart+uint64(index))
		switch index {
		case 0:
			qualities[2], values[2] = schema.Good, schema.FloatValue(60)
		case faultRow:
			qualities[0], values[0] = schema.SensorFault, 0
		}
	}
	truth.Record(&block, clockErrorMs)
	return truth
}

func newChecker(devices ...*Truth) *Checker {
	return New(devices, Options{StartMs: startMs, EndMs: getTimeMs(rowCount)})
}

func newSample(rowIndex int, value, bound float64) Sample {
	return Sample{AsOfMs: getTimeMs(rowIndex), Value: schema.FloatValue(value), Bound: bound, Quality: schema.Good}
}

func newSpeedHistory() []Sample {
	var samples []Sample
	for index := range rowCount {
		samples = append(samples, newSample(index, float64(index), 0.5))
	}
	samples[faultRow].Quality = schema.SensorFault
	return samples
}

func expectViolations(t *testing.T, checker *Checker, expected Violations) {
	t.Helper()
	report := checker.Report()
	if report.Violations != expected {
		t.Errorf("violations = %+v, expected %+v; examples: %q", report.Violations, expected, report.Examples)
	}
	if (report.Err() == nil) != (expected == Violations{}) {
		t.Errorf("Err() = %v with violations %+v", report.Err(), report.Violations)
	}
}

func newCounterSample(timeMs int64, value schema.Value, bound float64) Sample {
	return Sample{AsOfMs: timeMs, Value: value, Bound: bound, Quality: schema.Good}
}

func TestP1ValueIsWithinBound(t *testing.T) {
	for name, test := range map[string]struct {
		stream  Stream
		sample  Sample
		isWrong bool
	}{
		"at the bound":           {speed, newSample(3, 3.5, 0.5), false},
		"one ulp past the bound": {speed, newSample(3, math.Nextafter(3.5, 4), 0.5), true},
		"NaN value":              {speed, newSample(3, math.NaN(), 0.5), true},
		"time never written": {
			speed, Sample{AsOfMs: getTimeMs(3) + 1, Value: schema.FloatValue(3), Bound: 0.5, Quality: schema.Good},
			true,
		},
		"channel not sampled":     {temperature, newSample(3, 60, 1), true},
		"number for sensor fault": {speed, newSample(faultRow, 0, 0.5), true},
		"sensor fault":            {speed, Sample{AsOfMs: getTimeMs(faultRow), Quality: schema.SensorFault}, false},
		"invented sensor fault":   {speed, Sample{AsOfMs: getTimeMs(3), Quality: schema.SensorFault}, true},
		"exact counter":           {counter, newCounterSample(startMs, counterStart, 0), false},
		"counter rounded":         {counter, newCounterSample(startMs, counterStart-1, 0), true},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newChecker(newTruth("a", 0))
			checker.AddReader("reader").ObserveValue(test.stream, test.sample)
			var expected Violations
			if test.isWrong {
				expected.BoundViolations = 1
			}
			expectViolations(t, checker, expected)
		})
	}
}

func TestP1AcceptsLateRowOfSlowChannel(t *testing.T) {
	truth := newTruth("a", 0)
	checker := newChecker(truth)
	reader := checker.AddReader("reader")
	reader.ObserveValue(speed, newSample(3, 3, 0.5))
	block := schema.RowTable{Width: len(testChannels)}
	qualities, values := block.AppendRow(getTimeMs(3))
	qualities[2], values[2] = schema.Good, schema.FloatValue(70)
	truth.Record(&block, 0)
	reader.ObserveValue(temperature, newSample(3, 70, 1))
	expectViolations(t, checker, Violations{})
}

func TestP2AgeAndStaleFlag(t *testing.T) {
	for name, test := range map[string]struct {
		stream                         Stream
		clockErrorMs, trueAgeMs, ageMs int64
		isStale                        bool
		expected                       Violations
	}{
		"fresh":        {speed, 0, 400, 400, false, Violations{}},
		"age too low":  {speed, 0, 400, 399, false, Violations{UnderestimatedAges: 1}},
		"flagged":      {speed, 0, 2001, 2001, true, Violations{}},
		"not flagged":  {speed, 0, 2001, 2001, false, Violations{UnflaggedStale: 1}},
		"slow channel": {temperature, 0, 61_000, 61_000, false, Violations{}},
		"timestamp ahead by 5 sec": {
			speed, 5000, 5400, 400, false, Violations{UnderestimatedAges: 1, UnflaggedStale: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newChecker(newTruth("a", test.clockErrorMs))
			reader := checker.AddReader("reader")
			reader.ObserveValue(speed, newSample(0, 0, 0.5))
			reader.ObserveValue(temperature, newSample(0, 60, 1))
			reader.CheckAge(test.stream, test.ageMs, test.isStale, startMs-test.clockErrorMs+test.trueAgeMs)
			expectViolations(t, checker, test.expected)
		})
	}
}

func TestUnflaggedFractionEndsWithRun(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	reader := checker.AddReader("reader")
	reader.ObserveValue(speed, newSample(0, 0, 0.5))
	reader.CheckAge(speed, 400, false, startMs+400)
	reader.CheckAge(speed, 9000, true, startMs+500)
	reader.CheckAge(speed, 60_000, true, startMs+60_000)
	if fraction := checker.Report().Priorities.High.UnflaggedFraction; fraction != 0.5 {
		t.Errorf("fraction = %v, expected 0.5", fraction)
	}
}

func TestP2StreamWithoutValueIsStale(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	checker.AddReader("reader").CheckAge(speed, 0, false, startMs)
	expectViolations(t, checker, Violations{UnflaggedStale: 1})
}

func TestP3HistoryIsComplete(t *testing.T) {
	dropLast := func(samples []Sample) []Sample { return samples[:rowCount-1] }
	lastMs := getTimeMs(rowCount - 1)
	for name, test := range map[string]struct {
		isSaved, isOptional bool
		modify              func([]Sample) []Sample
		expected            Violations
	}{
		"complete":            {true, false, func(s []Sample) []Sample { return s }, Violations{}},
		"unsaved and missing": {false, false, dropLast, Violations{ReadingsMissing: 1}},
		"saved and missing":   {true, false, dropLast, Violations{ReadingsMissing: 1, SavedReadingsLost: 1}},
		"destroyed unsaved":   {false, true, dropLast, Violations{}},
		"destroyed but saved": {true, true, dropLast, Violations{ReadingsMissing: 1, SavedReadingsLost: 1}},
		"widened": {
			false, false, func(s []Sample) []Sample { s[1].Bound = 1; return s }, Violations{ReadingsWidened: 1},
		},
		"wrong": {
			false, false, func(s []Sample) []Sample { s[1].Value = 0; return s }, Violations{BoundViolations: 1},
		},
		"duplicated": {
			false, false, func(s []Sample) []Sample { return append(s, s[rowCount-1]) }, Violations{BoundViolations: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			truth := newTruth("a", 0)
			if test.isSaved {
				truth.MarkSaved(schema.High, startMs, lastMs)
			}
			if test.isOptional {
				truth.MarkOptional(lastMs, lastMs)
			}
			checker := newChecker(truth)
			checker.CheckHistory(speed, truth, test.modify(newSpeedHistory()))
			expectViolations(t, checker, test.expected)
		})
	}
}

func TestP3HistoryHoldsEachReadingOfOneTimestamp(t *testing.T) {
	first, second := newSample(0, 5, 0.5), newSample(0, 5.75, 0.5)
	for name, test := range map[string]struct {
		samples  []Sample
		expected Violations
	}{
		"both":               {[]Sample{second, first}, Violations{}},
		"one":                {[]Sample{first}, Violations{ReadingsMissing: 1}},
		"one twice":          {[]Sample{first, first}, Violations{ReadingsMissing: 1}},
		"one that fits both": {[]Sample{newSample(0, 5.25, 0.5)}, Violations{}},
		"three":              {[]Sample{first, second, second}, Violations{BoundViolations: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			truth := NewTruth("a", []schema.Channel{{Name: "speed", Bound: 0.5, MaxBound: 0.5}})
			truth.Record(&schema.RowTable{
				Width:     1,
				Times:     []int64{first.AsOfMs, second.AsOfMs},
				Qualities: []schema.Quality{schema.Good, schema.Good},
				Values:    []schema.Value{first.Value, second.Value},
			}, 0)
			checker := newChecker(truth)
			checker.CheckHistory(Stream{}, truth, test.samples)
			expectViolations(t, checker, test.expected)
		})
	}
}

func TestOutageSeparatesTheBaselineFromBackfill(t *testing.T) {
	var report Report
	// One of 200 streams is always 300 ms behind the others, which the percentile leaves out.
	for second, lagMs := range []int64{900, 900, 400, 410, 1400, 2400, 3400, 520, 500, 400} {
		sample := LagSample{TimeMs: int64(second) * 1000}
		sample.Priorities[schema.High] = LagCounts{StreamCount: 200, MaxLagMs: lagMs + 300}
		if lagMs < 2000 {
			sample.Priorities[schema.High].FreshCount, sample.highLagCounts[lagMs/lagBucketMs] = 200, 199
		}
		report.Timeline = append(report.Timeline, sample)
	}
	expected := Outage{
		HighFreshAfterMs: 1500, BackfillMs: 3500, Before: HighLag{410, 710}, DuringBackfill: HighLag{520, 820},
	}
	if actual := report.MeasureOutage(4000, 5500, 9000); *actual != expected {
		t.Errorf("outage = %+v, expected %+v", *actual, expected)
	}
}

func TestP4AsOfNeverDecreasesPerClient(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	first, second := checker.AddReader("first"), checker.AddReader("second")
	first.ObserveValue(speed, newSample(5, 5, 0.5))
	first.ObserveValue(speed, newSample(5, 5, 0.5))
	second.ObserveValue(speed, newSample(4, 4, 0.5))
	expectViolations(t, checker, Violations{})
	first.ObserveValue(speed, newSample(4, 4, 0.5))
	second.ObserveValue(speed, Sample{})
	expectViolations(t, checker, Violations{AsOfRegressions: 2})
}

func TestP5SubscriptionAnnouncesBeforeValue(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	subscriber := checker.AddSubscriber("subscriber")
	subscriber.ObserveAnnouncement(Announcement{0, schema.High, 1, startMs, false})
	subscriber.ObserveUpdate(speed, newSample(1, 2, 1))
	expectViolations(t, checker, Violations{})
	subscriber.ObserveUpdate(speed, newSample(2, 2, 2))
	subscriber.ObserveAnnouncement(Announcement{0, schema.High, schema.MaxLevel, getTimeMs(3), false})
	subscriber.ObserveUpdate(speed, newSample(3, 3, 4))
	subscriber.ObserveUpdate(counter, newCounterSample(startMs, counterStart, 1))
	expectViolations(t, checker, Violations{UnannouncedWidenings: 1, MaxBoundViolations: 2})
}

func TestP5AnnouncementAppliesFromItsEffectiveTime(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	subscriber := checker.AddSubscriber("subscriber")
	subscriber.ObserveAnnouncement(Announcement{0, schema.High, 1, getTimeMs(2), false})
	subscriber.ObserveAnnouncement(Announcement{0, schema.High, 0, getTimeMs(4), false})
	for index := 1; index <= 4; index++ {
		subscriber.ObserveUpdate(speed, newSample(index, float64(index), 1))
	}
	expectViolations(t, checker, Violations{UnannouncedWidenings: 2})
}

func TestP5LogCoversPointReads(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	checker.LogAnnouncement(Announcement{0, schema.High, 1, getTimeMs(2), false})
	checker.LogAnnouncement(Announcement{0, schema.High, 0, getTimeMs(4), false})
	reader := checker.AddReader("reader")
	for index := 1; index <= 4; index++ {
		reader.ObserveValue(speed, newSample(index, float64(index), 1))
	}
	expectViolations(t, checker, Violations{UnannouncedWidenings: 2})
}

func TestLagCountsStallAndFindsWorstDevice(t *testing.T) {
	checker := newChecker(newTruth("steady", 0), newTruth("stalled", 0))
	subscriber := checker.AddSubscriber("subscriber")
	subscriber.ObserveAnnouncement(Announcement{0, schema.High, 1, startMs, false})
	for index := 10; index < rowCount; index++ {
		subscriber.SampleLag(getTimeMs(index) + 300)
		subscriber.ObserveUpdate(Stream{0, 0}, newSample(index, float64(index), 1))
		if index <= 40 {
			subscriber.ObserveUpdate(Stream{1, 0}, newSample(index, float64(index), 0.5))
		}
	}
	subscriber.SampleLag(math.MaxInt64)
	report := checker.Report()
	high := report.Priorities.High
	// One of two devices is stale for the last 4 of 10 s; the other is widened from 1.3 s on.
	if math.Abs(high.FreshFraction-0.8) > 0.01 || math.Abs(high.NominalFraction-0.565) > 0.01 ||
		math.Abs(high.FreshNominalFraction-0.365) > 0.01 {
		t.Errorf("high = %+v, expected fractions 0.8 fresh, 0.565 nominal and 0.365 both", high)
	}
	if high.LagMsMax < 5900 || high.LagMsMax > 6000 || high.LagMsP50 > 400 || report.WorstDevice.Name != "stalled" {
		t.Errorf("high = %+v, worst device = %+v; expected a 6 s stall of device stalled", high, report.WorstDevice)
	}
}

// BenchmarkSubscribers has a farm's working set, because cache misses dominate the cost.
func BenchmarkSubscribers(b *testing.B) {
	const deviceCount, channelCount, subscriberCount = 600, 80, 20
	channels := make([]schema.Channel, channelCount)
	for index := range channels {
		channels[index] = schema.Channel{
			Bound: 1, MaxBound: 1, Priority: schema.Priority(index * schema.PriorityCount / channelCount),
		}
	}
	block := schema.RowTable{Width: channelCount}
	for index := range rowCount {
		qualities, _ := block.AppendRow(getTimeMs(index))
		copy(qualities, slices.Repeat([]schema.Quality{schema.Good}, channelCount))
	}
	var truths []*Truth
	for index := range deviceCount {
		truths = append(truths, NewTruth("", channels))
		truths[index].Record(&block, 0)
	}
	for b.Loop() {
		checker := newChecker(truths...)
		for range subscriberCount {
			checker.AddSubscriber("")
		}
		for index := range rowCount {
			for _, subscriber := range checker.clients {
				subscriber.SampleLag(getTimeMs(index))
				for device := range deviceCount {
					for channel := range channelCount {
						subscriber.ObserveUpdate(Stream{device, channel}, newSample(index, 0, 1))
					}
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(rowCount*subscriberCount*deviceCount*channelCount), "ns/value")
}
