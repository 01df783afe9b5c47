package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/cluster/transport"
	"twinsync.example/twinsync/internal/shore/store"
)

// drainTimeout bounds the handover of leaderships in Close.
const drainTimeout = 2 * time.Second

// maxTickDelay is the time without a tick after which any call on the node ticks. On a busy node, a Go timer
// can be late for a whole garbage collection, and a leader makes entries only when it ticks.
const maxTickDelay = core.TickInterval * 3 / 2

// minEarlyCoreCount is the least for core.Options.ProposesEarly, whose extra entries cost a busy site 0.02 cores.
const minEarlyCoreCount = 4

var errClosed = errors.New("the node is shutting down")

// Options configure a node.
type Options struct {
	// Name defaults to the credential's node name.
	Name          string
	DataDirectory string
	Topology      config.Topology
	Credential    *pki.Credential
	// ListenAddress defaults to the node's peer address in Topology.
	ListenAddress string
	// Clock, Logger and FS default to the system's wall clock, the default logger and the real disk.
	Clock  *clock.Wall
	Logger *slog.Logger
	FS     vfs.FS
	// NewStateMachine is called when a replica is opened or created. It must be quick, must not
	// call the node, and must return a pointer.
	NewStateMachine func(site string, store store.Store) StateMachine
	// HasCatalog adds the group topology.CatalogName, which only GetCatalog and backups show.
	HasCatalog bool
	// Answer, if set, returns the result of a peer's Ask, and AnswerForAuditLog that of its AskForAuditLog.
	Answer, AnswerForAuditLog func(request []byte) ([]byte, error)
	// Retention is that of history. A shorter one lets a node with a full disk start.
	Retention time.Duration
	// ExpectsGatewayTimes promises calls to ObserveGatewayTime.
	ExpectsGatewayTimes bool
	// SnapshotInterval and RetainedEntryCount are as in core.Options.
	SnapshotInterval   time.Duration
	RetainedEntryCount uint64
}

// Node is one shore node. It is safe for concurrent use.
type Node struct {
	options   Options
	disk      *storage.Disk
	transport *transport.Transport
	workers   sync.WaitGroup
	isolated  atomic.Bool
	// hasDistantPeers follows each tick.
	hasDistantPeers atomic.Bool
	// diskErr receives the first failure of the disk.
	diskErr   chan error
	done      chan struct{}
	closeOnce func() error
	// recordedRetention is the longest one since the disk last had recoveredFreeBytes. checkFreeSpace owns it.
	recordedRetention time.Duration

	time atomic.Pointer[publishedTime]
	// lastTimeMs and lastMaxTimeMs are the last results of Group.NowMs and Group.GetMaxTimeMs.
	lastTimeMs, lastMaxTimeMs atomic.Int64
	inbox                     inbox
	pool                      jobPool
	groups                    atomic.Pointer[groupSet]

	// mutex guards the fields below. It is never held during a disk write or a state machine call.
	mutex   sync.Mutex
	core    *core.Node
	stopped bool
	// tickedAt is the monotonic time of the core's last tick.
	tickedAt time.Duration
}

// Open starts a node. Its groups become ready in the background, once their peers have answered.
func Open(options Options) (*Node, error) {
	options.Name = cmp.Or(options.Name, options.Credential.Node)
	options.Clock, options.Logger = cmp.Or(options.Clock, &clock.Wall{}), cmp.Or(options.Logger, slog.Default())
	options.FS = cmp.Or(options.FS, vfs.Default)
	self, found := options.Topology.FindNode(options.Name)
	if !found {
		return nil, fmt.Errorf("node %q is not in the topology", options.Name)
	}
	n := &Node{options: options, done: make(chan struct{}), diskErr: make(chan error, 1)}
	n.time.Store(&publishedTime{validUntil: -1})
	n.groups.Store(new(groupSet))
	n.pool.jobs = make(chan *core.Job)
	n.closeOnce = sync.OnceValue(n.shutDown)
	if err := n.openDisk(); err != nil {
		return nil, err
	}
	if err := n.start(cmp.Or(options.ListenAddress, self.PeerAddress)); err != nil {
		return nil, errors.Join(err, n.disk.Close())
	}
	return n, nil
}

