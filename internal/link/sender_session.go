package link

import (
	"errors"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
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
	identity identity
	queues   [ClassCount]*classQueue

	reportFlow *Flow
	// unsavedCloses holds the closed flows of each unsaved report.
	unsavedCloses  [][]flowID
	reportTime     time.Duration
	reportedOffset uint64
	status         *protocol.GatewayStatus

	// The outbox is held up to outboxOffset; outboxTail is its last, incomplete item.
	outboxOffset uint64
	outboxTail   []byte
	// deferredAck is an acknowledgement whose committed ranges wait for more of the outbox.
	deferredAck *ack
}

func newSenderSession(incarnation uint64) *senderSession {
	s := &senderSession{identity: identity{incarnation: incarnation}, reportTime: -reportInterval}
	for class := range ClassCount {
		s.queues[class] = &classQueue{class: class}
	}
	s.reportFlow = &Flow{queue: s.queues[Control]}
	s.queues[Control].flows = []*Flow{s.reportFlow}
	return s
}

// countBoundDevices counts the open control flows of devices whose binding is saved.
func (s *senderSession) countBoundDevices() (count int) {
	for _, flow := range s.queues[Control].flows {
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
	message := report{outboxOffset: s.outboxOffset, status: s.status}
	for _, queue := range s.queues {
		count := min(len(queue.closedHandles), maxClosesPerReport)
		for _, handle := range queue.closedHandles[:count] {
			message.closed = append(message.closed, flowID{queue.class, handle})
		}
		queue.closedHandles = queue.closedHandles[count:]
	}
	if message.status == nil && len(message.closed) == 0 && s.outboxOffset == s.reportedOffset {
		return
	}
	s.reportFlow.enqueue(now, message.append(nil))
	// Until a report confirms the outbox every replica repeats it, which can fill a faded downlink.
	s.reportFlow.Expedite()
	s.unsavedCloses = append(s.unsavedCloses, message.closed)
	s.reportTime, s.reportedOffset, s.status = now, s.outboxOffset, nil
}

// applyAck takes the outbox bytes and the committed ranges of an acknowledgement of this session.
func (s *senderSession) applyAck(message *ack) error {
	if end := message.outboxOffset + uint64(len(message.outboxData)); message.outboxOffset <= s.outboxOffset && end > s.outboxOffset {
		s.outboxTail = append(s.outboxTail, message.outboxData[s.outboxOffset-message.outboxOffset:]...)
		s.outboxOffset = end
		if err := s.dispatchOutbox(); err != nil {
			return err
		}
	}
	if s.deferredAck != nil && s.deferredAck.outboxEnd <= s.outboxOffset {
		s.commitBlocks(s.deferredAck)
		s.deferredAck = nil
	}
	if message.outboxEnd <= s.outboxOffset {
		s.commitBlocks(message)
	} else if s.deferredAck == nil {
		// Keeping the oldest lets commitment advance while the outbox keeps growing.
		message.outboxData, s.deferredAck = nil, message
	}
	return nil
}

func (s *senderSession) dispatchOutbox() error {
	for {
		reader := wire.NewReader(s.outboxTail)
		item := readOutboxItem(reader)
		if errors.Is(reader.Err(), wire.ErrTruncated) && len(s.outboxTail) <= maxOutboxBytes {
			return nil
		}
		flows := s.queues[item.flow.class].flows
		if int(item.flow.handle) >= len(flows) || item.flow == sessionFlowID {
			reader.Fail(fmt.Errorf("flow %d of class %d does not exist", item.flow.handle, item.flow.class))
		}
		if err := reader.Err(); err != nil {
			return fmt.Errorf("parse outbox item: %w", err)
		}
		s.outboxTail = reader.ReadRest()
		switch flow := flows[item.flow.handle]; {
		case flow.isStopped:
		case len(item.directive) > 0:
			flow.handler.HandleDirective(item.directive)
		default:
			flow.stop()
			flow.handler.HandleRejection(flow)
		}
	}
}

func (s *senderSession) commitBlocks(message *ack) {
	for class, queue := range s.queues {
		queue.commitBlocks(message.committed[class])
	}
	for uint64(len(s.unsavedCloses)) > s.reportFlow.writtenCount-s.reportFlow.savedCount {
		for _, id := range s.unsavedCloses[0] {
			queue := s.queues[id.class]
			queue.freeHandles = append(queue.freeHandles, id.handle)
		}
		s.unsavedCloses = s.unsavedCloses[1:]
	}
}
