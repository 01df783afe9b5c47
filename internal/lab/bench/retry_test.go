package bench

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestInternalErrorIsNotRetried(t *testing.T) {
	replies := []error{
		connect.NewWireError(connect.CodeUnavailable, errors.New("no leader")),
		connect.NewWireError(connect.CodeInternal, errors.New("bad checksum")), nil,
	}
	requestCount := 0
	err := retryWhileUnavailable(t.Context(), func() error {
		requestCount++
		return replies[requestCount-1]
	})
	expect.Equal(t, "the error", err, replies[1])
	expect.Equal(t, "isServerDefect", []bool{isServerDefect(replies[0]), isServerDefect(err)}, []bool{false, true})
}

func TestInternalErrorOfAReadUnderLoadFailsTheRun(t *testing.T) {
	result, recorder := Result{Requests: map[string]Latency{}}, newLatencyRecorder()
	recorder.record(time.Now(), connect.NewWireError(connect.CodeUnavailable, errors.New("no leader")))
	result.addRequests("point_read", recorder)
	expect.NoError(t, result.Err())
	recorder.record(time.Now(), connect.NewWireError(connect.CodeInternal, errors.New("bad checksum")))
	result.addRequests("point_read", recorder)
	expect.Equal(t, "failures", result.Failures, []string{"a point_read request failed: internal: bad checksum"})
}

func TestDivergenceNeedsACorruptedDevice(t *testing.T) {
	first, last := &apiv1.Counters{Divergences: 3}, &apiv1.Counters{Divergences: 4}
	for target, isExplained := range map[string]bool{"device:a": true, workload.TargetActiveReplica: false} {
		records := []localcluster.EventRecord{{Event: workload.Event{Action: workload.ActionDiverge, Target: target}}}
		err := checkDivergences(first, last, records, []workload.Device{{Name: "a"}})
		expect.Equal(t, "whether a fault of "+target+" explains it", err == nil, isExplained)
	}
}
