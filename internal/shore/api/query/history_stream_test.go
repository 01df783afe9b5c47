package query_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestHistoryStreamSendsHeartbeatsWhileItsTokenHasNoScanSlot(t *testing.T) {
	c := apitest.New(t)
	timeMs := c.AddDevice(apitest.Site, "wtg1").Write(apitest.Readings{"speed": 1.0})
	replica, _ := c.Nodes[0].GetReplica(apitest.Site)
	site := query.Site{
		Site: live.NewSite(apitest.Site, replica), Admission: admission.New(1, 1<<30),
	}
	ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
	defer cancel()
	busyCtx, _ := site.Admission.StartRequest(ctx, "busy", nil)
	otherCtx, _ := site.Admission.StartRequest(ctx, "other", nil)
	var releaseSlot func()
	for {
		release, err := site.Admission.StreamScans.Acquire(busyCtx, apitest.Site, 1, 0)
		if err != nil {
			break
		}
		releaseSlot = sync.OnceFunc(release)
	}
	target := &selection.Target{Patterns: expect.Must(pattern.ParseList([]string{"fenmark/wtg1/speed"}))}
	request := &apiv1.StreamHistoryRequest{From: timestamppb.New(time.UnixMilli(timeMs))}
	for _, ctx := range []context.Context{otherCtx, busyCtx} {
		sampleCount := 0
		expect.NoError(t, site.StreamHistory(ctx, target, request, func(message *apiv1.StreamHistoryResponse) error {
			expect.Equal(t, "device", message.Device, "wtg1")
			if ctx == busyCtx {
				releaseSlot()
			}
			for _, chunk := range message.Chunks {
				sampleCount += len(chunk.Values)
			}
			return nil
		}))
		expect.Equal(t, "sample count", sampleCount, 1)
	}
}

// hookContext calls onDone whenever an operation prepares to wait for its cancellation.
type hookContext struct {
	context.Context
	onDone func()
}

func (c *hookContext) Done() <-chan struct{} {
	c.onDone()
	return c.Context.Done()
}

// writeLongHistory saves 40,000 samples, which take two messages, and returns the request for them.
func writeLongHistory(t *testing.T) (*apitest.Cluster, *selection.Target, *apiv1.StreamHistoryRequest) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	channels, row := make([]schema.Channel, 200), apitest.Readings{}
	for index := range channels {
		channels[index].Name = fmt.Sprint("c", index)
		row[channels[index].Name] = 1.0
	}
	request := &apiv1.StreamHistoryRequest{From: timestamppb.New(time.UnixMilli(c.NowMs()))}
	device := c.AddDevice(apitest.Site, "wtg1", channels...)
	for range 200 {
		request.To = timestamppb.New(time.UnixMilli(device.Write(row) + 1))
	}
	target := &selection.Target{Patterns: expect.Must(pattern.ParseList([]string{"fenmark/wtg1/*"}))}
	return c, target, request
}

func TestHistoryStreamKeepsItsScanSlotAfterASlowDecode(t *testing.T) {
	c, target, request := writeLongHistory(t)
	replica, _ := c.Nodes[0].GetReplica(apitest.Site)
	// In virtual time, no write reaches the stall timeout.
	synctest.Test(t, func(t *testing.T) {
		site := query.Site{
			Site:      live.NewSite(apitest.Site, replica),
			Admission: admission.New(1, 1<<30),
		}
		slots := admission.NewLimiter("history streams", admission.SlotCounts{Token: 1, Site: 1})
		site.Admission.StreamScans = slots
		ctx, _ := site.Admission.StartRequest(t.Context(), "reader", nil)
		var isDelayed, hasYielded atomic.Bool
		// Once the stream holds the slot, another request queues and the scan takes 3 s.
		slowCtx := &hookContext{Context: ctx, onDone: func() {
			if release, err := slots.Acquire(ctx, apitest.Site, 1, 0); err == nil {
				release()
			} else if !isDelayed.Swap(true) {
				go func() {
					release := expect.Must(slots.Acquire(ctx, apitest.Site, 1, time.Hour))
					hasYielded.Store(true)
					release()
				}()
				time.Sleep(3 * time.Second)
			}
		}}
		sampleCount := 0
		expect.NoError(t, site.StreamHistory(slowCtx, target, request, func(m *apiv1.StreamHistoryResponse) error {
			for _, chunk := range m.Chunks {
				if !hasYielded.Load() {
					sampleCount += len(chunk.Values)
				}
			}
			return nil
		}))
		synctest.Wait()
		expect.Equal(t, "the queued request got the slot", hasYielded.Load(), true)
		if sampleCount < 32_768 {
			t.Errorf("the stream yielded after %d of 40,000 samples, expected at least a full message", sampleCount)
		}
	})
}

