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
	s.SetDeviceCount(0, 1)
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

func TestUrgentRepairAvoidsOnlyAPrimaryWhoseAcknowledgementIsOverdue(t *testing.T) {
	const now = 10 * time.Second
	for name, test := range map[string]struct {
		progressAge, unansweredAge time.Duration
		expectsPrimary             bool
	}{
		"acknowledging":         {link.AckInterval, 2 * initialRoundTrip, true},
		"overdue":               {2 * link.AckInterval, 2 * initialRoundTrip, false},
		"idle until a failover": {idleProbeInterval, initialRoundTrip / 2, true},
	} {
		s := newConnectedSender(4000)
		u := s.active
		u.classes = u.listClasses(true, true)
		for _, item := range s.paths {
			item.replica.Ready = true
		}
		u.primary.progressTime = now - test.progressAge
		u.primary.recordPacket(sentPacket{sendTime: now - test.unansweredAge})
		s.session.queues[link.High].blocks = []*sentBlock{{data: []byte{1}, flows: []*Flow{{}}}}
		if packet := u.buildPacket(now); (packet.path == u.primary) != test.expectsPrimary {
			t.Errorf("with a primary that is %s, the repair took path %d", name, packet.path.index)
		}
	}
}

func TestCopiesYieldToHighDataThatWaitsAtTheCaller(t *testing.T) {
	s := newConnectedSender(4000)
	s.session.queues[link.High].pushMessage(queuedMessage{flow: &Flow{}, payload: []byte{1}})
	s.active.classes[link.High] = true
	for wait, expected := range map[time.Duration]bool{800 * time.Millisecond: false, time.Second: true} {
		s.SetPolicy(Policy{FrameInterval: 800 * time.Millisecond, HighWait: wait})
		if actual := s.active.isHighLate(0); actual != expected {
			t.Errorf("isHighLate() = %v at a HighWait of %v, expected %v", actual, wait, expected)
		}
	}
}
