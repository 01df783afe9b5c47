package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// Pause is the error with which the visitor of ReadSamples accepts a Page and suspends the read. The
// read frees its decoded samples, calls Wait, and continues with the same result unless Wait fails.
// It then decodes the current spans again.
type Pause struct {
	Wait func() error
}

func (*Pause) Error() string { return "the history read is paused" }

// finishPause waits if err is a *Pause, and otherwise returns it.
func finishPause(err error) error {
	if pause, isPause := errors.AsType[*Pause](err); isPause {
		return pause.Wait()
	}
	return err
}

// WriteLostRange records that the device's spool dropped readings from fromMs to toMs, inclusive.
func (w *Writer) WriteLostRange(device string, fromMs, toMs int64) {
	key := appendKeyTime(appendKeyTime(w.archive.newKey(tableLostRanges, device), toMs), fromMs)
	w.setValue(key, timeRange{minMs: fromMs, maxMs: toMs}.append(nil))
}

// listLostRanges returns the lost ranges that overlap a range, clipped to it and ordered by start.
func (r *Reader) listLostRanges(fromMs, toMs int64) (ranges []timeRange, err error) {
	err = iterate(r.openIterator, getRangeFrom(r.archive.newKey(tableLostRanges, r.state.Name), fromMs), func(_ []byte, value *wire.Reader) error {
		if lost := readTimeRange(value); lost.overlaps(fromMs, toMs) {
			ranges = append(ranges, timeRange{minMs: max(lost.minMs, fromMs), maxMs: min(lost.maxMs, toMs-1)})
		}
		return nil
	})
	slices.SortFunc(ranges, compareStarts)
	return ranges, err
}

const (
	// maxGapMarginMs limits getGapMarginMs, and so what a slow channel adds to a read of fast ones.
	maxGapMarginMs = 60_000
	// sampleJitterMs is how much later than its interval a sample may be.
	sampleJitterMs = 250
)

// getGapMarginMs returns how far a read looks beyond each end of its range. Only a sample there
// shows whether that end lies in a gap.
func (r *Reader) getGapMarginMs() (marginMs int64) {
	for _, stream := range r.state.Streams {
		marginMs = max(marginMs, GetGapThresholdMs(stream.Channel))
	}
	return min(marginMs, maxGapMarginMs)
}

// gapFinder derives one channel's gaps between fromMs and toMs from its ascending samples.
type gapFinder struct {
	fromMs, toMs, thresholdMs int64
	// A gap without data that reaches at most spacingMs into the range takes no sample from it.
	spacingMs int64
	// nextMs is the time after the last sample.
	nextMs int64
	// lost holds the lost ranges that do not end before nextMs, ordered by start.
	lost []timeRange
	gaps []Gap
}

// advanceTo adds the gaps before a sample at timeMs. A distance below the threshold is a gap
// only if it contains a whole lost range, or if the range has no sample and isEnd is set.
func (f *gapFinder) advanceTo(timeMs int64, isEnd bool) {
	fromMs, isEmpty := f.nextMs, isEnd && f.nextMs <= f.fromMs
	f.nextMs = timeMs + 1
	for len(f.lost) > 0 && f.lost[0].maxMs < fromMs {
		f.lost = f.lost[1:]
	}
	containsLoss := len(f.lost) > 0 && f.lost[0].minMs >= fromMs && f.lost[0].maxMs < timeMs
	if timeMs-fromMs < f.thresholdMs && !isEmpty && !containsLoss {
		return
	}
	// A lost range absorbs the ordinary sample distance on either side of it.
	for _, lost := range f.lost {
		if lost.minMs >= timeMs {
			break
		}
		if lost.maxMs < fromMs {
			continue
		}
		if lost.minMs-fromMs >= f.thresholdMs {
			fromMs = f.addGap(fromMs, lost.minMs, GapNoData)
		}
		if timeMs-lost.maxMs <= f.thresholdMs {
			f.addGap(fromMs, timeMs, GapLost)
			return
		}
		fromMs = f.addGap(fromMs, lost.maxMs+1, GapLost)
	}
	if isEmpty || min(timeMs, f.toMs)-max(fromMs, f.fromMs) > f.spacingMs {
		f.addGap(fromMs, timeMs, GapNoData)
	}
}

// addGap adds the part of a gap that is in the range, or extends an adjacent one with the same
// reason, and returns toMs.
func (f *gapFinder) addGap(fromMs, toMs int64, reason GapReason) int64 {
	gap, last := Gap{FromMs: max(fromMs, f.fromMs), ToMs: min(toMs, f.toMs), Reason: reason}, len(f.gaps)-1
	switch {
	case gap.FromMs >= gap.ToMs:
	case last >= 0 && f.gaps[last].ToMs == gap.FromMs && f.gaps[last].Reason == reason:
		f.gaps[last].ToMs = gap.ToMs
	default:
		f.gaps = append(f.gaps, gap)
	}
	return toMs
}

// ReadSamples calls visit with the samples and gaps of a range. It decodes each span once for
// all streams. No gap extends past cluster time.
func (r *Reader) ReadSamples(ctx context.Context, fromMs, toMs int64, visit func(Page) error) error {
	fromMs, toMs, err := checkRange(fromMs, toMs)
	if err != nil {
		return err
	}
	startMs := min(max(fromMs, r.state.HorizonMs), toMs)
	marginMs := r.getGapMarginMs()
	scanFromMs, scanToMs := max(fromMs-marginMs, r.state.HorizonMs), toMs+marginMs
	spans, err := r.listSpans(scanFromMs, scanToMs)
	if err != nil {
		return err
	}
	lost, err := r.listLostRanges(scanFromMs, scanToMs)
	if err != nil {
		return err
	}
	finders := make([]gapFinder, len(r.state.Streams))
	for stream := range finders {
		channel := r.state.Streams[stream].Channel
		finders[stream] = gapFinder{
			fromMs: startMs, toMs: toMs, thresholdMs: GetGapThresholdMs(channel), spacingMs: cmp.Or(channel.Interval.Milliseconds(), sampleJitterMs),
			nextMs: scanFromMs, lost: lost,
		}
		if fromMs < startMs {
			finders[stream].gaps = []Gap{{FromMs: fromMs, ToMs: startMs, Reason: GapBeyondRetention}}
		}
	}
	err = r.scanRange(ctx, spans, r.listStreams(), scanFromMs, scanToMs, func(stream int, samples []Sample) error {
		finder := &finders[stream]
		for _, sample := range samples {
			finder.advanceTo(sample.TimeMs, sample.TimeMs >= toMs)
		}
		samples = samples[countBefore(samples, position{timeMs: startMs}):countBefore(samples, position{timeMs: toMs})]
		if len(samples) == 0 && len(finder.gaps) == 0 {
			return nil
		}
		page := Page{Channel: stream, Samples: samples, Gaps: finder.gaps}
		finder.gaps = finder.gaps[:0]
		return visit(page)
	})
	for stream := 0; stream < len(finders) && err == nil; stream++ {
		finder := &finders[stream]
		if finder.advanceTo(min(scanToMs, r.state.TimeMs), true); len(finder.gaps) > 0 {
			err = finishPause(visit(Page{Channel: stream, Gaps: finder.gaps}))
		}
	}
	return err
}

// listStreams returns the indexes of all streams.
func (r *Reader) listStreams() []int {
	streams := make([]int, len(r.state.Streams))
	for index := range streams {
		streams[index] = index
	}
	return streams
}
