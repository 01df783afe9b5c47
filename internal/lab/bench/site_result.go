package bench

import (
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/schema"
)

// SiteResult describes one site of a fleet.
type SiteResult struct {
	Devices    int                `json:"devices"`
	Priorities check.Priorities   `json:"priorities"`
	BlindMsMax int64              `json:"blind_ms_max"`
	Links      map[string]LinkUse `json:"links"`
	// HighFreshOnlineFraction is Priorities.High.FreshFraction without the samples at which a device was offline.
	HighFreshOnlineFraction float64       `json:"high_fresh_online_fraction"`
	HighStalePeriods        []StalePeriod `json:"high_stale_periods,omitempty"`
	// BackfillEndS is the time of the first status sample with the final count of backfilled readings, or 0.
	BackfillEndS float64 `json:"backfill_end_s"`
}

// StalePeriod is a run of lag samples in which some subscriber held a high value past its lag limit.
type StalePeriod struct {
	FromS      float64 `json:"from_s"`
	ToS        float64 `json:"to_s"`
	BlindMsMax int64   `json:"blind_ms_max"`
}

// summarizeSite also returns the counts behind HighFreshOnlineFraction.
func (r *run) summarizeSite() (SiteResult, freshCounts) {
	report := r.checker.Report()
	offline := truth.NewOfflineSchedule(&r.site.Workload.Scenario, r.table.devices, r.startMs)
	online := countFreshHighStreams(report.Timeline, offline.IsAnyDeviceOffline)
	return SiteResult{
		Devices: len(r.table.devices), Priorities: report.Priorities, BlindMsMax: report.BlindMsMax,
		Links: sumLinkUse([][]linkemu.Status{r.links}), HighFreshOnlineFraction: online.getFraction(),
		HighStalePeriods: listStalePeriods(report.Timeline),
		BackfillEndS:     r.measureBackfill().GetBackfillEnd().Seconds(),
	}, online
}

func (r *run) measureBackfill() *truth.OutageMeter {
	var meter truth.OutageMeter
	for _, sample := range r.statusSamples {
		meter.ObserveBackfill(sample.at, sample.counters.GetBackfillReadings())
	}
	return &meter
}

// freshCounts counts streams, summed over lag samples.
type freshCounts struct{ freshCount, streamCount int64 }

func (c *freshCounts) add(other freshCounts) {
	c.freshCount += other.freshCount
	c.streamCount += other.streamCount
}

func (c *freshCounts) getFraction() float64 {
	return float64(c.freshCount) / float64(max(c.streamCount, 1))
}

func countFreshHighStreams(timeline []check.LagSample, isExcluded func(timeMs int64) bool) (counts freshCounts) {
	for index := range timeline {
		if high := &timeline[index].Priorities[schema.High]; !isExcluded(timeline[index].TimeMs) {
			counts.add(freshCounts{high.FreshCount, high.StreamCount})
		}
	}
	return counts
}

// listStalePeriods returns times from the first sample of timeline.
func listStalePeriods(timeline []check.LagSample) (periods []StalePeriod) {
	getSeconds := func(index int) float64 {
		return (time.Duration(index) * check.SampleIntervalMs * time.Millisecond).Seconds()
	}
	wasStale := false
	for index := range timeline {
		high := &timeline[index].Priorities[schema.High]
		isStale := high.FreshCount < high.StreamCount
		if isStale && !wasStale {
			periods = append(periods, StalePeriod{FromS: getSeconds(index)})
		}
		if wasStale = isStale; isStale {
			last := &periods[len(periods)-1]
			last.ToS, last.BlindMsMax = getSeconds(index+1), max(last.BlindMsMax, timeline[index].BlindMs)
		}
	}
	return periods
}
