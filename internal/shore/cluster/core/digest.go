package core

import "slices"

// A fault of one replica's memory or processor can change what it makes of an entry. The replicas therefore compare
// digests of their states, and one that both other voters contradict copies the site, as after an upgrade.
const (
	// A digest is taken after the first entry in each digestIntervalMs of cluster time. The interval is longer than
	// reportInterval, so that both peers report the same digests.
	digestIntervalMs = 125
	// maxDigestCount lets replicas compare while they are up to 5 s of entries apart.
	maxDigestCount = 40
)

// stateDigest is a Digester's result after the entry at index. The zero value means that there is none.
type stateDigest struct{ index, value uint64 }

// appendDigest returns a new slice with the last maxDigestCount of digests and added.
func appendDigest(digests []stateDigest, added stateDigest) []stateDigest {
	return append(slices.Clip(digests[max(len(digests)+1-maxDigestCount, 0):]), added)
}

// recordDigest runs in the apply job, after the state machine has applied entry.
func (a *applier) recordDigest(entry Entry) {
	period := entry.TimeMs / digestIntervalMs
	if digester, isDigester := a.machine.(Digester); isDigester && period != a.jobDigestPeriod {
		a.jobDigests = appendDigest(a.jobDigests, stateDigest{entry.Index, digester.GetDigest()})
		a.jobDigestPeriod = period
	}
}

// getReportedDigest returns the newest digest of an agreed state.
func (a *applier) getReportedDigest() stateDigest {
	if len(a.digests) == 0 || !a.hasAgreedState() {
		return stateDigest{}
	}
	return a.digests[len(a.digests)-1]
}

// receiveDigest stores the digest in p's report. The three replicas reach an index at different times.
func (a *applier) receiveDigest(p *peer, received report) {
	if received.digest.index == 0 || received.lineage != a.replica.log.Lineage || !a.hasAgreedState() {
		delete(a.peerDigests, p.name)
	} else if stored := a.peerDigests[p.name]; !slices.Contains(stored, received.digest) {
		a.peerDigests[p.name] = appendDigest(stored, received.digest)
		a.compareDigests()
	}
}

// compareDigests sets isOutvoted if both other voters have reported one digest, and the own at that index differs.
func (a *applier) compareDigests() {
	r := a.replica
	if !a.hasAgreedState() {
		return
	}
	var reported [][]stateDigest
	for _, voter := range r.getMembership().Voters {
		if r.hasMemberFlag(voter, flagRecovered) {
			reported = append(reported, a.peerDigests[r.node.findMemberPeer(voter).name])
		}
	}
	if len(reported) != 2 {
		return
	}
	for _, digest := range reported[0] {
		isContradicted := func(own stateDigest) bool { return own.index == digest.index && own != digest }
		if slices.ContainsFunc(a.digests, isContradicted) && slices.Contains(reported[1], digest) {
			a.isOutvoted = true
			r.logger.Error("the site's state differs from that of both other replicas; test this machine's memory",
				"index", digest.index)
			r.reads.failAll(r.newUnavailableError())
			return
		}
	}
}
