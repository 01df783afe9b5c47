package session

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

// maxPendingSampleCount limits the samples that wait for another input, in all outputs together, to about 100 MiB.
const maxPendingSampleCount = 1 << 20

// withheldWriteDelay covers the time for which a source assembles the scan of a sample that it has withheld.
const withheldWriteDelay = time.Second

// computedChannels writes the channels that have an expression. Each gets one sample per scan that samples any of its
// inputs, at the time of the newest.
type computedChannels struct {
	program *expression.Program
	// outputs has an element per output of program. inputs holds the indexes of all their inputs, ascending.
	outputs []computedOutput
	inputs  []int
	// rowIndex is that of the present row in its scan. isAwaited tells, by row and then by output, whether a later
	// row of the scan has an input.
	rowIndex  int
	isAwaited []bool
	// A writer's row has minWidth to maxWidth samples, so that it stays valid when computed channels at the end of
	// the list come and go.
	minWidth, maxWidth int
	// repeated holds, by channel, the newest sample that was skipped because an earlier session has it, or the
	// result of such samples. It also holds those of restoreSlowInputs.
	repeated []expression.Sample
	// The other fields are reused.
	view      sampleView
	results   []computedResult
	resultRow *spool.Row
}

type computedResult struct {
	expression.Sample
	channel      int
	isCallerTime bool
}

// setComputedChannels follows each change of the channel list.
func (s *Sender) setComputedChannels() {
	channels, previous := s.spool.Schema().Channels, s.computed
	program, err := expression.Compile(channels)
	if s.reportError(err); err != nil {
		program = &expression.Program{}
	} else if previous.program != nil {
		for _, channel := range program.InheritWindows(previous.program) {
			s.getLatest(channel).validity = contradictedInput // Its readers must wait for a result of the new list.
		}
	}
	s.computed = computedChannels{
		program: program, outputs: newComputedOutputs(program, channels),
		minWidth: len(schema.TrimComputed(channels)), maxWidth: len(channels),
		repeated: make([]expression.Sample, len(channels)), view: make(sampleView, len(channels)),
		resultRow: spool.NewRow(s.spool.Schema()),
	}
	if s.computed.minWidth == previous.minWidth {
		s.computed.maxWidth = max(len(channels), previous.maxWidth)
	}
	heldMsByName := map[string]int64{}
	for position := range previous.outputs {
		heldMsByName[previous.outputs[position].GetName()] = previous.outputs[position].heldMs
	}
	for position, output := range program.Outputs {
		s.computed.inputs = append(s.computed.inputs, output.Inputs...)
		s.computed.outputs[position].heldMs = heldMsByName[output.GetName()]
	}
	slices.Sort(s.computed.inputs)
	s.computed.inputs = slices.Compact(s.computed.inputs)
}

func newComputedOutputs(program *expression.Program, channels []schema.Channel) []computedOutput {
	outputs, limits := make([]computedOutput, len(program.Outputs)), schema.DefaultLagLimits()
	for position, output := range program.Outputs {
		o := &outputs[position]
		*o = computedOutput{
			Output: output, staleAfter: channels[output.Channel].StaleAfter(limits),
			deadline: Never, sources: make([]sampleQueue, len(output.Sources)),
		}
		o.minStaleAfter = o.staleAfter
		o.wait = o.getMaxWait()
		for _, index := range output.Inputs {
			channel := &channels[index]
			o.inputs = append(o.inputs, computedInput{
				sampleQueue: sampleQueue{channel: index}, intervalMs: channel.Interval.Milliseconds(),
				timeout: min(channel.StaleAfter(limits), max(o.staleAfter, limits[channel.Priority])),
			})
		}
		for index, source := range output.Sources {
			o.sources[index].channel = outputs[source].Channel
			o.sourceInputs = append(o.sourceInputs, outputs[source].Inputs)
			outputs[source].readers = append(outputs[source].readers, &o.sources[index])
		}
	}
	for position := range slices.Backward(program.Outputs) {
		for _, source := range outputs[position].Sources {
			outputs[source].minStaleAfter = min(outputs[source].minStaleAfter, outputs[position].minStaleAfter)
		}
	}
	return outputs
}

