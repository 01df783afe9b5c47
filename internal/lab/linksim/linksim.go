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

// route names a path. Those from ReplicaCount on cross the backup link.
type route struct{ gateway, path int }

func (r route) getReplica() int { return r.path % ReplicaCount }

// Link holds both directions of a link.
type Link struct{ Uplink, Downlink *linkemu.Bottleneck }

// NewLink returns an idle link.
func NewLink(conditions linkemu.Conditions, seed uint64) Link {
	return Link{
		linkemu.NewBottleneck(linkemu.Uplink, conditions, seed),
		linkemu.NewBottleneck(linkemu.Downlink, conditions, seed),
	}
}

// SetConditions changes both directions of the link.
func (l Link) SetConditions(now time.Duration, conditions linkemu.Conditions) {
	l.Uplink.SetConditions(now, conditions)
	l.Downlink.SetConditions(now, conditions)
}

// CountBytes returns all that was offered to the link.
func (l Link) CountBytes(now time.Duration) int64 {
	return l.Uplink.GetCounters(now, linkemu.NoIntervals).OfferedBytes +
		l.Downlink.GetCounters(now, linkemu.NoIntervals).OfferedBytes
}

type proposal struct {
	replica int
	time    time.Duration
	command []byte
}

// Shore is the link and three replicas that share one Demux.
type Shore struct {
	Link
	// Backup, unless it is nil, is a second link. The gateways that are added later get the next ReplicaCount paths on
	// it.
	Backup *Link
	Demux  *receive.Demux
	// Deliver is the twin. It may call the Demux's Reject and Send.
	Deliver func(message protocol.Message)
	// VerifyFrames decides on frames with a shared checksum. If it is nil, they are refused.
	VerifyFrames protocol.FrameVerifier
	// ByteCost is the time that the twin takes per payload byte.
	ByteCost time.Duration
	// TimeOffset steps cluster time forward.
	TimeOffset time.Duration
	// DropsProposals makes replicas that are ready commit nothing.
	DropsProposals bool
	// Loads holds what each replica says about its CPU. One that is late is not ready.
	Loads [ReplicaCount]link.Load
	// Log holds every applied command.
	Log [][]byte

	gateways  []Gateway
	receivers [][]receive.Receiver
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
		Link:    NewLink(conditions, seed),
		Demux:   receive.NewDemux(),
		Deliver: deliver,
	}
}

// AddGateway connects gateway to every replica and returns its index for Send.
func (s *Shore) AddGateway(gateway Gateway) int {
	receivers := make([]receive.Receiver, len(s.listLinks())*ReplicaCount)
	s.gateways, s.receivers = append(s.gateways, gateway), append(s.receivers, receivers)
	for path := range receivers {
		gateway.SetReplicaConnected(path, true)
	}
	return len(s.gateways) - 1
}

func (s *Shore) listLinks() []Link {
	if s.Backup == nil {
		return []Link{s.Link}
	}
	return []Link{s.Link, *s.Backup}
}

// Send offers a gateway's packet to the uplink.
func (s *Shore) Send(now time.Duration, gateway, path int, packet []byte) {
	s.listLinks()[path/ReplicaCount].Uplink.Send(now, wrapDatagram(route{gateway, path}, packet))
}

// wrapDatagram pads datagram by the size of the DTLS record, which the emulator does not add.
func wrapDatagram(destination route, datagram []byte) linkemu.Packet {
	return linkemu.Packet{Payload: append(make([]byte, recordSize), datagram...), Destination: destination}
}

const recordSize = link.PacketOverhead - linkemu.HeaderSize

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
		for path := replica; path < len(s.receivers[index]); path += ReplicaCount {
			s.receivers[index][path] = receive.Receiver{}
			gateway.SetReplicaConnected(path, true)
		}
	}
}

// Step delivers, commits and acknowledges what is due. Call it every link.PollInterval.
func (s *Shore) Step(now time.Duration) error {
	links := s.listLinks()
	for _, item := range links {
		if err := s.receivePackets(now, item.Uplink); err != nil {
			return err
		}
	}
	if err := s.commitProposals(now); err != nil {
		return err
	}
	for gateway := range s.gateways {
		for path := range s.receivers[gateway] {
			destination := route{gateway, path}
			if s.isDead[destination.getReplica()] {
				continue
			}
			load := s.Loads[destination.getReplica()]
			state := link.ReplicaState{
				ClusterTimeMs: s.GetTimeMs(now), Ready: now >= s.electionEnd && !load.IsLate,
				Leader: destination.getReplica() == s.leader, Load: load,
			}
			s.receivers[gateway][path].Poll(now, s.Demux, state, func(datagram []byte) {
				links[path/ReplicaCount].Downlink.Send(now, wrapDatagram(destination, datagram))
			})
		}
	}
	for _, item := range links {
		for packet, found := item.Downlink.Receive(now); found; packet, found = item.Downlink.Receive(now) {
			destination := packet.Destination.(route)
			err := s.gateways[destination.gateway].HandleDatagram(now, destination.path, packet.Payload[recordSize:])
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// GetTimeMs returns the cluster time at virtual time now.
func (s *Shore) GetTimeMs(now time.Duration) int64 {
	return StartTimeMs + (s.TimeOffset + now).Milliseconds()
}

func (s *Shore) receivePackets(now time.Duration, uplink *linkemu.Bottleneck) error {
	for packet, found := uplink.Receive(now); found; packet, found = uplink.Receive(now) {
		destination := packet.Destination.(route)
		if s.isDead[destination.getReplica()] {
			continue
		}
		command, err := s.receivers[destination.gateway][destination.path].HandleDatagram(now,
			packet.Payload[recordSize:], s.Demux)
		if err != nil {
			return err
		}
		if command != nil && !s.DropsProposals {
			s.proposals = append(s.proposals, proposal{destination.getReplica(), now, command})
		}
	}
	return nil
}

func (s *Shore) commitProposals(now time.Duration) error {
	if now < s.electionEnd {
		return nil
	}
	timeMs := s.GetTimeMs(now)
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
