package twin

import (
	"bytes"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

// maxGuardSetCount is the number of a lane's last guard sets that frames in transit can still name.
const maxGuardSetCount = 4

// recordGuardSets lets the device's frames name the guards of controls, which a directive carries. With
// capability.LastingGuardSets in active, those of a lane's last frame stay, since no directive may have arrived since.
func (d *deviceState) recordGuardSets(controls []protocol.ChannelControl, active capability.Set) {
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
		if len(known) >= maxGuardSetCount {
			oldest := 0
			if active.Has(capability.LastingGuardSets) &&
				bytes.Equal(known[0], codec.NewGuardSet(d.lanes[priority].overrides)) {
				oldest = 1
			}
			known = slices.Delete(known, oldest, oldest+1)
		}
		known = append(known, set)
		d.lanes[priority].guardSets = known
	}
}
