package twin

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

const removalVersion = 1

// Removal lists all devices that have left a site's plan. They leave the View, the Batches and the
// Status. The state machine keeps their history and their guards. It still saves what a registered
// incarnation sends, but refuses every registration.
type Removal struct {
	// Generation orders Removals, because the nodes' configurations change at different times.
	Generation uint64
	Devices    []string
	// RetentionMs is that of the same plan, which devices are told. Options.Retention cannot serve, because
	// a Directive must be the same on all replicas.
	RetentionMs int64
}

// Append appends the encoding that Input.Removals holds.
func (r *Removal) Append(dst []byte) []byte {
	dst = appendList(binary.AppendUvarint(append(dst, removalVersion), r.Generation), r.Devices, wire.AppendString)
	return appendTimes(dst, r.RetentionMs)
}

func readRemoval(reader *wire.Reader) Removal {
	reader.ExpectVersion("removal", removalVersion)
	removal := Removal{Generation: reader.ReadUvarint(), Devices: readList(reader, (*wire.Reader).ReadString)}
	readTimes(reader, &removal.RetentionMs)
	slices.Sort(removal.Devices)
	return removal
}

// GetRemovalGeneration returns the Generation of the Removal that is in force.
func (q *querier) GetRemovalGeneration() uint64 {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.removal.Generation
}

func (s *state) isRemoved(name string) bool {
	_, found := slices.BinarySearch(s.removal.Devices, name)
	return found
}

// applyRemoval replaces the Removal that is in force by a later one.
func (c *controller) applyRemoval(data []byte) {
	reader := wire.NewReader(data)
	removal := readRemoval(reader)
	if reader.Finish() != nil {
		c.counters.MalformedMessages++
		return
	}
	if removal.Generation <= c.removal.Generation {
		return
	}
	hasNewRetention := removal.RetentionMs != c.removal.RetentionMs
	c.removal = removal
	for _, device := range c.devices {
		if hasNewRetention && device.owner.incarnation != noIncarnation {
			c.sendControls(device)
		}
		if device.isRemoved != c.isRemoved(device.name) {
			device.isRemoved = !device.isRemoved
			c.entry.hasRemoval = true
			c.bindAlarms(device, true)
		}
	}
}

// hideRemovedDevices deletes from batch what concerns a removed device. Its Updates have none.
func (i *ingester) hideRemovedDevices(batch *Batch) {
	if len(i.removal.Devices) == 0 {
		return
	}
	isRemoved := func(device *Device) bool { return i.deviceByName[device.Name].isRemoved }
	batch.Devices = slices.DeleteFunc(batch.Devices, isRemoved)
	batch.Announcements = slices.DeleteFunc(batch.Announcements, func(a Announcement) bool {
		return isRemoved(a.Device)
	})
	batch.Restated = slices.DeleteFunc(batch.Restated, func(lane LaneValues) bool { return isRemoved(lane.Device) })
}
