package history

import "twinsync.example/twinsync/internal/schema"

// SpanSummary describes a span without decoding it.
type SpanSummary struct {
	Priority   schema.Priority
	IsBackfill bool
	// FirstMs and LastMs are the times of the first and the last row.
	FirstMs, LastMs int64
	RowCount        uint64
	// MinByteCount is the size of the frames. It can be up to one chunk too low.
	MinByteCount uint64
}

// ListSpanSummaries returns the device's spans of channels that are within retention, and whose rows
// ascend in time and are not in the future.
func (r *Reader) ListSpanSummaries(channels *schema.Schema) (summaries []SpanSummary, err error) {
	spans, err := r.listLaneSpans(r.state.HorizonMs, r.state.TimeMs+1, r.state.TimeMs+1, allLanes)
	for _, span := range spans {
		if span.Schema.Hash != channels.Hash || span.isUnordered || span.rows.minMs < r.state.HorizonMs {
			continue
		}
		// A closed span's last chunk can have any size.
		fullChunkCount := span.chunkCount
		if len(span.tail) == 0 && fullChunkCount > 0 {
			fullChunkCount--
		}
		summaries = append(summaries, SpanSummary{
			Priority: span.Priority, IsBackfill: span.IsBackfill,
			FirstMs: span.rows.minMs, LastMs: min(span.rows.maxMs, r.state.TimeMs),
			RowCount: span.rowCount, MinByteCount: fullChunkCount*chunkSize + uint64(len(span.tail)),
		})
	}
	return summaries, err
}

// DecodeSerially makes r decode on its caller's goroutine alone, and take no slot or cache from other reads.
func (r *Reader) DecodeSerially() {
	archive := *r.archive
	archive.limiter = NewLimiter(1)
	archive.limiter.columns = nil
	r.archive = &archive
}
