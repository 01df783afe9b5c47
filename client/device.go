package client

import (
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// outageTimeout is the silence of a site after which all of its held values are stale. An idle site of a shared stream
// sends a message only every sharedCursorInterval, so it gets that in addition, until an outage is reported.
const outageTimeout, sharedCursorInterval = 2 * time.Second, 3 * time.Second

// Device is a device as one subscription sees it. Do not modify it.
type Device struct {
	Site, Name string
	// Channels holds the selected channels, in the order of the device's channel list.
	Channels []Channel
	// Index numbers the site's devices from 0. A replacement keeps the Index of its predecessor.
	Index int

	// isRemoved hides the device. The site keeps it, so that its Index and as-of times survive a return.
	isRemoved bool
	site      *siteState
	layout    *layout
	lanes     [schema.PriorityCount]laneState
	// predecessor is the replaced device, while the current message can still have rows of it.
	predecessor *Device
}

// Row holds samples of one lane that share an as-of time.
type Row struct {
	Device   *Device
	Priority Priority
	// AsOfMs is the readings' timestamp in Unix milliseconds.
	AsOfMs int64

	lane *schema.Lane
	row  *packed.Row
}

// Sample is one sample of a Row. If Quality is Good, the reading lies within Bound of Number.
type Sample struct {
	// Channel is an index into Device.Channels.
	Channel int
	Quality Quality
	Number  Number
	Bound   float64
	// IsHeld is Value.IsHeld.
	IsHeld bool
}

// Len returns the number of samples.
func (r *Row) Len() int { return r.row.Dense.Len() + len(r.row.Samples) }

// IsDecimated reports whether readings before the row's samples can be missing; see Value.Decimated.
func (r *Row) IsDecimated() bool { return r.row.Decimated }

// FollowsInterruption reports whether an outage, a restart or a refused timestamp can have kept readings before
// the row's samples from the subscription. History gets them from the device's spool.
func (r *Row) FollowsInterruption() bool { return r.row.FollowsInterruption }

// At returns the sample at index, which is below Len.
func (r *Row) At(index int) Sample {
	if r.row.Dense != nil {
		return Sample{
			r.lane.Indexes[index], Good, r.row.Dense.At(index), r.lane.Channels[index].BoundAt(r.row.Level), false,
		}
	}
	sample := &r.row.Samples[index]
	quality := sample.Quality
	return Sample{r.lane.Indexes[sample.Column], quality.GetReported(), sample.Value, sample.Bound, quality.IsHeld()}
}

// GetValue returns the sample at index with its name, age and staleness. It allocates; At does not.
func (r *Row) GetValue(index int) Value {
	sample := r.At(index)
	if r.row.Dense == nil {
		sample.Quality = r.row.Samples[index].Quality
	}
	value := r.Device.newValue(sample.Channel, newestSample{
		sample.Number, sample.Bound, r.AsOfMs, r.row.OriginMs, sample.Quality,
	}, clock.GetElapsed())
	value.Decimated = r.row.Decimated
	return value
}

// newestSample is the newest sample of one stream.
type newestSample struct {
	number           Number
	bound            float64
	asOfMs, originMs int64
	quality          Quality
}

// laneState holds a lane's newest samples. The usual update, a dense row, costs one copy.
type laneState struct {
	channels []Channel
	// dense, if not empty, holds all samples, described by header. Otherwise samples does.
	dense   packed.Dense
	header  packed.Header
	samples []newestSample
	// newestMs is the highest as-of time in the lane.
	newestMs            int64
	isShed, isDecimated bool
}

// newDevice returns a device that continues the streams of previous, which may be nil.
// That is previous itself unless its channels or their stale limits have changed.
func newDevice(site *siteState, name string, layout *layout, previous *Device) *Device {
	if previous != nil && previous.layout.Hash == layout.Hash &&
		slices.Equal(previous.layout.staleAfter, layout.staleAfter) {
		return previous
	}
	device := &Device{
		Site: site.name, Name: name, Channels: layout.Channels, Index: len(site.deviceByName), site: site,
		layout: layout,
	}
	for priority := range device.lanes {
		device.lanes[priority] = laneState{channels: layout.Lanes[priority].Channels, newestMs: math.MinInt64}
	}
	if previous != nil {
		device.Index, device.predecessor = previous.Index, previous
	}
	return device
}

// inheritSamples takes the held samples of the predecessor, whose rows have all been applied.
func (d *Device) inheritSamples() {
	previous := d.predecessor
	if previous == nil {
		return
	}
	d.predecessor = nil
	previous.inheritSamples()
	for priority := range d.lanes {
		d.lanes[priority].isShed = previous.lanes[priority].isShed
		d.lanes[priority].isDecimated = previous.lanes[priority].isDecimated
	}
	for index, channel := range d.Channels {
		old, found := previous.layout.FindChannel(channel.Name)
		if !found {
			continue
		}
		sample := previous.getSample(old)
		if sample.quality != Absent && !channel.CanHoldValueOf(&previous.Channels[old]) {
			// As in the twin, the number no longer applies, but the as-of time must not move backward.
			sample = newestSample{asOfMs: sample.asOfMs, quality: NoData}
		}
		d.lanes[channel.Priority].storeSample(d.layout.LaneIndexes[index], sample)
	}
}

// discardOrigins makes the held values stale. They stay, so that no as-of time moves backward, but
// their origins are in the cluster time of another epoch.
func (d *Device) discardOrigins() {
	for priority := range d.lanes {
		lane := &d.lanes[priority]
		lane.header.OriginMs = 0
		for column := range lane.samples {
			lane.samples[column].originMs = 0
		}
	}
}

// expireValue makes the held value of the channel called name stale, if the device has that channel.
func (d *Device) expireValue(name string) {
	if index, found := d.layout.FindChannel(name); found {
		sample := d.getSample(index)
		sample.originMs = clock.UnknownOriginMs
		d.lanes[d.Channels[index].Priority].storeSample(d.layout.LaneIndexes[index], sample)
	}
}

func (d *Device) getSample(channel int) newestSample {
	return d.lanes[d.Channels[channel].Priority].getSample(d.layout.LaneIndexes[channel])
}

func (d *Device) getValue(index int, now time.Duration) Value {
	return d.newValue(index, d.getSample(index), now)
}

func (d *Device) newValue(index int, sample newestSample, now time.Duration) Value {
	channel := &d.Channels[index]
	value := Value{
		Stream:         pattern.JoinStream(d.Site, d.Name, channel.Name),
		Unit:           channel.Unit,
		Number:         sample.number,
		Bound:          sample.bound,
		NominalBound:   channel.Bound,
		TimeResolution: channel.TimeResolution,
		Kind:           channel.Kind,
		Quality:        sample.quality.GetReported(),
		IsHeld:         sample.quality.IsHeld(),
		Priority:       channel.Priority,
		Shed:           d.lanes[channel.Priority].isShed,
		Decimated:      d.lanes[channel.Priority].isDecimated,
		age:            clock.GetAge(d.site.clusterMs, sample.originMs),
		measuredAt:     d.site.createdAt,
		staleAfter:     d.layout.staleAfter[index],
	}
	value.isStale = value.Shed || now-d.site.createdAt >= d.site.silenceTimeout
	if sample.quality == Absent {
		value.Bound = channel.Bound
	} else {
		value.AsOf = time.UnixMilli(sample.asOfMs).UTC()
	}
	if sample.quality == schema.DisputeMark {
		value.Number, value.DisputedSince = 0, time.UnixMilli(sample.number.GetDisputeStartMs(sample.asOfMs)).UTC()
	}
	return value
}

func (l *laneState) getSample(column int) newestSample {
	switch {
	case len(l.dense) > 0:
		return newestSample{
			l.dense.At(column), l.channels[column].BoundAt(l.header.Level), l.header.AsOfMs, l.header.OriginMs, Good,
		}
	case l.samples == nil:
		return newestSample{}
	}
	return l.samples[column]
}

// storeSample replaces a column's sample and reports true, unless that would move its as-of time backward.
func (l *laneState) storeSample(column int, sample newestSample) bool {
	if l.samples == nil {
		l.samples = make([]newestSample, len(l.channels))
	}
	for index := range l.dense.Len() {
		l.samples[index] = l.getSample(index)
	}
	l.dense = l.dense[:0]
	if held := &l.samples[column]; sample.quality == Absent || (held.quality != Absent && sample.asOfMs < held.asOfMs) {
		return false
	}
	l.samples[column], l.newestMs = sample, max(l.newestMs, sample.asOfMs)
	return true
}

// applyRow holds the samples of row, and removes from it those that are older than the held
// ones. Only a cluster that was restored from a backup sends such samples.
func (l *laneState) applyRow(row *packed.Row) error {
	isOutsideLane := func(sample packed.Sample) bool { return sample.Column >= len(l.channels) }
	if (row.Dense != nil && row.Dense.Len() != len(l.channels)) || slices.ContainsFunc(row.Samples, isOutsideLane) {
		return fmt.Errorf("a row does not fit the %d channels of the %v lane", len(l.channels), row.Priority)
	}
	l.isShed, l.isDecimated = row.Shed, row.Decimated
	if row.Dense != nil && row.AsOfMs >= l.newestMs {
		l.dense = append(l.dense[:0], row.Dense...)
		l.header = row.Header
		l.newestMs = row.AsOfMs
		return nil
	}
	for column := range row.Dense.Len() {
		row.Samples = append(row.Samples, packed.Sample{
			Column: column, Quality: Good, Value: row.Dense.At(column), Bound: l.channels[column].BoundAt(row.Level),
		})
	}
	row.Dense = nil
	row.Samples = slices.DeleteFunc(row.Samples, func(sample packed.Sample) bool {
		return !l.storeSample(sample.Column, newestSample{
			sample.Value, sample.Bound, row.AsOfMs, row.OriginMs, sample.Quality,
		})
	})
	return nil
}
