package query

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// DefaultWindowLength applies to a request without a length.
	DefaultWindowLength = 10 * time.Minute
	// MaxWindowCount limits the windows of one site's reply.
	MaxWindowCount = 250_000
	// DefaultWindowPageSize applies to a request with only a page token.
	DefaultWindowPageSize = 10_000
	// These are the memory that a window is charged, with its message and its encoding.
	bytesPerWindow, bytesPerPackedWindow = 1400, 560
)

// WindowRequest is the form of the windows that a client has asked for.
type WindowRequest struct {
	Grid     calendar.Grid
	IsPacked bool
}

// ParseWindowRequest validates all but the streams and the range.
func ParseWindowRequest(request *apiv1.GetWindowsRequest) (WindowRequest, error) {
	grid := calendar.Grid{Length: request.Length.AsDuration(), MonthCount: int(request.Months)}
	if grid.Length == 0 && grid.MonthCount == 0 {
		grid.Length = DefaultWindowLength
	}
	var err error
	if grid.Location, err = table.ParseTimezone(request.Timezone); grid.Location == time.Local {
		err = errors.New("the time zone Local can differ between the twins; name one, such as Europe/Berlin")
	}
	if request.Origin != nil {
		grid.Origin, err = request.Origin.AsTime(), cmp.Or(err, request.Origin.CheckValid())
	}
	if err = cmp.Or(err, grid.Validate()); err != nil {
		return WindowRequest{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return WindowRequest{Grid: grid, IsPacked: request.Packed}, nil
}

// listWindowDevices also aligns the grid of request to span.
func (s *Site) listWindowDevices(t *selection.Target, span TimeRange, request *WindowRequest) ([]historyDevice, error) {
	request.Grid = request.Grid.AlignTo(span.FromMs)
	startMs, endMs, _ := request.Grid.Cover(span.FromMs, span.ToMs)
	if !convert.Time(startMs).IsValid() || !convert.Time(endMs).IsValid() {
		return nil, apierror.New(connect.CodeInvalidArgument,
			"windows of %v over the range reach beyond the years 1 to 9999", request.Grid)
	}
	// The windows are whole, so a former stream can be in one without rows in span.
	return s.listHistoryDevices(t, TimeRange{FromMs: startMs, ToMs: endMs})
}

func countStreams(devices []historyDevice) (count int64) {
	for _, device := range devices {
		count += int64(len(device.channels))
	}
	return count
}

// ReadWindows returns the windows of t's streams within span.
func (s *Site) ReadWindows(
	ctx context.Context, t *selection.Target, span TimeRange, request WindowRequest,
) ([]*apiv1.WindowSeries, error) {
	devices, err := s.listWindowDevices(t, span, &request)
	if err != nil {
		return nil, err
	}
	// An unaligned range overlaps one window more than its length holds.
	_, _, count := request.Grid.Cover(span.FromMs, span.ToMs)
	if count-1 > MaxWindowCount/max(countStreams(devices), 1) {
		return nil, apierror.New(connect.CodeInvalidArgument, "%d windows of %v for each of %d streams exceed the "+
			"limit of %d in one reply; set page_size, or export them with --output",
			count, request.Grid, countStreams(devices), MaxWindowCount)
	}
	return s.readDevices(ctx, devices, span, request)
}

func (s *Site) readDevices(
	ctx context.Context, devices []historyDevice, span TimeRange, request WindowRequest,
) ([]*apiv1.WindowSeries, error) {
	_, _, count := request.Grid.Cover(span.FromMs, span.ToMs)
	size := count * countStreams(devices) * bytesPerWindow
	if request.IsPacked {
		size = count * countStreams(devices) * bytesPerPackedWindow
	}
	if err := admission.GetRequest(ctx).ReserveReply(ctx, s.Name, size); err != nil {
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
				allSeries, err = s.Twin.ReadWindows(ctx, device.newQuery(span), request.Grid)
				return err
			})
			for _, series := range allSeries {
				converted := &apiv1.WindowSeries{
					Stream:         s.getStreamName(&device, series.Channel),
					Unit:           series.Definition.Unit,
					Kind:           convert.Kind(series.Definition.Kind),
					Period:         series.Definition.GetPeriod(),
					TimeResolution: convert.TimeResolution(series.Definition),
				}
				if request.IsPacked {
					converted.Packed = packWindows(&series)
				} else {
					converted.Windows = convertWindows(&series)
				}
				seriesByDevice[index] = append(seriesByDevice[index], converted)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(seriesByDevice...), err
}

func convertWindows(series *history.WindowSeries) []*apiv1.Window {
	windows, names := series.Windows, listStateNames(series.Definition)
	// One allocation holds all messages of the series.
	cells := make([]struct {
		window    apiv1.Window
		estimates [5]apiv1.Estimate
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
			Completeness: window.Completeness, MeanStatus: convertMeanStatus(window.MeanStatus),
		}
		for position, estimate := range [...]history.Estimate{
			window.Mean, window.Minimum, window.Maximum, window.Deviation, window.Increase,
		} {
			cell.estimates[position].Value, cell.estimates[position].Bound = estimate.Value, estimate.Bound
		}
		if window.MeanStatus.HasMean() {
			cell.window.Mean = &cell.estimates[0]
		}
		if window.HasDeviation {
			cell.window.StandardDeviation = &cell.estimates[3]
		}
		if window.HasIncrease {
			cell.window.Increase = &cell.estimates[4]
		}
		if names != nil {
			cell.window.States, cell.window.UnknownState = names.convertStates(&window)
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
