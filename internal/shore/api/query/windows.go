package query

import (
	"context"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// DefaultWindowLength applies to a request without a length.
	DefaultWindowLength = 10 * time.Minute
	// maxWindowCount limits the windows of one site's reply.
	maxWindowCount = 250_000
	// bytesPerWindow is the memory that a window is charged, with its message and its encoding.
	bytesPerWindow = 1280
)

// ReadWindows returns the windows of t's streams within span.
func (s *Site) ReadWindows(
	ctx context.Context, t *selection.Target, span TimeRange, length time.Duration,
) ([]*apiv1.WindowSeries, error) {
	lengthMs := length.Milliseconds()
	getStartMs := func(timeMs int64) int64 { return timeMs - (timeMs%lengthMs+lengthMs)%lengthMs }
	if !convert.Time(getStartMs(span.FromMs)).IsValid() || !convert.Time(getStartMs(span.ToMs-1)+lengthMs).IsValid() {
		return nil, apierror.New(connect.CodeInvalidArgument,
			"windows of %v over the range reach beyond the years 1 to 9999", length)
	}
	devices, err := s.listHistoryDevices(t, span)
	if err != nil {
		return nil, err
	}
	streamCount := int64(0)
	for _, device := range devices {
		streamCount += int64(len(device.channels))
	}
	count := (span.ToMs-span.FromMs)/lengthMs + 1
	if count > maxWindowCount/max(streamCount, 1) {
		return nil, apierror.New(connect.CodeInvalidArgument, "%d windows of %v for each of %d streams exceed the "+
			"limit of %d; shorten the range or lengthen the windows",
			count, length, streamCount, maxWindowCount)
	}
	if err := admission.GetRequest(ctx).ReserveReply(ctx, s.Name, count*streamCount*bytesPerWindow); err != nil {
		return nil, err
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
			var allSeries []history.WindowSeries
			err := s.Admission.RunScan(ctx, s.Name, func(ctx context.Context) (err error) {
				allSeries, err = s.readDeviceWindows(ctx, device.newQuery(span), length)
				return err
			})
			for _, series := range allSeries {
				seriesByDevice[index] = append(seriesByDevice[index], &apiv1.WindowSeries{
					Stream:         s.getStreamName(&device, series.Channel),
					Windows:        convertWindows(series.Windows),
					Unit:           series.Definition.Unit,
					Kind:           convert.Kind(series.Definition.Kind),
					Period:         series.Definition.GetPeriod(),
					TimeResolution: convert.TimeResolution(series.Definition),
				})
			}
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(seriesByDevice...), err
}

// readDeviceWindows reads as many channels at a time as history.MaxWindowCount allows, which counts rollups.
func (s *Site) readDeviceWindows(
	ctx context.Context, query history.Query, length time.Duration,
) (allSeries []history.WindowSeries, err error) {
	rollupCount := (query.ToMs-query.FromMs+2*length.Milliseconds())/history.RollupLength.Milliseconds() + 1
	channels, batchSize := query.Channels, len(query.Channels)
	if length%history.RollupLength == 0 {
		batchSize = int(max(history.MaxWindowCount/rollupCount, 1))
	}
	for first := 0; first < len(channels); first += batchSize {
		query.Channels = channels[first:min(first+batchSize, len(channels))]
		batch, err := s.Twin.ReadWindows(ctx, query, length)
		if err != nil {
			return nil, err
		}
		for _, series := range batch {
			series.Channel += first
			allSeries = append(allSeries, series)
		}
	}
	return allSeries, nil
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
			previousTo = convert.Time(window.FromMs)
		}
		cell.window = apiv1.Window{
			From: previousTo, To: convert.Time(window.ToMs), GoodCount: window.GoodCount, BadCount: window.BadCount,
			Completeness: window.Completeness, MeanStatus: apiv1.MeanStatus(window.MeanStatus) + 1,
		}
		for position, estimate := range [...]history.Estimate{window.Mean, window.Minimum, window.Maximum} {
			cell.estimates[position].Value, cell.estimates[position].Bound = estimate.Value, estimate.Bound
		}
		if window.MeanStatus == history.MeanLinear || window.MeanStatus == history.MeanCircular {
			cell.window.Mean = &cell.estimates[0]
		}
		if window.IsTimeEstimated {
			cell.window.TimeEstimated = new(true)
		}
		if window.MeanStatus != history.MeanNoValue {
			cell.window.Minimum, cell.window.Maximum = &cell.estimates[1], &cell.estimates[2]
		}
		messages[index], previousTo = &cell.window, cell.window.To
	}
	return messages
}
