package core

import "sync/atomic"

// Summary is the part of Status that the link, reads and background work poll for every site.
type Summary struct {
	Ready, IsLeader, HasAgreedState bool
	// MayReadLocally is Node.MayReadLocally.
	MayReadLocally bool
	Term           uint64
}

// SummaryReader gives other goroutines a replica's Summary as of the last Node.Flush, without a call on the node.
type SummaryReader struct{ current atomic.Pointer[Summary] }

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
	if r.err == nil && r.node.err == nil && r.node.findReplica(r.site) == r {
		summary = Summary{
			r.isReadyVoter(), r.raft.isLeader(), r.applier.hasAgreedState(), r.mayReadLocally(), r.raft.term,
		}
	}
	if summary != r.summary.GetSummary() {
		r.summary.current.Store(new(summary))
	}
}

// GetPlacementVersion returns a number that changes with GetSites, the state machines and GetServingTopology.
func (n *Node) GetPlacementVersion() uint64 { return n.placementVersion }
