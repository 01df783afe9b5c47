package prometheus

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/query"
)

// maxPointCount limits a selector whose streams are faster, or more, than maxSampleTime assumes.
const maxPointCount = 1_000_000

// number is the part that a Value and a Sample share.
type number interface {
	GetValue() float64
	GetIntValue() string
	GetBound() float64
	GetQuality() apiv1.Quality
}

func newPoint(timeMs int64, n number) point {
	if n.GetQuality() != apiv1.Quality_QUALITY_GOOD {
		return newMarker(timeMs)
	}
	if n.GetIntValue() == "" {
		return point{timeMs, n.GetValue(), n.GetBound()}
	}
	// The API's integers are valid. One from 2^53 on is rounded, by less than the spacing of floats.
	rounded, _ := strconv.ParseFloat(n.GetIntValue(), 64)
	if magnitude := math.Abs(rounded); magnitude >= 1<<53 {
		return point{timeMs, rounded, math.Nextafter(magnitude, math.Inf(1)) - magnitude}
	}
	return point{timeMs, rounded, 0}
}

// readSamples adds the saved samples, each until its gap, and the live values until they turn stale.
func (r *read) readSamples(ctx context.Context) error {
	startsBeforeLive := func(live *apiv1.Value) bool { return live.Stale || live.AsOf.AsTime().UnixMilli() > r.fromMs }
	if len(r.values) == 0 || slices.ContainsFunc(r.values, startsBeforeLive) {
		if err := r.readHistory(ctx); err != nil {
			return err
		}
	}
	for _, live := range r.values {
		asOfMs := live.GetAsOf().AsTime().UnixMilli()
		if endMs, isFresh := getFreshEndMs(live); isFresh && asOfMs <= r.toMs {
			r.addLiveValue(seriesKey{live.Stream, live.Unit}, newPoint(asOfMs, live), endMs)
		}
	}
	return nil
}

// addLiveValue lets live hold until endMs, unless history, which was read later, has a newer sample.
func (r *read) addLiveValue(key seriesKey, live point, endMs int64) {
	points := r.points[key]
	if count := len(points); count > 1 && points[count-2].timeMs > live.timeMs {
		// The newer sample holds at least as long.
		live = points[count-2]
	}
	r.points.add(key, live)
	r.points.add(key, newMarker(max(endMs, live.timeMs+1)))
}

func (r *read) readHistory(ctx context.Context) error {
	// A sample that holds at fromMs is at most its channel's interval older, which StaleAfter includes.
	holdTime := time.Minute
	if len(r.values) > 0 {
		holdTime = 0
	}
	for _, live := range r.values {
		holdTime = max(holdTime, live.StaleAfter.AsDuration())
	}
	request := &apiv1.GetHistoryRequest{
		Streams:  r.patterns,
		From:     convert.Time(r.fromMs - holdTime.Milliseconds()),
		To:       convert.Time(r.toMs + 1),
		PageSize: query.MaxHistoryPageSize,
	}
	lastKeys := map[string]seriesKey{}
	for pointCount := 0; ; {
		page, err := r.source.GetHistory(ctx, request)
		if err != nil {
			return err
		}
		for _, series := range page.Series {
			r.addSeries(series, lastKeys)
			pointCount += len(series.Samples)
		}
		if pointCount > maxPointCount {
			return apierror.New(connect.CodeInvalidArgument,
				"a selector has more than %d samples; select fewer streams or a shorter range", maxPointCount)
		}
		if page.NextPageToken == "" {
			break
		}
		request.PageToken = page.NextPageToken
	}
	// History has no gap in the future, so a last sample would otherwise hold for lookbackDelta.
	for _, key := range lastKeys {
		if last := r.points[key][len(r.points[key])-1]; !math.IsNaN(last.value) {
			r.points.add(key, newMarker(last.timeMs+holdTime.Milliseconds()))
		}
	}
	return nil
}

// addSeries merges samples and gaps. lastKeys holds each stream's latest key, so that a change of
// unit ends the earlier series.
func (r *read) addSeries(series *apiv1.Series, lastKeys map[string]seriesKey) {
	key, gaps := seriesKey{series.Stream, series.Unit}, series.Gaps
	addGaps := func(beforeMs int64) {
		for ; len(gaps) > 0 && gaps[0].From.AsTime().UnixMilli() < beforeMs; gaps = gaps[1:] {
			if last, exists := lastKeys[series.Stream]; exists {
				r.points.add(last, newMarker(gaps[0].From.AsTime().UnixMilli()))
			}
		}
	}
	for _, sample := range series.Samples {
		timeMs := sample.Time.AsTime().UnixMilli()
		addGaps(timeMs)
		if last, exists := lastKeys[series.Stream]; exists && last != key {
			r.points.add(last, newMarker(timeMs))
		}
		lastKeys[series.Stream] = key
		r.points.add(key, newPoint(timeMs, sample))
	}
	addGaps(math.MaxInt64)
}
