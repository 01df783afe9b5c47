package twin

import (
	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/schema"
)

// A node's lanes take turns, so none of a frame's state is in the cache.

// prefetchDevices follows the pointers from devices to the decoders of their queued frames. It
// takes one step for all devices at a time, so that their cache misses overlap.
func (w *worker) prefetchDevices(devices []*deviceState) {
	for _, device := range devices {
		prefetch.Load(device)
	}
	for _, device := range devices {
		prefetch.LoadSlice(device.segments)
		device.ledger.PrefetchRuns()
	}
	for _, device := range devices {
		device.ledger.PrefetchTip()
		for _, candidate := range device.segments {
			prefetch.Load(candidate)
		}
	}
	for _, device := range devices {
		prefetch.Load(device.info)
		prefetch.Load(device.published)
		for _, index := range device.queue {
			if target := device.findSegment(w.ingester.entry.Messages[index].Segment); target != nil {
				if target.verified == nil {
					target.decoder.PrefetchHeader()
				}
				device.ledger.PrefetchLane(target.span.Priority)
				target.span.PrefetchTail()
			}
		}
	}
}

// prefetchStreams lets a lane's live state arrive while its frame is decoded.
func (d *deviceState) prefetchStreams(priority schema.Priority) {
	prefetch.LoadSlice(d.lanes[priority].values)
	prefetch.LoadSlice(d.lanes[priority].summaries)
	prefetch.LoadSlice(d.lanes[priority].definitions)
	d.ledger.PrefetchLimits(priority)
	d.alarms.Prefetch(priority)
}

// prefetchDistance is the number of devices by which prefetchPublished precedes the copy.
const prefetchDistance = 3

// prefetchPublished starts loading the values that the View is about to replace.
func (d *deviceState) prefetchPublished() {
	for priority := range d.lanes {
		if d.lanes[priority].isChanged && d.published != nil {
			prefetch.LoadSlice(d.published.values[priority])
		}
	}
}
