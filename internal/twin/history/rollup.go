package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"twinsync.example/twinsync/internal/wire"
)

// The last byte of a rollup's key. A live rollup summarizes the samples that became live, which
// cannot hold a duplicate. A rebuilt one summarizes merged history, for windows with others too.
const (
	rollupLive = iota
	rollupRebuilt
)

func (a *Archive) getRollupKey(device, channel string, startMs int64, kind byte) []byte {
	return append(appendKeyTime(a.newKey(tableRollups, device, channel), startMs), kind)
}

// WriteRollup stores the live samples of one stream in one rollup window, and empties summary.
func (w *Writer) WriteRollup(device, channel string, summary *Summary) {
	w.setValue(w.archive.getRollupKey(device, channel, GetRollupStart(summary.lastMs), rollupLive), summary.Append(nil))
	*summary = Summary{}
}

// rollup is one stream's summary of one rollup window.
type rollup struct {
	Summary
	// fingerprint identifies the samples that a rebuilt summary must cover: it is a sum over the
	// spans with unsummarized rows, plus the live sample count.
	fingerprint uint64
	// isStale means that Summary lacks samples.
	isStale bool
}

// readRollups returns each stream's rollups of a range whose ends are multiples of rollupMs.
// It rebuilds from frames those that have unsummarized samples, and stores them for later reads.
func (r *Reader) readRollups(ctx context.Context, fromMs, toMs int64) ([][]rollup, error) {
	startMs := min(max(fromMs, r.state.HorizonMs), toMs)
	spans, err := r.listSpans(startMs, toMs)
	if err != nil {
		return nil, err
	}
	all := make([][]rollup, len(r.state.Streams))
	retained := make([][]rollup, len(all))
	for stream := range all {
		all[stream] = make([]rollup, (toMs-fromMs)/rollupMs)
		retained[stream] = all[stream][(startMs-fromMs)/rollupMs:]
		markStale(retained[stream], startMs, spans, r.state.Streams[stream].Channel.Name)
		if err := r.loadRollups(retained[stream], startMs, &r.state.Streams[stream]); err != nil {
			return nil, err
		}
	}
	return all, r.rebuildRollups(ctx, retained, startMs, toMs, spans)
}

// markStale marks the rollups, which start at fromMs, in which channel may have unsummarized samples.
func markStale(rollups []rollup, fromMs int64, spans []*Span, channel string) {
	toMs := fromMs + int64(len(rollups))*rollupMs
	for _, span := range spans {
		if !span.unsummarized.overlaps(fromMs, toMs) {
			continue
		}
		if _, found := span.findColumn(channel); !found {
			continue
		}
		digest := sha256.Sum256(wire.AppendUint64(span.id.appendKey(nil), span.unsummarizedCount))
		fingerprint := binary.LittleEndian.Uint64(digest[:])
		lastMs := min(span.unsummarized.maxMs, toMs-1)
		for index := (max(span.unsummarized.minMs, fromMs) - fromMs) / rollupMs; index <= (lastMs-fromMs)/rollupMs; index++ {
			rollups[index].fingerprint += fingerprint
			rollups[index].isStale = true
		}
	}
}

// loadRollups fills in the live summaries, and replaces stale ones with current rebuilt ones.
func (r *Reader) loadRollups(rollups []rollup, fromMs int64, stream *Stream) error {
	toMs := fromMs + int64(len(rollups))*rollupMs
	setLive := func(startMs int64, summary Summary) {
		target := &rollups[(startMs-fromMs)/rollupMs]
		target.Summary = summary
		target.fingerprint += summary.getCount()
	}
	liveStartMs := GetRollupStart(stream.Live.lastMs)
	if liveStartMs >= fromMs && liveStartMs < toMs {
		setLive(liveStartMs, stream.Live)
	}
	prefix := r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name)
	keys := keyRange{lower: appendKeyTime(prefix, fromMs), upper: appendKeyTime(prefix, toMs)}
	return iterate(r.snapshot, keys, func(key []byte, value *wire.Reader) error {
		startMs, summary := readKeyTime(key[len(prefix):]), ReadSummary(value)
		if key[len(key)-1] == rollupLive {
			// While the log is applied again, the Store is ahead of the state.
			if startMs < liveStartMs {
				setLive(startMs, summary)
			}
		} else if target := &rollups[(startMs-fromMs)/rollupMs]; target.isStale && target.fingerprint == value.ReadUint64() {
			target.Summary, target.isStale = summary, false
		}
		return nil
	})
}

// rebuildRollups scans each run of adjacent windows with a stale rollup once.
func (r *Reader) rebuildRollups(ctx context.Context, rollups [][]rollup, fromMs, toMs int64, spans []*Span) error {
	windowCount := (toMs - fromMs) / rollupMs
	for first := int64(0); first < windowCount; {
		end, streams := findStaleRun(rollups, first, windowCount)
		if end > first {
			runStartMs := fromMs + first*rollupMs
			summaries, err := r.summarizeRange(ctx, spans, streams, runStartMs, fromMs+end*rollupMs, rollupMs)
			if err != nil {
				return err
			}
			writer := r.archive.NewWriter()
			for _, stream := range streams {
				for offset, summary := range summaries[stream] {
					if target := &rollups[stream][first+int64(offset)]; target.isStale {
						target.Summary = summary
						key := r.archive.getRollupKey(r.state.Name, r.state.Streams[stream].Channel.Name, runStartMs+int64(offset)*rollupMs, rollupRebuilt)
						writer.setValue(key, wire.AppendUint64(summary.Append(nil), target.fingerprint))
					}
				}
			}
			if err := writer.Commit(); err != nil {
				return err
			}
		}
		first = end + 1
	}
	return nil
}

// findStaleRun returns the first window from first on without a stale rollup, and the streams
// that have one before it.
func findStaleRun(rollups [][]rollup, first, windowCount int64) (end int64, streams []int) {
	var isSelected []bool
	for end = first; end < windowCount; end++ {
		isStale := false
		for stream := range rollups {
			if !rollups[stream][end].isStale {
				continue
			}
			if isStale = true; isSelected == nil {
				isSelected = make([]bool, len(rollups))
			}
			if !isSelected[stream] {
				isSelected[stream], streams = true, append(streams, stream)
			}
		}
		if !isStale {
			break
		}
	}
	return end, streams
}