func hasAnySample(qualities []schema.Quality, channels []int) bool {
	return slices.ContainsFunc(channels, func(channel int) bool {
		return channel < len(qualities) && qualities[channel] != schema.Absent
	})
}

// planScan fills isAwaited. A second sample of an input begins another scan, so that no expression misses the first.
func (c *computedChannels) planScan(rows *schema.RowTable) {
	width := len(c.outputs)
	if c.rowIndex, c.isAwaited = -1, c.isAwaited[:0]; width == 0 || len(rows.Times) < 2 {
		return
	}
	c.isAwaited = append(c.isAwaited, make([]bool, width*len(rows.Times))...)
	sampled, start := make([]schema.Quality, rows.Width), 0
	for row := range rows.Times {
		qualities, _ := rows.Row(row)
		if slices.ContainsFunc(c.inputs, func(input int) bool {
			return input < rows.Width && min(qualities[input], sampled[input]) != schema.Absent
		}) {
			clear(sampled)
			start = row
		}
		for channel, quality := range qualities {
			sampled[channel] = max(sampled[channel], quality)
		}
		for position, output := range c.program.Outputs {
			if hasAnySample(qualities, output.Inputs) {
				for earlier := row - 1; earlier >= start && !c.isAwaited[earlier*width+position]; earlier-- {
					c.isAwaited[earlier*width+position] = true
				}
			}
		}
	}
}

// awaitsRow reports whether a later row of the present scan has an input of the output at position.
func (c *computedChannels) awaitsRow(position int) bool {
	index := c.rowIndex*len(c.outputs) + position
	return index >= 0 && index < len(c.isAwaited) && c.isAwaited[index]
}

// resetWindows follows a step of the timeline.
func (c *computedChannels) resetWindows() {
	for _, output := range c.program.Outputs {
		output.ResetWindows()
	}
}

// shiftTimes follows the first mapping, which moves each provisional time.
func (c *computedChannels) shiftTimes(stepMs int64) {
	for position := range c.outputs {
		c.outputs[position].shiftTimes(stepMs)
	}
}

// forgetNewestTimes follows the discard of a latest sample, behind which no later one is late.
func (c *computedChannels) forgetNewestTimes() {
	for position := range c.outputs {
		c.outputs[position].forgetNewestTime()
	}
}

func (s *Sender) getLatest(channel int) *latestSample {
	current := s.spool.Schema()
	return &s.lanes[current.Channels[channel].Priority].latest[current.LaneIndexes[channel]]
}

// noteRepeatedInputs keeps the samples that the repeat filter has removed from s.row, unless a later sample has
// superseded them. A retained message can be the only sample of a slow channel for a long time after a restart.
func (s *Sender) noteRepeatedInputs(now time.Duration, qualities []schema.Quality, values []schema.Value) {
	for channel, quality := range qualities {
		if quality != schema.Absent && s.row.Qualities[channel] == schema.Absent &&
			s.row.TimeMs == s.GetNewestTimeMs(channel) && !s.timeline.isFuture(s.row.TimeMs, now) {
			repeated := &s.computed.repeated[channel]
			repeated.TimeMs, repeated.Quality, repeated.Value = s.row.TimeMs, quality, values[channel]
			s.confirmInput(channel)
		}
	}
	s.evaluateRepeatedInputs()
}

