package check

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// Gap is a range of a stream's history in which no sample holds, from FromMs, inclusive, to ToMs, exclusive.
type Gap struct {
	FromMs, ToMs int64
	// Reason is "no_data", "lost" or "pending".
	Reason string
	// IsUncertain means that Reason is only the likelier of "no_data" and "lost".
	IsUncertain bool
}

// StreamHistory is all that history holds of one stream. Both lists ascend in time.
type StreamHistory struct {
	Samples []Sample
	Gaps    []Gap
}

// findNeighbours returns the times of the last sample before fromMs and of the first from toMs on.
func (h *StreamHistory) findNeighbours(fromMs, toMs int64) interval {
	neighbours := interval{math.MinInt64, math.MaxInt64}
	if index := findSample(h.Samples, fromMs); index > 0 {
		neighbours.fromMs = h.Samples[index-1].AsOfMs
	}
	if index := findSample(h.Samples, toMs); index < len(h.Samples) {
		neighbours.toMs = h.Samples[index].AsOfMs
	}
	return neighbours
}

// Interruptions describes what can have interrupted a device's rows.
type Interruptions struct {
	// StartIndexes holds the write index of the first row of each start. ReplacedIndexes holds those that follow a
	// replacement of the disk, after which the device cannot say what it has lost.
	StartIndexes, ReplacedIndexes []uint32
	// CleanStopCount counts the starts that have ended by closing the spool.
	CleanStopCount int
	// TimestampErrorMs is how far the timestamp of a row on a replaced disk can lie from those of its neighbours.
	// A site knows at most the range of the refused ones, so all of that range can be lost.
	TimestampErrorMs int64
	// UnknownLists holds the channel lists that the site lacks, as indexes among the truth's first one and the
	// arguments of Truth.ChangeChannels.
	UnknownLists []uint8
	// PresentMs, unless it is 0, is the site's time. History has no gap after both that and its last sample.
	PresentMs int64
}

// gapCheck compares the gaps of a device's streams with its rows.
type gapCheck struct {
	*Checker
	device        int
	truth         *Truth
	interruptions Interruptions
	// lossTimes holds the times that the device's lost rows can have had, as far as a site can know. restartTimes holds
	// those of the rows next to a start.
	lossTimes    intervals
	restartTimes []int64
	// floodTimes spans the refused timestamps if a row is lost and there are more runs of them than a spool keeps
	// apart.
	floodTimes intervals
	// replacedTimes holds the times from each lost row of a replaced disk to its neighbours in its start. A device
	// states only the range of such timestamps, so the samples of another start within it do not tell where they were.
	replacedTimes intervals
	// unknownRows holds the rows of a replaced disk whose channel list the site lacks. They can have had any channel.
	unknownRows []row
	// mustBeCertain means that no timestamp was refused, and that the device started once, or lost nothing and
	// always stopped cleanly.
	mustBeCertain bool
	// firstMs is the timestamp of the device's first row. No node can know whether another disk had rows before it.
	firstMs int64
}

// A run of refused timestamps ascends in steps of at most maxRefusedStepMs. A spool keeps maxRefusedRunCount extents,
// which it shares with the accepted timestamps between those runs.
const maxRefusedStepMs, maxRefusedRunCount = 1000, 8

// maxSampleDelayMs is the longest distance that is no gap for a channel without an interval.
const maxSampleDelayMs = 5000

// CheckGaps compares the gaps of each channel of a device with truth. Call it after backfill has drained. No gap is
// then pending, each destroyed reading is in a gap, and each gap has a cause that its reason names.
func (c *Checker) CheckGaps(device int, truth *Truth, histories []StreamHistory, interruptions Interruptions) {
	check := gapCheck{Checker: c, device: device, truth: truth, interruptions: interruptions}
	readings, isLost := make([][]writtenReading, len(histories)), map[uint32]bool{}
	for channel := range histories {
		samples := histories[channel].Samples
		readings[channel] = truth.listWrittenReadings(channel, samples)
		for _, written := range readings[channel] {
			if !written.isReceived || written.isDamaged || truth.optional.contains(written.timeMs) &&
				samples[findSample(samples, written.timeMs)].Bound > truth.Channels[channel].Bound {
				isLost[written.origin.index] = true
			}
		}
	}
	check.listCauses(isLost)
	for channel := range histories {
		check.checkDestroyedReadings(channel, readings[channel], &histories[channel])
		check.checkReasons(channel, readings[channel], &histories[channel])
	}
}

