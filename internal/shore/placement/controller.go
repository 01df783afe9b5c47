package placement

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// PresenceTracker times how long each twin has run or been silent. Every twin keeps one, since any can become the
// catalog's leader. A restart of its own process only delays a replacement. The zero value is ready to use.
type PresenceTracker struct {
	changes map[string]presenceChange
	// waitTimes holds the uptime since which each copy has waited for its transfer.
	waitTimes map[Copy]time.Duration
}

// stallTimeout exceeds the time that one chunk of a transfer may take.
const stallTimeout = 45 * time.Second

type presenceChange struct {
	isRunning bool
	uptime    time.Duration
}

// Observe takes a view about every second, and returns Input.Presences.
func (t *PresenceTracker) Observe(view *core.FleetView) map[string]Presence {
	changes, presences := map[string]presenceChange{}, map[string]Presence{}
	// A twin that is cut off itself cannot tell for how long the others have been silent.
	isCutOff := len(view.RunningTwins) == 1
	for _, node := range view.Topology.Nodes {
		change, isKnown := t.changes[node.Name]
		isRunning := slices.Contains(view.RunningTwins, node.Name)
		if !isKnown || change.isRunning != isRunning || isCutOff {
			change = presenceChange{isRunning, view.Uptime}
		}
		changes[node.Name] = change
		presences[node.Name] = Presence{IsRunning: isRunning, Duration: view.Uptime - change.uptime}
	}
	t.changes = changes
	t.observeCopies(view, presences)
	return presences
}

// observeCopies sets the StalledSites of presences.
func (t *PresenceTracker) observeCopies(view *core.FleetView, presences map[string]Presence) {
	waitTimes := map[Copy]time.Duration{}
	for index, site := range view.Topology.ListStoredSites() {
		state := &view.Sites[index]
		isTarget := func(name string) bool { return !slices.Contains(state.Voters, name) }
		if len(state.ReadyVoters) == 0 || !slices.ContainsFunc(site.Replicas, isTarget) {
			continue
		}
		for _, node := range view.Topology.Nodes {
			waitTime, isKnown := t.waitTimes[Copy{site.Name, node.Name}]
			isPlaced, isStalled := slices.Contains(site.Replicas, node.Name), view.Uptime-waitTime >= stallTimeout
			isWaiting := isPlaced && isTarget(node.Name) && slices.Contains(state.AwaitingCopy, node.Name)
			switch {
			case isWaiting && !isKnown:
				waitTimes[Copy{site.Name, node.Name}] = view.Uptime
			case isKnown && isStalled && (isWaiting || !isPlaced):
				presence := presences[node.Name]
				presence.StalledSites = append(presence.StalledSites, site.Name)
				presences[node.Name] = presence
				fallthrough
			case isWaiting:
				waitTimes[Copy{site.Name, node.Name}] = waitTime
			}
		}
	}
	t.waitTimes = waitTimes
}

func isSameSite(a, b topology.Site) bool {
	return a.Name == b.Name && slices.Equal(a.Replicas, b.Replicas)
}

// CanChange spares a fleet of three twins the view that NewCommand needs. Its sites are placed too, or a fourth twin
// would get all that the plan gives it at once.
func CanChange(resolved *topology.Topology) bool {
	if !resolved.Controller.IsEnabled() {
		return len(resolved.Placement.Sites) > 0
	}
	return resolved.HasSpareNode() ||
		!slices.EqualFunc(resolved.ListStoredSites(), resolved.Placement.Sites, isSameSite)
}

// NewCommand returns the catalog's command that commits decision, or nil if that changes nothing or view is outdated.
// Only the catalog's leader proposes it. The catalog refuses it if another placement has been committed meanwhile.
func NewCommand(view *core.FleetView, decision *Decision) []byte {
	present, sites := view.Topology.Placement, decision.Sites
	if !view.Topology.Controller.IsEnabled() {
		sites = nil // Otherwise the replicas would return to it when the controller is enabled again.
	} else {
		sites = keepUnknownSites(sites, view)
	}
	if view.IsOutdated || slices.EqualFunc(sites, present.Sites, isSameSite) {
		return nil
	}
	return catalog.NewPlacementCommand(present.Version, sites)
}

// keepUnknownSites adds the placed sites of which no twin reports a membership now, as when all of theirs are down.
func keepUnknownSites(decided []topology.Site, view *core.FleetView) (sites []topology.Site) {
	isPlaced := map[string]bool{}
	for _, site := range view.Topology.Placement.Sites {
		isPlaced[site.Name] = true
	}
	for index, site := range view.Topology.ListStoredSites() {
		if len(view.Sites[index].Voters) > 0 {
			sites, decided = append(sites, decided[0]), decided[1:]
		} else if isPlaced[site.Name] {
			sites = append(sites, site)
		}
	}
	return sites
}

// rateHalfLife keeps a site's load through an outage of its link, which would otherwise move replicas twice.
const rateHalfLife = 24 * time.Hour

// RateMeter follows a rise of a site's rate of readings at once, and a fall slowly. The zero value is ready to use.
type RateMeter struct {
	readingCount uint64
	timeMs       int64
	rate         float64
}

// Observe takes the site's count of live readings as of cluster time timeMs, and returns the readings per second.
func (m *RateMeter) Observe(readingCount uint64, timeMs int64) float64 {
	elapsed := time.Duration(timeMs-m.timeMs) * time.Millisecond
	// A restore sets the count back.
	if m.timeMs != 0 && elapsed >= 0 && readingCount >= m.readingCount {
		if elapsed < time.Second {
			return m.rate
		}
		m.rate = max(float64(readingCount-m.readingCount)/elapsed.Seconds(),
			m.rate*math.Exp2(-elapsed.Seconds()/rateHalfLife.Seconds()))
	}
	m.readingCount, m.timeMs = readingCount, timeMs
	return m.rate
}
