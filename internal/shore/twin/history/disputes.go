package history

import (
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// A dispute's key has its class and then its last time. A read finds the short ones within rollupMs of its range, so
// only the rare long ones cost time in proportion to the later history.
const (
	shortDispute byte = iota
	longDispute
)

func (a *Archive) getDisputePrefix(device string, class byte) []byte {
	return slices.Clip(append(a.newKey(tableDisputes, device), class))
}

// WriteDisputes indexes each schema.DisputeMark in rows, the frame at position id of a lane with channels.
func (w *Writer) WriteDisputes(device string, id SpanID, channels []schema.Channel, rows *schema.RowTable) {
	for cell, quality := range rows.Qualities {
		if quality != schema.DisputeMark {
			continue
		}
		markMs, name := rows.Times[cell/rows.Width], channels[cell%rows.Width].Name
		disputed := timeRange{minMs: rows.Values[cell].GetDisputeStartMs(markMs), maxMs: markMs}.limit()
		class := shortDispute
		if disputed.maxMs-disputed.minMs > rollupMs {
			class = longDispute
		}
		// A backfill can repeat a mark, which must not move the first copy to a later log index.
		suffix := wire.AppendUint64(id.appendKey(nil), uint64(cell))
		key := append(appendKeyTime(w.archive.getDisputePrefix(device, class), disputed.maxMs), suffix...)
		w.setValue(key, wire.AppendString(disputed.append(wire.AppendUint64(nil, id.Index)), name))
		w.setValue(append(w.archive.newKey(tableRebuildQueue, device), suffix...), disputed.append(nil))
	}
}

// iterateDisputes passes the disputes that overlap a range to visit, each with its log index.
func (r *Reader) iterateDisputes(fromMs, toMs int64,
	visit func(index uint64, disputed timeRange, channel string)) error {
	for _, class := range [...]byte{shortDispute, longDispute} {
		prefix := r.archive.getDisputePrefix(r.state.Name, class)
		keys := getRangeFrom(prefix, fromMs)
		if class == shortDispute {
			keys.upper = appendKeyTime(prefix, min(toMs, maxTimeMs)+rollupMs+1)
		}
		err := iterate(r.openIterator, keys, func(_ []byte, value *wire.Reader) error {
			index, disputed, name := value.ReadUint64(), readTimeRange(value), value.ReadString()
			// While the log is applied again, the Store is ahead of the state.
			if index <= r.state.Index && disputed.overlaps(fromMs, toMs) {
				visit(index, disputed, name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listDisputes returns, for each stream, the disputed times from fromMs to toMs as ascending, disjoint ranges.
func (r *Reader) listDisputes(fromMs, toMs int64) ([][]timeRange, error) {
	rangesByName := map[string][]timeRange{}
	err := r.iterateDisputes(fromMs, toMs, func(_ uint64, disputed timeRange, channel string) {
		rangesByName[channel] = append(rangesByName[channel], disputed)
	})
	if err != nil {
		return nil, err
	}
	disputes := make([][]timeRange, len(r.state.Streams))
	for stream := range disputes {
		ranges := rangesByName[r.state.Streams[stream].Channel.Name]
		slices.SortFunc(ranges, compareStarts)
		for _, next := range ranges {
			if last := len(disputes[stream]) - 1; last >= 0 && next.minMs <= disputes[stream][last].maxMs {
				disputes[stream][last].include(next.maxMs)
			} else {
				disputes[stream] = append(disputes[stream], next)
			}
		}
	}
	return disputes, nil
}

// applyDisputes makes the held ones of samples schema.Disputed where one of disputes covers them.
func applyDisputes(samples []Sample, disputes []timeRange) []Sample {
	for index := 0; index < len(samples) && len(disputes) > 0; index++ {
		sample := &samples[index]
		for len(disputes) > 0 && disputes[0].maxMs < sample.TimeMs {
			disputes = disputes[1:]
		}
		if sample.Quality == schema.Held && len(disputes) > 0 && disputes[0].minMs <= sample.TimeMs {
			sample.Quality = schema.Disputed
		}
	}
	return samples
}

// markDisputed adds the disputes of samples that a summary may have counted as good.
func (r *rollupRange) markDisputed(disputes []timeRange) {
	for _, disputed := range disputes {
		// Only the part in a window identifies a range there, since its other parts depend on the range of the read.
		r.visitParts(disputed, func(window *rollup, part timeRange) {
			window.addHole(part, part.append([]byte{tableDisputes}))
		})
	}
}

// removeDisputedSummaries removes the sealed Summaries of expired samples that were disputed after their file was
// written, since nothing tells which of those were held.
func (r *Reader) removeDisputedSummaries(window *rollup, stream int, endMs int64) error {
	name := r.state.Streams[stream].Channel.Name
	return r.iterateDisputes(endMs-rollupMs, endMs, func(index uint64, disputed timeRange, channel string) {
		if index > window.file.index && channel == name {
			window.markStale(endMs, index)
			window.sealed = slices.DeleteFunc(slices.Clone(window.sealed), func(summary Summary) bool {
				return disputed.overlaps(summary.firstMs, summary.lastMs+1)
			})
		}
	})
}
