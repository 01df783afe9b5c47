package twin

import (
	"slices"

	"twinsync.example/twinsync/internal/protocol"
)

// sendControls accepts the device's owner, with all of its guards and leases, unless its release is too old.
func (i *ingester) sendControls(device *deviceState) {
	i.entry.output.Replies = append(i.entry.output.Replies, i.workers[0].encodeControls(device))
}

// sendAllControls does the same in parallel, for those of devices that have an accepted incarnation.
func (i *ingester) sendAllControls(devices []*deviceState) {
	devices = slices.DeleteFunc(devices, func(d *deviceState) bool { return d.owner.incarnation == noIncarnation })
	replies := make([]protocol.Reply, len(devices))
	i.runParallel(len(devices), len(i.workers), func(w *worker, index int) {
		replies[index] = w.encodeControls(devices[index])
	})
	i.entry.output.Replies = append(i.entry.output.Replies, replies...)
}

func (w *worker) encodeControls(device *deviceState) protocol.Reply {
	if s := w.ingester; s.findMissingCapabilities(&device.owner) != 0 {
		return w.encodeDirective(device, device.owner.incarnation,
			protocol.Directive{Status: protocol.Refused, Reason: s.describeOldRelease(device, &device.owner)})
	}
	channels, leases := device.info.Schema.Channels, device.findTightestLeases()
	w.controls = w.controls[:0]
	w.thresholds = append(w.thresholds, make([][]float64, max(len(channels)-len(w.thresholds), 0))...)
	for index := range channels {
		channel := &channels[index]
		w.thresholds[index] = device.selectSentGuards(w.thresholds[index], index)
		control := protocol.ChannelControl{Channel: index, Guards: w.thresholds[index]}
		if lease := leases[channel.Name]; lease != nil {
			control.LeaseBound, control.LeaseExpiryMs = lease.Bound, lease.ExpiryMs
		}
		if len(control.Guards) > 0 && device.needsGuards(channel) || channel.MaxBound > 0 && control.LeaseBound > 0 {
			w.controls = append(w.controls, control)
		}
	}
	device.recordGuardSets(w.controls, w.ingester.capabilities)
	return w.encodeDirective(device, device.owner.incarnation, protocol.Directive{
		Status: protocol.Accepted, Controls: w.controls, FormerGuards: device.alarms.ListFormerGuards(),
		Capabilities: w.ingester.findOfferedCapabilities(&device.owner),
	})
}
