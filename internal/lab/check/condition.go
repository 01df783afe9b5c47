package check

import (
	"sync"

	"twinsync.example/twinsync/internal/schema"
)

// Verdict is the result of a condition for one stream.
type Verdict uint8

// Straddling, Stale, BadQuality and Decimated are the causes of an undetermined result.
const (
	True Verdict = iota
	False
	Straddling
	Stale
	BadQuality
	Decimated
)

func (v Verdict) String() string {
	return [...]string{"true", "false", "straddling", "stale", "bad quality", "decimated"}[v]
}

// timedVerdict is a verdict for the sample at asOfMs.
type timedVerdict struct {
	asOfMs  int64
	verdict Verdict
}

type liveVerdict struct {
	timedVerdict
	isDecimated bool
}

type conditionStream struct {
	// samples holds the reading's own verdict for each live sample, and events what a watcher was told.
	samples       []liveVerdict
	events        []timedVerdict
	guardedFromMs int64
	isGuarded     bool
}

// Condition checks the results of the condition "value > threshold" on Float streams.
// It is safe for concurrent use.
type Condition struct {
	checker   *Checker
	threshold float64

	mutex   sync.Mutex
	streams map[Stream]*conditionStream
	order   []Stream
}

// AddCondition returns a checker for the condition "value > threshold" on streams.
func (c *Checker) AddCondition(streams []Stream, threshold float64) *Condition {
	condition := &Condition{checker: c, threshold: threshold, streams: map[Stream]*conditionStream{}, order: streams}
	for _, stream := range streams {
		condition.streams[stream] = &conditionStream{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.conditions = append(c.conditions, condition)
	return condition
}

// evaluateReading returns the verdict of the true reading at asOfMs, or Stale if there is none.
func (c *Condition) evaluateReading(stream Stream, asOfMs int64) Verdict {
	verdict := Stale
	for written := range c.checker.devices[stream.Device].listReadings(stream.Channel, asOfMs, asOfMs) {
		switch {
		case written.quality != schema.Good:
			verdict = BadQuality
		case written.value.Float() > c.threshold:
			verdict = True
		default:
			verdict = False
		}
	}
	return verdict
}

// contradicts reports whether a result v is wrong for a reading whose own verdict is actual.
func (v Verdict) contradicts(actual Verdict) bool {
	return v != Stale && v != Decimated && v != actual && (v != Straddling || actual == BadQuality)
}

// MarkGuarded states that the threshold is a guard of stream for samples from fromMs on.
func (c *Condition) MarkGuarded(stream Stream, fromMs int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.streams[stream]; !state.isGuarded {
		state.guardedFromMs, state.isGuarded = fromMs, true
	}
}

// listGuards returns the thresholds that guard stream for all samples from fromMs on.
func (c *Checker) listGuards(stream Stream, fromMs int64) (thresholds []float64) {
	c.mutex.Lock()
	conditions := c.conditions
	c.mutex.Unlock()
	for _, condition := range conditions {
		condition.mutex.Lock()
		if state := condition.streams[stream]; state != nil && state.isGuarded && state.guardedFromMs <= fromMs {
			thresholds = append(thresholds, condition.threshold)
		}
		condition.mutex.Unlock()
	}
	return thresholds
}

// ObserveLiveSample notes that a subscriber received the stream's sample, so that a watcher's
// events must account for it.
func (c *Condition) ObserveLiveSample(stream Stream, sample *Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.streams[stream]
	verdict := timedVerdict{sample.AsOfMs, c.evaluateReading(stream, sample.AsOfMs)}
	state.samples = append(state.samples, liveVerdict{verdict, sample.IsDecimated})
}

// CheckResult checks the verdict for the stream's sample at asOfMs.
func (c *Condition) CheckResult(stream Stream, asOfMs int64, verdict Verdict) {
	checker := c.checker
	if actual := c.evaluateReading(stream, asOfMs); verdict.contradicts(actual) {
		checker.reportViolation(&checker.violations.ConditionViolations,
			"%s > %v was %v as of %d, but the reading makes it %v",
			checker.formatStream(stream), c.threshold, verdict, asOfMs, actual)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.streams[stream]; verdict == Straddling && state.isGuarded && asOfMs >= state.guardedFromMs {
		checker.reportViolation(&checker.violations.GuardViolations, "%s straddled its guard threshold %v as of %d",
			checker.formatStream(stream), c.threshold, asOfMs)
	}
}

// ObserveEvent checks one watcher's next event. Outside a snapshot, an event must be a change.
// A Stale event needs no asOfMs.
func (c *Condition) ObserveEvent(stream Stream, asOfMs int64, verdict Verdict, isSnapshot bool) {
	c.CheckResult(stream, asOfMs, verdict)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.streams[stream]
	last := timedVerdict{never, Stale}
	if count := len(state.events); count > 0 {
		last = state.events[count-1]
		if !isSnapshot && (verdict == last.verdict || verdict != Stale && asOfMs < last.asOfMs) {
			c.checker.reportViolation(&c.checker.violations.ConditionViolations,
				"a watcher of %s received %v as of %d after %v as of %d",
				c.checker.formatStream(stream), verdict, asOfMs, last.verdict, last.asOfMs)
		}
	}
	// The last sample before a stream went stale, or before a snapshot, is unknown. No verdict
	// is in force from the previous event until the next one with a time.
	if isSnapshot || verdict == Stale {
		state.events = append(state.events, timedVerdict{last.asOfMs, Stale})
	}
	if verdict != Stale {
		state.events = append(state.events, timedVerdict{asOfMs, verdict})
	}
}

// verifyEvents checks that no live sample contradicts the event in force at its time.
func (c *Condition) verifyEvents() {
	for _, stream := range c.order {
		state := c.streams[stream]
		events, inForce := state.events, Stale
		// lastDecimatedMs is the time of the sample whose verdict the end of decimation restated.
		lastDecimatedMs := int64(never)
		for _, sample := range state.samples {
			for ; len(events) > 0 && events[0].asOfMs <= sample.asOfMs; events = events[1:] {
				if inForce == Decimated {
					lastDecimatedMs = events[0].asOfMs
				}
				inForce = events[0].verdict
			}
			// Without a guard, decimation can skip an excursion, so no verdict is certain.
			isUnfounded := sample.isDecimated && sample.asOfMs != lastDecimatedMs && !state.isGuarded &&
				(inForce == True || inForce == False)
			if isUnfounded || inForce.contradicts(sample.verdict) {
				c.checker.reportViolation(&c.checker.violations.ConditionViolations,
					"%s > %v was %v as of %d, but the watcher's last event was %v",
					c.checker.formatStream(stream), c.threshold, sample.verdict, sample.asOfMs, inForce)
			}
		}
		state.samples = nil
	}
}
