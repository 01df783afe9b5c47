package clusterdriver

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

func TestNodeWritesTwoSnapshotsAtATimeAndLeavesNoSiteOut(t *testing.T) {
	t.Parallel()
	var sites []config.Site
	for index := range 12 {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site", index), 0, 1, 2))
	}
	s := newSimulation(t, 1, 3, sites...)
	s.start(s.hosts...)
	s.waitForConvergence()
	// Every site is due each 2 s, and two snapshots at a time take 3 s for all.
	h := s.hosts[0]
	h.jobLatencies = map[core.JobKind]time.Duration{core.JobSnapshot: 500 * time.Millisecond}
	s.run(2 * time.Second)
	countSnapshots := func() (counts []uint64) {
		for _, site := range sites {
			counts = append(counts, s.getStatus(h, site.Name).SnapshotCount)
		}
		return counts
	}
	before := countSnapshots()
	s.run(9 * time.Second)
	var total uint64
	for index, count := range countSnapshots() {
		if total += count - before[index]; count < before[index]+2 {
			s.fail("%s took %d snapshots in 9 s; expected about 3", sites[index].Name, count-before[index])
		}
	}
	if total > 38 {
		s.fail("the node took %d snapshots of 500 ms in 9 s; expected at most two at a time", total)
	}
}

func TestLogSaysWhatDelaysANode(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3, clustertest.NewSite(site, 0, 1, 2))
	var log bytes.Buffer
	s.editOptions = func(options *core.Options) { options.Logger = slog.New(slog.NewTextHandler(&log, nil)) }
	s.start(s.hosts...)
	s.waitForConvergence()
	s.run(5 * time.Second)
	if strings.Contains(log.String(), "is slow") {
		s.fail("a healthy node has warned: %s", &log)
	}
	s.hosts[0].jobLatencies = map[core.JobKind]time.Duration{core.JobLogWrite: 720 * time.Millisecond}
	s.run(5 * time.Second)
	if !strings.Contains(log.String(), "longest_write_ms=7") {
		s.fail("no warning has the slow write: %s", &log)
	}
}

func TestReturningNodeGetsItsEntriesAtALimitedRateAndNoSnapshot(t *testing.T) {
	t.Parallel()
	var sites []config.Site
	for index := range 6 {
		sites = append(sites, clustertest.NewSite(fmt.Sprint("site", index), 0, 1, 2))
	}
	s := newSimulation(t, 1, 3, sites...)
	s.editOptions = func(options *core.Options) { options.RetainedEntryCount = 10_000 }
	s.start(s.hosts...)
	s.waitForConvergence()
	h, returning := s.hosts[0], s.hosts[2]
	s.kill(returning)
	for round := range 40 {
		for _, site := range sites {
			h.driver.Propose(s.getLocalTime(h), site.Name, fmt.Appendf(nil, "%50000d", round))
		}
		s.run(20 * time.Millisecond)
	}
	s.run(time.Second)
	s.start(returning)
	for end := s.now + 3*time.Second; s.now < end; {
		before := s.receivedBytes[returning.name]
		s.run(50 * time.Millisecond)
		if count := s.receivedBytes[returning.name] - before; count > 3<<20 {
			s.fail("the node was sent %d bytes in 50 ms; expected at most 1.2 MB from each peer", count)
		}
	}
	for _, site := range sites {
		if status := s.getStatus(returning, site.Name); !status.Ready || status.InstalledSnapshotCount > 0 {
			s.fail("the replica has %+v; expected it to be ready from the log", status)
		}
	}
}

func TestSiteKeepsUpAlthoughAJobTakesLongerThanItsEntriesAreApart(t *testing.T) {
	t.Parallel()
	s, leader, second, _ := startSite(t, 1)
	second.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: 30 * time.Millisecond}
	for range 300 {
		leader.driver.Propose(s.getLocalTime(leader), site, []byte("command"))
		s.run(core.TickInterval)
	}
	if status := s.getStatus(second, site); status.AppliedIndex+20 < status.CommitIndex {
		s.fail("%s has applied entry %d of %d", second.name, status.AppliedIndex, status.CommitIndex)
	}
}
