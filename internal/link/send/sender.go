// Package send is a gateway's end of the link: flows, blocks, repair and pacing. It performs no I/O
// and reads no clock.
package send

import (
	"errors"
	"math/rand/v2"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// utilization leaves part of the configured rate to the standby gateway and to handshakes.
	utilization     = 0.99
	bytesPerKilobit = 1000 / 8
	emptyPacketSize = link.PacketOverhead + 3
	// standbyRate, in bytes per second, is what a standby sends: an empty packet to each replica, and a
	// status. Below 180 kbps it exceeds what utilization leaves.
	standbyRate = 4 * emptyPacketSize
	// outageTimeout is how long no ready replica may acknowledge a new packet before the link is
	// down. It exceeds an election, and the detection of a dead replica plus a round trip.
	outageTimeout = 1500 * time.Millisecond
	// redialDelay lets a path without traffic lose a probe or two.
	redialDelay = 2 * idleProbeInterval
)

// ErrSessionDropped means that shore has dropped the Sender's state. The Sender has started a new
// incarnation and every Flow is void: devices must send their unsaved payloads again.
var ErrSessionDropped = errors.New("shore no longer holds this gateway's session")

// SenderOptions configures a Sender.
type SenderOptions struct {
	// RateKbps is the most that the site's gateways together may send.
	RateKbps  int
	LagLimits schema.LagLimits
	// Seed determines the incarnations. It must differ between processes.
	Seed [32]byte
}

// Policy says how a Sender spends spare capacity on latency.
type Policy struct {
	// CopyCount is the number of copies of each High block that the link has room for. Further ones that
	// the deadline needs are sent if it is idle.
	CopyCount int
	// BatchDelay is how long a High message may wait for a packet to fill.
	BatchDelay time.Duration
	// FrameInterval is the time between the High messages of a flow, which its lag limit must cover too.
	FrameInterval time.Duration
	// HighWait is the age of the oldest High data that the caller has not written yet. It exceeds FrameInterval
	// while the link is behind.
	HighWait time.Duration
}

// Sender is a gateway's end of the link.
type Sender struct {
	options SenderOptions
	random  *rand.Rand
	session *senderSession
	policy  Policy

	paths []*path
	// primary carries the blocks. It is nil until a path is added.
	primary *path
	// progressTime is when a ready replica last acknowledged a new packet.
	progressTime time.Duration
	// silenceEnd is a round trip after the primary path was last silent.
	silenceEnd time.Duration
	// applyDelay is the last link.Ack.ApplyDelay on the primary path.
	applyDelay time.Duration

	measurements
	pacer    link.Pacer
	backfill backfillLimiter
	counters Counters

	deviceCount, otherDeviceCount, otherCapacityKbps uint64
	// isStandby suspends the estimator, because this gateway sends too little to measure the link.
	isStandby bool
	// isHolding is the estimator's IsHolding at the last Poll.
	isHolding bool

	clusterClock clusterClock

	downloads [link.DownloadKindCount]download
	// downloadSource serves all downloads. fetches holds the objects to download, the running one first.
	downloadSource *path
	lastDownloadID uint64
	downloadRate   downloadRate
	fetches        []*objectFetch

	// savedReportCount had its value, or no report was expected, at reportProgressTime.
	savedReportCount   uint64
	reportProgressTime time.Duration
	isStalled          bool
}

// Counters holds the bytes that a Sender has sent, from the IP header inward.
type Counters struct {
	Total int64
	// Optional counts backfill, copies and padding; Retransmitted counts repeated blocks.
	Optional, Retransmitted int64
}

// NewSender returns a Sender without paths.
func NewSender(options SenderOptions) *Sender {
	s := &Sender{options: options, random: rand.New(rand.NewChaCha8(options.Seed)), progressTime: -outageTimeout}
	rate := float64(options.RateKbps) * bytesPerKilobit
	ceiling := max(min(rate*utilization, rate-standbyRate), rate/2)
	s.estimator = capacity.NewEstimator(ceiling)
	s.session, s.backfill.maxRate = newSenderSession(s.random.Uint64()), ceiling
	s.downloadRate.share = initialDownloadShare
	s.mtu = newMTUDiscovery()
	for kind := range link.DownloadKindCount {
		s.downloads[kind].kind = kind
	}
	return s
}

// SetPathConnected reports that the replica with the small number index has a new connection,
// with a new Receiver, or has none any more.
func (s *Sender) SetPathConnected(index int, isConnected bool) {
	for len(s.paths) <= index {
		s.paths = append(s.paths, &path{index: len(s.paths), measurements: &s.measurements})
	}
	s.paths[index].reset(isConnected)
	s.stopDownloads(s.paths[index])
}

