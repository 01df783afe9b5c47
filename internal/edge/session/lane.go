package session

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// wholeBuffer is a span that covers every buffered row.
const wholeBuffer = time.Duration(math.MaxInt64 / 2)

// lane holds the sending state of one priority. Every row that is pending in the spool is
// either in inFlight or waiting for backfill, so no failure path can forget a row.
type lane struct {
	schema.Lane
	priority schema.Priority
	// ownerTimeout is the protocol.GetOwnerTimeout of the channels.
	ownerTimeout time.Duration
	// topLevel is the lowest level at which every channel is at max_bound.
	topLevel   uint8
	allocation lan.Allocation
	overrides  []schema.Override
	// guardVersion counts the changes of the guards in overrides. savedGuardVersion is that of the last saved live
	// frame.
	guardVersion, savedGuardVersion uint32
	// inFlight holds the rows of buffer and of the unsaved live and backfill frames.
	inFlight rangeset.Set

	// isLive means that new rows enter buffer. Otherwise they only update latest.
	isLive  bool
	latest  []latestSample
	buffer  rowBuffer
	earlier earlierScope
	// earlierSamples holds those of earlier starts that adoptEarlierSamples has yet to take. Their Channel is a column.
	earlierSamples []spool.LatestSample
	// skip is what the samples that the lane resumes with will state.
	skip schema.Skip
	// hasUnsentSample marks the channels whose next live sample follows one that the lane cannot resume with.
	hasUnsentSample []bool
	// omissionEnds holds, for each channel with a sample that no live frame will have, the spool index after its next
	// accepted one. It is 0 once a frame has covered that.
	omissionEnds []uint64
	// hasLiveSample marks the channels with a sample of this run in a live frame that is saved or in flight.
	hasLiveSample []bool
	// hasOpenedSegment means that the lane has had a live segment since the Sender's start.
	hasOpenedSegment bool
	// wasSuspended lasts from suspend until a frame has had a row and no resumed sample remains.
	wasSuspended bool
	// requestedSpan is that of the gateway's unanswered request, or 0.
	requestedSpan time.Duration
	// sentAt is when the newest row in a live frame was written, and sentValues holds each channel's last sample in
	// one.
	sentAt     time.Duration
	sentValues []schema.QualifiedValue
	// sentNewestMs is the latest timestamp in the frames of live.
	sentNewestMs int64
	// sourceDelay is the age of the last row when it was written.
	sourceDelay time.Duration
	cost        costEstimator
	// claimedEnd is the index after the last row that has a sample in this lane, and refusedEnd that after the last
	// with a sample that cannot become live.
	claimedEnd, refusedEnd uint64
	// The latest samples with an index below sentEnd are in live frames, and those below savedEnd
	// in saved ones. Backfill does not count, since it makes no value live.
	sentEnd, savedEnd uint64
	clockError        clockError

	// live is nil until the first frame, and after its segment was closed.
	live *segment
	// isOneWay holds while sendOneWayFrame encodes.
	isOneWay bool
	// hasSentRow means that a frame of live has had a row.
	hasSentRow bool
	// sent holds the parameters of the last live frame.
	sent schema.Parameters

	backfill backfill
	// backfilledEnd follows the rows of the last saved backfill frame.
	backfilledEnd uint64
}

// latestSample is a channel's sample with the latest time, which a lane resumes with.
type latestSample struct {
	timeMs    int64
	value     schema.Value
	index     uint64
	writtenAt time.Duration
	// refusedIndex is that of the first later row with a refused sample of the channel, or 0.
	refusedIndex uint64
	// leadMs is valid once the timeline is mapped.
	leadMs       int64
	quality      schema.Quality
	isCallerTime bool
	validity     inputValidity
}

func (l *latestSample) getValue() schema.QualifiedValue {
	return schema.QualifiedValue{Quality: l.quality, Value: l.value}
}

// withoutValue returns a sample that cannot become live, and whose timestamp later ones must exceed.
func (l *latestSample) withoutValue() latestSample {
	return latestSample{timeMs: l.timeMs, writtenAt: l.writtenAt, isCallerTime: l.isCallerTime, validity: l.validity}
}

func newLane(now time.Duration, priority schema.Priority, channels schema.Lane, endIndex uint64) lane {
	l := lane{priority: priority, claimedEnd: endIndex, skip: schema.SkipInterruption}
	l.setChannels(now, channels)
	return l
}

