package check

import (
	"math"
	"testing"
)

// followSpeed delivers every stride-th row of the high stream, 300 ms late, and returns the report.
func followSpeed(stride int) Report {
	checker := newChecker(newTruth("a", 0))
	subscriber := checker.AddSubscriber("subscriber")
	history := newSpeedHistory()
	for index := 0; index < rowCount; index += stride {
		subscriber.SampleLag(getTimeMs(index) + 300)
		history[index].FollowsInterruption = stride > 1
		subscriber.ObserveUpdate(speed, history[index])
	}
	subscriber.SampleLag(math.MaxInt64)
	return checker.Report()
}

func TestSkippedReadingsAreFreshButNotComplete(t *testing.T) {
	full := followSpeed(1).Priorities.High
	if full.LiveFraction != 1 || full.FreshNominalCompleteFraction != 1 {
		t.Errorf("every row delivered: %+v; expected live and complete fractions of 1", full)
	}
	report := followSpeed(4)
	decimated := report.Priorities.High
	if decimated.FreshFraction != 1 || decimated.LiveFraction != 0.25 || decimated.FreshCompleteFraction > 0.1 {
		t.Errorf("every fourth row delivered: %+v; expected fresh, 0.25 live, and not complete", decimated)
	}
	report.Priorities.Normal = full
	if service := report.GetService(); service != ServiceSurvival {
		t.Errorf("service = %v, expected survival", service)
	}
}

func TestCheckerFindsAReadingThatIsTwoSecondsLate(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	reader := checker.AddReader("reader")
	reader.ObserveValue(speed, newSample(1, 1, 0.5))
	reader.CheckHighLag(speed, getTimeMs(2)+1999)
	expectViolations(t, checker, Violations{})
	reader.CheckHighLag(speed, getTimeMs(2)+2000)
	expectViolations(t, checker, Violations{LateReadings: 1})
}
