package core

import (
	"fmt"
	"slices"
)

// verifier compares the replica's digests with its peers', because a fault of one machine's memory or processor can
// change what it makes of an entry. A digest covers all earlier entries too, so one match verifies them all. Nothing
// leaves the node before that. A replica that two peers contradict copies the site, as after an upgrade.
type verifier struct {
	replica *replica
	gate    *OutputGate
	// own and peers hold only digests of agreed states of the present lineage.
	own   digestWindow
	peers map[string]*digestWindow
	// unsentCount is the number of own that the peers have yet to get.
	unsentCount int
	// verified is the newest of own that a peer shares.
	verified stateDigest
	// isOutvoted means that two peers share a digest that differs from the own at that index.
	isOutvoted bool
	// hasCaughtUp means that the replica has been ready with its present state machine.
	hasCaughtUp bool
}

// resetState follows each replacement of the replica's state by one at index.
func (v *verifier) resetState(index uint64) {
	v.replica.journal.reset(index)
	v.own, v.unsentCount, v.verified, v.isOutvoted = nil, 0, stateDigest{}, false
	v.hasCaughtUp, v.replica.currentTimeMs = false, 0
	v.gate.invalidate()
}

// addOwnDigests takes those of an apply job. isSoleVoter means that every other replica will be a copy of this state.
func (v *verifier) addOwnDigests(digests digestWindow, isSoleVoter bool) {
	if len(digests) == 0 || v.isOutvoted {
		return
	}
	v.own.addDigests(digests...)
	if n := v.replica.node; v.unsentCount == 0 {
		n.digestSenders = append(n.digestSenders, v.replica)
	}
	v.unsentCount += len(digests)
	if isSoleVoter {
		v.markVerified(v.getNewestDigest())
	}
	v.compareDigests()
}

func (v *verifier) sendDigests() {
	r := v.replica
	if v.unsentCount == 0 {
		return
	}
	payload := v.own.getNewest(v.unsentCount).appendTo(nil)
	for _, member := range r.membership.listMembers() {
		r.send(member.ID, itemDigests, payload)
	}
	v.unsentCount = 0
}

func (n *Node) sendDigests() {
	for _, r := range n.digestSenders {
		r.verifier.sendDigests()
	}
	n.digestSenders = n.digestSenders[:0]
}

// getNewestDigest is also in each report, which makes up for a lost itemDigests.
func (v *verifier) getNewestDigest() stateDigest {
	if len(v.own) == 0 || v.isOutvoted {
		return stateDigest{}
	}
	return v.own[len(v.own)-1]
}

func (v *verifier) receiveDigests(p *peer, payload []byte) error {
	digests, err := parseDigests(payload)
	if err == nil {
		v.addPeerDigests(p, digests...)
	}
	return err
}

func (v *verifier) receiveReport(p *peer, received report) {
	if received.digest.index != 0 && received.lineage == v.replica.log.Lineage {
		v.addPeerDigests(p, received.digest)
	}
}

func (v *verifier) addPeerDigests(p *peer, digests ...stateDigest) {
	if !v.replica.hasData() {
		return // its lineage can still change
	}
	if v.peers[p.name] == nil {
		v.peers[p.name] = new(digestWindow)
	}
	v.peers[p.name].addDigests(digests...)
	if len(digests) > 0 {
		v.replica.journal.observeDigest(p, digests[len(digests)-1])
	}
	v.compareDigests()
}

// findCommonDigests returns the own digest and p's at the newest unverified index that both have.
func (v *verifier) findCommonDigests(p *peer) (own, other stateDigest, found bool) {
	if window := v.peers[p.name]; window != nil && len(v.own) > 0 {
		end, _ := window.searchIndex(v.own[len(v.own)-1].index + 1)
		for _, other = range slices.Backward((*window)[:end]) {
			if other.index <= v.verified.index {
				break
			}
			if own, found = v.own.findDigest(other.index); found {
				return own, other, true
			}
		}
	}
	return stateDigest{}, stateDigest{}, false
}

// listDissentingPeers returns the peers whose digests differ from an unverified one of this replica.
func (v *verifier) listDissentingPeers() (names []string) {
	for _, p := range v.replica.node.peers {
		if own, other, _ := v.findCommonDigests(p); own.value != other.value {
			names = append(names, p.name)
		}
	}
	return names
}

func (v *verifier) compareDigests() {
	r := v.replica
	if v.isOutvoted || r.err != nil {
		return
	}
	for _, p := range r.node.peers {
		if own, other, found := v.findCommonDigests(p); found && own.value == other.value {
			v.markVerified(own)
		}
	}
	if v.isSourceOfUpgrade() {
		v.markVerified(v.getNewestDigest())
	}
	for _, p := range r.node.peers {
		if own, other, _ := v.findCommonDigests(p); own.value != other.value && v.countPeersWith(other) > 1 {
			v.isOutvoted = true
			r.counters.OutvotedCount++
			v.gate.invalidate()
			r.logger.Error("the site's state differs from that of both other replicas; test this machine's memory",
				"index", own.index)
			r.reads.failAll(r.newUnavailableError())
			return
		}
	}
}

func (v *verifier) countPeersWith(digest stateDigest) (count int) {
	for _, window := range v.peers {
		if other, _ := window.findDigest(digest.index); other == digest {
			count++
		}
	}
	return count
}

// isSourceOfUpgrade reports whether an upgrade has left no running peer with the agreed state. Each will be a copy of
// this one, so waiting for the first copy would verify nothing.
func (v *verifier) isSourceOfUpgrade() (hasDivergedPeer bool) {
	r := v.replica
	for _, p := range r.node.peers {
		if report, _ := r.getRecentReport(p); report.lineage == r.log.Lineage {
			if report.digest.index != 0 {
				return false
			}
			hasDivergedPeer = hasDivergedPeer || report.has(flagDivergedByUpgrade)
		}
	}
	return hasDivergedPeer && len(v.listDissentingPeers()) == 0
}

func (v *verifier) markVerified(digest stateDigest) {
	if digest.index <= v.verified.index {
		return
	}
	v.verified = digest
	// Only the unsent and the unverified digests are of further use.
	v.own = v.own.getNewest(max(v.unsentCount, len(v.own.getSince(digest.index))))
	for _, window := range v.peers {
		*window = window.getSince(digest.index)
	}
	v.hasCaughtUp = v.hasCaughtUp || v.replica.isReady()
	if digester, isDigester := v.replica.applier.machine.(Digester); isDigester {
		digester.ReleaseOutputs(digest.index)
	}
	v.gate.advance(digest.index)
}

// getLagMs returns for how long the verified state may have been behind.
func (v *verifier) getLagMs() int64 { return v.replica.getLagMs(v.verified.timeMs) }

// explainLag says why applied entries are not verified.
func (v *verifier) explainLag() string {
	if names := v.listDissentingPeers(); len(names) > 0 {
		return fmt.Sprintf("its state differs from that of %s, and no other replica has decided which is right; "+
			"start the third twin, or restart these in turn, or see `twinsync recover --help`", joinNames(names))
	}
	return fmt.Sprintf("has applied entry %d, and no peer has verified an entry after %d",
		v.replica.applier.index, v.verified.index)
}