// setChannels replaces all that the lane has per channel. Its buffer must be empty.
func (l *lane) setChannels(now time.Duration, channels schema.Lane) {
	width := len(channels.Channels)
	l.Lane, l.cost, l.overrides, l.earlierSamples = channels, newCostEstimator(now, channels.Channels), nil, nil
	l.latest, l.sentValues = make([]latestSample, width), make([]schema.QualifiedValue, width)
	l.hasUnsentSample, l.hasLiveSample, l.omissionEnds = make([]bool, width), make([]bool, width), make([]uint64, width)
	l.ownerTimeout, l.topLevel = protocol.GetOwnerTimeout(channels.Channels), 0
	for index := range l.Channels {
		for channel := &l.Channels[index]; channel.BoundAt(l.topLevel) < channel.MaxBound; {
			l.topLevel++
		}
	}
	l.buffer.clear(width)
}

// getStep returns the allocated step, limited to what the channel list allows.
func (l *lane) getStep() lan.Step {
	step := l.allocation.Step
	step.Level, step.Decimated = min(step.Level, l.topLevel), step.Decimated && l.AllowsDecimation()
	return step
}

// suspend leaves the buffered rows and all further rows to backfill, until resume.
func (l *lane) suspend(cause schema.Skip) {
	l.skip = max(l.skip, cause, l.buffer.getPrefix(l.buffer.getRowCount()).skip)
	l.inFlight.Remove(l.buffer.spoolRows)
	l.buffer.clear(len(l.Channels))
	l.isLive, l.wasSuspended = false, true
}

// markUnsentSamples makes each channel's next live sample state a skip.
func (l *lane) markUnsentSamples() {
	for channel := range l.hasUnsentSample {
		l.hasUnsentSample[channel] = true
	}
}

// handleFirstUnsentRow keeps the time in which a lane had nothing to send from counting as a wait.
func (s *Sender) handleFirstUnsentRow(now time.Duration, l *lane) {
	l.sentAt = max(l.sentAt, now-l.allocation.MaxInterval)
	if !l.hasSentRow {
		l.sentAt, s.isReportDue = now, true
	}
}

// flush answers a request: it encodes the rows that were written within span after the last sent one, with the
// step now in force, and sends them. It sends a frame even if there is no row.
func (s *Sender) flush(now time.Duration, l *lane, span time.Duration) {
	step, rowCount := l.getStep(), l.buffer.countRowsUntil(l.sentAt+span)
	covered, previousSentAt := l.buffer.activity, l.sentAt
	if step.Decimated {
		l.decimate()
		rowCount = l.buffer.getRowCount()
	} else {
		if span != wholeBuffer {
			rowCount = s.countReferencedRows(l, rowCount)
		}
		rowCount = max(rowCount, l.buffer.countResumedRows())
		covered = l.buffer.getPrefix(rowCount).activity
	}
	hadSentRow, size := l.hasSentRow, 0
	for isFirst := true; isFirst || rowCount > 0; isFirst = false {
		frameRowCount := l.buffer.limitToOneFrame(min(rowCount, codec.GetRowLimit(len(l.Channels))))
		frameRowCount = l.limitToResumedGroup(frameRowCount)
		size += s.sendLiveFrame(now, l, step, frameRowCount) - codec.FrameOverhead
		rowCount -= frameRowCount
	}
	if hadSentRow && covered.sampleCount > 0 {
		l.cost.calibrate(covered, l.sentAt-previousSentAt, step, float64(size))
	}
	l.requestedSpan = 0
	s.isReportDue = s.isReportDue || l.allocation.WaitsForRequest
}