func (c *gapCheck) fail(channel int, format string, arguments ...any) {
	c.reportViolation(&c.violations.GapViolations, "history of %s "+format,
		append([]any{lazyStreamName{c.Checker, Stream{c.device, channel}}}, arguments...)...)
}

// listCauses takes the writes that a site can take for lost. Nothing states their timestamps, which can lie anywhere
// between those of the accepted rows around them. A replaced disk can have had further rows.
func (c *gapCheck) listCauses(isLost map[uint32]bool) {
	rows := slices.SortedStableFunc(slices.Values(c.truth.window.Load().rows), func(a, b row) int {
		return cmp.Compare(a.origin.index, b.origin.index)
	})
	hasOnlyCleanStops := len(c.interruptions.StartIndexes) == c.interruptions.CleanStopCount+1 &&
		len(c.interruptions.ReplacedIndexes)+len(isLost) == 0
	c.mustBeCertain = (slices.Equal(c.interruptions.StartIndexes, []uint32{0}) || hasOnlyCleanStops) &&
		!slices.ContainsFunc(rows, func(r row) bool { return r.origin.isRefused })
	if c.firstMs = math.MaxInt64; len(rows) > 0 {
		c.firstMs = rows[0].timeMs
	}
	if len(isLost) > 0 {
		c.floodTimes = findFloodTimes(rows)
	}
	c.listReplacedRows(rows, isLost)
	c.listReplacedRefusals(rows, isLost)
	previousMs, followsLoss := int64(math.MinInt64), false
	addLoss := func(nextMs int64) {
		c.lossTimes = append(c.lossTimes, interval{previousMs, max(previousMs, nextMs)}, interval{nextMs, nextMs})
	}
	for _, written := range rows {
		index := written.origin.index
		if slices.ContainsFunc(c.interruptions.StartIndexes, func(first uint32) bool {
			return index == first || index+1 == first
		}) {
			c.restartTimes = append(c.restartTimes, written.timeMs)
		}
		followsLoss = followsLoss || isLost[index] || slices.Contains(c.interruptions.ReplacedIndexes, index)
		if isLost[index] {
			c.lossTimes = append(c.lossTimes, interval{written.timeMs, written.timeMs})
		} else if !written.origin.isRefused {
			if followsLoss {
				addLoss(written.timeMs)
			}
			previousMs, followsLoss = written.timeMs, false
		}
	}
	if followsLoss || slices.Contains(c.interruptions.ReplacedIndexes, c.truth.writeCount) {
		addLoss(math.MaxInt64)
	}
}

// listReplacedRows sets replacedTimes and unknownRows from rows, which are in the order of writing.
func (c *gapCheck) listReplacedRows(rows []row, isLost map[uint32]bool) {
	// A write has one row for each estimate of its time.
	previousByEstimate := map[uint8]row{}
	for _, written := range rows {
		index := written.origin.index
		if !c.precedesReplacement(index) {
			return
		}
		if slices.Contains(c.interruptions.UnknownLists, written.origin.listIndex) {
			c.unknownRows = append(c.unknownRows, written)
		}
		if written.origin.isRefused {
			continue
		}
		previous, found := previousByEstimate[written.origin.estimate]
		if found && (isLost[index] || isLost[previous.origin.index]) && previous.timeMs < written.timeMs &&
			!slices.ContainsFunc(c.interruptions.StartIndexes, func(first uint32) bool {
				return previous.origin.index < first && first <= index
			}) {
			c.replacedTimes.add(previous.timeMs, written.timeMs)
		}
		previousByEstimate[written.origin.estimate] = written
	}
}

// listReplacedRefusals adds to replacedTimes the run of refused timestamps up to each that a replaced disk has lost. A
// device states the pending part of such a run with the first time of all of it.
func (c *gapCheck) listReplacedRefusals(rows []row, isLost map[uint32]bool) {
	run := interval{math.MaxInt64, math.MaxInt64}
	for _, written := range rows {
		if !written.origin.isRefused || !c.precedesReplacement(written.origin.index) {
			continue
		}
		if written.timeMs < run.toMs || written.timeMs-run.toMs > maxRefusedStepMs {
			run.fromMs = written.timeMs
		}
		if run.toMs = written.timeMs; isLost[written.origin.index] {
			c.replacedTimes.add(run.fromMs, run.toMs)
		}
	}
}

