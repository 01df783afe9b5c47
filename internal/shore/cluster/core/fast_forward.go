package core

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// FastForwarder is a Digester whose restarted replica can take a peer's state, together with the writes of the entries
// that it has missed. That costs a fraction of applying them again.
type FastForwarder interface {
	// TakeWrites follows each Apply, and returns its storage.EntryWrites.Pairs. isPortable is false if the entry has
	// changed the store in another way, or in one that depends on the replica.
	TakeWrites() (pairs []byte, isPortable bool)
	// CaptureState is Snapshot for a state that this replica does not store.
	CaptureState() (func(io.Writer) error, error)
	// AdoptState is Restore for a peer's later state, while the store stays the replica's own. After an error the
	// state is unchanged, and the replica applies its log instead.
	AdoptState(io.Reader) error
}

const (
	// fetchTimeout lets a peer encode its largest site, during which it sends no part.
	fetchTimeout = 10 * time.Second
	// Below minStateBytesPerSecond, one processor replays a minute of a site faster than its state arrives.
	minStateBytesPerSecond = 4 << 20
)

type fastForwardPhase uint8

const (
	// fastForwardOff: committed entries are dispatched. In the other phases they are deferred.
	fastForwardOff fastForwardPhase = iota
	// awaitingSource: Node.fetchQueue has yet to choose a peer.
	awaitingSource
	// fetchingState: the request has gone to source.
	fetchingState
	// awaitingLog: the update is complete. The store must not get ahead of the log, which a forced recovery can end.
	awaitingLog
	// adoptingState: a job stores the writes and replaces the state.
	adoptingState
)

// fastForward spares a restarted replica the replay of its log. Raft knows nothing of it: the log catches up as usual,
// and the entries that the peer's state covers are dispatched, but not applied. Any failure leads to the replay.
type fastForward struct {
	replica *replica
	phase   fastForwardPhase
	// stateBytes is storage.Log.EstimateStateBytes.
	stateBytes int64
	request    stateRequest
	source     *peer
	// parts holds what has arrived of the update, which ends with the entry at index.
	parts [][]byte
	index uint64
	// progressAt is an uptime: in awaitingSource the last at which a peer was ready, or 0, then that of the request,
	// then that of the first part, and in awaitingLog the last at which the replica had a leader.
	progressAt time.Duration
	// deferred holds Raft's messages to the apply thread.
	deferred []*raftpb.Message
	// skippedIndex is that of the last entry that the state machine must not get.
	skippedIndex uint64
}

// beginIfWorthwhile runs at the start of the node, before any apply job.
func (f *fastForward) beginIfWorthwhile() {
	r, n := f.replica, f.replica.node
	if _, isSupported := r.applier.machine.(FastForwarder); !isSupported || !r.hasData() {
		return
	}
	var err error
	if f.stateBytes, err = r.log.EstimateStateBytes(batchBytes); err != nil {
		n.Fail(err)
	} else if f.stateBytes >= n.options.MinFastForwardBytes {
		f.phase = awaitingSource
		f.request = stateRequest{snapshotIndex: r.log.Snapshot.Index, storedIndex: r.log.GetStoredIndex()}
		n.fetchQueue.addReplica(r)
	}
}

// isActive reports whether the state machine can be ahead of the dispatched entries, now or after the queued jobs.
func (f *fastForward) isActive() bool {
	return f.phase != fastForwardOff || f.replica.applier.dispatched.Index < f.skippedIndex
}

// finish dispatches the deferred entries, of which the state machine gets those after skippedIndex.
func (f *fastForward) finish(skippedIndex uint64) {
	deferred := f.deferred
	*f = fastForward{replica: f.replica, skippedIndex: skippedIndex}
	for _, m := range deferred {
		f.replica.applier.dispatchEntries(m)
	}
	f.replica.markDirty()
}

// cancel precedes the install of a snapshot, whose membership Raft already has. It drops the deferred entries.
func (f *fastForward) cancel() {
	deferred := f.deferred
	*f = fastForward{replica: f.replica}
	for _, m := range deferred {
		f.replica.raft.newResponder(m)()
	}
}

func (f *fastForward) fallBack(reason string) {
	f.replica.logger.Info("replaying the log, because " + reason)
	if f.phase == fetchingState {
		f.acknowledge(f.source, f.request.transferID, stateCancelled)
	}
	f.finish(0)
}

func (f *fastForward) requestState(source *peer) {
	r := f.replica
	f.phase, f.source, f.progressAt = fetchingState, source, r.node.uptime
	f.request.transferID = r.node.bootID
	r.sendToPeer(source, itemStateRequest, f.request.appendTo(nil))
}

