package session

import (
	"bytes"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// minRetryDelay follows a refusal, and the confirmation of a registration. unansweredRetryDelay follows any other
	// answer that is not an acceptance, and no answer.
	minRetryDelay        = time.Second
	unansweredRetryDelay = 5 * time.Second
	// maxUnsavedControlCount bounds the control segment, which cannot be abandoned.
	maxUnsavedControlCount = 16
	// unsentSequence exceeds every sequence number.
	unsentSequence = math.MaxUint64
)

// control is the state of the control segment and of the registration that it carries.
type control struct {
	segment segment
	// directive is the newest one, if hasDirective.
	directive    protocol.Directive
	hasDirective bool
	// hasLease means that directive has a lease, so the overrides also depend on the time and the link.
	hasLease bool
	// needsRegister means that this connection has not carried a Register yet.
	needsRegister bool
	// runSequence and listSequence are the sequence numbers of the first Register with the present run, and with the
	// present channel list, or unsentSequence.
	runSequence, listSequence uint64
	// acceptedEnd follows the sequence number of the Register that is in force, or is 0.
	acceptedEnd uint64
	// retryAt is when an incarnation that is not accepted registers again.
	retryAt time.Duration
	// uploadEnd follows the sequence number of the last SchemaUpload.
	uploadEnd    uint64
	uploadedHash schema.Hash
	// isUploadAssigned means that the gateway has chosen this device to upload its next channel list unasked.
	isUploadAssigned bool
	// checkpoint is the last one that was sent. The spool is checked again at checkpointAt.
	checkpoint   protocol.Checkpoint
	checkpointAt time.Duration
	// restartMs is the last of the spool's restart times that was sent, and restartEnd follows its sequence number.
	restartMs  int64
	restartEnd uint64
	// activeAt is when a frame was last sent or unsaved. keepaliveEnd follows the last Keepalive.
	activeAt     time.Duration
	keepaliveEnd uint64
	statements
	modelState
}

func newControl() control {
	return control{
		segment:     segment{number: protocol.ControlSegment, class: lan.ClassControl},
		runSequence: unsentSequence, listSequence: unsentSequence,
	}
}

// isAccepted reports whether shore takes the segments of the present run.
func (c *control) isAccepted() bool { return c.acceptedEnd > c.runSequence }

// isListAccepted reports whether new live segments also get the present channel list.
func (c *control) isListAccepted() bool { return c.isAccepted() && c.acceptedEnd > c.listSequence }

func (c *control) isUploading() bool { return c.segment.getSavedCount() < c.uploadEnd }

func (s *Sender) sendControl(now time.Duration, message protocol.Control) {
	s.sendFrame(now, &s.control.segment, unsavedFrame{Frame: lan.Frame{Payload: message.Append(nil)}})
}

// updateControl sends what is due on the control segment. Heartbeats drive it.
func (s *Sender) updateControl(now time.Duration) {
	c := &s.control
	if !s.isLinkUp || len(c.segment.unsaved) >= maxUnsavedControlCount {
		return
	}
	if c.needsRegister || !c.isListAccepted() && now >= c.retryAt && len(c.segment.unsaved) == 0 {
		s.sendRegister(now)
	}
	if !c.isAccepted() {
		return
	}
	s.sendCheckpoint(now)
	s.sendKeepalive(now)
	if s.timeline.mapped && c.listSequence != unsentSequence {
		s.sendLosses(now)
		s.sendRefusedExtents(now)
	}
	s.sendSpoolEnd(now)
	// Each incarnation sends all of them, so none needs a confirmation and a restored twin gets them again.
	timesMs := s.spool.ListRestartTimes()
	for index := len(timesMs); index > 0 && timesMs[index-1] != c.restartMs; index-- {
		s.sendControl(now, &protocol.Restart{FirstMs: timesMs[index-1]})
		c.restartEnd = c.segment.nextSequence
	}
	if len(timesMs) > 0 {
		c.restartMs = timesMs[len(timesMs)-1]
	}
}

// sendRegister states what shore can lack of the spool, once the times of all rows are final.
func (s *Sender) sendRegister(now time.Duration) {
	if !s.timeline.mapped && s.spool.HasUnshiftedRows() {
		return
	}
	c, identity := &s.control, s.spool.Identity()
	register := protocol.Register{
		CodecVersion: codec.Version, InstallationID: identity.InstallationID, BootCount: identity.RunNumber,
		SchemaHash: s.spool.Schema().Hash, Epoch: s.spool.GetEpoch(), Runs: s.spool.ListRuns(c.isAccepted()),
		Predecessors: s.listFormerSegmentEnds(), Capabilities: s.capabilities,
	}
	if !c.isListAccepted() {
		register.Extents = s.stateExtents(0)
	}
	c.runSequence = min(c.runSequence, c.segment.nextSequence)
	c.listSequence = min(c.listSequence, c.segment.nextSequence)
	c.needsRegister, c.retryAt = false, now+unansweredRetryDelay
	s.sendControl(now, &register)
}

