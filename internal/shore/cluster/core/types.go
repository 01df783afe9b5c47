package core

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/store"
)

// ErrUnavailable means that a replica cannot confirm that it is up to date. Errors wrap it with the reason.
var ErrUnavailable = errors.New("unavailable")

// ErrPeerReady is the ErrUnavailable of a replica whose peer has lately reported that it serves the site.
var ErrPeerReady = fmt.Errorf("%w", ErrUnavailable)

// ErrCutOff is the ErrPeerReady of a replica with a good path to that peer, if it is the target of a move, or is intact
// but lacks its leader or lags.
var ErrCutOff = fmt.Errorf("%w", ErrPeerReady)

// ErrDiskSlow is the ErrUnavailable of a replica that leaves reads to a peer with a much faster disk.
var ErrDiskSlow = fmt.Errorf("%w, because its disk is slow", ErrUnavailable)

// Entry is one committed batch of commands. Without commands there is one every 100 ms, or on a site that has long
// had neither commands nor readers, at least every 5 s.
type Entry struct {
	// Index rises, with gaps where Raft has entries of its own.
	Index uint64
	// TimeMs is cluster time when the leader made the entry. It never decreases.
	TimeMs int64
	// Era is that of TimeMs, or 0 in an entry of format version 1.
	Era clock.Era
	// Epoch is that of the leader that made the entry.
	Epoch Epoch
	// Capabilities holds those that are active as of the entry.
	Capabilities capability.Set
	// Commands may be retained but not modified.
	Commands [][]byte
}

// Epoch describes a lineage to the state machine. A leader makes an entry before it adds a second
// voter, so the state machine learns a new epoch before any command is applied or read is served in it.
type Epoch struct {
	// ID is 0 in an entry of format version 1.
	ID uint64
	// IsRollback means that a restore or a forced recovery started the epoch, from a state that can
	// lack acknowledged entries.
	IsRollback bool
}

// StateMachine is one site's replicated state. Its methods are never called concurrently, and
// an error stops the node. A panic stops the replica.
//
// After a restart the entries since the last snapshot are applied again to a store that may
// already hold their effects and those of later entries, so writes to the store must be
// idempotent. They need no sync.
type StateMachine interface {
	Apply(Entry) error
	// Snapshot writes buffered data to the store and captures the state quickly. The function
	// that it returns runs concurrently with later calls of Apply.
	Snapshot() (func(io.Writer) error, error)
	// Restore replaces the state. It can follow calls of Apply, when a peer's snapshot has
	// replaced the store.
	Restore(io.Reader) error
}

// Digester is a StateMachine whose replicas compare their states.
type Digester interface {
	// GetDigest follows each Apply, and summarizes its outputs. It must not depend on when snapshots were restored.
	GetDigest() uint64
	// ReleaseOutputs reports that a peer has verified the entries through index, which may now be acknowledged.
	// It can run concurrently with any other method, and must not block.
	ReleaseOutputs(index uint64)
}

// ClockWitness is a StateMachine that knows wall clocks outside shore.
type ClockWitness interface {
	// ListClockLeadsMs returns how far those that the last entry has reported are ahead of its cluster time.
	ListClockLeadsMs() []int64
}

// Scheduled is a StateMachine that shares processors with those of other sites.
type Scheduled interface {
	// BeginTurn precedes each run of consecutive calls of Apply and Snapshot, and can wait. endTurn follows them.
	BeginTurn() (endTurn func())
}

// Options configure a node.
type Options struct {
	Name     string
	Topology topology.Topology
	// HasCatalog adds the group topology.CatalogName to every topology.
	HasCatalog bool
	// Seed must differ for each start of each node: nonces and member IDs derive from it.
	Seed            [32]byte
	Logger          *slog.Logger
	NewStateMachine func(site string, store store.Store) StateMachine
	// SnapshotInterval bounds the log that a restart applies again. The default is 25 s, or more with a
	// SnapshotAdvisor.
	SnapshotInterval time.Duration
	// RetainedEntryCount is the number of entries kept before the snapshot. A replica that lags
	// further needs the site's whole history. The default is 20 minutes of a busy site.
	RetainedEntryCount uint64
	// MinFastForwardBytes is the storage.Log.EstimateStateBytes from which a restarted replica asks a peer for its
	// state. The default is 512 KiB: a smaller site is replayed within the round trips of a transfer.
	MinFastForwardBytes int64
	// ApplyVersion identifies the logic of StateMachine.Apply. All running nodes must have the same, which the
	// default, the peer protocol's version, ensures.
	ApplyVersion uint64
	// Capabilities holds those of the node's build.
	Capabilities capability.Registry
	// ProposesEarly lets a node with few replicas make entries between its ticks, which takes about 4 ms off a
	// command's latency. Set it where time is real; see journal/decisions/high-lag.md.
	ProposesEarly bool
}

// Message is an envelope for a peer. The network may lose, repeat or reorder it.
type Message struct {
	To   string
	Data []byte
	// Bulk marks a snapshot chunk, which should not delay other messages.
	Bulk bool
}

// JobKind says what a job does.
type JobKind uint8

// The kinds of job.
const (
	// JobLogWrite writes and syncs the logs of all sites.
	JobLogWrite JobKind = iota
	// JobApply runs a state machine.
	JobApply
	// JobSnapshot writes or removes a snapshot file.
	JobSnapshot
	// JobTransfer reads or stages a chunk of a snapshot transfer.
	JobTransfer
)

// Job is blocking work. The caller calls Run, concurrently with the node and other jobs if it
// likes, and then passes the job to Node.Complete.
type Job struct {
	Kind JobKind
	Run  func() error

	queue    *jobQueue
	complete func()
	// queuedAt is a monotonic time.
	queuedAt time.Duration
}

// Output is what a node asks its caller to do.
type Output struct {
	Messages []Message
	Jobs     []*Job
}

// Member is one replica in a site's Raft configuration.
type Member struct {
	Node    string
	ID      uint64
	Learner bool
}

// The roles of a replica.
const (
	RoleLeader     = "leader"
	RoleFollower   = "follower"
	RoleCandidate  = "candidate"
	RoleLearner    = "learner"
	RoleRecovering = "recovering"
)

// Status describes one replica.
type Status struct {
	Site string
	Role string
	// Leader is the leader's node, or empty.
	Leader   string
	IsLeader bool
	// Ready means that the replica is a voter, follows a leader and is up to date. Otherwise Reason says why not.
	Ready  bool
	Reason string
	// HasAgreedState is false without data, and after an upgrade until the state is known to equal the leader's.
	// Such a replica must acknowledge nothing from its state machine.
	HasAgreedState bool
	// Era is that of the node's cluster time.
	Era clock.Era

	Term, CommitIndex, AppliedIndex, SnapshotIndex uint64
	// VerifiedIndex is that of the last entry of which a peer has made the same.
	VerifiedIndex uint64
	// Members is shared and must not be modified.
	Members []Member
	Counters
}

// Counters count a replica's events since the process started.
type Counters struct {
	LeaderChangeCount, SnapshotCount, InstalledSnapshotCount, RejoinCount uint64
	// FastForwardCount is 1 if a peer's state has replaced the replay after the start.
	FastForwardCount uint64
	// OutvotedCount counts the states that two peers have contradicted.
	OutvotedCount uint64
	// DroppedCommandCount counts proposals that were too large, too many or not committed in time.
	DroppedCommandCount uint64
}

// ExportCallback receives an export, which it must close, or the reason why there is none.
type ExportCallback func(*storage.Export, error)
