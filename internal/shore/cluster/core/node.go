package core

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/clustertime"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// Node is not safe for concurrent use. Each now is the process's monotonic time. The caller
// calls Flush after every other call that takes now, or after a batch of them.
type Node struct {
	options Options
	// planned has the plan's replicas and the controller's placement, and topology is what those resolve to.
	planned, topology topology.Topology
	disk              *storage.Disk
	random            *rand.Rand
	clock             *clustertime.Clock
	bootID            uint64
	peers             []*peer
	replicas          []*replica
	// replicasBySite indexes replicas, and placements indexes topology.
	replicasBySite map[string]*replica
	placements     map[string]sitePlacement
	// dirtyReplicas holds those that the next Flush visits, and digestSenders those with unsent digests.
	dirtyReplicas, digestSenders []*replica
	placementVersion             uint64
	// wakeCount counts the entries for members that are not ready, in this reportInterval.
	wakeCount int
	// catchUpBytes is what leaders may still read for members that are behind. One message can overdraw it.
	catchUpBytes int
	// applyCount is the number of running apply jobs.
	applyCount int
	writer     logWriter
	publisher  reportPublisher
	snapshots  snapshotQueue
	jobs       []*Job
	sealed     []Message
	stopping   bool
	err        error
	// journalBytes is the size of all replicas' writeJournals.
	journalBytes int
	fetchQueue   fetchQueue
	stateSender  stateSender
	// gateways is the last argument of SetGateways.
	gateways map[string][]Gateway

	now, lastTick time.Duration
	// uptime omits pauses of this process, so that a node never takes its own stall for a peer's.
	uptime                   time.Duration
	nextRaftTick, nextReport time.Duration
	// roundTrip is the distance to the peers that the timers follow.
	roundTrip time.Duration
	condition nodeCondition
	load      loadMonitor
	// awakeUntil is the uptime before which no replica sleeps.
	awakeUntil time.Duration
	// overloadEnd is the uptime until which the last ReportOverload counts.
	overloadEnd time.Duration
}

// New starts a node on disk, which the caller closes once the node and its jobs are finished.
func New(options Options, disk *storage.Disk, now time.Duration, wallMs int64) (*Node, error) {
	options.SnapshotInterval = cmp.Or(options.SnapshotInterval, defaultSnapshotInterval)
	options.RetainedEntryCount = cmp.Or(options.RetainedEntryCount, defaultRetainedEntryCount)
	options.MinFastForwardBytes = cmp.Or(options.MinFastForwardBytes, defaultMinFastForwardBytes)
	options.ApplyVersion = cmp.Or(options.ApplyVersion, envelopeVersion)
	n := &Node{
		options:  options,
		disk:     disk,
		now:      now,
		lastTick: now,
		random:   rand.New(rand.NewChaCha8(options.Seed)),
		writer:   logWriter{queue: jobQueue{kind: JobLogWrite, name: "write the log"}},

		replicasBySite: map[string]*replica{},
	}
	n.fetchQueue.node, n.stateSender.node = n, n
	n.bootID = n.random.Uint64()
	// Without data, the node holds nothing that was served, and no origin shows which deployment its time is from.
	var stored clustertime.State
	if slices.ContainsFunc(disk.GetLogs(), func(log *storage.Log) bool { return log.Last.Index > 0 }) {
		stored = disk.Clock
	}
	n.clock = clustertime.New(stored, uint32(n.bootID), now, wallMs)
	chosen, err := chooseTopology(options.Topology, disk.Topology)
	if err != nil {
		return nil, err
	}
	if err := ChooseSecondVoters(disk, options.Name, options.Topology); err != nil {
		return nil, err
	}
	for _, log := range disk.GetLogs() {
		if !isMemberOn(log.MemberID, options.Name) {
			return nil, fmt.Errorf("the data directory belongs to another node, not to %s", options.Name)
		}
		n.addReplica(log)
	}
	n.adoptTopology(chosen)
	return n, n.err
}

func (n *Node) findReplica(site string) *replica { return n.replicasBySite[site] }

// getReplica returns site's replica for a call from outside, or an ErrUnavailable.
func (n *Node) getReplica(now time.Duration, site string) (*replica, error) {
	n.now = now
	if n.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, n.err)
	}
	if r := n.findReplica(site); r != nil && r.err != nil {
		return nil, r.newUnavailableError()
	} else if r != nil {
		return r, nil
	}
	return nil, fmt.Errorf("%w: node %s holds no replica of site %s", ErrUnavailable, n.options.Name, site)
}

