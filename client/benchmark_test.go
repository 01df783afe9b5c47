package client_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// These benchmarks measure a running demo with 600 turbines; docs/performance.md has the commands.
var demoDirectory = flag.String("demo", "", "data directory of the running demo that the benchmarks read")

const everything = site + "/*/*"

type demo struct {
	*runfile.Run
	b *testing.B
}

func findDemo(b *testing.B) demo {
	if *demoDirectory == "" {
		b.Skip("needs -demo DIR")
	}
	run, err := runfile.Read(*demoDirectory)
	expect.NoError(b, err)
	return demo{run, b}
}

// newClient spreads clients over the replicas by index.
func (d demo) newClient(index int) *client.Client {
	first := index % len(d.API)
	result, err := client.New(client.Options{URLs: slices.Concat(d.API[first:], d.API[:first]), Token: d.Token})
	expect.NoError(d.b, err)
	d.b.Cleanup(result.Close)
	return result
}

// readCores returns a function that gives the mean cores used since the call, by all twins and
// by this process.
func (d demo) readCores() func() (twins, self float64) {
	readSeconds := func(pid int) float64 {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		expect.NoError(d.b, err)
		var userTicks, systemTicks float64
		_, err = fmt.Sscan(strings.Join(strings.Fields(string(text))[13:15], " "), &userTicks, &systemTicks)
		expect.NoError(d.b, err)
		return (userTicks + systemTicks) / 100
	}
	read := func() (twins, self float64) {
		for _, process := range d.Processes {
			if process.Role == "twin" {
				twins += readSeconds(process.PID)
			}
		}
		return twins, readSeconds(os.Getpid())
	}
	start := time.Now()
	startTwins, startSelf := read()
	return func() (float64, float64) {
		twins, self := read()
		return (twins - startTwins) / time.Since(start).Seconds(), (self - startSelf) / time.Since(start).Seconds()
	}
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99} {
		b.ReportMetric(latencies[int(share*float64(len(latencies)))].Seconds()*1000, name)
	}
}

// startLoad runs count workers until the benchmark ends.
func startLoad(b *testing.B, count int, work func(ctx context.Context, index int) error) {
	var group sync.WaitGroup
	ctx := b.Context()
	for index := range count {
		group.Go(func() {
			if err := work(ctx, index); ctx.Err() == nil {
				b.Error(err)
			}
		})
	}
	b.Cleanup(group.Wait)
}

// startDashboards polls what 20 dashboards show.
func (d demo) startDashboards() {
	startLoad(d.b, 20, func(ctx context.Context, index int) error {
		reader := d.newClient(index)
		time.Sleep(rand.N(time.Second))
		for ticks := time.Tick(time.Second); ; <-ticks {
			_, overviewErr := reader.GetOverview(ctx, site)
			_, statusErr := reader.GetStatus(ctx, site)
			_, aggregateErr := reader.GetAggregate(ctx, site+"/*/active_power")
			_, valuesErr := reader.GetValues(ctx, fmt.Sprintf("%s/wtg%04d/*", site, index+1))
			if err := cmp.Or(overviewErr, statusErr, aggregateErr, valuesErr); err != nil {
				return err
			}
		}
	})
}

func BenchmarkSubscribers(b *testing.B) {
	selectDevices := func(index int) (patterns []string) {
		for offset := range 25 {
			patterns = append(patterns, fmt.Sprintf("%s/wtg%04d/*", site, (index*3+offset)%600+1))
		}
		return patterns
	}
	for _, test := range []struct {
		name        string
		count       int
		getPatterns func(index int) []string
	}{
		{"none", 0, nil}, {"20x48000", 20, func(int) []string { return []string{everything} }},
		{"200x2000", 200, selectDevices},
	} {
		b.Run(test.name, func(b *testing.B) {
			d := findDemo(b)
			var sampleCount atomic.Int64
			startLoad(b, test.count, func(ctx context.Context, index int) error {
				return d.newClient(index).NewSubscription(test.getPatterns(index)...).Run(ctx,
					func(update *client.Update) error {
						count := 0
						for row := range update.Rows {
							count += update.Rows[row].Len()
						}
						sampleCount.Add(int64(count))
						return update.Unavailable
					})
			})
			time.Sleep(time.Second)
			getCores, startCount := d.readCores(), sampleCount.Load()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			twins, self := getCores()
			b.ReportMetric(twins, "twin-cores")
			b.ReportMetric(self, "client-cores")
			b.ReportMetric(float64(sampleCount.Load()-startCount)/b.Elapsed().Seconds(), "samples/s")
		})
	}
}

// BenchmarkPointReads sends Zipf-distributed reads on a fixed schedule, and measures each from
// the time at which it was due.
func BenchmarkPointReads(b *testing.B) {
	for _, rate := range []int{2000, 20_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			d := findDemo(b)
			d.startDashboards()
			readers := []*client.Client{d.newClient(0), d.newClient(1), d.newClient(2)}
			values, err := readers[0].GetValues(b.Context(), everything)
			expect.NoError(b, err)
			zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(len(values)-1))
			var latencies []time.Duration
			var mutex sync.Mutex
			var group sync.WaitGroup
			slots := make(chan struct{}, 256)
			getCores := d.readCores()
			start := time.Now()
			for index := 0; b.Loop(); index++ {
				due := start.Add(time.Duration(index) * time.Second / time.Duration(rate))
				stream := values[zipf.Uint64()].Stream
				if delay := time.Until(due); delay > 0 {
					time.Sleep(delay)
				}
				slots <- struct{}{}
				group.Go(func() {
					defer func() { <-slots }()
					if _, err := readers[index%len(readers)].GetValues(b.Context(), stream); err != nil {
						b.Error(err)
					}
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(due))
				})
			}
			group.Wait()
			twins, _ := getCores()
			b.ReportMetric(twins, "twin-cores")
			reportLatencies(b, latencies)
		})
	}
}