// sendLiveFrame sends the first rowCount buffered rows, and returns the size of their frame.
func (s *Sender) sendLiveFrame(now time.Duration, l *lane, step lan.Step, rowCount int) int {
	if l.live == nil {
		header := protocol.SegmentHeader{
			Priority: l.priority, TimestampScope: s.spool.GetTimestampScope(), Era: s.timeline.era,
			BootCount: s.spool.Identity().RunNumber,
		}
		if l.earlier.end > 0 {
			header.TimestampScope, header.BootCount = l.earlier.scope, l.earlier.runNumber
		}
		l.live = s.openSegment(lan.Class(l.priority), header, l.Channels)
		l.live.namesGuards = l.live.namesGuards && !l.spellsOneWayGuards()
		l.hasOpenedSegment = true
		s.counters.KeyframeCount++
	}
	parameters := schema.Parameters{
		Level: step.Level, Decimated: step.Decimated, Shed: step.Shed, Overrides: l.overrides,
		Reason: l.sent.Reason, Decision: l.sent.Decision, ClockErrorMs: l.sent.ClockErrorMs,
	}
	if step != (lan.Step{Level: l.sent.Level, Decimated: l.sent.Decimated, Shed: l.sent.Shed}) {
		parameters.Reason, parameters.Decision = l.allocation.Reason, l.allocation.Decision
	}
	rows := l.buffer.getPrefix(rowCount)
	parameters.Skip, parameters.IsTimeEstimated = rows.skip, rows.isTimeEstimated
	parameters.Rows, parameters.Omissions.IsStated = l.describeRows(&rows), true
	if rowCount > 0 {
		parameters.Omissions.Channels = l.takeOmittedChannels(&rows.RowTable, parameters.Rows)
		l.hasSentRow, l.sentNewestMs = true, max(l.sentNewestMs, slices.Max(rows.Times))
		s.reportError(s.spool.RecordLiveTime(slices.Max(rows.Times)))
		parameters.ClockErrorMs = l.clockError.getUpperBound(now, rows.leadMs+l.TimeResolution.Milliseconds())
	} else if !l.hasSentRow {
		timeMs := s.timeline.getTimeMs(now)
		l.live.encoder.ExpectFirstRow(codec.Expectation{TimeMs: timeMs, Model: s.control.downloadHash})
		leadMs := s.timeline.getLeadMs(timeMs, now, false)
		parameters.ClockErrorMs = l.clockError.getUpperBound(now, leadMs+l.TimeResolution.Milliseconds())
	}
	l.recordSentValues(&rows.RowTable)
	l.live.encoder.SetReference(s.getReference(l))
	correctionCount := l.live.encoder.CorrectionCount()
	frame := s.encodeFrame(l.live, &rows.RowTable, nil, parameters)
	s.counters.CorrectionCount += l.live.encoder.CorrectionCount() - correctionCount
	s.control.savingMeter.add(now, l.live.encoder.TakeSaving())
	frame.hasResumedSamples = rowCount > 0 && l.buffer.startsWithResumedSamples()
	mayHaveSkipped := frame.hasResumedSamples || rows.skip != schema.SkipNone
	frame.hasFirstSample = l.earlier.end == 0 && s.sendSkippedExtents(now, l, &rows.RowTable, mayHaveSkipped)
	l.buffer.removePrefix(&rows)

	l.sent, l.sentAt = parameters, max(l.sentAt, rows.writtenAt)
	l.sentEnd = max(l.sentEnd, rows.endIndex)
	if l.isLive && l.buffer.getRowCount() == 0 {
		l.sentEnd = l.claimedEnd
	} else if rowCount > 0 && l.buffer.getRowCount() == 0 {
		l.sentEnd = max(l.sentEnd, l.earlier.end)
	}
	frame.rows, frame.sentEnd, frame.IsOneWay = rows.spoolRows, l.sentEnd, l.isOneWay
	frame.guardVersion = l.guardVersion
	frame.isNominal = step.Level == 0 && !step.Decimated && rows.isComplete && rows.skip == schema.SkipNone
	s.hasSentLiveFrame[l.priority], frame.isPreparation = true, !l.hasSentRow
	s.sendFrame(now, l.live, frame)
	return len(frame.Payload)
}

// describeRows returns what the live frame with rows covers. Resumed samples precede the buffer's first spool row.
func (l *lane) describeRows(rows *prefix) schema.FrameRows {
	covered, lacksSamples := rows.spoolRows, !rows.isComplete
	switch {
	case len(rows.Times) == 0:
		covered = rangeset.Range{Start: l.sent.Rows.End, End: l.sent.Rows.End}
	case l.hasRefusalAfterResumedGroup() || len(rows.Times) < l.buffer.countResumedRows():
		// Shore must not hold a resumed sample across the refused ones that follow it, nor take a channel whose resumed
		// sample is in a later frame to have had none.
		end := l.buffer.infos[0].resumedEnd
		covered, lacksSamples = rangeset.Range{Start: end, End: end}, true
	case l.buffer.spoolRows.Count() == 0:
		covered = rangeset.Range{Start: l.claimedEnd, End: l.claimedEnd}
	}
	return schema.FrameRows{
		IsStated: true, Start: covered.Start, End: covered.End, LacksSamples: len(rows.Times) > 0 && lacksSamples,
	}
}

