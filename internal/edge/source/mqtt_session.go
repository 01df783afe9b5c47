package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/edge/deadletter"
	"twinsync.example/twinsync/internal/schema/record"
)

const (
	mqttKeepAlive    = 5 * time.Second
	mqttPingInterval = 250 * time.Millisecond
	maxMessageSize   = 1 << 20
	// commitInterval is the least time between the starts of two syncs.
	commitInterval = 10 * time.Millisecond
	// finalCommitTimeout limits the end of a session. The broker repeats what stays unacknowledged.
	finalCommitTimeout = 2 * time.Second
	// minBrokerWindow is the lowest usual limit on a broker's unacknowledged messages.
	minBrokerWindow = 10
	// windowIdleTimeout is the pause after which a window that may be full counts as full.
	windowIdleTimeout = 5 * time.Millisecond
	// maxAssemblyDelay is how long incomplete scans may delay an acknowledgement.
	maxAssemblyDelay = 500 * time.Millisecond
	// maxBatchSize is the size of the payloads from which their scans are written before further ones are decoded.
	maxBatchSize = 256 << 10
	// maxDeferral is how long live messages wait for the dead letters that they have released.
	maxDeferral = 5 * time.Second
	// maxRejectedCount stops reading until the disk has taken that many invalid messages.
	maxRejectedCount = 1024
)

// commit is what has to be durable before its packetIDs are acknowledged.
type commit struct {
	packetIDs []uint16
	rejected  []deadletter.Message
	origins   []byte
	// isReread means that the oldest outdated file of dead letters has been written, except for remaining.
	isReread  bool
	remaining []deadletter.Message
	// isPostponed means that some of remaining wait for a decision of the live messages.
	isPostponed bool
	// err ends the session, and storeErr is a warning.
	err, storeErr error
}

// mqttSession reads values with a timestamp from a persistent session, and the others from a clean one. A queued
// message without a timestamp would look fresh, and no ping measures its wait; see journal/decisions/mqtt-sessions.md.
type mqttSession struct {
	*mqttAdapter
	scans *scanWriter
	// A client that is not needed has no Messages, and a Context that never ends.
	persistent, clean *mqtt.Client
	// assembling holds the messages since assemblyStart whose samples can be in scans.
	assembling    []uint16
	assemblyStart time.Time
	// deferred holds the records that have made a decision for which dead letters wait. Those are older, and go first.
	deferred   []record.Record
	deferredAt time.Time
	// next collects the following commit. running is nil unless one is in progress.
	next    commit
	running chan *commit
	// unacknowledgedCount reaches its maximum whenever the broker's window is full.
	unacknowledgedCount    atomic.Int64
	maxUnacknowledgedCount int64
	lastMessageTime        time.Time
	// originsFailedAt spaces the attempts to save the origins.
	originsFailedAt time.Time
}

func (a *mqttAdapter) runSession(ctx context.Context, writer *rowWriter) (err error) {
	defer func() {
		if a.stalledAt = (time.Time{}); mqtt.IsTimeout(err) {
			a.stalledAt = time.Now().Add(-mqttKeepAlive)
		}
	}()
	a.openState(writer)
	unused := &mqtt.Client{Context: context.Background()}
	s := &mqttSession{mqttAdapter: a, persistent: unused, clean: unused}
	defer func() {
		for _, client := range []*mqtt.Client{s.clean, s.persistent} {
			if client != unused {
				client.Close()
			}
		}
	}()
	if err := s.openConnections(ctx, writer); err != nil {
		return err
	}
	a.resetTopics()
	writer.reportConnected("mqtt_version", cmp.Or(s.persistent.Version, s.clean.Version),
		"is_session_resumed", s.persistent.IsResumed)
	s.scans = newScanWriter(writer, 0)
	commitContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	err = s.readMessages(ctx, commitContext)
	defer time.AfterFunc(finalCommitTimeout, cancel).Stop()
	s.addDeferredRecords()
	if s.scans.drain(); s.running != nil {
		err = cmp.Or(err, s.finishCommit(<-s.running))
	}
	if ctx.Err() == nil {
		s.skipLostSamples(s.hasPersistentSession, writer)
	}
	if s.next.packetIDs = append(s.next.packetIDs, s.assembling...); s.next.err != nil || writer.sinkError != nil {
		s.next.packetIDs, s.next.isReread = nil, false
	}
	if s.startCommit(commitContext); s.running != nil {
		err = cmp.Or(err, s.finishCommit(<-s.running))
	}
	return err
}

func (s *mqttSession) readMessages(ctx, commitContext context.Context) error {
	for {
		if s.running == nil && !s.next.isReread {
			s.rereadBeforeDeferredRecords()
		}
		timeout := min(s.writeScans(), mqttPingInterval) // The result of CanKeepRows must be recent.
		if s.scans.sinkError != nil {
			return s.scans.sinkError
		}
		s.startCommit(commitContext)
		persistent, clean := s.persistent.Messages, s.clean.Messages
		if len(s.next.rejected) >= maxRejectedCount || s.deferred != nil {
			persistent, clean = nil, nil
		} else if persistent != nil && !s.scans.sink.CanKeepRows() {
			s.scans.warn(sinkWarning, "the disk is full and shore is out of reach, so messages wait at the broker", nil)
			persistent = nil
		}
		var ended *mqtt.Client
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(timeout):
		case finished := <-s.running:
			if err := s.finishCommit(finished); err != nil {
				return err
			}
		case message := <-persistent:
			s.addMessages(s.persistent, message)
		case message := <-clean:
			s.addMessages(s.clean, message)
		case <-s.persistent.Context.Done():
			ended = s.persistent
		case <-s.clean.Context.Done():
			ended = s.clean
		}
		if ended != nil {
			s.addLastMessages(ctx, s.persistent, len(persistent))
			s.addLastMessages(ctx, s.clean, len(s.clean.Messages))
			return context.Cause(ended.Context)
		}
	}
}