// hasUnsavedRestart reports whether shore would take the rows around the last restart to be consecutive.
func (s *Sender) hasUnsavedRestart() bool {
	c, timesMs := &s.control, s.spool.ListRestartTimes()
	return len(timesMs) > 0 && (c.restartMs != timesMs[len(timesMs)-1] || c.segment.getSavedCount() < c.restartEnd)
}

func (s *Sender) confirmControl(now time.Duration, nextSequence uint64) {
	c := &s.control
	c.segment.releaseFrames(nextSequence, func(*unsavedFrame) {})
	// A registration can have been queued until retryAt, and its directive can arrive after its confirmation.
	c.retryAt = max(c.retryAt, now+minRetryDelay)
	s.confirmLosses()
}

func (s *Sender) uploadSchema(now time.Duration, uploaded *schema.Schema) {
	c := &s.control
	if c.isUploading() && c.uploadedHash == uploaded.Hash || len(c.segment.unsaved) >= maxUnsavedControlCount {
		return
	}
	s.sendControl(now, &protocol.SchemaUpload{Schema: uploaded})
	c.uploadEnd, c.uploadedHash = c.segment.nextSequence, uploaded.Hash
}

func (s *Sender) handleDirective(now time.Duration, payload []byte) error {
	directive, err := protocol.ParseDirective(payload)
	if err == nil && directive.Epoch != s.spool.GetEpoch() {
		err = s.changeEpoch(now, &directive)
	}
	c := &s.control
	if err != nil || c.hasDirective && directive.Revision <= c.directive.Revision {
		return err
	}
	c.directive, c.hasDirective = directive, true
	s.setback.followsRollback = s.setback.followsRollback || directive.FollowsRollback
	c.hasLease = slices.ContainsFunc(directive.Controls, func(request protocol.ChannelControl) bool {
		return request.LeaseBound > 0
	})
	c.retryAt = now + unansweredRetryDelay
	s.refusal = ""
	switch directive.Status {
	case protocol.Accepted:
		if c.acceptedEnd = directive.RegisterSequence + 1; c.isAccepted() {
			s.spool.RecordAcceptance()
		}
	case protocol.RunSuperseded:
		if directive.RegisterSequence >= c.runSequence {
			s.startRun(true)
		}
	case protocol.SendSchema:
		s.uploadSchema(now, s.spool.Schema())
	case protocol.Waiting:
	case protocol.OtherEpoch:
		c.acceptedEnd = 0
	case protocol.Refused:
		c.acceptedEnd = 0
		s.refusal, c.retryAt = "shore: "+directive.Reason, now+minRetryDelay
	}
	if !c.isAccepted() {
		s.closeAllSegments()
	}
	s.updateOverrides(now)
	return nil
}

// updateOverrides derives each lane's overrides from the directive. A lease applies until it
// expires by cluster time, and only while the link has spare capacity and its lane is not widened.
func (s *Sender) updateOverrides(now time.Duration) {
	if c := &s.control; c.isAccepted() && !c.isListAccepted() {
		return // The directive's indexes are those of a former channel list.
	}
	var overrides [schema.PriorityCount][]schema.Override
	current := s.spool.Schema()
	for _, request := range s.control.directive.Controls {
		if request.Channel >= len(current.Channels) {
			continue
		}
		priority := current.Channels[request.Channel].Priority
		override := schema.Override{
			Channel: current.LaneIndexes[request.Channel], Guards: sanitizeGuards(request.Guards),
		}
		if s.leasesAllowed && s.lanes[priority].allocation.Level == 0 &&
			current.Channels[request.Channel].Kind == schema.Float &&
			s.timeline.getLowerMs(now) < request.LeaseExpiryMs &&
			request.LeaseBound > 0 && request.LeaseBound <= math.MaxFloat64 {
			override.LeaseBound = request.LeaseBound
		}
		if override.LeaseBound > 0 || len(override.Guards) > 0 {
			overrides[priority] = append(overrides[priority], override)
		}
	}
	for priority, list := range overrides {
		list = sortOverrides(list)
		if l := &s.lanes[priority]; !equalOverrides(list, l.overrides) {
			if !bytes.Equal(codec.NewGuardSet(list), codec.NewGuardSet(l.overrides)) {
				l.guardVersion++
			}
			l.overrides = list
		}
	}
}

// sanitizeGuards returns the finite thresholds in strictly ascending order, as the codec needs them.
func sanitizeGuards(guards []float64) []float64 {
	finite := slices.DeleteFunc(slices.Clone(guards), func(guard float64) bool {
		return !(math.Abs(guard) <= math.MaxFloat64)
	})
	slices.Sort(finite)
	return slices.Compact(finite)
}

func equalOverrides(a, b []schema.Override) bool {
	// Overrides are never modified in place, so a lane and its last frame usually share them.
	if len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] {
		return true
	}
	return slices.EqualFunc(a, b, func(a, b schema.Override) bool {
		return a.Channel == b.Channel && a.LeaseBound == b.LeaseBound && slices.Equal(a.Guards, b.Guards)
	})
}
