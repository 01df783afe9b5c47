// Package placement decides which twins hold each site's replicas. It only names the twins. Each site's leader then
// adds the new replica as a learner, and swaps it in through its own quorum. No decision removes a twin from the
// topology, so none waives its answer in a peer's recovery. docs/format/placement.md has the rules.
//
// It has no goroutine, socket or clock.
package placement

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// Usage is what a twin has measured of itself.
type Usage struct {
	CoreCount int `json:"core_count"`
	// DiskBytes is 0 if the file system does not tell.
	DiskBytes uint64 `json:"disk_bytes"`
	FreeBytes uint64 `json:"free_bytes"`
	// Sites holds its replicas by site, also those that are moving away.
	Sites map[string]SiteUsage `json:"sites"`
}

// SiteUsage describes one replica.
type SiteUsage struct {
	Bytes uint64 `json:"bytes"`
	// ReadingsPerSecond is the result of a RateMeter.
	ReadingsPerSecond float64 `json:"readings_per_second"`
}

// Presence says whether a twin runs, and for how long that has been so at least.
type Presence struct {
	IsRunning bool
	Duration  time.Duration
	// StalledSites holds the sites whose copy to the twin has not advanced for stallTimeout. They stay listed until
	// the site is whole, so that the twin is not chosen again.
	StalledSites []string
}

// IsLost reports whether the twin has been silent for long enough to be replaced.
func (p Presence) IsLost(options topology.ControllerOptions) bool {
	return !p.IsRunning && p.Duration >= options.ReplaceAfter
}

// Input is the state of the fleet.
type Input struct {
	core.FleetView
	// Presences holds each twin's, and Usages those of the twins that have answered.
	Presences map[string]Presence
	Usages    map[string]Usage
}

// Reason says why a replica moves.
type Reason string

// The reasons, the most urgent first.
const (
	// ReasonCancelled returns a replica to the twin that still has it, because its target is silent.
	ReasonCancelled Reason = "cancelled"
	// ReasonStalled replaces a target that runs, but whose copy does not advance.
	ReasonStalled Reason = "stalled"
	ReasonLost    Reason = "lost"
	ReasonDrain   Reason = "drain"
	ReasonZone    Reason = "zone"
	ReasonDisk    Reason = "disk"
	ReasonLoad    Reason = "load"
)

// Move replaces one replica of a site.
type Move struct {
	Site, From, To string
	Reason         Reason
}

// Copy is a replica that a running twin has yet to complete.
type Copy struct{ Site, Twin string }

// Obstacle says why replicas that ought to leave Twin stay.
type Obstacle struct {
	Twin  string
	Sites []string
	Text  string
}

// TwinLoad describes a twin once the moves have ended.
type TwinLoad struct {
	topology.Node
	Presence
	ReplicaCount int
	// LeavingCount counts the replicas that it still holds, and that earlier moves have placed elsewhere.
	LeavingCount int
	// LoadFraction is the estimated share of its cores, and DiskFraction that of its disk. Both need HasUsage.
	HasUsage                   bool
	LoadFraction, DiskFraction float64
}

// Decision is the result of Decide.
type Decision struct {
	// Moves are to start now. Sites is the placement with them, of every site that has been created.
	Moves []Move
	Sites []topology.Site
	// Copies are in progress already.
	Copies    []Copy
	Obstacles []Obstacle
	Twins     []TwinLoad
}
