package twin

import (
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

const (
	maxDeviceCount = 1 << 16
	maxFormerCount = 4
	// schemaTimeoutMs is the uptime after which another device is asked for a schema.
	schemaTimeoutMs = 5000
	// Schema requests stop schemaRetryMs after the site's last message, because the link is then down.
	schemaRetryMs = 60_000
	// refusalIntervalMs is the traffic time between refusals to a replaced incarnation that still sends.
	refusalIntervalMs = 2000
)

// registration is a Register message with its sender.
type registration struct {
	protocol.Register
	incarnation uint64
	// sequence is that of its message in the control segment.
	sequence uint64
	// lineage is the position.Position.Lineage of its spool once it is accepted, and 0 for the first two releases.
	lineage uint32
}

// routeMessage handles a control message, or queues a frame for its device's worker.
func (i *ingester) routeMessage(index int) {
	message := &i.entry.Messages[index]
	name, incarnation := message.Segment.Device, message.Segment.Incarnation
	device := i.deviceByName[name]
	isControl := message.Segment.Number == protocol.ControlSegment
	if device == nil {
		if !isControl || schema.ValidateName(name) != nil || len(i.devices) >= maxDeviceCount {
			i.entry.outcomes[index].isRejected = true
			return
		}
		device = newDeviceState(name)
		i.addDevice(device)
	}
	device.noteMessage(i.timeMs, len(message.Payload))
	if device.isOwner(incarnation) {
		device.lastMessageMs = i.trafficMs
	}
	if isControl {
		i.applyControl(device, index)
		return
	}
	if !device.isOwner(incarnation) {
		i.refuseReplacedIncarnation(device, incarnation)
	}
	if i.bindFormerLane(device, message) {
		// The device sends the rows again, with the guards.
		i.entry.outcomes[index].isRejected = true
		return
	}
	device.queue = append(device.queue, index)
	i.entry.workBytes += frameOverheadBytes + len(message.Payload)
	i.addTouchedDevice(device)
	if w := device.waiting; w != nil && w.incarnation == incarnation && i.schemas[w.SchemaHash] != nil {
		if i.workers[0].applyQueue(device); !device.lacksPredecessors(w) {
			i.answerRegistration(device, *w, index)
		}
	}
}

// lacksPredecessors reports whether live frames that precede request have yet to be applied. If they never are, the
// device registers again without them.
func (d *deviceState) lacksPredecessors(request *registration) bool {
	isMissing := func(end protocol.SegmentEnd) bool {
		found := d.findSegment(protocol.SegmentID{Incarnation: request.incarnation, Number: end.Number})
		return found == nil || found.nextSequence < end.NextSequence
	}
	return d.isOwner(request.incarnation) && slices.ContainsFunc(request.Predecessors, isMissing)
}

// refuseReplacedIncarnation makes an incarnation that was replaced after a timeout, but still sends, register again.
func (i *ingester) refuseReplacedIncarnation(device *deviceState, incarnation uint64) {
	if i.trafficMs-device.lastRefusalMs >= refusalIntervalMs && device.findRegistration(incarnation) != nil {
		device.lastRefusalMs = i.trafficMs
		i.sendDirective(device, incarnation, protocol.Directive{
			Status: protocol.Refused, Reason: describeNameConflict(device.name),
		})
	}
}

func (s *state) addDevice(device *deviceState) {
	device.isRemoved = s.isRemoved(device.name)
	s.devices, s.deviceByName[device.name] = append(s.devices, device), device
}

// applyControl handles a control message. Each kind is idempotent, so its sequence is not checked.
func (i *ingester) applyControl(device *deviceState, index int) {
	// The device's earlier frames must see the state from before this message.
	i.workers[0].applyQueue(device)
	message := &i.entry.Messages[index]
	control, err := protocol.ParseControl(message.Payload)
	switch control := control.(type) {
	case *protocol.Register:
		i.answerRegistration(device, registration{
			Register: *control, incarnation: message.Segment.Incarnation, sequence: message.Sequence,
		}, index)
	case *protocol.SchemaUpload:
		i.applySchemaUpload(device, control.Schema, index)
	case *protocol.Extents:
		i.applyExtents(device, message.Segment.Incarnation, control)
	case *protocol.LostRange:
		i.applyLegacyLoss(device, message.Segment.Incarnation, control)
	case *protocol.RefusedRows:
		device.addRefusedRows(message.Segment.Incarnation, control)
	case *protocol.SpoolEnd:
		i.applySpoolEnd(device, message.Segment.Incarnation, control)
	case *protocol.Restart:
		// Nothing precedes a device's first start, and a restart costs a rebuild of its rollups.
		if len(device.former) > 0 || device.owner.BootCount > 1 {
			i.workers[0].writer.WriteRestart(device.name, control.FirstMs)
		}
	case *protocol.Checkpoint:
		i.applyCheckpoint(device, message.Segment.Incarnation, *control)
	case *protocol.Keepalive:
		if !device.isOwner(message.Segment.Incarnation) {
			i.refuseReplacedIncarnation(device, message.Segment.Incarnation)
		}
	default:
		i.counters.MalformedMessages++
		i.refuseIncarnation(device, message.Segment.Incarnation, err.Error())
	}
}

// answerRegistration answers a registration, on behalf of the message at index.
func (i *ingester) answerRegistration(device *deviceState, request registration, index int) {
	// A second gateway can deliver a registration again, after a later one has changed the run or the channel list.
	if device.isOwner(request.incarnation) && request.sequence < device.owner.sequence && len(request.Runs) > 0 {
		return
	}
	if device.waiting != nil && device.waiting.incarnation == request.incarnation {
		device.waiting = nil
	}
	if i.refuseOtherEpoch(device, &request) {
		return
	}
	channels := i.schemas[request.SchemaHash]
	switch {
	case !codec.IsVersionSupported(int(request.CodecVersion)):
		i.refuseIncarnation(device, request.incarnation,
			fmt.Sprintf("codec version %d is not supported: the twin decodes up to version %d", request.CodecVersion,
				codec.Version))
	case len(request.Runs) == 0 && device.legacy == nil:
		i.refuseIncarnation(device, request.incarnation, fmt.Sprintf("device %q runs an earlier release", device.name))
	case device.isRemoved && i.alarms.HasVersion(5):
		// No rule would evaluate its readings. It keeps them until a plan that has it again is in force. An earlier
		// release has accepted it, and acknowledged the rows that follow in its log.
		i.refuseIncarnation(device, request.incarnation,
			fmt.Sprintf("device %q was removed from the plan; if it was added again, roll the plan out", device.name))
	case i.findMissingCapabilities(&request) != 0:
		i.refuseIncarnation(device, request.incarnation, i.describeOldRelease(device, &request))
	case !device.mayRegister(request, i.trafficMs):
		if device.refusedIncarnation != request.incarnation {
			device.refusedIncarnation = request.incarnation
			i.counters.NameConflicts++
		}
		i.refuseIncarnation(device, request.incarnation, describeNameConflict(device.name))
	case len(request.Runs) > 0 && device.ledger.IsSuperseded(&request.Register):
		i.sendDirective(device, request.incarnation,
			protocol.Directive{Status: protocol.RunSuperseded, RegisterSequence: request.sequence})
	case device.findSchema(request.SchemaHash) == nil && device.hasReachedSchemaLimit():
		i.refuseIncarnation(device, request.incarnation,
			fmt.Sprintf("device %q has reached the limit of %d channel lists, or of %d channels in all its lists",
				device.name, schema.MaxListCount, schema.MaxTotalChannelCount))
	case channels == nil:
		i.requestSchema(device, request)
	case device.lacksPredecessors(&request):
		i.displaceWaiting(device)
		device.waiting, device.isSchemaRequested = &request, false
	default:
		i.acceptRegistration(device, request, channels, index)
	}
}

func describeNameConflict(name string) string {
	return fmt.Sprintf("another running device has the name %q", name)
}

// mayRegister reports whether request is the owner, is its restart, or may replace it because
// it has been silent for longer than any of its streams stays fresh.
func (d *deviceState) mayRegister(request registration, trafficMs int64) bool {
	isLater := request.BootCount > d.owner.BootCount || d.owner.incarnation == noIncarnation ||
		d.ledger.FollowsUnstoredRun(&request.Register) || request.followsUnstoredCount(&d.owner)
	if d.info == nil || d.isOwner(request.incarnation) ||
		request.InstallationID == d.owner.InstallationID && isLater {
		return true
	}
	timeout := protocol.MaxOwnerTimeout
	for priority := range d.lanes {
		if !d.lanes[priority].Shed {
			timeout = min(timeout, protocol.GetOwnerTimeout(d.info.Schema.Lanes[priority].Channels))
		}
	}
	return trafficMs-d.lastMessageMs >= timeout.Milliseconds()
}

func (i *ingester) acceptRegistration(device *deviceState, request registration, channels *schema.Schema, index int) {
	i.workers[0].applyQueue(device)
	hasNewSpool := request.InstallationID != device.owner.InstallationID
	if hasNewSpool {
		i.nodeRevisions = i.nodeRevisions.withInstallation(device.name, device.owner.InstallationID)
	}
	if !device.isOwner(request.incarnation) {
		device.former = slices.DeleteFunc(device.former, func(old registration) bool {
			return old.incarnation == request.incarnation
		})
		if device.owner.incarnation != noIncarnation {
			device.former = append(device.former[max(len(device.former)+1-maxFormerCount, 0):], device.owner)
		}
		for priority := range device.lanes {
			device.lanes[priority].minSegment = 0
		}
		device.lastRefusalMs = i.trafficMs
	}
	// A start that request succeeds has ended. The upload of its channel list by another device must not revive it.
	if w := device.waiting; w != nil && w.InstallationID == request.InstallationID && w.BootCount < request.BootCount {
		device.waiting = nil
	}
	i.addRuns(device, &request)
	device.owner, device.lastMessageMs = request, i.trafficMs
	device.addSchema(channels)
	if device.info == nil || device.info.Schema != channels {
		info := &Device{ID: i.nextDeviceID, Name: device.name, Schema: channels}
		i.nextDeviceID++
		result := &i.entry.outcomes[index]
		result.announcements = append(result.announcements, device.announceSchema(info, i.timeMs)...)
		if device.info != nil {
			i.entry.replacedDevices = append(i.entry.replacedDevices, device.info)
		}
		interrupted := device.listInterruptedChannels()
		hasRoughLosses := i.capabilities.Has(capability.RoughLosses)
		if device.replaceSchema(info, hasRoughLosses); hasRoughLosses {
			device.markInterruptedChannels(interrupted)
		}
		device.startLegacyList()
		i.bindAlarms(device, false)
		i.entry.addSpareDecoders(device)
		i.entry.newDevices = append(i.entry.newDevices, info)
		i.markTouched(device)
	}
	if hasNewSpool {
		device.markReplacedSpool()
		device.endLegacySpool()
	}
	i.sendControls(device)
}

// requestSchema makes request wait for its schema. Only one device at a time uploads it.
func (i *ingester) requestSchema(device *deviceState, request registration) {
	i.displaceWaiting(device)
	device.isSchemaRequested = !slices.ContainsFunc(i.devices, func(other *deviceState) bool {
		return other.isSchemaRequested && other.isWaitingFor(request.SchemaHash)
	})
	device.waiting, device.schemaRequestMs = &request, i.uptimeMs
	directive := protocol.Directive{Status: protocol.Waiting}
	if device.isSchemaRequested {
		directive.Status = protocol.SendSchema
	}
	i.sendDirective(device, request.incarnation, directive)
}

// displaceWaiting refuses the waiting registration, which is of another incarnation, if there is one.
func (i *ingester) displaceWaiting(device *deviceState) {
	if device.waiting != nil {
		i.refuseIncarnation(device, device.waiting.incarnation, describeNameConflict(device.name))
	}
	device.waiting = nil
}

func (d *deviceState) isWaitingFor(hash schema.Hash) bool {
	return d.waiting != nil && d.waiting.SchemaHash == hash
}

// repeatSchemaRequests asks another device for each schema whose upload is overdue. A waiting incarnation can have
// ended, while a running one registers again and again, so it asks the one that has registered last.
func (i *ingester) repeatSchemaRequests() {
	var hashes []schema.Hash
	candidates, isPending := map[schema.Hash]*deviceState{}, map[schema.Hash]bool{}
	for _, device := range i.devices {
		if device.waiting == nil || i.schemas[device.waiting.SchemaHash] != nil {
			continue
		}
		hash := device.waiting.SchemaHash
		if device.isSchemaRequested && i.uptimeMs-device.schemaRequestMs >= schemaTimeoutMs &&
			device.schemaRequestMs < i.lastTrafficUptimeMs+schemaRetryMs {
			device.isSchemaRequested, device.schemaRequestMs = false, 0
		}
		isPending[hash] = isPending[hash] || device.isSchemaRequested
		if candidates[hash] == nil {
			hashes = append(hashes, hash)
		}
		if candidates[hash] == nil || device.schemaRequestMs > candidates[hash].schemaRequestMs {
			candidates[hash] = device
		}
	}
	for _, hash := range hashes {
		if device := candidates[hash]; !isPending[hash] {
			device.isSchemaRequested, device.schemaRequestMs = true, i.uptimeMs
			i.sendDirective(device, device.waiting.incarnation, protocol.Directive{Status: protocol.SendSchema})
		}
	}
}

func (i *ingester) applySchemaUpload(sender *deviceState, channels *schema.Schema, index int) {
	if i.schemas[channels.Hash] != nil || !sender.addSchema(channels) {
		return
	}
	i.schemas[channels.Hash] = channels
	for _, device := range i.devices {
		if device.isWaitingFor(channels.Hash) {
			// The queue can hold the registration's last predecessor, after which the device sends no frame.
			i.workers[0].applyQueue(device)
			i.answerRegistration(device, *device.waiting, index)
		}
	}
}

func (i *ingester) refuseIncarnation(device *deviceState, incarnation uint64, reason string) {
	device.refusal = Refusal{Device: device.name, Reason: reason, TimeMs: i.timeMs}
	i.sendDirective(device, incarnation, protocol.Directive{Status: protocol.Refused, Reason: reason})
}

func (i *ingester) sendDirective(device *deviceState, incarnation uint64, directive protocol.Directive) {
	reply := i.workers[0].encodeDirective(device, incarnation, directive)
	i.entry.output.Replies = append(i.entry.output.Replies, reply)
}

func (w *worker) encodeDirective(device *deviceState, incarnation uint64, directive protocol.Directive) protocol.Reply {
	s := w.ingester
	device.revision++
	directive.Revision, directive.RetentionMs = device.revision, s.config.RetentionMs
	s.describeEpoch(device, &directive)
	if directive.Status == protocol.Accepted {
		directive.RegisterSequence, directive.AsOfFloorMs = device.owner.sequence, device.refill.asOfFloorMs
		directive.ModelHash = uint64(s.models.getCurrentHash(device.info.Schema.Hash))
		directive.IsTrainingSource = slices.Contains(s.models.getSources(device.info.Schema.Hash).Devices, device.name)
	}
	w.buffer = directive.Append(w.buffer[:0])
	return protocol.Reply{Device: device.name, Incarnation: incarnation, Payload: slices.Clone(w.buffer)}
}
