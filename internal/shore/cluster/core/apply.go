package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// dispatchEntries handles a MsgStorageApply. Membership changes take effect here, in log order
// with the snapshots that Raft restores; the state machine follows in a job.
func (r *replica) dispatchEntries(m *raftpb.Message) {
	var entries []Entry
	for _, entry := range m.GetEntries() {
		var err error
		if entry.GetType() != raftpb.EntryNormal {
			err = r.applyMembershipChange(entry)
		} else if len(entry.GetData()) > 0 {
			var data entryData
			data, err = parseEntryData(entry.GetData())
			r.releaseCommands(data.marks)
			r.dispatched.TimeMs = max(r.dispatched.TimeMs, data.timeMs)
			entries = append(entries, Entry{
				Index: entry.GetIndex(), TimeMs: r.dispatched.TimeMs, Era: data.era, Epoch: data.epoch,
				Commands: data.commands,
			})
		}
		if err != nil {
			r.node.Fail(fmt.Errorf("log entry %d of site %s: %w", entry.GetIndex(), r.site, err))
			return
		}
		r.dispatched.Position = storage.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	respond := r.newResponder(m)
	r.submitUpdate(r.dispatched, func() error {
		for _, entry := range entries {
			if err := r.machine.Apply(entry); err != nil {
				return fmt.Errorf("entry %d: %w", entry.Index, err)
			}
		}
		return nil
	}, func() {
		if len(entries) > 0 {
			r.appliedEra = entries[len(entries)-1].Era
		}
		respond()
	})
}

func (r *replica) applyMembershipChange(entry *raftpb.Entry) error {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil || entry.GetIndex() <= r.dispatched.Membership.Index {
		return err
	}
	state := r.getRaftForInput().ApplyConfChange(change)
	r.dispatched.Membership = storage.Membership{Index: entry.GetIndex(), Voters: state.Voters, Learners: state.Learners, Outgoing: state.VotersOutgoing}
	r.members = nil
	// With an older commit index, a restart would return to a quorum that includes a lost member.
	r.log.MarkChanged()
	r.logger.Info("membership changed", "index", entry.GetIndex(), "members", fmt.Sprint(r.listMembers()))
	return nil
}

// submitUpdate queues update, after which the state machine is at target.
func (r *replica) submitUpdate(target storage.Snapshot, update func() error, complete func()) {
	r.node.clock.Advance(r.node.now, target.TimeMs)
	r.node.submit(&r.applyQueue, update, func() {
		r.appliedIndex, r.appliedTimeMs = target.Index, target.TimeMs
		complete()
		r.releaseBarriers()
	})
}

// restoreState queues prepare and then the restore of the state machine from snapshot.
func (r *replica) restoreState(snapshot storage.Snapshot, prepare func() error, complete func()) {
	r.submitUpdate(snapshot, func() error {
		if err := prepare(); err != nil || snapshot.FileID == 0 {
			return err
		}
		return r.node.disk.ReadState(snapshot.FileID, r.machine.Restore)
	}, func() {
		r.appliedEra = 0
		complete()
	})
}
