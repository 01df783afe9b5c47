package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// applier is Raft's apply thread. It runs the state machine in jobs.
type applier struct {
	replica *replica
	machine StateMachine
	queue   jobQueue
	// lastBatch is that of the last queued job with entries, or nil.
	lastBatch *entryBatch
	// dispatched describes the state after the queued jobs.
	dispatched storage.Snapshot
	// index, timeMs and era describe the state now. era is 0 from a restore until the next entry.
	index  uint64
	timeMs int64
	era    clock.Era
	// lastCommandIndex and lastCommandTimeMs are those of the last dispatched entry with commands, or of a snapshot.
	lastCommandIndex  uint64
	lastCommandTimeMs int64
	// isSuspended means that the state machine did not get the last entry.
	isSuspended bool
	// version is Options.ApplyVersion.
	version uint64
	// jobAgreement belongs to the jobs of queue, and agreement is its value after the last finished one.
	agreement, jobAgreement storage.Agreement
	activation              activation
}

// Entries join the last job once minMergingJobCount jobs are queued, until it has maxMergedEntryCount.
const minMergingJobCount, maxMergedEntryCount = 3, 16

// entryBatch is the input of an apply job. Entries can join it until the job starts.
type entryBatch struct {
	job     *Job
	entries []committedEntry
	// target describes the state after entries.
	target     storage.Snapshot
	responders []func()
}

// applyResult is what an apply job returns.
type applyResult struct {
	// digests holds those of the entries that ended in an agreed state.
	digests digestWindow
	// records holds one for each entry, if the state machine is a FastForwarder.
	records []journalRecord
	// leadsMs holds the clock leads that the entries of the last one's era report.
	leadsMs []int64
	// activatable is the result of applier.findActivatable.
	activatable capability.Set
}

type committedEntry struct {
	Entry
	entryControl
	// isSoleVoter means that this replica is the only voter as of the entry.
	isSoleVoter bool
}

func (a *applier) setDispatched(snapshot storage.Snapshot) {
	a.dispatched = snapshot
	a.replica.membership.resetCache()
}

