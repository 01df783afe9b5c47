package query

import (
	"context"
	"errors"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Limits on the samples and gaps of one page.
const (
	DefaultHistoryPageSize = 50_000
	MaxHistoryPageSize     = 200_000
)

// historyDevice holds the selected channels of one device.
type historyDevice struct {
	name            string
	channels, units []string
}

func (d *historyDevice) newQuery(r TimeRange) history.Query {
	return history.Query{Device: d.name, Channels: d.channels, FromMs: r.FromMs, ToMs: r.ToMs}
}

// listHistoryDevices resolves t's patterns, in order of device name. A stream that is named in
// full goes to the twin even if it has left the channel list, because its history remains.
func (s *Site) listHistoryDevices(t *selection.Target) ([]historyDevice, error) {
	isExact := func(p pattern.Pattern) bool { return p.Device.IsLiteral() && p.Channel.IsLiteral() }
	selector := selection.NewSelector(t.Patterns)
	var candidates []*twin.Device
	s.Twin.View(func(view *twin.View) { candidates = selector.ListCandidates(view) })
	retired := map[string][]string{}
	var required []pattern.Pattern
	for _, p := range t.Required {
		index, found := selection.FindDevice(candidates, string(p.Device))
		if !isExact(p) || !found {
			required = append(required, p)
		} else if _, isListed := candidates[index].Schema.FindChannel(string(p.Channel)); !isListed {
			retired[string(p.Device)] = append(retired[string(p.Device)], string(p.Channel))
		}
	}
	var devices []historyDevice
	for _, candidate := range candidates {
		device := historyDevice{name: candidate.Name}
		for _, index := range selector.Project(candidate).Channels {
			channel := &candidate.Schema.Channels[index]
			device.channels, device.units = append(device.channels, channel.Name), append(device.units, channel.Unit)
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(retired[device.name]))) {
			device.channels, device.units = append(device.channels, name), append(device.units, "")
		}
		if len(device.channels) > 0 {
			devices = append(devices, device)
		}
	}
	return devices, selection.CheckRequired(required, candidates)
}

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
		site: s, span: span, start: start, remainingCount: size, response: &apiv1.GetHistoryResponse{},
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
	response *apiv1.GetHistoryResponse
}

// samplePosition is the position after the first count samples of a stream that have timeMs.
type samplePosition struct {
	timeMs int64
	count  uint64
}

var errPageFull = errors.New("the page is full")

func (p *historyPager) fill(ctx context.Context, t *selection.Target) error {
	devices, err := p.site.listHistoryDevices(t)
	if err != nil {
		return err
	}
	if p.start.device != "" {
		p.span.ToMs = p.start.endMs
	}
	for _, device := range devices {
		first, start := 0, samplePosition{timeMs: p.span.FromMs}
		if device.name < p.start.device {
			continue
		} else if index := slices.Index(device.channels, p.start.channel); device.name == p.start.device && index >= 0 {
			first, start = index, samplePosition{p.start.timeMs, p.start.sequence}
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
		count = min(max(p.remainingCount/p.lastSize, 1), len(device.channels)-first)
	}
	device.channels, device.units = device.channels[first:first+count], device.units[first:first+count]
	// Only a page's first stream, which is read alone, has samples to skip.
	pages := make([]history.Page, count)
	size := 0
	skipCount := start.count
	err := p.site.readHistory(ctx, device.newQuery(TimeRange{start.timeMs, p.span.ToMs}),
		func(part history.Page) error {
			for ; skipCount > 0 && len(part.Samples) > 0 && part.Samples[0].TimeMs == start.timeMs; skipCount-- {
				part.Samples = part.Samples[1:]
			}
			page := &pages[part.Channel]
			page.Samples, page.Gaps = append(page.Samples, part.Samples...), append(page.Gaps, part.Gaps...)
			if size += len(part.Samples) + len(part.Gaps); size > p.remainingCount {
				return errPageFull
			}
			return nil
		})
	if errors.Is(err, errPageFull) && count > 1 {
		p.lastSize = 0
		return 0, nil
	} else if err != nil && !errors.Is(err, errPageFull) {
		return 0, err
	}
	err = p.site.Admission.RunOnCore(ctx, p.site.Name, func() error {
		for index := range pages {
			p.addSeries(&device, index, &pages[index], start)
		}
		return nil
	})
	if p.lastSize = 0; start == (samplePosition{timeMs: p.span.FromMs}) {
		p.lastSize = max(size/count, 1)
	}
	return count, err
}

// addSeries adds page's samples and gaps in time order. The first that does not fit starts the next page.
func (p *historyPager) addSeries(device *historyDevice, channel int, page *history.Page, reached samplePosition) {
	series := &apiv1.Series{
		Stream: pattern.JoinStream(p.site.Name, device.name, device.channels[channel]), Unit: device.units[channel],
	}
	for samples, gaps := page.Samples, page.Gaps; len(samples)+len(gaps) > 0; p.remainingCount-- {
		isGap := len(samples) == 0 || (len(gaps) > 0 && gaps[0].FromMs < samples[0].TimeMs)
		if p.remainingCount == 0 {
			next := PageToken{
				site: p.site.Name, device: device.name, channel: device.channels[channel], endMs: p.span.ToMs,
			}
			if isGap {
				next.timeMs = gaps[0].FromMs
			} else if next.timeMs = samples[0].TimeMs; next.timeMs == reached.timeMs {
				next.sequence = reached.count
			}
			p.response.NextPageToken = next.encode()
			break
		}
		if isGap {
			series.Gaps, gaps = append(series.Gaps, convert.Gap(gaps[0])), gaps[1:]
		} else {
			if samples[0].TimeMs != reached.timeMs {
				reached = samplePosition{timeMs: samples[0].TimeMs}
			}
			reached.count++
			series.Samples, samples = append(series.Samples, convert.Sample(&samples[0])), samples[1:]
		}
	}
	if p.response.NextPageToken == "" || len(series.Samples)+len(series.Gaps) > 0 {
		p.response.Series = append(p.response.Series, series)
	}
}
