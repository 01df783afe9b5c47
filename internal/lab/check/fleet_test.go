package check

import (
	"math"
	"strings"
	"testing"
)

func TestCombinedReportHasEverySitesFindings(t *testing.T) {
	checkers := map[string]*Checker{"north": newChecker(newTruth("a", 0)), "south": newChecker(newTruth("a", 0))}
	for site, checker := range checkers {
		subscriber := checker.AddSubscriber("subscriber")
		for index := 10; index < rowCount && (site == "north" || index <= 40); index++ {
			subscriber.SampleLag(getTimeMs(index))
			subscriber.ObserveUpdate(speed, newSample(index, float64(index), 0.5))
		}
		subscriber.SampleLag(math.MaxInt64)
	}
	checkers["south"].AddReader("reader").ObserveValue(speed, newSample(20, 99, 0.5))
	south := checkers["south"].Report()
	report := CombineReports(checkers)
	if report.BoundViolations != 1 || report.Err() == nil || !strings.HasPrefix(report.Examples[0], "south: P1") {
		t.Errorf("the violations are %+v, with the examples %q", report.Violations, report.Examples)
	}
	// South is stale for the last 4 of 10 s.
	if report.ValuesChecked != 90+31+1 || math.Abs(report.Priorities.High.FreshFraction-0.8) > 0.01 ||
		report.BlindMsMax != south.BlindMsMax || report.WorstDevice.Name != "south/a" {
		t.Errorf("checked %d values; high is %+v, the blind time %d ms, and the worst device %+v", report.ValuesChecked,
			report.Priorities.High, report.BlindMsMax, report.WorstDevice)
	}
}
