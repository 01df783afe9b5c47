package selection

import (
	"slices"

	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin"
)

// ListNamedMembers is Selector.ListMembers for streams, which have no wildcard and are ordered by device. It reports
// false if view lacks one of them.
func ListNamedMembers(view *twin.View, streams []pattern.Pattern) (members []Member, streamCount int, exists bool) {
	members = make([]Member, 0, len(streams))
	indexes := make([]int, len(streams))
	for len(streams) > 0 {
		name := streams[0].Device
		device, found := view.FindDevice(string(name))
		count := 0
		for ; found && count < len(streams) && streams[count].Device == name; count++ {
			indexes[count], found = device.Schema.FindChannel(string(streams[count].Channel))
		}
		if !found {
			return nil, 0, false
		}
		slices.Sort(indexes[:count])
		channels := slices.Clip(slices.Compact(indexes[:count]))
		member := Member{Device: device}
		// Devices with the same channels then share one layout in a reply.
		if last := len(members) - 1; last >= 0 && members[last].Schema == device.Schema &&
			slices.Equal(members[last].Channels, channels) {
			member.Projection = members[last].Projection
		} else {
			member.Projection = NewProjection(uint32(len(members)), device.Schema, channels)
		}
		members, streamCount = append(members, member), streamCount+len(channels)
		streams, indexes = streams[count:], indexes[count:]
	}
	return members, streamCount, true
}
