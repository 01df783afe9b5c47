package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startReleaseTest returns a subscriber that holds the first temperature. The truth also has one at row 20, as that of
// bench has the scans that a stopped device has missed.
func startReleaseTest() (*Truth, *Checker, *Client) {
	truth := newTruth("a", 0)
	missed := schema.RowTable{Width: len(testChannels)}
	for rowIndex, number := range map[int]float64{20: 70, 30: 80} {
		qualities, values := missed.AppendRow(getTimeMs(rowIndex))
		qualities[temperature.Channel], values[temperature.Channel] = schema.Good, schema.FloatValue(number)
	}
	truth.Record(&missed, 0)
	checker := newChecker(truth)
	subscriber := checker.AddSubscriber("subscriber")
	subscriber.ObserveUpdate(temperature, newSample(0, 60, 1))
	return truth, checker, subscriber
}

func TestReleaseKeepsASlowValueWhoseNextScanWasMissed(t *testing.T) {
	for name, test := range map[string]struct {
		sample         Sample
		violationCount int64
	}{
		"the held value":         {newSample(0, 60, 1), 0},
		"a later reading":        {newSample(20, 70, 1), 0},
		"a wrong number":         {newSample(0, 62, 1), 1},
		"the next scan's number": {newSample(0, 70, 1), 1},
		"a time without a scan":  {newSample(10, 60, 1), 1},
	} {
		t.Run(name, func(t *testing.T) {
			truth, checker, _ := startReleaseTest()
			truth.release(&deviceTimes{getTimeMs(40), []int64{getTimeMs(50), getTimeMs(40), getTimeMs(0)}})
			expect.Equal(t, "remaining rows", len(truth.window.Load().rows), rowCount-40)
			checker.AddReader("reader").ObserveValue(temperature, test.sample)
			expectViolations(t, checker, Violations{BoundViolations: test.violationCount})
		})
	}
}

// Subscribers' times jump at the end of an outage, while a read of the former values is in flight.
func TestReleaseKeepsAReplacedValueOnlyForTheDelay(t *testing.T) {
	const delayMs = 10_000
	_, checker, subscriber := startReleaseTest()
	subscriber.ObserveUpdate(temperature, newSample(30, 80, 1))
	subscriber.ObserveUpdate(speed, newSample(50, 50, 0.5))
	subscriber.ObserveUpdate(counter, newCounterSample(getTimeMs(50), counterStart+50, 0))
	subscriber.SampleLag(getTimeMs(60))
	readAfterRelease := func(nowMs int64) {
		checker.ReleaseTruth(nowMs, delayMs)
		reader := checker.AddReader("reader")
		reader.ObserveValue(speed, newSample(1, 1, 0.5))
		reader.ObserveValue(temperature, newSample(0, 60, 1))
	}
	readAfterRelease(getTimeMs(60))
	readAfterRelease(getTimeMs(60) + delayMs - 1)
	expectViolations(t, checker, Violations{})
	readAfterRelease(getTimeMs(60) + delayMs)
	checker.AddReader("reader").ObserveValue(temperature, newSample(30, 80, 1))
	expectViolations(t, checker, Violations{BoundViolations: 2})
}
