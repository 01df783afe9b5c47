package history

import (
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// maxRebuildWindowCount limits the windows that one readRollups call of RebuildRollups covers.
const maxRebuildWindowCount = 6

// RebuildRollups rebuilds the stale rollups of the closed spans, so that no query has to. It
// skips windows before fromMs and in the future. The Reader must select all of the device's channels.
func (r *Reader) RebuildRollups(ctx context.Context, fromMs int64) error {
	if err := r.archive.limiter.rebuilds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.archive.limiter.rebuilds.Release(1)
	writer := r.archive.NewWriter()
	var ranges []timeRange
	err := iterate(r.openIterator, getPrefixRange(r.archive.newKey(tableRebuildQueue, r.state.Name)), func(key []byte, value *wire.Reader) error {
		ranges = append(ranges, readTimeRange(value))
		writer.deleteKey(key)
		return nil
	})
	slices.SortFunc(ranges, compareStarts)
	nextMs := GetRollupStart(fromMs)
	for _, stale := range ranges {
		if !stale.overlaps(nextMs, r.state.TimeMs+1) {
			continue
		}
		endMs := GetRollupStart(min(stale.maxMs, r.state.TimeMs)) + rollupMs
		for nextMs = GetRollupStart(max(nextMs, stale.minMs)); nextMs < endMs && err == nil; {
			toMs := min(nextMs+maxRebuildWindowCount*rollupMs, endMs)
			_, err = r.readRollups(ctx, nextMs, toMs)
			nextMs = toMs
		}
	}
	if err != nil {
		return err
	}
	return writer.Commit()
}

// DeleteExpired deletes the device's history before the horizon, except for spans that were
// closed after closedBeforeMs of uptime. The Reader must select all of the device's channels.
func (r *Reader) DeleteExpired(closedBeforeMs int64) error {
	writer := r.archive.NewWriter()
	spans := getRangeBefore(r.archive.newKey(tableSpans, r.state.Name), r.state.HorizonMs)
	err := iterate(r.openIterator, spans, func(key []byte, value *wire.Reader) error {
		if value.ReadVarint() >= closedBeforeMs {
			return nil
		}
		span := ReadSpan(value, r.state.Schemas)
		for part := range span.chunkCount + 1 {
			writer.deleteKey(r.archive.getPartKey(span.id, part))
		}
		writer.deleteKey(key)
		return nil
	})
	prefixes := [][]byte{r.archive.newKey(tableLostRanges, r.state.Name), r.archive.newKey(tableAnnouncements)}
	for _, stream := range r.state.Streams {
		prefixes = append(prefixes, r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name))
	}
	for _, prefix := range prefixes {
		err = errors.Join(err, iterate(r.openIterator, getRangeBefore(prefix, r.state.HorizonMs), func(key []byte, _ *wire.Reader) error {
			writer.deleteKey(key)
			return nil
		}))
	}
	if err != nil {
		return err
	}
	return writer.Commit()
}
