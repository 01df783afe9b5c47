package console

import (
	"cmp"
	"fmt"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// PrintSiteOverviews prints a table of sites.
func (p *Printer) PrintSiteOverviews(sites []*apiv1.SiteOverview) {
	if len(sites) > 0 {
		p.printText("SITE", "DEVICES", "STALE", "OUT OF SERVICE", "POWER", "ACTIVE", "UNACKNOWLEDGED", "WORST ALARM")
	}
	for _, site := range sites {
		power := "-"
		if watts := site.Power.GetWatts(); watts != nil {
			power = fmt.Sprintf("%s W, of %d", formatEstimate(watts.Value, watts.Bound), site.Power.DeviceCount)
		}
		p.printRow(site, site.Site, fmt.Sprint(site.DeviceCount), fmt.Sprint(site.StaleDeviceCount),
			fmt.Sprint(site.OutOfServiceCount), power, fmt.Sprint(site.AlarmCounts.GetActiveCount()),
			fmt.Sprint(site.AlarmCounts.GetUnacknowledgedCount()), formatWorstAlarm(site))
	}
}

func formatWorstAlarm(site *apiv1.SiteOverview) string {
	switch {
	case len(site.WorstAlarms) > 0:
		alarm := site.WorstAlarms[0]
		return strings.Join(
			[]string{formatEnum(alarm.Severity, "SEVERITY_"), alarm.Rule, alarm.Stream, formatAlarmState(alarm)}, " ")
	case site.RuleCount == 0:
		return "no rules"
	case site.StaleDeviceCount+site.AlarmCounts.GetUndeterminedCount() > 0:
		return "undetermined"
	}
	return "none"
}

// PrintAlarmSummary prints the counts and the frequent alarms of summary, or all of it in JSON mode.
func (p *Printer) PrintAlarmSummary(summary *apiv1.SummarizeAlarmEventsResponse) {
	p.printRow(summary, "COUNT", "EVENT", "SEVERITY", "TOKEN")
	for _, count := range summary.Counts {
		p.printText(fmt.Sprint(count.Count), formatEnum(count.Kind, "ALARM_EVENT_KIND_"),
			formatEnum(count.Severity, "SEVERITY_"), cmp.Or(count.Token, "-"))
	}
	if len(summary.FrequentAlarms) > 0 {
		p.printText("")
		p.printText("RAISES", "RULE", "SEVERITY", "STREAM")
	}
	for _, alarm := range summary.FrequentAlarms {
		p.printText(fmt.Sprint(alarm.RaiseCount), alarm.Rule, formatEnum(alarm.Severity, "SEVERITY_"), alarm.Stream)
	}
	for _, site := range summary.RestoredSites {
		p.printText(fmt.Sprintf("# %s was restored in this time, so its journal can lack events", site))
	}
}
