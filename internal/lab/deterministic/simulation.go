// Package deterministic runs the production device, gateway, link, twin and Raft logic on a
// virtual network, disk and clock, and checks every value. Equal options give an equal run.
//
// It models what the runtimes add to that logic: connections, handshakes and the API's reads.
package deterministic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/clusterdriver"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	siteName = "fenmark"
	// epochMs is the true time at which every simulation starts.
	epochMs = 1_800_000_000_000
	// stepLength is the resolution of virtual time, and so the least latency of any message.
	stepLength     = 2 * time.Millisecond
	startupTimeout = time.Minute
	// releaseInterval is the time between releases of the live truth.
	releaseInterval = 5 * time.Second
	// minDrainTimeout limits recovery and backfill after a short run; a longer one gets its duration.
	minDrainTimeout = 5 * time.Minute
)

// ErrNoProgress means that a stage of the run did not end in time.
var ErrNoProgress = errors.New("no progress")

// Options selects a run.
type Options struct {
	Workload *workload.Workload
	Scenario workload.Scenario
	Seed     uint64
	// Models holds the encoded model of each channel list that has one. The workload starts once the
	// devices have them. ModelChanges follow during the workload.
	Models       map[schema.Hash][]byte
	ModelChanges []ModelChange
	// Training is nil if the site trains no model.
	Training *Training
	// Alarms, unless it is zero, puts an alarm rule on every stream. AlarmEdits follow during the workload.
	Alarms     truth.AlarmLevel
	AlarmEdits []AlarmEdit
	// HasOperators makes operators acknowledge and shelve those alarms, and take devices out of service.
	HasOperators bool
	// InitialReplicaClockOffset is the error of every replica's wall clock from its first start. A clock_step of
	// replica:all repairs it.
	InitialReplicaClockOffset time.Duration
	// StartsLikeBench puts Models into the devices' caches, and starts the workload after workload.StartDelay, as a
	// measurement of a link rate must. Otherwise the devices download them, during which the uplink's queues drain, and
	// the workload starts at a whole second, 1 to 2 s later.
	StartsLikeBench bool
	// GetShoreLoad, which may be nil, returns the level that every replica reports at a virtual time.
	GetShoreLoad func(now time.Duration) link.LoadLevel
	// SkipHistory ends the run with the readings, without backfill and the check of history.
	SkipHistory bool
	// Stress adds what only a simulation can vary, all drawn from Seed: disk latency, delay and loss
	// between replicas, frequent snapshots, devices that leave timestamps to their own clock, and one
	// whose caller repeats timestamps.
	Stress bool
	// MinFastForwardBytes is as in core.Options.
	MinFastForwardBytes int64
	// ReconfiguresDevices lets a running device change its channel list without a restart.
	ReconfiguresDevices bool
	// CleanStopShare is the share of a device's kills and restarts before which it closes its spool.
	CleanStopShare float64
	// Rollouts is in order of time, and excludes the actions that change a channel list.
	Rollouts []Rollout
	// UsesCatalog gives the twins a catalog, through which an operator publishes Rollouts, and makes them commit the
	// site's configuration. Otherwise all twins serve each revision at once.
	UsesCatalog    bool
	ReleaseChanges []ReleaseChange
	// SpoolMaxBytes and SpoolRetention are each device's limits, or 0 for the defaults.
	SpoolMaxBytes  int64
	SpoolRetention time.Duration
	// Retention is the site's, or 0 for the default.
	Retention time.Duration
	// FormerRetention, with UsesCatalog, replaces Retention in the plan that precedes the first of Rollouts.
	FormerRetention time.Duration
	// RollupRetention is the site's, or 0 for Retention.
	RollupRetention time.Duration
	// PartitionLength, unless it is 0, makes the replicas seal history and run its maintenance. So does Retention.
	PartitionLength time.Duration
	// InitialTime is the virtual time at which the processes start, in whole seconds. At 0 a rollup starts.
	InitialTime time.Duration
	// ChecksWindows checks windows and history during and after the workload. It needs Stress.
	ChecksWindows bool
	// ChecksPendingRows reads gaps ten times a second. It suits runs in which no fault destroys a row.
	ChecksPendingRows bool
	// RequestsLeases adds a client that requests and releases precision leases.
	RequestsLeases bool
	// RepeatsTimestamps makes every caller of WriteAt repeat timestamps, even if a fault destroys its disk.
	RepeatsTimestamps bool
	// UsesDeviceClocks makes every device leave its timestamps to Write.
	UsesDeviceClocks bool
	// OnViolation is check.Options.OnViolation.
	OnViolation func(description string)
	// ChecksMarkedRepeats rejects a repeated raise even if the journal marks it as a possible repeat.
	ChecksMarkedRepeats bool
	// StatesRestoreTime gives each restore the true time as its --not-before.
	StatesRestoreTime bool
	// WipesForeignDisks adds an operator who empties a replica's old disk once it reports another deployment's data.
	WipesForeignDisks bool
	// GatewayImpairment may be nil.
	GatewayImpairment *GatewayImpairment
	// BackupBudget is the backup link's daily budget in bytes. At 0 it has one that no run uses up.
	BackupBudget uint64
	// Parallelism is the number of goroutines that run devices, decode and compare history. It does
	// not change the result. The default is 1.
	Parallelism int
	// Logger receives the nodes' logs with virtual times. The default discards them.
	Logger *slog.Logger
}

