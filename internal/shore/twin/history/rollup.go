package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// The kinds of rollup. A live one summarizes consecutive samples that became live, which cannot
// hold a duplicate; a window has one or more. A rebuilt one summarizes merged history, from the
// start of a window to past its last unsummarized sample.
const (
	rollupLive = iota
	rollupRebuilt
)

// mergeVersion is part of every fingerprint. A change of mergeSamples' results needs a new one, so
// that the rollups which an earlier build rebuilt are not used.
const mergeVersion = 2

func (a *Archive) getRollupKey(device, channel string, startMs int64, kind byte) []byte {
	return append(appendKeyTime(a.newKey(tableRollups, device, channel), startMs), kind)
}

// WriteRollup stores the live samples in summary, which lie in one rollup window, and empties it.
func (w *Writer) WriteRollup(device, channel string, summary *Summary) {
	key := w.archive.getRollupKey(device, channel, GetRollupStart(summary.lastMs), rollupLive)
	w.setValue(appendKeyTime(key, summary.lastMs), summary.Append(nil))
	*summary = Summary{}
}

// rollup is one stream's summary of one rollup window, in two parts.
type rollup struct {
	// head covers the times before splitMs. They need a rebuild if isStale.
	head    Summary
	splitMs int64
	isStale bool
	// fingerprint identifies the samples that head must cover. It is the sum of a hash of each
	// span with unsummarized rows, plus the count of live samples.
	fingerprint uint64
	// tail covers the times from splitMs, which have live samples only.
	tail Summary
}

// addLive includes the window's next live summary.
func (r *rollup) addLive(summary *Summary, gapThresholdMs int64) {
	if r.isStale && summary.firstMs < r.splitMs {
		r.splitMs = max(r.splitMs, summary.lastMs+1)
		r.fingerprint += summary.getCount()
	} else {
		r.tail.merge(summary, gapThresholdMs)
	}
}

// readRollups returns each stream's rollups of a range whose ends are multiples of rollupMs.
// It rebuilds stale heads from frames, and stores them for later reads.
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
	for first, windowCount := 0, int((toMs-startMs)/rollupMs); first < windowCount; {
		run := findStaleRun(retained, first, windowCount)
		if err := r.rebuildRun(ctx, retained, startMs, run, spans); err != nil {
			return nil, err
		}
		first = run.end + 1
	}
	return all, nil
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
		digest := sha256.Sum256(wire.AppendUint64(span.id.appendKey([]byte{mergeVersion}), span.unsummarizedCount))
		endMs := min(span.unsummarized.maxMs, toMs-1) + 1
		for startMs := GetRollupStart(max(span.unsummarized.minMs, fromMs)); startMs < endMs; startMs += rollupMs {
			target := &rollups[(startMs-fromMs)/rollupMs]
			target.fingerprint += binary.LittleEndian.Uint64(digest[:])
			target.isStale, target.splitMs = true, max(target.splitMs, min(endMs, startMs+rollupMs))
		}
	}
}

// loadRollups adds the live summaries, and fills stale heads from matching rebuilt ones.
func (r *Reader) loadRollups(rollups []rollup, fromMs int64, stream *Stream) error {
	thresholdMs := GetGapThresholdMs(stream.Channel)
	// While the log is applied again, the Store also holds summaries from storedEndMs on.
	storedEndMs, isLivePending := stream.AsOfMs+1, stream.Live.getCount() > 0
	if isLivePending {
		storedEndMs = stream.Live.firstMs
	}
	toMs, liveStartMs := fromMs+int64(len(rollups))*rollupMs, GetRollupStart(stream.Live.lastMs)
	addPendingLive := func(startMs int64) {
		if isLivePending && startMs == liveStartMs && startMs >= fromMs && startMs < toMs {
			isLivePending = false
			rollups[(startMs-fromMs)/rollupMs].addLive(&stream.Live, thresholdMs)
		}
	}
	prefix := r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name)
	keys := keyRange{lower: appendKeyTime(prefix, fromMs), upper: appendKeyTime(prefix, toMs)}
	err := iterate(r.openIterator, keys, func(key []byte, value *wire.Reader) error {
		startMs, summary := readKeyTime(key[len(prefix):]), ReadSummary(value)
		target := &rollups[(startMs-fromMs)/rollupMs]
		if key[len(keys.lower)] == rollupRebuilt {
			if addPendingLive(startMs); target.isStale && target.fingerprint == value.ReadUint64() {
				target.head, target.isStale = summary, false
			}
		} else if summary.lastMs < storedEndMs {
			target.addLive(&summary, thresholdMs)
		}
		return nil
	})
	addPendingLive(liveStartMs)
	return err
}

// staleRun is the windows from first, inclusive, to end, exclusive. Each has a stale rollup of
// one of streams, and none needs samples from endMs on.
type staleRun struct {
	first, end int
	streams    []int
	endMs      int64
}

// findStaleRun returns the longest run that starts at first. It may be empty.
func findStaleRun(rollups [][]rollup, first, windowCount int) staleRun {
	run, isSelected := staleRun{first: first}, map[int]bool{}
	for run.end = first; run.end < windowCount; run.end++ {
		isStale := false
		for stream := range rollups {
			if candidate := &rollups[stream][run.end]; candidate.isStale {
				isStale, run.endMs = true, max(run.endMs, candidate.splitMs)
				if !isSelected[stream] {
					isSelected[stream], run.streams = true, append(run.streams, stream)
				}
			}
		}
		if !isStale {
			break
		}
	}
	return run
}

// rebuildRun fills and stores the stale heads of run with one scan. rollups start at fromMs.
func (r *Reader) rebuildRun(ctx context.Context, rollups [][]rollup, fromMs int64, run staleRun, spans []*Span) error {
	if len(run.streams) == 0 {
		return nil
	}
	err := r.scanRange(ctx, spans, run.streams, fromMs+int64(run.first)*rollupMs, run.endMs, func(stream int, samples []Sample) error {
		thresholdMs := GetGapThresholdMs(r.state.Streams[stream].Channel)
		for _, sample := range samples {
			if target := &rollups[stream][(sample.TimeMs-fromMs)/rollupMs]; target.isStale && sample.TimeMs < target.splitMs {
				target.head.Add(sample, thresholdMs)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	writer := r.archive.NewWriter()
	for _, stream := range run.streams {
		for index := run.first; index < run.end; index++ {
			if target := &rollups[stream][index]; target.isStale {
				key := r.archive.getRollupKey(r.state.Name, r.state.Streams[stream].Channel.Name, fromMs+int64(index)*rollupMs, rollupRebuilt)
				writer.setValue(key, wire.AppendUint64(target.head.Append(nil), target.fingerprint))
			}
		}
	}
	return writer.Commit()
}
