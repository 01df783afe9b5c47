package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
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

func (stubBackend) ListSites() []Placement {
	return []Placement{{Site: "a"}, {Site: "b"}, {Site: "frozen"}}
}

func (stubBackend) GetReplica(site string) (live.Replica, bool) {
	return stubReplica{isFrozen: site == "frozen"}, true
}

func (stubReplica) GetTwin() *twin.Site { return nil }

func (r stubReplica) Barrier(ctx context.Context) error {
	if r.isFrozen {
		<-ctx.Done()
	}
	return ctx.Err()
}

const answerDuration = time.Millisecond

// measureWait returns how long a call waited before its answer began.
func measureWait(s *Server, kind callKind, pattern string) (time.Duration, error) {
	ctx, start := context.WithValue(context.Background(), callerKey{}, &caller{token: &config.Token{}}), time.Now()
	_, err := siteCall[apiv1.GetValuesRequest, apiv1.GetValuesResponse]{
		kind: kind, answer: func(context.Context, *localSite, *selection.Target) (*apiv1.GetValuesResponse, error) {
			time.Sleep(answerDuration)
			return &apiv1.GetValuesResponse{}, nil
		},
	}.run(ctx, s, expect.Must(s.findSingleTarget(ctx, []string{pattern})))
	return time.Since(start) - answerDuration, err
}

func TestFloodOfOneSiteDelaysNoOther(t *testing.T) {
	const floodCount = 640
	for _, test := range []struct {
		flood, pattern string
		kind           callKind
		// expectedTurnCount is the number of answers that the call waits for, one after another.
		expectedTurnCount time.Duration
	}{
		{"a/d/c", "a/d/c", liveCall, floodCount / admission.SmallReadSlotCount},
		{"a/d/c", "b/d/c", liveCall, 0},
		{"a/d/c", "a/*/*", liveCall, 0},
		{"a/d/c", "a/d/c", controlCall, 0},
		{"a/*/c", "a/*/c", liveCall, floodCount / (admission.SmallReadSlotCount / 7)},
		{"a/*/*", "a/*/*", liveCall, floodCount / 2},
		{"a/*/*", "b/*/*", liveCall, 1},
		{"a/*/*", "b/d/c", logCall, 1},
		{"a/*/*", "a/d/c", liveCall, 0},
		{"frozen/d/c", "b/d/c", liveCall, 0},
		{"frozen/*/*", "b/*/*", liveCall, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Options{Backend: stubBackend{}})
			s.admission.Cores = admission.NewLimiter("large reads", 2, 2)
			// Every call of the flood has ended by then.
			defer time.Sleep(admission.RequestTimeout)
			for range floodCount {
				go func() { _, _ = measureWait(s, liveCall, test.flood) }()
			}
			synctest.Wait()
			waited, err := measureWait(s, test.kind, test.pattern)
			expect.NoError(t, err)
			expect.Equal(t, "wait of "+test.pattern+" in a flood of "+test.flood, waited,
				test.expectedTurnCount*answerDuration)
		})
	}
}
