package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	defaultHistoryPageSize = 50_000
	maxHistoryPageSize     = 200_000
)

// historyDevice holds the selected channels of one device.
type historyDevice struct {
	name            string
	channels, units []string
}

func (d *historyDevice) newQuery(r timeRange) history.Query {
	return history.Query{Device: d.name, Channels: d.channels, FromMs: r.fromMs, ToMs: r.toMs}
}

// listHistoryDevices resolves t's patterns, in order of device name. A stream that is named in
// full goes to the twin even if it has left the channel list, because its history remains.
func (s *site) listHistoryDevices(t *target) ([]historyDevice, error) {
	isExact := func(p pattern.Pattern) bool { return p.Device.IsLiteral() && p.Channel.IsLiteral() }
	selector := newSelector(t.patterns)
	var candidates []*twin.Device
	s.twin.View(func(view *twin.View) { candidates = selector.listCandidates(view) })
	retired := map[string][]string{}
	var required []pattern.Pattern
	for _, p := range t.required {
		index, found := findDevice(candidates, string(p.Device))
		if !isExact(p) || !found {
			required = append(required, p)
		} else if _, isListed := candidates[index].Schema.FindChannel(string(p.Channel)); !isListed {
			retired[string(p.Device)] = append(retired[string(p.Device)], string(p.Channel))
		}
	}
	var devices []historyDevice
	for _, candidate := range candidates {
		device := historyDevice{name: candidate.Name}
		for _, index := range selector.project(candidate).channels {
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
	return devices, checkRequired(required, candidates)
}

func (s *site) readHistory(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return s.runScan(ctx, func(ctx context.Context) error { return s.twin.ReadHistory(ctx, query, visit) })
}

// GetHistory implements TwinService.
func (s *Server) GetHistory(ctx context.Context, request *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	size, sizeErr := resolveLimit("page_size", request.PageSize, defaultHistoryPageSize, maxHistoryPageSize)
	p, err := findPage(targets, request.PageToken)
	if err = cmp.Or(sizeErr, err); err != nil {
		return nil, err
	}
	if request.PageToken == "" {
		err = s.checkSpanningPatterns(ctx, request.Streams)
	}
	if err == nil {
		err = s.admission.historyReplies.admit(ctx, p.target)
	}
	if err != nil {
		return nil, err
	}
	response, err := siteCall[apiv1.GetHistoryRequest, apiv1.GetHistoryResponse]{
		request: request, method: failover.Stub.GetHistory, kind: historyCall,
		answer: func(ctx context.Context, local *site, t *target) (*apiv1.GetHistoryResponse, error) {
			span, err := local.prepareQuery(ctx, request.From, request.To)
			if err != nil {
				return nil, err
			}
			pager := historyPager{site: local, span: span, start: p.start, remainingCount: size, response: &apiv1.GetHistoryResponse{}}
			return pager.response, convertQueryError(pager.fill(ctx, t))
		},
	}.run(ctx, s, p.target)
	if err == nil {
		response.NextPageToken = cmp.Or(response.NextPageToken, p.nextSiteToken)
	}
	return response, err
}

// historyPager fills one page, stream after stream.
type historyPager struct {
	site  *site
	span  timeRange
	start pageToken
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

func (p *historyPager) fill(ctx context.Context, t *target) error {
	devices, err := p.site.listHistoryDevices(t)
	if err != nil {
		return err
	}
	if p.start.device != "" {
		p.span.toMs = p.start.endMs
	}
	for _, device := range devices {
		first, start := 0, samplePosition{timeMs: p.span.fromMs}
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
			first, start = first+count, samplePosition{timeMs: p.span.fromMs}
		}
	}
	return nil
}

// addStreams adds channels from first on and returns their number. It reads as many at once as
// are likely to fit, because the channels of a lane are decoded together.
func (p *historyPager) addStreams(ctx context.Context, device historyDevice, first int, start samplePosition) (int, error) {
	count := 1
	if p.lastSize > 0 {
		count = min(max(p.remainingCount/p.lastSize, 1), len(device.channels)-first)
	}
	device.channels, device.units = device.channels[first:first+count], device.units[first:first+count]
	// Only a page's first stream, which is read alone, has samples to skip.
	pages, size, skipCount := make([]history.Page, count), 0, start.count
	err := p.site.readHistory(ctx, device.newQuery(timeRange{start.timeMs, p.span.toMs}), func(part history.Page) error {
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
	err = p.site.runOnCore(ctx, func() error {
		for index := range pages {
			p.addSeries(&device, index, &pages[index], start)
		}
		return nil
	})
	if p.lastSize = 0; start == (samplePosition{timeMs: p.span.fromMs}) {
		p.lastSize = max(size/count, 1)
	}
	return count, err
}

// addSeries adds page's samples and gaps in time order. The first that does not fit starts the next page.
func (p *historyPager) addSeries(device *historyDevice, channel int, page *history.Page, reached samplePosition) {
	series := &apiv1.Series{Stream: pattern.JoinStream(p.site.name, device.name, device.channels[channel]), Unit: device.units[channel]}
	for samples, gaps := page.Samples, page.Gaps; len(samples)+len(gaps) > 0; p.remainingCount-- {
		isGap := len(samples) == 0 || (len(gaps) > 0 && gaps[0].FromMs < samples[0].TimeMs)
		if p.remainingCount == 0 {
			next := pageToken{site: p.site.name, device: device.name, channel: device.channels[channel], endMs: p.span.toMs}
			if isGap {
				next.timeMs = gaps[0].FromMs
			} else if next.timeMs = samples[0].TimeMs; next.timeMs == reached.timeMs {
				next.sequence = reached.count
			}
			p.response.NextPageToken = next.encode()
			break
		}
		if isGap {
			series.Gaps, gaps = append(series.Gaps, convertGap(gaps[0])), gaps[1:]
		} else {
			if samples[0].TimeMs != reached.timeMs {
				reached = samplePosition{timeMs: samples[0].TimeMs}
			}
			reached.count++
			series.Samples, samples = append(series.Samples, convertSample(&samples[0])), samples[1:]
		}
	}
	if p.response.NextPageToken == "" || len(series.Samples)+len(series.Gaps) > 0 {
		p.response.Series = append(p.response.Series, series)
	}
}

func convertSample(sample *history.Sample) *apiv1.Sample {
	message := &apiv1.Sample{Time: convertTime(sample.TimeMs), Bound: sample.Bound, Quality: apiv1.Quality(sample.Quality)}
	switch {
	case sample.Quality != schema.Good:
	case sample.Kind == schema.Float:
		message.Number = &apiv1.Sample_Value{Value: sample.Value.Float()}
	default:
		message.Number = &apiv1.Sample_IntValue{IntValue: sample.Value.Format(sample.Kind)}
	}
	return message
}

func convertGap(gap history.Gap) *apiv1.Gap {
	return &apiv1.Gap{From: convertTime(gap.FromMs), To: convertTime(gap.ToMs), Reason: apiv1.GapReason(gap.Reason) + 1}
}
