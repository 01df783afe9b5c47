package session

import (
	"sort"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

const (
	// cyclicScore is the computedInput.regularity from which an input is expected once per period. An irregular spacing
	// costs irregularPenalty, so that a pause does not end that, and random spacings do not reach it.
	cyclicScore, maxScore, irregularPenalty = 8, 16, 4
	// disorderFactor is the multiple of an input's lateness for which further samples are expected out of order.
	disorderFactor = 3
)

// timeSource says who has given a row its timestamp.
type timeSource uint8

const (
	// writeTime is the time of the write, so that no earlier sample can follow.
	writeTime timeSource = iota
	sampledTime
	callerTime
)

// queuedSample is an input's sample, or the result of a computed channel that another one reads.
type queuedSample struct {
	expression.Sample
	source timeSource
	// scanMs is TimeMs, or for a result the time of its newest input. spacingMs is the time since the previous sample.
	scanMs, spacingMs int64
	// writeNumber is equal for the samples that the writer has given as one scan.
	writeNumber uint64
	arrivedAt   time.Duration
	// disputeStartMs is the start of the range in which the channel's held samples are disputed, or 0.
	disputeStartMs int64
	// hiddenInputs holds the channels without which a result was evaluated.
	hiddenInputs []int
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

// findSample returns the newest sample up to timeMs.
func (q *sampleQueue) findSample(timeMs int64) *queuedSample {
	count := sort.Search(len(q.pending), func(index int) bool { return q.pending[index].scanMs > timeMs })
	if count == 0 {
		return &q.current
	}
	return &q.pending[count-1]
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

// computedInput is a measured channel of one output, and what its samples so far say about the next.
type computedInput struct {
	sampleQueue
	// intervalMs is the channel's Interval. timeout limits the wait for a sample that is due.
	intervalMs int64
	timeout    time.Duration
	// periodMs is the usual spacing of its samples, and regularity a score of how many have had it.
	periodMs   int64
	regularity int
	// latenessMs is how far it was behind or ahead of another input, which applies to the scans before disorderEndMs.
	latenessMs, disorderEndMs int64
	// arrivedAt is that of its newest sample. isBatched means that this came much sooner than its spacing.
	arrivedAt time.Duration
	isBatched bool
	// hasBeenLate means that a sample has arrived after a later one of another input.
	hasBeenLate bool
	// presence has a bit for each of the last scans, with the latest lowest, that says whether it had a sample in it.
	presence uint8
	// hasSample means that it has had one under this channel list, and isMissing that a wait for the next has expired.
	hasSample, isMissing bool
	// isMember means that its first pending sample belongs to the scan that is being formed, and isAwaited that one may
	// still come for it.
	isMember, isAwaited bool
	// isHidden means that the present evaluation must not use its newest sample, which a later one may supersede.
	isHidden bool
}

func (i *computedInput) observeSpacing(spacingMs int64) {
	if errorMs := spacingMs - i.periodMs; 3*max(errorMs, -errorMs) <= i.periodMs {
		i.regularity, i.periodMs = min(i.regularity+1, maxScore), i.periodMs+errorMs/4
	} else if i.regularity -= irregularPenalty; i.regularity <= 0 {
		i.regularity, i.periodMs = 0, spacingMs
	}
}

// observeDisorder takes the lateness of a sample, of this input or another, behind the one at newestMs.
func (i *computedInput) observeDisorder(newestMs, latenessMs int64) {
	latenessMs = min(latenessMs, i.timeout.Milliseconds())
	if endMs := newestMs + disorderFactor*latenessMs; endMs > i.disorderEndMs {
		i.latenessMs, i.disorderEndMs = latenessMs, endMs
	}
}

func (i *computedInput) wasInBothScans() bool { return i.presence&3 == 3 }

// isExpectedAt reports whether the scan at timeMs should have a sample too. One within its Interval need not.
func (i *computedInput) isExpectedAt(timeMs int64) bool {
	return i.wasInBothScans() && 4*(timeMs-i.current.TimeMs) >= 3*i.intervalMs
}

// isCyclicAt reports whether a sample is expected in each period. A channel that is much faster than its Interval may
// report by exception, and is cyclic only while it comes in batches.
func (i *computedInput) isCyclicAt(timeMs int64) bool {
	return i.regularity >= cyclicScore && 2*i.periodMs >= i.intervalMs || i.regularity > 0 && timeMs < i.disorderEndMs
}
