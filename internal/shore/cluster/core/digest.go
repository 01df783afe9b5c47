package core

import "slices"

// A fault of one replica's memory or processor can change what it makes of an entry. The replicas therefore compare
// digests of their states, and one that both other voters contradict copies the site, as after an upgrade.
const (
	// digestInterval divides the indexes of the entries after which a digest is taken.
	digestInterval = 32
	// maxDigestCount lets a replica compare with peers that lag by up to 5 s of entries.
	maxDigestCount = 16
)

// stateDigest is a Digester's result after the entry at index. The zero value means that there is none.
type stateDigest struct{ index, value uint64 }

// recordDigest runs in the apply job, after the state machine has applied the entry at index.
func (a *applier) recordDigest(index uint64) {
	if digester, isDigester := a.machine.(Digester); isDigester && index%digestInterval == 0 {
		kept := a.jobDigests[max(len(a.jobDigests)+1-maxDigestCount, 0):]
		a.jobDigests = append(slices.Clip(kept), stateDigest{index, digester.GetDigest()})
	}
}

// getReportedDigest returns the newest digest of an agreed state.
func (a *applier) getReportedDigest() stateDigest {
	if len(a.digests) == 0 || !a.hasAgreedState() {
		return stateDigest{}
	}
	return a.digests[len(a.digests)-1]
}

// compareDigests sets isOutvoted if two other voters report one digest, and this replica's at that index differs.
func (a *applier) compareDigests() {
	r := a.replica
	if !a.hasAgreedState() {
		return
	}
	var reported []stateDigest
	for _, voter := range r.getMembership().Voters {
		if r.hasMemberFlag(voter, flagRecovered) {
			reported = append(reported, r.node.findMemberPeer(voter).findReport(r.site).digest)
		}
	}
	if len(reported) != 2 || reported[0] != reported[1] {
		return
	}
	isContradicted := func(own stateDigest) bool { return own.index == reported[0].index && own != reported[0] }
	if slices.ContainsFunc(a.digests, isContradicted) {
		a.isOutvoted = true
		r.logger.Error("the site's state differs from that of both other replicas; test this machine's memory",
			"index", reported[0].index)
	}
}
