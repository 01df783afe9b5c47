package history

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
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

// gapFinder collects one stream's gaps between fromMs and toMs.
type gapFinder struct {
	fromMs, toMs int64
	// Before horizonMs, any gap can have had samples that have expired.
	horizonMs int64
	// presentMs ends all gaps, except the lost or uncertain ones between two later samples.
	presentMs   int64
	definitions []definedChannel
	coverage    coverage
	gaps        []Gap
	hasPage     bool
}

// addSample adds the gaps before the stream's next sample.
func (f *gapFinder) addSample(timeMs int64, schemaIndex uint16) {
	definition := &f.definitions[schemaIndex]
	if !f.coverage.hasSample {
		f.coverage.definition = definition
	}
	measured := f.coverage.measure(timeMs)
	if f.coverage.lastMs < f.horizonMs && f.coverage.hasSample && measured.gapStartMs == timeMs &&
		!measured.isInterrupted {
		f.addExpiredGap(timeMs)
	}
	f.addStretch(measured)
	f.coverage.advance(timeMs, definition)
}

// addExpiredGap follows a sample that is retained beyond the horizon because it arrived late. A live sample can have
// expired between it and the next, at nextMs, even if those are too close for any other gap.
func (f *gapFinder) addExpiredGap(nextMs int64) {
	lastMs, definition := f.coverage.lastMs, f.coverage.definition
	if nextMs-lastMs > cmp.Or(definition.intervalMs*3/2, sampleJitterMs) {
		f.addGap(Gap{
			FromMs: lastMs + definition.getFinalHoldMs(), ToMs: min(nextMs, f.horizonMs), Reason: GapBeyondRetention,
		})
	}
}

func (f *gapFinder) addStretch(measured stretch) {
	if measured.expired != (Gap{}) {
		f.addGap(measured.expired)
	}
	if measured.gapStartMs < measured.endMs {
		f.coverage.visitGaps(measured, f.addGap)
	}
}

// addGap adds the part of gap that is in the range, or extends an adjacent gap with the same reason.
func (f *gapFinder) addGap(gap Gap) {
	if gap.FromMs < f.horizonMs && gap.Reason != GapBeyondRetention {
		f.addGap(Gap{FromMs: gap.FromMs, ToMs: min(gap.ToMs, f.horizonMs), Reason: GapBeyondRetention})
		gap.FromMs = f.horizonMs
	}
	gap.FromMs, gap.ToMs = max(gap.FromMs, f.fromMs), min(gap.ToMs, f.toMs)
	// Only rows with future timestamps leave a gap in the future.
	isFutureLoss := gap.Reason == GapLost && !gap.IsUncertain && gap.FromMs > f.presentMs
	if !isFutureLoss &&
		(gap.Reason != GapLost && !gap.IsUncertain || !f.coverage.hasSample || f.coverage.lastMs < f.presentMs) {
		gap.ToMs = min(gap.ToMs, f.presentMs)
	}
	switch last := len(f.gaps) - 1; {
	case gap.FromMs >= gap.ToMs:
	case last >= 0 && f.gaps[last].ToMs == gap.FromMs && f.gaps[last].Reason == gap.Reason &&
		f.gaps[last].IsUncertain == gap.IsUncertain:
		f.gaps[last].ToMs = gap.ToMs
	default:
		f.gaps = append(f.gaps, gap)
	}
}

// ListGaps returns the gaps that ReadSamples finds among the ascending sampleTimesMs of channel, given missing. It
// needs no Store, so a model can check both.
func ListGaps(channel *schema.Channel, sampleTimesMs []int64, missing []MissingTimes) []Gap {
	finder := gapFinder{
		toMs: math.MaxInt64, presentMs: math.MaxInt64,
		definitions: []definedChannel{{Definition: NewDefinition(channel, 0), channel: channel}},
	}
	for index := range missing {
		finder.coverage.waiting = append(finder.coverage.waiting, newHole(&missing[index]))
	}
	sortHoles(finder.coverage.waiting)
	for _, timeMs := range sampleTimesMs {
		finder.addSample(timeMs, 0)
	}
	return finder.gaps
}

