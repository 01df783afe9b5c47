package query

import (
	"context"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// These limit the work for a page to a few seconds of one core, unless it has a single window per stream.
const (
	maxPageRollupCount = 1 << 20
	// maxPageDecodedMs is summed over the devices.
	maxPageDecodedMs = 2 * 3600 * 1000
)

// getPageShare returns the share of a page of size windows that one window of each of channelCount channels takes.
func (r *WindowRequest) getPageShare(span TimeRange, channelCount, size int) float64 {
	lengthMs, rollupMs := r.Grid.GetUsualLengthMs(), history.RollupLength.Milliseconds()
	share := float64(channelCount) * max(1/float64(size), float64(lengthMs/rollupMs)/maxPageRollupCount)
	if startMs, endMs, _ := r.Grid.Cover(span.FromMs, span.FromMs+1); startMs%rollupMs == 0 && endMs%rollupMs == 0 &&
		lengthMs%rollupMs == 0 {
		return share
	}
	if lengthMs >= time.Hour.Milliseconds() {
		lengthMs = rollupMs
	}
	return max(share, float64(lengthMs)/maxPageDecodedMs)
}

// ReadWindowPage returns about size windows of t's streams within span, from start on. A page has whole devices, or
// consecutive windows of one, because a device's channels are decoded together.
func (s *Site) ReadWindowPage(
	ctx context.Context, t *selection.Target, span TimeRange, request WindowRequest, start PageToken, size int,
) (*apiv1.GetWindowsResponse, error) {
	if start.device != "" {
		span.ToMs = start.endMs
	}
	devices, err := s.listWindowDevices(t, span, &request)
	if err != nil {
		return nil, err
	}
	first := slices.IndexFunc(devices, func(device historyDevice) bool { return device.name >= start.device })
	if first < 0 {
		return &apiv1.GetWindowsResponse{Progress: 1}, nil
	}
	part, end, share := span, first, 0.0
	if devices[first].name == start.device {
		part.FromMs = min(max(start.timeMs, span.FromMs), span.ToMs-1)
	}
	_, _, count := request.Grid.Cover(part.FromMs, part.ToMs)
	for ; end < len(devices) && (end == first || part == span); end++ {
		windowShare := request.getPageShare(span, len(devices[end].channels), size)
		if share += float64(count) * windowShare; share > 1 && end > first {
			break
		} else if share > 1 {
			part.ToMs = min(max(request.Grid.Advance(part.FromMs, int64(1/windowShare)),
				request.Grid.Advance(part.FromMs, 1)), span.ToMs)
		}
	}
	response := &apiv1.GetWindowsResponse{Progress: float64(end) / float64(len(devices))}
	next := PageToken{site: s.Name, timeMs: span.FromMs, endMs: span.ToMs}
	if part.ToMs < span.ToMs {
		next.device, next.timeMs = devices[first].name, part.ToMs
		response.Progress -= float64(span.ToMs-part.ToMs) / float64(span.ToMs-span.FromMs) / float64(len(devices))
	} else if end < len(devices) {
		next.device = devices[end].name
	}
	if next.device != "" {
		response.NextPageToken = next.encode()
	}
	response.Series, err = s.readDevices(ctx, devices[first:end], part, request)
	return response, err
}
