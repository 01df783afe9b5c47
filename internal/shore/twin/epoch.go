package twin

import (
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// noIncarnation is the owner's incarnation from a rollback until the device has registered again.
const noIncarnation = 0

// refillState is what the twin holds of a device's spool.
type refillState struct {
	checkpoint protocol.Checkpoint
	// isInherited means that checkpoint is from before the last rollback.
	isInherited bool
	// rollbackMs is the cluster time of that rollback, or 0.
	rollbackMs int64
	// asOfFloorMs is protocol.Directive.AsOfFloorMs.
	asOfFloorMs int64
}

// raiseAsOfFloor follows the replacement or rollback of the device's disk. Only that disk knew the as-of times that
// were served between a backup and its restore, so any time up to the restore can have been one.
func (r *refillState) raiseAsOfFloor() {
	if r.rollbackMs != 0 {
		r.asOfFloorMs = r.rollbackMs + clock.MaxSkew.Milliseconds()
	}
}

// GetEpoch returns the epoch of the last applied entry.
func (p *publisher) GetEpoch() (epoch protocol.Epoch) {
	p.View(func(view *View) { epoch = view.epoch })
	return epoch
}

// startEpoch adopts the epoch of the entry. After a rollback it keeps history, channel lists and
// guards, and ends everything that devices or clients can have seen in a later state.
func (c *controller) startEpoch(input *Input) {
	if input.Epoch == 0 || input.Epoch == c.epoch {
		return
	}
	c.epoch = input.Epoch
	if !input.IsRollback {
		return
	}
	c.gateways = nil
	c.rollBackConfig()
	c.rollBackAlarms()
	for _, device := range c.devices {
		c.workers[0].resetDevice(device)
		c.markTouched(device)
	}
	c.revokeLeases()
}

// resetDevice forgets the device's incarnations and live values.
func (w *worker) resetDevice(device *deviceState) {
	device.waiting, device.isSchemaRequested = nil, false
	if device.info == nil {
		return
	}
	for _, target := range slices.Backward(device.segments) {
		w.removeSegment(device, target)
	}
	// The owner's installation keeps its precedence over another device with the name.
	device.owner.incarnation, device.lastMessageMs = noIncarnation, w.ingester.trafficMs
	device.former = nil
	device.refill.isInherited, device.refill.rollbackMs = true, w.ingester.timeMs
	// A ledger has the positions of its rows, and pending ones can precede any time.
	if device.legacy != nil && device.refill.checkpoint == (protocol.Checkpoint{}) {
		device.refill.checkpoint.TimeMs = device.getOldestLaneTime()
	}
	for priority := range device.lanes {
		device.lanes[priority].clearValues()
	}
	for name, stream := range device.retired {
		stream.value = Value{AsOfMs: stream.value.AsOfMs}
		device.retired[name] = stream
	}
}

// getOldestLaneTime returns the time up to which every lane with data has live samples, or 0.
func (d *deviceState) getOldestLaneTime() (timeMs int64) {
	for priority := range d.lanes {
		if newestMs := d.lanes[priority].newestMs; newestMs != 0 && (timeMs == 0 || newestMs < timeMs) {
			timeMs = newestMs
		}
	}
	return timeMs
}

// clearValues makes the lane's values Absent, with their as-of times as lower limits, and its guards pending.
// The numbers stay for keepTighterValues.
func (l *lane) clearValues() {
	for column := range l.values {
		held := l.values[column]
		l.values[column] = Value{AsOfMs: held.AsOfMs}
		if held.Quality.GetReported() <= schema.Good {
			l.values[column].Value, l.values[column].Bound = held.Value, held.Bound
		}
	}
	// Published views share overrides. The lease bounds stay until a frame announces their end.
	var leased []schema.Override
	for _, override := range l.overrides {
		if override.LeaseBound > 0 {
			leased = append(leased, schema.Override{Channel: override.Channel, LeaseBound: override.LeaseBound})
		}
	}
	l.overrides, l.isChanged = leased, true
}

// refuseOtherEpoch answers a registration that names another epoch, and reports whether it did.
func (i *ingester) refuseOtherEpoch(device *deviceState, candidate *registration) bool {
	if candidate.Epoch == 0 || candidate.Epoch == i.epoch {
		return false
	}
	i.alarms.RecordEarlierEpoch(i.timeMs)
	if device.isOwner(candidate.incarnation) {
		// It registered without an epoch, and has learned one from another cluster since.
		i.workers[0].resetDevice(device)
		i.markTouched(device)
	}
	i.sendDirective(device, candidate.incarnation, protocol.Directive{Status: protocol.OtherEpoch})
	return true
}

// describeEpoch completes a directive to the device.
func (i *ingester) describeEpoch(device *deviceState, directive *protocol.Directive) {
	directive.Epoch, directive.FollowsRollback = i.epoch, i.entry.IsRollback
	if device.refill.isInherited || directive.Status == protocol.OtherEpoch {
		directive.Checkpoint = device.refill.checkpoint
	}
}

// applyCheckpoint ignores all but the owner, whose acknowledgements are of this epoch. An older
// checkpoint can replace a newer one, since it is still true.
func (i *ingester) applyCheckpoint(device *deviceState, incarnation uint64, checkpoint protocol.Checkpoint) {
	if !device.isOwner(incarnation) {
		return
	}
	i.closeRows(device, &checkpoint)
	checkpoint.InstallationID, checkpoint.BootCount = device.owner.InstallationID, 0
	if checkpoint.TimeMs == 0 {
		checkpoint.TimeMs = i.timeMs
	}
	device.refill.checkpoint, device.refill.isInherited = checkpoint, false
	// Earlier releases forgot the time here, so their snapshots lack it.
	if device.legacy != nil {
		device.refill.rollbackMs = 0
	}
}

func (r *refillState) appendState(dst []byte) []byte {
	return wire.AppendBool(r.checkpoint.AppendFields(dst), r.isInherited)
}

func readRefillState(reader *wire.Reader) refillState {
	return refillState{checkpoint: protocol.ReadCheckpoint(reader), isInherited: reader.ReadBool()}
}