// Tick advances the timers. wallMs is this node's wall clock, which may be wrong.
func (n *Node) Tick(now time.Duration, wallMs int64) {
	if n.err != nil {
		return
	}
	tickDelay := now - n.lastTick
	n.uptime += min(tickDelay, 2*TickInterval)
	n.now, n.lastTick = now, now
	if lead := n.clock.Tick(now, wallMs); lead.IsFollowed {
		n.options.Logger.Warn("cluster time was behind the wall clocks and has stepped forward; "+
			"the sources' timestamps were refused as future ones until now", "step_ms", lead.Ms)
	} else if lead.Ms > 0 {
		n.options.Logger.Warn("most wall clocks are ahead of cluster time, which does not follow them: "+
			"repair the time service, or, only if the clocks are right, stop all shore nodes and then start them",
			"lead_ms", lead.Ms)
	}
	n.tickPaths()
	n.refillCatchUpBudget()
	n.wakeIfChanged()
	for n.nextRaftTick <= n.uptime+TickInterval/2 {
		n.nextRaftTick += TickInterval
		n.tickReplicas()
		n.sendDigests()
	}
	if n.uptime >= n.nextReport {
		n.nextReport, n.wakeCount = n.uptime+reportInterval, 0
		n.maintainReplicas()
	}
	n.startQueuedSnapshots()
	n.fetchQueue.tick()
	n.stateSender.advanceTransfers()
	n.load.update(n, tickDelay)
	if n.getWriteDuration() > maxWriteDuration {
		n.Fail(fmt.Errorf("a write to the disk has not finished in %v; repair the disk and restart the node",
			maxWriteDuration))
	}
}

// Flush returns the messages and jobs that the calls since the last Flush have produced.
func (n *Node) Flush() Output {
	for index := 0; index < len(n.dirtyReplicas) && n.err == nil; index++ {
		r := n.dirtyReplicas[index]
		if n.findReplica(r.site) == r {
			r.flush()
		}
		r.publishSummary()
		r.isDirty = false
	}
	n.dirtyReplicas = n.dirtyReplicas[:0]
	if n.err != nil {
		return Output{}
	}
	n.startWrite()
	// The sites that apply entries at the same time share a message. The next tick sends at the latest.
	if n.applyCount == 0 {
		n.sendDigests()
	}
	for _, p := range n.peers {
		n.sealEnvelope(p)
	}
	output := Output{Messages: n.sealed, Jobs: n.jobs}
	n.sealed, n.jobs = nil, nil
	return output
}

// Fail stops the node: it sends nothing more and every barrier and export fails.
func (n *Node) Fail(err error) {
	if n.err != nil {
		return
	}
	n.err = err
	for _, r := range n.replicas {
		r.cancelRequests(fmt.Errorf("%w: %w", ErrUnavailable, err))
		r.publishSummary()
	}
}

// Err returns the error that stopped the node, or nil.
func (n *Node) Err() error { return n.err }

// BeginShutdown makes the node hand over its leaderships and seek no new ones.
func (n *Node) BeginShutdown() { n.stopping = true }

// IsDrained reports whether stopping the node now would cause no election and drop no command.
func (n *Node) IsDrained() bool {
	return n.err != nil || !slices.ContainsFunc(n.replicas, func(r *replica) bool {
		return r.raft.isLeader() && r.handover.findSuccessor() != 0 || len(r.proposer.pending) > 0 ||
			r.exclusion.isReleasing()
	})
}

// GetClock returns the node's cluster time.
func (n *Node) GetClock() *clustertime.Clock { return n.clock }

// GetSites returns the sorted names of the sites that have a replica on this node.
func (n *Node) GetSites() []string {
	sites := make([]string, len(n.replicas))
	for index, r := range n.replicas {
		sites[index] = r.site
	}
	slices.Sort(sites)
	return sites
}

// GetOutputGate returns the gate of site's state machine, or nil.
func (n *Node) GetOutputGate(site string) *OutputGate {
	if r := n.findReplica(site); r != nil {
		return r.verifier.gate
	}
	return nil
}

// GetStateMachine returns the state machine of site's replica, or nil.
func (n *Node) GetStateMachine(site string) StateMachine {
	if r := n.findReplica(site); r != nil {
		return r.applier.machine
	}
	return nil
}
