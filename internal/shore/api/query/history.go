package query

import (
	"context"
	"errors"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Limits on the samples and gaps of one page.
const (
	DefaultHistoryPageSize = 50_000
	MaxHistoryPageSize     = 200_000
)

func (s *Site) readHistory(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return s.Admission.RunScan(ctx, s.Name, func(ctx context.Context) error {
		return s.Twin.ReadHistory(ctx, query, visit)
	})
}

// ReadPage returns at most size samples and gaps of t's streams within span, from start on.
func (s *Site) ReadPage(
	ctx context.Context, t *selection.Target, span TimeRange, start PageToken, size int,
) (*apiv1.GetHistoryResponse, error) {
	pager := historyPager{
		site: s, span: span, start: start, remainingCount: size, maxStreamCount: size,
		response: &apiv1.GetHistoryResponse{},
	}
	err := pager.fill(ctx, t)
	return pager.response, ConvertError(err)
}

// historyPager fills one page, stream after stream.
type historyPager struct {
	site  *Site
	span  TimeRange
	start PageToken
	// remainingCount is the number of samples and gaps that the page can still take.
	remainingCount int
	// lastSize is the number of samples and gaps of the previous stream, or 0 if it is unknown.
	lastSize int
	// maxStreamCount limits the streams of one read. It halves after a read that did not fit, and doubles after any
	// other, because lastSize predicts little where the streams differ in rate.
	maxStreamCount int
	response       *apiv1.GetHistoryResponse
}

// samplePosition is the position after the first count samples of a stream that have timeMs.
type samplePosition struct {
	timeMs int64
	count  uint64
}

var errPageFull = errors.New("the page is full")

func (p *historyPager) fill(ctx context.Context, t *selection.Target) error {
	if p.start.device != "" {
		p.span.ToMs = p.start.endMs
	}
	devices, err := p.site.listHistoryDevices(t, p.span)
	if err != nil {
		return err
	}
	for _, device := range devices {
		first, start := 0, samplePosition{timeMs: p.span.FromMs}
		if device.name < p.start.device {
			continue
		}
		// Unlike the order of a channel list, that of names is the same for every page.
		slices.Sort(device.channels)
		if device.name == p.start.device {
			var isFound bool
			if first, isFound = slices.BinarySearch(device.channels, p.start.channel); isFound {
				start = samplePosition{p.start.timeMs, p.start.sequence}
			}
		}
		for first < len(device.channels) {
			count, err := p.addStreams(ctx, device, first, start)
			if err != nil || p.response.NextPageToken != "" {
				return err
			}
			first, start = first+count, samplePosition{timeMs: p.span.FromMs}
		}
	}
	return nil
}

// addStreams adds channels from first on and returns their number. It reads as many at once as
// are likely to fit, because the channels of a lane are decoded together.
func (p *historyPager) addStreams(
	ctx context.Context, device historyDevice, first int, start samplePosition,
) (int, error) {
	count := 1
	if p.lastSize > 0 {
		count = min(max(p.remainingCount/p.lastSize, 1), len(device.channels)-first, p.maxStreamCount)
	}
	device.channels = device.channels[first : first+count]
	// Only a page's first stream, which is read alone, has samples to skip.
	pages := make([][]history.Page, count)
	size := 0
	skipCount := start.count
	err := p.site.readHistory(ctx, device.newQuery(TimeRange{start.timeMs, p.span.ToMs}),
		func(part history.Page) error {
			for ; skipCount > 0 && len(part.Samples) > 0 && part.Samples[0].TimeMs == start.timeMs; skipCount-- {
				part.Samples = part.Samples[1:]
			}
			pages[part.Channel] = appendPage(pages[part.Channel], part)
			size += len(part.Samples) + len(part.Gaps)
			if size > p.remainingCount {
				return errPageFull
			}
			return nil
		})
	if errors.Is(err, errPageFull) && count > 1 {
		p.maxStreamCount = count / 2
		return 0, nil
	} else if err != nil && !errors.Is(err, errPageFull) {
		return 0, err
	}
	err = p.site.Admission.RunOnCore(ctx, p.site.Name, func() error {
		for index := range pages {
			reached := start
			for part := 0; part < len(pages[index]) && p.response.NextPageToken == ""; part++ {
				p.addSeries(&device, &pages[index][part], &reached)
			}
		}
		return nil
	})
	p.lastSize, p.maxStreamCount = 0, min(2*p.maxStreamCount, MaxHistoryPageSize)
	if start == (samplePosition{timeMs: p.span.FromMs}) {
		p.lastSize = max(size/count, 1)
	}
	return count, err
}

// appendPage copies part to the end of one stream's pages. A new one starts with each new series.
func appendPage(pages []history.Page, part history.Page) []history.Page {
	if len(pages) == 0 || len(part.Samples) > 0 && len(pages[len(pages)-1].Samples) > 0 &&
		!pages[len(pages)-1].Definition.SharesSeries(part.Definition) {
		pages = append(pages, history.Page{Channel: part.Channel})
	}
	page := &pages[len(pages)-1]
	if len(page.Samples) == 0 {
		page.Definition = part.Definition
	}
	page.Samples, page.Gaps = append(page.Samples, part.Samples...), append(page.Gaps, part.Gaps...)
	return pages
}

// addSeries adds page's samples and gaps in time order. The first that does not fit starts the next page.
func (p *historyPager) addSeries(device *historyDevice, page *history.Page, reached *samplePosition) {
	series := &apiv1.Series{
		Stream: p.site.getStreamName(device, page.Channel), Unit: page.Definition.Unit,
		TimeResolution: convert.TimeResolution(page.Definition),
	}
	for samples, gaps := page.Samples, page.Gaps; len(samples)+len(gaps) > 0; p.remainingCount-- {
		isGap := len(samples) == 0 || (len(gaps) > 0 && gaps[0].FromMs < samples[0].TimeMs)
		if p.remainingCount == 0 {
			next := PageToken{
				site: p.site.Name, device: device.name, channel: device.channels[page.Channel], endMs: p.span.ToMs,
			}
			if isGap {
				next.timeMs = gaps[0].FromMs
			} else {
				next.timeMs = samples[0].TimeMs
			}
			if !isGap && next.timeMs == reached.timeMs {
				next.sequence = reached.count
			}
			p.response.NextPageToken = next.encode()
			break
		}
		if isGap {
			series.Gaps, gaps = append(series.Gaps, convert.Gap(gaps[0])), gaps[1:]
		} else {
			if samples[0].TimeMs != reached.timeMs {
				*reached = samplePosition{timeMs: samples[0].TimeMs}
			}
			reached.count++
			series.Samples, samples = append(series.Samples, convert.Sample(&samples[0])), samples[1:]
		}
	}
	if p.response.NextPageToken == "" || len(series.Samples)+len(series.Gaps) > 0 {
		p.response.Series = append(p.response.Series, series)
	}
}
