package send

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
)

func newConnectedSender(rateKbps int) *Sender {
	s := NewSender(SenderOptions{RateKbps: rateKbps})
	for index := range 3 {
		s.SetPathConnected(index, true)
	}
	s.SetDeviceCount(1)
	return s
}

func TestEmptyPacketsLeaveMostOfASlowLinkFree(t *testing.T) {
	const rateKbps, duration = 16, 10 * time.Second
	s := newConnectedSender(rateKbps)
	for now := time.Duration(0); now < duration; now += link.PollInterval {
		s.Poll(now, func(int, []byte) {})
	}
	if kbps := float64(s.GetCounters().Total) / bytesPerKilobit / duration.Seconds(); kbps > rateKbps/2 {
		t.Errorf("a Sender that hears no replica sent %.1f kbps, expected at most half of %d", kbps, rateKbps)
	}
}

func TestUrgentRepairAvoidsAPrimaryWhoseAcknowledgementIsOverdue(t *testing.T) {
	s := newConnectedSender(4000)
	s.primary = s.paths[0]
	for _, item := range s.paths {
		item.replica.Ready = true
	}
	for elapsed, expectsPrimary := range map[time.Duration]bool{link.AckInterval: true, 2 * link.AckInterval: false} {
		s.session.queues[link.High].blocks = []*sentBlock{{data: []byte{1}, flows: []*Flow{{}}}}
		if packet := s.buildPacket(elapsed); (packet.path == s.primary) != expectsPrimary {
			t.Errorf("%v after the primary's acknowledgement, the repair took path %d", elapsed, packet.path.index)
		}
	}
}

func TestCopiesYieldToHighDataThatWaitsAtTheCaller(t *testing.T) {
	s := newConnectedSender(4000)
	s.session.queues[link.High].pushMessage(queuedMessage{flow: &Flow{}, payload: []byte{1}})
	for wait, expected := range map[time.Duration]bool{800 * time.Millisecond: false, time.Second: true} {
		s.SetPolicy(Policy{FrameInterval: 800 * time.Millisecond, HighWait: wait})
		if actual := s.isHighLate(0); actual != expected {
			t.Errorf("isHighLate() = %v at a HighWait of %v, expected %v", actual, wait, expected)
		}
	}
}
