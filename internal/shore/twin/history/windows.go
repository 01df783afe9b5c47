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
		windows[stream] = r.listWindows(summaries[stream], fromMs, lengthMs, GetGapThresholdMs(r.state.Streams[stream].Channel))
	}
	return windows, nil
}

// newSummaries returns, for each stream, empty summaries of the margin before the range, of each window, and of the margin after it.
func (r *Reader) newSummaries(fromMs, toMs, lengthMs int64) [][]Summary {
	summaries := make([][]Summary, len(r.state.Streams))
	for stream := range summaries {
		summaries[stream] = make([]Summary, (toMs-fromMs)/lengthMs+2)
	}
	return summaries
}

func getSummaryIndex(timeMs, fromMs, toMs, lengthMs int64) int64 {
	return max(min(timeMs, toMs)-fromMs+lengthMs, 0) / lengthMs
}

func (r *Reader) listWindows(summaries []Summary, fromMs, lengthMs, thresholdMs int64) []Window {
	windows := make([]Window, len(summaries)-2)
	// Without a sample in a margin, the nearest time at which one could be takes its role.
	marginMs, toMs := min(thresholdMs, maxGapMarginMs), fromMs+int64(len(windows))*lengthMs
	previousMs, endMs := max(fromMs-marginMs, r.state.HorizonMs)-1, min(toMs+marginMs, max(toMs, r.state.TimeMs))
	for index := range windows {
		if previous := &summaries[index]; previous.getCount() > 0 {
			previousMs = previous.lastMs
		}
		summary, nextMs := &summaries[index+1], endMs
		for next := index + 2; summary.getCount() > 0 && next < len(summaries); next++ {
			if summaries[next].getCount() > 0 {
				nextMs = summaries[next].firstMs
				break
			}
		}
		startMs := fromMs + int64(index)*lengthMs
		windows[index] = summary.getWindow(startMs, startMs+lengthMs, previousMs, nextMs, thresholdMs)
	}
	return windows
}

func (r *Reader) summarizeRollups(ctx context.Context, fromMs, toMs, lengthMs int64) ([][]Summary, error) {
	rollups, err := r.readRollups(ctx, fromMs-rollupMs, toMs+rollupMs)
	if err != nil {
		return nil, err
	}
	summaries := r.newSummaries(fromMs, toMs, lengthMs)
	for stream := range summaries {
		thresholdMs := GetGapThresholdMs(r.state.Streams[stream].Channel)
		for index := range rollups[stream] {
			summary := &summaries[stream][getSummaryIndex(fromMs+int64(index-1)*rollupMs, fromMs, toMs, lengthMs)]
			summary.merge(&rollups[stream][index].head, thresholdMs)
			summary.merge(&rollups[stream][index].tail, thresholdMs)
		}
	}
	return summaries, nil
}

func (r *Reader) summarizeSamples(ctx context.Context, fromMs, toMs, lengthMs int64) ([][]Summary, error) {
	marginMs := r.getGapMarginMs()
	spans, err := r.listSpans(fromMs-marginMs, toMs+marginMs)
	if err != nil {
		return nil, err
	}
	summaries := r.newSummaries(fromMs, toMs, lengthMs)
	return summaries, r.scanRange(ctx, spans, r.listStreams(), max(fromMs-marginMs, r.state.HorizonMs), toMs+marginMs, func(stream int, samples []Sample) error {
		thresholdMs := GetGapThresholdMs(r.state.Streams[stream].Channel)
		for _, sample := range samples {
			summaries[stream][getSummaryIndex(sample.TimeMs, fromMs, toMs, lengthMs)].Add(sample, thresholdMs)
		}
		return nil
	})
}
