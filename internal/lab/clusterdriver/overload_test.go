package clusterdriver

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/core"
)

func reportOverload(hosts []*host) {
	for _, h := range hosts {
		h.driver.ReportOverload()
	}
}

func TestOverloadedTwinsKeepALeaderThatStallsAndReplaceOneThatHangs(t *testing.T) {
	t.Parallel()
	for _, item := range []struct {
		isOverloaded, isReplaced bool
		stall                    time.Duration
	}{{false, true, 450 * time.Millisecond}, {true, false, 450 * time.Millisecond}, {true, true, time.Second}} {
		s, leader, second, _ := startDistantSite(t, 1, 20)
		term := s.getStatus(second, site).Term
		if item.isOverloaded {
			reportOverload(s.hosts)
		}
		leader.paused = true
		s.run(item.stall)
		leader.paused = false
		s.run(time.Second)
		if actual := s.getStatus(second, site).Term; actual > term != item.isReplaced {
			s.fail("%+v: the term went from %d to %d", item, term, actual)
		}
	}
}

func TestLaggingReplicaOfAnOverloadedTwinIsLateForAFewSeconds(t *testing.T) {
	t.Parallel()
	s, _, second, _ := startDistantSite(t, 1, 20)
	reportOverload(s.hosts)
	second.jobLatencies = map[core.JobKind]time.Duration{core.JobApply: time.Minute}
	reader := second.driver.GetSummaryReader(site)
	for _, step := range []struct {
		duration        time.Duration
		isReady, isLate bool
	}{{500 * time.Millisecond, true, false}, {2 * time.Second, false, true}, {4 * time.Second, false, false}} {
		s.measureService(second, step.duration)
		summary, backlog := reader.GetSummary(), reader.GetApplyBacklog(s.getLocalTime(second))
		if summary.Ready != step.isReady || summary.IsLate != step.isLate || backlog < step.duration/2 {
			s.fail("%+v: the summary is %+v, and the backlog %v", step, summary, backlog)
		}
	}
}
