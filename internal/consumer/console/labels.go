package console

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/pattern"
)

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+labels[name])
	}
	return strings.Join(pairs, ",")
}

// PrintStreams prints a table of streams with their labels and descriptions, or in JSON mode a line per device.
func (p *Printer) PrintStreams(devices []*apiv1.DeviceChannels) {
	if len(devices) > 0 {
		p.printText("STREAM", "UNIT", "LABELS", "DESCRIPTION")
	}
	for _, device := range devices {
		if p.isJSON {
			p.printRow(device)
		}
		labels := formatLabels(device.Labels)
		for _, channel := range device.Channels {
			p.printText(pattern.JoinStream(device.Site, device.Device, channel.Name), channel.Unit, labels,
				removeControls(channel.Description))
		}
	}
}

// printAggregateGroups prints a row per group. JSON mode has them in the aggregate's line.
func (p *Printer) printAggregateGroups(groups []*apiv1.AggregateGroup) {
	if len(groups) > 0 {
		p.printText()
		p.printText("GROUP", "SUM", "MEAN", "MINIMUM", "MAXIMUM", "MEMBERS", "STATE")
	}
	for _, group := range groups {
		a, state := group.Aggregate, "fresh"
		if a.Stale {
			state = fmt.Sprintf("STALE (%d stale, %d left out)", len(a.StaleMembers), len(a.BadMembers))
		}
		p.printText(formatLabels(group.Labels), formatOptionalEstimate(a.Sum), formatMean(a.Mean, a.MeanStatus, a.Unit),
			formatOptionalEstimate(a.Minimum), formatOptionalEstimate(a.Maximum), fmt.Sprint(a.MemberCount), state)
	}
}
