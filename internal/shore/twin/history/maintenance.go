package history

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// maxRebuildWindowCount limits the windows that one call of rebuildRange covers.
const maxRebuildWindowCount = 6

// RebuildRollups rebuilds the stale rollups of the closed spans, so that no query has to. It
// skips windows before fromMs and in the future. The Reader must select all of the device's channels.
func (r *Reader) RebuildRollups(ctx context.Context, fromMs int64) error {
	if err := r.archive.limiter.maintenance.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.archive.limiter.maintenance.Release(1)
	writer := r.archive.NewWriter()
	var ranges []timeRange
	queue := getPrefixRange(r.archive.newKey(tableRebuildQueue, r.state.Name))
	err := iterate(r.openIterator, queue, func(key []byte, value *wire.Reader) error {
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
			err = r.rebuildRange(ctx, nextMs, toMs)
			nextMs = toMs
		}
	}
	if err != nil {
		return err
	}
	return writer.Commit()
}

// rebuildRange rebuilds the stale rollups of all streams. fromMs and toMs are multiples of rollupMs.
func (r *Reader) rebuildRange(ctx context.Context, fromMs, toMs int64) error {
	e, err := r.newExtent(ctx, fromMs, toMs, true)
	if err != nil {
		return err
	}
	return e.readRollups(ctx, r.listStreams(), max(fromMs, r.state.HorizonMs), toMs, func(int, *Summary) {})
}

// DeleteExpired deletes the device's history that is beyond retention, except for spans that were
// closed after closedBeforeMs of uptime. The Reader must select all of the device's channels.
func (r *Reader) DeleteExpired(closedBeforeMs int64) error {
	writer := r.archive.NewWriter()
	// Holes stay from the oldest retained row on.
	horizonMs, oldestMs := r.state.HorizonMs, r.state.HorizonMs
	for index := range r.state.OpenSpans {
		oldestMs = min(oldestMs, r.state.OpenSpans[index].getRetainedRows(horizonMs).minMs)
	}
	isQueueComplete, err := hasKey(r.openIterator, r.archive.newKey(tableSealMarker))
	preservedSpans, spanErr := r.listPreservedSpans()
	preservedEnds, endErr := r.listPreservedHoleEnds()
	if err := errors.Join(err, spanErr, endErr); err != nil {
		return err
	}
	spans := getPrefixRange(r.archive.newKey(tableSpans, r.state.Name))
	err = iterate(r.openIterator, spans, func(key []byte, value *wire.Reader) error {
		closedMs := value.ReadVarint()
		// Its channel list can have expired. While the log is applied again, the Store is ahead of the state.
		span, _ := readSpanFields(value)
		if span.id.Index > r.state.Index || preservedSpans[span.id] != nil {
			return nil
		}
		if rows := span.getRetainedRows(horizonMs); rows != emptyRange && closedMs >= r.state.ExpiredUptimeMs {
			oldestMs = min(oldestMs, rows.minMs)
			return nil
		}
		if closedMs >= closedBeforeMs {
			return nil
		}
		writer.deleteKey(key)
		// A sealed span has no parts, and its file expires as a whole.
		isQueued, err := hasKey(r.openIterator, r.archive.getSealQueueKey(closedMs, span.id))
		if isQueued || !isQueueComplete {
			writer.deleteParts(&span)
		}
		return err
	})
	partitions, listErr := r.listPartitions(-maxTimeMs, oldestMs)
	for index := range partitions {
		oldestMs = min(oldestMs, partitions[index].rows.minMs)
	}
	// The Sealer deletes the live rollups that it needs.
	rollupHorizonMs := horizonMs
	if r.archive.store.Sealed != nil {
		rollupHorizonMs = r.state.RollupHorizonMs
	}
	err = errors.Join(err, listErr)
	ranges := []keyRange{
		getPrefixRange(r.archive.newKey(tableReleasedMigration, r.state.Name)),
		getRangeBefore(r.archive.newKey(tableAnnouncements), horizonMs),
	}
	holePrefixes := [][]byte{
		r.archive.newKey(tableLostRanges, r.state.Name), r.archive.newKey(tableDeliveredRows, r.state.Name),
		r.archive.getDisputePrefix(r.state.Name, shortDispute), r.archive.getDisputePrefix(r.state.Name, longDispute),
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		ranges = append(ranges, getRangeBefore(r.archive.getLivePrefix(r.state.Name, priority), rollupHorizonMs))
	}
	for _, stream := range r.state.Streams {
		ranges = append(ranges,
			getRangeBefore(r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name), horizonMs))
		holePrefixes = append(holePrefixes, r.archive.newKey(tableLostSkips, r.state.Name, stream.Channel.Name))
	}
	for _, prefix := range holePrefixes {
		ranges = appendRangesOutside(ranges, getRangeBefore(prefix, oldestMs), preservedEnds)
	}
	for _, expired := range ranges {
		err = errors.Join(err, iterate(r.openIterator, expired, func(key []byte, _ *wire.Reader) error {
			writer.deleteKey(key)
			return nil
		}))
	}
	if err != nil {
		return err
	}
	return writer.Commit()
}

// appendRangesOutside appends the parts of keys, a result of getRangeBefore, whose times are in none of excluded. Those
// ascend by their starts.
func appendRangesOutside(dst []keyRange, keys keyRange, excluded []timeRange) []keyRange {
	prefix := keys.lower
	for _, times := range excluded {
		start, end := appendKeyTime(prefix, times.minMs), appendKeyTime(prefix, times.maxMs+1)
		if bytes.Compare(start, keys.upper) >= 0 {
			break
		} else if bytes.Compare(keys.lower, start) < 0 {
			dst = append(dst, keyRange{lower: keys.lower, upper: start})
		}
		if keys.lower = end; bytes.Compare(end, keys.upper) >= 0 {
			return dst
		}
	}
	return append(dst, keys)
}
