package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// maxSegmentCount limits the open segments of one connection.
const maxSegmentCount = 256

// sharingBackoff keeps a device that diverges again and again from delaying the others, and shore, each time.
const sharingBackoff = 10 * time.Minute

// linkClasses maps a lan.Class, and so a schema.Priority, to its queue.
var linkClasses = [lan.ClassCount]link.Class{
	lan.ClassHigh: link.High, lan.ClassNormal: link.Normal, lan.ClassLow: link.Low,
	lan.ClassBackfill: link.Backfill, lan.ClassControl: link.Control,
}

// device is one connection. It implements send.FlowHandler.
type device struct {
	core *Core
	id   ConnectionID
	name string
	// isActive is set by Hello.
	isActive    bool
	incarnation uint64

	segments []segment
	lanes    [schema.PriorityCount]lane
	status   lan.Status
	backfill backfillAccount
	// modelRequest has no Hash unless it waits for an answer.
	modelRequest lan.ModelRequest
	revision     revisionHolder

	// heartbeatDue keeps its phase through extra heartbeats, so that the devices stay spread out.
	heardTime, heartbeatDue time.Duration
	heartbeat               lan.Heartbeat
	// requestsOneWayFrame holds until a heartbeat has carried it.
	requestsOneWayFrame bool
	// ping is the last one, which arrived at pingTime.
	ping     lan.Ping
	pingTime time.Duration
	// sharingStartTime is when the device's frames may share checksums again after a rejection.
	sharingStartTime time.Duration
}

type segment struct {
	number uint32
	class  lan.Class
	flow   *send.Flow
	// reportedSequence is the last Saved.NextSequence that the device was told.
	reportedSequence uint64
	// channelCount is set for backfill.
	channelCount float64
}

func (d *device) handleMessage(now time.Duration, message lan.Message) error {
	if !d.isActive {
		return errors.New("the first message on a connection must be Hello")
	}
	switch message := message.(type) {
	case *lan.Hello:
		if message.Incarnation != d.incarnation {
			return errors.New("a repeated Hello must have the incarnation of the first")
		}
		for priority := range d.lanes {
			d.lanes[priority].setChannels(message)
		}
	case *lan.Frame:
		return d.handleFrame(now, message)
	case *lan.Close:
		if index := d.findSegment(message.Segment); index >= 0 {
			d.segments[index].flow.Close()
			d.segments = slices.Delete(d.segments, index, index+1)
		}
	case *lan.Report:
		for priority := range d.lanes {
			d.lanes[priority].handleReport(now, &message.Lanes[priority])
		}
	case *lan.Ping:
		d.ping, d.pingTime = *message, now
		d.core.setback.addWitness(message.SetbackFromMs)
	case *lan.RevisionStatus:
		d.revision.setStatus(*message)
	case *lan.ModelRequest:
		d.modelRequest = *message
	case *lan.Status:
		d.status = *message
		for priority := range d.lanes {
			d.lanes[priority].IsTrainingSource = message.IsTrainingSource
		}
	default:
		return fmt.Errorf("message %T is not expected from an active device", message)
	}
	return nil
}

func (d *device) findSegment(number uint32) int {
	return slices.IndexFunc(d.segments, func(item segment) bool { return item.number == number })
}

func (d *device) handleFrame(now time.Duration, frame *lan.Frame) error {
	if frame.IsOneWay {
		d.handleOneWayFrame(now, frame)
		return nil
	}
	index := d.findSegment(frame.Segment)
	if index < 0 {
		if err := d.openSegment(now, frame); err != nil {
			return err
		}
		index = len(d.segments) - 1
	}
	item := &d.segments[index]
	if expected := item.flow.GetNextSequence(); frame.Sequence != expected || frame.Class != item.class {
		return fmt.Errorf("segment %d: frame has sequence %d and class %d; expected %d and %d",
			frame.Segment, frame.Sequence, frame.Class, expected, item.class)
	}
	write := item.flow.Write
	if d.sharesChecksum(now, frame.Class) {
		write = item.flow.WriteShared
	}
	if err := write(now, frame.Payload); err != nil {
		return fmt.Errorf("segment %d: %w", frame.Segment, err)
	}
	switch {
	case frame.Class < schema.PriorityCount:
		d.lanes[frame.Class].flow, d.lanes[frame.Class].handle = item.flow, item.flow.GetHandle()
		d.lanes[frame.Class].handleFrame(now, len(frame.Payload))
		if frame.Class == lan.ClassHigh {
			d.core.burst.recordFrame(now)
		}
	case frame.Class == lan.ClassBackfill:
		d.backfill.usedBytes += uint64(len(frame.Payload))
		if item.channelCount == 0 {
			item.channelCount = d.getChannelCount(frame)
		}
		d.core.backfillMeter.recordFrame(frame, item.channelCount)
	case bytes.Equal(frame.Payload, keepalivePayload):
		d.core.keepalives.recordKeepalive(now)
	case protocol.IsSchemaUpload(frame.Payload):
		// Shore accepts none of the queued registrations without their schema, and their devices would repeat them.
		item.flow.Expedite()
	}
	return nil
}