// evaluateRepeatedInputs gives the readers of an output whose inputs are all repeated its result. An earlier session
// has stored that result, so it is not written.
func (s *Sender) evaluateRepeatedInputs() {
	repeated := sampleView(s.computed.repeated)
	for position := range s.computed.outputs {
		o := &s.computed.outputs[position]
		if len(o.readers) == 0 || o.hasResult || o.HasWindows() || slices.ContainsFunc(o.Inputs, func(input int) bool {
			return repeated[input].Quality == schema.Absent || repeated[input].TimeMs < s.getLatest(input).timeMs
		}) {
			continue
		}
		var timeMs int64
		for _, input := range o.Inputs {
			timeMs = max(timeMs, repeated[input].TimeMs)
		}
		repeated[o.Channel] = expression.Sample{TimeMs: timeMs, QualifiedValue: o.Evaluate(&repeated, timeMs)}
	}
}

// inheritRepeated takes the repeated samples under the channel list previous that mean the same in next.
func (c *computedChannels) inheritRepeated(repeated []expression.Sample, previous, next *schema.Schema) {
	for index := range next.Channels {
		channel := &next.Channels[index]
		if former, wasListed := previous.FindChannel(channel.Name); wasListed && !channel.IsComputed() &&
			channel.CanHoldValueOf(&previous.Channels[former]) {
			c.repeated[index] = repeated[former]
		}
	}
}

// refreshQueue makes the channel's latest sample current, unless results have yet to reach it.
func (s *Sender) refreshQueue(q *sampleQueue) {
	if len(q.pending) > 0 {
		return
	}
	latest, repeated := s.getLatest(q.channel), &s.computed.repeated[q.channel]
	if q.current.isOutdated = latest.validity != validInput; q.current.isRestored &&
		max(latest.timeMs, repeated.TimeMs) < q.current.TimeMs {
		return
	} else if q.current.TimeMs != latest.timeMs {
		q.current.scanMs = latest.timeMs
	}
	q.current.Sample = expression.Sample{TimeMs: latest.timeMs, QualifiedValue: latest.getValue()}
	// The end of an earlier scope discards the value of latest, and keeps its time.
	q.current.isRestored, q.current.isRepeated = false, repeated.TimeMs > latest.timeMs ||
		repeated.TimeMs == latest.timeMs && repeated.Quality != schema.Absent && latest.quality == schema.Absent
	if q.current.isRepeated {
		q.current.Sample, q.current.scanMs, q.current.source = *repeated, repeated.TimeMs, callerTime
	} else if latest.isCallerTime {
		q.current.source = callerTime
	}
}

// acceptRow stores s.row, with the results at its time, and beside those that have waited for it.
func (s *Sender) acceptRow(now time.Duration, source timeSource) error {
	var results []computedResult
	if c := &s.computed; len(c.outputs) > 0 && !s.row.IsCorrection && !s.timeline.isFuture(s.row.TimeMs, now) {
		if source == sampledTime && s.isSampledInOrder {
			source = orderedTime
		}
		s.refreshQueues()
		s.queueInputs(now, source)
		results = s.computeResults(now)
	}
	results = s.writeResults(now, results, s.row.TimeMs)
	for ; len(results) > 0 && results[0].TimeMs == s.row.TimeMs; results = results[1:] {
		s.row.Qualities[results[0].channel], s.row.Values[results[0].channel] = results[0].Quality, results[0].Value
	}
	err := s.storeRow(now, source == callerTime)
	if s.writeResults(now, results, MaxTimeMs); !s.isInScan {
		s.EndScan(now)
	}
	return err
}

func (s *Sender) refreshQueues() {
	for position := range s.computed.outputs {
		o := &s.computed.outputs[position]
		for index := range o.inputs {
			s.refreshQueue(&o.inputs[index].sampleQueue)
		}
		for index := range o.sources {
			s.refreshQueue(&o.sources[index])
		}
	}
}

