package sparkplug

import (
	"math"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// windowMs is the longest time range of one history query.
const windowMs = 60_000

// window collects the history of one device's oldest missed ranges.
type window struct {
	source *client.Device
	query  client.Query
	// parts is keyed by channel name.
	parts map[string]*windowPart
	// samples holds the missed ones of the readCount samples that the query returned.
	samples                     []missedSample
	readCount                   int
	hasPendingGap, hasNoDataGap bool
}

// windowPart holds one channel's missed ranges that start within the window.
type windowPart struct {
	channel   int
	missed    []missedRange
	maxStepMs int64
	// lastMs holds the time of each range's newest sample, or its afterMs.
	lastMs []int64
}

type missedSample struct {
	client.HistorySample
	channel int
}

// newWindow copies the oldest missed ranges of d, which must have one.
func newWindow(d *device) *window {
	fromMs, toMs := int64(math.MaxInt64), int64(0)
	for index := range d.metrics {
		if missed := d.metrics[index].missed; len(missed) > 0 {
			fromMs = min(fromMs, missed[0].afterMs+1)
		}
	}
	w := &window{source: d.source, parts: map[string]*windowPart{}}
	for index := range d.metrics {
		m, channel := &d.metrics[index], &d.source.Channels[index]
		part := &windowPart{channel: index, maxStepMs: m.getMaxStepMs(channel)}
		for _, r := range m.missed {
			if r.afterMs+1 < fromMs+windowMs {
				part.missed, part.lastMs = append(part.missed, r), append(part.lastMs, r.afterMs)
				toMs = max(toMs, min(r.beforeMs, fromMs+windowMs))
			}
		}
		if len(part.missed) > 0 {
			w.parts[channel.Name] = part
			w.query.Patterns = append(w.query.Patterns, pattern.JoinStream(d.source.Site, d.source.Name, channel.Name))
		}
	}
	w.query.From, w.query.To = time.UnixMilli(fromMs), time.UnixMilli(toMs)
	return w
}

// findRange returns the index of the first missed range that has a time from fromMs to below toMs, or -1.
func (p *windowPart) findRange(fromMs, toMs int64) int {
	return slices.IndexFunc(p.missed, func(r missedRange) bool { return fromMs < r.beforeMs && toMs > r.afterMs+1 })
}

func (w *window) addSeries(series *client.Series) error {
	w.readCount += len(series.Samples)
	part := w.parts[series.Channel]
	if part == nil {
		return nil
	}
	channel := &w.source.Channels[part.channel]
	for _, sample := range series.Samples {
		index := part.findRange(sample.TimeMs, sample.TimeMs+1)
		if index < 0 {
			continue
		}
		w.hasNoDataGap = w.hasNoDataGap || sample.TimeMs-part.lastMs[index] > part.maxStepMs
		part.lastMs[index] = sample.TimeMs
		// The metric's definition does not describe a sample with another unit or kind.
		if series.Unit == channel.Unit && series.Kind == channel.Kind {
			w.samples = append(w.samples, missedSample{sample, part.channel})
		}
	}
	for _, gap := range series.Gaps {
		if part.findRange(gap.GetFrom().AsTime().UnixMilli(), gap.GetTo().AsTime().UnixMilli()) >= 0 {
			w.hasPendingGap = w.hasPendingGap || gap.GetReason() == apiv1.GapReason_GAP_REASON_PENDING
			w.hasNoDataGap = w.hasNoDataGap || gap.GetReason() == apiv1.GapReason_GAP_REASON_NO_DATA
		}
	}
	return nil
}

// lacksData reports whether backfill can still add samples. History shows no gap of less than a few
// seconds, so each distance within a range is also compared with the channel's sample interval.
func (w *window) lacksData() bool {
	for _, part := range w.parts {
		for index, r := range part.missed {
			if min(r.beforeMs, w.query.To.UnixMilli())-part.lastMs[index] > part.maxStepMs {
				return true
			}
		}
	}
	return w.hasNoDataGap
}
