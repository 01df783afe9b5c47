package session

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// A segment whose unsaved frames exceed any of these limits is given up to the spool.
const (
	maxUnsavedAge        = 30 * time.Second
	maxUnsavedBytes      = 2 << 20
	maxUnsavedFrameCount = 8192
)

// unsavedFrame is a frame that is kept to be sent again through another gateway.
type unsavedFrame struct {
	lan.Frame
	sentAt time.Duration
	// rows holds the spool rows that this frame keeps from backfill while it is unsaved.
	rows rangeset.Range
	// isNominal means that saving the frame saves all of rows at nominal bounds.
	isNominal bool
	// hasAllSamples means that it has every sample of rows at nominal bounds. After a skip, it is not isNominal.
	hasAllSamples bool
	// hasResumedSamples means that the lane resumed with this frame.
	hasResumedSamples bool
	// hasFirstSample means that it has set an element of lane.hasLiveSample.
	hasFirstSample bool
	// isPreparation means that it precedes the first row of its live segment.
	isPreparation bool
	// sentEnd and guardVersion are those of the lane after a live frame.
	sentEnd      uint64
	guardVersion uint32
}

// segment is the sending end of a chain of frames.
type segment struct {
	number uint32
	class  lan.Class
	header protocol.SegmentHeader
	// encoder is nil for the control segment.
	encoder      *codec.Encoder
	nextSequence uint64
	// unsaved holds consecutive frames that end at nextSequence.
	unsaved      []unsavedFrame
	unsavedBytes int
	// namesGuards means that frames can name their guards by a hash.
	namesGuards bool
	// schemaHash names the channel list under which it has started.
	schemaHash schema.Hash
	// isEnding means that a live segment takes no more frames, and hasFormerChannels that its lane has changed.
	isEnding, hasFormerChannels bool
}

func (g *segment) getSavedCount() uint64 { return g.nextSequence - uint64(len(g.unsaved)) }

func (g *segment) hasUnsavedFrameOlderThan(now, age time.Duration) bool {
	return g != nil && len(g.unsaved) > 0 && now-g.unsaved[0].sentAt >= age
}

func (g *segment) isOverLimit(now time.Duration) bool {
	return g.hasUnsavedFrameOlderThan(now, maxUnsavedAge) ||
		g != nil && (g.unsavedBytes > maxUnsavedBytes || len(g.unsaved) > maxUnsavedFrameCount)
}

// releaseFrames forgets the frames below nextSequence and passes each to release.
func (g *segment) releaseFrames(nextSequence uint64, release func(*unsavedFrame)) {
	count := 0
	for ; count < len(g.unsaved) && g.unsaved[count].Sequence < nextSequence; count++ {
		g.unsavedBytes -= len(g.unsaved[count].Payload)
		release(&g.unsaved[count])
	}
	g.unsaved = slices.Delete(g.unsaved, 0, count)
}

// openSegment starts a segment of a lane. Its first frame will be a keyframe.
func (s *Sender) openSegment(class lan.Class, header protocol.SegmentHeader, channels []schema.Channel) *segment {
	s.lastSegmentNumber++
	id := protocol.SegmentID{Device: s.name, Incarnation: s.incarnation, Number: s.lastSegmentNumber}
	// Shore forgets replaced guards, so while they change quickly it could reject every keyframe that names them.
	namesGuards := !s.wasKeyframeRejected[class]
	s.wasKeyframeRejected[class] = false
	newEncoder := codec.NewEncoder
	if header.Backfill {
		newEncoder = codec.NewBackfillEncoder
	}
	return &segment{
		number: id.Number, class: class, header: header, encoder: newEncoder(channels, id.Hash()),
		namesGuards: namesGuards, schemaHash: cmp.Or(header.SchemaHash, s.spool.Schema().Hash),
	}
}

// encodeFrame returns the segment's next frame.
func (s *Sender) encodeFrame(
	g *segment, rows *schema.RowTable, tags []protocol.RowTag, parameters schema.Parameters,
) unsavedFrame {
	s.offerModel(g)
	g.encoder.AllowGuardSet(g.namesGuards)
	g.encoder.AllowCompactMarks(s.control.directive.Capabilities.Has(capability.CompactMarks))
	s.scratch = s.scratch[:0]
	if g.nextSequence == 0 {
		s.scratch = g.header.Append(s.scratch)
	}
	if g.header.HasRowTags() {
		s.scratch = protocol.AppendRowTags(s.scratch, tags)
	}
	// Tags name rows by their position.
	merged := *rows
	if len(tags) == 0 {
		codec.MergeRows(&merged)
	}
	s.scratch = g.encoder.Encode(s.scratch, &merged, parameters)
	return unsavedFrame{
		Frame:         lan.Frame{RowCount: uint32(len(rows.Times)), Payload: slices.Clone(s.scratch)},
		hasAllSamples: parameters.Level == 0 && !parameters.Decimated && !parameters.Rows.LacksSamples,
	}
}

// sendFrame numbers frame, keeps it until it is saved, and sends it.
func (s *Sender) sendFrame(now time.Duration, g *segment, frame unsavedFrame) {
	frame.Class = g.class
	frame.Segment = g.number
	frame.Sequence = g.nextSequence
	frame.sentAt, s.control.activeAt = now, now
	g.nextSequence++
	g.unsaved, g.unsavedBytes = append(g.unsaved, frame), g.unsavedBytes+len(frame.Payload)
	s.send(&g.unsaved[len(g.unsaved)-1].Frame)
}

// resendUnsaved continues a segment on a new connection.
func (s *Sender) resendUnsaved(g *segment) {
	for index := range g.unsaved {
		s.send(&g.unsaved[index].Frame)
	}
}

// confirmFrames handles the report that a lane's segment is saved below nextSequence.
func (s *Sender) confirmFrames(l *lane, g *segment, nextSequence uint64) {
	g.encoder.ConfirmFrames(nextSequence)
	g.releaseFrames(nextSequence, func(frame *unsavedFrame) {
		l.inFlight.Remove(frame.rows)
		l.savedEnd, l.savedGuardVersion = max(l.savedEnd, frame.sentEnd), max(l.savedGuardVersion, frame.guardVersion)
		if g.header.Backfill {
			l.backfilledEnd = frame.rows.End
		}
		if frame.isNominal {
			s.spool.MarkSaved(l.priority, frame.rows)
		} else if frame.hasAllSamples {
			s.spool.MarkDelivered(l.priority, frame.rows)
		}
	})
}

// closeSegment ends a lane's segment, if it exists, and leaves its unsaved rows to backfill.
func (s *Sender) closeSegment(l *lane, reference **segment) {
	if g := *reference; g != nil {
		g.releaseFrames(g.nextSequence, func(frame *unsavedFrame) { l.inFlight.Remove(frame.rows) })
		s.send(&lan.Close{Segment: g.number})
		*reference = nil
	}
}
