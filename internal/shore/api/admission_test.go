package api

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stubBackend hosts the sites a and b, and frozen, whose barriers never finish.
type stubBackend struct{}

type stubReplica struct {
	live.Replica
	isFrozen bool
}

func (stubBackend) ListUnreadyRemovedSites() []*apiv1.SiteError { return nil }

func (stubBackend) ListSites() []Placement {
	return []Placement{{Site: "a"}, {Site: "b"}, {Site: "frozen"}}
}

func (stubBackend) GetReplica(site string) (live.Replica, bool) {
	return stubReplica{isFrozen: site == "frozen"}, true
}

func (stubReplica) GetTwin() *twin.Site { return nil }

func (stubReplica) BeginRead() func(context.Context) error {
	return func(context.Context) error { return nil }
}

func (r stubReplica) Barrier(ctx context.Context) error {
	if r.isFrozen {
		<-ctx.Done()
	}
	return ctx.Err()
}

const answerDuration = time.Millisecond

// read is a call by token for streamCount streams of site.
type read struct {
	token, site string
	streamCount int
	kind        callKind
}

// measureWait returns how long a call waited before its answer began.
func measureWait(s *Server, r read) (time.Duration, error) {
	ctx, request := s.admission.StartRequest(context.Background(), r.token, nil)
	defer request.Finish()
	ctx = context.WithValue(ctx, callerKey{}, &caller{admission: request})
	start := time.Now()
	_, err := siteCall[apiv1.GetValuesRequest, apiv1.GetValuesResponse]{
		kind: r.kind, answer: func(context.Context, *localSite, *selection.Target) (*apiv1.GetValuesResponse, error) {
			time.Sleep(answerDuration)
			return &apiv1.GetValuesResponse{}, nil
		},
	}.run(ctx, s, &selection.Target{Site: r.site, Patterns: make([]pattern.Pattern, r.streamCount)})
	return time.Since(start) - answerDuration, err
}

func TestFloodOfOneSiteOrTokenDelaysNoOther(t *testing.T) {
	const floodCount, largeCount = 640, admission.MaxSmallStreamCount + 1
	point, large := read{"x", "a", 1, liveCall}, read{"x", "a", largeCount, liveCall}
	for _, test := range []struct {
		flood, call read
		// expectedTurnCount is the number of answers that the call waits for, one after another.
		expectedTurnCount time.Duration
	}{
		{point, point, floodCount / admission.SmallReadSlotCount},
		{point, read{"y", "a", 1, liveCall}, 1},
		{point, read{"x", "b", 1, liveCall}, 0},
		{point, large, 0},
		{point, read{"x", "a", 1, controlCall}, 0},
		{read{"x", "a", 600, liveCall}, read{"x", "a", 600, liveCall}, floodCount / (admission.SmallReadSlotCount / 7)},
		{large, large, floodCount / 2},
		{large, read{"y", "a", largeCount, liveCall}, 1},
		{large, read{"x", "b", largeCount, liveCall}, 1},
		{large, read{"x", "b", 1, logCall}, 1},
		{large, point, 0},
		{read{"x", "frozen", 1, liveCall}, read{"x", "b", 1, liveCall}, 0},
		{read{"x", "frozen", largeCount, liveCall}, read{"x", "b", largeCount, liveCall}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Options{Backend: stubBackend{}})
			s.admission = admission.New(2, 1<<30)
			// Every call of the flood has ended by then.
			defer time.Sleep(admission.RequestTimeout)
			for range floodCount {
				go func() { _, _ = measureWait(s, test.flood) }()
			}
			synctest.Wait()
			waited, err := measureWait(s, test.call)
			expect.NoError(t, err)
			expect.Equal(t, fmt.Sprint("wait of ", test.call, " in a flood of ", test.flood), waited,
				test.expectedTurnCount*answerDuration)
		})
	}
}