// precedesReplacement reports whether a disk was replaced after the write at index.
func (c *gapCheck) precedesReplacement(index uint32) bool {
	return slices.ContainsFunc(c.interruptions.ReplacedIndexes, func(first uint32) bool { return index < first })
}

// hasUnknownRow reports whether gap holds one of unknownRows whose list lacks channel.
func (c *gapCheck) hasUnknownRow(channel int, gap Gap) bool {
	return slices.ContainsFunc(c.unknownRows, func(written row) bool {
		return gap.FromMs <= written.timeMs && written.timeMs < gap.ToMs &&
			c.truth.window.Load().lists[written.origin.listIndex][channel].Name == ""
	})
}

// findFloodTimes returns the range of the refused timestamps of rows, if they are more than maxRefusedRunCount runs.
func findFloodTimes(rows []row) intervals {
	times, runCount, previousMs := interval{math.MaxInt64, math.MinInt64}, 0, int64(math.MaxInt64)
	for _, written := range rows {
		if !written.origin.isRefused {
			continue
		}
		if written.timeMs < previousMs || written.timeMs-previousMs > maxRefusedStepMs {
			runCount++
		}
		times, previousMs = interval{min(times.fromMs, written.timeMs), max(times.toMs, written.timeMs)}, written.timeMs
	}
	if runCount <= maxRefusedRunCount {
		return nil
	}
	return intervals{times}
}

// checkDestroyedReadings requires a gap between the samples around each reading that history lacks. It must be a lost
// one, unless the reading was on a disk that was replaced. Then an uncertain one will do, and none is needed if the
// samples show no omission.
func (c *gapCheck) checkDestroyedReadings(channel int, readings []writtenReading, history *StreamHistory) {
	for _, written := range readings {
		if written.isReceived || written.timeMs < c.truth.horizonMs {
			continue
		}
		around := history.findNeighbours(written.timeMs+1, written.timeMs)
		mayBeUnknown := c.precedesReplacement(written.origin.index)
		// No gap can hold a time that has a sample.
		if around.fromMs == written.timeMs {
			continue
		}
		if presentMs := c.interruptions.PresentMs; 0 < presentMs && presentMs < written.timeMs &&
			around.toMs == math.MaxInt64 && written.origin.isRefused {
			continue
		}
		// A device can lack the time of a row out of sequence: its disk was replaced, its time was still provisional,
		// or damage has met a crash. The gap is then at the row's position, and in the last case uncertain.
		if writes := findWriteNeighbours(readings, written.origin.index, isReceived); writes != around {
			if written.origin.isRefused && writes.toMs < writes.fromMs {
				// A refused neighbour is out of sequence too, so only the accepted ones give the position a time.
				writes = findWriteNeighbours(readings, written.origin.index, isReceivedAndAccepted)
			}
			if mayBeUnknown || writes.toMs-1 <= writes.fromMs && !written.origin.isRefused ||
				slices.ContainsFunc(history.Gaps, func(gap Gap) bool {
					return gap.FromMs < writes.toMs && gap.ToMs > writes.fromMs && gap.Reason == "lost" &&
						(gap.IsUncertain || !written.origin.isRefused)
				}) {
				continue
			}
		}
		if mayBeUnknown && around.toMs-getRegularDistanceMs(&c.truth.Channels[channel]) <= around.fromMs {
			continue
		}
		if !slices.ContainsFunc(history.Gaps, func(gap Gap) bool {
			return gap.FromMs < around.toMs && gap.ToMs > around.fromMs &&
				(gap.Reason == "lost" || mayBeUnknown && gap.IsUncertain)
		}) {
			c.fail(channel, "has no lost gap for the destroyed reading at %d, between the samples at %d and %d",
				written.timeMs, around.fromMs, around.toMs)
		}
	}
}

func isReceived(r writtenReading) bool { return r.isReceived }

func isReceivedAndAccepted(r writtenReading) bool { return r.isReceived && !r.origin.isRefused }

