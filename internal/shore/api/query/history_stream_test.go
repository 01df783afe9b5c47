package query_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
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
		Site: live.NewSite(apitest.Site, replica, schema.DefaultLagLimits(), nil), Admission: admission.New(1, 1<<30),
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
