package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// streamKeys is what tableRollups has of one stream in a range.
type streamKeys struct {
	// released holds the live summaries of the releases.
	released []Summary
	// rebuilt holds the newest kind of rebuilt rollup, by the start of its window.
	rebuilt map[int64]rebuiltValue
}

type rebuiltValue struct {
	data        []byte
	readSummary func(*wire.Reader) Summary
}

func (r *Reader) readStreamKeys(target *rollupRange) (streamKeys, error) {
	stored := streamKeys{rebuilt: map[int64]rebuiltValue{}}
	prefix := r.archive.newKey(tableRollups, r.state.Name, r.state.Streams[target.stream].Channel.Name)
	keys := keyRange{lower: appendKeyTime(prefix, target.fromMs), upper: appendKeyTime(prefix, target.getEndMs())}
	err := iterate(r.openIterator, keys, func(key []byte, value *wire.Reader) error {
		switch startMs := readKeyTime(key[len(prefix):]); key[len(keys.lower)] {
		case rollupUnweightedLive:
			stored.released = append(stored.released, ReadUnweightedSummary(value))
		case rollupReleasedLive:
			stored.released = append(stored.released, ReadReleasedSummary(value))
		case rollupReleasedRebuilt:
			stored.rebuilt[startMs] = rebuiltValue{bytes.Clone(value.ReadRest()), ReadReleasedSummary}
		case rollupRebuilt:
			stored.rebuilt[startMs] = rebuiltValue{bytes.Clone(value.ReadRest()), ReadSummary}
		}
		return nil
	})
	return stored, err
}

func (r *rollup) appendHead(dst []byte) []byte {
	dst = binary.AppendVarint(wire.AppendUint64(dst, r.fingerprint), r.splitMs)
	for index := range r.head {
		dst = r.head[index].Append(dst)
	}
	return dst
}

// readHead fills a stale head from what appendHead wrote, if that is intact and covers the same samples.
func (r *rollup) readHead(stored rebuiltValue, needsWhole bool) {
	value := wire.NewReader(stored.data)
	if stored.data == nil || value.ReadUint64() != r.fingerprint || value.ReadVarint() != r.splitMs {
		return
	}
	var head []Summary
	for value.Len() > 0 && value.Err() == nil {
		if head = append(head, stored.readSummary(value)); needsWhole && !head[len(head)-1].isWhole() {
			return
		}
	}
	if value.Err() == nil {
		r.head, r.isStale = head, false
	}
}

// staleRun is the windows from first, inclusive, to end, exclusive. Each has a stale rollup in
// one of ranges, and none needs samples from endMs on.
type staleRun struct {
	first, end int
	endMs      int64
	// streams holds the keys of ranges.
	streams []int
	ranges  map[int]*rollupRange
}

// findStaleRun returns the longest run that starts at first. It may be empty.
func findStaleRun(ranges []rollupRange, first, windowCount int) staleRun {
	run := staleRun{first: first, endMs: ranges[0].fromMs}
	for run.end = first; run.end < windowCount; run.end++ {
		isStale := false
		for index := range ranges {
			candidate := &ranges[index]
			if !candidate.rollups[run.end].isStale {
				continue
			}
			isStale = true
			run.endMs = max(run.endMs, candidate.rollups[run.end].splitMs)
			if run.ranges == nil {
				run.ranges = map[int]*rollupRange{}
			}
			if run.ranges[candidate.stream] == nil {
				run.ranges[candidate.stream] = candidate
				run.streams = append(run.streams, candidate.stream)
			}
		}
		if !isStale {
			break
		}
	}
	return run
}

// keepSealedWindows leaves the stale windows of run with the statistics that their files have, unless those are
// disputed.
func (r *Reader) keepSealedWindows(run staleRun) (err error) {
	for _, target := range run.ranges {
		for index := run.first; index < run.end; index++ {
			window := &target.rollups[index]
			if !window.isStale {
				continue
			} else if window.file != nil {
				err = errors.Join(err,
					r.removeDisputedSummaries(window, target.stream, target.fromMs+int64(index+1)*rollupMs))
			}
			window.head = window.sealed
		}
	}
	return err
}

