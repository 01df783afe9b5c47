package api

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/twin"
)

// feed turns one site's log into the messages of one subscription. It collects changes, and
// flush takes them.
type feed[Message any] interface {
	// resume restores previous.state, which flush returned, or reports false if a snapshot is needed.
	resume(previous *cursor) bool
	// addSnapshot replaces the feed's state and adds all of it to the next message.
	addSnapshot(state *snapshot) error
	// addBatches adds a prefix of batches, at least one. It returns the prefix's length, and
	// whether the subscriber has anything to receive.
	addBatches(batches []*twin.Batch) (count int, hasChanges bool)
	// flush returns the next message, with ages as of progress, and the feed's state after it.
	flush(progress *apiv1.Progress) (message *Message, state []byte)
	close()
}

// session serves one site's part of a subscription from a local replica. It has no queue: it
// reads the twin's ring of batches at its own pace, so a subscriber that stops reading holds one
// message and delays nobody.
type session[Message any] struct {
	site   *site
	target *target
	feed   feed[Message]
	// coalesceInterval is the least time between two reads of the ring.
	coalesceInterval time.Duration
	// receivedAt is the monotonic time at which the request arrived.
	receivedAt time.Duration
	send       func(*Message) error

	cursor cursor
	sentAt time.Duration
}

// run sends messages until it fails. previous is nil for a new subscription.
func (s *session[Message]) run(ctx context.Context, previous *cursor) error {
	if err := s.start(ctx, previous); err != nil {
		return err
	}
	confirmation := s.site.getNextConfirmation()
	for isConfirmed := false; ; {
		readAt := clock.Now()
		wake, err := s.sendChanges(isConfirmed && readAt-s.sentAt >= heartbeatInterval/2)
		if err != nil {
			return err
		}
		if wake != nil {
			time.Sleep(readAt + s.coalesceInterval - clock.Now())
			select {
			case <-wake:
			case <-confirmation.done:
			case <-ctx.Done():
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-confirmation.done:
			if confirmation.err != nil {
				return confirmation.err
			}
			confirmation, isConfirmed = s.site.getNextConfirmation(), true
		default:
			isConfirmed = false
		}
	}
}

func (s *session[Message]) start(ctx context.Context, previous *cursor) error {
	if err := s.site.waitForQuorum(ctx); err != nil {
		return err
	}
	if previous == nil {
		return s.sendSnapshot(nil)
	}
	if !s.site.holdsPosition(previous.position) || !s.feed.resume(previous) {
		return s.sendSnapshot(&previous.position)
	}
	s.cursor.position = previous.position
	_, err := s.sendChanges(true)
	return err
}

// holdsPosition reports whether p is an entry of this replica's log, with all later ones in the ring.
func (s *site) holdsPosition(p position) bool {
	var current position
	s.twin.View(func(view *twin.View) { current = position{view.Index(), view.TimeMs()} })
	if p.index >= current.index || p.index == 0 {
		return p == current
	}
	batches, _, isHeld := s.twin.ReadBatches(p.index - 1)
	return isHeld && len(batches) > 0 && p == position{batches[0].Index, batches[0].TimeMs}
}

// sendSnapshot sends the current state. previous, if not nil, is the position that the subscriber holds.
func (s *session[Message]) sendSnapshot(previous *position) error {
	t := *s.target
	if previous != nil {
		// The patterns were accepted before; a channel that has since gone must not end the stream.
		t.required = nil
	}
	state, err := s.site.copySnapshot(&t, true)
	if err == nil {
		err = s.feed.addSnapshot(state)
	}
	if err != nil {
		return err
	}
	progress := &apiv1.Progress{Snapshot: true}
	if previous != nil {
		progress.Missed = &apiv1.Missed{
			AfterIndex: previous.index, ThroughIndex: state.index, From: convertTime(previous.timeMs), To: convertTime(state.timeMs),
		}
	}
	s.cursor.position = state.position
	return s.flush(progress)
}

// sendChanges sends at most one message. It returns a channel that signals the next batch, or
// nil if more are ready.
func (s *session[Message]) sendChanges(isHeartbeatDue bool) (<-chan struct{}, error) {
	batches, wake, isHeld := s.site.twin.ReadBatches(s.cursor.index)
	if !isHeld {
		previous := s.cursor.position
		return nil, s.sendSnapshot(&previous)
	}
	hasChanges := false
	if len(batches) > 0 {
		var count int
		if count, hasChanges = s.feed.addBatches(batches); count < len(batches) {
			wake = nil
		}
		s.cursor.position = position{batches[count-1].Index, batches[count-1].TimeMs}
	}
	if !hasChanges && !isHeartbeatDue {
		return wake, nil
	}
	return wake, s.flush(&apiv1.Progress{})
}

func (s *session[Message]) flush(progress *apiv1.Progress) error {
	// Elapsed time is read before cluster time, so a pause between them makes values look older.
	s.sentAt = clock.Now()
	nowMs, err := s.site.getNowMs()
	if err != nil {
		return err
	}
	progress.Site, progress.Index, progress.EntryTimeMs = s.site.name, s.cursor.index, s.cursor.timeMs
	progress.ClusterTimeMs, progress.ElapsedUs = nowMs, (s.sentAt - s.receivedAt).Microseconds()
	message, state := s.feed.flush(progress)
	s.cursor.state = state
	progress.Cursor = s.cursor.encode()
	return s.send(message)
}
