// Package subscription turns the log of one replica into the messages of Subscribe and WatchCondition.
package subscription

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// Feed turns one site's log into the messages of one subscription. It collects changes, and
// flush takes them.
type Feed[Message any] interface {
	// resume restores previous.state, which flush returned, or reports false if a snapshot is needed. Without
	// isHeld, one is, and the feed restores only what outlasts a snapshot.
	resume(previous *cursor, isHeld bool) bool
	// addSnapshot replaces the feed's state and adds all of it to the next message.
	addSnapshot(state *live.Snapshot) error
	// addBatches adds a prefix of batches, at least one. It returns the prefix's length, and
	// whether the subscriber has anything to receive.
	addBatches(batches []*twin.Batch) (count int, hasChanges bool, err error)
	// dependsOnTimers reports whether an entry without commands can change what the subscriber receives.
	dependsOnTimers() bool
	// checkLag fails if the feed's state, as of cluster time entryMs, must not be sent at cluster time nowMs.
	checkLag(entryMs, nowMs int64) error
	// flush returns the next message, with ages as of progress, and the feed's state after it.
	flush(progress *apiv1.Progress) (message *Message, state []byte)
	close()
}

// Session serves one site's part of a subscription from a local replica. It has no queue: it
// reads the twin's ring of batches at its own pace, so a subscriber that stops reading holds one
// message and delays nobody.
type Session[Message any] struct {
	Site   *Site
	Target *selection.Target
	Feed   Feed[Message]
	// ReceivedAt is the monotonic time at which the request arrived.
	ReceivedAt time.Duration
	// RequestHash binds the session's cursors to its request.
	RequestHash uint64
	Send        func(*Message) error
	// AdmitSnapshot returns once there is memory for a snapshot.
	AdmitSnapshot func() error
	// RunStep calls compute, which does not block, once the subscription may use a core.
	RunStep func(compute func() error) error
	// Heartbeat is that of the stream. Without one, the session sends its own.
	Heartbeat *SharedHeartbeat

	cursor cursor
	sentAt time.Duration
	// isCatchingUp means that the next message omits batches that are ready, so another follows at once.
	isCatchingUp bool
}

// Run sends messages until it fails. encodedCursor is nil for a new subscription.
func (s *Session[Message]) Run(ctx context.Context, encodedCursor []byte) error {
	defer s.Feed.close()
	if s.Heartbeat == nil {
		s.Heartbeat = NewSharedHeartbeat()
	}
	s.cursor = cursor{site: s.Site.Name, requestHash: s.RequestHash, memberHash: s.Target.MemberHash}
	var previous *cursor
	if encodedCursor != nil {
		var err error
		previous, err = parseCursor(encodedCursor, s.RequestHash)
		if err != nil {
			return err
		}
	}
	if err := s.start(ctx, previous); err != nil {
		return err
	}
	return s.followLog(ctx)
}

