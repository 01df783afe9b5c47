package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// The defaults of Options.DevicesPerProcess keep the per-process overhead small.
const defaultDevicesPerProcess, defaultDevicesPerSharedHost = 100, 1000

// Each of Options.KillCount's kills lasts killSeconds, and the next follows killSpacingSeconds after its start.
const killSeconds, killSpacingSeconds = 2, 6

// minFaultInterval leaves a restarted process the time to start before the next fault.
const minFaultInterval = 5 * time.Second

// Options describe a cluster.
type Options struct {
	// Executable is the twinsync binary that the nodes run. It defaults to the calling program.
	Executable string
	// DataDirectory may hold an earlier run's data. If it is empty, the cluster uses a temporary
	// directory and deletes it in Close.
	DataDirectory     string
	Workload          workload.Options
	DevicesPerProcess int
	// Models holds the encoded model of each channel list that has one. Start waits until the devices have them.
	Models map[schema.Hash][]byte
	// DeviceSyncInterval replaces the interval that deviceSyncsPerSecond gives, unless it is 0.
	DeviceSyncInterval time.Duration
	// LinkKbps replaces the scenario's initial rate unless it is 0.
	LinkKbps float64
	// KillCount adds that many kills, of the leader and a follower in turn, from the storm's peak on,
	// or from the middle of a run without a storm.
	KillCount int
	// FaultInterval, unless it is 0, adds one random fault per interval.
	FaultInterval time.Duration
	// ControlURL is the demo's control endpoint, which the twins pass on to the dashboard.
	ControlURL string
	// Deployment is a directory from `twinsync init` whose twins are running. If it is set, the
	// cluster starts no twins and acts as that deployment's Site, or as a fleet's sites.
	Deployment string
	Site       string
	// ReadsAnyNode sends requests to all of Deployment's twins, not only to those that host Site.
	ReadsAnyNode bool
	// StartTime, unless it is zero, lets the sites of a deployment start together.
	StartTime time.Time
	// TolerateCrashes logs a node's failure after the start instead of ending the cluster's context.
	TolerateCrashes bool
}

// ValidateFaults checks KillCount and FaultInterval.
func (o *Options) ValidateFaults() error {
	if o.KillCount < 0 {
		return fmt.Errorf("the number of kills is %d; expected at least 0", o.KillCount)
	}
	if o.FaultInterval != 0 && o.FaultInterval < minFaultInterval {
		return fmt.Errorf("the fault interval is %v; expected at least %v", o.FaultInterval, minFaultInterval)
	}
	return nil
}

// openFleet opens the fleet that Workload selects, or its single site with the adjusted scenario.
func (o *Options) openFleet() (*workload.Fleet, error) {
	if o.Workload.IsFleet() {
		if o.LinkKbps != 0 || o.KillCount != 0 || o.FaultInterval != 0 {
			return nil, errors.New("a link rate, kills and a fault interval are only for a single site")
		}
		return workload.OpenFleet(o.Workload)
	}
	if o.Workload.Part.Count > 0 {
		return nil, errors.New("only a fleet has parts")
	}
	w, err := workload.Open(o.Workload)
	if err != nil {
		return nil, err
	}
	w.Scenario = o.AdjustScenario(w)
	if err := w.Scenario.Link.Validate(); err != nil {
		return nil, errors.Join(fmt.Errorf("link: %w", err), w.Close())
	}
	return workload.NewSingleSiteFleet(cmp.Or(o.Site, DefaultSite), o.Workload, w), nil
}

// AdjustScenario returns the workload's scenario with LinkKbps, KillCount and FaultInterval applied.
func (o *Options) AdjustScenario(w *workload.Workload) workload.Scenario {
	scenario := w.Scenario
	scenario.Link.RateKbps = cmp.Or(o.LinkKbps, scenario.Link.RateKbps)
	scenario.Events = slices.Clone(scenario.Events)
	at := cmp.Or(workload.Seconds(w.StormPeak.Seconds()), scenario.DurationS/2)
	for index := 0; index < o.KillCount && at < scenario.DurationS; index, at = index+1, at+killSpacingSeconds {
		target := [...]string{workload.TargetActiveReplica, workload.TargetStandbyReplica}[index%2]
		scenario.Events = append(scenario.Events, workload.Event{
			AtS: at, Action: workload.ActionKill, Target: target, ForS: new(workload.Seconds(killSeconds)),
		})
	}
	if o.FaultInterval > 0 {
		scenario.Events = append(scenario.Events,
			workload.DrawFaults(o.Workload.Seed, o.FaultInterval, scenario.DurationS.Duration())...)
	}
	slices.SortStableFunc(scenario.Events, func(a, b workload.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return scenario
}
