package session

import (
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

// timeSource says who has given a row its timestamp.
type timeSource uint8

const (
	// writeTime is the time of the write, so that no earlier sample can follow.
	writeTime timeSource = iota
	// orderedTime is a sampledTime of a writer that gives the rows of all channels in order of time.
	orderedTime
	sampledTime
	callerTime
)

// queuedSample is an input's sample, or the result of a computed channel that another one reads.
type queuedSample struct {
	expression.Sample
	source timeSource
	// isRegular means that spacingMs is within a third of the previous sample's. isRestored means that an earlier start
	// has written the sample, and isRepeated that it is from computedChannels.repeated.
	isRegular, isRestored, isRepeated bool
	// isOutdated means that the source may have had a later sample, which it has not written.
	isOutdated bool
	// scanMs is TimeMs, or for a result the time of its newest input. spacingMs is the time since the previous sample,
	// and delayMs the age at arrivedAt.
	scanMs, spacingMs, delayMs int64
	// minSpacingMs is that of its input, or math.MaxInt64.
	minSpacingMs int64
	// writeNumber is equal for the samples that the writer has given as one scan.
	writeNumber uint64
	arrivedAt   time.Duration
	// disputeStartMs is the start of the range in which the channel's held samples are disputed, or 0.
	disputeStartMs int64
	// unsettledInputs holds the channels that were held or missing in the evaluation of a result.
	unsettledInputs []int
}

// sampleQueue follows one channel for one output. current is the newest sample that its results have reached.
type sampleQueue struct {
	channel int
	current queuedSample
	pending []queuedSample
}

// advance makes the first pending sample current. A queue of one sample keeps its storage.
func (q *sampleQueue) advance() {
	if q.current = q.pending[0]; len(q.pending) == 1 {
		q.pending = q.pending[:0]
	} else {
		q.pending = q.pending[1:]
	}
}

func (q *sampleQueue) countPending(endMs int64) int {
	return sort.Search(len(q.pending), func(index int) bool { return q.pending[index].scanMs > endMs })
}

// findSample returns the newest sample up to timeMs.
func (q *sampleQueue) findSample(timeMs int64) *queuedSample {
	if count := q.countPending(timeMs); count > 0 {
		return &q.pending[count-1]
	}
	return &q.current
}

// discardHeldResults follows an input's change at startMs that the results in q have not seen.
func (q *sampleQueue) discardHeldResults(startMs int64) {
	index := q.countPending(startMs - 1)
	for later := index; later < len(q.pending); later++ {
		if q.pending[later].Quality == schema.Held {
			q.pending[later].Quality = schema.NoData
		}
	}
	if q.current.scanMs < startMs {
		missing := queuedSample{Sample: expression.Sample{TimeMs: startMs}, source: callerTime, scanMs: startMs}
		missing.Quality = schema.NoData
		q.pending = slices.Insert(q.pending, index, missing)
	} else if q.current.Quality == schema.Held {
		q.current.Quality = schema.NoData
	}
}

// shiftTimes follows a step of the timeline.
func (q *sampleQueue) shiftTimes(stepMs int64) {
	q.current.shiftTime(stepMs)
	for index := range q.pending {
		q.pending[index].shiftTime(stepMs)
	}
}

func (s *queuedSample) shiftTime(stepMs int64) {
	if s.source != callerTime && s.Quality != schema.Absent {
		s.TimeMs, s.scanMs = s.TimeMs+stepMs, s.scanMs+stepMs
		if s.disputeStartMs != 0 {
			s.disputeStartMs += stepMs
		}
	}
}

// computedInput is a measured channel of one output.
type computedInput struct {
	sampleQueue
	// intervalMs is the channel's Interval, and spacingMs that of its newest sample.
	intervalMs, spacingMs int64
	// minSpacingMs is the least recent spacing, or 0. For an input that reports changes, it tends to the source's scan.
	// isSteady means that the last two spacings were within an eighth of each other.
	minSpacingMs int64
	isSteady     bool
	// timeout limits the wait for an input that is in lockstep or late. It counts as late until lateUntil, and as
	// arriving behind later samples of other inputs until disorderedUntil.
	timeout, lateUntil, disorderedUntil time.Duration
	// withheldUntil is Never while the source has a sample that it cannot write yet, and then the end of its wait.
	withheldUntil time.Duration
	// presence has a bit for each of the last scans, with the latest lowest, that says whether it had a sample in it.
	presence uint8
	// isSkipped means that a result has been decided without its next sample while it was in lockstep, and isMissing
	// that the timeout for that sample has expired.
	isSkipped, isMissing bool
	// isMember means that its first pending sample belongs to the scan that is being formed, and isAwaited that the
	// scan waits for one.
	isMember, isAwaited bool
	// maxQuality is Good if its sample in the present evaluation is final, Held if a late one can supersede it, and
	// NoData if it must not be used.
	maxQuality schema.Quality
}

// observeSpacing takes that of the next sample. Three steady ones show a cyclic input, whose shorter spacings were
// those of extra samples.
func (i *computedInput) observeSpacing(spacingMs int64) {
	wasSteady := i.isSteady
	i.isSteady, i.spacingMs = 8*getMagnitude(spacingMs-i.spacingMs) <= i.spacingMs, spacingMs
	switch {
	case spacingMs < minScanMs:
	case i.minSpacingMs == 0 || wasSteady && i.isSteady:
		i.minSpacingMs = spacingMs
	default:
		i.minSpacingMs = min(spacingMs, i.minSpacingMs+i.minSpacingMs/spacingRelaxationCount+1)
	}
}

// isSettledAt reports whether no sample up to the end of scan can still arrive.
func (i *computedInput) isSettledAt(scan *inputScan) bool {
	return len(i.pending) > 0 || i.current.Quality != schema.Absent && i.current.TimeMs >= scan.timeMs ||
		i.isOrderedWith(scan)
}

// mayRepeatWithin reports whether a member of scan can still deliver a second sample up to the end of it. Inputs that
// were together in each of the last 8 scans are taken to have one per scan.
func (i *computedInput) mayRepeatWithin(scan *inputScan) bool {
	sample := &i.pending[0]
	return len(i.pending) == 1 && scan.timeMs-sample.TimeMs > maxJitterMs && sample.writeNumber != scan.writeNumber &&
		sample.source > orderedTime && i.presence&scan.presence != math.MaxUint8
}

// isOrderedWith reports whether the input has the same writer as scan, which gives its rows in order of time.
func (i *computedInput) isOrderedWith(scan *inputScan) bool {
	return scan.first.source <= orderedTime && i.current.source <= orderedTime
}

// isHeldBySource reports whether the source repeats the input's value, and disputes that itself after a late change.
func (i *computedInput) isHeldBySource(scan *inputScan) bool {
	return i.current.Quality == schema.Held && scan.first.source != callerTime
}

func (i *computedInput) wasInBothScans() bool { return i.presence&3 == 3 }

// isExpectedAt reports whether the scan at timeMs should have a sample too. One within its Interval need not.
func (i *computedInput) isExpectedAt(timeMs int64) bool {
	return i.wasInBothScans() && 4*(timeMs-i.current.TimeMs) >= 3*i.intervalMs
}

// isInLockstep reports whether the input is expected at timeMs, and was in each of the last 8 of scanCount scans.
func (i *computedInput) isInLockstep(timeMs int64, scanCount int) bool {
	return i.isSkipped || i.isExpectedAt(timeMs) && bits.OnesCount8(i.presence) == min(scanCount, 8)
}

// precedesDowntime reports whether an earlier start has written current, and samples between it and scan can be lost.
func (i *computedInput) precedesDowntime(scan *inputScan) bool {
	if i.current.isRepeated && i.current.Quality == schema.Held {
		return scan.timeMs >= i.current.TimeMs+i.intervalMs
	}
	return i.current.isRestored && !scan.first.isRestored && (len(i.pending) == 0 || !i.pending[0].isRestored)
}

// limitQuality returns sample with no better quality than maxQuality.
func limitQuality(sample expression.Sample, maxQuality schema.Quality) expression.Sample {
	if maxQuality == schema.NoData || maxQuality == schema.Held && sample.Quality == schema.Good {
		sample.Quality = maxQuality
	}
	return sample
}
