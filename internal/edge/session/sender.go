// Package session is the device's protocol logic: it registers, turns rows into live frames,
// keeps frames until they are saved, and backfills from the spool whatever live frames did not
// save at nominal bounds.
//
// A Sender starts no goroutine, reads no clock and uses no socket. A GatewaySelector connects it
// and sends its output, and their owner calls SendBackfill while HasBackfill.
// now is the monotonic time.
package session

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// readinessTimeout is the silence after which no more frames are encoded for a gateway.
	readinessTimeout = 2 * time.Second
	// holdTime is how long rows stay buffered while they cannot be sent, so that a change of
	// gateway leaves no gap in the live data. After it they are left to backfill.
	holdTime = time.Second
	// outageFrameTimeout is the age up to which a live segment keeps its unsaved frames in an outage, and so the
	// predictors that both ends have learned. Older frames delay the newest samples by more than a keyframe does
	// (journal/decisions/device-outage.md).
	outageFrameTimeout = 10 * time.Second
)

// Never is the deadline of a Sender that has nothing to do until its next input.
const Never = time.Duration(math.MaxInt64)

// ErrRefused means that a gateway or shore does not accept this device.
var ErrRefused = errors.New("device is refused")

// Options configures a Sender.
type Options struct {
	// Name is the device's name in its certificate.
	Name string
	// Incarnation is a random number, drawn anew at each start.
	Incarnation uint64
	// Spool supplies the schema and stores the rows. The owner syncs and closes it.
	Spool *spool.Spool
	// Models may be nil, and the Sender then uses no model.
	Models ModelCache
	// PathCount is that of codec.Encoder.SetPathCount, or 0 for the default.
	PathCount int
	// Capabilities holds those of the device's build.
	Capabilities capability.Registry
}

// Sender is one device's end of the protocol. It is not safe for concurrent use.
type Sender struct {
	name         string
	incarnation  uint64
	spool        *spool.Spool
	models       ModelCache
	pathCount    int
	capabilities capability.Set
	// firstIndex is the spool index of this start's first row.
	firstIndex        uint64
	timeline          timeline
	steps             stepHistory
	dispute           clockMismatch
	control           control
	lanes             [schema.PriorityCount]lane
	lastSegmentNumber uint32
	// wasKeyframeRejected marks the classes whose next segment follows a rejected keyframe.
	wasKeyframeRejected [lan.ClassCount]bool

	connection
	// isReady means that frames can be sent. readyUntil is the last time at which it held.
	isReady    bool
	readyUntil time.Duration
	refusal    string

	// row is the row being written. writeTimesMs holds the last timestamp that Write chose for each channel, or 0.
	row          spool.Row
	writeTimesMs []int64
	isInScan     bool
	computed     computedChannels
	// isSampledInOrder is the argument of SetSampledInOrder.
	isSampledInOrder bool
	// retired holds each channel that SetSchema has removed.
	retired map[string]*retiredChannel
	// unreportedFutureCount counts the rows from before the first mapping that the writer has yet to hear of.
	unreportedFutureCount uint64
	// discardedLiveMs is an upper bound of the timestamps that were sent live, and that can be later than their
	// channel's latest sample: those of earlier runs, and those that a new mapping showed to be future.
	discardedLiveMs int64
	earlierRuns     earlierRuns
	setback         timeSetback

	counters        Counters
	health          healthState
	backgroundError error
	output, scratch []byte
	report          lan.Report
}

// connection is the state that ends with a gateway connection.
type connection struct {
	isConnected, hasHeartbeat    bool
	heartbeatAt                  time.Duration
	isLinkUp, leasesAllowed      bool
	backfillCredit, backfillSent uint64
	reported                     lan.Status
	reportedAt                   time.Duration
	// hasSentLiveFrame marks the lanes that have sent a new one. The gateway binds a segment at its first frame.
	hasSentLiveFrame [schema.PriorityCount]bool
	// pingDue is the earliest time of the next lan.Ping.
	pingDue time.Duration
	// modelRequest has no Hash unless it waits for an answer.
	modelRequest lan.ModelRequest
	reporter
}

