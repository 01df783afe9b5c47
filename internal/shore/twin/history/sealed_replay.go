package history

import (
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
)

// findSealedSpan returns the index of span in r.chain, which it loads, or -1 if Pebble has the span or nothing has.
func (r *replayer) findSealedSpan(span *Span) (int, error) {
	index := r.chain.findSpan(span.id)
	if index >= 0 || r.device == "" || r.archive.store.Sealed == nil || span.chunkCount == 0 {
		return index, nil
	}
	if isUnsealed, err := hasKey(r.source, r.archive.getPartKey(span.id, 1)); isUnsealed || err != nil {
		return -1, err
	}
	closedMs, found, err := r.findClosingTime(span)
	if !found {
		return -1, err
	}
	sealed, err := r.archive.findNextPartition(r.source, closedMs)
	if sealed == nil || sealed.startMs > closedMs {
		return -1, err
	}
	key, value, err := r.archive.store.Sealed.Seek(sealed.fileName, getChainKey(r.device, span))
	if err != nil || key == nil || key[0] != tableFrames {
		return -1, err
	}
	r.resumed = nil
	r.chain, err = parseChain(value)
	return r.chain.findSpan(span.id), err
}

// findClosingTime returns the uptime at which span was closed. A span that a checkpoint names does not state it.
func (r *replayer) findClosingTime(span *Span) (closedMs int64, found bool, err error) {
	if span.isClosed {
		return span.closedMs, true, nil
	}
	entry, err := readValue(r.source, r.archive.getSpanKey(r.device, span))
	if entry != nil || err != nil {
		return wire.NewReader(entry).ReadVarint(), err == nil, err
	}
	err = r.archive.iteratePartitions(r.source, 0, func(sealed partition) error {
		if found || span.rows.minMs < sealed.rows.minMs || span.rows.maxMs > sealed.rows.maxMs {
			return nil
		}
		return r.archive.iterateIndex(&sealed, r.device, func(entry *wire.Reader) {
			if candidateMs := entry.ReadVarint(); readSpanID(entry) == span.id {
				closedMs, found = candidateMs, true
			}
		})
	})
	return closedMs, found && err == nil, err
}

// seekSealedStart returns a decoder for the first frame of span, which is at index in r.chain.
func (r *replayer) seekSealedStart(span *Span, index int) (decoder *codec.Decoder, err error) {
	next := r.chain.findRunStart(index)
	switch state := r.chain.spans[next].sections[sectionState]; {
	case r.resumed != nil && r.resumedIndex > next && r.resumedIndex <= index:
		decoder, next = r.resumed, r.resumedIndex
	case len(state) == 0:
		decoder = codec.NewDecoder(span.GetChannels(), span.identity)
	default:
		if decoder, err = codec.RestoreDecoder(span.GetChannels(), state); err != nil {
			return nil, fmt.Errorf("%w: sealed checkpoint before span %v: %w", errCorrupt, span.id, err)
		}
	}
	r.resumed = nil
	for ; next < index && err == nil; next++ {
		_, err = r.decodeFrames(span, decoder, r.chain.spans[next].visitFrames, nil)
	}
	return decoder, err
}

// maxReplayerCount limits the sealed runs whose decoders a scan keeps.
const maxReplayerCount = 8

// replayerCache lets a scan decode each sealed run once, although it asks for one span at a time.
type replayerCache struct {
	// runs holds the replayers of sealed runs, the most recently added last.
	runs []cachedRun
}

type cachedRun struct {
	// firstID is that of the run's first span.
	firstID SpanID
	*replayer
}

// getReplayer returns the replayer for span, which it shares with the other spans of a sealed run. No replayer of c
// may be in use.
func (c *replayerCache) getReplayer(reader *Reader, span *Span) (*replayer, error) {
	replay := &replayer{archive: reader.archive, source: reader.openIterator, device: reader.state.Name}
	for _, run := range c.runs {
		if run.chain.findSpan(span.id) >= 0 {
			replay.chain = run.chain
		}
	}
	index, err := replay.findSealedSpan(span)
	if index < 0 {
		return replay, err
	}
	firstID := replay.chain.spans[replay.chain.findRunStart(index)].id
	for _, run := range c.runs {
		if run.firstID == firstID {
			return run.replayer, nil
		}
	}
	if len(c.runs) == maxReplayerCount {
		c.runs = append(c.runs[:0], c.runs[1:]...)
	}
	c.runs = append(c.runs, cachedRun{firstID, replay})
	return replay, nil
}
