// Package send is a gateway's end of the link: flows, blocks, repair and pacing. It performs no I/O
// and reads no clock.
package send

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"twinsync.example/twinsync/internal/link"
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

// ErrSessionDiverged accompanies ErrSessionDropped if shore's state is not the result of what the Sender has sent.
var ErrSessionDiverged = errors.New("shore's state of the session contradicts this gateway's")

// SenderOptions configures a Sender.
type SenderOptions struct {
	// RateKbps is that of the link protocol.DefaultLinkName, which is the only one until SetLinks.
	RateKbps  int
	LagLimits schema.LagLimits
	// Seed determines the incarnations. It must differ between processes.
	Seed [32]byte
}

// Policy says how a Sender spends spare capacity on latency.
type Policy struct {
	// AwaitsRegistrations means that High lanes wait for their devices' registrations, which follow the last frames
	// of the other lanes. Those blocks and the directives then get one copy, while CopyCount is not 0.
	AwaitsRegistrations bool
	// CopyCount is the number of copies of each High block that the link has room for. Further ones that
	// the deadline needs are sent if it is idle.
	CopyCount int
	// ParityDelay, unless it is 0, is the time after a High block at which its parity is sent.
	ParityDelay time.Duration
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
	oneWay  oneWayQueue
	policy  Policy

	// links is in the order of preference. active is the one that carries the session.
	links  []*uplink
	active *uplink
	// paths is indexed like the caller's connections.
	paths []*path
	// alternativeTime is since when another link has reached a ready replica while active has not, or 0.
	alternativeTime time.Duration
	// usageTime is that of the last acknowledgement of a ready replica. One a second has the budgets' usage.
	usageTime time.Duration
	// linkReportTime is when TakeLinkStatuses last returned any.
	linkReportTime time.Duration
	// removedCounters holds the totals of the links that SetLinks has removed.
	removedCounters Counters
	// backfillLink is nil while backfill must wait.
	backfillLink *uplink
	backfill     backfillLimiter

	deviceCount, otherDeviceCount, otherCapacityKbps uint64
	// isStandby suspends the estimators, because this gateway sends too little to measure a link.
	isStandby bool

	clusterClock clusterClock

	downloads [link.DownloadKindCount]download
	// downloadSource serves all downloads. fetches holds the objects to download, the running one first.
	downloadSource *path
	lastDownloadID uint64
	fetches        []*objectFetch
	objectPartTime time.Duration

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

func (c *Counters) add(other Counters) {
	c.Total, c.Optional = c.Total+other.Total, c.Optional+other.Optional
	c.Retransmitted += other.Retransmitted
}

// NewSender returns a Sender without paths.
func NewSender(options SenderOptions) *Sender {
	s := &Sender{options: options, random: rand.New(rand.NewChaCha8(options.Seed))}
	s.session = newSenderSession(s.random.Uint64())
	s.SetLinks([]LinkOptions{{Name: protocol.DefaultLinkName, RateKbps: options.RateKbps}})
	s.backfill.maxRate = s.active.estimator.GetLinkRate()
	for kind := range link.DownloadKindCount {
		s.downloads[kind].kind = kind
	}
	return s
}

// Poll sends what is due and what the pacers allow. Call it every PollInterval.
func (s *Sender) Poll(now time.Duration, transmit Transmit) {
	for _, u := range s.links {
		u.updatePaths(now)
	}
	for _, queue := range s.session.queues {
		queue.dropStoppedMessages()
	}
	if len(s.session.queues[link.Control].messages) == 0 {
		s.session.isControlFirst = false
	}
	s.session.queueReport(now)
	s.chooseLinks(now)
	for _, u := range s.links {
		u.updatePacing(now)
	}
	s.backfill.update(now, s.getBackfillCapacity(), s.IsUp(now) && s.session.queues[link.Backfill].canFormBlock())
	s.updateStall(now)
	s.sendOneWayFrames(now, transmit)
	s.assistUrgently(now, transmit)
	if u := s.active; len(u.paths) > 0 && !u.meter.isExhausted && !u.isRationed() {
		s.sendRequests(now, transmit)
		u.sendMTUProbe(now, transmit)
		u.sendTrial(now, transmit)
		if u.isUsable() && u.isUp(now) && !u.isBypassed {
			u.sendBlocks(now, u.listClasses(true, true), transmit)
		}
	}
	s.assistWithLoad(now, transmit)
	for _, u := range s.links {
		u.sendProbes(now, transmit)
	}
}

// FlushHigh is an extra Poll in which High's messages do not wait for Policy.BatchDelay. It does nothing without any.
func (s *Sender) FlushHigh(now time.Duration, transmit Transmit) {
	if !s.session.queues[link.High].canFormBlock() {
		return
	}
	batchDelay := s.policy.BatchDelay
	s.policy.BatchDelay = 0
	s.Poll(now, transmit)
	s.policy.BatchDelay = batchDelay
}

// SetLagLimits replaces SenderOptions.LagLimits.
func (s *Sender) SetLagLimits(limits schema.LagLimits) { s.options.LagLimits = limits }

// SetPolicy replaces the policy.
func (s *Sender) SetPolicy(policy Policy) { s.policy = policy }

// SendStatus has status delivered to shore, unless a newer one replaces it first. Its HealthChanges and the
// newest Links are delivered in either case.
func (s *Sender) SendStatus(status protocol.GatewayStatus) {
	if replaced := s.session.status; replaced != nil {
		status.HealthChanges = append(replaced.HealthChanges, status.HealthChanges...)
		status.Revisions = append(replaced.Revisions, status.Revisions...)
		if status.Links == nil {
			status.Links = replaced.Links
		}
	}
	s.session.status = &status
}

// OpenFlow starts a flow whose first payload has number sequence in segment.
func (s *Sender) OpenFlow(
	now time.Duration, class link.Class, segment protocol.SegmentID, sequence uint64, handler FlowHandler,
) (*Flow, error) {
	flow, err := s.session.queues[class].addFlow(handler, s.session.announcedSerials)
	if err != nil {
		return nil, err
	}
	flow.firstSequence = sequence
	s.session.bindFlow(now, flow, link.Binding{Segment: segment, Sequence: sequence})
	return flow, nil
}

// HandleDatagram takes a datagram from the replica of a connected path. It may call FlowHandlers.
func (s *Sender) HandleDatagram(now time.Duration, pathIndex int, datagram []byte) error {
	source := s.paths[pathIndex]
	if source.uplink == nil {
		return nil
	}
	source.uplink.recordDatagram(now, len(datagram))
	if link.IsPart(datagram) {
		return s.handlePart(now, source, datagram)
	}
	message, err := link.ParseAck(datagram)
	if err != nil {
		return err
	}
	if message.OmitsIdentity {
		if message.Received.GetEnd() <= source.firstNumber {
			return nil
		}
		message.Identity = s.session.identity
	}
	if message.Identity.Incarnation != s.session.identity.Incarnation {
		source.acceptsShortHeader = false
		return nil
	}
	if message.IsSessionDropped {
		return s.restartSession(nil)
	}
	if newest, isNew := source.applyAck(now, message); isNew {
		source.uplink.observeAck(now, source, newest, message)
	}
	if message.Replica.Ready {
		s.mergeUsage(now, message.Usage)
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
	if err := s.session.applyAck(message); err != nil {
		return s.restartSession(fmt.Errorf("%w: %w", ErrSessionDiverged, err))
	}
	return nil
}

// restartSession discards everything that holds a block, a frame or a number of the session. cause may be nil.
func (s *Sender) restartSession(cause error) error {
	s.session, s.oneWay = newSenderSession(s.random.Uint64()), oneWayQueue{pacer: s.oneWay.pacer}
	for _, item := range s.paths {
		item.reset(item.isConnected)
		s.stopDownloads(item)
	}
	for _, u := range s.links {
		u.meter.restartSession()
		u.parity = parityEncoder{}
	}
	return errors.Join(ErrSessionDropped, cause)
}

// AllowsBackfill reports false while backfill waits for a link without a budget.
func (s *Sender) AllowsBackfill() bool { return s.backfillLink != nil }

// GetBackfillRate returns the most that backfill may take at present, in bytes per second.
func (s *Sender) GetBackfillRate() float64 { return s.backfill.getRate(s.getBackfillCapacity()) }

func (s *Sender) getBackfillCapacity() float64 {
	if s.backfillLink == nil {
		return 0
	}
	return s.backfillLink.getCapacity()
}

// SetMaxBackfillRate limits GetBackfillRate.
func (s *Sender) SetMaxBackfillRate(rate float64) { s.backfill.maxRate = rate }

// GetBacklog returns the bytes of class that wait for their first transmission or a retransmission.
func (s *Sender) GetBacklog(now time.Duration, class link.Class) int {
	queue := s.session.queues[class]
	size := queue.queuedBytes
	for _, sent := range queue.blocks {
		if sent.needsRetransmission(now, s.active) {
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
func (s *Sender) GetCounters() Counters {
	total := s.removedCounters
	for _, u := range s.links {
		total.add(u.counters)
	}
	return total
}
