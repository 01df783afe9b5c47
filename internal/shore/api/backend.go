package api

import (
	"context"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/twin"
)

// Backend is the node that the API runs on. Its methods are called for every request.
type Backend interface {
	// ListSites returns every site of the cluster, ordered by name. The caller does not modify it.
	ListSites() []Placement
	// GetReplica returns this node's replica of site, if it has one.
	GetReplica(site string) (Replica, bool)
}

// Placement names the nodes that hold one site's replicas.
type Placement struct {
	Site string
	// URLs holds the base URLs of their APIs, such as https://twin-1:7401.
	URLs []string
}

// Replica is this node's replica of one site.
type Replica interface {
	// GetTwin returns the replica's state machine.
	GetTwin() *twin.Site
	// Barrier returns once a quorum has confirmed that the twin includes everything that was
	// committed before the call. Its error says why the replica cannot serve.
	Barrier(ctx context.Context) error
	// NowMs returns an upper bound of cluster time, or false if none is known.
	NowMs() (int64, bool)
	// Propose submits an encoded twin.Command at least once.
	Propose(command []byte) error
	// GetStatus returns the replica's view of its Raft group.
	GetStatus() *apiv1.ReplicaStatus
}
