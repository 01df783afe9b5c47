package shore

import (
	"context"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/load"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// The throttles never stop their work, which includes the sealing that frees the disk.
	minBackgroundShare, minHistoryReadShare = 1.0 / 16, 1.0 / 8
	// overloadWarningInterval is the least time between two warnings.
	overloadWarningInterval = 10 * time.Second
)

// loadMonitor treats the node's CPU as one budget for all of its sites.
type loadMonitor struct {
	scheduler *twin.Scheduler
	// background has training, maintenance and sealing.
	background, historyReads throttle.Throttle
	// The queues take blocks while isBusy, and until they are empty again.
	liveQueue, backfillQueue  load.Queue
	isBusy, areSitesSaturated atomic.Bool
	// loadsBySite has the sites with a level above 0. It is nil before the first update.
	loadsBySite atomic.Pointer[map[string]siteLoad]

	// The other fields belong to monitorLoad.
	controller      load.Controller
	siteControllers map[string]siteController
	warningTime     time.Duration
}

type siteController struct {
	load.Controller
	speed load.ApplySpeed
}

type siteLoad struct {
	link.Load
	// reportTimes holds the monotonic time at which each gateway has last reported that it can parse the load.
	reportTimes map[string]time.Duration
	// isCapabilityActive means that no gateway can have returned to an older release since.
	isCapabilityActive bool
}

// monitorLoad runs until ctx ends.
func (n *Node) monitorLoad(ctx context.Context) {
	for m := &n.load; clock.Sleep(ctx, load.Interval); {
		now, current := clock.Now(), n.directory.Load()
		m.updateControllers(now, current)
		m.publishLoads(now, current)
		level := m.controller.GetLevel()
		if level > link.StageStopBackfill.GetStart() {
			n.Cluster.ReportOverload()
		}
		if level > link.StageDecimateLow.GetStart() && now >= m.warningTime {
			m.warningTime = now + overloadWarningInterval
			n.logger.Warn("the twin is short of CPU; lanes are degraded if a second replica of their site is too",
				"load_level", level)
		}
	}
}

func (m *loadMonitor) updateControllers(now time.Duration, current *directory) {
	var backlogs []time.Duration
	previous, catchingUpCount := m.siteControllers, 0
	m.siteControllers = make(map[string]siteController, len(previous))
	for site, group := range current.groups {
		controller, backlog := previous[site], group.GetApplyBacklog(now)
		controller.speed.Update(group.GetAppliedTimeMs())
		sample := load.NewSiteSample(backlog)
		if sample.IsCatchingUp = controller.speed.IsCatchingUp(); sample.IsCatchingUp {
			catchingUpCount++
		}
		controller.Update(sample)
		m.siteControllers[site], backlogs = controller, append(backlogs, backlog)
	}
	sample, areSitesSaturated := load.NewNodeSample(m.scheduler.TakeOccupancy(), backlogs)
	sample.Delay = max(sample.Delay, m.liveQueue.GetDelay(now))
	sample.IsCatchingUp = 2*catchingUpCount > len(backlogs)
	m.controller.Update(sample)
	m.isBusy.Store(m.controller.GetLevel() > 0 || sample.IsSaturated())
	m.areSitesSaturated.Store(areSitesSaturated)
}

func (m *loadMonitor) publishLoads(now time.Duration, current *directory) {
	nodeLevel := m.controller.GetLevel()
	m.background.SetShare(max(nodeLevel.GetBackfillShare(), minBackgroundShare))
	m.historyReads.SetShare(max(1-nodeLevel.GetProgress(link.StageStopBackfill), minHistoryReadShare))
	loads := map[string]siteLoad{}
	for site, controller := range m.siteControllers {
		if level, group := max(nodeLevel, controller.GetLevel()), current.groups[site]; level > 0 {
			state, reportTimes := getMachine(group).Twin, map[string]time.Duration{}
			nowMs, _ := group.NowMs()
			for gateway, timeMs := range state.GetSupportTimes(capability.LoadLevels) {
				reportTimes[gateway] = now - time.Duration(nowMs-timeMs)*time.Millisecond
			}
			loads[site] = siteLoad{
				link.Load{Level: level, IsLate: group.GetSummary().IsLate}, reportTimes,
				state.GetGatewayCapabilities().Has(capability.LoadLevels),
			}
		}
	}
	m.loadsBySite.Store(&loads)
}

// getLoad is dtls.ListenerOptions.GetLoad.
func (m *loadMonitor) getLoad(site, gateway string, startTime time.Duration) link.Load {
	if loads := m.loadsBySite.Load(); loads != nil {
		item := (*loads)[site]
		reportTime, found := item.reportTimes[gateway]
		if found && (item.isCapabilityActive || reportTime > startTime) {
			return item.Load
		}
	}
	return link.Load{}
}

// proposeByPriority calls propose with command, or with its urgent part now and the rest once Apply has room.
func (m *loadMonitor) proposeByPriority(command []byte, propose func(command []byte)) {
	if m.isBusy.Load() || !m.liveQueue.IsEmpty() || !m.backfillQueue.IsEmpty() {
		parts := receive.SplitCommand(command)
		m.liveQueue.Add(clock.Now(), parts.Live, propose)
		m.backfillQueue.Add(clock.Now(), parts.Backfill, propose)
		command = parts.Urgent
	}
	if command != nil {
		propose(command)
	}
}

// releaseCommands runs until ctx ends.
func (m *loadMonitor) releaseCommands(ctx context.Context) {
	for clock.Sleep(ctx, load.ReleaseInterval) {
		now, freeBytes := clock.Now(), 0
		if !m.areSitesSaturated.Load() {
			freeBytes = m.scheduler.CountUncontendedSlots() * load.ReleaseBytesPerSlot
		}
		m.backfillQueue.Release(now, m.liveQueue.Release(now, freeBytes))
	}
}