func (f *fastForward) acknowledge(p *peer, transferID, receivedBytes uint64) {
	f.replica.sendToPeer(p, itemStateRequest,
		stateRequest{transferID: transferID, receivedBytes: receivedBytes}.appendTo(nil))
}

func (f *fastForward) receivePart(p *peer, kind itemKind, payload []byte) error {
	r := f.replica
	part, err := parseStatePart(payload)
	if err != nil {
		return err
	}
	switch {
	case f.phase != fetchingState || p != f.source || part.transferID != f.request.transferID:
		f.acknowledge(p, part.transferID, stateCancelled)
	case kind == itemStateRefusal:
		f.fallBack(p.name + " has refused its state")
	case part.offset != f.request.receivedBytes || part.offset > 0 && part.index != f.index:
		f.fallBack("a part of the state of " + p.name + " was lost")
	default:
		f.parts, f.index, p.statePartAt = append(f.parts, part.data), part.index, r.node.uptime
		f.request.receivedBytes += uint64(len(part.data))
		f.acknowledge(p, part.transferID, f.request.receivedBytes)
		if f.request.receivedBytes >= part.totalBytes {
			f.phase = awaitingLog
		}
		if part.offset == 0 || f.phase == awaitingLog {
			f.progressAt = r.node.uptime
		}
	}
	return nil
}

// tick runs every TickInterval, until phase is fastForwardOff.
func (f *fastForward) tick() {
	r, n := f.replica, f.replica.node
	if f.phase == awaitingLog && r.raft.hasLeader() {
		f.progressAt = n.uptime
	}
	switch {
	case f.phase == adoptingState:
	case f.phase == awaitingLog && r.log.GetApplicableIndex() >= f.index:
		f.adoptState()
	case r.raft.isLeader():
		f.fallBack("the replica leads")
	case f.phase == awaitingLog && n.uptime-f.progressAt >= stateTimeout:
		f.fallBack("the site has no leader")
	case f.phase != fetchingState:
	case !f.source.hasReported || n.uptime-f.source.reportedAt >= stateTimeout ||
		n.uptime-max(f.progressAt, f.source.statePartAt) >= fetchTimeout:
		f.fallBack(f.source.name + " has not sent its state")
	case len(f.parts) > 0 && n.uptime-f.progressAt >= stateTimeout &&
		float64(f.request.receivedBytes) < minStateBytesPerSecond*(n.uptime-f.progressAt).Seconds():
		f.fallBack("the path from " + f.source.name + " is too slow for its state")
	}
}

var errUpdateUnusable = errors.New("the peer's state is unusable")

func (f *fastForward) adoptState() {
	r, a, log, parts, index := f.replica, &f.replica.applier, f.replica.log, f.parts, f.index
	f.phase, f.parts = adoptingState, nil
	var err error
	r.submitMachineJob(&a.queue, func() error {
		data := bytes.Join(parts, nil)
		clear(parts)
		if err = a.applyUpdate(log, data, index); errors.Is(err, errUpdateUnusable) {
			return nil
		}
		return err
	}, func() {
		switch {
		case f.phase != adoptingState: // a snapshot with the whole store follows
		case err != nil:
			f.fallBack(err.Error())
		default:
			r.logger.Info("fast-forwarded to a peer's state", "node", f.source.name, "index", index,
				"bytes", f.request.receivedBytes)
			r.counters.FastForwardCount++
			r.verifier.resetState(index)
			f.finish(index)
		}
	})
}

// applyUpdate runs in an apply job, after the restore of the replica's own snapshot. After an errUpdateUnusable the
// store can be ahead of the state, as after any restart.
func (a *applier) applyUpdate(log *storage.Log, data []byte, index uint64) error {
	update, err := storage.ParseStateUpdate(data)
	if err != nil {
		return fmt.Errorf("%w: %w", errUpdateUnusable, err)
	}
	own, other := a.jobAgreement, update.Agreement
	if !a.isDecided(own) || !a.isDecided(other) || own.Own != other.Own {
		return fmt.Errorf("%w: the stores can differ after an upgrade", errUpdateUnusable)
	}
	if err := a.replica.node.options.Capabilities.CheckActive(other.Capabilities); err != nil {
		return err
	}
	for _, writes := range update.Writes {
		if err := log.StoreWrites(writes, other); err != nil {
			return err
		}
	}
	if err := log.MarkApplied(index, other.Capabilities); err != nil {
		return err
	}
	a.replica.verifier.gate.startedIndex.Store(index)
	if err := a.machine.(FastForwarder).AdoptState(bytes.NewReader(update.State)); err != nil {
		return fmt.Errorf("%w: %w", errUpdateUnusable, err)
	}
	a.jobAgreement = other
	return nil
}
