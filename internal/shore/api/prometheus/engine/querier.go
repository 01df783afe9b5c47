package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/admission"
)

const (
	// maxReadingsPerScan, times a query's concurrent scans, limits the readings that it decodes. A core
	// takes about half of the timeout for them.
	maxReadingsPerScan = 100_000_000
	// maxNamedStreamCount limits the streams that a warning names.
	maxNamedStreamCount = 5
)

// The annotations that name streams.
var (
	errIncomplete = errors.New("readings are pending, lost or expired, and so left out, in")
	errRepeated   = errors.New("only the last of the readings that share a timestamp counts in")
	errOmitted    = fmt.Errorf("%w: an aggregation leaves out the steps without a value of", annotations.PromQLInfo)
)

// querier implements storage.Queryable and storage.Querier for one query.
type querier struct {
	*request
	plans map[*labels.Matcher]plan
	// fail ends the query with an error that arises where the engine expects none.
	fail context.CancelCauseFunc

	// mutex guards the rest.
	mutex        sync.Mutex
	readingCount uint64
	// warnedStreams holds the streams of each warning.
	warnedStreams map[error]map[string]bool
	presences     []*stepPresence
	// circular holds the circular channels that the selectors have read, by period.
	circular map[float64]circularChannels
}

func (q *querier) Querier(int64, int64) (storage.Querier, error) { return q, nil }

func (*querier) Close() error { return nil }

// The engine never lists labels.
func (*querier) LabelValues(
	context.Context, string, *storage.LabelHints, ...*labels.Matcher,
) ([]string, annotations.Annotations, error) {
	return nil, nil, errors.ErrUnsupported
}

func (*querier) LabelNames(
	context.Context, *storage.LabelHints, ...*labels.Matcher,
) ([]string, annotations.Annotations, error) {
	return nil, nil, errors.ErrUnsupported
}

// Select reads nothing until the engine evaluates the selector, so that its limit on samples applies in between.
func (q *querier) Select(
	ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher,
) storage.SeriesSet {
	r := &selectorRead{querier: q, plan: q.plans[matchers[0]]}
	r.grid = r.getGrid(hints)
	if r.grid.count > maxSampleCount {
		// The engine would allocate a subquery's steps before it reads the selector.
		q.fail(fmt.Errorf("a subquery has %d steps, and the limit is %d; lengthen its step",
			r.grid.count, maxSampleCount))
	}
	return &seriesSet{load: func() ([]storage.Series, error) { return r.readSeries(ctx, matchers) }}
}

// selectorRead is the state of one selector.
type selectorRead struct {
	*querier
	plan
	*selection
	grid stepGrid
}

func (r *selectorRead) readSeries(
	ctx context.Context, matchers []*labels.Matcher,
) (series []storage.Series, err error) {
	if r.grid.count == 0 {
		return nil, nil
	}
	r.selection, err = r.selectStreams(ctx, matchers, r.grid.startMs-r.rangeMs, r.grid.getTime(r.grid.count-1))
	if err != nil {
		return nil, err
	}
	r.recordCircularChannels()
	if r.statistic == apiv1.Statistic_STATISTIC_UNSPECIFIED {
		return r.listSampleSeries(ctx)
	}
	for _, metric := range r.metrics {
		metricSeries, err := r.readStepSeries(ctx, metric)
		if err != nil {
			return nil, err
		}
		series = append(series, metricSeries...)
	}
	return series, nil
}

// getScanCount returns how many devices the query decodes at one time.
func (r *request) getScanCount() int { return min(r.callCount, admission.TokenScanCount) }

// chargeDecoding adds to the readings that the query decodes, and fails once they exceed its limit.
func (r *selectorRead) chargeDecoding(readingCount uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readingCount += readingCount
	limit := uint64(r.getScanCount()) * maxReadingsPerScan
	if r.readingCount <= limit {
		return nil
	}
	advice := "or make the start, the step, the range and the offset multiples of 10 minutes, which rollups answer"
	if r.statistic == apiv1.Statistic_STATISTIC_UNSPECIFIED {
		advice = "or a function that rollups answer: " + strings.Join(slices.Sorted(maps.Keys(delegations)), ", ")
	}
	return fmt.Errorf("the query has to decode more than %d million readings; use fewer streams, a shorter time, %s",
		limit/1_000_000, advice)
}

func (q *querier) warnOfStreams(warning error, streams ...string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, stream := range streams {
		if q.warnedStreams[warning] == nil {
			q.warnedStreams[warning] = map[string]bool{}
		}
		q.warnedStreams[warning][stream] = true
	}
}

// addWarnings turns the calls of warnOfStreams into annotations, once the query has been evaluated.
func (q *querier) addWarnings() {
	for _, presence := range q.presences {
		q.warnOfStreams(errOmitted, presence.listOmittedStreams()...)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for warning, streams := range q.warnedStreams {
		names := slices.Sorted(maps.Keys(streams))
		if extraCount := len(names) - maxNamedStreamCount; extraCount > 0 {
			names = append(names[:maxNamedStreamCount], fmt.Sprintf("and %d more streams", extraCount))
		}
		q.annotations.Add(fmt.Errorf("%w %s", warning, strings.Join(names, ", ")))
	}
}

// seriesSet implements storage.SeriesSet.
type seriesSet struct {
	// load is nil once it has set remaining and err.
	load      func() ([]storage.Series, error)
	remaining []storage.Series
	current   storage.Series
	err       error
}

func (s *seriesSet) Next() bool {
	if s.load != nil {
		s.remaining, s.err = s.load()
		s.load = nil
	}
	if len(s.remaining) == 0 {
		return false
	}
	s.current, s.remaining = s.remaining[0], s.remaining[1:]
	return true
}

func (s *seriesSet) At() storage.Series { return s.current }

func (s *seriesSet) Err() error { return s.err }

func (*seriesSet) Warnings() annotations.Annotations { return nil }
