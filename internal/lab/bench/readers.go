package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/lab/check"
)

const (
	// readsPerWorker is the rate of one sequential point reader, per second.
	// remoteReadsPerWorker replaces it for a deployment, where a read can take tens of milliseconds.
	readsPerWorker, remoteReadsPerWorker = 125, 10
	// plainReadInterval paces the plain HTTP client.
	plainReadInterval = 20 * time.Millisecond
	// crossSiteReadPeriod is prime, so that the reads that span sites visit every node.
	crossSiteReadPeriod = 17
	// readTimeout moves a reader past a paused replica.
	readTimeout = 500 * time.Millisecond
)

// Latency describes one kind of request. Percentiles cover the answered ones.
type Latency struct {
	Answered int64 `json:"answered"`
	// Failed counts requests to a replica that was down, paused or without a quorum.
	Failed int64   `json:"failed"`
	MsP50  float64 `json:"ms_p50"`
	MsP99  float64 `json:"ms_p99"`
	MsMax  float64 `json:"ms_max"`
}

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex        sync.Mutex
	microseconds *hdrhistogram.Histogram
	failedCount  int64
	// defect is the first error for which isServerDefect holds.
	defect error
}

func newLatencyRecorder() *latencyRecorder {
	return &latencyRecorder{microseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
}

func (l *latencyRecorder) record(start time.Time, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil || l.microseconds.RecordValue(time.Since(start).Microseconds()) != nil {
		l.failedCount++
	}
	if l.defect == nil && isServerDefect(err) {
		l.defect = err
	}
}

func (l *latencyRecorder) summarize() Latency {
	getMs := func(percent float64) float64 { return float64(l.microseconds.ValueAtQuantile(percent)) / 1000 }
	return Latency{l.microseconds.TotalCount(), l.failedCount, getMs(50), getMs(99), getMs(100)}
}

// addRequests adds the summary of recorder under name, and its defect as a failure.
func (r *Result) addRequests(name string, recorder *latencyRecorder) {
	r.Requests[name] = recorder.summarize()
	if recorder.defect != nil {
		r.Failures = append(r.Failures, fmt.Sprintf("a %s request failed: %v", name, recorder.defect))
	}
}

// getValuesFunc reads patterns from the replica with the given index.
type getValuesFunc func(ctx context.Context, replica int, patterns ...string) ([]*apiv1.Value, error)

func (r *run) getValues(ctx context.Context, replica int, patterns ...string) ([]*apiv1.Value, error) {
	response, err := r.cluster.Readers[replica].GetValues(ctx, &apiv1.GetValuesRequest{Streams: patterns})
	if err != nil {
		return nil, err
	}
	return response.GetValues(), nil
}

// getValuesAsJSON does what curl does, so values are checked as they parse from JSON.
func (r *run) getValuesAsJSON(ctx context.Context, replica int, patterns ...string) ([]*apiv1.Value, error) {
	body, err := protojson.Marshal(&apiv1.GetValuesRequest{Streams: patterns})
	if err != nil {
		return nil, err
	}
	url := r.cluster.ReaderURLs[replica] + twinsyncv1connect.TwinServiceGetValuesProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept-Encoding", "identity")
	response, err := r.cluster.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	var reply apiv1.GetValuesResponse
	err = protojson.Unmarshal(body, &reply)
	return reply.GetValues(), err
}

// pointReader is one sequential client. It keeps no state that could hide a regression, and
// sends each request to the next replica.
type pointReader struct {
	*run
	client       *check.Client
	read         getValuesFunc
	latency      *latencyRecorder
	requestCount int
}

// readOnce checks the reply. A replica that gives none is not an error.
func (p *pointReader) readOnce(ctx context.Context, pattern string) error {
	p.epochMutex.RLock()
	defer p.epochMutex.RUnlock()
	requestCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	p.requestCount++
	start := time.Now()
	values, err := p.read(requestCtx, p.requestCount%len(p.cluster.Replicas), pattern)
	if ctx.Err() == nil {
		p.latency.record(start, err)
	}
	return p.checkValues(p.client, values, start)
}

// checkValues checks the reply to a request that began at start.
func (r *run) checkValues(client *check.Client, values []*apiv1.Value, start time.Time) error {
	if err := r.truth.catchUp(time.Now()); err != nil {
		return err
	}
	for _, value := range values {
		stream, isKnown := r.table.streams[value.GetStream()]
		sample, err := parseValue(r.table.getChannel(stream), value)
		if !isKnown || r.isFromEarlierRun(sample.AsOfMs) {
			continue
		}
		if err != nil {
			return err
		}
		client.ObserveValue(stream, sample)
		client.CheckAge(stream, value.GetAge().AsDuration().Milliseconds(), value.GetStale(), start.UnixMilli())
	}
	return nil
}

// repeatUntilDone calls action every interval. A call that overruns skips the ticks that it missed.
func repeatUntilDone(ctx context.Context, interval time.Duration, action func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := action(); err != nil {
				return err
			}
		}
	}
}

// runPointReader reads single streams with skewed popularity.
func (r *run) runPointReader(
	ctx context.Context, workerIndex int, interval time.Duration, popularity *zipfTable,
) error {
	reader := &pointReader{
		r, r.checker.AddReader(fmt.Sprint("point reader ", workerIndex)), r.getValues, r.pointLatency, workerIndex,
	}
	random := rand.New(rand.NewPCG(r.options.Workload.Seed, uint64(workerIndex)))
	time.Sleep(time.Duration(random.Int64N(int64(min(interval, readTimeout)))))
	return repeatUntilDone(ctx, interval, func() error {
		return reader.readOnce(ctx, r.table.names[popularity.drawIndex(random)])
	})
}

// runPlainReader reads one device from each replica in turn, twice around, and then the next
// device. Consecutive replies for one stream are what exposes a replica that lags. With
// ReadsAnyNode some patterns span all sites, and the reader checks its own site's part.
func (r *run) runPlainReader(ctx context.Context) error {
	reader := &pointReader{r, r.checker.AddReader("plain HTTP client"), r.getValuesAsJSON, r.plainLatency, 0}
	return repeatUntilDone(ctx, plainReadInterval, func() error {
		device := r.table.devices[reader.requestCount/(2*len(r.cluster.Replicas))%len(r.table.devices)]
		if r.options.ReadsAnyNode && reader.requestCount%crossSiteReadPeriod == 0 {
			return reader.readOnce(ctx, "*/"+device.Name+"/*")
		}
		return reader.readOnce(ctx, r.table.formatStream(device.Name, "*"))
	})
}
