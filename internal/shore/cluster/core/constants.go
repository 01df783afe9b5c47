package core

import "time"

// TickInterval is how often the caller should call Node.Tick. A leader makes at most one entry
// per tick, and the sites of a node tick together, so that they share messages and fsyncs.
const TickInterval = 10 * time.Millisecond

// MaxMessageBytes bounds a message. The largest is a snapshot chunk that ends with a large value.
const MaxMessageBytes = 64 << 20

// MaxCommandBytes bounds a command.
const MaxCommandBytes = 1 << 20

// Failure detection. These durations count only time in which the node itself was running. They are those of a LAN, and
// their users add the round trips that they wait for, of at most maxRoundTrip each.
const (
	maxRoundTrip = 500 * time.Millisecond
	// roundTripWindow is the time after which the shortest and the longest round trip are measured anew.
	roundTripWindow = 500 * time.Millisecond
	// keepaliveInterval is the longest time without an envelope to a peer.
	keepaliveInterval = 30 * time.Millisecond
	heartbeatInterval = 30 * time.Millisecond
	// quorumCheckHeartbeats is the least number of unanswered rounds of heartbeats after which a leader steps down.
	quorumCheckHeartbeats = 8
	leaderTimeout         = 150 * time.Millisecond
	// campaignStagger separates the voters' first campaigns, which avoids split votes.
	campaignStagger = 20 * time.Millisecond
	// preVoteTimeout is short because a pre-vote disturbs no one.
	preVoteTimeout = 50 * time.Millisecond
	// A vote's timeout doubles with each failed term, because a vote waits for an fsync.
	minVoteTimeout   = 100 * time.Millisecond
	maxVoteTimeout   = 5 * time.Second
	reportInterval   = 100 * time.Millisecond
	reportLifetime   = 500 * time.Millisecond
	topologyInterval = time.Second
	// slowDelay is the time for a write or an answer beyond which a voter yields to one that needs half as long.
	slowDelay = 250 * time.Millisecond
	// maxWriteDuration stops a node whose disk hangs, which bounds what waits for the write.
	maxWriteDuration = time.Minute
)

// A voter is excluded after this silence. Only a closed connection tells a stop from a partition, which may end just as
// another begins.
const (
	closedExclusionDelay = 500 * time.Millisecond
	silentExclusionDelay = time.Minute
)

// Proposals.
const (
	forwardTimeout  = 200 * time.Millisecond
	commandLifetime = 10 * time.Second
	maxQueuedBytes  = 8 << 20
	// batchBytes ends an entry, a forwarded batch, an append message and an apply job.
	batchBytes          = 512 << 10
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 512
	maxUncommittedBytes = 32 << 20
	// A node with at most maxEarlyReplicaCount replicas makes an entry between its ticks, once per minEarlyInterval.
	maxEarlyReplicaCount = 4
	minEarlyInterval     = TickInterval / 2
)

// Entries without commands.
const (
	minIdleInterval, maxIdleInterval = 100 * time.Millisecond, 5 * time.Second
	idleDivisor                      = 20
	// An entry costs a node as much as a hundred readings, so the least interval grows with its replicas.
	idleIntervalPerReplica, maxInitialIdleInterval = 2 * time.Millisecond, time.Second
	// maxWaitingCount is the number of entries that the leader has yet to apply at which such entries pause.
	maxWaitingCount = 2
	// sleepDelay keeps all replicas awake after a change of the node or of a peer. It exceeds closedExclusionDelay.
	sleepDelay = time.Second
	// readMemory is the longest interval between reads that keeps a site at minIdleInterval.
	readMemory = 500 * time.Millisecond
	// Members that are not ready get an entry per memberWakeInterval, on at most maxWakeCount sites per reportInterval.
	memberWakeInterval = 300 * time.Millisecond
	maxWakeCount       = 100
)

// Reads.
const (
	readRetryInterval = 50 * time.Millisecond
	// confirmTimeout outlasts a failover.
	confirmTimeout = 400 * time.Millisecond
	barrierTimeout = 1500 * time.Millisecond
	// maxApplyLagMs is the age of the last verified entry at which a replica stops being ready.
	maxApplyLagMs   = 1000
	maxBarrierCount = 1 << 16
)

// Snapshots and membership.
const (
	defaultSnapshotInterval    = 25 * time.Second
	defaultRetainedEntryCount  = 120_000
	defaultMinFastForwardBytes = 512 << 10
	chunkRetryInterval         = 500 * time.Millisecond
	transferTimeout            = 30 * time.Second
	// verifyTimeout is how long a snapshot waits for a peer to verify its last entry.
	verifyTimeout = time.Second
	// installDelay is how long a leader waits for the install before it probes the receiver again.
	installDelay = 2 * time.Second
	// rebalanceDelay is how long the preferred leader must have been ready.
	rebalanceDelay, maxRebalanceDelay = 10 * time.Second, 10 * time.Minute
	handoverInterval                  = time.Second
	// deletionDelay lets the reads finish that began before a replica was removed.
	deletionDelay = 10 * time.Second
)

// progressMemory is how long a replica reports a chunk as progress. The controller reads the reports once a second.
const progressMemory = 5 * time.Second