// dispatchEntries handles a MsgStorageApply. Membership changes take effect here, in log order
// with the snapshots that Raft restores; the state machine follows in a job.
func (a *applier) dispatchEntries(m *raftpb.Message) {
	r := a.replica
	var entries []committedEntry
	for _, entry := range m.GetEntries() {
		var err error
		if entry.GetType() != raftpb.EntryNormal {
			err = a.applyMembershipChange(entry)
		} else if len(entry.GetData()) > 0 {
			entries, err = a.appendEntry(entries, entry)
		}
		if err != nil {
			r.node.Fail(fmt.Errorf("log entry %d of site %s: %w", entry.GetIndex(), r.site, err))
			return
		}
		a.dispatched.Position = storage.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	r.node.clock.Advance(r.node.now, a.dispatched.TimeMs)
	if !a.mayExtendBatch() {
		a.submitBatch()
	}
	batch := a.lastBatch
	batch.entries, batch.target = append(batch.entries, entries...), a.dispatched
	batch.responders = append(batch.responders, r.raft.newResponder(m))
}

// mayExtendBatch reports whether the last job is that of lastBatch, and far from starting. Each job's end waits for the
// node's inbox, so a site with many entries a second would otherwise never catch up on a busy node.
func (a *applier) mayExtendBatch() bool {
	jobs := a.queue.jobs
	return len(jobs) >= minMergingJobCount && a.lastBatch != nil && jobs[len(jobs)-1] == a.lastBatch.job &&
		len(a.lastBatch.entries) < maxMergedEntryCount
}

// submitBatch queues a job for a new lastBatch, which the caller fills before the next Flush.
func (a *applier) submitBatch() {
	r, log, batch := a.replica, a.replica.log, new(entryBatch)
	var result applyResult
	r.submitMachineJob(&a.queue, func() (err error) {
		defer a.beginTurn()()
		result, err = a.applyEntries(log, batch.entries)
		return err
	}, func() {
		a.finishUpdate(batch.target, func() { a.finishBatch(batch, result) })
	})
	batch.job, a.lastBatch = a.queue.jobs[len(a.queue.jobs)-1], batch
}

// beginTurn is called once per job. A job that waited for a second turn could deadlock the node.
func (a *applier) beginTurn() (endTurn func()) {
	if scheduled, isScheduled := a.machine.(Scheduled); isScheduled {
		return scheduled.BeginTurn()
	}
	return func() {}
}

func (a *applier) finishBatch(batch *entryBatch, result applyResult) {
	r := a.replica
	if a.lastBatch == batch {
		a.lastBatch = nil
	}
	if len(batch.entries) > 0 {
		last := batch.entries[len(batch.entries)-1]
		a.era, a.isSuspended = last.Era, last.isSuspended
		a.activation.activatable = result.activatable
		r.node.clock.ObserveWitnesses(r.node.now, a.era, result.leadsMs)
		r.journal.addRecords(result.records)
		r.verifier.addOwnDigests(result.digests, last.isSoleVoter)
	}
	for _, respond := range batch.responders {
		respond()
	}
}

// appendEntry parses a committed entry and appends it to entries.
func (a *applier) appendEntry(entries []committedEntry, entry *raftpb.Entry) ([]committedEntry, error) {
	data, err := parseEntryData(entry.GetData())
	if err != nil {
		return nil, err
	}
	a.replica.proposer.releaseCommands(data.marks)
	a.replica.snapshots.replay.addCommands(data.commands)
	a.dispatched.TimeMs = max(a.dispatched.TimeMs, data.timeMs)
	if len(data.commands) > 0 {
		a.lastCommandIndex, a.lastCommandTimeMs = entry.GetIndex(), a.dispatched.TimeMs
	}
	if entry.GetIndex() <= a.replica.fastForward.skippedIndex {
		return entries, nil
	}
	return append(entries, committedEntry{
		Entry: Entry{
			Index: entry.GetIndex(), TimeMs: a.dispatched.TimeMs, Era: data.era, Epoch: data.epoch,
			Commands: data.commands,
		},
		entryControl: data.entryControl,
		isSoleVoter:  slices.Equal(a.dispatched.Membership.Voters, []uint64{a.replica.log.MemberID}),
	}), nil
}

// applyEntries runs in a job.
func (a *applier) applyEntries(log *storage.Log, entries []committedEntry) (result applyResult, err error) {
	for _, entry := range entries {
		if err := a.activateCapabilities(&entry); err != nil {
			return result, err
		}
		if err := log.MarkApplied(entry.Index, entry.Capabilities); err != nil {
			return result, err
		}
		if err := a.applyEntry(entry); err != nil {
			return result, fmt.Errorf("entry %d: %w", entry.Index, err)
		}
		a.replica.summary.appliedTimeMs.Store(entry.TimeMs)
		agreement := a.jobAgreement
		isAgreed := a.isDecided(agreement) && agreement.Own == agreement.Agreed
		if isAgreed {
			result.digests = append(result.digests, stateDigest{entry.Index, agreement.Digest, entry.TimeMs})
		}
		if machine, hasWrites := a.machine.(FastForwarder); hasWrites {
			pairs, isPortable := machine.TakeWrites()
			result.records = append(result.records,
				journalRecord{storage.NewEntryWrites(entry.Index, pairs), agreement.Digest, isPortable && isAgreed})
		}
		result.activatable = a.findActivatable(&entry)
		witness, isWitness := a.machine.(ClockWitness)
		if isWitness && !entry.isSuspended && entry.Era == entries[len(entries)-1].Era {
			result.leadsMs = append(result.leadsMs, witness.ListClockLeadsMs()...)
		}
	}
	return result, nil
}

func (a *applier) applyEntry(entry committedEntry) error {
	a.replica.verifier.gate.startedIndex.Store(entry.Index)
	if err := a.advanceAgreement(entry); err != nil || entry.isSuspended {
		return err
	}
	if err := a.machine.Apply(entry.Entry); err != nil {
		return err
	}
	if digester, isDigester := a.machine.(Digester); isDigester {
		a.jobAgreement.ExtendDigest(digester.GetDigest())
	}
	return nil
}

func (a *applier) applyMembershipChange(entry *raftpb.Entry) error {
	r := a.replica
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return err
	}
	if entry.GetIndex() <= a.dispatched.Membership.Index {
		return nil
	}
	state := r.raft.getForInput().ApplyConfChange(change)
	a.dispatched.Membership = storage.Membership{
		Index: entry.GetIndex(), Voters: state.Voters, Learners: state.Learners, Outgoing: state.VotersOutgoing,
	}
	r.membership.resetCache()
	// With an older commit index, a restart would return to a quorum that includes a lost member.
	r.log.MarkChanged()
	r.logger.Info("membership changed", "index", entry.GetIndex(), "members", fmt.Sprint(r.membership.listMembers()))
	return nil
}

// submitUpdate queues update, after which the state machine is at target.
func (a *applier) submitUpdate(target storage.Snapshot, update func() error, complete func()) {
	n := a.replica.node
	n.clock.Advance(n.now, target.TimeMs)
	a.replica.submitMachineJob(&a.queue, update, func() { a.finishUpdate(target, complete) })
}

func (a *applier) finishUpdate(target storage.Snapshot, complete func()) {
	a.index, a.timeMs, a.agreement = target.Index, target.TimeMs, a.jobAgreement
	complete()
	a.replica.reads.releaseApplied()
}

// restoreState queues prepare and then the restore of the state machine from snapshot.
func (a *applier) restoreState(snapshot storage.Snapshot, prepare func() error, complete func()) {
	a.lastCommandIndex, a.lastCommandTimeMs = snapshot.Index, snapshot.TimeMs
	a.submitUpdate(snapshot, func() (err error) {
		a.jobAgreement = storage.Agreement{ApplyVersion: a.version} // that of the initial state
		a.replica.verifier.gate.startedIndex.Store(snapshot.Index)
		if err := prepare(); err != nil || snapshot.FileID == 0 {
			return err
		}
		a.jobAgreement, err = a.replica.node.disk.ReadState(snapshot.FileID, a.machine.Restore)
		return err
	}, func() {
		a.era, a.activation.activatable = 0, 0
		a.replica.verifier.resetState(snapshot.Index)
		complete()
	})
}

// getLagMs returns for how long the state machine may have been behind.
func (a *applier) getLagMs() int64 { return a.replica.getLagMs(a.timeMs) }
