package twin

import "twinsync.example/twinsync/internal/schema"

// FollowsInterruption reports whether a sample of the update can follow readings of its channel that never became
// live, for another cause than overload.
func (u *LaneUpdate) FollowsInterruption() bool {
	for _, omitted := range u.Parameters.Omissions.Channels {
		for row := range u.Rows.Times {
			qualities, _ := u.Rows.Row(row)
			if countSamples(qualities[omitted.Start:omitted.End]) > 0 {
				return true
			}
		}
	}
	return u.Parameters.Skip == schema.SkipInterruption
}

// markReplacedSpool makes the next live sample of each stream with a value follow an interruption. The first start of a
// spool cannot state one, because it does not know that it has a predecessor.
func (d *deviceState) markReplacedSpool() {
	for index := range d.info.Schema.Channels {
		if target, column := d.locateStream(index); target.values[column].Quality != schema.Absent {
			target.refusedColumns.AddIndex(uint64(column))
		}
	}
}

// listInterruptedChannels returns the names of the channels whose next live sample follows an interruption.
func (d *deviceState) listInterruptedChannels() (names []string) {
	for index := 0; d.info != nil && index < len(d.info.Schema.Channels); index++ {
		if source, column := d.locateStream(index); source.refusedColumns.Contains(uint64(column)) {
			names = append(names, d.info.Schema.Channels[index].Name)
		}
	}
	return names
}

// markInterruptedChannels restores the result of listInterruptedChannels under another channel list.
func (d *deviceState) markInterruptedChannels(names []string) {
	for _, name := range names {
		if index, isListed := d.info.Schema.FindChannel(name); isListed {
			target, column := d.locateStream(index)
			target.refusedColumns.AddIndex(uint64(column))
		}
	}
}
