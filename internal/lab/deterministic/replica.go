package deterministic

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/lab/clusterdriver"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin"
)

// A replica may send its peers baseTrafficBytes a second, plus deviceTrafficBytes per device, apart
// from snapshots. More means that replicas answer each other's messages without end.
const baseTrafficBytes, deviceTrafficBytes = 4 << 20, 256 << 10

// replicaProcess is a shore node. Killing it is a power loss: unsynced writes are gone.
type replicaProcess struct {
	process
	topology config.Topology
	disk     *vfs.MemFS
	driver   *clusterdriver.Driver
	// hasLostDisk holds from a wipe or rollback until the replica serves again.
	hasLostDisk bool
	// hasInjectedFault means that the replica may differ from its peers.
	hasInjectedFault bool
	// maxDiskLatency limits the duration of each job.
	maxDiskLatency time.Duration
	// inbox holds the handling of messages that are in flight or wait in a socket.
	inbox    queue[func()]
	sessions []*gatewayConnection
	ticker   ticker
	// sentBytes counts what the replica has sent its peers since trafficTicker last fired.
	sentBytes                        int
	trafficTicker                    ticker
	modelTicker                      ticker
	sealingTicker, maintenanceTicker ticker
	sealedFiles                      *store.SealedFiles
	trainer                          termTrainer
	revisions                        twinRevisions
}

func (s *simulation) createReplicas() {
	topology := config.Topology{Generation: 1, Sites: []config.Site{{Name: siteName}}}
	for index := range config.ReplicaCount {
		name := fmt.Sprint("twin-", index+1)
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: name, PeerAddress: name + ":1", LinkAddress: name + ":2", APIAddress: name + ":3",
		})
		topology.Sites[0].Replicas = append(topology.Sites[0].Replicas, name)
	}
	for _, node := range topology.Nodes {
		r := &replicaProcess{
			process: process{simulation: s, name: node.Name}, topology: topology, maxDiskLatency: 4 * time.Millisecond,
		}
		if s.Stress && s.random.IntN(2) == 0 {
			r.maxDiskLatency += s.drawDuration(100 * time.Millisecond)
		}
		r.disk, r.faults.ClockOffset = vfs.NewCrashableMem(), s.InitialReplicaClockOffset
		r.boot()
		s.replicas = append(s.replicas, r)
	}
	s.updatePeerPaths()
}

func (r *replicaProcess) boot() {
	if r.isRunning {
		return
	}
	r.markStarted()
	logger, capabilities := r.newLogger(), r.startRelease()
	options := core.Options{Name: r.name, Topology: r.topology, Logger: logger, Capabilities: capabilities,
		NewStateMachine: func(site string, storage store.Store) core.StateMachine {
			if site != siteName {
				return catalog.NewMachine()
			}
			r.sealedFiles = storage.Sealed
			return r.setRetention(r.serveRevisions(shore.NewMachine(site, storage,
				twin.Options{
					Parallelism: cmp.Or(r.Parallelism, 1), Retention: r.Retention, PartitionLength: r.PartitionLength,
					RollupRetention: r.RollupRetention,
					Capabilities:    capabilities,
				}, logger)))
		}}
	options.MinFastForwardBytes = r.MinFastForwardBytes
	if r.UsesCatalog {
		options.Topology, options.HasCatalog = r.loadRevision(), true
	}
	if r.Stress {
		options.SnapshotInterval = time.Second + r.drawDuration(8*time.Second)
		options.RetainedEntryCount = 10 + r.random.Uint64N(500)
	}
	var err error
	r.driver, err = clusterdriver.Open(clusterdriver.Options{
		Options: options, FS: r.disk, RunSeed: r.random.Uint64(),
		GetLatency: func(kind core.JobKind) time.Duration {
			if kind == core.JobApply {
				return 0
			}
			return r.drawDuration(r.maxDiskLatency) + r.faults.SyncDelay
		},
	}, r.getNow(), r.getWallMs())
	r.isRunning = err == nil
	r.handleStop(err)
}

func (r *replicaProcess) kill() {
	if !r.isRunning {
		return
	}
	r.isRunning = false
	r.disk = r.driver.Crash()
	r.peerNetwork.EndProcess(r.now, r.name)
	r.inbox = queue[func()]{}
	r.sessions, r.trainer = nil, termTrainer{}
	// A killed process closes its connections; a machine that loses power does not.
	if r.Stress && r.random.IntN(2) == 0 {
		return
	}
	for _, peer := range r.replicas {
		r.sendPeer(peer, func() { peer.driver.LoseConnection(peer.getNow(), r.name) })
	}
}

func (r *replicaProcess) ChangeFaults(change func(*faults.State)) error {
	return r.changeFaults(r, change)
}

func (r *replicaProcess) CopyDisk() (faults.DiskCopy, error) {
	disk := r.disk.CrashClone(vfs.CrashCloneCfg{})
	return newDiskCopy(func() { r.replaceDisk(disk) })
}

func (r *replicaProcess) WipeDisk() error {
	r.replaceDisk(vfs.NewCrashableMem())
	return nil
}

// replaceDisk does nothing while a replica's disk is lost, because the promises cover one at a time.
func (r *replicaProcess) replaceDisk(disk *vfs.MemFS) {
	if !slices.ContainsFunc(r.replicas, func(other *replicaProcess) bool { return other.hasLostDisk }) {
		r.disk, r.hasLostDisk, r.revisions.cached = disk, true, nil
	}
}

