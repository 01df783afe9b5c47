package deterministic

import (
	"math/rand/v2"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
)

// minRetransmissionTimeout is that of TCP on Linux. It doubles with each loss of a segment.
const minRetransmissionTimeout = 200 * time.Millisecond

// GatewayImpairment degrades the network of the gateway that is active at the workload time Start, for Duration or,
// if that is 0, until the end of the run. It draws from generators of its own.
type GatewayImpairment struct {
	Start, Duration time.Duration
	// Uplink and Downlink lie between the gateway and the site's link. Without a RateKbps they impair nothing.
	Uplink, Downlink linkemu.Conditions
	// The impairment of Uplink and Downlink lasts for OnTime and pauses for OffTime, repeatedly, unless OnTime is 0.
	OnTime, OffTime time.Duration
	// InboundLANKbps, unless it is 0, limits what the gateway receives from all devices together.
	InboundLANKbps float64
	// LANLossPercent is the share of TCP segments that are lost in each direction.
	LANLossPercent float64
}

// impairedNetwork is the state of a GatewayImpairment. Its methods accept nil, which impairs nothing.
type impairedNetwork struct {
	GatewayImpairment
	startTime        time.Duration
	uplink, downlink *linkemu.Bottleneck
	random           *rand.Rand
	// inboundFreeTime is when the LAN has delivered everything that was sent to the gateway.
	inboundFreeTime time.Duration
	hasEnded        bool
}

func (s *simulation) scheduleGatewayImpairment() {
	if s.GatewayImpairment == nil {
		return
	}
	s.timers.add(s.start+s.GatewayImpairment.Start, func() {
		seed := ^s.Seed
		network := &impairedNetwork{
			GatewayImpairment: *s.GatewayImpairment, startTime: s.now, random: rand.New(rand.NewPCG(seed, seed)),
		}
		if network.Uplink.RateKbps > 0 {
			network.uplink = linkemu.NewBottleneck(linkemu.Uplink, network.Uplink, seed)
		}
		if network.Downlink.RateKbps > 0 {
			network.downlink = linkemu.NewBottleneck(linkemu.Downlink, network.Downlink, seed)
		}
		if network.Duration > 0 {
			s.timers.add(s.now+network.Duration, func() { network.hasEnded = true })
		}
		for _, g := range s.gateways {
			if g.name == (faultSite{s}).FindActiveGateway() {
				g.network = network
			}
		}
	})
}

// capturePacket reports whether packet has entered the impaired path of direction.
func (n *impairedNetwork) capturePacket(now time.Duration, direction linkemu.Direction, packet linkemu.Packet) bool {
	if n == nil || n.hasEnded || n.OnTime > 0 && (now-n.startTime)%(n.OnTime+n.OffTime) >= n.OnTime {
		return false
	}
	path := n.uplink
	if direction == linkemu.Downlink {
		path = n.downlink
	}
	if path != nil {
		path.Send(now, packet)
	}
	return path != nil
}

// releasePackets passes on what has crossed the impaired paths.
func (n *impairedNetwork) releasePackets(s *simulation) {
	if n == nil {
		return
	}
	drain := func(path *linkemu.Bottleneck, deliver func(linkemu.Packet)) {
		for path != nil {
			packet, found := path.Receive(s.now)
			if !found {
				return
			}
			deliver(packet)
		}
	}
	drain(n.uplink, func(packet linkemu.Packet) {
		packet.Destination.(*gatewayConnection).link.uplink.Send(s.now, packet)
	})
	drain(n.downlink, s.deliverToGateway)
}

// drawLANDelay returns the time that TCP needs to repair the losses of one segment.
func (n *impairedNetwork) drawLANDelay() (delay time.Duration) {
	for n != nil && !n.hasEnded && n.random.Float64()*100 < n.LANLossPercent {
		delay = 2*delay + minRetransmissionTimeout
	}
	return delay
}

// drawInboundArrival returns when byteCount bytes that a device sends at now reach the gateway.
func (n *impairedNetwork) drawInboundArrival(now time.Duration, byteCount int) time.Duration {
	// headerSize covers IP, TCP and a TLS record.
	const headerSize = 74
	if n != nil && !n.hasEnded && n.InboundLANKbps > 0 {
		sendingTime := time.Duration(float64(byteCount+headerSize) * 8 / n.InboundLANKbps * float64(time.Millisecond))
		n.inboundFreeTime = max(n.inboundFreeTime, now) + sendingTime
		now = n.inboundFreeTime
	}
	return now + n.drawLANDelay()
}