func (d demo) postJSON(index int, method, body string) error {
	request, err := http.NewRequest(http.MethodPost, d.API[index%len(d.API)]+"/twinsync.v1.TwinService/"+method,
		strings.NewReader(body))
	expect.NoError(d.b, err)
	request.Header.Set("Authorization", "Bearer "+d.Token)
	response, err := http.DefaultClient.Do(request)
	expect.NoError(d.b, err)
	_, err = io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	return errors.Join(err, response.Body.Close())
}

func BenchmarkQueries(b *testing.B) {
	d := findDemo(b)
	d.startDashboards()
	ctx := b.Context()
	reader := d.newClient(0)
	hourAgo := time.Now().Add(-time.Hour)
	for _, test := range []struct {
		name string
		run  func() error
	}{
		{"all-values", func() error { _, err := reader.GetValues(ctx, everything); return err }},
		{"all-values-json", func() error { return d.postJSON(0, "GetValues", `{"streams": ["`+everything+`"]}`) }},
		{"overview", func() error { _, err := reader.GetOverview(ctx, site); return err }},
		{"last-hour", func() error {
			return reader.ReadHistory(ctx, client.Query{
				Patterns: []string{site + "/wtg0001/rotor_speed"}, From: hourAgo,
			}, func(*client.Series) error { return nil })
		}},
		{"last-hour-json", func() error {
			return d.postJSON(0, "GetHistory",
				`{"streams": ["fenmark/wtg0001/rotor_speed"], "from": "`+hourAgo.Format(time.RFC3339)+`"}`)
		}},
		{"day-of-windows", func() error {
			_, err := reader.GetWindows(ctx, client.Query{
				Patterns: []string{site + "/*/rotor_speed"}, From: time.Now().Add(-24 * time.Hour),
			}, 10*time.Minute)
			return err
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				start := time.Now()
				expect.NoError(b, test.run())
				latencies = append(latencies, time.Since(start))
			}
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkConditionEvents measures from the leader's creation of a log entry, which precedes its
// replication and commit, to an event's arrival.
func BenchmarkConditionEvents(b *testing.B) {
	d := findDemo(b)
	d.startDashboards()
	ctx := failover.WithHeader(b.Context(), http.Header{"Authorization": {"Bearer " + d.Token}})
	stream, err := twinsyncv1connect.NewTwinServiceClient(failover.NewTransport(nil), d.API[1]).
		WatchCondition(ctx, &apiv1.WatchConditionRequest{Condition: site + "/*/wind_speed_vertical > 0.1"})
	expect.NoError(b, err)
	var latencies []time.Duration
	for b.Loop() {
		for stream.Receive() && (stream.Msg().Progress.Snapshot || len(stream.Msg().Events) == 0) {
			continue
		}
		expect.NoError(b, stream.Err())
		latencies = append(latencies, time.Since(time.UnixMilli(stream.Msg().Progress.EntryTimeMs)))
	}
	reportLatencies(b, latencies)
}

// startHeavyQueries keeps six clients per replica busy with whole-site exports, windows that
// need decoding, and history pages. It returns the count of exported samples.
func (d demo) startHeavyQueries() *atomic.Int64 {
	var sampleCount atomic.Int64
	startLoad(d.b, 6*len(d.API), func(ctx context.Context, index int) (err error) {
		reader := d.newClient(index)
		query := client.Query{Patterns: []string{everything}, From: time.Now().Add(-time.Hour)}
		for err == nil && ctx.Err() == nil {
			switch index / len(d.API) % 3 {
			case 0:
				err = reader.ReadHistory(ctx, query, func(series *client.Series) error {
					sampleCount.Add(int64(len(series.Samples)))
					return nil
				})
			case 1:
				_, err = reader.GetWindows(ctx, client.Query{
					Patterns: []string{site + "/*/wind_speed_vertical"}, From: query.From,
				}, time.Minute)
			default:
				err = d.postJSON(index, "GetHistory",
					`{"streams": ["`+everything+`"], "from": "`+query.From.Format(time.RFC3339)+`"}`)
			}
		}
		return err
	})
	return &sampleCount
}

// BenchmarkHighLag measures from a high row's timestamp to its arrival at a subscriber.
func BenchmarkHighLag(b *testing.B) {
	for _, name := range []string{"idle", "heavy-queries"} {
		b.Run(name, func(b *testing.B) {
			d, exportedCount := findDemo(b), &atomic.Int64{}
			if name != "idle" {
				exportedCount = d.startHeavyQueries()
			}
			ctx, cancel := context.WithCancel(b.Context())
			var lags []time.Duration
			var group sync.WaitGroup
			group.Go(func() {
				err := d.newClient(0).NewSubscription(site+"/*/rotor_speed").Run(ctx,
					func(update *client.Update) error {
						for index := 0; index < len(update.Rows) && !update.Snapshot; index++ {
							lags = append(lags, time.Since(time.UnixMilli(update.Rows[index].AsOfMs)))
						}
						return update.Unavailable
					})
				if ctx.Err() == nil {
					b.Error(err)
				}
			})
			getCores := d.readCores()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			cancel()
			group.Wait()
			twins, _ := getCores()
			b.ReportMetric(twins, "twin-cores")
			b.ReportMetric(float64(exportedCount.Load())/b.Elapsed().Seconds(), "exported-samples/s")
			reportLatencies(b, lags)
		})
	}
}
