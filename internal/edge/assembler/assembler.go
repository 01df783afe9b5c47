// Package assembler turns the changes that a source delivers tag by tag into scans, which the codec encodes
// cheaply and the device flushes once. A held value becomes a sample only on the source's evidence that it held.
//
// An Assembler starts no goroutine, reads no clock and uses no socket. nowMs is any monotonic time, and every
// other time is on the clock of the timestamps. journal/decisions/scan-assembler.md explains the rules.
package assembler

import (
	"cmp"
	"math"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// Never is the deadline of an Assembler without pending changes. As NextScan's nowMs, it ends every wait.
const Never = math.MaxInt64

// Options configures an Assembler.
type Options struct {
	// Channels supplies each channel's Interval and TimeResolution.
	Channels []schema.Channel
	// Interval is the source's scan period until the timestamps have shown it, and the longest time between the
	// held samples of a channel that has no Interval.
	Interval time.Duration
	// ConfirmInterval is the longest expected time between two calls of Confirm, or 0 if there are none.
	ConfirmInterval time.Duration
	// NeedsReads holds a good value only up to its last ConfirmValue. It is for a server that may notice changes late.
	// nowMs must then be on the clock of the timestamps.
	NeedsReads bool
}

// Change is one notification of a source. Its value may equal the previous one.
type Change struct {
	Channel int
	TimeMs  int64
	Quality schema.Quality
	Value   schema.Value
	// UncertaintyMs is how long before TimeMs the channel's previous value may have ended, apart from sampling.
	// It is Never if the source may have dropped changes.
	UncertaintyMs int64
	// IsHeld means that the value is older than TimeMs, so that a late change can contradict it like a held sample.
	IsHeld bool
}

func (c *Change) getValue() schema.QualifiedValue {
	return schema.QualifiedValue{Quality: c.Quality, Value: c.Value}
}

// Scan holds the rows that a device writes with one flush, in ascending order of time.
type Scan struct {
	schema.RowTable
	// IsCorrection means that the rows hold late changes, and CorrectedCount samples that replace the held ones that
	// those contradict.
	IsCorrection   bool
	CorrectedCount int
}

type sample struct {
	timeMs  int64
	channel int
	schema.QualifiedValue
}

// Assembler serves one session of one device's source. It is not safe for concurrent use.
type Assembler struct {
	tags         []tag
	resolutionMs int64
	evidence     evidence
	progress     progress
	needsReads   bool
	// hasContradiction means that a pending change may precede a held sample.
	hasContradiction bool
	// backward holds the arguments of AddBackward that are in no scan yet.
	backward []sample
	// withdrawn holds the NoData samples that are yet to replace held ones.
	withdrawn []sample

	// intervalMs is Options.Interval, and periodMs the estimated scan period.
	intervalMs, periodMs int64
	scanCount            int
	// busyCount rises with each scan with a change, falls with a short pause and starts anew after a longer one.
	busyCount int
	// suspectEndMs is the time up to which a silence counts as a stall of the source.
	suspectEndMs int64
	// latest and previous are those of the latest scan.
	latest, previous arrival
	// lateRun spans the regular arrivals of the tag that has last had one with more latency than the margin.
	lateRun span
	// isIdle means that the latest scan had no change.
	isIdle bool
	// restampMs is the shortest period of a restamped tag if more tags are restamped than are irregular, and else 0.
	restampMs int64
	// scanMs is the time of the latest scan, and scanEndMs its latest timestamp. Both are 0 before the first.
	scanMs, scanEndMs int64
	// spreadMs is the largest recent difference between the timestamps of one scan.
	spreadMs int64
	// nowMs is the last argument of NextScan other than Never.
	nowMs, deadlineMs int64

	// The other fields are reused for each scan.
	scan     Scan
	samples  []sample
	advances []int64
}

// GetPublishingInterval returns the publishing interval to request from a server that scans at interval.
func GetPublishingInterval(interval time.Duration) time.Duration {
	return min(max(interval/5, 10*time.Millisecond), interval, 100*time.Millisecond)
}

// New returns an Assembler that knows no value.
func New(options Options) *Assembler {
	intervalMs := max(options.Interval.Milliseconds(), 1)
	a := &Assembler{
		tags: make([]tag, len(options.Channels)), intervalMs: intervalMs, periodMs: intervalMs, deadlineMs: Never,
		resolutionMs: schema.MaxTimeResolution.Milliseconds(), needsReads: options.NeedsReads,
		evidence: evidence{intervalMs: options.ConfirmInterval.Milliseconds()},
	}
	for index := range options.Channels {
		a.resolutionMs = min(a.resolutionMs, options.Channels[index].TimeResolution.Milliseconds())
		a.SetInterval(index, options.Channels[index].Interval)
	}
	return a
}

// SetInterval changes a channel's Interval, which is also the time between its held samples.
func (a *Assembler) SetInterval(channel int, interval time.Duration) {
	a.tags[channel].intervalMs = interval.Milliseconds()
}

// SetSamplingInterval states that the source only samples a channel, and can miss a shorter change.
// The default, 0, means that it reports every change.
func (a *Assembler) SetSamplingInterval(channel int, interval time.Duration) {
	a.tags[channel].samplingMs = interval.Milliseconds()
}

// Forget stops holding a channel's value until its next change.
func (a *Assembler) Forget(channel int) { a.tags[channel].held = schema.QualifiedValue{} }

// Hold takes a channel's first value, which the source has had since an unknown time before change.TimeMs.
// It becomes a sample like any held value.
func (a *Assembler) Hold(change Change) {
	t := &a.tags[change.Channel]
	t.held, t.changedMs, t.phaseMs, t.unobservedMs = change.getValue(), change.TimeMs, change.TimeMs, change.TimeMs-1
	if a.scanMs == 0 {
		a.scanMs = change.TimeMs - a.getStepMs()
		a.scanEndMs = a.scanMs
	}
}

// Add takes a change that arrived at nowMs. The changes of one channel keep their order, whatever their timestamps.
func (a *Assembler) Add(nowMs int64, change Change) {
	t := &a.tags[change.Channel]
	a.observeLateness(t, change.TimeMs)
	a.observeLatency(t, nowMs, change.TimeMs)
	a.observeJitter(t, nowMs, change.TimeMs)
	a.progress.observeChange(&change, a.intervalMs, a.evidence.publishMs-change.TimeMs-t.samplingMs)
	silenceMs := min(change.TimeMs, a.previous.timeMs) - cmp.Or(t.cadence.lastMs, t.changedMs, change.TimeMs)
	followsRun := t.cadence.isSteady() && t.cadence.runPeriodMs < 1.5*float64(a.getStepMs())
	isRepeat := t.cadence.observe(change.TimeMs, change.getValue())
	a.classifyTag(t, silenceMs, isRepeat)
	// A sampled tag that has a new timestamp and its old value may have had another value in between.
	if isRepeat && t.samplingMs > 0 || t.isSuperseded {
		change.UncertaintyMs, t.isSuperseded = Never, false
	}
	a.hasContradiction = a.hasContradiction || t.isContradictedAt(change.TimeMs)
	t.queue = append(t.queue, pendingChange{change, nowMs, followsRun})
}

// AddBackward takes a change whose time precedes that of an earlier one. It becomes a sample after the channel's
// pending changes, and neither it nor they are held.
func (a *Assembler) AddBackward(change Change) {
	a.backward = append(a.backward, sample{change.TimeMs, change.Channel, change.getValue()})
	a.tags[change.Channel].isSuperseded = true
}

// NextScan returns the next scan that is complete, or nil. The scan is valid until the next call.
func (a *Assembler) NextScan(nowMs int64) *Scan {
	a.deadlineMs, a.samples = Never, a.samples[:0]
	if nowMs != Never {
		a.nowMs = nowMs
	}
	if a.hasContradiction {
		a.hasContradiction = false
		count := a.correctHeldSamples()
		if sortSamples(a.withdrawn); len(a.samples) > 0 {
			return a.buildScan(true, count)
		}
	}
	if len(a.withdrawn) > 0 {
		count := min(len(a.withdrawn), maxWithdrawalCount)
		a.samples, a.withdrawn = append(a.samples, a.withdrawn[:count]...), a.withdrawn[count:]
		return a.buildScan(true, len(a.samples))
	}
	for len(a.samples) == 0 && !a.takeBackwardSample() {
		if !a.assembleScan(nowMs) {
			return nil
		}
	}
	return a.buildScan(false, 0)
}

// takeBackwardSample moves the first backward sample to a.samples, once the change that it precedes is in a scan.
func (a *Assembler) takeBackwardSample() bool {
	if len(a.backward) == 0 {
		return false
	}
	next := a.backward[0]
	if t := &a.tags[next.channel]; len(t.queue) > 0 && t.changedMs <= next.timeMs {
		return false
	}
	a.samples, a.backward = append(a.samples, next), a.backward[1:]
	return true
}

// GetDeadlineMs returns when NextScan has a scan without further input. It is valid after NextScan has returned nil.
func (a *Assembler) GetDeadlineMs() int64 { return a.deadlineMs }

func (a *Assembler) buildScan(isCorrection bool, correctedCount int) *Scan {
	sortSamples(a.samples)
	a.scan.Reset(len(a.tags))
	a.scan.IsCorrection, a.scan.CorrectedCount = isCorrection, correctedCount
	var qualities []schema.Quality
	var values []schema.Value
	for index, s := range a.samples {
		if index == 0 || s.timeMs != a.samples[index-1].timeMs {
			qualities, values = a.scan.AppendRow(s.timeMs)
		}
		qualities[s.channel], values[s.channel] = s.Quality, s.Value
	}
	return &a.scan
}
