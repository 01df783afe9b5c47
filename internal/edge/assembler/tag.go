package assembler

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// steadyCount is the number of regular intervals that shows a period.
	steadyCount = 12
	// minRepeatCount is the number of unchanged values among them that shows that the source restamps a tag.
	minRepeatCount = 3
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
	// phaseMs is the timestamp that the tag had, or would have had, in the latest scan.
	phaseMs int64
	// heldTimesMs holds the ascending times of the held samples that a late change can still contradict.
	heldTimesMs []int64
	// unobservedMs is the end of the last time in which the source may have missed a change.
	unobservedMs int64
	// isMember means that the head of queue belongs to the scan that is being assembled.
	isMember bool
}

type pendingChange struct {
	Change
	arrivalMs int64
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
	if isRepeat {
		c.repeatCount++
	}
	return isRepeat
}

// isSteady reports whether the tag has had a notification in each of its recent periods.
func (c *cadence) isSteady() bool { return c.runCount >= steadyCount }

// isRestamped reports whether the tag's timestamp advances without a change of value. Its silence is then a delay
// or a failure, and never evidence that the value holds.
func (c *cadence) isRestamped() bool {
	return c.repeatCount >= minRepeatCount && c.runCount >= steadyCount/2
}

// GetPeriod returns the period of a channel's notifications, or 0 unless they are steady. isRestamped means that the
// channel gets no held samples.
func (a *Assembler) GetPeriod(channel int) (period time.Duration, isRestamped bool) {
	c := &a.tags[channel].cadence
	if isRestamped = c.isRestamped(); isRestamped || c.isSteady() && c.multipleCount >= steadyCount {
		period = time.Duration(math.Round(c.runPeriodMs)) * time.Millisecond
	}
	return period, isRestamped
}

// estimatePeriod sets a.periodMs to the mean period of the fastest regular tags, if there are any.
func (a *Assembler) estimatePeriod() {
	shortestMs := math.Inf(1)
	for index := range a.tags {
		if c := &a.tags[index].cadence; c.multipleCount >= steadyCount {
			shortestMs = min(shortestMs, c.periodMs)
		}
	}
	sumMs, count := 0.0, 0.0
	for index := range a.tags {
		if c := &a.tags[index].cadence; c.multipleCount >= steadyCount && c.periodMs <= shortestMs*9/8 {
			sumMs, count = sumMs+c.periodMs, count+1
		}
	}
	if count > 0 {
		a.periodMs = int64(math.Round(sumMs / count))
	}
}