func TestHistoryStreamSendsHeartbeatsDuringASlowSpanUntilItCountsAsHung(t *testing.T) {
	c, target, request := writeLongHistory(t)
	replica, _ := c.Nodes[0].GetReplica(apitest.Site)
	for delay, isHung := range map[time.Duration]bool{
		4 * failover.QueryTimeout: false, 2 * admission.RequestTimeout: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			site := query.Site{Site: live.NewSite(apitest.Site, replica), Admission: admission.New(1, 1<<30)}
			slots := admission.NewLimiter("history streams", admission.SlotCounts{Token: 1, Site: 1})
			site.Admission.StreamScans = slots
			ctx, _ := site.Admission.StartRequest(t.Context(), "reader", nil)
			var isDelayed atomic.Bool
			slowCtx := &hookContext{Context: ctx, onDone: func() {
				if release, err := slots.Acquire(ctx, apitest.Site, 1, 0); err == nil {
					release()
				} else if !isDelayed.Swap(true) {
					time.Sleep(delay)
				}
			}}
			receivedAt, maxSilence := time.Now(), time.Duration(0)
			expect.NoError(t, site.StreamHistory(slowCtx, target, request, func(*apiv1.StreamHistoryResponse) error {
				receivedAt, maxSilence = time.Now(), max(maxSilence, time.Since(receivedAt))
				return nil
			}))
			expect.Equal(t, fmt.Sprint("a timeout in a span of ", delay), maxSilence >= failover.QueryTimeout, isHung)
		})
	}
}

func TestHistoryStreamYieldsItsTokensSecondSlotToATokenWithoutOne(t *testing.T) {
	c, target, request := writeLongHistory(t)
	replica, _ := c.Nodes[0].GetReplica(apitest.Site)
	synctest.Test(t, func(t *testing.T) {
		site := query.Site{
			Site:      live.NewSite(apitest.Site, replica),
			Admission: admission.New(1, 1<<30),
		}
		slots := admission.NewLimiter("history streams", admission.SlotCounts{Token: 2, Site: 3})
		site.Admission.StreamScans = slots
		acquireSlot := func(token string) (release func()) {
			ctx, _ := site.Admission.StartRequest(t.Context(), token, nil)
			return expect.Must(slots.Acquire(ctx, apitest.Site, 1, time.Hour))
		}
		defer acquireSlot("first")()
		defer acquireSlot("second")()
		// The third token queues during the stream's first message, and counts the samples up to its turn.
		var sampleCount atomic.Int64
		earlierCount := make(chan int64, 1)
		queueThirdToken := sync.OnceFunc(func() {
			go func() {
				defer acquireSlot("third")()
				time.Sleep(time.Second)
				earlierCount <- sampleCount.Load()
			}()
			synctest.Wait()
		})
		ctx, _ := site.Admission.StartRequest(t.Context(), "first", nil)
		expect.NoError(t, site.StreamHistory(ctx, target, request, func(m *apiv1.StreamHistoryResponse) error {
			for _, chunk := range m.Chunks {
				sampleCount.Add(int64(len(chunk.Values)))
				queueThirdToken()
			}
			return nil
		}))
		expect.Equal(t, "sample count", sampleCount.Load(), 40_000)
		if <-earlierCount == 40_000 {
			t.Error("the third token waited for the whole stream")
		}
	})
}
