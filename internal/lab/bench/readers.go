package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/check"
)

const (
	// readsPerWorker is the rate of one sequential point reader, per second.
	// remoteReadsPerWorker replaces it for a deployment or across zones, where a read can take tens of milliseconds.
	readsPerWorker, remoteReadsPerWorker = 125, 10
	// plainReadInterval paces the plain HTTP clients of all sites together.
	plainReadInterval = 20 * time.Millisecond
	// crossSiteReadPeriod is prime, so that the reads that span sites visit every node.
	crossSiteReadPeriod = 17
	// readTimeout moves a reader past a paused replica.
	readTimeout         = 500 * time.Millisecond
	maxPointClientCount = 20
	// clientReadTimeout replaces it for the Go client, which fails over by itself.
	clientReadTimeout = 5 * time.Second
)

// getValuesFunc reads patterns from the replica with the given index.
type getValuesFunc func(ctx context.Context, replica int, patterns ...string) ([]*apiv1.Value, error)

func (r *run) getValues(ctx context.Context, replica int, patterns ...string) ([]*apiv1.Value, error) {
	response, err := r.site.Readers[replica].GetValues(ctx, &apiv1.GetValuesRequest{Streams: patterns})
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
	url := r.site.ReaderURLs[replica] + twinsyncv1connect.TwinServiceGetValuesProcedure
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
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, fmt.Errorf("%s: read the body: %w", response.Status, err)
	} else if response.StatusCode != http.StatusOK {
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
	timeout      time.Duration
	requestCount int
}

// readOnce checks the reply. A replica that gives none is not an error.
func (p *pointReader) readOnce(ctx context.Context, pattern string) error {
	p.epochMutex.RLock()
	defer p.epochMutex.RUnlock()
	requestCtx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	p.requestCount++
	start := time.Now()
	replica := p.requestCount % len(p.site.Replicas)
	values, err := p.read(requestCtx, replica, pattern)
	if ctx.Err() == nil {
		p.latency.recordAt(p.site.TwinNames[replica], start, err)
	}
	return p.checkValues(p.client, values, start)
}

// checkValues checks the reply to a request that began at start.
func (r *run) checkValues(client *check.Client, values []*apiv1.Value, start time.Time) error {
	if err := r.truth.catchUp(time.Now()); err != nil {
		return err
	}
	for _, value := range values {
		stream, isKnown := r.table.findStream(value.GetStream())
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

func (b *benchmark) getPointReadRate() float64 {
	return cmp.Or(b.options.PointReadsPerS, b.cluster.Fleet.Scenario.Readers.PointReadsPerS)
}

// createPointClients makes the point readers of a fleet, and those across zones, use the Go client. The sites share a
// few clients, because each client lists all sites periodically.
func (b *benchmark) createPointClients(ctx context.Context) error {
	if b.cluster.Fleet.IsSingleSite && b.cluster.Fleet.Scenario.ZoneRoundTripMs == 0 {
		return nil
	}
	partCount := max(b.options.Workload.Part.Count, 1)
	for index := range min(len(b.runs), (maxPointClientCount+partCount-1)/partCount) {
		connection, err := b.newClient(b.cluster.ReaderURLs, index)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, connection.Close)
		b.pointClients = append(b.pointClients, connection)
	}
	return nil
}

// startPointReaders starts enough sequential readers for the site's share of the point reads.
func (r *run) startPointReaders(ctx context.Context, group *errgroup.Group) {
	rate := r.readShare * r.getPointReadRate()
	workerCount := math.Ceil(rate / readsPerWorker)
	if r.options.Deployment != "" || r.cluster.Fleet.Scenario.ZoneRoundTripMs > 0 {
		workerCount = math.Ceil(rate / remoteReadsPerWorker)
	}
	interval := time.Duration(min(workerCount/rate*float64(time.Second), float64(r.duration+time.Hour)))
	for index := range int(workerCount) {
		reader := &pointReader{
			r, r.checker.AddReader(fmt.Sprint("point reader ", index)), r.getValues, r.pointLatency, readTimeout, index,
		}
		if len(r.pointClients) > 0 {
			connection := r.pointClients[r.siteIndex%len(r.pointClients)]
			reader.read, reader.timeout = readThroughClient(connection), clientReadTimeout
		}
		group.Go(func() error { return reader.readPoints(ctx, uint64(index), interval) })
	}
}

func readThroughClient(connection *client.Client) getValuesFunc {
	return func(ctx context.Context, _ int, patterns ...string) (converted []*apiv1.Value, _ error) {
		values, err := connection.GetValues(ctx, patterns...)
		for index := range values {
			converted = append(converted, values[index].GetProto())
		}
		return converted, err
	}
}

// readPoints reads single streams with skewed popularity.
func (p *pointReader) readPoints(ctx context.Context, workerIndex uint64, interval time.Duration) error {
	random := rand.New(rand.NewPCG(p.site.Options.Seed, workerIndex))
	time.Sleep(time.Duration(random.Int64N(int64(min(interval, readTimeout)))))
	return repeatUntilDone(ctx, interval, func() error {
		return p.readOnce(ctx, p.table.getName(p.table.getStreamAt(p.popularity.drawIndex(random))))
	})
}

// runPlainReader reads one device from each replica in turn, twice around, and then the next
// device. Consecutive replies for one stream are what exposes a replica that lags. With
// ReadsAnyNode some patterns span all sites, and the reader checks its own site's part.
func (r *run) runPlainReader(ctx context.Context) error {
	reader := &pointReader{
		r, r.checker.AddReader("plain HTTP client"), r.getValuesAsJSON, r.plainLatency, readTimeout, 0,
	}
	if !r.waitForTurn(ctx, plainReadInterval) {
		return nil
	}
	return repeatUntilDone(ctx, time.Duration(len(r.runs))*plainReadInterval, func() error {
		device := r.table.devices[reader.requestCount/(2*len(r.site.Replicas))%len(r.table.devices)]
		if r.options.ReadsAnyNode && reader.requestCount%crossSiteReadPeriod == 0 {
			return reader.readOnce(ctx, "*/"+device.Name+"/*")
		}
		return reader.readOnce(ctx, r.table.formatStream(device.Name, "*"))
	})
}
