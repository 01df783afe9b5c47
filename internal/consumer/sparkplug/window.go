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
	samples   []missedSample
	readCount int
	// hasPendingGap means that the device has yet to send some of the missed samples.
	hasPendingGap bool
	// rewindCount is the node's when parts was copied.
	rewindCount int
}

// windowPart holds one channel's missed ranges that start within the window.
type windowPart struct {
	channel int
	missed  []missedRange
}

type missedSample struct {
	client.HistorySample
	channel        int
	timeResolution time.Duration
}

// newWindow copies the oldest missed ranges of d.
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
		part := &windowPart{channel: index}
		for _, r := range m.missed {
			if r.afterMs+1 < fromMs+windowMs {
				part.missed = append(part.missed, r)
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

// overlaps reports whether a missed range has a time from fromMs to below toMs.
func (p *windowPart) overlaps(fromMs, toMs int64) bool {
	return slices.ContainsFunc(p.missed, func(r missedRange) bool { return fromMs < r.beforeMs && toMs > r.afterMs+1 })
}

func (w *window) addSeries(series *client.Series) error {
	w.readCount += len(series.Samples)
	part := w.parts[series.Channel]
	if part == nil {
		return nil
	}
	channel := &w.source.Channels[part.channel]
	for _, sample := range series.Samples {
		if !part.overlaps(sample.TimeMs, sample.TimeMs+1) {
			continue
		}
		// The metric's definition does not describe a sample with another unit or kind.
		if series.Unit == channel.Unit && series.Kind == channel.Kind {
			w.samples = append(w.samples, missedSample{sample, part.channel, series.TimeResolution})
		}
	}
	for _, gap := range series.Gaps {
		if gap.GetReason() == apiv1.GapReason_GAP_REASON_PENDING &&
			part.overlaps(gap.GetFrom().AsTime().UnixMilli(), gap.GetTo().AsTime().UnixMilli()) {
			w.hasPendingGap = true
		}
	}
	return nil
}
