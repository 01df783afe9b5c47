package twin

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// Guard is one guard threshold of one stream.
type Guard struct {
	Stream
	Threshold float64
	// Applied means that the device encoded its newest live frame with the threshold and the live value does not
	// straddle it, or that the channel needs no guard.
	Applied bool
	// Rules names the alarm rules that own the guard.
	Rules []string
}

// changeGuards adds threshold to the guards of streams, or removes it.
func (c *controller) changeGuards(streams []Stream, threshold float64, isSet bool) Result {
	for _, stream := range streams {
		device := c.deviceByName[stream.Device]
		thresholds, rules := device.listThresholds(stream.Channel), device.listGuardRules(stream.Channel, threshold)
		if !isSet && len(rules) > 0 && !slices.Contains(device.guards[stream.Channel], threshold) {
			return newFailure(Invalid, "guard %v of stream %s belongs to alarm rule %q, and ends with that rule",
				threshold, c.formatStream(stream), rules[0])
		}
		if isSet && len(thresholds) >= schema.MaxGuardCount && !slices.Contains(thresholds, threshold) {
			return newFailure(Exhausted, "stream %s has the limit of %d guard thresholds", c.formatStream(stream),
				schema.MaxGuardCount)
		}
	}
	var changed []Stream
	for _, stream := range streams {
		guards := c.deviceByName[stream.Device].guards
		thresholds := guards[stream.Channel]
		index, found := slices.BinarySearch(thresholds, threshold)
		switch {
		case found == isSet:
			continue
		case isSet:
			guards[stream.Channel] = slices.Insert(thresholds, index, threshold)
		case len(thresholds) > 1:
			guards[stream.Channel] = slices.Delete(thresholds, index, index+1)
		default:
			delete(guards, stream.Channel)
		}
		changed = append(changed, stream)
	}
	c.notifyDevices(changed)
	return Result{}
}

// ListGuards returns the guards of the View's devices, ordered by device, channel and threshold. It includes
// those of channels that have left their device's channel list; they apply again if the channel returns. patterns, if
// there are any, select the streams.
func (q *querier) ListGuards(patterns ...pattern.Pattern) (guards []Guard) {
	q.stateMutex.Lock()
	names := slices.Sorted(maps.Keys(q.deviceByName))
	q.stateMutex.Unlock()
	for _, name := range names {
		isSelected := func(channel string) bool {
			return len(patterns) == 0 || slices.ContainsFunc(patterns, func(p pattern.Pattern) bool {
				return p.Device.Match(name) && p.Channel.Match(channel)
			})
		}
		// Rules on every stream give a site 100,000 guards, so Apply can run between two devices.
		guards = append(guards, q.listDeviceGuards(name, isSelected)...)
	}
	return guards
}

func (q *querier) listDeviceGuards(name string, isSelected func(channel string) bool) (guards []Guard) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	device := q.deviceByName[name]
	if device == nil || device.isRemoved {
		return nil
	}
	channels := slices.Collect(maps.Keys(device.guards))
	for index := 0; device.alarms != nil && index < len(device.info.Schema.Channels); index++ {
		channels = append(channels, device.info.Schema.Channels[index].Name)
	}
	channels = slices.DeleteFunc(channels, func(channel string) bool { return !isSelected(channel) })
	slices.Sort(channels)
	for _, channel := range slices.Compact(channels) {
		for _, threshold := range slices.Sorted(slices.Values(device.listThresholds(channel))) {
			guards = append(guards, Guard{
				Stream{name, channel}, threshold, device.isGuardApplied(channel, threshold),
				device.listGuardRules(channel, threshold),
			})
		}
	}
	return guards
}

// findChannelIndex returns the index of the channel called name in the device's channel list, or -1.
func (d *deviceState) findChannelIndex(name string) int {
	if d.info != nil {
		if index, found := d.info.Schema.FindChannel(name); found {
			return index
		}
	}
	return -1
}

// listThresholds returns the channel's guards from commands, and then those of its alarm rules.
func (d *deviceState) listThresholds(channel string) []float64 {
	return d.alarms.AppendThresholds(slices.Clone(d.guards[channel]), d.findChannelIndex(channel))
}

// selectSentGuards overwrites thresholds with a channel's ascending ones for the device.
func (d *deviceState) selectSentGuards(thresholds []float64, channelIndex int) []float64 {
	thresholds = append(thresholds[:0], d.guards[d.info.Schema.Channels[channelIndex].Name]...)
	thresholds = d.alarms.AppendSentThresholds(thresholds, channelIndex)
	slices.Sort(thresholds)
	return thresholds
}

// needsGuards reports whether channel needs guards in any of the device's channel lists, which backfill can still use.
func (d *deviceState) needsGuards(channel *schema.Channel) bool {
	// The frames of an earlier release, without a lineage, name the guard sets that it derived from its own list.
	if channel.NeedsGuards() || d.owner.lineage == 0 {
		return channel.NeedsGuards()
	}
	return slices.ContainsFunc(d.schemas, func(other *schema.Schema) bool {
		index, found := other.FindChannel(channel.Name)
		return found && other.Channels[index].NeedsGuards()
	})
}

func (d *deviceState) listGuardRules(channel string, threshold float64) []string {
	return d.alarms.ListGuardRules(d.findChannelIndex(channel), threshold)
}

func (d *deviceState) isGuardApplied(channel string, threshold float64) bool {
	index, found := d.info.Schema.FindChannel(channel)
	if !found {
		return false
	}
	source, column := d.locateStream(index)
	// A slow channel's value can be older than the guard.
	value := &source.values[column]
	isStraddled := value.Quality.IsGood() && value.Bound > 0 &&
		value.Value.Float()-value.Bound < threshold && threshold < value.Value.Float()+value.Bound
	return !d.info.Schema.Channels[index].NeedsGuards() ||
		slices.Contains(source.findOverride(column).Guards, threshold) && !isStraddled
}
