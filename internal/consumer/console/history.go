package console

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/export"
)

const (
	// maxDecisionCount is the most that the API returns per site.
	maxDecisionCount = 1000
	// flushRowCount bounds the rows that wait for alignment.
	flushRowCount = 10_000
)

// formatAnnouncement returns the cells of announcement, with scope in place of its device.
func formatAnnouncement(announcement *apiv1.Announcement, scope string) []string {
	level := strconv.Itoa(int(announcement.NewLevel))
	if announcement.OldLevel != announcement.NewLevel {
		level = fmt.Sprintf("%d -> %s", announcement.OldLevel, level)
	}
	var changes []string
	for _, change := range announcement.Changes {
		changes = append(changes,
			fmt.Sprintf("%s %s -> %s", change.Channel, formatNumber(change.OldBound), formatNumber(change.NewBound)))
	}
	return []string{
		formatTime(announcement.EffectiveTime), announcement.Site, formatEnum(announcement.Kind, "ANNOUNCEMENT_KIND_"),
		formatEnum(announcement.Priority, "PRIORITY_"), "level " + level, formatEnum(announcement.Reason, "REASON_"),
		scope, formatNames(changes),
	}
}

func (p *Printer) printAnnouncementHeader() {
	p.printText("EFFECTIVE", "SITE", "CHANGE", "PRIORITY", "LEVEL", "REASON", "DEVICES", "BOUNDS")
}

// PrintAnnouncements prints one row per lane that a change affected, oldest first.
func (p *Printer) PrintAnnouncements(ctx context.Context, c *client.Client, query client.Query) error {
	p.printAnnouncementHeader()
	rowCount := 0
	return c.ReadAnnouncements(ctx, query, func(announcement *apiv1.Announcement) error {
		p.printRow(announcement, formatAnnouncement(announcement, announcement.Device)...)
		rowCount++
		if rowCount%flushRowCount == 0 {
			return p.Flush()
		}
		return nil
	})
}

// PrintDecisions prints one row per gateway decision and priority, oldest first.
func (p *Printer) PrintDecisions(ctx context.Context, c *client.Client, query client.Query) error {
	decisions, err := c.ListDecisions(ctx, "", query.From, query.To, maxDecisionCount)
	if len(decisions) >= maxDecisionCount {
		p.printText(fmt.Sprintf("# only a site's newest %d decisions are shown; use --to or --lanes for older ones",
			maxDecisionCount))
	}
	if err == nil || len(decisions) > 0 {
		p.printAnnouncementHeader()
	}
	for _, decision := range slices.Backward(decisions) {
		cells := formatAnnouncement(decision.First, formatNames(decision.Devices))
		if decision.ChangesDiffer {
			cells[len(cells)-1] = "differ by device; see --lanes"
		}
		p.printRow(decision, cells...)
	}
	return err
}

func formatOptionalEstimate(estimate *apiv1.Estimate) string {
	if estimate == nil {
		return "-"
	}
	return formatEstimate(estimate.Value, estimate.Bound)
}

// formatMean says when a mean's bound is circular, and why values have none.
func formatMean(mean *apiv1.Estimate, status apiv1.MeanStatus, unit string) string {
	text := strings.TrimSpace(formatOptionalEstimate(mean) + " " + unit)
	switch status {
	case apiv1.MeanStatus_MEAN_STATUS_CIRCULAR:
		return text + " (circular)"
	case apiv1.MeanStatus_MEAN_STATUS_DISPERSED:
		return "none (the values fit in no half circle)"
	case apiv1.MeanStatus_MEAN_STATUS_CODE:
		return "none (the values are codes)"
	default:
		return text
	}
}

func formatIncreaseOrStates(window *apiv1.Window) string {
	if window.UnknownState == nil {
		return formatOptionalEstimate(window.Increase)
	}
	var parts []string
	for _, state := range window.States {
		parts = append(parts, state.Name+" "+state.Duration.AsDuration().String())
	}
	if unknown := window.UnknownState.AsDuration(); unknown > 0 {
		parts = append(parts, "(unknown "+unknown.String()+")")
	}
	return strings.Join(parts, ", ")
}

// PrintWindows prints one row per window, or one JSON object per stream.
func (p *Printer) PrintWindows(allSeries []*apiv1.WindowSeries, location *time.Location) {
	if len(allSeries) > 0 {
		p.printText("STREAM", "FROM", "MEAN", "MINIMUM", "MAXIMUM", "UNIT", "GOOD", "BAD", "COMPLETE", "DEVIATION",
			"INCREASE OR STATES")
	}
	for _, series := range allSeries {
		if p.isJSON {
			p.printRow(series)
			continue
		}
		for _, window := range series.Windows {
			from := window.From.AsTime().In(location).Format(export.TimeLayout) +
				formatTimeResolution(series.TimeResolution)
			if window.GetTimeEstimated() {
				from += " (estimated times)"
			}
			p.printText(series.Stream, from,
				formatMean(window.Mean, window.MeanStatus, ""),
				formatOptionalEstimate(window.Minimum), formatOptionalEstimate(window.Maximum), series.Unit,
				fmt.Sprint(window.GoodCount), fmt.Sprint(window.BadCount),
				fmt.Sprintf("%.1f%%", math.Floor(1000*window.Completeness)/10),
				formatOptionalEstimate(window.StandardDeviation), formatIncreaseOrStates(window))
		}
	}
}