// Result describes a run. Times are virtual.
type Result struct {
	check.Report
	// IsTrained means that devices had a model at the start.
	IsTrained bool `json:"trained"`
	// StartMs is the time of the workload's start in Report.Timeline.
	StartMs int64 `json:"-"`
	// Links describes each link by its name. Uplink and Downlink hold the primary link's totals, and all links'
	// Intervals of the workload's duration.
	Links    map[string]LinkResult `json:"links"`
	Uplink   linkemu.Counters      `json:"-"`
	Downlink linkemu.Counters      `json:"-"`
	// Status is the twin's at the end of the run.
	Status twin.Status `json:"-"`
	// Models is the twin's at the end of the workload.
	Models []twin.ModelStatus `json:"-"`
	// ModelLaneSeconds counts the lanes that used their model, once a second during the workload.
	ModelLaneSeconds int `json:"model_lane_seconds"`
	// LeaseStarts counts the streams for which the subscriber received the start of a lease.
	LeaseStarts int64         `json:"-"`
	Sealing     SealingCounts `json:"-"`
	// LocalReads counts the reads that a replica answered without a barrier.
	LocalReads int64 `json:"-"`
	// GatewaySwitchCount counts the moves of a device to another gateway during the workload.
	GatewaySwitchCount int `json:"-"`
	// DrainTime is the time from the last reading until all were saved and every stream was served.
	DrainTime time.Duration `json:"-"`
	// GuardTime is the longest time from a guards event until the devices had applied it.
	GuardTime time.Duration `json:"-"`
	Alarms    AlarmCounts   `json:"-"`
	Rollout   RolloutResult `json:"-"`
	Upgrade   UpgradeResult `json:"-"`
	// Outage describes the last link outage, if the site recovered from it while the devices wrote.
	Outage *check.Outage `json:"outage,omitempty"`
	// BackfillEndS is the workload time of the last backfill. BackfillBytes is the payload that devices sent for it.
	BackfillEndS  float64 `json:"backfill_end_s"`
	BackfillBytes int     `json:"backfill_bytes"`
	// HighLateStaleMs is the result of truth.MeasureLateStaleMs.
	HighLateStaleMs int64 `json:"high_late_stale_ms"`
	// SurgeResponseMs is truth.SurgeMeter.ResponseMs.
	SurgeResponseMs *int64 `json:"surge_response_ms,omitempty"`
}

// simulation owns virtual time and every process.
type simulation struct {
	Options
	// copiedAnnouncements is the result of the last listAnnouncements that announcementTicker has caused.
	copiedAnnouncements []twin.Announcement
	announcementTicker  ticker
	// paths holds the impairments in force, and peerNetwork applies those between replicas.
	paths       faults.Paths
	peerNetwork clusterdriver.Network

	now time.Duration
	// start is the time of the workload's start, or never during startup.
	start  time.Duration
	random *rand.Rand
	err    error

	replicas      []*replicaProcess
	gateways      []*gatewayProcess
	devices       []*deviceProcess
	deviceIndexes map[string]int
	links         []*emulatedLink
	outage        truth.OutageMeter
	surge         truth.SurgeMeter
	timers        queue[func()]
	// wakeTimes holds, by device index, a time before which the device has no work.
	wakeTimes []time.Duration
	// dueDevices holds the devices that run in the current step.
	dueDevices []*deviceProcess
	// divergenceCount counts the predictors that were corrupted on devices.
	divergenceCount    uint64
	backfillByteCount  int
	gatewaySwitchCount int
	// rollbackCount counts the restores and the forced recoveries.
	sealing       SealingCounts
	rollbackCount int
	clusterTime   clusterTimeState
	// uploads holds the replicas' initial models.
	uploads          []*twin.ModelUpload
	modelLaneSeconds int
	rollout          rolloutState
	operator         operator
	// activated holds the capabilities that some replica has activated.
	activated     capability.Set
	upgradeResult UpgradeResult
	// lastRestartEnd is that of a change of release, which is a fault like a kill of Scenario, or 0.
	lastRestartEnd time.Duration

	checker          *check.Checker
	subscriber       *subscriber
	reader           *reader
	guards           guardClient
	operatorCommands map[string]check.OperatorCommand
	alarmRules       []truth.AlarmRule
}

