package session

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// backfillFrameSize is the target payload of a backfill frame: about one datagram.
	backfillFrameSize = 1000
	// backfillIdleTime is how long a backfill segment without pending rows keeps its predictors and memory.
	backfillIdleTime = 20 * time.Second
	// maxBackfillIdleTime applies with pending rows too. Shore forgets a segment after twice as long, and would
	// reject its next frames after they have crossed the link.
	maxBackfillIdleTime = 5 * time.Minute
	// backfillRetryDelay follows a rejection or a read error.
	backfillRetryDelay = time.Second
)

// backfill sends a lane's pending rows that are not in flight, oldest first.
type backfill struct {
	segment *segment
	// schema and scope are those of segment, which may be of an earlier start.
	schema *schema.Schema
	scope  uint32
	reader *spool.Reader
	block  schema.RowTable
	// rowLimit adapts, so that a frame has about backfillFrameSize bytes.
	rowLimit        int
	usedAt, retryAt time.Duration
	// endIndex follows the last row of segment, or of the saved backfill before it.
	endIndex uint64
}

// findBackfill returns the most important lane that may send backfill now, and its next rows.
func (s *Sender) findBackfill(now time.Duration) (*lane, rangeset.Range) {
	if !s.isReady || !s.control.isListAccepted() || s.backfillSent >= s.backfillCredit || s.control.isUploading() ||
		s.hasUnsavedRestart() || s.spool.HasManyUnreportedLosses() {
		return nil, rangeset.Range{}
	}
	for priority := range s.lanes {
		l := &s.lanes[priority]
		if g := l.backfill.segment; now < l.backfill.retryAt || g != nil && g.unsavedBytes > maxUnsavedBytes/2 {
			continue
		}
		rows, found := s.spool.GetPending(l.priority).FindFirstOutside(l.inFlight)
		// A row that is not on disk would be lost in every lane, so the live frames of all go first.
		for other := 0; found && other < len(s.lanes) && s.spool.IsUnwritten(rows.Start); other++ {
			rows.End = min(rows.End, s.lanes[other].getFirstUnsavedLiveIndex())
		}
		// A channel can change its lane, and shore orders its refused samples by the ones before them in the run.
		if found && rows.Start < min(rows.End, l.getFirstUnsavedLiveIndex()) &&
			!s.spool.FollowsPendingList(rows.Start) {
			return l, rows
		}
	}
	return nil, rangeset.Range{}
}

// getFirstUnsavedLiveIndex returns the spool index of the oldest row in an unsaved live frame or in the buffer.
// Backfill does not pass it, so a backfill frame shows that no earlier row is pending.
// It is 0 until the lane's resumption is saved, from which shore learns what was skipped.
func (l *lane) getFirstUnsavedLiveIndex() uint64 {
	first := uint64(math.MaxUint64)
	if l.buffer.startsWithResumedSamples() {
		return 0
	} else if l.buffer.spoolRows.Count() > 0 {
		first = l.buffer.spoolRows.Start
	}
	for index := 0; l.live != nil && index < len(l.live.unsaved); index++ {
		if frame := &l.live.unsaved[index]; frame.hasResumedSamples {
			return 0
		} else if frame.rows.Count() > 0 {
			first = min(first, frame.rows.Start)
		}
	}
	return first
}

// HasBackfill reports whether SendBackfill has work to do.
func (s *Sender) HasBackfill(now time.Duration) bool {
	l, _ := s.findBackfill(now)
	return l != nil
}

// SendBackfill sends at most one backfill frame, which bounds the time for which it delays a Write.
func (s *Sender) SendBackfill(now time.Duration) {
	s.updateReadiness(now)
	if l, rows := s.findBackfill(now); l != nil {
		if err := s.sendBackfillFrame(now, l, rows); err != nil {
			s.reportError(err)
			l.backfill.retryAt = now + backfillRetryDelay
		}
	}
}