// updateLane brings a lane in line with the link's state and its allocation.
func (s *Sender) updateLane(now time.Duration, l *lane) {
	if !s.isReady && l.live.hasUnsavedFrameOlderThan(now, outageFrameTimeout) || l.live.isOverLimit(now) {
		s.abandonLive(l)
	}
	s.replaceEndingSegment(l)
	if len(l.Channels) == 0 {
		return
	}
	if !s.isReady || !s.mayEncode(l) {
		if l.isLive && (!s.isReady && now-s.readyUntil >= holdTime || l.buffer.isFull()) {
			l.suspend(schema.SkipInterruption)
			s.counters.InterruptionCount++
		} else if s.isReady && !l.isLive && !l.allocation.Shed && l.earlier.end == 0 {
			s.resume(now, l)
		}
		return
	}
	awaitsLowerLanes := l.priority == schema.High && l.isSheddingUnannounced() && !s.areLowerLanesAnnounced()
	if awaitsLowerLanes && l.isLive && !l.buffer.isFull() {
		// The lower lanes can have a long backlog. High keeps its rows meanwhile, so that its shedding can be undone.
		return
	}
	if l.allocation.Shed && l.isLive {
		l.suspend(schema.SkipShedding)
	} else if !l.allocation.Shed && !l.isLive && !s.resumeEarlierScope(now, l) {
		s.resume(now, l)
	}
	if awaitsLowerLanes {
		return
	}
	// Shore must learn of a resumption or the end of decimation although the lane has no new row.
	hasUnsentUpdate := l.buffer.getRowCount() > 0 ||
		!l.allocation.Shed && (l.sent.Shed || l.sent.Decimated && !l.allocation.Decimated)
	switch {
	case l.buffer.isFull() || s.needsAnnouncement(l) || hasUnsentUpdate && !l.allocation.WaitsForRequest:
		s.flush(now, l, wholeBuffer)
	case hasUnsentUpdate && l.requestedSpan > 0:
		s.flush(now, l, l.requestedSpan)
	}
}

// needsAnnouncement reports whether shore has to learn of a change of l without waiting for a request.
func (s *Sender) needsAnnouncement(l *lane) bool {
	if l.allocation.Shed {
		return l.live == nil || !l.sent.Shed
	}
	// A lane that is ready before its first row starts its segment, has the gateway bind it, and names the model. That
	// row then need not wait for those.
	isEmpty := l.buffer.getRowCount() == 0
	if l.live == nil {
		return isEmpty && !s.postponesPreparation(l)
	}
	return !equalOverrides(l.overrides, l.sent.Overrides) || isEmpty && !l.hasSentRow &&
		(!s.hasSentLiveFrame[l.priority] || l.live.encoder.NeedsPreparation(s.control.downloadHash))
}

// postponesPreparation reports whether l, which has no live segment, leaves its keyframe to its first row for as long
// as the link has no spare capacity. On a full link, the empty keyframes of a new site would all precede any such row.
func (s *Sender) postponesPreparation(l *lane) bool {
	isNew := !s.hasEarlierRuns() && !l.hasOpenedSegment
	return isNew && l.priority != schema.High && !s.leasesAllowed && len(l.overrides) == 0
}

// abandonLive gives up a lane's live segment. The lane resumes with a keyframe.
func (s *Sender) abandonLive(l *lane) {
	l.suspend(schema.SkipInterruption)
	if l.live != nil && slices.ContainsFunc(l.live.unsaved, func(f unsavedFrame) bool { return f.hasFirstSample }) {
		clear(l.hasLiveSample)
	}
	if l.live != nil && l.live.hasFormerChannels && len(l.live.unsaved) > 0 {
		s.markFormerChannelsUnsent()
		// A registration can be waiting for these frames.
		s.control.needsRegister = s.control.needsRegister || !s.control.isListAccepted()
	}
	s.closeSegment(l, &l.live)
	l.sentEnd, l.hasSentRow = l.savedEnd, false
	l.sentNewestMs = 0
}
