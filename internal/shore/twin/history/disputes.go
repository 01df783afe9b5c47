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

// listDisputes returns, for each stream, the disputed times from fromMs to toMs as ascending, disjoint ranges.
func (r *Reader) listDisputes(fromMs, toMs int64) ([][]timeRange, error) {
	rangesByName := map[string][]timeRange{}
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
				rangesByName[name] = append(rangesByName[name], disputed)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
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

// markDisputed marks the rollups whose live summaries have counted a disputed sample as good.
func (r *rollupRange) markDisputed(disputes []timeRange) {
	for _, disputed := range disputes {
		// Only the part in a window identifies a range there, since its other parts depend on the range of the read.
		endMs := min(disputed.maxMs+1, r.getEndMs())
		for startMs := GetRollupStart(max(disputed.minMs, r.fromMs)); startMs < endMs; startMs += rollupMs {
			part := timeRange{minMs: max(disputed.minMs, startMs), maxMs: min(disputed.maxMs, startMs+rollupMs-1)}
			r.markStale(part, part.append([]byte{tableDisputes}))
		}
	}
}
