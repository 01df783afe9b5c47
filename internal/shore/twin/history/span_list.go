package history

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const allLanes = math.MaxUint8

// findLanes returns a bit for each priority that one of the streams has had.
func (r *Reader) findLanes() (lanes uint8) {
	for _, channels := range r.state.Schemas {
		for index := range r.state.Streams {
			if position, found := channels.FindChannel(r.state.Streams[index].Channel.Name); found {
				lanes |= 1 << channels.Channels[position].Priority
			}
		}
	}
	return lanes
}

// listStreamSpans returns the spans of the streams' lanes that overlap a range, ordered by their oldest row. Their
// times
// leave out the rows that are beyond retention.
func (r *Reader) listStreamSpans(fromMs, toMs int64) ([]*Span, error) {
	return r.listLaneSpans(fromMs, toMs, toMs, r.findLanes())
}

// listLaneSpans is listStreamSpans for the priorities with a bit in lanes. It has every span that Pebble lists, and
// reads only the sealed files with rows before sealedToMs.
func (r *Reader) listLaneSpans(fromMs, toMs, sealedToMs int64, lanes uint8) ([]*Span, error) {
	preserved, err := r.listPreservedSpans()
	if err != nil {
		return nil, err
	}
	spans := slices.DeleteFunc(slices.Collect(maps.Values(preserved)),
		func(span *Span) bool { return lanes>>span.Priority&1 == 0 || !span.rows.overlaps(fromMs, toMs) })
	addSpan := func(span Span) {
		span.rows = span.getRetainedRows(r.state.HorizonMs)
		if span.rows.overlaps(fromMs, toMs) && preserved[span.id] == nil {
			spans = append(spans, new(span))
		}
	}
	for index := range r.state.OpenSpans {
		addSpan(r.state.OpenSpans[index])
	}
	addEntry := func(entry *wire.Reader) {
		if span, isListed := r.readIndexEntry(entry, lanes); isListed {
			addSpan(span)
		}
	}
	keys := getRangeFrom(r.archive.newKey(tableSpans, r.state.Name), fromMs)
	err = iterate(r.openIterator, keys, func(_ []byte, entry *wire.Reader) error {
		addEntry(entry)
		return nil
	})
	var partitions []partition
	if err == nil {
		partitions, err = r.listPartitions(fromMs, sealedToMs)
	}
	for index := 0; index < len(partitions) && err == nil; index++ {
		err = r.archive.iterateIndex(&partitions[index], r.state.Name, addEntry)
	}
	slices.SortFunc(spans, func(a, b *Span) int { return cmp.Or(compareStarts(a.rows, b.rows), a.id.compare(b.id)) })
	// Pebble can still list a sealed span.
	return slices.CompactFunc(spans, func(a, b *Span) bool { return a.id == b.id }), err
}

// readIndexEntry returns the span of a value of tableSpans, unless it has expired or has no bit in lanes.
func (r *Reader) readIndexEntry(entry *wire.Reader, lanes uint8) (span Span, isListed bool) {
	closedMs := entry.ReadVarint()
	lookahead := *entry
	id := readSpanID(&lookahead)
	lookahead.ReadRaw(len(schema.Hash{}))
	priority := lookahead.ReadUint8()
	// While the log is applied again, the Store is ahead of the state.
	if closedMs < r.state.ExpiredUptimeMs || priority < schema.PriorityCount && lanes>>priority&1 == 0 ||
		id.Index > r.state.Index || r.isOpen(id) {
		return Span{}, false
	}
	span = ReadSpan(entry, r.state.Schemas)
	span.closedMs, span.isClosed = closedMs, true
	return span, entry.Err() == nil
}

func (r *Reader) isOpen(id SpanID) bool {
	return slices.ContainsFunc(r.state.OpenSpans, func(open Span) bool { return open.id == id })
}

// listPartitions returns the sealed partitions that can have retained rows in a range. Their rows leave out the others.
func (r *Reader) listPartitions(fromMs, toMs int64) (partitions []partition, err error) {
	if fromMs >= toMs {
		return nil, nil
	}
	err = r.archive.iteratePartitions(r.openIterator, max(r.state.ExpiredUptimeMs, 0), func(sealed partition) error {
		if sealed.rows = sealed.getRetainedRows(r.state.HorizonMs); sealed.rows.overlaps(fromMs, toMs) {
			partitions = append(partitions, sealed)
		}
		return nil
	})
	return partitions, err
}

// FindSavedStreams reports, for each stream, whether it has sealed rollups around a range, or its lane has saved rows
// there, which includes those that can still hold at its start. It decodes nothing.
func (r *Reader) FindSavedStreams(fromMs, toMs int64) ([]bool, error) {
	var marginMs int64
	for stream := range r.state.Streams {
		marginMs = max(marginMs, r.getMarginMs(stream))
	}
	fromMs = max(fromMs, -maxTimeMs) - marginMs
	spans, err := r.listStreamSpans(fromMs, toMs)
	if err != nil {
		return nil, err
	}
	isSaved := make([]bool, len(r.state.Streams))
	for index, stream := range r.state.Streams {
		isSaved[index] = slices.ContainsFunc(spans, func(span *Span) bool {
			_, found := FindColumn(span.Schema, span.Priority, stream.Channel.Name)
			return found
		})
	}
	fromMs, toMs = max(fromMs, r.state.RollupHorizonMs), min(toMs, r.state.HorizonMs)
	files, err := r.archive.listRollupFiles(r.openIterator, fromMs, toMs)
	for index := 0; index < len(files) && err == nil && slices.Contains(isSaved, false); index++ {
		streams := slices.DeleteFunc(r.listStreams(), func(stream int) bool { return isSaved[stream] })
		err = r.iterateBlocks(&files[index], streams, fromMs, toMs, func(position int, value []byte) error {
			stream := streams[position]
			if isSaved[stream] {
				return nil
			}
			block, err := r.parseBlock(&files[index], value, stream, toMs)
			isSaved[stream] = len(block.summaries) > 0 && block.summaries[len(block.summaries)-1].lastMs >= fromMs
			return err
		})
	}
	return isSaved, err
}
