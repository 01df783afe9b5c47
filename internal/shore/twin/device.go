package twin

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/ledger"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// deviceState is everything about one device name. During the parallel stage of Apply, one
// worker owns it.
type deviceState struct {
	name string
	// info is nil, and owner has no meaning, until an incarnation is accepted.
	info  *Device
	owner registration
	// former holds the incarnations that were replaced last, whose late frames enter history.
	former []registration
	// waiting is a registration whose schema or predecessors are missing.
	// If isSchemaRequested, it was told to upload the
	// schema at uptime schemaRequestMs. Otherwise that is when it registered, or 0 if a request has since timed out.
	waiting           *registration
	isSchemaRequested bool
	schemaRequestMs   int64
	// lastMessageMs is the traffic time of the owner's last message, and lastRefusalMs that at which a
	// former incarnation was last replaced or told so.
	lastMessageMs, lastRefusalMs int64
	refill                       refillState
	// ledger holds the state of its rows, unless legacy does.
	ledger ledger.Ledger
	legacy *legacyRows
	// firstCountedRun is where the rows end that the first two releases have left pending at unknown positions.
	firstCountedRun position.Position
	// revision is that of the last Directive to any incarnation.
	revision           uint64
	refusal            Refusal
	refusedIncarnation uint64
	channelLists
	// segments is in order of creation.
	segments []*segment
	lanes    [schema.PriorityCount]lane
	// retired holds the channels that left the channel list, so that as-of survives their return.
	retired map[string]streamState
	// guards maps a channel name to the ascending thresholds that commands have added.
	guards map[string][]float64
	// alarms is nil unless an alarm rule selects the device.
	alarms *alarm.Device
	leases []leaseShare
	health deviceHealth

	// isRemoved means that SiteConfig.RemovedDevices names the device.
	isRemoved bool
	expired   expiredReadings
	rate      rateMeter
	// published is the View's copy of the lanes, or nil.
	published *deviceView
	// queue holds the indexes of the entry's frames that are not applied yet.
	queue     []int
	isTouched bool
	// sharedGroup is the last Site.sharedGroupCount at which a frame of the device shared a checksum.
	sharedGroup uint64
	// deletedBeforeMs is the horizon at which this process last deleted the device's history.
	deletedBeforeMs int64
}

// streamState is one stream's part of a lane, with the definition that its value has.
type streamState struct {
	value   Value
	summary history.Summary
	kind    schema.Kind
	unit    string
}

// lane holds the live state of one priority. It outlives segments and incarnations.
type lane struct {
	laneBounds
	// minSegment is the number of the owner's live segment, or the lowest that can become it.
	minSegment uint64
	// newestMs is the newest as-of time of any of its streams.
	newestMs int64
	// The slices are indexed like the lane's channels.
	values      []Value
	summaries   []history.Summary
	definitions []history.Definition
	// refusedColumns holds the channels whose last sample in a live frame was late, future or of a former spool.
	refusedColumns rangeset.Set
	// guardSets holds the guards of the last directives that changed them, the newest last.
	guardSets []codec.GuardSet
	// spareDecoder is nil unless the channel list is new and has had no segment in this lane.
	spareDecoder spareDecoder
	// isChanged means that the View does not have the lane's present state.
	isChanged bool
}

func newDeviceState(name string) *deviceState {
	return &deviceState{
		name: name, retired: map[string]streamState{}, guards: map[string][]float64{}, legacy: &legacyRows{},
		channelLists: channelLists{unusedSince: map[*schema.Schema]retentionMark{}},
	}
}

// allocateLanes gives each lane empty streams for the device's channel list.
func (d *deviceState) allocateLanes() {
	schemaIndex := slices.Index(d.schemas, d.info.Schema)
	for priority := range d.lanes {
		channels, target := d.info.Schema.Lanes[priority].Channels, &d.lanes[priority]
		target.values, target.summaries = make([]Value, len(channels)), make([]history.Summary, len(channels))
		target.definitions, target.isChanged = make([]history.Definition, len(channels)), true
		for column := range channels {
			target.definitions[column] = history.NewDefinition(&channels[column], schemaIndex)
		}
	}
}

// locateStream returns the lane and the column of the channel at index in the device's schema.
func (d *deviceState) locateStream(index int) (*lane, int) {
	return &d.lanes[d.info.Schema.Channels[index].Priority], d.info.Schema.LaneIndexes[index]
}

func (d *deviceState) copyLaneValues(priority schema.Priority) LaneValues {
	source := &d.lanes[priority]
	values := slices.Clone(source.values)
	for column := range values {
		values[column].Shed, values[column].Decimated = source.Shed, source.Decimated
	}
	return LaneValues{Device: d.info, Priority: priority, Values: values, overrides: source.overrides}
}

// replaceSchema switches to the channel list of info. Streams keep their state by name. Without comparesMeaning, as in
// 0.5.0, a value also outlasts a change of its channel's states or expression.
func (d *deviceState) replaceSchema(info *Device, comparesMeaning bool) {
	var previous *schema.Schema
	if d.info != nil {
		previous = d.info.Schema
		for index, channel := range d.info.Schema.Channels {
			source, column := d.locateStream(index)
			d.retired[channel.Name] = streamState{
				source.values[column], source.summaries[column], channel.Kind, channel.Unit,
			}
		}
	}
	d.info = info
	d.allocateLanes()
	for priority := range d.lanes {
		if target := &d.lanes[priority]; previous == nil ||
			!previous.Lanes[priority].HasSameChannels(&info.Schema.Lanes[priority]) {
			target.overrides, target.refusedColumns = nil, nil
		}
	}
	for index, channel := range info.Schema.Channels {
		stream := d.retired[channel.Name]
		delete(d.retired, channel.Name)
		contradicts := func(held schema.Channel) bool {
			if held.Kind, held.Unit = stream.kind, stream.unit; !comparesMeaning {
				held.States, held.Expression = "", channel.Expression
			}
			return !channel.CanHoldValueOf(&held)
		}
		if stream.value.Quality != schema.Absent &&
			slices.ContainsFunc(d.listHeldDefinitions(previous, channel.Name), contradicts) {
			// The old number would be wrong under the new definition. The origin makes it stale.
			stream.value = Value{AsOfMs: stream.value.AsOfMs, Quality: schema.NoData}
		}
		target, column := d.locateStream(index)
		target.values[column], target.summaries[column] = stream.value, stream.summary
	}
	if d.listGeneration > 0 {
		maps.DeleteFunc(d.retired, func(name string, _ streamState) bool { return !d.hasChannel(name) })
	}
	info.FormerChannels = slices.Sorted(maps.Keys(d.retired))
}

// listHeldDefinitions returns the definitions that a stream's value can have: that in the channel list previous, or
// those in all other lists if previous lacks the stream.
func (d *deviceState) listHeldDefinitions(previous *schema.Schema, name string) (definitions []schema.Channel) {
	for _, channels := range d.schemas {
		index, found := channels.FindChannel(name)
		if !found {
			continue
		}
		if channels.Hash == previous.Hash {
			return channels.Channels[index : index+1]
		}
		definitions = append(definitions, channels.Channels[index])
	}
	return definitions
}

func (d *deviceState) isOwner(incarnation uint64) bool {
	return incarnation != noIncarnation && d.owner.incarnation == incarnation
}

// findRegistration returns the registration of the owner or of a former incarnation, or nil.
func (d *deviceState) findRegistration(incarnation uint64) *registration {
	if d.isOwner(incarnation) {
		return &d.owner
	}
	for index := range d.former {
		if d.former[index].incarnation == incarnation {
			return &d.former[index]
		}
	}
	return nil
}
