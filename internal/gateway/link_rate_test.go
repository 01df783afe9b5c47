package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	fullLinkKbps = 64
	rateWindow   = 10 * time.Second
	// maxWindowBytes allows for one packet of the pacer.
	maxWindowBytes = fullLinkKbps*1000/8*int64(rateWindow/time.Second) + link.BaseMTU
)

// newFullSite returns a site whose backfill takes all of its configured rate, on a path that would carry more.
func newFullSite(t *testing.T) *testSite {
	s := newTestSite(t, linkemu.Conditions{RateKbps: fullLinkKbps, DelayMs: 300}, 1, 10)
	s.shore.SetConditions(s.now, linkemu.Conditions{RateKbps: 1000, DelayMs: 300})
	s.startBackfill()
	s.run(rateWindow)
	return s
}

func (s *testSite) countSentBytes() (total int64) {
	for _, core := range s.cores {
		total += core.sender.GetCounters().Total
	}
	return total
}

func TestStartOfAStandbyExceedsTheRateByAtMostOneHandshake(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	s.addGateway(schema.DefaultLagLimits(), 0)
	standby := s.cores[1]
	// The simulated link has no handshakes, so a permit stands for one.
	var isConnected [linksim.ReplicaCount]bool
	for index := range isConnected {
		standby.SetReplicaConnected(index, false)
	}
	var totals []int64
	for handshakeBytes := int64(0); s.now < 2*time.Minute; s.run(redialCheckInterval) {
		totals = append(totals, s.countSentBytes()+handshakeBytes)
		for index := range isConnected {
			if !isConnected[index] && standby.TakeDialPermit(s.now, index) {
				standby.SetReplicaConnected(index, true)
				isConnected[index], handshakeBytes = true, handshakeBytes+send.HandshakeSize
			}
		}
	}
	expect.Equal(t, "connections", isConnected, [...]bool{true, true, true})
	for index, total := range totals[rateWindow/redialCheckInterval:] {
		if size, limit := total-totals[index], maxWindowBytes+send.HandshakeSize; size > limit {
			t.Fatalf("window %d has %d bytes, expected at most %d", index, size, limit)
		}
	}
}

func TestHandshakesOfBothGatewaysDelayOtherPackets(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	const handshakeBytes = linksim.ReplicaCount * send.HandshakeSize
	startBytes := s.countSentBytes()
	s.cores[0].sender.ChargeHandshakes(protocol.DefaultLinkName, handshakeBytes)
	s.run(rateWindow)
	if size := s.countSentBytes() - startBytes + 2*handshakeBytes; size > maxWindowBytes {
		t.Errorf("the window has %d bytes, expected at most %d", size, maxWindowBytes)
	}
}

// The other gateway pays for none of them if only the standby has a new certificate.
func TestRedialsOfAStandbyExceedTheRateByAtMostOneHandshake(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	s.addGateway(schema.DefaultLagLimits(), 0)
	standby, permitCount := s.cores[1], 0
	s.run(time.Minute)
	for index := range linksim.ReplicaCount {
		if standby.TakeDialPermit(s.now, index) {
			permitCount++
		}
	}
	expect.Equal(t, "handshakes that the standby starts at once on a full link", permitCount, 1)
}

// After a restart of all twins, the other gateway's handshakes can follow this one's by several seconds.
func TestRedialsAfterAnOutageLeaveRoomForTheOtherGateway(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	s.cores[0].sender.ReserveForRedials(s.now, 0)
	s.run(dialTimeout)
	startBytes := s.countSentBytes()
	s.run(rateWindow)
	if size := s.countSentBytes() - startBytes + linksim.ReplicaCount*send.HandshakeSize; size > maxWindowBytes {
		t.Errorf("the window has %d bytes, expected at most %d", size, maxWindowBytes)
	}
	s.run(rateWindow)
	expect.Equal(t, "capacity in kbps afterwards", s.cores[0].status.CapacityKbps, uint64(62))
}

func TestHandshakesDelayOneWayFrames(t *testing.T) {
	t.Parallel()
	s := newFullSite(t)
	s.setLink(func(conditions *linkemu.Conditions) { conditions.DownlinkDown = true })
	s.run(5 * time.Second)
	sender, startBytes := s.cores[0].sender, s.countSentBytes()
	expect.Equal(t, "needs one-way frames", sender.NeedsOneWayFrames(s.now), true)
	for range 20 {
		sender.WriteOneWay(s.now, link.OneWayFrame{Payload: make([]byte, 300)})
	}
	sender.ChargeHandshakes(protocol.DefaultLinkName, linksim.ReplicaCount*send.HandshakeSize)
	s.run(time.Second)
	if size := s.countSentBytes() - startBytes; size > send.HandshakeSize {
		t.Errorf("%d bytes were sent while the handshakes were unpaid, expected only probes", size)
	}
}

func TestUnansweredHandshakeOfAStandbyPassesItsTurnOn(t *testing.T) {
	sender := send.NewSender(send.SenderOptions{RateKbps: fullLinkKbps, LagLimits: schema.DefaultLagLimits()})
	sender.AssignPath(0, protocol.DefaultLinkName, "twin-1")
	sender.AssignPath(1, protocol.DefaultLinkName, "twin-2")
	expect.Equal(t, "first permit", sender.TakeDialPermit(time.Second, 0), true)
	now := time.Second + firstAnswerTimeout
	expect.Equal(t, "permit during the turn", sender.TakeDialPermit(now, 1), false)
	sender.EndDialTurn(now, 0)
	expect.Equal(t, "permit after the turn", sender.TakeDialPermit(now, 1), true)
}
