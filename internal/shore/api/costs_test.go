package api_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestChannelCostsRankNoiseFirst(t *testing.T) {
	t.Parallel()
	cluster := apitest.New(t)
	device, from := cluster.AddDevice(apitest.Site, "wtg1"), time.UnixMilli(cluster.NowMs())
	random := rand.New(rand.NewPCG(1, 1))
	for range 600 {
		device.Write(apitest.Readings{"speed": random.NormFloat64(), "code": int64(3)})
	}
	ctx, stub := cluster.Nodes[0].NewStub(apitest.ReadToken)
	response, err := stub.GetChannelCosts(ctx,
		&apiv1.GetChannelCostsRequest{Streams: []string{"fenmark/*/*"}, From: timestamppb.New(from)})
	expect.NoError(t, err)
	expect.Equal(t, "the number of channels", len(response.Channels), 2)
	// At ±0.02, unit normal noise has 6.7 bits per sample, and one less at twice that bound.
	speed, code := response.Channels[0], response.Channels[1]
	savedBits := speed.DoublingSaving / speed.Share * speed.BitsPerSecond
	if speed.Channel != "speed" || speed.BitsPerSecond < 65 || speed.BitsPerSecond > 80 || savedBits < 8 ||
		savedBits > 12 || code.DoublingSaving != 0 || response.DeviceCount != 1 {
		t.Errorf("the costs are %v; expected speed at about 70 bit/s, of which doubling saves 10", response)
	}
}

func getCosts(c *apitest.Cluster, fromMs int64) (*apiv1.GetChannelCostsResponse, error) {
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	// Encoding takes seconds of CPU time with -race, so only the server's timeout applies.
	return stub.GetChannelCosts(context.WithoutCancel(ctx), &apiv1.GetChannelCostsRequest{
		Streams: []string{"fenmark/*/*"}, From: timestamppb.New(time.UnixMilli(fromMs)),
	})
}

// In calm weather temperature costs more than speed. In the storm only speed keeps its bound, and costs far more.
func TestChannelCostsShareOneSpan(t *testing.T) {
	t.Parallel()
	for name, storm := range map[string]schema.Parameters{"widened": {Level: 1}, "shed": {Shed: true}} {
		t.Run(name, func(t *testing.T) {
			c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
			devices := []*apitest.Device{c.AddDevice(site, "a"), c.AddDevice(site, "b")}
			random := rand.New(rand.NewPCG(1, 1))
			startMs := c.NowMs()
			const calmRowCount, rowCount = 300, 900
			getTimeMs := func(row int) int64 { return startMs + int64(row)*apitest.Interval.Milliseconds() }
			c.Advance(rowCount * apitest.Interval)
			for row := range rowCount {
				var messages []protocol.Message
				for _, device := range devices {
					values := readings{"speed": 0.05 * random.NormFloat64(), "temperature": random.NormFloat64()}
					if row == calmRowCount {
						device.SetParameters(schema.Low, storm)
					}
					if row >= calmRowCount {
						values["speed"] = 1000 * random.NormFloat64()
					}
					if row >= calmRowCount && storm.Shed {
						delete(values, "temperature")
					}
					messages = append(messages, device.EncodeRow(getTimeMs(row), values)...)
				}
				c.Commit(site, twin.Input{Messages: messages})
			}

			response := expect.Must(getCosts(c, startMs))
			expect.Equal(t, "ranking", fmt.Sprint(response.Channels[0].Channel, " ", response.Channels[1].Channel, " ",
				response.DeviceCount, response.UnmeasuredChannels), "temperature speed 2 [code counter exact power]")
			expect.Equal(t, "start of the span", response.From.AsTime().UnixMilli(), startMs)
			if endMs := response.To.AsTime().UnixMilli(); endMs < getTimeMs(calmRowCount-1) ||
				endMs > getTimeMs(calmRowCount+1) {
				t.Errorf("the span ends at %d, expected the start of the storm at %d", endMs, getTimeMs(calmRowCount))
			}
			response = expect.Must(getCosts(c, getTimeMs(calmRowCount+100)))
			expect.Equal(t, "channels ranked within the storm", len(response.Channels), 0)
		})
	}
}

