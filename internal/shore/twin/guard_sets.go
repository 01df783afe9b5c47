package twin

import (
	"bytes"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// maxGuardSetCount is the number of a lane's last guard sets that frames in transit can still name.
const maxGuardSetCount = 4

// recordGuardSets lets the device's frames name the guards of controls, which a directive carries.
func (d *deviceState) recordGuardSets(controls []protocol.ChannelControl) {
	for priority := range d.lanes {
		// This is on the stack for a typical lane.
		overrides := make([]schema.Override, 0, 64)
		for _, control := range controls {
			if int(d.info.Schema.Channels[control.Channel].Priority) == priority {
				overrides = append(overrides,
					schema.Override{Channel: d.info.Schema.LaneIndexes[control.Channel], Guards: control.Guards})
			}
		}
		set, known := codec.NewGuardSet(overrides), d.lanes[priority].guardSets
		if len(set) == 0 {
			continue
		}
		known = slices.DeleteFunc(known, func(other codec.GuardSet) bool { return bytes.Equal(other, set) })
		d.lanes[priority].guardSets = append(slices.Delete(known, 0, max(len(known)+1-maxGuardSetCount, 0)), set)
	}
}
