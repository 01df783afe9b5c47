package twin

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// Guard is one guard threshold of one stream.
type Guard struct {
	Stream
	Threshold float64
	// Applied means that the device encoded its newest live frame with the threshold, or that
	// the channel needs no guard.
	Applied bool
}

// changeGuards adds threshold to the guards of streams, or removes it.
func (s *Site) changeGuards(streams []Stream, threshold float64, isSet bool) Result {
	for _, stream := range streams {
		thresholds := s.deviceByName[stream.Device].guards[stream.Channel]
		if isSet && len(thresholds) >= schema.MaxGuardCount && !slices.Contains(thresholds, threshold) {
			return newFailure(Exhausted, "stream %s has the limit of %d guard thresholds", s.formatStream(stream),
				schema.MaxGuardCount)
		}
	}
	var changed []Stream
	for _, stream := range streams {
		guards := s.deviceByName[stream.Device].guards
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
	s.notifyDevices(changed)
	return Result{}
}

// ListGuards returns the guards of the View's devices, ordered by device, channel and threshold. It includes
// those of channels that have left their device's channel list; they apply again if the channel returns.
func (s *Site) ListGuards() (guards []Guard) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.deviceByName)) {
		device := s.deviceByName[name]
		if device.isRemoved {
			continue
		}
		for _, channel := range slices.Sorted(maps.Keys(device.guards)) {
			for _, threshold := range device.guards[channel] {
				guards = append(guards, Guard{
					Stream{name, channel}, threshold, device.isGuardApplied(channel, threshold),
				})
			}
		}
	}
	return guards
}

func (d *deviceState) isGuardApplied(channel string, threshold float64) bool {
	index, found := d.info.Schema.FindChannel(channel)
	if !found {
		return false
	}
	source, column := d.locateStream(index)
	return !d.info.Schema.Channels[index].NeedsGuards() ||
		slices.Contains(source.findOverride(column).Guards, threshold)
}
