package send

import (
	"errors"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// reportInterval is the shortest time between reports.
	reportInterval = 200 * time.Millisecond
	// maxUnsavedReports holds reports back during an outage.
	maxUnsavedReports  = 16
	maxClosesPerReport = 4096
)

// senderSession is the part of a Sender that mirrors the Demux's state, and ends with it.
type senderSession struct {
	identity link.Identity
	queues   [link.ClassCount]*classQueue

	reportFlow *Flow
	// unsavedCloses holds the closed flows of each unsaved report.
	unsavedCloses  [][]link.FlowID
	reportTime     time.Duration
	reportedOffset uint64
	status         *protocol.GatewayStatus

	// The outbox is held up to outboxOffset; outboxTail is its last, incomplete item.
	outboxOffset uint64
	outboxTail   []byte
	// deferredAck is an acknowledgement whose committed ranges wait for more of the outbox.
	deferredAck *link.Ack
}

func newSenderSession(incarnation uint64) *senderSession {
	s := &senderSession{identity: link.Identity{Incarnation: incarnation}, reportTime: -reportInterval}
	for class := range link.ClassCount {
		s.queues[class] = &classQueue{class: class}
	}
	s.reportFlow = &Flow{queue: s.queues[link.Control]}
	s.queues[link.Control].flows = []*Flow{s.reportFlow}
	return s
}

// countBoundDevices counts the open control flows of devices whose binding is saved.
func (s *senderSession) countBoundDevices() (count int) {
	for _, flow := range s.queues[link.Control].flows {
		if flow != s.reportFlow && flow.savedCount > 0 && !flow.isClosed {
			count++
		}
	}
	return count
}

// queueReport queues a report if there is news and it is not too early.
func (s *senderSession) queueReport(now time.Duration) {
	if now-s.reportTime < reportInterval || len(s.unsavedCloses) >= maxUnsavedReports {
		return
	}
	message := link.Report{OutboxOffset: s.outboxOffset, Status: s.status}
	for _, queue := range s.queues {
		count := min(len(queue.closedHandles), maxClosesPerReport)
		for _, handle := range queue.closedHandles[:count] {
			message.Closed = append(message.Closed, link.FlowID{Class: queue.class, Handle: handle})
		}
		queue.closedHandles = queue.closedHandles[count:]
	}
	if message.Status == nil && len(message.Closed) == 0 && s.outboxOffset == s.reportedOffset {
		return
	}
	s.reportFlow.enqueue(now, message.Append(nil))
	// Until a report confirms the outbox every replica repeats it, which can fill a faded downlink.
	s.reportFlow.Expedite()
	s.unsavedCloses = append(s.unsavedCloses, message.Closed)
	s.reportTime, s.reportedOffset, s.status = now, s.outboxOffset, nil
}

// applyAck takes the outbox bytes and the committed ranges of an acknowledgement of this session.
func (s *senderSession) applyAck(message *link.Ack) error {
	if end := message.OutboxOffset + uint64(len(message.OutboxData)); message.OutboxOffset <= s.outboxOffset && end > s.outboxOffset {
		s.outboxTail = append(s.outboxTail, message.OutboxData[s.outboxOffset-message.OutboxOffset:]...)
		s.outboxOffset = end
		if err := s.dispatchOutbox(); err != nil {
			return err
		}
	}
	if s.deferredAck != nil && s.deferredAck.OutboxEnd <= s.outboxOffset {
		s.commitBlocks(s.deferredAck)
		s.deferredAck = nil
	}
	if message.OutboxEnd <= s.outboxOffset {
		s.commitBlocks(message)
	} else if s.deferredAck == nil {
		// Keeping the oldest lets commitment advance while the outbox keeps growing.
		message.OutboxData, s.deferredAck = nil, message
	}
	return nil
}

func (s *senderSession) dispatchOutbox() error {
	for {
		reader := wire.NewReader(s.outboxTail)
		item := link.ReadOutboxItem(reader)
		if errors.Is(reader.Err(), wire.ErrTruncated) && len(s.outboxTail) <= link.MaxOutboxBytes {
			return nil
		}
		flows := s.queues[item.Flow.Class].flows
		if int(item.Flow.Handle) >= len(flows) || item.Flow == link.SessionFlowID {
			reader.Fail(fmt.Errorf("flow %d of class %d does not exist", item.Flow.Handle, item.Flow.Class))
		}
		if err := reader.Err(); err != nil {
			return fmt.Errorf("parse outbox item: %w", err)
		}
		s.outboxTail = reader.ReadRest()
		switch flow := flows[item.Flow.Handle]; {
		case flow.isStopped:
		case len(item.Directive) > 0:
			flow.handler.HandleDirective(item.Directive)
		default:
			flow.stop()
			flow.handler.HandleRejection(flow)
		}
	}
}

func (s *senderSession) commitBlocks(message *link.Ack) {
	for class, queue := range s.queues {
		queue.commitBlocks(message.Committed[class])
	}
	for uint64(len(s.unsavedCloses)) > s.reportFlow.writtenCount-s.reportFlow.savedCount {
		for _, id := range s.unsavedCloses[0] {
			queue := s.queues[id.Class]
			queue.freeHandles = append(queue.freeHandles, id.Handle)
		}
		s.unsavedCloses = s.unsavedCloses[1:]
	}
}
