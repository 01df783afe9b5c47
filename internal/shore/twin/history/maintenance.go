package history

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// maxRebuildWindowCount limits the windows that one call of rebuildRange covers.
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
	if err == nil {
		err = r.migrateRollups(ctx, writer)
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

// migrateRollups rebuilds the newest few windows that have version 1 summaries and were not rebuilt
// yet. tableMigration holds the time from which none are left. Reads do not depend on it.
func (r *Reader) migrateRollups(ctx context.Context, writer *Writer) error {
	key, doneFromMs := r.archive.newKey(tableMigration, r.state.Name), int64(maxTimeMs)
	err := iterate(r.openIterator, getPrefixRange(key), func(_ []byte, value *wire.Reader) error {
		doneFromMs = value.ReadVarint()
		return nil
	})
	if err != nil || doneFromMs <= r.state.HorizonMs {
		return err
	}
	toMs, err := r.findUnweightedEnd(doneFromMs)
	if err != nil {
		return err
	}
	fromMs := toMs - maxRebuildWindowCount*rollupMs
	writer.setValue(key, binary.AppendVarint(nil, fromMs))
	if toMs <= r.state.HorizonMs {
		return nil
	}
	return r.rebuildRange(ctx, fromMs, toMs)
}

// findUnweightedEnd returns the end of the newest window before beforeMs that has a version 1
// summary, or the horizon if there is none.
func (r *Reader) findUnweightedEnd(beforeMs int64) (int64, error) {
	// A new device has no rollups, which one seek shows for all of its streams.
	endMs, hasRollups := r.state.HorizonMs, false
	err := iterate(r.openIterator, getPrefixRange(r.archive.newKey(tableRollups, r.state.Name)),
		func([]byte, *wire.Reader) error {
			hasRollups = true
			return errStopIteration
		})
	if err != nil {
		return 0, err
	}
	for _, stream := range r.state.Streams {
		if stream.Live.isUnweighted() && stream.Live.lastMs < beforeMs {
			endMs = max(endMs, GetRollupStart(stream.Live.lastMs)+rollupMs)
		}
		if endMs >= beforeMs {
			break
		}
		if !hasRollups {
			continue
		}
		prefix := r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name)
		keys := keyRange{lower: appendKeyTime(prefix, endMs), upper: appendKeyTime(prefix, beforeMs), descending: true}
		err := iterate(r.openIterator, keys, func(key []byte, value *wire.Reader) error {
			kind := key[len(keys.lower)]
			if kind != rollupUnweightedLive && (kind != rollupLive || !new(ReadSummary(value)).isUnweighted()) {
				return nil
			}
			endMs = readKeyTime(key[len(prefix):]) + rollupMs
			return errStopIteration
		})
		if err != nil {
			return 0, err
		}
	}
	return endMs, nil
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
	if err != nil {
		return err
	}
	spans := getPrefixRange(r.archive.newKey(tableSpans, r.state.Name))
	err = iterate(r.openIterator, spans, func(key []byte, value *wire.Reader) error {
		closedMs := value.ReadVarint()
		// Its channel list can have expired. While the log is applied again, the Store is ahead of the state.
		span, _ := readSpanFields(value)
		if span.id.Index > r.state.Index {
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
	ranges := []keyRange{
		getRangeBefore(r.archive.newKey(tableLostRanges, r.state.Name), oldestMs),
		getRangeBefore(r.archive.newKey(tableDeliveredRows, r.state.Name), oldestMs),
		getRangeBefore(r.archive.getDisputePrefix(r.state.Name, shortDispute), oldestMs),
		getRangeBefore(r.archive.getDisputePrefix(r.state.Name, longDispute), oldestMs),
		getRangeBefore(r.archive.newKey(tableAnnouncements), horizonMs),
	}
	for _, stream := range r.state.Streams {
		ranges = append(ranges,
			getRangeBefore(r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name), horizonMs),
			getRangeBefore(r.archive.newKey(tableLostSkips, r.state.Name, stream.Channel.Name), oldestMs))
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
