package history

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// maxSealBatchCount limits the spans in one batch of the Sealer, so that none delays the log's writes.
const maxSealBatchCount = 256

// queuedSpan is a closed span whose frames are in Pebble. Its Schema is nil.
type queuedSpan struct {
	Span
	device     string
	schemaHash schema.Hash
	// entry is the span's value in its device's index.
	entry []byte
}

func (a *Archive) getSealQueueKey(closedMs int64, id SpanID) []byte {
	return id.appendKey(appendKeyTime(a.newKey(tableSealQueue), closedMs))
}

// enqueueSpan adds the span with id, whose value in the device's index is entry, to the seal queue.
func (w *Writer) enqueueSpan(device string, id SpanID, closedMs int64, entry []byte) {
	w.setLocalValue(w.archive.getSealQueueKey(closedMs, id), append(wire.AppendString(nil, device), entry...))
}

// iterateQueue passes the queued spans that were closed in a range of uptime to visit, each with its encoding.
func (s *Sealer) iterateQueue(fromMs, toMs int64, visit func(span *queuedSpan, encoding []byte) error) error {
	if fromMs >= toMs {
		return nil
	}
	prefix := s.archive.newKey(tableSealQueue)
	keys := keyRange{lower: appendKeyTime(prefix, fromMs), upper: appendKeyTime(prefix, toMs)}
	return iterate(s.archive.store.DB.NewIter, keys, func(_ []byte, value *wire.Reader) error {
		lookahead := *value
		return visit(readQueuedSpan(value), lookahead.ReadRest())
	})
}

// readQueuedSpan reads a device's name and a value of its index.
func readQueuedSpan(value *wire.Reader) *queuedSpan {
	span := &queuedSpan{device: value.ReadString()}
	entry := *value
	closedMs := value.ReadVarint()
	span.Span, span.schemaHash = readSpanFields(value)
	span.entry, span.closedMs, span.isClosed = bytes.Clone(entry.ReadRest()), closedMs, true
	return span
}

// enqueueEarlierSpans adds the spans that earlier releases have closed to the queue, once per Store.
func (s *Sealer) enqueueEarlierSpans(ctx context.Context) error {
	source, markerKey := s.archive.store.DB.NewIter, s.archive.newKey(tableSealMarker)
	if isDone, err := hasKey(source, markerKey); isDone || err != nil {
		return err
	}
	writer := s.archive.NewWriter()
	keys := getPrefixRange(s.archive.newKey(tableSpans))
	prefixLength := len(keys.lower)
	for spanCount := maxSealBatchCount; spanCount == maxSealBatchCount; {
		spanCount = 0
		err := iterate(source, keys, func(key []byte, value *wire.Reader) error {
			lookahead := *value
			closedMs := lookahead.ReadVarint()
			writer.enqueueSpan(wire.NewReader(key[prefixLength:]).ReadString(), readSpanID(&lookahead), closedMs,
				value.ReadRest())
			if spanCount++; spanCount < maxSealBatchCount {
				return nil
			}
			keys.lower = append(bytes.Clone(key), 0)
			return errStopIteration
		})
		if err := errors.Join(err, ctx.Err(), s.commit(writer)); err != nil {
			return err
		}
	}
	writer.setLocalValue(markerKey, nil)
	return s.commit(writer)
}

// minCompactedChunkCount is the number of deleted chunks from which their space is freed at once. A conversion of
// earlier history would otherwise depend on Pebble's compactions for its disk space.
const minCompactedChunkCount = 4096

// releaseSpans deletes from Pebble the spans of a sealed partition that Apply no longer needs.
func (s *Sealer) releaseSpans(ctx context.Context, sealed *partition) error {
	var spans []*queuedSpan
	var chunkCount uint64
	err := s.iterateQueue(sealed.startMs, sealed.endMs, func(span *queuedSpan, _ []byte) error {
		if !s.state.IdleSpans[span.id] {
			spans, chunkCount = append(spans, span), chunkCount+span.chunkCount
		}
		return nil
	})
	if err != nil || len(spans) == 0 {
		return err
	}
	// An earlier process, or a peer, can have written the file.
	if err := s.archive.store.Sealed.Verify(sealed.fileName); err != nil {
		return err
	}
	slices.SortFunc(spans, func(a, b *queuedSpan) int { return a.id.compare(b.id) })
	writer := s.archive.NewWriter()
	for batch := range slices.Chunk(spans, maxSealBatchCount) {
		for _, span := range batch {
			writer.deleteParts(&span.Span)
			writer.deleteKey(s.archive.getSealQueueKey(span.closedMs, span.id))
			// The others mark rollups as stale, until the RollupSealer has included their rows.
			if span.unsummarizedCount == 0 {
				writer.deleteKey(s.archive.getSpanKey(span.device, &span.Span))
			}
		}
		if err := s.commit(writer); err != nil {
			return err
		}
	}
	if chunkCount < minCompactedChunkCount {
		return nil
	}
	last := spans[len(spans)-1]
	return s.archive.store.DB.Compact(ctx, s.archive.getPartKey(spans[0].id, 0),
		s.archive.getPartKey(last.id, last.chunkCount+1), false)
}
