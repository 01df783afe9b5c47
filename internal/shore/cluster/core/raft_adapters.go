package core

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// raftStorage implements raft.Storage.
type raftStorage struct {
	*storage.Log
	raft *raftInstance
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.CurrentTerm), Vote: new(s.Vote), Commit: new(s.Commit)}
	return state, s.raft.replica.applier.dispatched.Membership.GetConfState(), nil
}

// Entries limits a repeated probe to one entry. Raft repeats an unanswered probe at every heartbeat
// response, and each round of reads has a heartbeat, so full messages would flood a replica that returns.
func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.raft.isRepeatingProbe {
		maxSize = 0
	}
	r := s.raft.replica
	isCatchUp := s.raft.isLeader() && low <= r.applier.index && low > s.Truncated.Index
	if s.raft.isThrottled = isCatchUp && r.node.catchUpBytes <= 0; s.raft.isThrottled {
		return nil, raft.ErrCompacted // Raft has no other error after which it tries again.
	}
	if !isCatchUp {
		return s.Log.Entries(low, high, maxSize)
	}
	entries, err := s.Log.Entries(low, high, min(maxSize, catchUpMessageBytes))
	for _, entry := range entries {
		r.node.catchUpBytes -= getQueuedBytes(entry.GetData())
	}
	return entries, err
}

// Snapshot only makes Raft emit a MsgSnap. The transfer that it starts takes a newer snapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.raft.isThrottled {
		s.raft.isThrottled = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.Log.Snapshot.GetRaftSnapshot(), nil
}

// raftLogger implements raft.Logger. Raft's routine messages, which repeat during an outage, are
// debug output; the replica logs the events that matter to an operator.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) log(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "message", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)                          {}
func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(values ...any)                    { l.log(slog.LevelDebug, "%v", values) }
func (l raftLogger) Infof(format string, values ...any)    { l.log(slog.LevelDebug, format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.log(slog.LevelDebug, "%v", values) }
func (l raftLogger) Warningf(format string, values ...any) { l.log(slog.LevelDebug, format, values...) }
func (l raftLogger) Error(values ...any)                   { l.log(slog.LevelError, "%v", values) }
func (l raftLogger) Errorf(format string, values ...any)   { l.log(slog.LevelError, format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