// Run simulates options.Scenario. The error reports a node's failure or a lack of progress;
// Result.Err reports broken promises.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if err := checkSupport(&options.Scenario); err != nil {
		return Result{}, err
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &simulation{
		Options: options, start: never, random: rand.New(rand.NewPCG(options.Seed, 0)), deviceIndexes: map[string]int{},
		now: options.InitialTime,
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic at %v: %v\n%s", s.now-s.start, cause, debug.Stack())
			return
		}
		for _, replica := range s.replicas {
			replica.kill()
		}
	}()
	s.setModels(s.Models)
	s.createProcesses()
	if err := s.runUntil(ctx, "register the devices", startupTimeout, s.areDevicesAccepted); err != nil {
		return Result{}, err
	}
	if err := s.setAlarmRules(ctx); err != nil {
		return Result{}, err
	}
	isTrained, err := s.deliverModels(ctx)
	if err != nil {
		return Result{}, err
	}
	result, err = s.runWorkload(ctx)
	result.IsTrained = isTrained
	return result, err
}

func (s *simulation) createProcesses() {
	s.operator.random = rand.New(rand.NewPCG(s.Seed, catalogRandomStream))
	s.createLinks()
	s.createReplicas()
	s.createGateways()
	s.createDevices()
}

func (s *simulation) runWorkload(ctx context.Context) (Result, error) {
	s.start = (s.now + 2*time.Second).Truncate(time.Second)
	if s.StartsLikeBench {
		s.start = (s.now + workload.StartDelay).Truncate(100 * time.Millisecond)
	}
	s.surge = truth.NewSurgeMeter(&s.Scenario, getTimeMs(s.start), s.Workload.SurgeStart)
	clear(s.wakeTimes)
	duration := s.Scenario.DurationS.Duration()
	s.createClients(duration)
	s.scheduleEvents()
	s.scheduleGatewayImpairment()
	s.gatewaySwitchCount = 0
	s.scheduleModelChanges()
	s.scheduleRollouts()
	s.scheduleReleaseChanges()
	s.scheduleAlarmEdit(0)
	s.startOperators()
	if err := s.runUntil(ctx, "finish", never, func() bool { return s.now >= s.start+duration }); err != nil {
		return Result{}, err
	}
	s.subscriber.client.SampleLag(s.getTrueTimeMs())
	result := Result{StartMs: getTimeMs(s.start)}
	s.measureLinks(&result)
	if site := s.findNewestSite(); site != nil {
		result.Models = site.ListModels()
	}
	result.ModelLaneSeconds, result.GatewaySwitchCount = s.modelLaneSeconds, s.gatewaySwitchCount
	result.Sealing = s.sealing
	result.GuardTime, result.LeaseStarts = s.guards.maxApplyTime, s.subscriber.leaseStartCount
	result.LocalReads = s.reader.localReadCount
	var err error
	if !s.SkipHistory {
		err = s.runUntil(ctx, "save every reading", max(minDrainTimeout, duration), s.isDrained)
		result.DrainTime = s.now - s.start - duration
		if err == nil && s.Stress {
			err = s.runUntil(ctx, "make each device's last row live", startupTimeout, s.areLastRowsLive)
		}
		err = cmp.Or(err, s.waitForBarriers(ctx), s.waitForSealedFiles(ctx))
	}
	site := s.findNewestSite()
	if site == nil {
		return result, errors.Join(err, errors.New("no replica is running at the end"))
	}
	if err == nil && s.alarmRules != nil {
		result.Alarms, err = s.logAlarms(site)
	}
	if err == nil && !s.SkipHistory {
		err = s.checkHistory(ctx, site)
	}
	err = errors.Join(err, s.logAnnouncements(site))
	result.Report, result.Status = s.checker.Report(), site.GetStatus()
	result.SurgeResponseMs, result.Rollout, result.Upgrade = s.surge.ResponseMs, s.rollout.result, s.upgradeResult
	result.HighLateStaleMs = truth.MeasureLateStaleMs(&result.Report, &s.Scenario, result.StartMs)
	result.Outage = s.outage.Measure(&result.Report, &s.Scenario, result.StartMs)
	result.BackfillEndS, result.BackfillBytes = s.outage.GetBackfillEnd().Seconds(), s.backfillByteCount
	// The checksum would hide a fault in ordering or in a replica's repair behind a new keyframe.
	if result.Status.Divergences > s.divergenceCount {
		err = errors.Join(err,
			fmt.Errorf("%d segments diverged, but only %d were corrupted on devices", result.Status.Divergences,
				s.divergenceCount))
	}
	return result, err
}

