package clusterdriver

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
)

var showLog = flag.Bool("log", false, "print the nodes' logs")

const (
	startTimeMs = 1_800_000_000_000
	maxDelay    = 3 * time.Millisecond
)

// host is one machine. driver is nil while it is down.
type host struct {
	name         string
	driver       *Driver
	fs           *vfs.MemFS
	topology     config.Topology // its configuration file
	bootedAt     time.Duration
	nextTick     time.Duration
	wallOffsetMs int64
	diskLatency  time.Duration
	jobLatencies map[core.JobKind]time.Duration
	paused       bool
}

type packet struct {
	from, to *host
	data     []byte
	dueAt    time.Duration
}

// simulation runs nodes on a virtual network in steps of 1 ms, and checks them throughout.
type simulation struct {
	test     *testing.T
	seed     uint64
	random   *rand.Rand
	now      time.Duration
	hosts    []*host
	topology config.Topology
	packets  []packet
	blocked  map[[2]*host]bool
	lossRate float64
	// network replaces packets for the pairs of hosts that have a path in it.
	network   Network
	sentCount int
	// receivedBytes counts the bytes that were sent to each node.
	receivedBytes map[string]int
	checker       *checker
	hasWorkload   bool
	// bulkBytesPerSecond, if set, limits the one path that all chunks share, which is busy until bulkIdleAt.
	bulkBytesPerSecond int
	bulkIdleAt         time.Duration
	// editOptions, if set, changes the options of each node that starts.
	editOptions func(*core.Options)
}

func newSimulation(test *testing.T, seed uint64, nodeCount int, sites ...config.Site) *simulation {
	s := &simulation{
		test: test, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), receivedBytes: map[string]int{},
		blocked: map[[2]*host]bool{}, hasWorkload: true, network: Network{Seed: seed},
	}
	s.checker = newChecker(s)
	s.topology = clustertest.NewTopology(slices.Repeat([]string{"127.0.0.1:1"}, nodeCount), sites...)
	for index := range nodeCount {
		s.hosts = append(s.hosts,
			&host{name: clustertest.GetNodeName(index), fs: vfs.NewCrashableMem(), topology: s.topology})
	}
	test.Cleanup(func() {
		for _, h := range s.hosts {
			s.crash(h)
		}
	})
	return s
}

func (s *simulation) fail(format string, arguments ...any) {
	s.test.Helper()
	for _, h := range s.hosts {
		for _, site := range s.topology.Sites {
			s.test.Logf("%s: %+v", h.name, s.getStatus(h, site.Name))
		}
	}
	s.test.Fatalf("seed %d at %v: %s", s.seed, s.now, fmt.Sprintf(format, arguments...))
}

func (s *simulation) log(format string, arguments ...any) {
	if *showLog {
		s.test.Logf("%v: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) getLocalTime(h *host) time.Duration { return s.now - h.bootedAt }

func (s *simulation) getWallMs(h *host) int64 {
	return startTimeMs + s.now.Milliseconds() + h.wallOffsetMs
}

func (s *simulation) getStatus(h *host, site string) core.Status {
	if h.driver == nil {
		return core.Status{Site: site, Reason: "down"}
	}
	return h.driver.GetStatus(s.getLocalTime(h), site)
}

func (s *simulation) start(hosts ...*host) {
	for _, h := range hosts {
		if h.driver != nil {
			continue
		}
		s.log("start %s", h.name)
		options := Options{FS: h.fs, RunSeed: s.random.Uint64(), GetLatency: func(kind core.JobKind) time.Duration {
			return cmp.Or(h.jobLatencies[kind], h.diskLatency) + time.Duration(s.random.IntN(4))*time.Millisecond
		}}
		options.Options = core.Options{
			Name: h.name, Topology: h.topology, SnapshotInterval: 2 * time.Second, RetainedEntryCount: 100,
			NewStateMachine: func(site string, store store.Store) core.StateMachine {
				return s.checker.newMachine(h, site, store)
			},
		}
		if s.editOptions != nil {
			s.editOptions(&options.Options)
		}
		if *showLog {
			options.Logger = slog.New(slog.NewTextHandler(s.test.Output(),
				&slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
					if attribute.Key == slog.TimeKey {
						return slog.Duration(h.name, s.now)
					}
					return attribute
				}}))
		}
		h.bootedAt = s.now
		h.nextTick = s.now
		h.paused = false
		var err error
		h.driver, err = Open(options, 0, s.getWallMs(h))
		if err != nil {
			s.fail("open %s: %v", h.name, err)
		}
	}
}

// crash cuts the power, so that the peers see no connection end.
func (s *simulation) crash(hosts ...*host) {
	for _, h := range hosts {
		if h.driver != nil {
			h.fs, h.driver = h.driver.Crash(), nil
			s.network.EndProcess(s.now, h.name)
		}
	}
}

// kill ends a process, and with it the peers' connections.
func (s *simulation) kill(h *host) {
	s.crash(h)
	for _, other := range s.hosts {
		if other.isRunning() && !s.blocked[[2]*host{h, other}] {
			other.driver.LoseConnection(s.getLocalTime(other), h.name)
		}
	}
}

func (h *host) isRunning() bool { return h.driver != nil && !h.paused }

func (s *simulation) setIsolated(h *host, isolated bool) {
	for _, other := range s.hosts {
		s.blocked[[2]*host{h, other}], s.blocked[[2]*host{other, h}] = isolated, isolated
	}
}

func (s *simulation) findHost(name string) *host {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.name == name })]
}

