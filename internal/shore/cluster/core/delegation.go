package core

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// finalAnswer is what a stopping replica leaves with its witness. It promises nothing more until that witness has seen
// its next process, so the witness can answer for it until then.
type finalAnswer struct {
	memberID, term uint64
	last           storage.Position
}

// delegation holds both sides of a delegated answer.
type delegation struct {
	replica *replica
	// witness is not 0 once this replica has stopped taking part in Raft.
	witness uint64
	// held is the answer of a peer whose process count was processCount.
	held         finalAnswer
	processCount uint64
}

func (a finalAnswer) appendTo(dst []byte) []byte {
	return a.last.AppendTo(binary.AppendUvarint(wire.AppendUint64(dst, a.memberID), a.term))
}

func readFinalAnswer(reader *wire.Reader) finalAnswer {
	return finalAnswer{reader.ReadUint64(), reader.ReadUvarint(), storage.ReadPosition(reader)}
}

func (d *delegation) mayDelegate() bool {
	r := d.replica
	return r.node.stopping && r.recovery.state == recovered && r.hasStableMembership() && !r.raft.isLeader() &&
		len(r.proposer.pending) == 0
}

func (d *delegation) tick() {
	if d.witness == 0 && d.mayDelegate() {
		d.witness, d.replica.node.nextReport = d.replica.chooseCleanStopWitness(), 0
	}
}

// isPending reports whether the witness has yet to confirm that it holds the answer.
func (d *delegation) isPending() bool {
	r := d.replica
	if d.witness == 0 {
		return d.mayDelegate() && r.chooseCleanStopWitness() != 0
	}
	report, isRecent := r.getRecentReport(r.node.findMemberPeer(d.witness))
	return isRecent && report.delegated.memberID != r.log.MemberID
}

func (d *delegation) receiveReport(p *peer, received report) {
	if received.witness != 0 && received.witness == d.replica.log.MemberID {
		d.held, d.processCount = finalAnswer{received.memberID, received.term, received.last}, p.processCount
		d.replica.node.nextReport = 0
	}
}

func (d *delegation) getHeldAnswer() finalAnswer {
	if p := d.replica.node.findMemberPeer(d.held.memberID); p != nil && p.processCount == d.processCount {
		return d.held
	}
	return finalAnswer{}
}
