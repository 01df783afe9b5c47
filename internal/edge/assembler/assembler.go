// Package assembler turns the changes that a source delivers tag by tag into scans, which the codec encodes
// cheaply and the device flushes once. An unchanged value becomes a sample, flagged schema.Held, only on the source's
// evidence that it held. A change that arrives too late for that disputes those samples.
//
// An Assembler starts no goroutine, reads no clock and uses no socket. nowMs is any monotonic time, and every
// other time is on the clock of the timestamps. journal/decisions/scan-assembler.md explains the rules.
package assembler

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// Never is the deadline of an Assembler without pending changes. As NextScan's nowMs, it ends every wait.
const Never = math.MaxInt64

// Options configures an Assembler.
type Options struct {
	// Channels supplies each channel's Interval and TimeResolution.
	Channels []schema.Channel
	// Stampings is empty, or has one element per channel, in which the Assembler records what the timestamps decide.
	Stampings []Stamping
	// Unless HeartbeatTimeout is 0, values are held only within it after a change of the value of HeartbeatChannel.
	HeartbeatChannel int
	HeartbeatTimeout time.Duration
	// Interval is the source's scan period, and the time between the held samples of a channel that has no Interval.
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
	// IsHeld means that the value is older than TimeMs, so that its sample is a held one.
	IsHeld bool
	// IsWritten means that an earlier session has its sample, so that it only sets the value.
	IsWritten bool
	// EarlierMs, unless 0, is the time of an earlier session's sample, before which no resolution may move it.
	EarlierMs int64
}

func (c *Change) getValue() schema.QualifiedValue {
	return schema.QualifiedValue{Quality: c.Quality, Value: c.Value}
}

// Scan holds the rows that a device writes with one flush, in ascending order of time.
type Scan struct {
	schema.RowTable
	// IsLate means that the rows hold changes out of order, and a schema.DisputeMark for each held value that they end.
	IsLate bool
}

// RemoveSamples makes the selected samples Absent, and removes the rows that have no other.
func (s *Scan) RemoveSamples(isRemoved func(channel int, timeMs int64, q schema.Quality, v schema.Value) bool) {
	all := s.RowTable
	s.Reset(s.Width)
	for row, timeMs := range all.Times {
		qualities, values := all.Row(row)
		for channel, quality := range qualities {
			if quality != schema.Absent && isRemoved(channel, timeMs, quality, values[channel]) {
				qualities[channel], values[channel] = schema.Absent, 0
			}
		}
		if slices.Max(qualities) != schema.Absent {
			s.AppendRows(&all, row, row+1)
		}
	}
}

type sample struct {
	timeMs  int64
	channel int
	schema.QualifiedValue
}

// tag is the state of one channel.
type tag struct {
	*Stamping
	intervalMs, samplingMs int64
	// queue holds the changes that are in no scan yet.
	queue []pendingChange
	// initial is the argument of a Hold that waits for queue, or nil.
	initial *Change
	run     run

	// held is the value of the last change in a scan, and changedMs its timestamp.
	held      schema.QualifiedValue
	changedMs int64
	// These are the times of the last sample, the last one that is no change, and the last undisputed held number.
	writtenMs, repeatedMs, heldMs int64
	// phaseMs is the timestamp that the tag had, or would have had, in the latest scan, apart from jitter.
	phaseMs int64
	// unobservedMs is the end of the last time in which the source may have missed a change.
	unobservedMs int64
	// readMs is the argument of the last ConfirmValue, and arrivalMs the nowMs of the last Add.
	readMs, arrivalMs int64
	// lag is set if the last change was late.
	lag lag
	// isSuperseded means that the source has a value other than the last change.
	isSuperseded bool
	// isMember means that the head of queue belongs to the scan that is being assembled.
	isMember bool
}

type pendingChange struct {
	Change
	arrivalMs int64
}