// ChargeHandshakes takes size bytes, which handshakes have sent, from the pacer. On a full link their queue would
// otherwise look like a fade. The other gateway dials the same replicas, so they count twice.
func (s *Sender) ChargeHandshakes(size int) { s.pacer.Charge(2 * size) }

// SetPolicy replaces the policy.
func (s *Sender) SetPolicy(policy Policy) { s.policy = policy }

// SendStatus has status delivered to shore, unless a newer one replaces it first. Its HealthChanges are
// delivered in either case.
func (s *Sender) SendStatus(status protocol.GatewayStatus) {
	if replaced := s.session.status; replaced != nil {
		status.HealthChanges = append(replaced.HealthChanges, status.HealthChanges...)
		status.Revisions = append(replaced.Revisions, status.Revisions...)
	}
	s.session.status = &status
}

// OpenFlow starts a flow whose first payload has number sequence in segment.
func (s *Sender) OpenFlow(
	now time.Duration, class link.Class, segment protocol.SegmentID, sequence uint64, handler FlowHandler,
) (*Flow, error) {
	flow, err := s.session.queues[class].addFlow(handler)
	if err != nil {
		return nil, err
	}
	flow.firstSequence, flow.openSerials = sequence, s.session.announcedSerials
	s.session.bindFlow(now, flow, link.Binding{Segment: segment, Sequence: sequence})
	return flow, nil
}

// HandleDatagram takes a datagram from the replica of a connected path. It may call FlowHandlers.
func (s *Sender) HandleDatagram(now time.Duration, pathIndex int, datagram []byte) error {
	if link.IsPart(datagram) {
		return s.handlePart(now, s.paths[pathIndex], datagram)
	}
	message, err := link.ParseAck(datagram)
	if err != nil {
		return err
	}
	source := s.paths[pathIndex]
	if message.Identity.Incarnation != s.session.identity.Incarnation {
		source.acceptsShortHeader = false
		return nil
	}
	if message.IsSessionDropped {
		return s.restartSession(nil)
	}
	if newest, isNew := source.applyAck(now, message); isNew {
		s.downloadRate.recordAck(now, source.minReturnDelay.GetExcess(now, now-message.ReceiveTime-message.AckDelay))
		s.clusterClock.observeAck(now, message.Replica, source.roundTrip)
		if message.Replica.Ready {
			if s.progressTime > 0 && !s.IsUp(now) {
				s.disturbances.record(now)
			}
			s.progressTime = now
		}
		if source == s.primary {
			s.applyDelay = message.ApplyDelay
			s.backfill.observeDelay(now, message.ApplyDelay, s.GetCapacity())
		}
		if newest.isPrimary && !newest.isMTUProbe && !newest.isTrial {
			s.estimator.AddSample(now, source.newSample(newest, message), s.counters.Total)
		}
	}
	if s.session.identity.SessionID == 0 {
		s.session.identity = message.Identity
	}
	if message.Identity.SessionID == 0 || message.Identity != s.session.identity {
		return nil
	}
	if message.Replica.Ready {
		s.otherDeviceCount, s.otherCapacityKbps = message.OtherDeviceCount, message.OtherCapacityKbps
	}
	s.session.applyAck(message)
	return nil
}

func (s *Sender) restartSession(cause error) error {
	s.session = newSenderSession(s.random.Uint64())
	for _, item := range s.paths {
		item.reset(item.isConnected)
		s.stopDownloads(item)
	}
	return errors.Join(ErrSessionDropped, cause)
}

// IsUp reports whether a replica that can commit is receiving packets.
func (s *Sender) IsUp(now time.Duration) bool {
	return now-s.progressTime < outageTimeout
}

// NeedsRedial reports whether a connected path's replica has been silent for so long that it may
// have restarted and lost the session.
func (s *Sender) NeedsRedial(now time.Duration, index int) bool {
	return s.paths[index].isSilent(now - redialDelay)
}

// GetBackfillRate returns the most that backfill may take at present, in bytes per second.
func (s *Sender) GetBackfillRate() float64 { return s.backfill.getRate(s.GetCapacity()) }

// SetMaxBackfillRate limits GetBackfillRate.
func (s *Sender) SetMaxBackfillRate(rate float64) { s.backfill.maxRate = rate }

// GetBacklog returns the bytes of class that wait for their first transmission or a retransmission.
func (s *Sender) GetBacklog(now time.Duration, class link.Class) int {
	queue := s.session.queues[class]
	size := queue.queuedBytes
	for _, sent := range queue.blocks {
		if sent.needsRetransmission(now, s.primary) {
			size += len(sent.data)
		}
	}
	return size
}

// GetWait returns how long the oldest unsent message of class has waited.
func (s *Sender) GetWait(now time.Duration, class link.Class) time.Duration {
	return s.session.queues[class].getWait(now)
}

// GetCounters returns the totals since NewSender.
func (s *Sender) GetCounters() Counters { return s.counters }