// sendBackfillFrame sends a prefix of requested at nominal bounds.
func (s *Sender) sendBackfillFrame(now time.Duration, l *lane, requested rangeset.Range) error {
	b := &l.backfill
	rowSchema, scope := s.spool.GetSchemaAt(requested.Start), s.spool.GetTimestampScopeAt(requested.Start)
	if b.schema != rowSchema || b.scope != scope {
		// One segment is open per lane, so the last one has to be saved before its header changes.
		if b.segment != nil && len(b.segment.unsaved) > 0 {
			b.retryAt = now + lan.HeartbeatInterval
			return nil
		}
		s.closeSegment(l, &b.segment)
		*b = backfill{schema: rowSchema, scope: scope, reader: s.spool.NewReader(l.priority)}
	}
	channels := b.schema.Lanes[l.priority].Channels
	// A read can return one row more than its limit.
	maxRowLimit := codec.GetRowLimit(len(channels)) - 1
	if b.segment == nil {
		b.rowLimit = min(1+backfillFrameSize/max(len(channels), 1), maxRowLimit)
	}
	b.usedAt = now
	parameters := s.getBackfillParameters(l)
	requested, parameters.IsTimeEstimated = s.spool.CutAtDispute(requested)
	rows, err := b.reader.Read(requested, b.rowLimit, &b.block)
	if err != nil {
		return err
	}
	if len(b.block.Times) == 0 {
		s.spool.MarkSaved(l.priority, rows)
		return nil
	}
	if b.segment == nil {
		header := protocol.SegmentHeader{
			Priority: l.priority, Backfill: true, SchemaHash: b.schema.Hash, TimestampScope: b.scope,
			BootCount: s.spool.GetRunNumberAt(rows.Start),
		}
		b.segment, b.endIndex = s.openSegment(lan.ClassBackfill, header, channels), l.backfilledEnd
		// Shore knows only the guard sets that it has derived from a registered channel list.
		b.segment.namesGuards = b.segment.namesGuards && b.schema.Hash == s.spool.Schema().Hash
	}
	if rows.Start < b.endIndex {
		b.endIndex = 0 // A refill has started over.
	}
	// The frame can overtake the report of the loss, and shore would take the rows before it to be complete.
	if s.spool.HasUnreportedLoss(rangeset.Range{Start: b.endIndex, End: rows.Start}) {
		parameters.Skip = schema.SkipInterruption
	}
	b.endIndex, parameters.Rows = rows.End, schema.FrameRows{IsStated: true, Start: rows.Start, End: rows.End}
	frame := s.encodeFrame(b.segment, &b.block, b.reader.GetTags(), parameters)
	frame.rows, frame.isNominal = rows, true
	l.inFlight.Add(rows)
	s.sendFrame(now, b.segment, frame)
	s.backfillSent += uint64(len(frame.Payload))
	if len(b.block.Times) >= b.rowLimit {
		fittingRowCount := b.rowLimit * backfillFrameSize / len(frame.Payload)
		b.rowLimit = max(1, min(fittingRowCount, 2*b.rowLimit, maxRowLimit))
	}
	return nil
}

// expireBackfill closes a backfill segment that is stuck or idle.
func (s *Sender) expireBackfill(now time.Duration, l *lane) {
	b := &l.backfill
	isIdle := b.reader != nil && now-b.usedAt >= backfillIdleTime &&
		(b.segment == nil || len(b.segment.unsaved) == 0) &&
		(now-b.usedAt >= maxBackfillIdleTime || s.spool.GetPending(l.priority).CountOutside(l.inFlight) == 0)
	if isIdle || b.segment.isOverLimit(now) {
		s.closeSegment(l, &b.segment)
		*b = backfill{}
	}
}

// rejectBackfill starts over. Shore nearly always knows the schema of an earlier start, so it is
// uploaded only after a keyframe that names it was rejected.
func (s *Sender) rejectBackfill(now time.Duration, l *lane) {
	b := &l.backfill
	if b.schema.Hash != s.spool.Schema().Hash && b.segment.getSavedCount() == 0 {
		s.uploadSchema(now, b.schema)
	}
	s.closeSegment(l, &b.segment)
	b.retryAt = now + backfillRetryDelay
}

// countLaneBackfill returns the rows of l that wait for backfill, and those plus the rows in unsaved backfill frames.
func (s *Sender) countLaneBackfill(l *lane) (waiting, unsaved uint64) {
	waiting = s.spool.GetPending(l.priority).CountOutside(l.inFlight)
	unsaved = waiting
	if g := l.backfill.segment; g != nil {
		for index := range g.unsaved {
			unsaved += g.unsaved[index].rows.Count()
		}
	}
	return waiting, unsaved
}

// countBackfillRows returns each result of countLaneBackfill for the lane that has the most.
func (s *Sender) countBackfillRows() (waiting, unsaved uint64) {
	for priority := range s.lanes {
		laneWaiting, laneUnsaved := s.countLaneBackfill(&s.lanes[priority])
		waiting, unsaved = max(waiting, laneWaiting), max(unsaved, laneUnsaved)
	}
	return waiting, unsaved
}

// countBackfillSamples measures backfill's progress, which the rows of the fullest lane do not: lanes go in turn.
func (s *Sender) countBackfillSamples() (count uint64) {
	for priority := range s.lanes {
		_, unsaved := s.countLaneBackfill(&s.lanes[priority])
		count += unsaved * uint64(max(len(s.lanes[priority].Channels), 1))
	}
	return count
}
