// Package linksim runs the shore end of the link protocol behind an emulated link, in virtual time.
// Raft is reduced to a commit delay and an election, so tests of the gateway side run fast.
package linksim

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// ReplicaCount is the size of the simulated cluster. Replica 0 is its first leader.
	ReplicaCount = 3
	// StartTimeMs is the cluster time at virtual time 0.
	StartTimeMs = 1_800_000_000_000

	commitDelay  = 20 * time.Millisecond
	electionTime = 300 * time.Millisecond
)

// Gateway is the site end of the link.
type Gateway interface {
	SetReplicaConnected(index int, isConnected bool)
	HandleDatagram(now time.Duration, index int, datagram []byte) error
}

type route struct{ gateway, replica int }

type proposal struct {
	replica int
	time    time.Duration
	command []byte
}

// Shore is the link and three replicas that share one Demux.
type Shore struct {
	Uplink, Downlink *linkemu.Bottleneck
	Demux            *receive.Demux
	// Deliver is the twin. It may call the Demux's Reject and Send.
	Deliver func(message protocol.Message)
	// VerifyFrames decides on frames with a shared checksum. If it is nil, they are refused.
	VerifyFrames protocol.FrameVerifier
	// ByteCost is the time that the twin takes per payload byte.
	ByteCost time.Duration
	// DropsProposals makes replicas that are ready commit nothing.
	DropsProposals bool
	// Log holds every applied command.
	Log [][]byte

	gateways  []Gateway
	receivers [][ReplicaCount]receive.Receiver
	isDead    [ReplicaCount]bool
	leader    int
	// electionEnd is when commits resume after the leader's death.
	electionEnd time.Duration
	// busyUntil is when the last command has been applied.
	busyUntil time.Duration
	proposals []proposal
}

// NewShore returns a Shore without gateways.
func NewShore(conditions linkemu.Conditions, seed uint64, deliver func(protocol.Message)) *Shore {
	return &Shore{
		Uplink:   linkemu.NewBottleneck(linkemu.Uplink, conditions, seed),
		Downlink: linkemu.NewBottleneck(linkemu.Downlink, conditions, seed),
		Demux:    receive.NewDemux(),
		Deliver:  deliver,
	}
}

// AddGateway connects gateway to every replica and returns its index for Send.
func (s *Shore) AddGateway(gateway Gateway) int {
	s.gateways, s.receivers = append(s.gateways, gateway), append(s.receivers, [ReplicaCount]receive.Receiver{})
	for replica := range ReplicaCount {
		gateway.SetReplicaConnected(replica, true)
	}
	return len(s.gateways) - 1
}

// Send offers a gateway's packet to the uplink.
func (s *Shore) Send(now time.Duration, gateway, replica int, packet []byte) {
	s.Uplink.Send(now, wrapDatagram(route{gateway, replica}, packet))
}

// wrapDatagram pads datagram by the size of the DTLS record, which the emulator does not add.
func wrapDatagram(destination route, datagram []byte) linkemu.Packet {
	return linkemu.Packet{Payload: append(make([]byte, recordSize), datagram...), Destination: destination}
}

const recordSize = link.PacketOverhead - linkemu.HeaderSize

// SetConditions changes both directions of the link.
func (s *Shore) SetConditions(now time.Duration, conditions linkemu.Conditions) {
	s.Uplink.SetConditions(now, conditions)
	s.Downlink.SetConditions(now, conditions)
}

// GetLeader returns the index of the leader.
func (s *Shore) GetLeader() int { return s.leader }

// IsStalled reports whether a replica knows that the gateway with an index is stalled.
func (s *Shore) IsStalled(now time.Duration, gateway int) bool {
	for replica := range ReplicaCount {
		if s.receivers[gateway][replica].IsStalled(now) {
			return true
		}
	}
	return false
}

// Kill stops a replica, with the proposals that it holds. At most one may be dead at a time.
func (s *Shore) Kill(now time.Duration, replica int) {
	s.isDead[replica] = true
	s.proposals = slices.DeleteFunc(s.proposals, func(item proposal) bool { return item.replica == replica })
	if replica == s.leader {
		s.leader, s.electionEnd = (replica+1)%ReplicaCount, now+electionTime
	}
}

// Restart revives a replica with new sessions.
func (s *Shore) Restart(replica int) {
	s.isDead[replica] = false
	for index, gateway := range s.gateways {
		s.receivers[index][replica] = receive.Receiver{}
		gateway.SetReplicaConnected(replica, true)
	}
}

// Step delivers, commits and acknowledges what is due. Call it every link.PollInterval.
func (s *Shore) Step(now time.Duration) error {
	if err := s.receivePackets(now); err != nil {
		return err
	}
	if err := s.commitProposals(now); err != nil {
		return err
	}
	for gateway := range s.gateways {
		for replica, isDead := range s.isDead {
			if isDead {
				continue
			}
			state := link.ReplicaState{
				ClusterTimeMs: StartTimeMs + now.Milliseconds(), Ready: now >= s.electionEnd,
				Leader: replica == s.leader,
			}
			s.receivers[gateway][replica].Poll(now, s.Demux, state, func(datagram []byte) {
				s.Downlink.Send(now, wrapDatagram(route{gateway, replica}, datagram))
			})
		}
	}
	for packet, found := s.Downlink.Receive(now); found; packet, found = s.Downlink.Receive(now) {
		destination := packet.Destination.(route)
		if err := s.gateways[destination.gateway].HandleDatagram(now, destination.replica,
			packet.Payload[recordSize:]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shore) receivePackets(now time.Duration) error {
	for packet, found := s.Uplink.Receive(now); found; packet, found = s.Uplink.Receive(now) {
		destination := packet.Destination.(route)
		if s.isDead[destination.replica] {
			continue
		}
		command, err := s.receivers[destination.gateway][destination.replica].HandleDatagram(now,
			packet.Payload[recordSize:], s.Demux)
		if err != nil {
			return err
		}
		if command != nil && !s.DropsProposals {
			s.proposals = append(s.proposals, proposal{destination.replica, now, command})
		}
	}
	return nil
}

func (s *Shore) commitProposals(now time.Duration) error {
	if now < s.electionEnd {
		return nil
	}
	timeMs := StartTimeMs + now.Milliseconds()
	s.Demux.SetFrameVerifier(s.VerifyFrames)
	for ; len(s.proposals) > 0 && now-s.proposals[0].time >= commitDelay &&
		s.busyUntil <= now; s.proposals = s.proposals[1:] {
		s.busyUntil = max(s.busyUntil, now-link.PollInterval)
		s.Log = append(s.Log, s.proposals[0].command)
		messages, err := s.Demux.Apply(nil, timeMs, s.proposals[0].command)
		if err != nil {
			return err
		}
		for _, message := range messages {
			s.Deliver(message)
			s.busyUntil += s.ByteCost * time.Duration(len(message.Payload))
		}
	}
	s.Demux.Publish(timeMs)
	return nil
}
