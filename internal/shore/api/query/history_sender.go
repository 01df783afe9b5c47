package query

import (
	"sync"
	"sync/atomic"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
)

// historySender sends the messages of one StreamHistory, and heartbeats while the stream waits for a slot or decodes
// spans without a selected sample. A stream that is blocked otherwise stays silent, so that its client fails over.
type historySender struct {
	// position is the next heartbeat: the present device and progress, without chunks.
	position              atomic.Pointer[apiv1.StreamHistoryResponse]
	isQueued, hasProgress atomic.Bool
	// stop returns after the last heartbeat.
	stop func()

	// mutex guards the rest.
	mutex  sync.Mutex
	send   func(*apiv1.StreamHistoryResponse) error
	sentAt time.Duration
}

func startHistorySender(send func(*apiv1.StreamHistoryResponse) error) *historySender {
	s, done := &historySender{send: send, sentAt: clock.Now()}, make(chan struct{})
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
	s.sentAt = clock.Now()
	return s.send(message)
}

func (s *historySender) sendHeartbeat() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if clock.Now()-s.sentAt >= historyFlushInterval && (s.hasProgress.Swap(false) || s.isQueued.Load()) {
		_ = s.send(s.position.Load()) // The next message fails too.
	}
}