// Assembler serves one session of one device's source. It is not safe for concurrent use.
type Assembler struct {
	tags                     []tag
	intervalMs, resolutionMs int64
	evidence                 evidence
	heartbeat                heartbeat
	needsReads               bool
	// late and backward hold the samples that belong to no scan. backward has the arguments of AddBackward.
	late, backward []sample

	// lateCount is the number of consecutive scans that have arrived after the margin, one at a time.
	scanCount, lateCount int
	// latest and previous are those of the latest scan.
	latest, previous arrival
	// scanMs is the time of the latest scan, and scanEndMs its latest timestamp. Both are 0 before the first.
	scanMs, scanEndMs int64
	// changedMs is the latest timestamp of a change in a scan.
	changedMs int64
	// hasLaggingTag means that the last scan with a change was well before changedMs.
	hasLaggingTag bool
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
	if len(options.Stampings) == 0 {
		options.Stampings = make([]Stamping, len(options.Channels))
	}
	a := &Assembler{
		tags: make([]tag, len(options.Channels)), intervalMs: max(options.Interval.Milliseconds(), 1),
		deadlineMs:   Never,
		resolutionMs: schema.MaxTimeResolution.Milliseconds(), needsReads: options.NeedsReads,
		evidence:  evidence{intervalMs: options.ConfirmInterval.Milliseconds()},
		heartbeat: heartbeat{channel: options.HeartbeatChannel, timeoutMs: options.HeartbeatTimeout.Milliseconds()},
	}
	for index := range options.Channels {
		a.resolutionMs = min(a.resolutionMs, options.Channels[index].TimeResolution.Milliseconds())
		a.tags[index].Stamping = &options.Stampings[index]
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

// RevokeReads undoes each ConfirmValue of a channel so far.
func (a *Assembler) RevokeReads(channel int) { a.tags[channel].readMs = 0 }

// Suspend stops holding a channel's value, or that of a pending change, until its next change.
func (a *Assembler) Suspend(channel int) {
	a.tags[channel].isSuperseded, a.tags[channel].initial = true, nil
}

// Hold takes a value that the source has had since an unknown time before change.TimeMs. It becomes a sample like any
// held value, after the channel's pending changes.
func (a *Assembler) Hold(change Change) {
	t := &a.tags[change.Channel]
	if len(t.queue) > 0 {
		t.initial, t.isSuperseded = &change, true
		return
	}
	t.initial, t.isSuperseded = nil, false
	t.held, t.changedMs, t.phaseMs, t.unobservedMs = change.getValue(), change.TimeMs, change.TimeMs, change.TimeMs-1
	if a.heartbeat.addChange(&change); a.scanMs == 0 {
		a.scanMs = change.TimeMs - a.intervalMs
		a.scanEndMs = a.scanMs
	}
}

// Add takes a change that arrived at nowMs. The changes of one channel keep their order, whatever their timestamps.
func (a *Assembler) Add(nowMs int64, change Change) {
	t := &a.tags[change.Channel]
	t.arrivalMs, t.initial = nowMs, nil
	a.heartbeat.addChange(&change)
	// A sampled tag that has a new timestamp and its old value may have had another value in between.
	if a.decideMode(t, &change) && t.samplingMs > 0 || t.isSuperseded {
		change.UncertaintyMs, t.isSuperseded = Never, false
	}
	a.observeLateness(t, &change)
	if len(t.queue) == 0 && change.TimeMs <= t.repeatedMs {
		a.addLateChange(t, &change)
	} else {
		t.queue = append(t.queue, pendingChange{change, nowMs})
	}
}

// NextScan returns the next scan that is complete, or nil. The scan is valid until the next call.
func (a *Assembler) NextScan(nowMs int64) *Scan {
	a.deadlineMs, a.samples = Never, a.samples[:0]
	if nowMs != Never {
		a.nowMs = nowMs
	}
	for len(a.samples) == 0 {
		if a.scan.IsLate = a.takeLateSamples(); !a.scan.IsLate && !a.assembleScan(nowMs) {
			return nil
		}
	}
	return a.buildScan()
}

// GetDeadlineMs returns when NextScan has a scan without further input. It is valid after NextScan has returned nil.
func (a *Assembler) GetDeadlineMs() int64 { return a.deadlineMs }

// HasPendingChange reports whether a change that has arrived by nowMs is in no scan yet.
func (a *Assembler) HasPendingChange(nowMs int64) bool {
	g, _ := a.findEarliestChange()
	return g.arrivalMs <= nowMs
}

func (a *Assembler) buildScan() *Scan {
	sortSamples(a.samples)
	a.scan.Reset(len(a.tags))
	var qualities []schema.Quality
	var values []schema.Value
	for index, s := range a.samples {
		if index == 0 || s.timeMs != a.samples[index-1].timeMs || qualities[s.channel] != schema.Absent {
			qualities, values = a.scan.AppendRow(s.timeMs)
		}
		qualities[s.channel], values[s.channel] = s.Quality, s.Value
	}
	return &a.scan
}