func (s *simulation) send(from *host, message core.Message) {
	s.receivedBytes[message.To] += len(message.Data)
	to := s.findHost(message.To)
	s.sentCount++
	if s.network.Send(s.now, from.name, message) {
		return
	}
	if message.Bulk && s.bulkBytesPerSecond > 0 {
		duration := time.Duration(len(message.Data)) * time.Second / time.Duration(s.bulkBytesPerSecond)
		s.bulkIdleAt = max(s.bulkIdleAt, s.now) + duration
		s.packets = append(s.packets, packet{from: from, to: to, data: message.Data, dueAt: s.bulkIdleAt})
		return
	}
	for isSent := s.random.Float64() >= s.lossRate &&
		!s.blocked[[2]*host{from, to}]; isSent; isSent = s.random.Float64() < s.lossRate {
		delay := time.Duration(s.random.Int64N(int64(maxDelay)))
		if s.random.Float64() < s.lossRate/4 {
			delay = time.Duration(s.random.Int64N(int64(2 * time.Second)))
		}
		for _, earlier := range s.packets { // only a faulty network reorders
			if s.lossRate == 0 && earlier.from == from && earlier.to == to && earlier.dueAt <= s.now+maxDelay {
				delay = max(delay, earlier.dueAt-s.now)
			}
		}
		s.packets = append(s.packets, packet{from: from, to: to, data: message.Data, dueAt: s.now + delay})
	}
}

func (s *simulation) step() {
	s.now += time.Millisecond
	isRunning := func(name string) bool { return s.findHost(name).isRunning() }
	if err := s.network.Poll(s.now, isRunning, func(from, to string, data []byte) {
		s.packets = append(s.packets, packet{from: s.findHost(from), to: s.findHost(to), data: data})
	}); err != nil {
		s.fail("the transport refused a packet: %v", err)
	}
	s.packets = slices.DeleteFunc(s.packets, func(p packet) bool {
		isDue := p.dueAt <= s.now && !p.to.paused
		if isDue && p.to.driver != nil {
			if err := p.to.driver.Receive(s.getLocalTime(p.to), p.from.name, p.data); err != nil {
				s.fail("%s refused a message from %s: %v", p.to.name, p.from.name, err)
			}
		}
		return isDue
	})
	if s.hasWorkload {
		s.checker.runClient()
	}
	for _, h := range s.hosts {
		if !h.isRunning() {
			continue
		}
		if s.now >= h.nextTick {
			h.nextTick = s.now + core.TickInterval
			h.driver.Tick(s.getLocalTime(h), s.getWallMs(h))
		}
		for _, message := range h.driver.Poll(s.getLocalTime(h)) {
			s.send(h, message)
		}
		if err := h.driver.Err(); err != nil {
			s.fail("%s stopped: %v", h.name, err)
		}
	}
}

func (s *simulation) run(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.step()
	}
}

// runUntil returns how long it took until isDone.
func (s *simulation) runUntil(description string, timeout time.Duration, isDone func() bool) time.Duration {
	s.test.Helper()
	startedAt := s.now
	for !isDone() {
		s.step()
		if s.now-startedAt > timeout {
			s.fail("%v passed before %s", timeout, description)
		}
	}
	return s.now - startedAt
}

// isSettled reports whether every site has exactly its three replicas, as ready voters.
func (s *simulation) isSettled() bool {
	for _, site := range s.topology.Sites {
		for _, name := range site.Replicas {
			status := s.getStatus(s.findHost(name), site.Name)
			if !status.Ready || len(status.Members) != len(site.Replicas) ||
				slices.ContainsFunc(status.Members, func(m core.Member) bool {
					return m.Learner || !slices.Contains(site.Replicas, m.Node)
				}) {
				return false
			}
		}
	}
	return true
}

func (s *simulation) waitForConvergence() {
	s.test.Helper()
	s.runUntil("every site had three ready voters", time.Minute, func() bool {
		return s.now%(10*time.Millisecond) == 0 && s.isSettled()
	})
}

func (s *simulation) findLeader(site string) *host {
	for _, h := range s.hosts {
		if h.isRunning() && s.getStatus(h, site).IsLeader {
			return h
		}
	}
	return nil
}

// changeTopology gives the next generation to one running node, which has to spread it.
func (s *simulation) changeTopology(h *host, change func(*config.Topology)) {
	s.topology.Generation++
	s.topology.Nodes = slices.Clone(s.topology.Nodes)
	s.topology.Sites = slices.Clone(s.topology.Sites)
	change(&s.topology)
	s.log("topology %v on %s", s.topology.Sites, h.name)
	h.topology = s.topology
	if err := h.driver.SetTopology(s.topology); err != nil {
		s.fail("set the topology: %v", err)
	}
}
