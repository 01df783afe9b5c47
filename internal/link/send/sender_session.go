package send

import (
	"fmt"
	"slices"
	"time"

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
	// controlFlows holds the running flows of control segments.
	controlFlows map[protocol.SegmentID]*Flow
	// isControlFirst holds from a rejection until Control is empty. Shore may lack what Control carries, as a new epoch
	// lacks every registration, and then rejects each new keyframe, which on a slow link would never let Control pass.
	isControlFirst bool

	reportFlow     *Flow
	unsavedReports []unsavedReport
	reportTime     time.Duration
	status         *protocol.GatewayStatus

	// Shore has each feed up to announcedSerials at least, and the Sender has applied it up to heldSerials.
	announcedSerials, heldSerials [link.FeedCount]uint64
	pendingCommits                []pendingCommit
}

// unsavedReport holds the flows whose close a report states.
type unsavedReport struct {
	queueTime time.Duration
	closed    []link.FlowID
}

// pendingCommit holds committed blocks whose payloads are not saved until the feed of rejections is held
// up to rejectionSerial, because it says which of them the twin could not decode.
type pendingCommit struct {
	rejectionSerial uint64
	blocks          []*sentBlock
}

func newSenderSession(incarnation uint64) *senderSession {
	s := &senderSession{
		identity: link.Identity{Incarnation: incarnation}, reportTime: -reportInterval,
		controlFlows: map[protocol.SegmentID]*Flow{},
	}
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

// isFeedBehind reports whether shore has announced an item of a feed that has not arrived.
func (s *senderSession) isFeedBehind() bool {
	for kind, serial := range s.announcedSerials {
		if s.heldSerials[kind] < serial {
			return true
		}
	}
	return false
}

// queueReport queues a report if there is news and it is not too early.
func (s *senderSession) queueReport(now time.Duration) {
	if now-s.reportTime < reportInterval || len(s.unsavedReports) >= maxUnsavedReports {
		return
	}
	message := link.Report{Status: s.status}
	for _, queue := range s.queues {
		count := min(len(queue.closedHandles), maxClosesPerReport)
		for _, handle := range queue.closedHandles[:count] {
			message.Closed = append(message.Closed, link.FlowID{Class: queue.class, Handle: handle})
		}
		queue.closedHandles = queue.closedHandles[count:]
	}
	if message.Status == nil && len(message.Closed) == 0 {
		return
	}
	s.reportFlow.enqueue(now, message.Append(nil))
	// A status must not wait behind the registrations of a takeover.
	s.reportFlow.moveMessages(0)
	s.unsavedReports = append(s.unsavedReports, unsavedReport{now, message.Closed})
	s.reportTime, s.status = now, nil
}

// applyAck takes the committed ranges and the feed serials of an acknowledgement of this session. It fails if shore
// has applied a block that was never formed: the block with that number would count as saved without being applied.
func (s *senderSession) applyAck(message *link.Ack) error {
	for class, queue := range s.queues {
		if end := message.Committed[class].GetEnd(); end > queue.nextNumber {
			return fmt.Errorf("block %d of class %d is acknowledged, but only %d were sent", end-1, class,
				queue.nextNumber)
		}
	}
	for kind, serial := range message.FeedSerials {
		s.announcedSerials[kind] = max(s.announcedSerials[kind], serial)
	}
	pending := pendingCommit{rejectionSerial: message.FeedSerials[link.Rejections]}
	for class, queue := range s.queues {
		pending.blocks = queue.takeCommitted(pending.blocks, message.Committed[class])
		queue.repeatRefused(message.Refused[class])
	}
	if len(pending.blocks) > 0 {
		s.pendingCommits = append(s.pendingCommits, pending)
	}
	s.completeCommits()
	return nil
}

// completeCommits reports blocks as saved once every rejection that preceded their commit is known.
func (s *senderSession) completeCommits() {
	s.pendingCommits = slices.DeleteFunc(s.pendingCommits, func(pending pendingCommit) bool {
		if pending.rejectionSerial > s.heldSerials[link.Rejections] {
			return false
		}
		for _, sent := range pending.blocks {
			sent.markCommitted()
		}
		return true
	})
	for uint64(len(s.unsavedReports)) > s.reportFlow.writtenCount-s.reportFlow.savedCount {
		for _, id := range s.unsavedReports[0].closed {
			queue := s.queues[id.Class]
			queue.freeHandles = append(queue.freeHandles, id.Handle)
		}
		s.unsavedReports = s.unsavedReports[1:]
	}
}

// applyBatch passes the items of the next record of a feed to their flows' handlers.
func (s *senderSession) applyBatch(kind link.DownloadKind, record []byte) error {
	batch, err := link.DecodeBatch(record)
	if err != nil {
		return err
	}
	if s.identity.SessionID == 0 {
		s.identity.SessionID = batch.SessionID
	}
	if batch.SessionID != s.identity.SessionID || batch.AfterSerial != s.heldSerials[kind] {
		return fmt.Errorf("batch of session %d follows serial %d; expected session %d and serial %d",
			batch.SessionID, batch.AfterSerial, s.identity.SessionID, s.heldSerials[kind])
	}
	for _, item := range batch.Items {
		flows := s.queues[item.Flow.Class].flows
		if int(item.Flow.Handle) >= len(flows) || item.Flow == link.SessionFlowID {
			return fmt.Errorf("batch names flow %d of class %d, which does not exist", item.Flow.Handle,
				item.Flow.Class)
		}
		switch flow := flows[item.Flow.Handle]; {
		case flow.isStopped || item.Serial <= flow.openSerials[kind]:
		case kind == link.Directives:
			flow.handler.HandleDirective(item.Payload)
		default:
			flow.stop()
			s.isControlFirst = true
			flow.handler.HandleRejection(flow)
		}
	}
	s.heldSerials[kind] = batch.LastSerial
	s.completeCommits()
	return nil
}
