package bench

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency describes one kind of request. Percentiles cover the answered ones.
type Latency struct {
	Answered int64 `json:"answered"`
	// Failed counts requests to a replica that was down, paused or without a quorum.
	Failed int64   `json:"failed"`
	MsP50  float64 `json:"ms_p50"`
	MsP99  float64 `json:"ms_p99"`
	MsMax  float64 `json:"ms_max"`
	// UnansweredMsMax is the longest time in which every such request failed.
	UnansweredMsMax int64 `json:"unanswered_ms_max"`
	// FailureCauses counts the failed requests by their error's text, with N for each number.
	FailureCauses map[string]int64 `json:"failure_causes,omitempty"`
}

// maxCauseCount bounds Latency.FailureCauses. Later causes count as "other".
const maxCauseCount = 32

var numberPattern = regexp.MustCompile(`[0-9][0-9.:]*`)

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex        sync.Mutex
	microseconds *hdrhistogram.Histogram
	// bySecond is microseconds, less precisely, by the Unix second in which the request began.
	bySecond    map[int64]*hdrhistogram.Histogram
	failedCount int64
	causeCounts map[string]int64
	outage      outage
	twinOutages map[string]outage
	// defect is the first error for which isServerDefect holds.
	defect error
}

func newLatencyRecorder() *latencyRecorder {
	return &latencyRecorder{
		microseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 3), twinOutages: map[string]outage{},
		causeCounts: map[string]int64{}, bySecond: map[int64]*hdrhistogram.Histogram{},
	}
}

func newCoarseHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Hour.Microseconds(), 2)
}

func (l *latencyRecorder) record(start time.Time, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if elapsed := time.Since(start).Microseconds(); err != nil || l.microseconds.RecordValue(elapsed) != nil {
		l.failedCount++
	} else {
		if l.bySecond[start.Unix()] == nil {
			l.bySecond[start.Unix()] = newCoarseHistogram()
		}
		_ = l.bySecond[start.Unix()].RecordValue(elapsed) // Its range is that of microseconds.
	}
	if err != nil {
		cause := numberPattern.ReplaceAllString(err.Error(), "N")
		if l.causeCounts[cause] == 0 && len(l.causeCounts) >= maxCauseCount {
			cause = "other"
		}
		l.causeCounts[cause]++
	}
	l.outage.record(start, err)
	if l.defect == nil && isServerDefect(err) {
		l.defect = err
	}
}

func (l *latencyRecorder) summarize() Latency {
	getMs := func(percent float64) float64 { return float64(l.microseconds.ValueAtQuantile(percent)) / 1000 }
	return Latency{
		l.microseconds.TotalCount(), l.failedCount, getMs(50), getMs(99), getMs(100), l.outage.longest.Milliseconds(),
		maps.Clone(l.causeCounts),
	}
}

// getPercentilesMs describes the answered requests that began in the seconds of from, inclusive, to to, exclusive.
func (l *latencyRecorder) getPercentilesMs(from, to time.Time) (p50, p99 float64) {
	merged := newCoarseHistogram()
	for second := from.Unix(); second < to.Unix(); second++ {
		if histogram := l.bySecond[second]; histogram != nil {
			merged.Merge(histogram)
		}
	}
	return float64(merged.ValueAtQuantile(50)) / 1000, float64(merged.ValueAtQuantile(99)) / 1000
}

// addRequests adds the summary of recorder under name, and its defect as a failure.
func (r *Result) addRequests(name string, recorder *latencyRecorder) {
	r.Requests[name] = recorder.summarize()
	if recorder.defect != nil {
		r.Failures = append(r.Failures, fmt.Sprintf("a %s request failed: %v", name, recorder.defect))
	}
}

func (l *latencyRecorder) countRequests() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.microseconds.TotalCount() + l.failedCount
}

// outage measures how long requests keep failing.
type outage struct {
	// firstFailure is zero after an answered request.
	firstFailure time.Time
	longest      time.Duration
}

// record counts from the start of the first of consecutive failed requests until the end of the last.
func (o *outage) record(start time.Time, err error) {
	if err == nil {
		o.firstFailure = time.Time{}
		return
	}
	o.firstFailure = cmp.Or(o.firstFailure, start)
	o.longest = max(o.longest, time.Since(o.firstFailure))
}

// recordAt is record for a request to the named twin.
func (l *latencyRecorder) recordAt(twinName string, start time.Time, err error) {
	l.record(start, err)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	twinOutage := l.twinOutages[twinName]
	twinOutage.record(start, err)
	l.twinOutages[twinName] = twinOutage
}

func (l *latencyRecorder) getUnansweredMs(twinName string) int64 {
	return l.twinOutages[twinName].longest.Milliseconds()
}
