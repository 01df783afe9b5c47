package core

import (
	"sync/atomic"
	"time"
)

// Summary is the part of Status that the link, reads and background work poll for every site.
type Summary struct {
	Ready, IsLeader, HasAgreedState bool
	// MayReadLocally is Node.MayReadLocally.
	MayReadLocally bool
	// IsLate means that the node is overloaded, and the replica is not Ready only because it lags by a few seconds.
	IsLate bool
	Term   uint64
}

// SummaryReader gives other goroutines a replica's Summary as of the last Node.Flush, without a call on the node.
type SummaryReader struct {
	current atomic.Pointer[Summary]
	// backlogStart is the monotonic time at which the oldest unfinished apply job was queued, or 0.
	backlogStart  atomic.Int64
	appliedTimeMs atomic.Int64
}

// GetAppliedTimeMs returns the cluster time of the last applied entry, also during a job.
func (s *SummaryReader) GetAppliedTimeMs() int64 { return s.appliedTimeMs.Load() }

// GetApplyBacklog returns how long the oldest committed entry has waited to be applied. It is 0 while a replica catches
// up after its start, which no lower load would spare it.
func (s *SummaryReader) GetApplyBacklog(now time.Duration) time.Duration {
	if start := time.Duration(s.backlogStart.Load()); start > 0 {
		return max(now-start, 0)
	}
	return 0
}

// GetSummary returns the zero value for a replica that has stopped.
func (s *SummaryReader) GetSummary() Summary {
	if current := s.current.Load(); current != nil {
		return *current
	}
	return Summary{}
}

// GetSummaryReader returns that of site's replica, or nil.
func (n *Node) GetSummaryReader(site string) *SummaryReader {
	if r := n.findReplica(site); r != nil {
		return r.summary
	}
	return nil
}

func (r *replica) publishSummary() {
	var summary Summary
	var backlogStart time.Duration
	if r.err == nil && r.node.err == nil && r.node.findReplica(r.site) == r {
		summary = Summary{
			r.isReadyVoter(), r.raft.isLeader(), r.applier.hasAgreedState(), r.mayReadLocally(), r.isLate(),
			r.raft.term,
		}
		if queue := &r.applier.queue; r.verifier.hasCaughtUp && queue.isRunning() {
			backlogStart = queue.jobs[0].queuedAt
		}
	}
	r.summary.backlogStart.Store(int64(backlogStart))
	if summary != r.summary.GetSummary() {
		r.summary.current.Store(new(summary))
	}
}

// GetPlacementVersion returns a number that changes with GetSites, the state machines and GetServingTopology.
func (n *Node) GetPlacementVersion() uint64 { return n.placementVersion }