// wipeForeignDisks is the operator of Options.WipesForeignDisks.
func (s *simulation) wipeForeignDisks() {
	const statusInterval = 10 * time.Second
	if !s.WipesForeignDisks || s.now%statusInterval != 0 {
		return
	}
	for _, r := range s.replicas {
		if r.hasLostDisk && strings.Contains(r.getStatus().Reason, "different deployments") {
			r.kill()
			r.disk = vfs.NewCrashableMem()
			r.boot()
		}
	}
}

func (r *replicaProcess) InjectDivergence() {
	if machine := r.getMachine(); machine != nil {
		r.hasInjectedFault = true
		// The device may have no live segment at this time, and then there is nothing to corrupt.
		_ = machine.Twin.InjectDivergence(r.devices[r.random.IntN(len(r.devices))].name)
	}
}

// isOutputWithheld reports whether the replica's state can be wrong, and no peer has verified its entry at index. The
// API holds back all that is read from unverified entries. Those of an intact replica are checked even so.
func (r *replicaProcess) isOutputWithheld(index uint64) bool {
	if !r.hasInjectedFault {
		return false
	}
	verifiedIndex, _ := r.driver.GetOutputGate(siteName).BeginPastRead()
	return index > verifiedIndex
}

// getMachine returns nil if the process holds no state machine.
func (r *replicaProcess) getMachine() *shore.Machine {
	if !r.isRunning {
		return nil
	}
	machine, _ := r.driver.GetStateMachine(siteName).(*shore.Machine)
	return machine
}

// isServing reports whether no fault keeps the replica from answering clients.
func (r *replicaProcess) isServing() bool { return r.isScheduled() && !r.isIsolated() }

func (r *replicaProcess) getStatus() core.Status {
	if !r.isRunning {
		return core.Status{Reason: "not running"}
	}
	return r.driver.GetStatus(r.getNow(), siteName)
}

func (r *replicaProcess) sendPeer(peer *replicaProcess, handle func()) {
	latency := stepLength
	if r.Stress {
		switch r.random.IntN(200) {
		case 0:
			return
		case 1:
			latency += r.drawDuration(100 * time.Millisecond)
		}
	}
	delay, isUp := r.peerNetwork.GetDelay(r.name, peer.name)
	if isUp && peer.isRunning && !peer.isIsolated() && !r.isIsolated() {
		peer.inbox.add(r.now+latency+delay, handle)
	}
}

func (r *replicaProcess) step() {
	// After a pause the timer can fire before or after the sockets are read.
	isTickDue := r.ticker.isDue(r.now, link.PollInterval)
	if isTickDue && r.random.IntN(2) == 0 {
		r.tick()
		isTickDue = false
	}
	for handle := range r.inbox.takeDue(r.now) {
		handle()
	}
	if isTickDue {
		r.tick()
	}
	for _, message := range r.driver.Poll(r.getNow()) {
		r.countTraffic(message)
		peer := r.findReplica(message.To)
		if !r.isIsolated() && r.peerNetwork.Send(r.now, r.name, message) {
			continue
		}
		r.sendPeer(peer, func() { peer.require(peer.driver.Receive(peer.getNow(), r.name, message.Data)) })
	}
	r.handleStop(r.driver.Err())
}

func (r *replicaProcess) countTraffic(message core.Message) {
	if r.trafficTicker.isDue(r.now, time.Second) {
		r.sentBytes = 0
	}
	if !message.Bulk {
		r.sentBytes += len(message.Data)
	}
	if limit := baseTrafficBytes + deviceTrafficBytes*len(r.devices); r.sentBytes > limit {
		r.require(fmt.Errorf("sent its peers more than %d bytes in one second", limit))
	}
}

func (r *replicaProcess) tick() {
	r.driver.Tick(r.getNow(), r.getWallMs())
	machine := r.getMachine()
	if machine == nil {
		return
	}
	r.stepRevisions(machine)
	r.importModels(machine)
	r.stepTrainer(machine)
	r.maintainHistory(machine)
	timeMs, isTimeValid := r.driver.NowMs(r.getNow())
	status := r.getStatus()
	r.copyAnnouncements(machine.Twin, status.IsLeader && status.Ready)
	if status.OutvotedCount > 0 && !r.hasInjectedFault {
		r.require(errors.New("its digest differs from its peers', so Apply is not deterministic"))
	}
	if isTimeValid {
		r.observeClusterTime(&status, timeMs)
	}
	state := shore.GetLinkState(status, timeMs, isTimeValid)
	r.hasLostDisk = r.hasLostDisk && (!state.Ready || r.lacksFiles() || !r.isCatalogReady())
	state.Ready = state.Ready && !r.awaitsConfig(machine)
	if r.GetShoreLoad != nil {
		state.Level = r.GetShoreLoad(r.now)
	}
	for _, session := range r.sessions {
		session.receiver.Poll(r.getNow(), machine.Demux, state, func(datagram []byte) {
			session.link.downlink.Send(r.now, linkemu.Packet{Payload: padRecord(datagram), Destination: session})
		})
	}
}

func (r *replicaProcess) handleDatagram(connection *gatewayConnection, packet []byte) {
	machine := r.getMachine()
	if machine == nil || !slices.Contains(r.sessions, connection) {
		return
	}
	command, err := connection.receiver.HandleDatagram(r.getNow(), packet, machine.Demux)
	r.require(err)
	if command != nil && !r.awaitsConfig(machine) {
		r.driver.Propose(r.getNow(), siteName, shore.WrapLinkCommand(command))
	}
}
