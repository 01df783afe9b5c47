package twin

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// publisher holds what live readers see. They never take stateMutex.
type publisher struct {
	// viewMutex guards view and ring. Apply holds it only to publish.
	viewMutex sync.RWMutex
	view      View
	ring      ring
	// These need no lock. They are at least as new as view.
	alarmView       atomic.Pointer[alarm.View]
	publishedConfig atomic.Pointer[SiteConfig]
	// verifiedIndex is the last argument of MarkVerified.
	verifiedIndex atomic.Uint64
}

// View holds the live values as of one log entry.
type View struct {
	viewPosition
	epoch protocol.Epoch
	undo  *undoLog
	// devices is ordered by name. It is replaced, never modified.
	devices []*Device
	byName  map[string]*deviceView
}

// viewPosition is the part of a View, besides its lanes, that most entries change.
type viewPosition struct {
	index                uint64
	timeMs, newestAsOfMs int64
}

// deviceView is the published copy of a device's lanes.
type deviceView struct {
	info   *Device
	values [schema.PriorityCount][]Value
	bounds [schema.PriorityCount]laneBounds
	undo   [schema.PriorityCount]undoLink
}

// View calls read with the newest View, which is valid only during the call. Apply cannot publish
// meanwhile, so read should copy what it needs and return. It must not call the Site's methods.
func (p *publisher) View(read func(*View)) {
	p.viewMutex.RLock()
	defer p.viewMutex.RUnlock()
	read(&p.view)
}

// Index returns the index of the last applied entry. ReadBatches continues from it.
func (v *View) Index() uint64 { return v.index }

// Epoch returns the epoch of the last applied entry. Index has no meaning in another.
func (v *View) Epoch() protocol.Epoch { return v.epoch }

// TimeMs returns the cluster time of the last applied entry.
func (v *View) TimeMs() int64 { return v.timeMs }

// NewestAsOfMs returns the latest as-of time of any stream. It can be ahead of cluster time.
func (v *View) NewestAsOfMs() int64 { return v.newestAsOfMs }

// Devices returns the accepted devices that are not removed, ordered by name. The slice is
// immutable, and is the same slice until a device is added, replaced or removed.
func (v *View) Devices() []*Device { return v.devices }

// FindDevice returns the device called name.
func (v *View) FindDevice(name string) (*Device, bool) {
	if published := v.byName[name]; published != nil {
		return published.info, true
	}
	return nil, false
}

// GetValue returns the value of the channel at channelIndex in device.Schema. If device was
// replaced, the value is Absent unless the channel still exists with the same kind, unit and time resolution.
func (v *View) GetValue(device *Device, channelIndex int) Value {
	published := v.byName[device.Name]
	if published == nil {
		return Value{}
	}
	channels := published.info.Schema
	if published.info.ID != device.ID {
		old := &device.Schema.Channels[channelIndex]
		index, found := channels.FindChannel(old.Name)
		if !found || !channels.Channels[index].SharesSeries(old) {
			return Value{}
		}
		channelIndex = index
	}
	values, bounds := v.getLane(published, channels.Channels[channelIndex].Priority)
	value := values[channels.LaneIndexes[channelIndex]]
	value.Shed, value.Decimated = bounds.Shed, bounds.Decimated
	return value
}

// GetGuards returns the applied guard thresholds of the channel at channelIndex in device.Schema. It
// returns none if device was replaced.
func (v *View) GetGuards(device *Device, channelIndex int) []float64 {
	published := v.byName[device.Name]
	if published == nil || published.info.ID != device.ID {
		return nil
	}
	_, bounds := v.getLane(published, device.Schema.Channels[channelIndex].Priority)
	return bounds.findOverride(device.Schema.LaneIndexes[channelIndex]).Guards
}

// GetLane returns the state of one of device's lanes.
func (v *View) GetLane(device *Device, priority schema.Priority) LaneStatus {
	if published := v.byName[device.Name]; published != nil {
		_, bounds := v.getLane(published, priority)
		return bounds.LaneStatus
	}
	return LaneStatus{}
}

// ListStandingAnnouncements returns what is in force for device, for a subscriber that joins
// now: per lane, one Widen from the nominal bounds, one LeaseStart, one DecimationStart and one Shed,
// where they apply. Each has the Sequence, times and reason of the last announcement of its aspect.
func (v *View) ListStandingAnnouncements(device *Device) (announcements []Announcement) {
	if published := v.byName[device.Name]; published != nil {
		for priority := range schema.Priority(schema.PriorityCount) {
			_, bounds := v.getLane(published, priority)
			announcements = bounds.appendActiveAnnouncements(announcements, published.info, priority)
		}
	}
	return announcements
}

// update copies the changed lanes of devices.
func (v *View) update(source *state, devices []*deviceState) {
	v.epoch = source.epoch
	v.index, v.timeMs = source.index, source.timeMs
	hasNewDevice := false
	for index, device := range devices {
		devices[min(index+prefetchDistance, len(devices)-1)].prefetchPublished()
		if device.info == nil || device.isRemoved {
			continue
		}
		published := device.published
		if published == nil || published.info != device.info {
			published, hasNewDevice = &deviceView{info: device.info}, true
			v.byName[device.name], device.published = published, published
		}
		for priority := range device.lanes {
			if source := &device.lanes[priority]; source.isChanged {
				v.undo.saveLane(published, schema.Priority(priority))
				published.values[priority] = append(published.values[priority][:0], source.values...)
				published.bounds[priority], source.isChanged = source.laneBounds, false
				v.newestAsOfMs = max(v.newestAsOfMs, source.newestMs)
			}
		}
	}
	if hasNewDevice {
		v.undo.entries = nil
		v.devices = make([]*Device, 0, len(v.byName))
		for _, published := range v.byName {
			v.devices = append(v.devices, published.info)
		}
		slices.SortFunc(v.devices, func(a, b *Device) int { return strings.Compare(a.Name, b.Name) })
	}
}

// publishBatch makes the entry visible to live readers.
func (p *publisher) publishBatch(source *state, applied *entry, batch *Batch) {
	if applied.resetsView {
		p.resetView(source)
		return
	}
	p.publishedConfig.Store(source.config)
	p.publishAlarms(source)
	p.viewMutex.Lock()
	defer p.viewMutex.Unlock()
	if applied.isNewEra || source.epoch != p.view.epoch {
		p.view.undo.entries = nil
	} else {
		p.view.undo.beginEntry(source.index, p.verifiedIndex.Load(), p.view.viewPosition)
	}
	p.view.update(source, applied.touched)
	if applied.isNewEra {
		// Subscribers hold origins of the previous era, so they start again from the View.
		p.ring.reset(source.index)
		return
	}
	p.ring.push(batch)
}

// resetView publishes the whole state, and ends every subscriber's position in the ring.
func (p *publisher) resetView(source *state) {
	p.publishedConfig.Store(source.config)
	p.publishAlarms(source)
	p.viewMutex.Lock()
	defer p.viewMutex.Unlock()
	p.view = View{byName: map[string]*deviceView{}, undo: new(undoLog)}
	for _, device := range source.devices {
		device.published = nil
		for priority := range device.lanes {
			device.lanes[priority].isChanged = true
		}
	}
	p.view.update(source, source.devices)
	p.ring.reset(source.index)
}