// sharesChecksum reports whether a frame of class is worth waiting for other devices, and shore's decoding
// one block at a time.
func (d *device) sharesChecksum(now time.Duration, class lan.Class) bool {
	return class < schema.PriorityCount && now >= d.sharingStartTime &&
		d.core.allocation.Schedules[class].SharesChecksum
}

// openSegment binds a flow under the certificate's name, so a device cannot write as another.
func (d *device) openSegment(now time.Duration, frame *lan.Frame) error {
	if len(d.segments) == maxSegmentCount {
		return fmt.Errorf("the connection has reached its limit of %d open segments", maxSegmentCount)
	}
	if (frame.Class == lan.ClassControl) != (frame.Segment == protocol.ControlSegment) {
		return fmt.Errorf("segment %d cannot have class %d", frame.Segment, frame.Class)
	}
	id := protocol.SegmentID{Device: d.name, Incarnation: d.incarnation, Number: frame.Segment}
	flow, err := d.core.sender.OpenFlow(now, linkClasses[frame.Class], id, frame.Sequence, d)
	if err != nil {
		return err
	}
	d.segments = append(d.segments, segment{
		number: frame.Segment, class: frame.Class, flow: flow, reportedSequence: frame.Sequence,
	})
	return nil
}

func (d *device) closeSegments() {
	for _, item := range d.segments {
		item.flow.Close()
	}
	d.segments = nil
}

// HandleRejection implements send.FlowHandler. The flow discards frames until the device closes it.
func (d *device) HandleRejection(flow *send.Flow) {
	d.sharingStartTime = d.heardTime + sharingBackoff
	for _, item := range d.segments {
		if item.flow == flow {
			d.send(&lan.Reject{Segment: item.number})
		}
	}
}

// HandleDirective implements send.FlowHandler.
func (d *device) HandleDirective(payload []byte) { d.send(&lan.Directive{Payload: payload}) }

func (d *device) send(message lan.Message) {
	d.core.buffer = lan.Append(d.core.buffer[:0], message)
	d.core.output.SendDevice(d.id, d.core.buffer)
}

// needsHeartbeat reports whether the interval is over or the device's instructions have changed.
func (d *device) needsHeartbeat(now time.Duration) bool {
	last := &d.heartbeat
	for priority := range d.lanes {
		if d.lanes[priority].needsHeartbeat(d.core.allocation.Schedules[priority], &last.Allocations[priority]) {
			return true
		}
	}
	return d.backfill.credit != last.BackfillCredit || d.core.isLinkUp != last.LinkUp || now >= d.heartbeatDue ||
		d.core.setback.fromMs != last.SetbackFromMs || d.requestsOneWayFrame
}

func (d *device) sendHeartbeat(now time.Duration) {
	core, message := d.core, &d.heartbeat
	clusterTime, era := core.measureClusterTime(now)
	lowerMs := clusterTime.Lower.Milliseconds()
	*message = lan.Heartbeat{
		ClusterTimeLowerMs: lowerMs,
		UncertaintyMs:      uint32(clusterTime.Upper.Milliseconds() - lowerMs),
		Era:                era,
		SetbackFromMs:      core.setback.fromMs,
		InputAge:           now - d.heardTime,
		LinkUp:             core.isLinkUp,
		LeasesAllowed:      core.allocation.AllowsLeases,
		DeviceCount:        uint32(len(core.devices)),
		BackfillCredit:     d.backfill.credit,
		Saved:              message.Saved[:0],
	}
	message.RequestsOneWayFrame, d.requestsOneWayFrame = d.requestsOneWayFrame, false
	message.LinkRank, _ = core.sender.GetLinkRanks(now)
	if d.ping.SentMs != 0 {
		message.DeviceTimeMs = d.ping.SentMs + (now - d.pingTime).Milliseconds()
	}
	if core.options.GetWallMs != nil {
		message.WallMs = core.options.GetWallMs()
	}
	for priority := range d.lanes {
		message.Allocations[priority] = d.lanes[priority].takeAllocation(core.allocation.Schedules[priority])
		// Requests are spread out too, so the phase need not be kept.
		if message.Allocations[priority].RequestedSpan > 0 || core.allocation.Schedules[schema.High].Interval > 0 {
			d.heartbeatDue = now + lan.MaxHeartbeatInterval
		}
	}
	for index := range d.segments {
		if item := &d.segments[index]; item.flow.GetFirstUnsaved() > item.reportedSequence {
			item.reportedSequence = item.flow.GetFirstUnsaved()
			message.Saved = append(message.Saved, lan.Saved{Segment: item.number, NextSequence: item.reportedSequence})
		}
	}
	if now >= d.heartbeatDue {
		d.heartbeatDue = now + lan.HeartbeatInterval - (now-d.heartbeatDue)%lan.HeartbeatInterval
	}
	d.send(message)
}
