package placement

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/protocol/topology"
)

// Shares of a twin's cores and of its disk.
const (
	// maxLoad limits what a twin takes over from a lost one, so that a failure overloads no survivor.
	maxLoad = 0.6
	// A twin above fullDiskUse gives replicas away. A balancing move fills an emptier target to balancedDiskUse at
	// most, and no move fills one beyond maxDiskUse.
	balancedDiskUse, fullDiskUse, maxDiskUse = 0.75, 0.85, 0.95
	// diskTolerance is the difference within which two disks count as equally full.
	diskTolerance = 0.01
	// minLoadGain is the share of its source's load by which a balancing move leaves its target below that.
	minLoadGain = 0.1
)

// Decide returns the moves to start now. The same input gives the same result.
func Decide(input *Input) Decision {
	f := newFleet(input)
	if !f.options.IsEnabled() {
		return f.getDecision()
	}
	f.cancelMoves()
	f.redirectStalledMoves()
	silentCount := 0
	for _, t := range f.twins {
		if !t.IsRunning && t.replicaCount > 0 && !t.IsDraining {
			silentCount++
		}
	}
	f.evacuate(ReasonLost, func(_ *site, t *twin) bool { return t.IsLost(f.options) && !t.IsDraining }, silentCount > 1)
	f.evacuate(ReasonDrain, func(_ *site, t *twin) bool { return t.IsDraining }, false)
	if silentCount == 0 {
		f.evacuate(ReasonZone, func(s *site, t *twin) bool {
			return !t.IsDraining && !f.zones.AllowsReplica(s.listOthers(t.Name), t.Name)
		}, false)
	}
	isSettled := !slices.ContainsFunc(f.twins, func(t *twin) bool {
		return t.IsRunning && (t.usage == nil || t.Duration < f.settleTime)
	})
	for isMoved := silentCount == 0 && isSettled; isMoved && f.mayStartCopy(); {
		isMoved = f.relieveDisk() || f.balanceLoad()
	}
	return f.getDecision()
}

func (f *fleet) mayStartCopy() bool {
	count := len(f.Copies)
	for _, move := range f.Moves {
		if move.Reason != ReasonCancelled {
			count++
		}
	}
	return count < f.options.MaxMoves
}

// cancelMoves keeps the voter that a silent twin was to replace.
func (f *fleet) cancelMoves() {
	for _, s := range f.sites {
		targetIndex := slices.IndexFunc(s.Replicas, func(name string) bool {
			t := f.twinByName[name]
			return !t.IsRunning && t.Duration >= f.settleTime && !slices.Contains(s.Voters, name)
		})
		sourceIndex := slices.IndexFunc(s.ReadyVoters, func(name string) bool {
			return !slices.Contains(s.Replicas, name)
		})
		if targetIndex >= 0 && sourceIndex >= 0 {
			f.startMove(s, f.twinByName[s.Replicas[targetIndex]], f.twinByName[s.ReadyVoters[sourceIndex]],
				ReasonCancelled)
		}
	}
}

// redirectStalledMoves gives another target to each copy that does not advance.
func (f *fleet) redirectStalledMoves() {
	for _, s := range f.sites {
		index := slices.IndexFunc(s.Replicas, func(name string) bool { return f.twinByName[name].hasStalled(s) })
		if index < 0 {
			continue
		}
		from := f.twinByName[s.Replicas[index]]
		if to, _ := f.findTarget(s, from, maxLoad); to == nil {
			f.addObstacle(s, from, "the copy does not advance, and no other twin can take it; check that the site's "+
				"leader reaches this twin over TCP")
		} else if f.mayStartCopy() {
			f.startMove(s, from, to, ReasonStalled)
		}
	}
}

// hasQuorumWithout reports whether the site's other replicas are voters that have verified their disks.
func (s *site) hasQuorumWithout(from *twin) bool {
	return !slices.ContainsFunc(s.listOthers(from.Name), func(name string) bool {
		return !slices.Contains(s.ReadyVoters, name)
	})
}

// keepsPathsWithout reports whether the site's gateways reach enough of its other replicas. They take seconds to reach
// a new one, and a firewall can keep them from it for good.
func (s *site) keepsPathsWithout(from *twin) bool {
	reached := slices.DeleteFunc(s.listOthers(from.Name), func(name string) bool {
		return slices.Contains(s.UnreachedTwins, name)
	})
	return !from.IsRunning || len(reached) == topology.ReplicaCount-1 || from.IsDraining && len(reached) > 0
}

