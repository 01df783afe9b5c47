package clusterdriver

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	// maxTimeSpreadMs is how far one replica's cluster time may be behind another's: a network delay and a step.
	maxTimeSpreadMs = 5
	// maxTimeErrorMs is how far cluster time may be from true time, given exact correct clocks.
	maxTimeErrorMs = 30
)

// siteRecord is what any replica of a site has applied. A replica acknowledges what it applies,
// so all of it counts as saved.
type siteRecord struct {
	states   map[uint64]clustertest.State
	latest   clustertest.State
	commands []string
}

// checker is the simulation's client and its oracle.
type checker struct {
	s                           *simulation
	sites                       map[string]*siteRecord
	proposedCount, barrierCount int
	latestTimeMs                int64
	expectedTimeOffsetMs        int64
	// maxPathDelayMs is the longest one-way delay of an emulated path so far, by which a node's time can be behind.
	maxPathDelayMs int64
	// ignoredHost holds another run's data.
	ignoredHost *host
}

func newChecker(s *simulation) *checker {
	return &checker{s: s, sites: map[string]*siteRecord{}}
}

func (c *checker) getRecord(site string) *siteRecord {
	if c.sites[site] == nil {
		c.sites[site] = &siteRecord{states: map[uint64]clustertest.State{}}
	}
	return c.sites[site]
}

// newMachine returns a state machine that fails the test if two replicas ever disagree (P3).
func (c *checker) newMachine(h *host, site string, store store.Store) core.StateMachine {
	machine := clustertest.NewMachine(store)
	if h == c.ignoredHost {
		return machine
	}
	machine.OnApply = func(entry core.Entry, state clustertest.State) {
		record := c.getRecord(site)
		if expected, found := record.states[state.Index]; expected != state &&
			(found || state.Index < record.latest.Index) {
			c.s.fail("%s applied %+v to site %s; an earlier apply gave %+v", h.name, state, site, expected)
		}
		if state.Index > record.latest.Index {
			record.states[state.Index], record.latest = state, state
			for _, command := range entry.Commands {
				record.commands = append(record.commands, string(command))
			}
		}
	}
	return machine
}

func getMachine(h *host, site string) *clustertest.Machine {
	return h.driver.GetStateMachine(site).(*clustertest.Machine)
}

// runClient now and then proposes a command or reads, on a random node.
func (c *checker) runClient() {
	s := c.s
	h, site := s.hosts[s.random.IntN(len(s.hosts))], s.topology.Sites[s.random.IntN(len(s.topology.Sites))].Name
	if !h.isRunning() {
		return
	}
	switch s.random.IntN(25) {
	case 0:
		c.proposedCount++
		h.driver.Propose(s.getLocalTime(h), site, fmt.Append(nil, "command ", c.proposedCount))
	case 1:
		c.read(h, site, func(error) {})
	}
}

// read checks that a barrier covers everything applied anywhere before it began (P4).
func (c *checker) read(h *host, site string, callback func(error)) {
	expected, driver := c.getRecord(site).latest, h.driver
	driver.Barrier(c.s.getLocalTime(h), site, func(err error) {
		callback(err)
		if err != nil {
			return
		}
		c.barrierCount++
		if state := getMachine(h, site).GetState(); state.Index < expected.Index {
			c.s.fail("%s read entry %d of site %s after entry %d was applied", h.name, state.Index, site,
				expected.Index)
		}
		c.checkTime(h, expected.TimeMs)
	})
}

func (c *checker) checkTime(h *host, appliedTimeMs int64) {
	timeMs, valid := h.driver.NowMs(c.s.getLocalTime(h))
	errorMs := timeMs - startTimeMs - c.s.now.Milliseconds() - c.expectedTimeOffsetMs
	if !valid {
		return // the node has been paused or cut off since the barrier began
	}
	if maxTimeMs, _ := h.driver.GetMaxTimeMs(c.s.getLocalTime(h)); maxTimeMs < c.latestTimeMs-maxTimeSpreadMs {
		c.s.fail("ages on %s count to %d ms, after %d ms was handed out", h.name, maxTimeMs, c.latestTimeMs)
	}
	if timeMs < appliedTimeMs || timeMs < c.latestTimeMs-maxTimeSpreadMs-c.maxPathDelayMs || errorMs > maxTimeErrorMs ||
		-errorMs > maxTimeErrorMs+2*c.maxPathDelayMs {
		c.s.fail("cluster time on %s is %d ms, %d ms from true time, after %d ms was handed out", h.name, timeMs,
			errorMs, c.latestTimeMs)
	}
	c.latestTimeMs = max(c.latestTimeMs, timeMs)
}

// checkConvergence waits for every replica to commit a command, and compares its store with the record.
func (c *checker) checkConvergence() {
	s := c.s
	s.test.Helper()
	s.waitForConvergence()
	for _, site := range s.topology.Sites {
		record := c.getRecord(site.Name)
		for _, name := range site.Replicas {
			h, command := s.findHost(name), fmt.Sprint("last command from ", name, " at ", s.now)
			h.driver.Propose(s.getLocalTime(h), site.Name, []byte(command))
			s.runUntil(command+" was applied", 5*time.Second, func() bool {
				return slices.Contains(record.commands[:getMachine(h, site.Name).GetState().CommandCount], command)
			})
			commands, err := getMachine(h, site.Name).ReadCommands()
			if err != nil || !slices.Equal(commands, record.commands[:len(commands)]) {
				s.fail("the store of site %s on %s differs from what was applied: %v", site.Name, name, err)
			}
		}
	}
}
