package session

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

const (
	// splitScanTimeout is how long a result waits for further writes with its timestamp.
	splitScanTimeout = 250 * time.Millisecond
	// maxScanSpreadMs limits the difference between two timestamps of one scan, unless one write has both.
	maxScanSpreadMs = 250
	// maxSpacingRatio is the multiple of the last spacing beyond which a source has skipped more than one scan.
	maxSpacingRatio = 2.5
)

// computedOutput forms the scans of one computed channel from its inputs' timestamps, in whatever order the inputs
// arrive. journal/decisions/computed-channels.md explains the rules.
type computedOutput struct {
	*expression.Output
	inputs  []computedInput
	sources []sampleQueue
	// sourceInputs holds the Output.Inputs of each of sources.
	sourceInputs [][]int
	// readers holds the element of each other output's sources that takes the results.
	readers    []*sampleQueue
	staleAfter time.Duration
	// pendingCount counts the pending samples of inputs. writeNumber is that of the next one.
	pendingCount int
	writeNumber  uint64
	// newestInput has the newest sample so far, at newestMs.
	newestInput int
	newestMs    int64
	// decidedMs is the time of the newest sample with which the result is true without any awaited input.
	decidedMs int64
	// last describes the latest scan, with the time of its newest input, and scanSpacingMs is the time before that.
	last          queuedSample
	scanSpacingMs int64
	// late is the earliest arrival of a sample that precedes last and that no result has seen, or nil.
	late *queuedSample
	// startedAt is the arrival of the first sample, and deadline the end of the present wait. Either can be Never.
	startedAt, deadline time.Duration
}

// inputScan is the next scan of an output. It has no member if it repeats the last one with late samples.
type inputScan struct {
	// first is its earliest sample, and timeMs the time of its newest.
	first  queuedSample
	timeMs int64
	// toleranceMs is half the period of first's input, or 0 if that has none.
	toleranceMs int64
	// nextMs is the earliest pending sample after it, or math.MaxInt64.
	nextMs int64
}

// addSample takes the next sample of the input at position.
func (o *computedOutput) addSample(position int, sample queuedSample) {
	input := &o.inputs[position]
	if sample.spacingMs > 0 {
		input.observeSpacing(sample.spacingMs)
	}
	input.isBatched = 2*(sample.arrivedAt-input.arrivedAt).Milliseconds() < sample.spacingMs
	input.arrivedAt = sample.arrivedAt
	// The first sample of a slow channel is usually old.
	if latenessMs := o.newestMs - sample.TimeMs; latenessMs <= 0 {
		o.newestInput, o.newestMs = position, sample.TimeMs
	} else if sample.disputeStartMs == 0 && (sample.spacingMs > 0 || input.intervalMs == 0) {
		input.hasBeenLate = true
		input.observeDisorder(o.newestMs, latenessMs)
		o.inputs[o.newestInput].observeDisorder(o.newestMs, latenessMs)
	}
	o.startedAt = min(o.startedAt, sample.arrivedAt)
	sample.scanMs = sample.TimeMs
	sample.writeNumber, input.hasSample, input.isMissing = o.writeNumber, true, false
	input.pending, o.pendingCount = append(input.pending, sample), o.pendingCount+1
}

// takeLateSamples makes the samples current that the last scan would have had.
func (o *computedOutput) takeLateSamples() {
	for position := range o.inputs {
		for input := &o.inputs[position]; len(input.pending) > 0 && input.pending[0].TimeMs <= o.last.TimeMs; {
			o.takeSample(input)
			if o.late == nil {
				o.late = new(input.current)
			}
			if input.current.TimeMs > o.last.TimeMs-o.scanSpacingMs {
				input.presence |= 1
			}
		}
	}
}

func (o *computedOutput) takeSample(input *computedInput) {
	input.advance()
	if o.pendingCount--; input.current.disputeStartMs != 0 &&
		(o.last.disputeStartMs == 0 || input.current.disputeStartMs < o.last.disputeStartMs) {
		o.last.disputeStartMs = input.current.disputeStartMs
	}
}

// findScan marks the members of the next scan. It needs a late or a pending sample.
func (o *computedOutput) findScan() inputScan {
	var earliest *computedInput
	for position := range o.inputs {
		input := &o.inputs[position]
		if input.isMember = false; len(input.pending) > 0 &&
			(earliest == nil || input.pending[0].TimeMs < earliest.pending[0].TimeMs) {
			earliest = input
		}
	}
	scan := inputScan{nextMs: math.MaxInt64}
	if o.late != nil {
		scan.first, scan.timeMs = *o.late, o.last.TimeMs
	} else if scan.first = earliest.pending[0]; earliest.regularity > 0 {
		scan.toleranceMs = earliest.periodMs / 2
	}
	for position := range o.inputs {
		input := &o.inputs[position]
		next := input.pending
		if input.isMember = o.late == nil && len(next) > 0 && o.isInScan(input, &scan); input.isMember {
			scan.timeMs, next = max(scan.timeMs, next[0].TimeMs), next[1:]
		}
		if len(next) > 0 {
			scan.nextMs = min(scan.nextMs, next[0].TimeMs)
		}
	}
	return scan
}

