package history

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// sampleJitterMs is how much later than its interval a sample may be. It also stands in for the
// interval of a channel that declares none.
const sampleJitterMs = 250

// Definition is what one of a device's channel lists says about a channel's samples.
type Definition struct {
	// intervalMs is 0 if the channel declares none.
	intervalMs int64
	// gapThresholdMs is the longest distance between two samples that leaves no gap.
	gapThresholdMs    int64
	period            float64
	kind              schema.Kind
	isCode, isCounter bool
	// schemaIndex is the index of the channel list in DeviceState.Schemas.
	schemaIndex uint16
}

// NewDefinition returns the Definition of channel in the device's channel list at schemaIndex.
func NewDefinition(channel *schema.Channel, schemaIndex int) Definition {
	definition := Definition{
		period: channel.GetPeriod(), kind: channel.Kind, isCode: channel.IsCode(), isCounter: channel.IsCounter,
		schemaIndex: uint16(schemaIndex),
	}
	if channel.Interval > 0 {
		definition.intervalMs = max(channel.Interval.Milliseconds(), 1)
		definition.gapThresholdMs = definition.intervalMs + max(definition.intervalMs/2, sampleJitterMs)
		return definition
	}
	limits := schema.DefaultLagLimits()
	definition.gapThresholdMs = max(limits[schema.High], limits[channel.Priority]/2).Milliseconds()
	return definition
}

// getFinalHoldMs returns how long a sample holds if no sample follows it in time.
func (d *Definition) getFinalHoldMs() int64 {
	if d.intervalMs > 0 {
		return d.intervalMs
	}
	return sampleJitterMs
}

// splitDistance divides the distanceMs from a sample to the next. The sample holds for the first
// holdMs, and the last gapMs are a gap. What remains is jitter, which has no weight but is complete.
func (d *Definition) splitDistance(distanceMs int64) (holdMs, gapMs int64) {
	switch {
	case distanceMs > d.gapThresholdMs:
		return d.getFinalHoldMs(), distanceMs - d.getFinalHoldMs()
	case d.intervalMs > 0:
		return min(distanceMs, d.intervalMs), 0
	}
	return distanceMs, 0
}

// definedChannel is a channel with its Definition. Its channel is nil if the list does not have the name.
type definedChannel struct {
	Definition
	channel *schema.Channel
	// hasIncrease means that the newest channel of its series is a counter.
	hasIncrease bool
}

// listDefinitions returns the channel called name in each of schemas. Lists that agree on its unit, time
// resolution, states and Definition share the first one's element, so equal schemaIndex values mean equal
// definitions.
func listDefinitions(schemas []*schema.Schema, name string) []definedChannel {
	definitions := make([]definedChannel, len(schemas))
	var distinct []definedChannel
	for schemaIndex, channels := range schemas {
		index, found := channels.FindChannel(name)
		if !found {
			continue
		}
		channel := &channels.Channels[index]
		first := slices.IndexFunc(distinct, func(other definedChannel) bool {
			return other.channel.SharesSeries(channel) &&
				(!other.isCode || other.channel.States == channel.States) &&
				other.Definition == NewDefinition(channel, int(other.schemaIndex))
		})
		if first < 0 {
			first = len(distinct)
			distinct = append(distinct,
				definedChannel{Definition: NewDefinition(channel, schemaIndex), channel: channel})
		}
		definitions[schemaIndex] = distinct[first]
	}
	return definitions
}

// findNewestChannel returns the stream's newest channel that shares a WindowSeries with definition. Whether a channel
// is a code or a counter describes all of its series, so a list that first declares it corrects the earlier ones.
func (r *Reader) findNewestChannel(stream int, definition *definedChannel) *schema.Channel {
	sharesSeries := func(channel *schema.Channel) bool {
		// An exact channel without a type becomes a float with its first fraction.
		former := *definition.channel
		if channel.Kind == schema.Float && channel.MaxBound == 0 {
			former.Kind = schema.Float
		}
		return channel.SharesSeries(&former) && channel.GetPeriod() == definition.period
	}
	if newest := r.state.Streams[stream].Channel; sharesSeries(newest) {
		return newest
	}
	for _, channels := range slices.Backward(r.state.Schemas) {
		if index, found := channels.FindChannel(definition.channel.Name); found &&
			sharesSeries(&channels.Channels[index]) {
			return &channels.Channels[index]
		}
	}
	return definition.channel
}

// markCounters sets hasIncrease in the stream's definitions.
func (r *Reader) markCounters(stream int) {
	definitions := r.definitions[stream]
	if !slices.ContainsFunc(definitions, func(definition definedChannel) bool { return definition.isCounter }) {
		return
	}
	for index := range definitions {
		if definition := &definitions[index]; definition.channel != nil {
			definition.hasIncrease = r.findNewestChannel(stream, definition).IsCounter
		}
	}
}

// hasIncrease reports whether any series of the stream is a counter.
func (r *Reader) hasIncrease(stream int) bool {
	return slices.ContainsFunc(r.definitions[stream],
		func(definition definedChannel) bool { return definition.hasIncrease })
}

// hasSeveralNumberings reports whether the stream has been a code with different states.
func (r *Reader) hasSeveralNumberings(stream int) bool {
	var states string
	return slices.ContainsFunc(r.definitions[stream], func(definition definedChannel) bool {
		if definition.isCode && states == "" {
			states = definition.channel.States
		}
		return definition.isCode && definition.channel.States != states
	})
}