// ReadSamples calls visit with the samples and gaps of a range. It decodes each span once for
// all streams, and gives each at least one Page. No gap extends past cluster time, or past the
// stream's live value if that is later, except a lost or uncertain one between two samples that are later still.
func (r *Reader) ReadSamples(ctx context.Context, fromMs, toMs int64, visit func(Page) error) error {
	fromMs, toMs, err := checkRange(fromMs, toMs)
	if err != nil {
		return err
	}
	e, err := r.newExtent(ctx, fromMs, toMs, false)
	if err != nil {
		return err
	}
	startMs := min(max(fromMs, e.fromMs), toMs)
	finders := make([]gapFinder, len(r.state.Streams))
	for stream := range finders {
		finder := &finders[stream]
		*finder = gapFinder{
			fromMs: startMs, toMs: toMs, presentMs: max(r.state.TimeMs, r.state.Streams[stream].AsOfMs),
			horizonMs: r.state.HorizonMs, definitions: r.definitions[stream], coverage: e.newCoverage(stream),
		}
		if fromMs < startMs {
			finder.gaps = []Gap{{FromMs: fromMs, ToMs: startMs, Reason: GapBeyondRetention}}
		}
		if before := e.before[stream]; before != nil {
			finder.coverage.advance(before.lastMs, &finder.definitions[before.schemaIndex])
		}
	}
	// visitPage passes on samples and the gaps that were found since the stream's last Page.
	visitPage := func(stream int, samples []Sample) error {
		finder := &finders[stream]
		page := Page{
			Channel: stream, Definition: finder.coverage.definition.channel, Samples: samples, Gaps: finder.gaps,
		}
		finder.gaps, finder.hasPage = finder.gaps[:0], true
		return visit(page)
	}
	visitSamples := func(stream int, samples []Sample) (err error) {
		for len(samples) > 0 && err == nil {
			count := countSameDefinition(samples)
			for _, sample := range samples[:count] {
				finders[stream].addSample(sample.TimeMs, sample.schemaIndex)
			}
			first, end := sampleKey{timeMs: startMs}, sampleKey{timeMs: toMs}
			inRange := samples[countBefore(samples[:count], first):countBefore(samples[:count], end)]
			if len(inRange) > 0 {
				err = visitPage(stream, inRange)
			}
			// The scan can only be suspended after all of its samples, so an earlier pause keeps them in memory.
			samples = samples[count:]
			if len(samples) > 0 {
				err = finishPause(err)
			}
		}
		return err
	}
	// The parts before the horizon double in length, so that a read which its visitor ends has not searched far beyond.
	for partMs, lengthMs := e.fromMs, rollupMs; partMs < e.toMs; lengthMs *= 2 {
		endMs := e.toMs
		if partMs < r.state.HorizonMs {
			endMs = min(GetRollupStart(partMs)+lengthMs, r.state.HorizonMs, endMs)
		}
		expired, err := e.findExpiredHoles(ctx, partMs, endMs)
		if err != nil {
			return err
		}
		for stream := range finders {
			finders[stream].coverage.waiting = mergeHoles(finders[stream].coverage.waiting, expired[stream])
		}
		if err := r.scanRange(ctx, e.spans, r.listStreams(), partMs, endMs, visitSamples); err != nil {
			return err
		}
		partMs = endMs
	}
	for stream := 0; stream < len(finders) && err == nil; stream++ {
		finder := &finders[stream]
		if after := e.after[stream]; after != nil {
			finder.addStretch(finder.coverage.measure(after.firstMs))
		} else {
			finder.addStretch(finder.coverage.measureEnd(e.getEndMs()))
		}
		if len(finder.gaps) > 0 || !finder.hasPage {
			err = finishPause(visitPage(stream, nil))
		}
	}
	return err
}

// countSameDefinition returns how many leading samples have the definition of the first.
func countSameDefinition(samples []Sample) int {
	count := slices.IndexFunc(samples, func(sample Sample) bool { return sample.schemaIndex != samples[0].schemaIndex })
	if count < 0 {
		return len(samples)
	}
	return count
}

// listStreams returns the indexes of all streams.
func (r *Reader) listStreams() []int {
	streams := make([]int, len(r.state.Streams))
	for index := range streams {
		streams[index] = index
	}
	return streams
}
