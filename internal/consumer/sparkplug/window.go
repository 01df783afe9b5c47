package sparkplug

import (
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/pattern"
)

const (
	// windowMs is the time range of one history query. It doubles after each query that returns fewer than
	// sparseSampleCount samples. A longer one that exceeds maxLongWindowSampleCount is repeated up to its first sample.
	windowMs                 = 60_000
	maxWindowMs              = windowMs << 20
	sparseSampleCount        = 100
	maxLongWindowSampleCount = 10_000
)

var errWindowTooLong = errors.New("the window has too many samples")

// window collects the history of one device's oldest missed ranges.
type window struct {
	query client.Query
	// isLong means that query spans more than windowMs, and isOfRemovedChannel that it selects one removed channel.
	isLong, isOfRemovedChannel bool
	// awaitsRefill is the device's. Until it answers a restore, history has an uncertain gap for its discarded rows.
	awaitsRefill bool
	// parts is keyed by channel name.
	parts map[string]*windowPart
	// samples holds the missed ones of the readCount samples that the query returned.
	samples   []missedSample
	readCount int
	// firstSampleMs is the time of the oldest of them.
	firstSampleMs int64
	// lastMsByChannel holds the time of each channel's newest.
	lastMsByChannel map[string]int64
	// rewindCount is the node's when parts was copied.
	rewindCount int
}

// windowPart holds one channel's missed ranges that start within the window.
type windowPart struct {
	coverage *coverage
	missed   []missedRange
	// retried is the result of coverage.listRetriedLateChanges.
	retried []lateChange
	// hasPendingGap means that the device has yet to send some of the missed samples.
	hasPendingGap bool
}

type missedSample struct {
	client.HistorySample
	// channel has the name, unit, kind and time resolution under which the sample was written.
	channel *client.Channel
}

// newWindow copies lengthMs of the oldest missed ranges of d, without those of the channels in excluded.
func newWindow(d *device, lengthMs int64, excluded map[string]bool) *window {
	w := &window{
		parts: map[string]*windowPart{}, firstSampleMs: math.MaxInt64, lastMsByChannel: map[string]int64{},
		awaitsRefill: d.awaitsRefill,
	}
	var coverages []*coverage
	for c := range d.listCoverages() {
		if len(c.missed) > 0 && !excluded[c.channelName] {
			coverages = append(coverages, c)
		}
	}
	// The API refuses a whole query for one channel that it no longer knows.
	for _, c := range d.removed {
		if slices.Contains(coverages, c) {
			coverages, w.isOfRemovedChannel = []*coverage{c}, true
		}
	}
	fromMs, toMs := int64(math.MaxInt64), int64(0)
	for _, c := range coverages {
		fromMs = min(fromMs, c.missed[0].afterMs+1)
	}
	for _, c := range coverages {
		part := &windowPart{coverage: c, retried: c.listRetriedLateChanges()}
		c.newDisputes = nil
		for _, r := range c.missed {
			if r.afterMs+1 < fromMs+lengthMs {
				part.missed = append(part.missed, r)
				toMs = max(toMs, min(r.beforeMs, fromMs+lengthMs))
			}
		}
		if len(part.missed) > 0 {
			w.parts[c.channelName] = part
			w.query.Patterns = append(w.query.Patterns, pattern.JoinStream(d.source.Site, d.source.Name, c.channelName))
		}
	}
	w.query.From, w.query.To, w.isLong = time.UnixMilli(fromMs), time.UnixMilli(toMs), toMs-fromMs > windowMs
	w.selectSilentChannels(d)
	return w
}

// selectSilentChannels adds the channels to the query that share a lane with a part, and have no live sample after
// the window. The rows that the part has missed can hold their last samples.
func (w *window) selectSilentChannels(d *device) {
	hasPart := map[client.Priority]bool{}
	for _, channel := range d.source.Channels {
		hasPart[channel.Priority] = hasPart[channel.Priority] || w.parts[channel.Name] != nil
	}
	for index, channel := range d.source.Channels {
		isSilent := d.metrics[index].seenMs+1 < w.query.To.UnixMilli()
		if isSilent && hasPart[channel.Priority] && w.parts[channel.Name] == nil {
			w.query.Patterns = append(w.query.Patterns, pattern.JoinStream(d.source.Site, d.source.Name, channel.Name))
		}
	}
}

// overlaps reports whether a missed range has a time from fromMs to below toMs.
func (p *windowPart) overlaps(fromMs, toMs int64) bool {
	return slices.ContainsFunc(p.missed, func(r missedRange) bool { return fromMs < r.beforeMs && toMs > r.afterMs+1 })
}

// addDispute makes the host need the part of a dispute from sinceMs to markMs that precedes the range with markMs.
func (p *windowPart) addDispute(sinceMs, markMs int64) {
	index := slices.IndexFunc(p.missed, func(r missedRange) bool { return markMs < r.beforeMs })
	p.coverage.addDispute(sinceMs, p.missed[index].afterMs)
}

// awaitLateChange is coverage.awaitLateChange for a mark in w, whose earlier samples the host has.
func (w *window) awaitLateChange(part *windowPart, sinceMs, markMs int64) {
	part.coverage.awaitLateChange(sinceMs, markMs)
	index := sort.Search(len(w.samples), func(index int) bool { return w.samples[index].TimeMs >= sinceMs })
	for ; index < len(w.samples) && w.samples[index].TimeMs < markMs; index++ {
		if sample := &w.samples[index]; sample.channel.Name == part.coverage.channelName {
			part.coverage.matchLateChanges(&sample.HistorySample)
		}
	}
}

func (w *window) addSeries(series *client.Series) error {
	w.readCount += len(series.Samples)
	if len(series.Samples) > 0 {
		w.firstSampleMs = min(w.firstSampleMs, series.Samples[0].TimeMs)
		w.lastMsByChannel[series.Channel] = series.Samples[len(series.Samples)-1].TimeMs
	}
	if w.isLong && w.readCount > maxLongWindowSampleCount {
		return errWindowTooLong
	}
	part := w.parts[series.Channel]
	if part == nil {
		return nil
	}
	channel := &client.Channel{
		Name: series.Channel, Unit: series.Unit, Kind: series.Kind, TimeResolution: series.TimeResolution,
	}
	for _, sample := range series.Samples {
		if part.overlaps(sample.TimeMs, sample.TimeMs+1) &&
			!slices.ContainsFunc(part.retried, func(l lateChange) bool { return l.hasSent(&sample) }) {
			w.samples = append(w.samples, missedSample{sample, channel})
		}
	}
	for _, gap := range series.Gaps {
		if (gap.GetReason() == apiv1.GapReason_GAP_REASON_PENDING || w.awaitsRefill && gap.GetUncertain()) &&
			part.overlaps(gap.GetFrom().AsTime().UnixMilli(), gap.GetTo().AsTime().UnixMilli()) {
			part.hasPendingGap = true
		}
	}
	return nil
}
