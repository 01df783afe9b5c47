package prometheus

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/query"
)

// minExtremeRange is the shortest range of an extreme that is read from windows. It limits the
// points that stand for one window.
const minExtremeRange = time.Minute

// readWindows adds points that stand for whole windows of the rollups.
func (r *read) readWindows(ctx context.Context) error {
	isExtreme := r.hints.Func == "min_over_time" || r.hints.Func == "max_over_time"
	if r.hints.Range > 0 && (!isExtreme || r.hints.Range < minExtremeRange.Milliseconds()) {
		return apierror.New(connect.CodeInvalidArgument, "a selector of more than %v, summed over its streams, is "+
			"read from rollups, which serve no range but that of min_over_time or max_over_time, of at least %v; "+
			"select fewer streams or a shorter time", maxSampleTime, minExtremeRange)
	}
	response, err := r.source.GetWindows(ctx, &apiv1.GetWindowsRequest{
		Streams: r.patterns, From: convert.Time(r.fromMs), To: convert.Time(r.toMs + 1),
	})
	if err != nil {
		return err
	}
	r.addUnavailableSites(response.UnavailableSites)
	r.warnings.Add(fmt.Errorf("the range is long, so each point describes a window of %v", query.DefaultWindowLength))
	lives := map[string]*apiv1.Value{}
	for _, live := range r.values {
		lives[live.Stream] = live
	}
	for _, series := range response.Series {
		key := seriesKey{series.Stream, series.Unit}
		for _, window := range series.Windows {
			if r.hints.Range > 0 {
				r.addExtreme(key, window)
			} else {
				r.addMean(key, window, lives[series.Stream])
			}
		}
	}
	return nil
}

// addMean lets a window's mean hold throughout the window, with a bound that covers each of its
// readings. A window with a gap or a bad sample has no value. live may be nil.
func (r *read) addMean(key seriesKey, window *apiv1.Window, live *apiv1.Value) {
	fromMs, toMs := window.From.AsTime().UnixMilli(), window.To.AsTime().UnixMilli()
	coveredMs := int64(math.Round(window.Completeness * float64(toMs-fromMs)))
	// The open window is complete if it has no gap before the live value.
	if asOfMs := live.GetAsOf().AsTime().UnixMilli(); asOfMs >= fromMs && asOfMs < toMs {
		toMs = asOfMs
	}
	if coveredMs < toMs-fromMs || window.BadCount > 0 || window.Minimum == nil {
		return
	}
	// Directions that fit in no half circle have no mean, but any of them is within the bound below.
	center := cmp.Or(window.Mean, window.Minimum)
	bound := max(getDistance(center.Value, window.Minimum), getDistance(center.Value, window.Maximum))
	r.points.add(key, point{fromMs, center.Value, bound})
	r.points.add(key, newMarker(toMs))
}

// getDistance returns the most by which estimate's true value differs from center, rounded up.
func getDistance(center float64, estimate *apiv1.Estimate) float64 {
	if center == estimate.Value {
		return estimate.Bound
	}
	difference := math.Nextafter(math.Abs(center-estimate.Value), math.Inf(1))
	return math.Nextafter(difference+estimate.Bound, math.Inf(1))
}

// addExtreme repeats a window's extreme so often that every range that overlaps the window contains it.
func (r *read) addExtreme(key seriesKey, window *apiv1.Window) {
	extreme := window.Maximum
	if r.hints.Func == "min_over_time" {
		extreme = window.Minimum
	}
	if extreme == nil {
		return
	}
	fromMs, toMs := window.From.AsTime().UnixMilli(), window.To.AsTime().UnixMilli()
	for timeMs := fromMs; timeMs < toMs; timeMs += r.hints.Range {
		r.points.add(key, point{timeMs, extreme.Value, extreme.Bound})
	}
	r.points.add(key, point{toMs - 1, extreme.Value, extreme.Bound})
}
