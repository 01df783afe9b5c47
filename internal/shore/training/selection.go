package training

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// maxSampleCount bounds the memory of a training, which is about 30 bytes per sample.
	maxSampleCount = 10_000_000
	// A run has runScanCount scans, or fewer if it would exceed maxRunSampleCount.
	runScanCount      = 1000
	maxRunSampleCount = 1_000_000
	// maxSpanWindowCount limits the windows of one span, which in a slow lane covers days.
	maxSpanWindowCount = 8
	// maxReadFactor limits the windows that are read to this multiple of those that the budget needs.
	maxReadFactor = 4
	// maxProbeCount limits the spans that are decoded to measure the scan rate.
	maxProbeCount = 8
)

// window is the time range of one run. Windows start at multiples of their length, so they never overlap.
type window struct {
	device string
	fromMs int64
}

// selector collects the runs of one training.
type selector struct {
	site     *twin.Site
	channels *schema.Schema
	windowMs int64
	isRead   map[window]bool
	runs     []train.Run
	// scanCount is the sum of countScans over runs.
	scanCount int
}

// selectRuns reads about scanBudget scans: half from the most expensive spans, which decide the link
// rate that the site needs, and half at random.
func selectRuns(
	ctx context.Context, site *twin.Site, channels *schema.Schema, history *survey, scanBudget int,
) ([]train.Run, error) {
	s := &selector{site: site, channels: channels, isRead: map[window]bool{}}
	scanRate, err := s.measureScanRate(ctx, history.spans)
	if err != nil || scanRate == 0 {
		return nil, cmp.Or(err, train.ErrTooFewRows)
	}
	windowScanCount := min(runScanCount, maxRunSampleCount/len(channels.Channels))
	s.windowMs = max(int64(float64(windowScanCount)/scanRate), 1)
	readLimit := maxReadFactor * (1 + scanBudget/windowScanCount)
	if err := s.readWindows(ctx, s.listWindows(s.trimSpans(history.spans), readLimit), scanBudget/2); err != nil {
		return nil, err
	}
	spans := slices.Clone(history.spans)
	shuffle(spans)
	windows := s.listWindows(spans, readLimit*maxSpanWindowCount)
	shuffle(windows)
	err = s.readWindows(ctx, windows[:min(len(windows), readLimit)], scanBudget)
	return s.runs, err
}

func shuffle[T any](items []T) {
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

// measureScanRate returns the scans per millisecond of the fastest lane, or 0. The index counts rows, and
// a source that stamps each channel separately has many per scan.
func (s *selector) measureScanRate(ctx context.Context, spans []span) (float64, error) {
	spans = slices.SortedFunc(slices.Values(spans), func(a, b span) int {
		return cmp.Compare(b.getRowsPerSecond(), a.getRowsPerSecond())
	})
	// The fastest quarter is sampled evenly, since neighbours in this order may all be widened.
	for index := range min(len(spans), maxProbeCount) {
		probe := spans[max(index, index*len(spans)/4/maxProbeCount)]
		run, err := readRun(ctx, s.site, s.channels, probe.device, probe.FirstMs, probe.LastMs+1)
		if ignoreTooDense(err) != nil {
			return 0, err
		}
		if times := run[probe.Priority].Times; len(times) > 1 {
			return float64(len(times)-1) / float64(max(times[len(times)-1]-times[0], 1)), nil
		}
	}
	return 0, nil
}

// trimSpans shortens each span by up to half a window at both ends, since a window that lies mostly outside a span
// need not be as expensive.
func (s *selector) trimSpans(spans []span) []span {
	spans = slices.Clone(spans)
	for index := range spans {
		trimmed := &spans[index]
		marginMs := min(s.windowMs, trimmed.LastMs-trimmed.FirstMs) / 2
		trimmed.FirstMs, trimmed.LastMs = trimmed.FirstMs+marginMs, trimmed.LastMs-marginMs
	}
	return spans
}

// listWindows returns about limit unread windows that overlap spans, in their order.
func (s *selector) listWindows(spans []span, limit int) (windows []window) {
	isListed := map[window]bool{}
	for index := 0; index < len(spans) && len(windows) < limit; index++ {
		first, last := spans[index].FirstMs/s.windowMs, spans[index].LastMs/s.windowMs
		for number := first; number <= last; number += 1 + (last-first)/maxSpanWindowCount {
			if next := (window{spans[index].device, number * s.windowMs}); !isListed[next] && !s.isRead[next] {
				windows, isListed[next] = append(windows, next), true
			}
		}
	}
	return windows
}

// readWindows adds runs until scanCount has reached scanLimit.
func (s *selector) readWindows(ctx context.Context, windows []window, scanLimit int) error {
	for index := 0; index < len(windows) && s.scanCount < scanLimit; index++ {
		next := windows[index]
		run, err := readRun(ctx, s.site, s.channels, next.device, next.fromMs, next.fromMs+s.windowMs)
		if ignoreTooDense(err) != nil {
			return err
		}
		s.isRead[next] = true
		if count := countScans(&run); count > 0 {
			s.runs, s.scanCount = append(s.runs, run), s.scanCount+count
		}
	}
	return nil
}

// countScans returns the number of scans of a compacted run's fastest lane.
func countScans(run *train.Run) (count int) {
	for priority := range run {
		count = max(count, len(run[priority].Times))
	}
	return count
}
