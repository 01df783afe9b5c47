package cluster

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const testSite = "north"

// testCluster is a set of nodes in this process, on loopback sockets and real directories.
type testCluster struct {
	test    testing.TB
	options []Options
	nodes   []*Node
}

func newTestCluster(test testing.TB, nodeCount int, sites ...config.Site) *testCluster {
	if len(sites) == 0 {
		sites = []config.Site{clustertest.NewSite(testSite, 0, 1, 2)}
	}
	var addresses []string
	for range nodeCount {
		addresses = append(addresses, "127.0.0.1:"+peertest.ReservePort(test))
	}
	c := &testCluster{test: test, nodes: make([]*Node, nodeCount)}
	issuer := pkitest.NewIssuer(test)
	directory := test.TempDir()
	for index := range nodeCount {
		name := clustertest.GetNodeName(index)
		logger := slog.New(slog.DiscardHandler)
		if _, isTest := test.(*testing.T); isTest {
			logger = slog.New(slog.NewTextHandler(test.Output(), nil)).With("self", name)
		}
		c.options = append(c.options, Options{
			DataDirectory:   filepath.Join(directory, name),
			Topology:        clustertest.NewTopology(addresses, sites...),
			Credential:      issuer.Issue(pki.RoleTwin, "", name),
			Logger:          logger,
			NewStateMachine: func(_ string, store store.Store) StateMachine { return clustertest.NewMachine(store) },
		})
	}
	test.Cleanup(func() {
		for index := range c.nodes {
			c.kill(index)
		}
	})
	return c
}

func waitUntil(test testing.TB, description string, isDone func() bool) {
	test.Helper()
	expect.WaitUntil(test, isDone, func() string { return "waiting until " + description })
}

func (c *testCluster) start(indexes ...int) {
	c.test.Helper()
	for _, index := range indexes {
		node, err := Open(c.options[index])
		expect.NoError(c.test, err)
		c.nodes[index] = node
	}
}

// kill stops a node without a handover.
func (c *testCluster) kill(index int) {
	if node := c.nodes[index]; node != nil {
		c.nodes[index] = nil
		node.fail(errClosed)
		expect.NoError(c.test, node.Close())
	}
}

func (c *testCluster) getMachine(index int) *clustertest.Machine {
	return c.nodes[index].Group(testSite).StateMachine().(*clustertest.Machine)
}

func (c *testCluster) waitForLeader() (leader int) {
	c.test.Helper()
	waitUntil(c.test, "every running node is a ready voter", func() bool {
		leader = -1
		for index, node := range c.nodes {
			if node == nil || node.Group(testSite) == nil {
				continue
			}
			status := node.Group(testSite).Status()
			if !status.Ready {
				return false
			}
			if status.IsLeader {
				leader = index
			}
		}
		return leader >= 0
	})
	return leader
}

// commit proposes count commands on a node and returns them once that node has applied them.
func (c *testCluster) commit(index int, prefix string, count int) []string {
	c.test.Helper()
	var commands []string
	initialCount := c.getMachine(index).GetState().CommandCount
	for number := range count {
		commands = append(commands, fmt.Sprint(prefix, number))
		c.nodes[index].Group(testSite).Propose([]byte(commands[number]))
	}
	waitUntil(c.test, "the commands are applied", func() bool {
		machine := c.getMachine(index)
		if machine.GetState().CommandCount < initialCount+uint64(count) {
			return false // copying all commands in each poll would slow the nodes
		}
		applied, err := machine.ReadCommands()
		isMissing := func(command string) bool { return !slices.Contains(applied, command) }
		return err == nil && !slices.ContainsFunc(commands, isMissing)
	})
	return commands
}

// requireCommands checks that a read behind one barrier on a node sees every expected command.
func (c *testCluster) requireCommands(index int, expected []string) {
	c.test.Helper()
	waitUntil(c.test, "a barrier passes", func() bool {
		return c.nodes[index].Group(testSite).Barrier(c.test.Context()) == nil
	})
	applied, err := c.getMachine(index).ReadCommands()
	expect.NoError(c.test, err)
	for _, command := range expected {
		if !slices.Contains(applied, command) {
			c.test.Fatalf("node %d lacks command %.40q", index, command)
		}
	}
}
