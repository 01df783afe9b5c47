package clusterdriver

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

func enableEarlyEntries(options *core.Options) { options.ProposesEarly = true }

func TestEarlyEntrySavesTheWaitForATick(t *testing.T) {
	t.Parallel()
	measureLatency := func(editOptions func(*core.Options)) (mean time.Duration) {
		const commandCount = 100
		s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
		s.editOptions = editOptions
		s.start(s.hosts...)
		s.waitForConvergence()
		s.hasWorkload = false
		for range commandCount {
			s.run(time.Duration(20+s.random.IntN(10)) * time.Millisecond)
			mean += s.commit(s.findLeader(site)) / commandCount
		}
		return mean
	}
	if early, usual := measureLatency(enableEarlyEntries), measureLatency(nil); early > usual-core.TickInterval/4 {
		t.Errorf("the mean latency is %v with early entries, and %v without", early, usual)
	}
}

func TestEarlyEntriesSurviveRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaultsWith(t, seed, enableEarlyEntries)
		})
	}
}
