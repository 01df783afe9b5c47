package history

import (
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/shore/store"
)

// findExpiredHoles returns, for each stream, the times in a part of the extent at which samples can have expired. Rows
// that arrived late outlive the horizon, and only the sealed rollups know what lay between them. Without a rollup to
// prove that nothing did, all of the time is a hole. The extent must have all spans.
func (e *extent) findExpiredHoles(ctx context.Context, fromMs, toMs int64) (holes [][]hole, err error) {
	r := e.reader
	holes = make([][]hole, len(r.state.Streams))
	if toMs = min(toMs, r.state.HorizonMs); fromMs >= toMs || len(holes) == 0 || r.archive.store.Sealed == nil {
		return holes, nil
	}
	addUnknownRange := func(fromMs, toMs int64) {
		for stream := 0; stream < len(holes) && fromMs < toMs; stream++ {
			holes[stream] = append(holes[stream], newExpiredHole(fromMs, toMs-1))
		}
	}
	addUnknownRange(max(fromMs, 0), min(toMs, r.state.RollupHorizonMs))
	fromMs, toMs = GetRollupStart(max(fromMs, r.state.RollupHorizonMs)), ceilTime(toMs, rollupMs)
	files, err := r.archive.listRollupFiles(r.openIterator, fromMs, toMs)
	batchMs := min(max(maxBatchRollupCount/int64(len(holes)), 1)*rollupMs, blockMs)
	for index := range files {
		file := &files[index]
		for startMs := max(fromMs, file.fromMs); startMs < min(toMs, file.toMs) && err == nil; startMs += batchMs {
			endMs := min(startMs+batchMs, toMs, file.toMs)
			// A time without retained rows is a gap in any case.
			if slices.ContainsFunc(e.spans, func(span *Span) bool { return span.rows.overlaps(startMs, endMs) }) {
				err = e.appendExpiredSummaries(ctx, holes, file, startMs, endMs)
			}
			if errors.Is(err, store.ErrFileUnavailable) || isDamage(err) {
				addUnknownRange(startMs, endMs)
				err = nil
			}
		}
	}
	for stream := range holes {
		for index := range holes[stream] {
			holes[stream][index].horizonMs = r.state.HorizonMs
		}
	}
	return holes, err
}

// newExpiredHole returns a hole that interrupts any two samples. Its gap gets GapBeyondRetention, like all before the
// horizon.
func newExpiredHole(firstMs, lastMs int64) hole {
	return hole{timeRange: timeRange{firstMs, lastMs}, reason: GapLost, isSkipped: true}
}

// appendExpiredSummaries appends to holes those of the Summaries of file in a range of windows.
func (e *extent) appendExpiredSummaries(
	ctx context.Context, holes [][]hole, file *rollupFile, fromMs, toMs int64,
) error {
	r := e.reader
	ranges := newRollupRanges(r.listStreams(), fromMs, int((toMs-fromMs)/rollupMs))
	source, matcher := extent{reader: r, files: []rollupFile{*file}, sealedFromMs: fromMs}, sampleMatcher{reader: r}
	if err := source.loadSealedRollups(ranges); err != nil {
		return err
	}
	for stream := range ranges {
		ranges[stream].visitParts(timeRange{fromMs, toMs - 1}, func(window *rollup, part timeRange) {
			matcher.addWindow(stream, part.minMs, window, window.sealed)
		})
	}
	if err := matcher.matchSamples(ctx, file.selectSealedRows(e.spans), map[*rollup]bool{}); err != nil {
		return err
	}
	for stream := range ranges {
		for startMs := fromMs; startMs < toMs; startMs += rollupMs {
			matched := matcher.windows[stream][startMs]
			for index := range matched.expected {
				sealed := &matched.expected[index]
				holes[stream] = appendExpiredHoles(holes[stream], sealed, &matched.actual[index],
					&r.definitions[stream][sealed.schemaIndex].Definition)
			}
		}
	}
	return nil
}

// appendExpiredHoles appends the holes of the samples of sealed that retained lacks.
func appendExpiredHoles(holes []hole, sealed, retained *Summary, definition *Definition) []hole {
	whole := newExpiredHole(sealed.firstMs, sealed.lastMs)
	switch last := len(holes) - 1; {
	case canHaveSameReadings(*retained, *sealed):
		return holes
	case retained.getCount() > 0 && !sealed.canHaveCloseSamples(definition.intervalMs):
		// Only the first and the last sample can be close to another one, of the next Summary.
		if retained.firstMs != sealed.firstMs {
			holes = append(holes, newExpiredHole(sealed.firstMs, sealed.firstMs))
		}
		whole.isSkipped = false
		if holes = append(holes, whole); retained.lastMs != sealed.lastMs {
			holes = append(holes, newExpiredHole(sealed.lastMs, sealed.lastMs))
		}
		return holes
	case last >= 0 && holes[last].isSkipped && sealed.firstMs-holes[last].maxMs <= definition.intervalMs:
		holes[last].include(sealed.lastMs)
		return holes
	}
	return append(holes, whole)
}

// canHaveCloseSamples reports whether a sample of s can lie between two others that are at most 1.5 intervals apart.
// Each sample holds for at most intervalMs, so such a one takes at least half an interval from the total weight.
func (s *Summary) canHaveCloseSamples(intervalMs int64) bool {
	return intervalMs == 0 || s.held.weight <= (float64(s.getCount())-1.5)*float64(intervalMs)
}

// mergeHoles returns the union of holes and added, ordered by start. It modifies neither.
func mergeHoles(holes, added []hole) []hole {
	if len(added) > 0 {
		holes = slices.Concat(holes, added)
		sortHoles(holes)
	}
	return holes
}
