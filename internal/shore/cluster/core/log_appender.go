package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

type appenderState uint8

const (
	// appending: each MsgStorageAppend goes to the log at once.
	appending appenderState = iota
	// installingSnapshot: the messages wait in deferred, because the log's changes must not become
	// durable before the snapshot's store does.
	installingSnapshot
)

// logAppender is Raft's append thread.
type logAppender struct {
	replica  *replica
	state    appenderState
	deferred []*raftpb.Message
}

// append handles a MsgStorageAppend. Its responses include every vote and acknowledgement.
func (a *logAppender) append(m *raftpb.Message) {
	// Behind a slow write, rival pre-votes would succeed together and split the vote.
	m.Responses = slices.DeleteFunc(m.Responses, func(response *raftpb.Message) bool {
		isPreVote := response.GetType() == raftpb.MsgPreVoteResp
		if isPreVote {
			a.replica.raft.routeMessage(response)
		}
		return isPreVote
	})
	switch {
	case a.state == installingSnapshot:
		a.deferred = append(a.deferred, m)
	case m.GetSnapshot() != nil:
		a.becomeInstalling(m)
	default:
		a.write(m)
	}
}

func (a *logAppender) write(m *raftpb.Message) {
	r := a.replica
	r.log.Append(m.GetEntries())
	if m.Term != nil {
		// A new commit index alone is not worth an fsync; it goes with the next write.
		if m.GetTerm() != r.log.CurrentTerm || m.GetVote() != r.log.Vote {
			r.log.MarkChanged()
		}
		r.log.CurrentTerm, r.log.Vote = m.GetTerm(), m.GetVote()
		r.log.Commit = m.GetCommit()
	}
	r.afterWrite(r.raft.newResponder(m))
	r.recovery.finishIfCaughtUp()
}

// becomeInstalling installs the received snapshot, which Raft has accepted in m.
func (a *logAppender) becomeInstalling(m *raftpb.Message) {
	r := a.replica
	a.state, a.deferred = installingSnapshot, []*raftpb.Message{m}
	staged, startedAt := r.receiver.takeImport(), r.node.now
	r.fastForward.cancel()
	r.applier.setDispatched(staged.Snapshot)
	r.applier.restoreState(staged.Snapshot, func() error { return r.log.InstallStore(staged) }, func() {
		duration := (r.node.now - startedAt).Round(time.Millisecond)
		r.logger.Info("snapshot installed", "index", staged.Snapshot.Index, "duration", duration)
		r.counters.InstalledSnapshotCount++
		a.resetLog(staged.Snapshot)
		a.becomeAppending()
	})
}

func (a *logAppender) becomeAppending() {
	deferred := a.deferred
	a.state, a.deferred = appending, nil
	for _, m := range deferred {
		a.write(m)
	}
}

// resetLog discards every entry, and continues the log after snapshot.
func (a *logAppender) resetLog(snapshot storage.Snapshot) {
	r := a.replica
	previousFileID := r.log.Snapshot.FileID
	r.log.Reset(snapshot)
	r.snapshots.removeFileAfterWrite(previousFileID)
}
