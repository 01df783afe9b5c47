package api

import (
	"context"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	defaultWindowLength = 10 * time.Minute
	// maxWindowCount limits the windows of one site's reply.
	maxWindowCount = 250_000
)

// GetWindows implements TwinService.
func (s *Server) GetWindows(ctx context.Context, request *apiv1.GetWindowsRequest) (*apiv1.GetWindowsResponse, error) {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	length := request.Length.AsDuration()
	if length == 0 {
		length = defaultWindowLength
	} else if length < 0 || length%time.Millisecond != 0 {
		return nil, newError(connect.CodeInvalidArgument, "length %v must be a positive whole number of milliseconds", length)
	}
	if err := s.admission.historyReplies.admit(ctx, targets...); err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetWindowsRequest, apiv1.GetWindowsResponse]{
		request: request, method: failover.Stub.GetWindows, kind: historyCall,
		answer: func(ctx context.Context, local *site, t *target) (*apiv1.GetWindowsResponse, error) {
			span, err := local.prepareQuery(ctx, request.From, request.To)
			if err != nil {
				return nil, err
			}
			series, err := local.readWindows(ctx, t, span, length)
			return &apiv1.GetWindowsResponse{Series: series}, convertQueryError(err)
		},
	}.gather(ctx, s, targets)
	if err != nil {
		return nil, err
	}
	series := concatenate(responses, (*apiv1.GetWindowsResponse).GetSeries)
	return &apiv1.GetWindowsResponse{Series: series, UnavailableSites: unavailable}, checkMatched(len(series), targets, unavailable)
}

func (s *site) readWindows(ctx context.Context, t *target, span timeRange, length time.Duration) ([]*apiv1.WindowSeries, error) {
	devices, err := s.listHistoryDevices(t)
	if err != nil {
		return nil, err
	}
	streamCount := int64(0)
	for _, device := range devices {
		streamCount += int64(len(device.channels))
	}
	if count := (span.toMs-span.fromMs)/length.Milliseconds() + 1; count > maxWindowCount/max(streamCount, 1) {
		return nil, newError(connect.CodeInvalidArgument, "%d windows of %v for each of %d streams exceed the limit of %d; shorten the range or lengthen the windows",
			count, length, streamCount, maxWindowCount)
	}
	seriesByDevice := make([][]*apiv1.WindowSeries, len(devices))
	group, ctx := errgroup.WithContext(ctx)
	// Half of the cores stay free for live data.
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for index, device := range devices {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			var windows [][]history.Window
			err := s.runScan(ctx, func(ctx context.Context) (err error) {
				windows, err = s.twin.ReadWindows(ctx, device.newQuery(span), length)
				return err
			})
			for channel := range windows {
				seriesByDevice[index] = append(seriesByDevice[index], &apiv1.WindowSeries{
					Stream: pattern.JoinStream(s.name, device.name, device.channels[channel]), Unit: device.units[channel], Windows: convertWindows(windows[channel]),
				})
			}
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(seriesByDevice...), err
}

func convertWindows(windows []history.Window) []*apiv1.Window {
	// One allocation holds all messages of the series.
	cells := make([]struct {
		window    apiv1.Window
		estimates [3]apiv1.Estimate
	}, len(windows))
	messages := make([]*apiv1.Window, len(windows))
	var previousTo *timestamppb.Timestamp
	for index, window := range windows {
		cell := &cells[index]
		if index == 0 || windows[index-1].ToMs != window.FromMs {
			previousTo = convertTime(window.FromMs)
		}
		cell.window = apiv1.Window{
			From: previousTo, To: convertTime(window.ToMs), GoodCount: window.GoodCount, BadCount: window.BadCount, Completeness: window.Completeness,
		}
		if window.GoodCount > 0 {
			for position, estimate := range [...]history.Estimate{window.Mean, window.Minimum, window.Maximum} {
				cell.estimates[position].Value, cell.estimates[position].Bound = estimate.Value, estimate.Bound
			}
			cell.window.Mean, cell.window.Minimum, cell.window.Maximum = &cell.estimates[0], &cell.estimates[1], &cell.estimates[2]
		}
		messages[index], previousTo = &cell.window, cell.window.To
	}
	return messages
}
