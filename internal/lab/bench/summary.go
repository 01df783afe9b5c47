package bench

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
)

// summarize completes the result from the runs of all sites.
func (b *benchmark) summarize() {
	result := &b.result
	result.DurationS, result.ReadyS = b.duration.Seconds(), b.cluster.ReadyTime.Seconds()
	result.DeliveryReport = b.runs[0].site.Workload.Delivery.GetReport()
	result.SubscriberGaps = b.missedCount.Load()
	result.Requests = map[string]Latency{}
	result.addRequests("point_read", b.pointLatency)
	result.addRequests("plain_http", b.plainLatency)
	var links [][]linkemu.Status
	for _, r := range b.runs {
		result.LinkKbps += r.site.Workload.Scenario.Link.RateKbps
		result.IsTrained = result.IsTrained || r.site.IsTrained
		links = append(links, r.links)
		r.addLinkRates()
	}
	if b.cluster.Fleet.IsSingleSite {
		b.runs[0].summarizeSingleSite()
	} else {
		b.summarizeFleet()
	}
	result.Readings = result.HistoryValuesChecked + result.ReadingsMissing + result.ReadingsDestroyed
	result.addLinkUse(links)
	b.addCounters()
	for _, r := range b.runs {
		result.Failures = append(result.Failures, r.failures...)
	}
	result.Phases = listPhases(b.cluster.ListEvents(), b.duration)
	measurePhases(result.Phases, result.Timeline, b.unreadyRanges)
	b.addResources()
	b.addPhaseLatencies()
	result.addCheckerLoad(slices.Max(b.checkerLoads))
	b.addHarnessLoad()
}

func (b *benchmark) summarizeFleet() {
	checkers := map[string]*check.Checker{}
	b.result.Sites = map[string]SiteResult{}
	var online freshCounts
	for _, r := range b.runs {
		site, siteOnline := r.summarizeSite()
		b.result.Sites[r.site.Name], checkers[r.site.Name] = site, r.checker
		online.add(siteOnline)
	}
	b.result.HighFreshOnlineFraction = new(online.getFraction())
	b.result.Report = check.CombineReports(checkers)
}

func (r *run) summarizeSingleSite() {
	result := &r.result
	result.Report, result.SurgeResponseMs = r.checker.Report(), r.surgeResponseMs
	result.Outage = r.measureBackfill().Measure(&result.Report, &r.site.Workload.Scenario, r.startMs)
	if r.protection != nil {
		r.protection.addResults(result)
	}
	if r.alarms != nil {
		result.addRequests("alarm_event", r.alarms.latency)
		result.addRequests("alarm_rules", r.alarms.ruleLatency)
	}
}

// addLinkRates adds the rate of the site's primary link to the plotted ones.
func (r *run) addLinkRates() {
	for index := range int(r.duration/linkemu.IntervalLength) + 1 {
		at := time.Duration(index) * linkemu.IntervalLength
		if index == len(r.result.linkRates) {
			r.result.linkRates = append(r.result.linkRates, point{seconds: at.Seconds()})
		}
		if conditions := r.site.Workload.Scenario.GetLinkAt(at); !conditions.UplinkDown {
			r.result.linkRates[index].value += conditions.RateKbps
		}
	}
}