// New returns a disconnected Sender. wallMs is the wall clock.
func New(options Options, now time.Duration, wallMs int64) *Sender {
	current := options.Spool.Schema()
	width := len(current.Channels)
	s := &Sender{
		name:         options.Name,
		incarnation:  options.Incarnation,
		spool:        options.Spool,
		models:       options.Models,
		pathCount:    cmp.Or(options.PathCount, codec.DefaultPathCount),
		capabilities: options.Capabilities.GetDeviceSet() | options.Capabilities.GetOfferedSet(),
		firstIndex:   options.Spool.EndIndex(),
		timeline:     newTimeline(now, wallMs),
		steps:        newStepHistory(width),
		control:      newControl(),
		health:       newHealthState(now),
		row:          *spool.NewRow(current),
		retired:      map[string]*retiredChannel{},
		writeTimesMs: make([]int64, width),
	}
	s.discardedLiveMs = s.spool.GetNewestLiveMs()
	s.earlierRuns.liveMs, s.setback.initialLiveMs = s.discardedLiveMs, s.discardedLiveMs
	for priority := range s.lanes {
		s.lanes[priority] = newLane(now, schema.Priority(priority), current.Lanes[priority], s.firstIndex)
		if s.hasEarlierRuns() {
			s.lanes[priority].markUnsentSamples()
		}
	}
	s.loadEarlierSamples()
	s.setComputedChannels()
	s.restorePendingScans(now)
	s.restoreSlowInputs()
	return s
}

func (s *Sender) send(message lan.Message) {
	if s.isConnected {
		s.output = lan.Append(s.output, message)
	}
}

// TakeOutput returns the framed messages for the gateway. They are valid until the next call of
// any other method.
func (s *Sender) TakeOutput() []byte {
	output := s.output
	s.output = s.output[:0]
	return output
}

func (s *Sender) reportError(err error) {
	if err != nil {
		s.backgroundError = err
	}
}

// TakeError returns the last spool error that arose outside a write, once.
func (s *Sender) TakeError() error {
	err := s.backgroundError
	s.backgroundError = nil
	return err
}

// Connect starts a gateway connection, which replaces any other, and continues the live segments on it.
func (s *Sender) Connect(now time.Duration) {
	s.Disconnect(now)
	for priority := range s.lanes {
		l := &s.lanes[priority]
		l.requestedSpan = 0
		// Backfill needs the new gateway's credit, so its unsaved frames are not sent again.
		if g := l.backfill.segment; g != nil && len(g.unsaved) > 0 {
			s.closeSegment(l, &l.backfill.segment)
		}
	}
	s.updateLanes(now)
	s.isConnected, s.control.needsRegister = true, true
	s.sendHello()
	s.send(&s.reported)
	s.resendUnsaved(&s.control.segment)
	for priority := range s.lanes {
		if g := s.lanes[priority].live; g != nil {
			s.resendUnsaved(g)
		}
	}
}

// sendHello describes the lanes to the gateway.
func (s *Sender) sendHello() {
	hello := lan.Hello{Incarnation: s.incarnation, Capabilities: s.capabilities}
	for priority := range s.lanes {
		l := &s.lanes[priority]
		hello.ChannelCounts[priority], hello.AllowsDecimation[priority] = uint32(len(l.Channels)), l.AllowsDecimation()
		hello.Steps[priority] = l.allocation.Step
	}
	s.send(&hello)
}

// hasEarlierRuns reports whether a channel can have had samples of which this Sender knows nothing.
func (s *Sender) hasEarlierRuns() bool { return s.spool.Identity().RunNumber > 1 }

// Disconnect ends the gateway connection, if there is one.
func (s *Sender) Disconnect(now time.Duration) {
	s.updateReadiness(now)
	s.connection, s.timeline.heard.gateway = connection{}, clock.Interval{}
	s.isReady = false
	s.output = s.output[:0]
}

// Handle processes a message from the gateway. wallMs is the wall clock. After an error the
// owner closes the connection, and waits about a second before the next.
func (s *Sender) Handle(now time.Duration, wallMs int64, message lan.Message) (err error) {
	s.updateReadiness(now)
	switch message := message.(type) {
	case *lan.Heartbeat:
		s.handleHeartbeat(now, wallMs, message)
	case *lan.Directive:
		err = s.handleDirective(now, message.Payload)
	case *lan.ModelPart:
		s.handleModelPart(now, message)
	case *lan.Revision:
		s.control.isUploadAssigned = message.AssignsUpload
	case *lan.Reject:
		err = s.handleReject(now, message.Segment)
	case *lan.Refuse:
		s.refusal = "gateway: " + message.Reason
		err = fmt.Errorf("%w by %s", ErrRefused, s.refusal)
	default:
		err = fmt.Errorf("gateway sent %T, which only a device may send", message)
	}
	if err != nil {
		s.Disconnect(now)
		return err
	}
	s.updateReadiness(now)
	s.updateControl(now)
	s.updateModel(now)
	s.updateLanes(now)
	s.reportCosts(now, lan.IdleReportInterval-2*lan.HeartbeatInterval)
	s.measureHealth(now, wallMs)
	s.reportStatus(now)
	return nil
}

