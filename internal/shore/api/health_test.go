package api

import (
	"context"
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// readinessBackend has one replica, whose barriers pass.
type readinessBackend struct {
	stubReplica
	isLearner    bool
	removedSites []*apiv1.SiteError
}

func (readinessBackend) ListSites() []Placement { return []Placement{{Site: "a"}} }

func (readinessBackend) ConfirmQuorum(context.Context) error { return nil }

func (b readinessBackend) GetReplica(string) (live.Replica, bool) { return b, true }

func (b readinessBackend) ListUnreadyRemovedSites() []*apiv1.SiteError { return b.removedSites }

func (b readinessBackend) GetStatus() *apiv1.ReplicaStatus {
	return &apiv1.ReplicaStatus{Ready: !b.isLearner}
}

func TestReadinessWaitsUntilEveryReplicaIsAVoter(t *testing.T) {
	isReady := func(backend readinessBackend) bool { return (&Server{backend: backend}).isReady(t.Context()) }
	expect.Equal(t, "readiness of a voter", isReady(readinessBackend{}), true)
	expect.Equal(t, "readiness of a learner", isReady(readinessBackend{isLearner: true}), false)
	expect.Equal(t, "readiness during the copy of a removed site",
		isReady(readinessBackend{removedSites: []*apiv1.SiteError{{Site: "b"}}}), false)
}

func TestReadinessRequiresThatAllSitesTolerateAStop(t *testing.T) {
	server := &Server{backend: readinessBackend{}, toleratesStop: func() bool { return false }}
	expect.Equal(t, "readiness", server.isReady(t.Context()), false)
	expect.Equal(t, "serving", server.isServing(t.Context()), true)
}