// addLastMessages takes at least count messages that wait in client, at the end of the session.
func (s *mqttSession) addLastMessages(ctx context.Context, client *mqtt.Client, count int) {
	for count > 0 && ctx.Err() == nil && s.scans.writeScans() == nil {
		count -= s.addMessages(client, <-client.Messages)
	}
}

// addMessages takes first, and up to maxBatchSize of the messages that wait in client. It returns their number.
func (s *mqttSession) addMessages(client *mqtt.Client, first mqtt.Message) int {
	messages := []mqtt.Message{first}
	for size, count := len(first.Payload), len(client.Messages); size < maxBatchSize && count > 0; count-- {
		messages = append(messages, <-client.Messages)
		size += len(messages[len(messages)-1].Payload)
	}
	var records []record.Record
	for _, message := range messages {
		decode := s.decodeCleanMessage
		if client == s.persistent {
			decode = s.decodePersistentMessage
		}
		decoded, rejected := decode(message, client.Version, s.scans.rowWriter)
		if records = append(records, decoded...); rejected != nil {
			s.next.rejected = append(s.next.rejected, *rejected)
		}
		if message.PacketID != 0 {
			if s.lastMessageTime = time.Now(); s.assembling == nil {
				s.assemblyStart = s.lastMessageTime
			}
			s.assembling = append(s.assembling, message.PacketID)
			s.maxUnacknowledgedCount = max(s.maxUnacknowledgedCount, s.unacknowledgedCount.Add(1))
		}
	}
	s.deferred, s.deferredAt = append(s.deferred, records...), time.Now()
	if !s.hasPostponedLetters || s.decisionCount == s.rereadDecisionCount {
		s.addDeferredRecords()
	}
	return len(messages)
}

func (s *mqttSession) addDeferredRecords() {
	if s.deferred != nil {
		s.scans.addRecords(s.deferred)
		s.deferred = nil
	}
}

// writeScans passes the written messages to the next commit, and returns when to call it again. The rest of a scan
// cannot arrive while the broker's window is full, so it then writes the incomplete scan.
func (s *mqttSession) writeScans() time.Duration {
	_ = s.scans.writeScans() // The error stays in sinkError.
	if s.deferred != nil {
		return commitInterval
	}
	wait := time.Until(s.assemblyStart.Add(maxAssemblyDelay))
	if s.unacknowledgedCount.Load() >= max(s.maxUnacknowledgedCount, minBrokerWindow) {
		wait = min(wait, time.Until(s.lastMessageTime.Add(windowIdleTimeout)))
	}
	if s.assembling != nil && s.scans.peer.GetDeadlineMs() != assembler.Never {
		if wait > 0 {
			return min(wait, s.scans.getTimeout())
		}
		s.scans.drain()
	}
	s.next.packetIDs, s.assembling = append(s.next.packetIDs, s.assembling...), nil
	return s.scans.getTimeout()
}

// startCommit runs s.next in the background, unless it is empty or another is running.
func (s *mqttSession) startCommit(ctx context.Context) {
	c := s.next
	savesOrigins := s.hasUnsavedOrigins && time.Since(s.originsFailedAt) >= adaptationInterval
	if s.running != nil || s.deadLetters == nil ||
		c.packetIDs == nil && c.rejected == nil && !c.isReread && !savesOrigins {
		return
	}
	if savesOrigins {
		c.origins, s.hasUnsavedOrigins = s.encodeOrigins(), false
	}
	running, sink := make(chan *commit, 1), s.scans.sink
	s.next, s.running = commit{}, running
	go func() {
		start := time.Now()
		if c.packetIDs != nil || c.isReread {
			c.err = sink.WaitUntilDurable(ctx)
		}
		if c.storeErr = s.storeCommit(&c); c.err == nil {
			s.unacknowledgedCount.Add(-int64(len(c.packetIDs)))
			s.persistent.Acknowledge(c.packetIDs)
		}
		clock.Sleep(ctx, commitInterval-time.Since(start))
		running <- &c
	}()
}

func (s *mqttSession) finishCommit(c *commit) error {
	s.running, s.next.err = nil, c.err
	if c.storeErr != nil {
		if c.origins != nil {
			s.hasUnsavedOrigins, s.originsFailedAt = true, time.Now()
		}
		s.scans.warn(deadLetterWarning, "cannot keep all invalid messages and the channels' topics on disk", c.storeErr)
	}
	return c.err
}

// WaitUntilDurable also accepts that shore has saved the rows, so that live values continue on a failing disk.
func (s *deviceSink) WaitUntilDurable(ctx context.Context) error {
	var diskErr error
	for writtenCount := uint64(0); ; {
		writtenCount = cmp.Or(writtenCount, s.Status().RowsWritten)
		err := s.Sync()
		// A full spool drops its oldest rows, which the broker no longer has.
		isDiskError := !errors.Is(err, device.ErrClosed) && !errors.Is(err, device.ErrSpoolFull)
		if isDiskError || errors.Is(err, device.ErrSpoolWrite) {
			diskErr = cmp.Or(diskErr, err)
		}
		switch status := s.Status(); {
		case diskErr != nil && status.RowsLost > s.durableLostCount.Load():
			s.durableLostCount.Store(status.RowsLost)
			return fmt.Errorf("reconnecting, so that the broker repeats lost rows: %w", diskErr)
		case err == nil, diskErr != nil && status.RowsSaved >= writtenCount:
			s.durableLostCount.Store(status.RowsLost)
			return nil
		case !clock.Sleep(ctx, commitInterval):
			return err
		}
	}
}