func (s *Sender) handleHeartbeat(now time.Duration, wallMs int64, heartbeat *lan.Heartbeat) {
	s.hasHeartbeat = true
	s.heartbeatAt = now
	s.backfillCredit = heartbeat.BackfillCredit
	s.isLinkUp, s.leasesAllowed = heartbeat.LinkUp, heartbeat.LeasesAllowed
	if s.control.isAccepted() {
		s.refusal = ""
	}
	s.updateMapping(now, wallMs, heartbeat)
	for _, saved := range heartbeat.Saved {
		if l, g := s.findSegment(saved.Segment); g != nil {
			s.confirmFrames(l, g, saved.NextSequence)
		} else if saved.Segment == protocol.ControlSegment {
			s.confirmControl(now, saved.NextSequence)
		}
	}
	// Once High has skipped rows, its shedding is announced before any lane resumes.
	isAllocationFixed := s.lanes[schema.High].isSheddingUnannounced() && !s.lanes[schema.High].isLive
	for priority, allocation := range heartbeat.Allocations {
		l := &s.lanes[priority]
		if !isAllocationFixed {
			l.allocation = allocation
		}
		l.requestedSpan = cmp.Or(allocation.RequestedSpan, l.requestedSpan)
	}
	if s.control.hasLease {
		s.updateOverrides(now)
	}
	if heartbeat.RequestsOneWayFrame && !s.isLinkUp {
		s.sendOneWayFrame(now)
	}
}

// findSegment returns the open live or backfill segment with a number, or nil.
func (s *Sender) findSegment(number uint32) (*lane, *segment) {
	for priority := range s.lanes {
		l := &s.lanes[priority]
		for _, g := range [...]*segment{l.live, l.backfill.segment} {
			if g != nil && g.number == number {
				return l, g
			}
		}
	}
	return nil, nil
}

func (s *Sender) handleReject(now time.Duration, number uint32) error {
	l, g := s.findSegment(number)
	if g != nil && g.getSavedCount() == 0 {
		s.wasKeyframeRejected[g.class] = true
	}
	switch {
	case number == protocol.ControlSegment:
		// An incarnation has one control segment, so only a new incarnation can go on.
		s.startIncarnation()
		s.counters.RejectionCount++
		return errors.New("shore rejected the control segment: registering as a new incarnation")
	case g == nil:
		return nil
	case g == l.live:
		s.abandonLive(l)
	default:
		s.rejectBackfill(now, l)
	}
	s.dropReplacedModel()
	s.counters.RejectionCount++
	return nil
}

func (s *Sender) closeAllSegments() {
	for priority := range s.lanes {
		l := &s.lanes[priority]
		s.abandonLive(l)
		s.closeSegment(l, &l.backfill.segment)
	}
}

func (s *Sender) updateReadiness(now time.Duration) {
	if s.isReady {
		s.readyUntil = min(now, s.heartbeatAt+readinessTimeout)
	}
	s.isReady = s.isLinkUp && now-s.heartbeatAt < readinessTimeout && s.timeline.isCurrent() && s.control.isAccepted()
}

func (s *Sender) updateLanes(now time.Duration) {
	for priority := range s.lanes {
		l := &s.lanes[priority]
		s.updateLane(now, l)
		s.expireBackfill(now, l)
	}
}

// Poll sends the live frames that are due.
func (s *Sender) Poll(now time.Duration) {
	if now >= s.GetComputeDeadline() {
		s.writeComputedRows(now, now)
	}
	s.updateReadiness(now)
	s.updateLanes(now)
}

// InjectDivergence corrupts the predictor state of the most important lane that has a live
// segment, for fault tests. It reports whether there was one.
func (s *Sender) InjectDivergence() bool {
	for priority := range s.lanes {
		if g := s.lanes[priority].live; g != nil {
			g.encoder.InjectDivergence()
			return true
		}
	}
	return false
}