// isInScan reports whether the first pending sample of input belongs to the scan that has begun with scan.first.
func (o *computedOutput) isInScan(input *computedInput, scan *inputScan) bool {
	distanceMs := input.pending[0].TimeMs - scan.first.TimeMs
	return distanceMs == 0 || input.pending[0].writeNumber == scan.first.writeNumber ||
		input.wasInBothScans() && distanceMs < min(o.scanSpacingMs/2, maxScanSpreadMs) ||
		input.regularity > 0 && distanceMs < min(scan.toleranceMs, input.periodMs/2, maxScanSpreadMs)
}

// isDue reports whether periodMs puts the next sample of input, which has no pending one, in scan or before it.
func (scan *inputScan) isDue(input *computedInput, periodMs int64) bool {
	return input.current.TimeMs+periodMs <= scan.timeMs+min(scan.toleranceMs, periodMs/2, maxScanSpreadMs)
}

// isOverdue reports whether input must have a further sample for scan. Its Interval shows that only if it has been
// late before, because a source can omit an unchanged value.
func (scan *inputScan) isOverdue(input *computedInput) bool {
	return input.isCyclicAt(scan.timeMs) && scan.isDue(input, input.periodMs) ||
		input.hasBeenLate && scan.isDueByInterval(input)
}

// isDueByInterval is false with the device's own timestamps, where an Interval can be an allowance for held values.
func (scan *inputScan) isDueByInterval(input *computedInput) bool {
	return input.intervalMs > 0 && scan.first.source == callerTime && scan.isDue(input, input.intervalMs)
}

// findDeadline returns until when scan waits for input, or 0. isRequired means that the input has no data after that,
// instead of its newest sample. splitsScans means that the writer gives one timestamp in separate writes.
func (o *computedOutput) findDeadline(
	input *computedInput, scan *inputScan, splitsScans bool,
) (deadline time.Duration, isRequired bool) {
	arrivedAt, isCallerTime := scan.first.arrivedAt, scan.first.source == callerTime
	switch current := &input.current; {
	// A later change of a held value disputes its results.
	case len(input.pending) > 0 || input.isMissing || scan.first.source == writeTime ||
		current.Quality == schema.Held && !isCallerTime,
		current.Quality != schema.Absent && current.TimeMs >= scan.timeMs:
	case !input.hasSample && !isCallerTime:
	case !input.hasSample && current.Quality != schema.Absent && input.intervalMs == 0:
		return o.startedAt + input.timeout, false
	case !input.hasSample:
		return o.startedAt + min(o.staleAfter/2, schema.DefaultLagLimits()[schema.Low]), false
	case scan.isOverdue(input):
		return arrivedAt + input.timeout, true
	case input.isCyclicAt(scan.timeMs):
	case scan.isDueByInterval(input):
		dueAt := input.arrivedAt + time.Duration(input.intervalMs)*time.Millisecond
		return min(arrivedAt, dueAt) + o.staleAfter/2, false
	case input.isBatched && input.regularity >= cyclicScore && scan.isDue(input, input.periodMs): // It may also rest.
		return min(arrivedAt+o.staleAfter/4, input.arrivedAt+input.timeout), false
	case scan.timeMs < input.disorderEndMs:
		lateness := time.Duration(input.latenessMs) * time.Millisecond
		return arrivedAt + min(2*lateness+splitScanTimeout, o.staleAfter/2), false
	case scan.nextMs != math.MaxInt64: // The writer has finished the scan.
	case o.late != nil:
		if current.arrivedAt >= arrivedAt { // It can be the first of a batch.
			return arrivedAt + splitScanTimeout, false
		}
	case isCallerTime && (splitsScans || input.wasInBothScans() ||
		input.regularity > 0 && scan.isDue(input, input.periodMs) &&
			2*(scan.timeMs-current.TimeMs) < 3*input.periodMs):
		return arrivedAt + splitScanTimeout, input.isExpectedAt(scan.timeMs)
	}
	return 0, false
}

