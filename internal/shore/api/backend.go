package api

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// Backend is the node that the API runs on. Its methods are called for every request.
type Backend interface {
	// ListSites returns every site of the cluster, ordered by name. The caller does not modify it.
	ListSites() []Placement
	// GetReplica returns this node's replica of site, if it has one.
	GetReplica(site string) (Replica, bool)
	// ListUnreadyRemovedSites describes this node's replicas of removed sites that are unready or moving.
	// Nobody reads them,
	// but whoever replaces disks must wait for them.
	ListUnreadyRemovedSites() []*apiv1.SiteError
}

// Placement names the nodes that hold one site's replicas.
type Placement struct {
	Site string
	// URLs holds the base URLs of their APIs, such as https://twin-1:7401.
	URLs []string
}

// Replica is this node's replica of one site.
type Replica = live.Replica