// queueInputs passes the samples of s.row that become live, and its disputes, to the outputs.
func (s *Sender) queueInputs(now time.Duration, source timeSource) {
	delayMs := max(s.timeline.getTimeMs(now)-s.row.TimeMs, 0)
	for position := range s.computed.outputs {
		o := &s.computed.outputs[position]
		for index, input := range o.Inputs {
			quality, value, latest := s.row.Qualities[input], s.row.Values[input], s.getLatest(input)
			if quality == schema.Absent || quality != schema.DisputeMark && s.row.TimeMs <= latest.timeMs {
				continue
			}
			sample := queuedSample{source: source, arrivedAt: now, delayMs: delayMs}
			sample.TimeMs, sample.Quality, sample.Value = s.row.TimeMs, quality, value
			if quality == schema.DisputeMark {
				sample.disputeStartMs = max(value.GetDisputeStartMs(s.row.TimeMs), 1)
				if s.row.TimeMs <= latest.timeMs {
					sample.TimeMs, sample.QualifiedValue = latest.timeMs, latest.getValue()
				}
			} else if latest.quality != schema.Absent {
				sample.spacingMs = s.row.TimeMs - latest.timeMs
			}
			if !o.hasResult && s.hasEarlierRuns() && sample.TimeMs > s.GetNewestTimeMs(input) {
				// The sample can be late for the results of an earlier start.
				resultMs := s.GetNewestTimeMs(o.Channel)
				if sample.TimeMs <= resultMs && !s.timeline.isFuture(resultMs, now) {
					o.floorMs = resultMs
				}
			}
			o.addSample(index, sample)
		}
		if !s.computed.awaitsRow(position) {
			o.writeNumber++
		}
	}
}