// evacuate moves each replica for which mustLeave holds. Small sites go first, so that most are whole again soon.
func (f *fleet) evacuate(reason Reason, mustLeave func(*site, *twin) bool, isOutage bool) {
	sites := slices.SortedStableFunc(slices.Values(f.sites), func(a, b *site) int {
		return cmp.Compare(a.bytes, b.bytes)
	})
	loadLimit := maxLoad
	if reason != ReasonLost {
		loadLimit = math.Inf(1) // The operator has asked for it.
	}
	for _, s := range sites {
		for _, name := range slices.Backward(s.Replicas) {
			from := f.twinByName[name]
			if s.isMoving || !mustLeave(s, from) {
				continue
			}
			switch to, obstacle := f.findTarget(s, from, loadLimit); {
			case isOutage:
				f.addObstacle(s, from, "several twins are silent, which can be an outage; drain those that are lost")
			case !s.hasQuorumWithout(from):
				f.addObstacle(s, from, "another replica is not ready")
			case !s.keepsPathsWithout(from):
				f.addObstacle(s, from, "a gateway does not reach the other replicas")
			case to == nil:
				f.addObstacle(s, from, obstacle)
			case f.mayStartCopy():
				f.startMove(s, from, to, reason)
			}
		}
	}
}

// iterateTargets yields the twins that the zones allow for the replica of s on from.
func (f *fleet) iterateTargets(s *site, from *twin) iter.Seq[*twin] {
	return func(yield func(*twin) bool) {
		others := s.listOthers(from.Name)
		for _, t := range f.twins {
			isAble := t != from && t.usage != nil && !t.IsDraining && !t.hasStalled(s)
			if isAble && f.zones.AllowsReplica(others, t.Name) && !yield(t) {
				return
			}
		}
	}
}

// findTarget returns the least loaded twin that can take the replica of s on from, or says why there is none.
func (f *fleet) findTarget(s *site, from *twin, loadLimit float64) (best *twin, obstacle string) {
	obstacle = "no other twin runs in a zone that can take it"
	for t := range f.iterateTargets(s, from) {
		switch {
		case t.getDiskUse(s.bytes) > maxDiskUse:
			obstacle = fmt.Sprintf("it would fill over %.0f%% of the disk of %s", 100*maxDiskUse, t.Name)
		case t.getLoad(s.cores) > loadLimit:
			obstacle = fmt.Sprintf("it would load over %.0f%% of the cores of %s", 100*loadLimit, t.Name)
		case best == nil || t.isBetterTarget(best, s):
			best = t
		}
	}
	return best, obstacle
}

// isBetterTarget avoids a disk that would have to be relieved next.
func (t *twin) isBetterTarget(other *twin, s *site) bool {
	return cmp.Or(
		cmp.Compare(max(t.getDiskUse(s.bytes), balancedDiskUse), max(other.getDiskUse(s.bytes), balancedDiskUse)),
		cmp.Compare(t.getLoad(s.cores), other.getLoad(s.cores))) < 0
}

// balance starts the move with the highest positive score from the first of sources that has one.
func (f *fleet) balance(sources []*twin, reason Reason, getScore func(s *site, from, to *twin) float64) (isMoved bool) {
	for _, from := range sources {
		var best *site
		var bestTarget *twin
		bestScore := 0.0
		for _, s := range f.sites {
			if s.isMoving || !slices.Contains(s.Replicas, from.Name) || !slices.Contains(s.ReadyVoters, from.Name) ||
				!s.hasQuorumWithout(from) || !s.keepsPathsWithout(from) {
				continue
			}
			for to := range f.iterateTargets(s, from) {
				score := getScore(s, from, to)
				if score > bestScore || best == s && score == bestScore && to.isBetterTarget(bestTarget, s) {
					best, bestTarget, bestScore = s, to, score
				}
			}
		}
		if best != nil {
			f.startMove(best, from, bestTarget, reason)
			return true
		}
	}
	return false
}

// listSources returns the twins with a usage that are not draining, the highest getShare first.
func (f *fleet) listSources(getShare func(t *twin, added float64) float64) []*twin {
	sources := slices.DeleteFunc(slices.Clone(f.twins), func(t *twin) bool { return t.usage == nil || t.IsDraining })
	slices.SortStableFunc(sources, func(a, b *twin) int { return cmp.Compare(getShare(b, 0), getShare(a, 0)) })
	return sources
}

// relieveDisk moves the largest replica that fits elsewhere off a full disk.
func (f *fleet) relieveDisk() (isMoved bool) {
	sources := slices.DeleteFunc(f.listSources((*twin).getDiskUse), func(t *twin) bool {
		return t.getDiskUse(0) <= fullDiskUse
	})
	return f.balance(sources, ReasonDisk, func(s *site, _, to *twin) float64 {
		if to.getDiskUse(s.bytes) > balancedDiskUse || to.getLoad(s.cores) > maxLoad {
			return 0
		}
		return s.bytes
	})
}

// balanceLoad makes the move that most lowers the higher of two twins' loads. That ends, because each move lowers it.
func (f *fleet) balanceLoad() (isMoved bool) {
	return f.balance(f.listSources((*twin).getLoad), ReasonLoad, func(s *site, from, to *twin) float64 {
		// Equally full disks must not keep the load uneven.
		diskLimit := min(max(balancedDiskUse, from.getDiskUse(0)+diskTolerance), maxDiskUse)
		if to.getDiskUse(s.bytes) > diskLimit || to.getLoad(s.cores) > (1-minLoadGain)*from.getLoad(0) {
			return 0
		}
		return from.getLoad(0) - max(from.getLoad(-s.cores), to.getLoad(s.cores))
	})
}
