package query

import (
	"sync"
	"sync/atomic"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// historySender sends the messages of one StreamHistory, and heartbeats between them. On a busy node any step of a scan
// can outlast the client's timeout. So a stream without progress falls silent, and its client fails over, only if
// its replica is not ready or after admission.RequestTimeout.
type historySender struct {
	replica live.Replica
	// position is the next heartbeat: the present device and progress, without chunks.
	position              atomic.Pointer[apiv1.StreamHistoryResponse]
	isQueued, hasProgress atomic.Bool
	// stop returns after the last heartbeat.
	stop func()

	// mutex guards the rest.
	mutex sync.Mutex
	send  func(*apiv1.StreamHistoryResponse) error
	// sentAt is the time of the last message with chunks. progressAt is also that of the last span or wait for a slot.
	sentAt, progressAt time.Time
}

// startHistorySender takes the device at which the stream starts or resumes.
func startHistorySender(
	replica live.Replica, firstDevice string, send func(*apiv1.StreamHistoryResponse) error,
) *historySender {
	s := &historySender{replica: replica, send: send, sentAt: time.Now(), progressAt: time.Now()}
	s.position.Store(&apiv1.StreamHistoryResponse{Device: firstDevice})
	done := make(chan struct{})
	s.stop = func() { done <- struct{}{} }
	go func() {
		for ticks := time.Tick(historyFlushInterval); ; {
			select {
			case <-done:
				return
			case <-ticks:
				s.sendHeartbeat()
			}
		}
	}()
	return s
}

func (s *historySender) reportProgress() { s.hasProgress.Store(true) }

func (s *historySender) sendMessage(message *apiv1.StreamHistoryResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.position.Store(&apiv1.StreamHistoryResponse{Device: message.Device, Progress: message.Progress})
	s.sentAt, s.progressAt = time.Now(), time.Now()
	return s.send(message)
}

func (s *historySender) sendHeartbeat() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.sentAt) < historyFlushInterval {
		return
	}
	hasProgress := s.hasProgress.Swap(false) || s.isQueued.Load()
	if hasProgress {
		s.progressAt = time.Now()
	}
	if hasProgress || time.Since(s.progressAt) < admission.RequestTimeout && s.replica.GetStatus().GetReady() {
		_ = s.send(s.position.Load()) // The next message fails too.
	}
}