func (n *Node) start(address string) (err error) {
	options := core.Options{
		Name:               n.options.Name,
		Topology:           n.options.Topology,
		HasCatalog:         n.options.HasCatalog,
		Logger:             n.options.Logger,
		NewStateMachine:    n.options.NewStateMachine,
		SnapshotInterval:   n.options.SnapshotInterval,
		RetainedEntryCount: n.options.RetainedEntryCount,
		ProposesEarly:      runtime.GOMAXPROCS(0) >= minEarlyCoreCount,
	}
	_, _ = rand.Read(options.Seed[:]) // never fails
	n.core, err = core.New(options, n.disk, clock.Now(), n.options.Clock.NowMs())
	if err != nil {
		return err
	}
	if n.options.ExpectsGatewayTimes {
		n.core.GetClock().ExpectGatewayTimes()
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
	if err != nil {
		n.options.Logger.Warn("the peer port is not free for UDP, so packet loss between the twins will delay reads",
			"error", err)
	}
	n.transport = transport.New(transport.Options{
		Credential:       n.options.Credential,
		Listener:         listener,
		Socket:           socket,
		Logger:           n.options.Logger,
		MaxMessageBytes:  core.MaxMessageBytes,
		Receive:          n.receive,
		ServeStream:      n.serveBackup,
		ServeNamedStream: n.serveCheckpoint,
		Answer:           n.answer,
		Disconnect:       func(name string) { n.run(func(now time.Duration) { n.core.LoseConnection(now, name) }) },
	})
	n.run(func(now time.Duration) {
		n.tickedAt = now
		n.followTopology()
	})
	n.transport.Serve()
	n.workers.Go(n.runTicker)
	n.workers.Go(n.watchFreeSpace)
	n.workers.Go(n.runFileFetcher)
	return nil
}

// run calls the core under the mutex, after the posted calls, and carries out what the core then asks for.
func (n *Node) run(call func(now time.Duration)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	posted, now := n.inbox.takeCalls(), clock.Now()
	for _, earlier := range posted {
		earlier(now)
	}
	call(now)
	if now-n.tickedAt > maxTickDelay {
		n.tick(now)
	}
	output := n.core.Flush()
	n.publishTime()
	if n.core.Err() != nil && !n.stopped {
		n.stopped = true
		if !errors.Is(n.core.Err(), errClosed) {
			n.options.Logger.Error("the node stops", "error", n.core.Err().Error())
		}
		close(n.done)
	}
	for _, message := range output.Messages {
		if !n.isolated.Load() {
			n.transport.Send(message.To, message.Data, message.Bulk)
		}
	}
	for _, job := range output.Jobs {
		n.startJob(job)
	}
}

// publishTime precedes whatever can make a later cluster time visible: an apply job or a barrier.
func (n *Node) publishTime() {
	source := n.core.GetClock()
	current := publishedTime{maxPeerLead: source.GetMaxPeerLead(), era: source.GetEra()}
	if current.offset, current.validUntil = source.GetOffset(); current != *n.time.Load() {
		n.time.Store(new(current))
	}
}

// tick requires the mutex.
func (n *Node) tick(now time.Duration) {
	n.tickedAt = now
	n.core.Tick(now, n.options.Clock.NowMs())
	n.publishDistance()
}

func (n *Node) runTicker() {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for count := 0; ; count++ {
		select {
		case <-ticker.C:
			n.run(func(now time.Duration) {
				n.tick(now)
				if count%10 == 0 {
					n.followTopology()
				}
			})
		case err := <-n.diskErr:
			n.fail(err)
		case <-n.done:
			return
		}
	}
}

func (n *Node) fail(err error) { n.run(func(time.Duration) { n.core.Fail(err) }) }

// GetTopology returns the topology with the highest generation seen. The caller must not modify it.
func (n *Node) GetTopology() config.Topology {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.GetTopology().WithoutCatalog()
}

// GetNewestGeneration is core.Node.GetNewestGeneration.
func (n *Node) GetNewestGeneration() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.GetNewestGeneration()
}

// IsCutOff is core.Node.IsCutOff.
func (n *Node) IsCutOff() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.IsCutOff()
}

// GetServingTopology is GetTopology with the nodes that still serve a site that is moving away from them.
func (n *Node) GetServingTopology() config.Topology {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.GetServingTopology().WithoutCatalog()
}

// SetTopology adopts next if its generation is higher, and spreads it to the peers. The
// sites' leaders then move the replicas.
func (n *Node) SetTopology(next config.Topology) (err error) {
	n.run(func(time.Duration) {
		err = n.core.SetTopology(next)
		n.followTopology()
	})
	return err
}

// ObserveGatewayTime is clustertime.Clock.ObserveGatewayTime.
func (n *Node) ObserveGatewayTime(timeMs int64) {
	n.post(func(now time.Duration) { n.core.GetClock().ObserveGatewayTime(now, timeMs) })
}

// ReportOverload is core.Node.ReportOverload.
func (n *Node) ReportOverload() { n.post(func(time.Duration) { n.core.ReportOverload() }) }

// SetGateways is core.Node.SetGateways.
func (n *Node) SetGateways(bySite map[string][]Gateway) {
	n.post(func(time.Duration) { n.core.SetGateways(bySite) })
}

// GetRedundancy is core.Node.GetRedundancy.
func (n *Node) GetRedundancy(site string) core.Redundancy {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.GetRedundancy(clock.Now(), site)
}

// SetIsolated drops every message to and from the peers while isolated is true. It injects a fault.
func (n *Node) SetIsolated(isolated bool) { n.isolated.Store(isolated) }

// Done is closed when the node has stopped, through Close or because of Err.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err returns the failure of the disk or of a state machine that has stopped the node, or nil.
// The process should then exit.
func (n *Node) Err() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.core.Err(); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Close hands over the node's leaderships and stops it. Nothing may use a store afterwards.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) shutDown() error {
	drained := false
	for deadline := clock.Now() + drainTimeout; !drained && clock.Now() < deadline; time.Sleep(core.TickInterval) {
		n.run(func(time.Duration) {
			n.core.BeginShutdown()
			drained = n.core.IsDrained()
		})
	}
	n.fail(errClosed)
	n.transport.Close()
	closed := make(chan error, 1)
	go func() {
		n.workers.Wait()
		closed <- errors.Join(n.writeCleanStop(), n.disk.Close())
	}()
	var timeout <-chan time.Time
	diskErr := n.diskErr
	if n.Err() != nil {
		diskErr = nil
		timeout = time.After(drainTimeout) // a write may be blocked for good; the process's exit releases the disk
	}
	select {
	case err := <-closed:
		return err
	case err := <-diskErr:
		return err // the failed write never returns
	case <-timeout:
		return nil
	}
}

func (n *Node) writeCleanStop() error {
	if n.Err() == nil && len(n.diskErr) == 0 {
		n.mutex.Lock()
		write := n.core.SealCleanStop()
		n.mutex.Unlock()
		return write.Commit()
	}
	return nil
}
