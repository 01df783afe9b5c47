package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The truth of bench also has the scans that a stopped device has missed.
func TestReleaseKeepsASlowValueWhoseNextScanWasMissed(t *testing.T) {
	truth := newTruth("a", 0)
	missed := schema.RowTable{Width: len(testChannels)}
	qualities, values := missed.AppendRow(getTimeMs(20))
	qualities[temperature.Channel], values[temperature.Channel] = schema.Good, schema.FloatValue(70)
	truth.Record(&missed, 0)
	checker := newChecker(truth)
	subscriber, reader := checker.AddSubscriber("subscriber"), checker.AddReader("reader")
	subscriber.ObserveUpdate(speed, newSample(50, 50, 0.5))
	subscriber.ObserveUpdate(counter, newCounterSample(getTimeMs(50), counterStart+50, 0))
	subscriber.ObserveUpdate(temperature, newSample(0, 60, 1))
	expectViolations(t, checker, Violations{})
	truth.release(getTimeMs(40))
	reader.ObserveValue(temperature, newSample(0, 60, 1))
	expect.Failure(t, checker.violations.BoundViolations > 0, "a right value is reported as a violation of P1")
}
