package history

import (
	"context"
	"fmt"
	"time"
)

// MaxWindowCount limits the windows of one read, summed over its streams. A window that is a
// multiple of RollupLength counts once per RollupLength.
const MaxWindowCount = 500_000

// ReadWindows returns, for each stream, the windows that overlap a range. Windows start at
// multiples of length since the Unix epoch. A multiple of RollupLength is served from rollups;
// any other length decodes the range.
func (r *Reader) ReadWindows(ctx context.Context, fromMs, toMs int64, length time.Duration) ([][]Window, error) {
	fromMs, toMs, err := checkRange(fromMs, toMs)
	if err != nil {
		return nil, err
	}
	if length < time.Millisecond || length%time.Millisecond != 0 {
		return nil, fmt.Errorf("%w: window length %v must be a positive number of milliseconds", ErrInvalidQuery, length)
	}
	lengthMs, unit, summarize := length.Milliseconds(), length, r.summarizeSamples
	if length%RollupLength == 0 {
		unit, summarize = RollupLength, r.summarizeRollups
	}
	fromMs, toMs = floorTime(fromMs, lengthMs), floorTime(toMs+lengthMs-1, lengthMs)
	if count := (toMs - fromMs) / unit.Milliseconds(); count > int64(MaxWindowCount/max(len(r.state.Streams), 1)) {
		return nil, fmt.Errorf("%w: %d windows of %v for each of %d channels exceed the limit of %d in total",
			ErrInvalidQuery, count, unit, len(r.state.Streams), MaxWindowCount)
	}
	summaries, err := summarize(ctx, fromMs, toMs, lengthMs)
	if err != nil {
		return nil, err
	}
	windows := make([][]Window, len(summaries))
	for stream := range windows {
		thresholdMs := GetGapThresholdMs(r.state.Streams[stream].Channel)
		windows[stream] = make([]Window, len(summaries[stream]))
		for index := range windows[stream] {
			startMs := fromMs + int64(index)*lengthMs
			windows[stream][index] = summaries[stream][index].getWindow(startMs, startMs+lengthMs, thresholdMs)
		}
	}
	return windows, nil
}

func (r *Reader) summarizeRollups(ctx context.Context, fromMs, toMs, lengthMs int64) ([][]Summary, error) {
	rollups, err := r.readRollups(ctx, fromMs, toMs)
	if err != nil {
		return nil, err
	}
	summaries := make([][]Summary, len(rollups))
	for stream := range summaries {
		thresholdMs := GetGapThresholdMs(r.state.Streams[stream].Channel)
		summaries[stream] = make([]Summary, (toMs-fromMs)/lengthMs)
		for index := range rollups[stream] {
			summary := &summaries[stream][int64(index)*rollupMs/lengthMs]
			summary.merge(&rollups[stream][index].head, thresholdMs)
			summary.merge(&rollups[stream][index].tail, thresholdMs)
		}
	}
	return summaries, nil
}

func (r *Reader) summarizeSamples(ctx context.Context, fromMs, toMs, lengthMs int64) ([][]Summary, error) {
	spans, err := r.listSpans(fromMs, toMs)
	if err != nil {
		return nil, err
	}
	summaries := make([][]Summary, len(r.state.Streams))
	for stream := range summaries {
		summaries[stream] = make([]Summary, (toMs-fromMs)/lengthMs)
	}
	return summaries, r.scanRange(ctx, spans, r.listStreams(), max(fromMs, r.state.HorizonMs), toMs, func(stream int, samples []Sample) error {
		thresholdMs := GetGapThresholdMs(r.state.Streams[stream].Channel)
		for _, sample := range samples {
			summaries[stream][(sample.TimeMs-fromMs)/lengthMs].Add(sample, thresholdMs)
		}
		return nil
	})
}
