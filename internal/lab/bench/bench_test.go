package bench

import (
	"context"
	"encoding/xml"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newRecord(action, target string, atS, forS workload.Seconds) localcluster.EventRecord {
	return localcluster.EventRecord{
		Event: workload.Event{Action: action, Target: target, AtS: atS, ForS: &forS}, AppliedAt: atS.Duration(),
	}
}

// newReport returns the report of a link that needs 200 kbps with decimation, 500 with widening and
// 1,300 without.
func newReport(kbps int) check.Report {
	good := check.PriorityReport{
		FreshFraction: 1, NominalFraction: 1, FreshCompleteFraction: 1, FreshNominalCompleteFraction: 1,
	}
	report := check.Report{Priorities: check.Priorities{High: good, Normal: good, Low: good}}
	if kbps < 1300 {
		report.Priorities.Low.NominalFraction = 0.9999
	}
	if kbps < 500 {
		report.Priorities.Low.FreshCompleteFraction = 0.98
	}
	if kbps < 200 {
		report.Priorities.High.FreshFraction = 0.998
	}
	return report
}

func newSearch(parallelism int, getReport func(kbps int) check.Report) *rateSearch {
	return &rateSearch{
		parallelism: parallelism, onResult: func(int, *check.Report) {},
		probe: func(_ context.Context, kbps int) (check.Report, error) { return getReport(kbps), nil },
	}
}

func TestSearchFindsEachRate(t *testing.T) {
	for _, parallelism := range []int{1, 2, 12} {
		for _, firstKbps := range []int{100, 4000} {
			search := newSearch(parallelism, newReport)
			rates, err := search.findRates(t.Context(), []int{firstKbps}, searchedServices...)
			if err != nil {
				t.Fatal(err)
			}
			for index, expected := range []int{200, 500, 1300} {
				if rates[index] < expected || rates[index] > expected*103/100 {
					t.Errorf("parallelism %d from %d kbps: rates = %v; expected %d within 3%%",
						parallelism, firstKbps, rates, expected)
				}
			}
		}
	}
}

func TestSearchFails(t *testing.T) {
	for expected, report := range map[string]check.Report{
		"no link rate":    {},
		"promises broken": {Violations: check.Violations{BoundViolations: 1}},
	} {
		search := newSearch(4, func(int) check.Report { return report })
		if _, err := search.findRates(t.Context(), []int{4000}, check.ServiceMinimum); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

// newOutageResult has high streams stale from 12 to 21.5 s, and low streams widened from 25 s on.
func newOutageResult() *Result {
	result := &Result{DurationS: 30, uplinkBytes: make([]int64, 300)}
	for timeMs := int64(0); timeMs <= 30_000; timeMs += check.SampleIntervalMs {
		good := check.LagCounts{StreamCount: 4, FreshCount: 4, NominalCount: 4, MaxLagMs: 400}
		sample := check.LagSample{TimeMs: timeMs, Priorities: [...]check.LagCounts{good, good, good}}
		if timeMs >= 12_000 && timeMs < 21_500 {
			sample.Priorities[schema.High].FreshCount, sample.Priorities[schema.High].MaxLagMs = 0, timeMs-10_000
		}
		if timeMs >= 25_000 {
			sample.Priorities[schema.Low].NominalCount = 3
		}
		result.Timeline = append(result.Timeline, sample)
	}
	result.Phases = listPhases([]localcluster.EventRecord{newRecord(workload.ActionKill, "device:<a&b>", 10, 10)},
		30*time.Second)
	measurePhases(result.Phases, result.Timeline, []timeRange{{11 * time.Second, 22 * time.Second}})
	return result
}

func TestPhasesMeasureRecovery(t *testing.T) {
	var actual []string
	for _, phase := range newOutageResult().Phases {
		actual = append(actual, formatMs(phase.HighFreshAfterMs), formatMs(phase.WidenedAfterMs),
			formatMs(phase.NominalAfterMs), formatMs(phase.ReplicasReadyAfterMs))
	}
	if actual, expected := strings.Join(actual, " "), "0 - 0 0 - - 0 - 1534 5026 - 2019"; actual != expected {
		t.Errorf("high fresh, widened, nominal and ready times = %s, expected %s", actual, expected)
	}
}

func TestPlotKeepsNamesAsText(t *testing.T) {
	var image struct {
		Texts []string `xml:"text"`
	}
	if err := xml.Unmarshal(newOutageResult().RenderPlot(), &image); err != nil ||
		image.Texts[0] != "kill device:<a&b>" {
		t.Errorf("texts = %q, error = %v; expected the event's name first", image.Texts, err)
	}
}

func TestFailoverKeyframes(t *testing.T) {
	var samples []statusSample
	for _, sample := range []struct{ seconds, term, keyframes uint64 }{
		{0, 1, 0}, {2, 2, 30}, // The 30 lanes start during an election.
		{21, 3, 32},  // A leader kill costs 2.
		{45, 3, 36},  // Nothing failed.
		{62, 4, 66},  // An outage ends during an election.
		{100, 5, 67}, // A script kills the leader, which costs 1.
	} {
		samples = append(samples, statusSample{
			time.Duration(sample.seconds) * time.Second, sample.term, &apiv1.Counters{Keyframes: sample.keyframes},
		})
	}
	records := []localcluster.EventRecord{
		newRecord(workload.ActionKill, workload.TargetActiveReplica, 20, 5),
		newRecord(workload.ActionLinkDown, "", 50, 10),
	}
	if count := countFailoverKeyframes(samples, records, 30); count != 3 {
		t.Errorf("count = %d, expected 3", count)
	}
}

func TestRebuildTruthFollowsSessions(t *testing.T) {
	w, err := workload.Open(workload.Options{DeviceCount: 1, Duration: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		destroyedMs                  int64
		missingCount, destroyedCount int64
	}{"killed": {-1, 30, 0}, "wiped": {3000, 25, 5}} {
		truth, _, err := rebuildTruth(w, 0, 1_000_000, []devicehost.Session{
			{IsStarted: true, WrittenCount: 20, SavedCount: 15},
			{},
			{IsStarted: true, FirstMs: 9000, WrittenCount: 10, IsFinished: true},
		}, test.destroyedMs)
		if err != nil {
			t.Fatal(err)
		}
		checker := check.New([]*check.Truth{truth}, check.Options{})
		checker.CheckHistory(check.Stream{}, truth, nil)
		if report := checker.Report(); report.SavedReadingsLost != 15 || report.ReadingsMissing != test.missingCount ||
			report.ReadingsDestroyed != test.destroyedCount {
			t.Errorf("%s: an empty history gives %+v and %+v, expected 15 lost and %+v", name, report.Violations,
				report.HistoryCounts, test)
		}
	}
}

func TestZipfSkewsReads(t *testing.T) {
	table, random := newZipfTable(3, 1, 0), rand.New(rand.NewPCG(1, 2))
	counts := make([]int, 3)
	for range 11_000 {
		counts[table.drawIndex(random)]++
	}
	for rank, expected := range []int{6000, 3000, 2000} {
		if count := counts[table.indexes[rank]]; count < expected-200 || count > expected+200 {
			t.Errorf("rank %d was drawn %d times, expected about %d", rank, count, expected)
		}
	}
}

func TestBenchWarnsWhenItsReadersFallBehind(t *testing.T) {
	for busyMs, expectedCount := range map[time.Duration]int{20: 0, 95: 1} {
		var meter loadMeter
		for step := range time.Duration(30) {
			from := time.Unix(1, 0).Add(step * 100 * time.Millisecond)
			meter.addBusyTime(from, from.Add(busyMs*time.Millisecond))
		}
		var result Result
		result.addCheckerLoad(meter.peakFraction)
		if len(result.Warnings) != expectedCount {
			t.Errorf("busy for %d of 100 ms: warnings = %q, expected %d", int(busyMs), result.Warnings, expectedCount)
		}
	}
}

func TestConfirmationRisesAndBisectsItsLastStep(t *testing.T) {
	for sufficientKbps, expected := range map[int][]int{
		90:   {100},
		103:  {100, 104},
		118:  {100, 104, 113, 132, 122, 117},
		1000: {100, 104, 113, 132, 175},
	} {
		var probed []int
		expect.NoError(t, confirmRate(100, func(kbps int) (bool, error) {
			probed = append(probed, kbps)
			return kbps >= sufficientKbps, nil
		}))
		expect.Equal(t, fmt.Sprint("probes for ", sufficientKbps, " kbps"), probed, expected)
	}
}

func TestSplitZipfTableKeepsEachStreamsWeight(t *testing.T) {
	whole := newZipfTable(5, 1, 7)
	weights := map[int]float64{}
	for partIndex, part := range whole.split([]int{2, 3}) {
		previous := 0.0
		for rank, index := range part.indexes {
			weights[2*partIndex+index], previous = part.cumulative[rank]-previous, part.cumulative[rank]
		}
	}
	for rank, index := range whole.indexes {
		if expected := 1 / float64(rank+1); math.Abs(weights[index]-expected) > 1e-9 {
			t.Errorf("stream %d has the weight %v; expected %v", index, weights[index], expected)
		}
	}
}