// mustWait reports whether scan needs a sample that may still come after now, and sets o.deadline if so. It uses view.
func (o *computedOutput) mustWait(now time.Duration, scan *inputScan, splitsScans bool, view *sampleView) bool {
	if o.last.disputeStartMs != 0 || scan.first.disputeStartMs != 0 { // The result is the dispute, whatever arrives.
		return false
	}
	var deadline time.Duration
	var awaitsLateInput bool
	for position := range o.inputs {
		input := &o.inputs[position]
		inputDeadline, isRequired := o.findDeadline(input, scan, splitsScans)
		input.isAwaited, deadline = inputDeadline > now, max(deadline, inputDeadline)
		awaitsLateInput = awaitsLateInput || input.isAwaited && input.hasBeenLate
		input.isMissing = input.isMissing || isRequired && !input.isAwaited && scan.isOverdue(input)
	}
	if deadline <= now || o.evaluateWithoutAwaited(scan.timeMs, view).Quality.IsGood() {
		return false
	}
	// A true condition must not go stale behind earlier results whose input may have stopped. An input that has been
	// late before is expected to come, and its results can raise an alarm themselves.
	if o.IsWhole && o.newestMs > o.decidedMs {
		if newest := o.evaluateWithoutAwaited(o.newestMs, view); newest.Quality.IsGood() && newest.Value != 0 {
			o.decidedMs = o.newestMs
		}
	}
	if scan.timeMs <= o.decidedMs && !awaitsLateInput {
		deadline = min(deadline, scan.first.arrivedAt+o.staleAfter/2)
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
		input.isHidden = input.isAwaited || input.isMissing
		if (*view)[input.channel] = input.findSample(timeMs).Sample; input.isHidden {
			(*view)[input.channel].Quality = schema.NoData
		}
	}
	for position := range o.sources {
		(*view)[o.sources[position].channel] = o.sources[position].findSample(timeMs).Sample
	}
	o.hideSources(timeMs, *view)
	return o.Evaluate(view, timeMs)
}

// hideSources gives no data to each source whose result precedes startMs and rests on a hidden input.
func (o *computedOutput) hideSources(startMs int64, view sampleView) {
	for position := range o.sources {
		source := &o.sources[position]
		needsHiddenInput := func(channel int) bool {
			index, _ := slices.BinarySearch(o.Inputs, channel)
			return o.inputs[index].isHidden && !slices.Contains(source.findSample(startMs).hiddenInputs, channel)
		}
		if sample := &view[source.channel]; sample.TimeMs < startMs &&
			slices.ContainsFunc(o.sourceInputs[position], needsHiddenInput) {
			sample.QualifiedValue = schema.QualifiedValue{Quality: schema.NoData}
		}
	}
}

// takeScan advances to scan, and puts its samples in view, which is indexed by channel.
func (o *computedOutput) takeScan(scan *inputScan, splitsScans bool, view sampleView) {
	for position := range o.inputs {
		input := &o.inputs[position]
		_, isRequired := o.findDeadline(input, scan, splitsScans)
		isInterrupted := isRequired || !input.isMember && o.late == nil && o.isInterrupted(input, scan)
		if o.late == nil {
			input.presence <<= 1
		}
		if input.isMember {
			o.takeSample(input)
			input.presence |= 1
		}
		input.isHidden = isInterrupted || input.isMissing
		if view[input.channel] = input.current.Sample; input.isHidden || input.current.TimeMs > scan.timeMs {
			view[input.channel].QualifiedValue = schema.QualifiedValue{Quality: schema.NoData}
		} else if input.current.TimeMs == scan.timeMs {
			o.last.source = input.current.source
		}
	}
	for position := range o.sources {
		source := &o.sources[position]
		for len(source.pending) > 0 && source.pending[0].scanMs <= scan.timeMs {
			source.advance()
		}
		view[source.channel] = source.current.Sample
	}
	o.hideSources(scan.first.TimeMs, view)
	if o.late == nil && o.last.TimeMs != 0 {
		o.scanSpacingMs = scan.timeMs - o.last.TimeMs
	}
	o.last.TimeMs, o.last.Quality, o.late = scan.timeMs, schema.Good, nil
}

// isInterrupted reports whether input, which was in both previous scans, misses scan beside a pause of the source.
func (o *computedOutput) isInterrupted(input *computedInput, scan *inputScan) bool {
	exceeds := func(durationMs, spacingMs int64) bool {
		return float64(durationMs) > maxSpacingRatio*float64(spacingMs)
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
		o.forgetNewestTime()
	}
}

// forgetNewestTime makes no later sample count as late.
func (o *computedOutput) forgetNewestTime() {
	o.newestMs, o.decidedMs = 0, 0
	for position := range o.inputs {
		o.inputs[position].disorderEndMs = 0
	}
}

// sampleView is the expression.Scan of one evaluation.
type sampleView []expression.Sample

func (v *sampleView) GetSample(channel int) expression.Sample { return (*v)[channel] }
