package session

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol"
)

// minCheckpointInterval limits the checkpoints of a spool whose files are small.
const minCheckpointInterval = time.Second

// changeEpoch is the one transition between epochs, for a directive whose epoch is not the spool's.
// Everything that shore has confirmed ends here. The error, if there is one, ends the connection.
func (s *Sender) changeEpoch(now time.Duration, directive *protocol.Directive) error {
	previous := s.spool.GetEpoch()
	s.reportError(s.spool.StartEpoch(directive.Epoch, directive.Checkpoint))
	if previous == 0 {
		// Nothing was confirmed yet, and shore takes the incarnation into whichever epoch it is in.
		return nil
	}
	for priority := range s.lanes {
		// The new epoch has no live values, so each lane resumes with all of its latest samples.
		s.lanes[priority].savedEnd, s.lanes[priority].earlierSamples = 0, nil
		s.lanes[priority].markUnsentSamples()
	}
	for _, retired := range s.retired {
		retired.hasUnsentSample = true
	}
	s.startIncarnation()
	s.updateOverrides(now)
	return fmt.Errorf("shore's epoch changed from %v to %v: registering again", previous, directive.Epoch)
}

// startIncarnation ends all segments and the registration. The next connection registers anew.
func (s *Sender) startIncarnation() {
	s.closeAllSegments()
	s.incarnation = protocol.SegmentID{Device: s.name, Incarnation: s.incarnation}.Hash()
	s.control = newControl()
	for priority := range s.lanes {
		clear(s.lanes[priority].hasLiveSample)
	}
}

// sendCheckpoint tells shore how far the spool is saved: after a registration, and then once per spool
// file, whose start is the checkpoint's time. A restored twin gets at most one file twice
// (journal/decisions/epochs.md). One follows a loss too, after which no backfill frame may come to show that
// nothing else is pending. One also follows each lane's first row, since no frame covers the rows between two starts.
func (s *Sender) sendCheckpoint(now time.Duration) {
	c := &s.control
	if now < c.checkpointAt {
		return
	}
	c.checkpointAt = now + minCheckpointInterval
	if checkpoint := s.spool.GetCheckpoint(); s.needsCheckpoint(&checkpoint) &&
		!s.hasUnsavedFrameBefore(checkpoint.EndIndex) {
		c.checkpoint = checkpoint
		s.sendControl(now, &checkpoint)
	}
}

// hasUnsavedFrameBefore reports whether a frame is in flight whose rows end by endIndex, which the spool has dropped
// since. A checkpoint would overtake it, and alarms would take its rows to be evaluated.
func (s *Sender) hasUnsavedFrameBefore(endIndex uint64) bool {
	for priority := range s.lanes {
		for _, g := range [...]*segment{s.lanes[priority].live, s.lanes[priority].backfill.segment} {
			if g != nil && slices.ContainsFunc(g.unsaved, func(frame unsavedFrame) bool {
				return frame.rows.Count() > 0 && frame.rows.End <= endIndex
			}) {
				return true
			}
		}
	}
	return false
}

func (s *Sender) needsCheckpoint(next *protocol.Checkpoint) bool {
	c := &s.control
	isPassed := func(index uint64) bool { return c.checkpoint.EndIndex < index && index <= next.EndIndex }
	return isPassed(c.lostEndIndex) || slices.ContainsFunc(s.spool.ListLaneStarts(), isPassed) ||
		next.TimestampScope != c.checkpoint.TimestampScope || next.TimeMs != c.checkpoint.TimeMs ||
		next.BootCount != c.checkpoint.BootCount
}

// HasUnsavedReport reports whether a loss or a checkpoint is still to be saved. Until then, shore can take rows to be
// pending that the spool does not have.
func (s *Sender) HasUnsavedReport() bool {
	return s.control.hasUnsavedReport() || s.spool.HasUnreportedLosses() ||
		s.needsCheckpoint(new(s.spool.GetCheckpoint()))
}
