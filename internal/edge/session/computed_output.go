package session

import (
	"cmp"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

const (
	// splitScanTimeout is the shortest wait for an input that is not settled, and maxInputWait the longest, unless the
	// input is in lockstep or late, or the scan is stale already.
	splitScanTimeout, maxInputWait = 250 * time.Millisecond, 2 * time.Second
	// transitTime is the part of a result's stale limit that a wait leaves to the link, its batching and the commit.
	transitTime = time.Second
	// maxScanSpreadMs limits the difference between two timestamps of one scan, unless one write has both.
	maxScanSpreadMs = 250
	// maxJitterMs is the difference up to which two such timestamps are taken not to be those of two scans.
	maxJitterMs = 25
	// maxSpacingRatio is the multiple of the last spacing beyond which a source has skipped more than one scan.
	maxSpacingRatio = 2.5
	// maxRowDistanceMs is how far apart a writer of orderedTime can have the rows of one slow poll, without a pause.
	maxRowDistanceMs = 1000
	// spacingRelaxationCount is about the number of samples after which a short spacing no longer counts.
	spacingRelaxationCount = 64
	// minScanMs is the spacing below which two samples are a burst, which says nothing about the source's scan.
	minScanMs = 10
)

// computedOutput forms the scans of one computed channel from its inputs' timestamps, in whatever order the inputs
// arrive. A result is Good only if each input that it needs is settled, and otherwise at most Held. The waits only
// decide how often that happens. See journal/decisions/computed-channels.md.
type computedOutput struct {
	*expression.Output
	inputs  []computedInput
	sources []sampleQueue
	// sourceInputs holds the Output.Inputs of each of sources.
	sourceInputs [][]int
	// readers holds the element of each other output's sources that takes the results.
	readers []*sampleQueue
	// minStaleAfter is the least staleAfter of the output and its readers. wait is the regular one of the latest scan,
	// and slack the time after its arrival at which the previous result has only transitTime left.
	staleAfter, minStaleAfter, wait, slack time.Duration
	// pendingCount counts the pending samples of inputs. writeNumber is that of the next one.
	pendingCount int
	writeNumber  uint64
	// newestMs is the time of the newest sample so far, which arrived at newestAt.
	newestMs int64
	newestAt time.Duration
	// newestWriteNumber is that sample's writeNumber. splitsScans means that two writes have had the same timestamp.
	newestWriteNumber uint64
	splitsScans       bool
	// decidedMs is the time of the newest sample with which the result is true without any awaited input.
	decidedMs int64
	// last describes the latest scan, with the time of its newest input, and scanSpacingMs is the time before that.
	// scanSpreadMs is the time between its first and its newest input.
	last                        queuedSample
	scanSpacingMs, scanSpreadMs int64
	scanCount                   int
	spread                      steadySpread
	// heldMs is the time of the newest held result, also of an earlier start. Each new result follows floorMs.
	heldMs, floorMs int64
	hasResult       bool
	// late is the earliest arrival of a sample that precedes last and that no result has seen, or nil.
	late *queuedSample
	// deadline is the end of the present wait, or Never.
	deadline time.Duration
}

// inputScan is the next scan of an output. It has no member if it repeats the last one with late samples.
type inputScan struct {
	// first is its earliest sample, and timeMs the time of its newest.
	first  queuedSample
	timeMs int64
	// writeNumber is that of its newest sample, and presence that of this sample's input, unless that is first.
	writeNumber uint64
	presence    uint8
	// nextMs is the earliest pending sample after it, or math.MaxInt64.
	nextMs int64
}

// addSample takes the next sample of the input at position.
func (o *computedOutput) addSample(position int, sample queuedSample) {
	input := &o.inputs[position]
	if errorMs := sample.spacingMs - input.spacingMs; sample.spacingMs > 0 {
		sample.isRegular = input.spacingMs == 0 || 3*max(errorMs, -errorMs) <= input.spacingMs
		input.observeSpacing(sample.spacingMs)
	}
	sample.minSpacingMs = cmp.Or(input.minSpacingMs, math.MaxInt64)
	if sample.TimeMs > o.newestMs {
		o.newestMs, o.newestAt, o.newestWriteNumber = sample.TimeMs, sample.arrivedAt, o.writeNumber
	} else if sample.TimeMs == o.newestMs && o.writeNumber != o.newestWriteNumber && !sample.isRestored {
		o.splitsScans = true
	}
	latenessMs := o.newestMs - sample.TimeMs + (sample.arrivedAt - o.newestAt).Milliseconds()
	// The first sample of a slow channel is usually old.
	if sample.disputeStartMs == 0 && (sample.spacingMs > 0 || input.intervalMs == 0) {
		if latenessMs > o.wait.Milliseconds() {
			input.lateUntil = sample.arrivedAt + input.timeout
		}
		if sample.TimeMs < o.newestMs {
			input.disorderedUntil = sample.arrivedAt + input.timeout
		}
	}
	if input.withheldUntil != Never && sample.Quality != schema.Held { // The withheld samples have begun to arrive.
		input.withheldUntil = min(input.withheldUntil, sample.arrivedAt+splitScanTimeout)
	}
	sample.scanMs, sample.writeNumber, input.isSkipped, input.isMissing = sample.TimeMs, o.writeNumber, false, false
	input.pending, o.pendingCount = append(input.pending, sample), o.pendingCount+1
}

// takeLateSamples makes the samples current that the last scan would have had. A change disputes the held results
// since its time.
func (o *computedOutput) takeLateSamples() {
	for position := range o.inputs {
		for input := &o.inputs[position]; len(input.pending) > 0 && input.pending[0].TimeMs <= o.last.TimeMs; {
			previous := input.current.Sample
			if o.takeSample(input); o.late == nil {
				o.late = new(input.current)
			}
			sample := &input.current
			if sample.TimeMs > o.last.TimeMs-o.scanSpacingMs {
				input.presence |= 1
			}
			if sample.QualifiedValue == previous.QualifiedValue && !o.HasWindows() {
				continue
			}
			o.ResetHeldWindows(previous.TimeMs)
			for _, reader := range o.readers {
				reader.discardHeldResults(sample.TimeMs)
			}
			if sample.TimeMs <= o.heldMs {
				o.addDispute(sample.TimeMs)
				o.heldMs = sample.TimeMs - 1
			}
		}
	}
}

func (o *computedOutput) addDispute(startMs int64) {
	o.last.disputeStartMs = min(cmp.Or(o.last.disputeStartMs, startMs), startMs)
}

func (o *computedOutput) takeSample(input *computedInput) {
	input.advance()
	if o.pendingCount--; input.current.disputeStartMs != 0 {
		o.addDispute(input.current.disputeStartMs)
		o.ResetWindows()
	}
}

// findScan marks the members of the next scan. It needs a late or a pending sample.
func (o *computedOutput) findScan() inputScan {
	var earliest *computedInput
	repeatMs := int64(math.MaxInt64) // A scan ends before any input's second sample.
	for position := range o.inputs {
		input := &o.inputs[position]
		if input.isMember = false; len(input.pending) > 0 &&
			(earliest == nil || input.pending[0].TimeMs < earliest.pending[0].TimeMs) {
			earliest = input
		}
		if len(input.pending) > 1 {
			repeatMs = min(repeatMs, input.pending[1].TimeMs)
		}
	}
	scan := inputScan{nextMs: math.MaxInt64}
	if o.late != nil {
		scan.first, scan.timeMs = *o.late, o.last.TimeMs
		scan.first.TimeMs = scan.timeMs - o.scanSpreadMs
	} else {
		scan.first = earliest.pending[0]
		scan.timeMs, scan.writeNumber = scan.first.TimeMs, scan.first.writeNumber
		for position := range o.inputs {
			if input := &o.inputs[position]; len(input.pending) > 0 && input.pending[0].TimeMs > scan.timeMs &&
				input.pending[0].TimeMs < repeatMs && o.isInScan(input, &scan.first) {
				scan.timeMs, scan.writeNumber = input.pending[0].TimeMs, input.pending[0].writeNumber
				scan.presence = input.presence
			}
		}
	}
	for position := range o.inputs {
		input := &o.inputs[position]
		next := input.pending
		if input.isMember = len(next) > 0 && next[0].TimeMs <= scan.timeMs; input.isMember {
			next = next[1:]
		}
		if len(next) > 0 {
			scan.nextMs = min(scan.nextMs, next[0].TimeMs)
		}
	}
	return scan
}

// isInScan reports whether the first pending sample of input belongs to the scan that has begun with first.
func (o *computedOutput) isInScan(input *computedInput, first *queuedSample) bool {
	next := &input.pending[0]
	distanceMs := next.TimeMs - first.TimeMs
	return distanceMs == 0 || next.writeNumber == first.writeNumber || o.spread.covers(distanceMs) ||
		2*distanceMs < min(next.minSpacingMs, first.minSpacingMs) && o.mayBeInScan(input, first)
}

// mayBeInScan is isInScan for samples with different timestamps, whatever spacings their inputs have had before.
func (o *computedOutput) mayBeInScan(input *computedInput, first *queuedSample) bool {
	next := &input.pending[0]
	distanceMs := next.TimeMs - first.TimeMs
	return o.spread.covers(distanceMs) || distanceMs < maxScanSpreadMs &&
		(input.wasInBothScans() && distanceMs < o.scanSpacingMs/2 ||
			next.isRegular && first.isRegular && distanceMs < min(next.spacingMs, first.spacingMs)/2)
}

// findWait returns half the time from the arrival of scan until the previous result is stale, and the slack. A backlog,
// whose result is stale in any case, waits longer.
func (o *computedOutput) findWait(scan *inputScan) (wait, slack time.Duration) {
	ageMs := scan.first.delayMs
	if ageMs >= o.staleAfter.Milliseconds() {
		wait = min(o.staleAfter, schema.DefaultLagLimits()[schema.Low])
		return wait, wait
	} else if o.last.TimeMs != 0 {
		ageMs += min(max(scan.first.TimeMs-o.last.TimeMs, 0), o.staleAfter.Milliseconds())
	}
	age := time.Duration(ageMs) * time.Millisecond
	return max(min((o.staleAfter-age)/2, o.getMaxWait()), splitScanTimeout), max(o.minStaleAfter-transitTime-age, 0)
}

func (o *computedOutput) getMaxWait() time.Duration { return min(o.minStaleAfter/2, maxInputWait) }

// findDeadline returns until when scan waits for input, or 0.
func (o *computedOutput) findDeadline(input *computedInput, scan *inputScan) time.Duration {
	arrivedAt := scan.first.arrivedAt
	lateDeadline := min(input.lateUntil, arrivedAt+input.timeout)
	wait := o.wait
	switch {
	case input.isOrderedWith(scan) && scan.first.source == orderedTime && len(input.pending) == 0 &&
		input.isExpectedAt(scan.timeMs) && input.current.TimeMs < scan.timeMs && scan.nextMs == math.MaxInt64:
		return arrivedAt + splitScanTimeout // The rest of the scan can follow.
	case input.withheldUntil > arrivedAt && !input.isSettledAt(scan):
		return min(input.withheldUntil, arrivedAt+input.timeout)
	case input.isSettledAt(scan) || input.isMissing || input.isHeldBySource(scan):
		return 0
	case o.late != nil: // It can be the first of a batch.
		return arrivedAt + splitScanTimeout
	case input.isInLockstep(scan.timeMs, o.scanCount):
		return arrivedAt + input.timeout
	case input.current.Quality != schema.Absent &&
		input.current.TimeMs+input.intervalMs > scan.timeMs+o.wait.Milliseconds(): // No sample need come in time.
		if wait = 0; input.disorderedUntil > arrivedAt {
			wait = splitScanTimeout
		}
	case input.current.spacingMs > 0 && !input.current.isRegular && input.intervalMs == 0 &&
		input.disorderedUntil <= arrivedAt: // Nothing says when its next sample comes.
		wait = splitScanTimeout
	}
	if o.splitsScans || input.isExpectedAt(scan.timeMs) {
		return max(arrivedAt+max(min(wait, o.slack), splitScanTimeout), lateDeadline)
	}
	return max(arrivedAt+min(wait, o.slack), lateDeadline)
}

// mustWait reports whether scan needs a sample that may still come after now, and sets o.deadline if so. It uses view.
func (o *computedOutput) mustWait(now time.Duration, scan *inputScan, view *sampleView) bool {
	if o.last.disputeStartMs != 0 || scan.first.disputeStartMs != 0 { // The result is the dispute, whatever arrives.
		return false
	}
	if o.late == nil {
		o.wait, o.slack = o.findWait(scan)
	}
	var deadline time.Duration
	var awaitsLateInput bool
	for position := range o.inputs {
		input := &o.inputs[position]
		inputDeadline := o.findDeadline(input, scan)
		input.isAwaited, deadline = inputDeadline > now, max(deadline, inputDeadline)
		awaitsLateInput = awaitsLateInput || input.isAwaited && input.lateUntil > now
	}
	if deadline <= now || o.evaluateWithoutAwaited(scan.timeMs, view).Quality.IsGood() {
		return false
	}
	// A true condition must not go stale behind earlier results whose input may have stopped. An input that is
	// late is expected to come, and its results can raise an alarm themselves.
	if o.IsWhole && o.newestMs > o.decidedMs {
		if newest := o.evaluateWithoutAwaited(o.newestMs, view); newest.Quality.IsGood() && newest.Value != 0 {
			o.decidedMs = o.newestMs
		}
	}
	if scan.timeMs <= o.decidedMs && !awaitsLateInput {
		deadline = min(deadline, scan.first.arrivedAt+o.wait)
	}
	if deadline > now {
		o.deadline = deadline
	}
	return deadline > now
}

// evaluateWithoutAwaited returns the result at timeMs, which is good if it needs no awaited input, as an "or" with a
// true side does. It returns none for a rate or a mean, which would start over.
func (o *computedOutput) evaluateWithoutAwaited(timeMs int64, view *sampleView) schema.QualifiedValue {
	if o.HasWindows() {
		return schema.QualifiedValue{}
	}
	for position := range o.inputs {
		input := &o.inputs[position]
		sample := input.findSample(timeMs)
		if input.maxQuality = schema.Good; input.isAwaited || input.isMissing || input.current.TimeMs > timeMs ||
			sample.isOutdated {
			input.maxQuality = schema.NoData
		}
		(*view)[input.channel] = limitQuality(sample.Sample, input.maxQuality)
	}
	for position := range o.sources {
		source := &o.sources[position]
		sample := source.findSample(timeMs)
		if (*view)[source.channel] = sample.Sample; sample.scanMs > timeMs {
			(*view)[source.channel].Quality = schema.NoData
		}
	}
	o.limitSources(timeMs, *view)
	return o.Evaluate(view, timeMs)
}

// limitSources gives each source whose result precedes startMs the maxQuality of the inputs on which it rests.
func (o *computedOutput) limitSources(startMs int64, view sampleView) {
	for position := range o.sources {
		source := &o.sources[position]
		sample, result := &view[source.channel], source.findSample(startMs)
		if result.isOutdated && !result.isRepeated {
			sample.Quality = schema.NoData
		}
		for _, channel := range o.sourceInputs[position] {
			index, _ := slices.BinarySearch(o.Inputs, channel)
			if input := &o.inputs[index]; result.isRestored && sample.TimeMs < view[channel].TimeMs {
				sample.Quality = schema.NoData // It has not seen that sample.
			} else if sample.TimeMs < startMs &&
				(sample.Quality == schema.Held || !slices.Contains(result.unsettledInputs, channel)) {
				*sample = limitQuality(*sample, input.maxQuality)
			}
		}
	}
}

// findMaxQuality returns the computedInput.maxQuality of input in scan, whose waits have ended.
func (o *computedOutput) findMaxQuality(input *computedInput, scan *inputScan) schema.Quality {
	switch isSettled := input.isSettledAt(scan); {
	case input.isMember && input.mayRepeatWithin(scan):
		return schema.Held
	case input.isMember:
		return schema.Good
	case input.isMissing || input.current.TimeMs > scan.timeMs || input.precedesDowntime(scan),
		input.current.isOutdated && input.current.TimeMs < scan.first.TimeMs,
		o.late == nil && o.isInterrupted(input, scan), !isSettled && input.withheldUntil == Never:
		return schema.NoData
	case len(input.pending) > 0 && !input.isOrderedWith(scan) && o.mayBeInScan(input, &scan.first):
		return schema.Held // The result can pair two scans of the source.
	case isSettled && (len(input.pending) == 0 || input.pending[0].Quality != schema.Held):
		return schema.Good
	case !isSettled && o.late == nil && !input.isHeldBySource(scan) && input.isExpectedAt(scan.timeMs):
		return schema.NoData
	}
	return schema.Held
}

// takeScan advances to scan, and puts its samples in view, which is indexed by channel.
func (o *computedOutput) takeScan(scan *inputScan, view sampleView) {
	if o.late == nil || !o.hasResult {
		o.last.source = scan.first.source
	}
	for position := range o.inputs {
		input := &o.inputs[position]
		if o.late == nil && !input.isSettledAt(scan) && !input.isHeldBySource(scan) &&
			input.isInLockstep(scan.timeMs, o.scanCount) {
			input.isSkipped, input.isMissing = true, input.isMissing || !input.isAwaited
		}
		if input.maxQuality = o.findMaxQuality(input, scan); o.late == nil {
			input.presence <<= 1
		}
		if input.isMember {
			o.takeSample(input)
			input.presence |= 1
		}
		view[input.channel] = limitQuality(input.current.Sample, input.maxQuality)
		if input.current.TimeMs == scan.timeMs {
			o.last.source = input.current.source
		}
	}
	for position := range o.sources {
		source := &o.sources[position]
		for len(source.pending) > 0 && source.pending[0].scanMs <= scan.timeMs {
			source.advance()
		}
		if view[source.channel] = source.current.Sample; source.current.scanMs > scan.timeMs {
			view[source.channel].Quality = schema.NoData
		}
	}
	o.limitSources(scan.first.TimeMs, view)
	if o.late == nil {
		o.scanSpreadMs = scan.timeMs - scan.first.TimeMs
		o.spread.addScan(o.scanSpreadMs)
		if o.scanCount++; o.last.TimeMs != 0 {
			o.scanSpacingMs = scan.timeMs - o.last.TimeMs
		}
	}
	o.last.TimeMs, o.last.Quality, o.late = scan.timeMs, schema.Good, nil
}

// isInterrupted reports whether input, which was in both previous scans, misses scan beside a pause of the source.
func (o *computedOutput) isInterrupted(input *computedInput, scan *inputScan) bool {
	exceeds := func(durationMs, spacingMs int64) bool {
		return float64(durationMs) > maxSpacingRatio*float64(spacingMs) &&
			(durationMs > maxRowDistanceMs || scan.first.source != orderedTime)
	}
	return input.isExpectedAt(scan.timeMs) && (exceeds(scan.timeMs-input.current.TimeMs, input.current.spacingMs) ||
		scan.nextMs != math.MaxInt64 && exceeds(scan.nextMs-scan.timeMs, o.scanSpacingMs))
}

// hasPendingScan reports whether a result that another output needs at timeMs is yet to come.
func (o *computedOutput) hasPendingScan(timeMs int64) bool {
	for position := range o.inputs {
		if pending := o.inputs[position].pending; len(pending) > 0 && pending[0].TimeMs <= timeMs {
			return true
		}
	}
	return o.late != nil
}

// shiftTimes follows a step of the timeline.
func (o *computedOutput) shiftTimes(stepMs int64) {
	for position := range o.inputs {
		o.inputs[position].shiftTimes(stepMs)
	}
	for position := range o.sources {
		o.sources[position].shiftTimes(stepMs)
	}
	if o.last.shiftTime(stepMs); o.last.source != callerTime {
		if o.newestMs, o.decidedMs = 0, 0; o.hasResult && o.heldMs != 0 {
			o.heldMs += stepMs
		}
	}
}

// forgetNewestTime makes no later sample count as late.
func (o *computedOutput) forgetNewestTime() {
	o.newestMs, o.decidedMs, o.heldMs, o.floorMs = 0, 0, 0, 0
}

// sampleView is the expression.Scan of one evaluation.
type sampleView []expression.Sample

func (v *sampleView) GetSample(channel int) expression.Sample { return (*v)[channel] }
