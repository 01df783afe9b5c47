package history

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
)

// maxProbedRowCount limits the rows that a read decodes to find the first sample in a hole.
const maxProbedRowCount = 1 << 18

// errProbed ends the scan of probeHoles once each hole has a sample.
var errProbed = errors.New("each hole has a sample")

// outerHole is a hole of stream whose effect depends on its samples in probed, which the read does not visit.
type outerHole struct {
	*hole
	stream int
	probed timeRange
}

// resolveOuterHoles sets isVoid and hasNoSample, so that a range has the gaps that a wider read would give it.
func (e *extent) resolveOuterHoles(ctx context.Context) error {
	var outer []outerHole
	// The present ends a read as its range does, and is no sample.
	endMs := min(e.toMs, e.getEndMs())
	for stream := range e.holes {
		for index := range e.holes[stream] {
			if h := &e.holes[stream][index]; h.isBetweenSamples && (h.minMs < e.fromMs || h.maxMs >= endMs) {
				outer = append(outer, outerHole{h, stream, h.timeRange})
			} else if h.endsAtSample && h.minMs < e.fromMs {
				outer = append(outer, outerHole{h, stream, timeRange{h.minMs, min(h.maxMs, e.fromMs-1)}})
			} else if h.startsAtSample && h.maxMs >= e.toMs {
				outer = append(outer, outerHole{h, stream, timeRange{max(h.minMs, e.toMs), h.maxMs}})
			}
		}
	}
	slices.SortFunc(outer, func(a, b outerHole) int { return compareStarts(a.probed, b.probed) })
	for len(outer) > 0 {
		// The holes of one fault start at nearly the same time in all streams, and share a scan.
		limitMs := outer[0].probed.minMs + 1000
		count := sort.Search(len(outer), func(index int) bool { return outer[index].probed.minMs > limitMs })
		if err := e.reader.probeHoles(ctx, outer[:count]); err != nil {
			return err
		}
		outer = outer[count:]
	}
	return nil
}

func (r *Reader) probeHoles(ctx context.Context, group []outerHole) error {
	times, byStream := emptyRange, map[int][]outerHole{}
	for _, outer := range group {
		times.include(outer.probed.minMs)
		times.include(outer.probed.maxMs)
		outer.hasNoSample, byStream[outer.stream] = true, append(byStream[outer.stream], outer)
	}
	spans, err := r.listStreamSpans(times.minMs, times.maxMs+1)
	if err != nil {
		return err
	}
	spanCount := 0
	for rowCount := 0; spanCount < len(spans) && rowCount < maxProbedRowCount; spanCount++ {
		rowCount += int(spans[spanCount].rowCount)
	}
	spans, streams := spans[:spanCount], slices.Sorted(maps.Keys(byStream))
	err = r.scanRange(ctx, spans, streams, times.minMs, times.maxMs+1, func(stream int, samples []Sample) error {
		for _, outer := range byStream[stream] {
			first := countBefore(samples, sampleKey{timeMs: outer.probed.minMs})
			if first < len(samples) && samples[first].TimeMs <= outer.probed.maxMs {
				outer.isVoid, outer.hasNoSample = true, false
			}
		}
		if !slices.ContainsFunc(group, func(outer outerHole) bool { return outer.hasNoSample }) {
			return errProbed
		}
		return nil
	})
	if errors.Is(err, errProbed) {
		return nil
	}
	return err
}
