package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startLoad proposes a full link's datagrams, 400 of 1.4 kB a second, on each site of a node.
func (c *testCluster) startLoad(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	groups := c.nodes[index].Groups()
	workers.Go(func() {
		datagram, ticker := make([]byte, 1400), time.NewTicker(2500*time.Microsecond)
		for ctx.Err() == nil {
			<-ticker.C
			for _, group := range groups {
				_, _ = rand.Read(datagram)
				group.Propose(datagram)
			}
		}
	})
	c.test.Cleanup(func() {
		cancel()
		workers.Wait()
	})
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, unit)
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	expect.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBarrier reads once a millisecond on a follower while every site carries a full link.
func BenchmarkBarrier(b *testing.B) {
	for _, siteCount := range []int{1, 10} {
		b.Run(fmt.Sprint(siteCount, "-sites"), func(b *testing.B) {
			sites := []config.Site{clustertest.NewSite(testSite, 0, 1, 2)}
			for index := 1; index < siteCount; index++ {
				sites = append(sites,
					clustertest.NewSite(fmt.Sprint("site-", index), index%3, (index+1)%3, (index+2)%3))
			}
			c := newTestCluster(b, 3, sites...)
			c.start(0, 1, 2)
			follower := (c.waitForLeader() + 1) % 3
			c.startLoad(follower)
			var latencies []time.Duration
			cpuTime := getCPUTime(b)
			for group := c.nodes[follower].Group(testSite); b.Loop(); time.Sleep(time.Millisecond) {
				startedAt := time.Now()
				expect.NoError(b, group.Barrier(b.Context()))
				latencies = append(latencies, time.Since(startedAt))
			}
			reportLatencies(b, latencies)
			b.ReportMetric((getCPUTime(b)-cpuTime).Seconds()/b.Elapsed().Seconds()/3, "cores/node")
		})
	}
}

// BenchmarkFailover measures the time from a leader's failure to the next applied command.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"kill", "isolate"} {
		b.Run(fault, func(b *testing.B) {
			c := newTestCluster(b, 3)
			c.start(0, 1, 2)
			var latencies []time.Duration
			for b.Loop() {
				leader := c.waitForLeader()
				startedAt := time.Now()
				c.nodes[leader].SetIsolated(true)
				if fault == "kill" {
					c.nodes[leader].transport.Close()
				}
				c.commit((leader+1)%3, fmt.Sprint(len(latencies), "-"), 1)
				latencies = append(latencies, time.Since(startedAt))
				c.kill(leader)
				c.start(leader)
			}
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkRejoin measures how fast a wiped replica copies a store of 256 MiB and becomes a voter.
func BenchmarkRejoin(b *testing.B) {
	const commandBytes, commandCount = 512 << 10, 512
	c := newTestCluster(b, 3)
	c.start(0, 1, 2)
	leader, command := c.waitForLeader(), make([]byte, commandBytes)
	for count := range uint64(commandCount) {
		_, _ = rand.Read(command)
		c.nodes[leader].Group(testSite).Propose(command)
		waitUntil(b, "the command is applied", func() bool {
			return c.getMachine(leader).GetState().CommandCount > count
		})
	}
	b.SetBytes(commandBytes * commandCount)
	for wiped := (leader + 1) % 3; b.Loop(); {
		c.kill(wiped)
		expect.NoError(b, os.RemoveAll(c.options[wiped].DataDirectory))
		c.start(wiped)
		c.waitForLeader()
	}
}