func TestChannelCostsFollowAChangedDefinition(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	device, startMs, random := c.AddDevice(site, "a"), c.NowMs(), rand.New(rand.NewPCG(1, 1))
	// Normal noise with a deviation of 1000 has log2(4133 / (2 * bound)) bits per sample.
	for index, step := range []struct {
		unit  string
		bound float64
	}{{"kNm", 50}, {"kNm", 100}, {"kNm", 25}, {"Nm", 400}} {
		device.Restart([]schema.Channel{
			{Name: "x", Unit: step.unit, Bound: step.bound, MaxBound: step.bound, Interval: apitest.Interval},
		})
		// The newest definition has the fewest samples.
		for range 800 - 150*index {
			device.Write(readings{"x": 1000 * random.NormFloat64()})
		}
		channels := expect.Must(getCosts(c, startMs)).Channels
		expectedBits := 10 * math.Log2(4133/(2*step.bound))
		if len(channels) != 1 || channels[0].Bound != step.bound || channels[0].Unit != step.unit ||
			math.Abs(channels[0].BitsPerSecond-expectedBits) > 6 {
			t.Errorf("the costs are %v; expected %v at about %.0f bit/s", channels, step, expectedBits)
		}
	}
}

// writeNoise writes rowCount rows of two channels, a millisecond apart, and returns the time of the first.
func writeNoise(c *apitest.Cluster, rowCount int) (startMs int64) {
	channel := schema.Channel{Name: "a", Bound: 0.1, MaxBound: 0.1, Priority: schema.High}
	other := channel
	other.Name = "b"
	device, random := c.AddDevice(site, "noisy", channel, other), rand.New(rand.NewPCG(1, 1))
	startMs = c.NowMs()
	c.Advance(time.Duration(rowCount) * time.Millisecond)
	for row := 0; row < rowCount; {
		rows := schema.RowTable{Width: 2}
		for ; len(rows.Times) < 200; row++ {
			qualities, values := rows.AppendRow(startMs + int64(row))
			for column := range values {
				qualities[column], values[column] = schema.Good, schema.Value(math.Float64bits(random.NormFloat64()))
			}
		}
		c.Commit(site, twin.Input{Messages: []protocol.Message{device.EncodeFrame(schema.High, &rows)}})
	}
	return startMs
}

func TestChannelCostsStateTheSpanThatTheSampleLimitLeaves(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	response := expect.Must(getCosts(c, writeNoise(c, query.MaxCostSampleCount*3/5)))
	sampleCount := 2 * response.To.AsTime().Sub(response.From.AsTime()).Milliseconds()
	if len(response.Channels) != 2 || sampleCount > query.MaxCostSampleCount ||
		sampleCount < query.MaxCostSampleCount/2 {
		t.Errorf("the costs are %v; expected two channels over at most %d samples", response, query.MaxCostSampleCount)
	}
}

// It is not parallel, because it changes GOMAXPROCS and inspects every goroutine.
func TestChannelCostsEncodeOnlyOnAdmittedCores(t *testing.T) {
	// A server gives large requests half of the cores.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	startMs := writeNoise(c, 40_000)
	var requests sync.WaitGroup
	var successCount atomic.Int64
	for range 4 {
		requests.Go(func() {
			// On a slow CPU, the queue for the core outlasts the admission timeout.
			if _, err := getCosts(c, startMs); err == nil {
				successCount.Add(1)
			} else if !strings.Contains(err.Error(), "no slot was free after a wait of") {
				t.Error(err)
			}
		})
	}
	done := make(chan struct{})
	go func() { requests.Wait(); close(done) }()
	for stacks, maxCount := make([]byte, 1<<20), 0; ; {
		startedAt := time.Now()
		maxCount = max(maxCount, bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("cost.(*Table).AddDevice(")))
		select {
		// A stack dump stops the world, and takes longer on a loaded machine. The requests get nine tenths of the time.
		case <-time.After(9 * time.Since(startedAt)):
		case <-done:
			if maxCount > 1 {
				t.Errorf("%d requests encoded at once, expected 1", maxCount)
			}
			if successCount.Load() < 4 {
				_, err := getCosts(c, startMs) // It is refused too if a request has kept the core.
				expect.NoError(t, err)
			}
			return
		}
	}
}