// rebuildRun fills and stores the stale heads of run with one scan.
func (e *extent) rebuildRun(ctx context.Context, run staleRun) error {
	if len(run.streams) == 0 {
		return nil
	}
	r, fromMs := e.reader, run.ranges[run.streams[0]].fromMs
	startMs := fromMs + int64(run.first)*rollupMs
	spans, err := e.listSpans(startMs, run.endMs)
	if err != nil || r.isDeferring && r.deferDecoding(spans, run.streams, startMs, run.endMs) {
		return err
	}
	summarizers, mergers := make([]*summarizer, len(e.holes)), make([]*lateMerger, len(e.holes))
	for _, stream := range run.streams {
		summarizers[stream] = e.newSummarizer(stream, nil, func(summary *Summary) {
			window := run.ranges[stream].getRollup(summary.firstMs)
			window.head = append(window.head, *summary)
		})
		mergers[stream] = e.newLateMerger(run.ranges[stream])
	}
	err = r.scanRange(ctx, spans, run.streams, startMs, run.endMs, func(stream int, samples []Sample) error {
		target := run.ranges[stream]
		for _, sample := range samples {
			window := target.getRollup(sample.TimeMs)
			if !window.isStale || sample.TimeMs >= window.splitMs {
				continue
			}
			if summarizers[stream].addSample(sample); window.file != nil {
				mergers[stream].addSample(window, sample)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	isRetained, err := e.findRetainedWindows(ctx, spans, run)
	if err != nil {
		return err
	}
	writer := r.archive.NewWriter()
	for _, stream := range run.streams {
		summarizers[stream].flush()
		name := r.state.Streams[stream].Channel.Name
		for index := run.first; index < run.end; index++ {
			window, startMs := &run.ranges[stream].rollups[index], fromMs+int64(index)*rollupMs
			if !window.isStale {
				continue
			}
			hasExpired := window.file != nil && startMs < r.state.HorizonMs
			if hasExpired && !isRetained[window] || !includesTimes(window.head, window.sealed) {
				mergers[stream].finishWindow(window)
			} else if !hasExpired && !r.isSealing && len(spans) > 0 {
				writer.setValue(r.archive.getRollupKey(r.state.Name, name, startMs, rollupRebuilt),
					window.appendHead(nil))
			}
		}
	}
	return writer.Commit()
}

// findRetainedWindows returns the set of the stale windows of run before the horizon whose sealed samples are all
// retained, because they arrived late.
func (e *extent) findRetainedWindows(ctx context.Context, spans []*Span, run staleRun) (map[*rollup]bool, error) {
	isRetained := map[*rollup]bool{}
	for index := range e.files {
		file, matcher := &e.files[index], sampleMatcher{reader: e.reader}
		for _, stream := range run.streams {
			for position := run.first; position < run.end; position++ {
				window := &run.ranges[stream].rollups[position]
				startMs := run.ranges[stream].fromMs + int64(position)*rollupMs
				if window.isStale && window.file == file && startMs < e.reader.state.HorizonMs {
					matcher.addWindow(stream, startMs, window, window.sealed)
				}
			}
		}
		if err := matcher.matchSamples(ctx, file.selectSealedRows(spans), isRetained); err != nil {
			return nil, err
		}
	}
	return isRetained, nil
}

// includesTimes reports whether the first and the last sample of each of parts lie within one of summaries. Both
// ascend.
func includesTimes(summaries, parts []Summary) bool {
	for index := range parts {
		for _, timeMs := range [...]int64{parts[index].firstMs, parts[index].lastMs} {
			for len(summaries) > 0 && summaries[0].lastMs < timeMs {
				summaries = summaries[1:]
			}
			if len(summaries) == 0 || summaries[0].firstMs > timeMs {
				return false
			}
		}
	}
	return true
}

// lateMerger joins one stream's late samples with the sealed Summaries of expired ones. A late sample within the times
// of a Summary can be a copy of one that it has, so it is left out, and the window's completeness does not rise.
type lateMerger struct {
	summarizer *summarizer
	// outside holds the Summaries of the samples outside each window's sealed ones.
	outside map[*rollup][]Summary
	// current is the window of the last sample, and next the index of its first sealed Summary that does not end
	// before.
	current *rollup
	next    int
}

func (e *extent) newLateMerger(target *rollupRange) *lateMerger {
	m := &lateMerger{outside: map[*rollup][]Summary{}}
	m.summarizer = e.newSummarizer(target.stream, nil, func(summary *Summary) {
		window := target.getRollup(summary.firstMs)
		m.outside[window] = append(m.outside[window], *summary)
	})
	return m
}

func (m *lateMerger) addSample(window *rollup, sample Sample) {
	if window != m.current {
		m.current, m.next = window, 0
	}
	for ; m.next < len(window.sealed) && window.sealed[m.next].lastMs < sample.TimeMs; m.next++ {
		m.summarizer.flush()
	}
	if m.next == len(window.sealed) || sample.TimeMs < window.sealed[m.next].firstMs {
		m.summarizer.addSample(sample)
	}
}

// finishWindow replaces the head, which has the retained samples alone.
func (m *lateMerger) finishWindow(window *rollup) {
	m.summarizer.flush()
	outside := m.outside[window]
	for index := range window.sealed {
		// The holes of late samples are stored with them.
		next, _ := slices.BinarySearchFunc(outside, window.sealed[index], compareFirstTimes)
		if next < len(outside) &&
			(index+1 == len(window.sealed) || outside[next].firstMs < window.sealed[index+1].firstMs) {
			window.sealed[index].interruptionMs = 0
		}
	}
	window.head = slices.Concat(outside, window.sealed)
	slices.SortStableFunc(window.head, compareFirstTimes)
}
