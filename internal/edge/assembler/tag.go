package assembler

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// steadyCount is the number of regular intervals that shows a period.
	steadyCount = 12
	// maxPeriodMs is the longest period that is learned.
	maxPeriodMs = 60_000
)

// tag is the state of one channel.
type tag struct {
	intervalMs, samplingMs int64
	// queue holds the changes that are in no scan yet.
	queue   []pendingChange
	cadence cadence

	// held is the value of the last change in a scan, and changedMs its timestamp.
	held      schema.QualifiedValue
	changedMs int64
	// writtenMs is the time of the last sample in a scan.
	writtenMs int64
	// phaseMs is the timestamp that the tag had, or would have had, in the latest scan, apart from jitter.
	phaseMs int64
	// heldTimesMs holds the ascending times of the held samples that a late change can still contradict.
	heldTimesMs []int64
	// preFailureTimesMs collects heldTimesMs at each failure of the tag or its session, until a good change in order.
	preFailureTimesMs []int64
	// unobservedMs is the end of the last time in which the source may have missed a change.
	unobservedMs int64
	// readMs is the argument of the last ConfirmValue.
	readMs   int64
	lateness lateness
	// backlogEndMs is the publish before which the tag is not held, because its last change exceeded MaxLateness.
	backlogEndMs int64
	// latencyMs is the time from the last change's timestamp to its arrival. Since the arrival at regularSinceMs, a
	// change has come in each step with about that latency.
	latencyMs, regularSinceMs int64
	// minLatencyMs is the least latencyMs since the tag last showed jitter.
	minLatencyMs int64
	// restampMs is GetRestampPeriod's result, and restMs the longest time in which only other tags had timestamps.
	restampMs, restMs int64
	// isSuperseded means that the last change came through AddBackward.
	isSuperseded bool
	// isMember means that the head of queue belongs to the scan that is being assembled.
	isMember bool
}

type pendingChange struct {
	Change
	arrivalMs int64
	// followsRun means that the tag had changed in each recent scan up to its previous change.
	followsRun bool
}

// cadence is what a tag's notifications show about the source's schedule.
type cadence struct {
	lastMs    int64
	lastValue schema.QualifiedValue
	// The last multipleCount intervals were multiples of periodMs.
	periodMs      float64
	multipleCount int
	// The last runCount intervals were close to runPeriodMs, and repeatCount of them ended with an unchanged value.
	runPeriodMs           float64
	runCount, repeatCount int
}

// observe takes a notification, and reports whether it repeats the previous value.
func (c *cadence) observe(timeMs int64, value schema.QualifiedValue) (isRepeat bool) {
	intervalMs, isRepeat := float64(timeMs-c.lastMs), value == c.lastValue
	c.lastMs, c.lastValue = timeMs, value
	if intervalMs <= 0 || intervalMs > maxPeriodMs {
		c.runCount, c.repeatCount = 0, 0
		return isRepeat
	}
	multiple := math.Round(intervalMs / max(c.periodMs, 1))
	if errorMs := intervalMs - float64(multiple*c.periodMs); multiple > 0 && math.Abs(errorMs) <= c.periodMs/8 {
		c.multipleCount++
		c.periodMs += errorMs / (multiple * float64(min(c.multipleCount+1, 32)))
	} else {
		c.periodMs, c.multipleCount = intervalMs, 0
	}
	if errorMs := intervalMs - c.runPeriodMs; math.Abs(errorMs) < c.runPeriodMs/2 {
		c.runCount++
		c.runPeriodMs += errorMs / float64(min(c.runCount+1, 32))
	} else {
		c.runPeriodMs, c.runCount, c.repeatCount = intervalMs, 0, 0
	}
	// Samples that are not good have lost their numbers, and a server stamps each failed poll.
	if isRepeat && value.Quality == schema.Good {
		c.repeatCount++
	}
	return isRepeat
}

// isSteady reports whether the tag has had a notification in each of its recent periods.
func (c *cadence) isSteady() bool { return c.runCount >= steadyCount }

// showsPeriod reports whether c.periodMs is a period of the source. Irregular intervals are all multiples of a very
// short time, so a period below the configured one counts only if the tag has a notification in each.
func (a *Assembler) showsPeriod(c *cadence) bool {
	return c.multipleCount >= steadyCount && float64(a.scanEndMs-c.lastMs) <= activeScanCount*c.periodMs &&
		(c.periodMs >= float64(a.intervalMs*3/4) || c.isSteady() && c.runPeriodMs < 1.5*c.periodMs)
}

// estimatePeriod sets a.periodMs to the mean period of the fastest regular tags, or else to the configured one.
func (a *Assembler) estimatePeriod() {
	shortestMs := math.Inf(1)
	for index := range a.tags {
		if c := &a.tags[index].cadence; a.showsPeriod(c) {
			shortestMs = min(shortestMs, c.periodMs)
		}
	}
	sumMs, count := 0.0, 0.0
	for index := range a.tags {
		if c := &a.tags[index].cadence; a.showsPeriod(c) && c.periodMs <= shortestMs*9/8 {
			sumMs, count = sumMs+c.periodMs, count+1
		}
	}
	if a.periodMs = a.intervalMs; count > 0 {
		a.periodMs = int64(math.Round(sumMs / count))
	}
}