// findWriteNeighbours returns the times of the selected readings before and after the write at index.
func findWriteNeighbours(readings []writtenReading, index uint32, isSelected func(writtenReading) bool) interval {
	neighbours := interval{math.MinInt64, math.MaxInt64}
	position, _ := slices.BinarySearchFunc(readings, index, func(r writtenReading, index uint32) int {
		return cmp.Compare(r.origin.index, index)
	})
	if offset := slices.IndexFunc(readings[position:], isSelected); offset >= 0 {
		neighbours.toMs = readings[position+offset].timeMs
	}
	for _, earlier := range slices.Backward(readings[:position]) {
		if isSelected(earlier) {
			neighbours.fromMs = earlier.timeMs
			break
		}
	}
	return neighbours
}

// precedesFirstRow reports whether gap has no data before the device's first row, and at most until a sample was due.
func (c *gapCheck) precedesFirstRow(gap Gap, definition *schema.Channel) bool {
	return gap.Reason == "no_data" && gap.FromMs < c.firstMs &&
		gap.ToMs-max(2*definition.Interval.Milliseconds(), maxSampleDelayMs) <= c.firstMs
}

// isInDecimatedLoss reports whether a lost gap ends at a sample whose row the spool has lost, while the lane of channel
// was decimated. Only a live frame has then delivered it, and no node has the channels of the rows that it skipped.
func (c *gapCheck) isInDecimatedLoss(channel int, gap Gap, around interval) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lane := getLaneID(c.device, c.truth.Channels[channel].Priority)
	return gap.Reason == "lost" && c.truth.damaged.contains(around.toMs) &&
		slices.ContainsFunc(c.clients, func(client *Client) bool {
			return client.modes[lane].isDecimated.getValueAt(around.toMs)
		})
}

// isCompleteAndRegular reports whether the samples at around are at most 1.5 intervals apart, and no reading between
// them is missing. Without a later sample, the end of gap counts.
func isCompleteAndRegular(gap Gap, around interval, definition *schema.Channel, readings []writtenReading) bool {
	if around.toMs == math.MaxInt64 {
		around.toMs = gap.ToMs
	}
	return around.toMs-definition.Interval.Milliseconds()*3/2 <= around.fromMs &&
		!slices.ContainsFunc(readings, func(r writtenReading) bool {
			return !r.isReceived && around.fromMs <= r.timeMs && r.timeMs <= around.toMs
		})
}

func (c *gapCheck) checkReasons(channel int, readings []writtenReading, history *StreamHistory) {
	definition := &c.truth.Channels[channel]
	for _, gap := range history.Gaps {
		around := history.findNeighbours(gap.FromMs, gap.ToMs)
		isAround := func(timeMs int64) bool { return around.fromMs <= timeMs && timeMs <= around.toMs }
		errorMs := c.interruptions.TimestampErrorMs
		isNeedless := gap.Reason == "lost" && c.mustBeCertain &&
			isCompleteAndRegular(gap, around, definition, readings)
		switch {
		case findSample(history.Samples, gap.FromMs) != findSample(history.Samples, gap.ToMs):
			c.fail(channel, "has a sample within %+v", gap)
		case isNeedless && !gap.IsUncertain:
			c.fail(channel, "has the certain %+v, although it lacks no reading and none was due", gap)
		case gap.IsUncertain && c.mustBeCertain && !isNeedless && !c.precedesFirstRow(gap, definition) &&
			!c.isInDecimatedLoss(channel, gap, around):
			c.fail(channel, "has %+v, although no restart or refused timestamp can make it uncertain", gap)
		case gap.Reason == "lost" && c.lossTimes.overlaps(history.findNeighbours(gap.FromMs-errorMs, gap.ToMs+errorMs)):
		case gap.Reason == "lost" && gap.IsUncertain && len(c.interruptions.ReplacedIndexes) > 0 &&
			slices.ContainsFunc(c.restartTimes, isAround):
			// A site need not know at which restart the disk was replaced.
		case gap.Reason == "lost" && gap.IsUncertain && c.floodTimes.overlaps(around):
		case gap.Reason == "lost" && gap.IsUncertain &&
			(c.replacedTimes.overlaps(interval{gap.FromMs, gap.FromMs}) || c.hasUnknownRow(channel, gap)):
		case gap.Reason == "no_data" && (around.toMs-getRegularDistanceMs(definition) > around.fromMs ||
			slices.ContainsFunc(c.restartTimes, isAround)):
		default:
			c.fail(channel, "has %+v between the samples at %d and %d, which no fault explains", gap, around.fromMs,
				around.toMs)
		}
	}
}