// followLog sends the changes, and a heartbeat or the cursor after each confirmation if there were none.
func (s *Session[Message]) followLog(ctx context.Context) error {
	// role is nil once the session holds it.
	role, checks := s.Heartbeat.role, &s.Site.readiness
	takeRole := func() {
		if role, checks = nil, &s.Site.quorums; s.Feed.dependsOnTimers() {
			checks = &s.Site.barriers
		}
	}
	defer func() {
		if role == nil {
			<-s.Heartbeat.role
		}
	}()
	select {
	case role <- struct{}{}:
		takeRole()
	default:
	}
	confirmation := checks.getNext()
	for isConfirmed := false; ; {
		now := clock.Now()
		isDue := now-s.sentAt >= cursorInterval/2 || role == nil && now-s.Heartbeat.getSentAt() >= heartbeatInterval/2
		wake, err := s.sendChanges(isConfirmed && isDue)
		if err != nil {
			return err
		}
		if wake != nil {
			select {
			case <-wake:
			case role <- struct{}{}:
				takeRole()
				confirmation = checks.getNext()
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
			confirmation, isConfirmed = checks.getNext(), true
		default:
			isConfirmed = false
		}
	}
}

func (s *Session[Message]) start(ctx context.Context, previous *cursor) error {
	if err := s.Site.WaitForQuorum(ctx); err != nil {
		return err
	}
	if previous == nil {
		return s.sendSnapshot(nil)
	}
	isSameSelection := !previous.isOutdated && previous.memberHash == s.cursor.memberHash
	if !s.Feed.resume(previous, isSameSelection && s.Site.holdsPosition(previous.Position)) {
		return s.sendSnapshot(&previous.Position)
	}
	s.cursor.Position = previous.Position
	_, err := s.sendChanges(true)
	return err
}

// holdsPosition reports whether p is an entry of this replica's log, with all later ones in the ring.
func (s *Site) holdsPosition(p live.Position) bool {
	var current live.Position
	s.Twin.View(func(view *twin.View) { current = live.GetPosition(view) })
	if p.Epoch != current.Epoch || p.Index >= current.Index || p.Index == 0 {
		return p == current
	}
	batches, _, isHeld := s.Twin.ReadBatches(p.Index - 1)
	return isHeld && len(batches) > 0 && p.Index == batches[0].Index && p.TimeMs == batches[0].TimeMs
}

// sendSnapshot sends the current state. previous, if not nil, is the position that the subscriber holds.
func (s *Session[Message]) sendSnapshot(previous *live.Position) error {
	if err := s.AdmitSnapshot(); err != nil {
		return err
	}
	t := *s.Target
	if previous != nil {
		// The patterns were accepted before; a channel that has since gone must not end the stream.
		t.Required = nil
	}
	var state *live.Snapshot
	err := s.RunStep(func() (err error) {
		if state, err = s.Site.CopySnapshot(&t, true); err != nil {
			return err
		}
		return s.Feed.addSnapshot(state)
	})
	if err != nil {
		return err
	}
	progress := &apiv1.Progress{Snapshot: true}
	if previous != nil {
		progress.EpochChanged = previous.Epoch != 0 && previous.Epoch != state.Epoch
		progress.Missed = &apiv1.Missed{
			AfterIndex: previous.Index, ThroughIndex: state.Index, From: convert.Time(previous.TimeMs),
			To: convert.Time(state.TimeMs),
		}
	}
	s.cursor.Position, s.isCatchingUp = state.Position, false
	return s.flush(progress)
}

// sendChanges sends at most one message. It returns a channel that signals the next batch, or
// nil if more are ready.
func (s *Session[Message]) sendChanges(isHeartbeatDue bool) (<-chan struct{}, error) {
	batches, wake, isHeld := s.Site.Twin.ReadBatches(s.cursor.Index)
	if !isHeld || s.Site.Twin.GetEpoch() != s.cursor.Epoch {
		previous := s.cursor.Position
		return nil, s.sendSnapshot(&previous)
	}
	hasChanges := false
	if len(batches) > 0 {
		var count int
		err := s.RunStep(func() (err error) {
			count, hasChanges, err = s.Feed.addBatches(batches)
			return err
		})
		if err != nil {
			return nil, err
		}
		if s.isCatchingUp = count < len(batches); s.isCatchingUp {
			wake = nil
		}
		s.cursor.Index, s.cursor.TimeMs = batches[count-1].Index, batches[count-1].TimeMs
	}
	if !hasChanges && !isHeartbeatDue {
		return wake, nil
	}
	return wake, s.flush(&apiv1.Progress{})
}

func (s *Session[Message]) flush(progress *apiv1.Progress) error {
	var message *Message
	if err := s.RunStep(func() (err error) { message, err = s.buildMessage(progress); return err }); err != nil {
		return err
	}
	return s.Send(message)
}

func (s *Session[Message]) buildMessage(progress *apiv1.Progress) (*Message, error) {
	// Elapsed time is read before cluster time, so a pause between them makes values look older.
	s.sentAt = clock.Now()
	s.Heartbeat.sentAt.Store(int64(s.sentAt))
	nowMs, err := s.Site.GetNowMs()
	if err == nil && !s.isCatchingUp {
		err = s.Feed.checkLag(s.cursor.TimeMs, nowMs)
	}
	if err != nil {
		return nil, err
	}
	progress.Site = s.Site.Name
	progress.Epoch, progress.Index = s.cursor.Epoch.String(), s.cursor.Index
	progress.EntryTimeMs = s.cursor.TimeMs
	progress.ClusterTimeMs, progress.ElapsedUs = nowMs, (s.sentAt - s.ReceivedAt).Microseconds()
	message, state := s.Feed.flush(progress)
	s.cursor.state = state
	progress.Cursor = s.cursor.encode()
	return message, nil
}
