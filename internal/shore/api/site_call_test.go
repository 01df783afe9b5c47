package api

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// remoteBackend has one site, which another node hosts.
type remoteBackend struct{ Backend }

func (remoteBackend) ListSites() []Placement {
	return []Placement{{Site: "holm", URLs: []string{"http://127.0.0.1:1"}}}
}

func (remoteBackend) GetReplica(string) (Replica, bool) { return nil, false }

func TestScansHaveTheDeadlineOfARequest(t *testing.T) {
	ctx, start := context.WithValue(t.Context(), callerKey{}, &caller{}), time.Now()
	deadline, err := siteCall[int, time.Time]{
		kind: historyCall,
		method: func(_ failover.Stub, ctx context.Context, _ *int) (*time.Time, error) {
			deadline, _ := ctx.Deadline()
			return &deadline, nil
		},
	}.run(ctx, New(Options{Backend: remoteBackend{}}), &selection.Target{Site: "holm"})
	expect.NoError(t, err)
	if deadline.Sub(start) < 55*time.Second || time.Until(*deadline) > time.Minute {
		t.Errorf("timeout is %v, expected almost 1 minute", deadline.Sub(start))
	}
}

func TestSiteTimeoutThatThePeerReportsFirstMakesOnlyItsSiteUnavailable(t *testing.T) {
	ctx := context.WithValue(t.Context(), callerKey{}, &caller{})
	_, err := siteCall[int, int]{
		kind: statusCall, siteTimeout: 40 * time.Millisecond,
		method: func(failover.Stub, context.Context, *int) (*int, error) {
			return nil, connect.NewWireError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
		},
	}.runAmongSites(ctx, New(Options{Backend: remoteBackend{}}), &selection.Target{Site: "holm", HasOtherSites: true})
	expect.Equal(t, "code", connect.CodeOf(err), connect.CodeUnavailable)
}