// computeResults evaluates each scan whose waits end by now, and returns the results in order of time.
func (s *Sender) computeResults(now time.Duration) []computedResult {
	c := &s.computed
	c.results = c.results[:0]
	for position := range c.outputs {
		o, latest := &c.outputs[position], s.getLatest(c.outputs[position].Channel)
		previous := expression.Sample{TimeMs: max(latest.timeMs, o.floorMs), QualifiedValue: latest.getValue()}
		// A step of the clock can have discarded the last result, and another channel list can have given it.
		if o.deadline = Never; o.last.TimeMs > previous.TimeMs || !o.hasResult {
			o.last.TimeMs = previous.TimeMs
		}
		for !c.awaitsRow(position) {
			if o.takeLateSamples(); o.pendingCount == 0 && o.late == nil {
				break
			}
			scan := o.findScan()
			isPending := func(source int) bool { return c.outputs[source].hasPendingScan(scan.timeMs) }
			expiry := now
			if o.pendingCount > maxPendingSampleCount/len(c.outputs) {
				expiry = Never
			}
			if o.last.disputeStartMs == 0 && slices.ContainsFunc(o.Sources, isPending) {
				break
			}
			if !o.mustWait(expiry, &scan, &c.view) {
				previous = c.evaluateScan(o, &scan, previous)
				continue
			}
			if o.late == nil || o.pendingCount == 0 {
				break
			}
			o.late, o.deadline = nil, Never // The next scan supersedes this one.
		}
	}
	slices.SortStableFunc(c.results, func(a, b computedResult) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	return c.results
}

// evaluateScan adds the result of scan, unless that only repeats previous, and returns o's newest result.
func (c *computedChannels) evaluateScan(
	o *computedOutput, scan *inputScan, previous expression.Sample,
) expression.Sample {
	late := o.late
	o.takeScan(scan, c.view)
	result := expression.Sample{TimeMs: max(o.last.TimeMs, previous.TimeMs+1)}
	if startMs := o.last.disputeStartMs; startMs != 0 {
		result.Quality, result.Value = schema.DisputeMark, schema.Value(max(result.TimeMs-startMs, 0))
		if o.last.disputeStartMs = 0; scan.first.disputeStartMs == 0 {
			o.late = late // The result with the late samples follows.
		}
	} else if result.QualifiedValue = o.Evaluate(&c.view, result.TimeMs); o.last.TimeMs < result.TimeMs &&
		result.Value == previous.Value && result.Quality.GetReported() == previous.Quality.GetReported() {
		return previous
	}
	if o.hasResult = true; result.Quality == schema.Held {
		o.heldMs = result.TimeMs
	}
	c.repeated[o.Channel] = expression.Sample{}
	c.results = append(c.results, computedResult{result, o.Channel, o.last.source == callerTime})
	queued := queuedSample{Sample: result, source: o.last.source, scanMs: o.last.TimeMs}
	for position := 0; position < len(o.inputs) && len(o.readers) > 0; position++ {
		if o.inputs[position].maxQuality != schema.Good {
			queued.unsettledInputs = append(queued.unsettledInputs, o.inputs[position].channel)
		}
	}
	for _, reader := range o.readers {
		reader.pending = append(reader.pending, queued)
	}
	return result
}

// writeResults gives the results before endMs rows of their own, and returns the others.
func (s *Sender) writeResults(now time.Duration, results []computedResult, endMs int64) []computedResult {
	for len(results) > 0 && results[0].TimeMs < endMs {
		first, row := results[0], s.computed.resultRow
		clear(row.Qualities)
		clear(row.Values)
		row.TimeMs, row.Provisional = first.TimeMs, !first.isCallerTime && !s.timeline.mapped
		for ; len(results) > 0 && results[0].TimeMs == first.TimeMs &&
			results[0].isCallerTime == first.isCallerTime; results = results[1:] {
			row.Qualities[results[0].channel], row.Values[results[0].channel] = results[0].Quality, results[0].Value
		}
		s.row, *row = *row, s.row
		err := s.storeRow(now, first.isCallerTime)
		s.row, *row = *row, s.row
		// The write of the input has reported what is wrong with its time.
		if !errors.Is(err, ErrTimestampBackward) && !errors.Is(err, ErrTimestampFuture) {
			s.reportError(err)
		}
	}
	return results
}

// writeComputedRows writes the results whose waits end by expiry.
func (s *Sender) writeComputedRows(now, expiry time.Duration) {
	for position := range s.computed.outputs {
		if s.computed.outputs[position].hasPendingScan(MaxTimeMs) {
			s.refreshQueues()
			s.writeResults(now, s.computeResults(expiry), MaxTimeMs)
			return
		}
	}
}

// GetComputeDeadline returns when Poll has to write a waiting result, or Never.
func (s *Sender) GetComputeDeadline() time.Duration {
	deadline := Never
	for position := range s.computed.outputs {
		deadline = min(deadline, s.computed.outputs[position].deadline)
	}
	return deadline
}

// SetSampledInOrder states whether WriteSampled gets the rows of all channels in order of time.
func (s *Sender) SetSampledInOrder(isInOrder bool) { s.isSampledInOrder = isInOrder }

// SetDeviceSampledInOrder calls SetSampledInOrder for a *device.Device. That package sets it, so that the built-in
// sources reach the method and its public API does not.
var SetDeviceSampledInOrder func(device any, isInOrder bool)

// SetWithheld states whether the source has samples of channel that it cannot write yet. The results that need the
// channel then wait, instead of holding its former value, and for withheldWriteDelay more.
func (s *Sender) SetWithheld(now time.Duration, channel int, isWithheld bool) {
	for position := range s.computed.outputs {
		o := &s.computed.outputs[position]
		if index, found := slices.BinarySearch(o.Inputs, channel); found && isWithheld {
			o.inputs[index].withheldUntil = Never
		} else if found {
			o.inputs[index].withheldUntil = now + withheldWriteDelay
			o.deadline = min(o.deadline, now+withheldWriteDelay)
		}
	}
}

// SetDeviceWithheld calls SetWithheld for a *device.Device, like SetDeviceSampledInOrder.
var SetDeviceWithheld func(device any, channel int, isWithheld bool)

// FlushComputed writes the results that wait for further inputs.
func (s *Sender) FlushComputed(now time.Duration) { s.writeComputedRows(now, Never) }