// runUntil advances time until isDone, which it asks every 100 ms.
func (s *simulation) runUntil(ctx context.Context, goal string, timeout time.Duration, isDone func() bool) error {
	for from := s.now; s.err == nil && ctx.Err() == nil && !isDone(); {
		if s.now-from >= timeout {
			return fmt.Errorf("%w: did not %s within %v: %s", ErrNoProgress, goal, timeout, s.describeProgress())
		}
		for range 100 * time.Millisecond / stepLength {
			s.step()
		}
	}
	return cmp.Or(s.err, ctx.Err())
}

func (s *simulation) step() {
	s.now += stepLength
	for action := range s.timers.takeDue(s.now) {
		action()
	}
	s.stepDevices()
	s.deliverDatagrams()
	s.pollPeerNetwork()
	for _, gateway := range s.gateways {
		if gateway.isScheduled() {
			gateway.step()
		}
	}
	for _, replica := range s.replicas {
		if replica.isScheduled() {
			replica.step()
		}
	}
	if s.checker != nil {
		s.subscriber.step()
		s.reader.step()
		s.stepGuards()
		s.stepLeases()
		s.stepWindows()
		s.stepPendingRows()
		s.stepOperator()
		s.measureRollout()
		s.checkReleases()
		s.wipeForeignDisks()
		if s.now%releaseInterval == 0 && !s.keepsTruth() {
			truth.Release(s.checker, &s.Scenario, getTimeMs(s.start), s.now-s.start)
		}
		if s.now%time.Second == 0 {
			if site := s.findNewestSite(); site != nil {
				s.outage.ObserveBackfill(s.now-s.start, site.GetStatus().BackfillReadings)
				for _, model := range site.ListModels() {
					s.modelLaneSeconds += model.ModelLaneCount
				}
			}
		}
	}
}

// keepsTruth reports whether the live truth keeps every row. Its release assumes that a later timestamp supersedes a
// reading, and that the workload can regenerate the rows.
func (s *simulation) keepsTruth() bool {
	return s.Stress || slices.ContainsFunc(s.Scenario.Events, isDeviceAction)
}

// runParallel calls run with each index below count, on up to Parallelism goroutines.
func (s *simulation) runParallel(count int, run func(index int)) {
	var nextIndex atomic.Int64
	work := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			run(index)
		}
	}
	var workers sync.WaitGroup
	for range min(s.Parallelism, count) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

func getTimeMs(now time.Duration) int64 { return epochMs + now.Milliseconds() }

func (s *simulation) getTrueTimeMs() int64 { return getTimeMs(s.now) }

// drawDuration returns a uniform duration below limit.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) areDevicesAccepted() bool {
	return !slices.ContainsFunc(s.devices, func(d *deviceProcess) bool {
		return !d.sender.GetStatus(d.getNow()).Accepted
	})
}

// isDrained reports whether every fault has ended and the processes that still run have recovered.
func (s *simulation) isDrained() bool {
	return s.timers.isEmpty() && s.isRolloutDone() && s.isUpgradeDone() &&
		!slices.ContainsFunc(s.devices, func(d *deviceProcess) bool {
			return d.hasUnsavedRows() || d.isRunning && d.sender.HasUnsavedReport()
		}) &&
		!slices.ContainsFunc(s.replicas, func(r *replicaProcess) bool { return r.isServing() && !r.getStatus().Ready })
}

func (s *simulation) areLastRowsLive() bool {
	return !slices.ContainsFunc(s.devices, func(d *deviceProcess) bool { return !d.isLastRowLive() })
}

// waitForBarriers returns once each serving replica has passed a read barrier, as a history request must.
func (s *simulation) waitForBarriers(ctx context.Context) error {
	pending := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replicaProcess) bool { return !r.isServing() })
	return s.runUntil(ctx, "pass a read barrier", startupTimeout, func() bool {
		for _, r := range slices.Clone(pending) {
			r.driver.Barrier(r.getNow(), siteName, func(err error) {
				pending = slices.DeleteFunc(pending, func(other *replicaProcess) bool {
					return err == nil && other == r
				})
			})
		}
		return len(pending) == 0
	})
}

func (s *simulation) describeProgress() string {
	var description strings.Builder
	for _, replica := range s.replicas {
		fmt.Fprintf(&description, "\n%s: %+v", replica.name, replica.getStatus())
	}
	if index := slices.IndexFunc(s.devices, (*deviceProcess).hasUnsavedRows); index >= 0 {
		device := s.devices[index]
		fmt.Fprintf(&description, "\n%s: %+v", device.name, device.sender.GetStatus(device.getNow()))
	}
	return description.String()
}
