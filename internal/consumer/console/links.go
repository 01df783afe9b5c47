package console

import (
	"fmt"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

func describeLink(link *apiv1.Link) string {
	state := formatEnum(link.State, "LINK_STATE_")
	switch {
	case link.State == apiv1.LinkState_LINK_STATE_UNSPECIFIED:
		state = "no recent report"
	case link.State == apiv1.LinkState_LINK_STATE_DOWN:
		state = "DOWN"
	case len(link.DownGateways) > 0:
		state += ", but DOWN for " + strings.Join(link.DownGateways, ", ")
	}
	text := fmt.Sprintf("%s, %s today, %s this month", state, describeUsage(link.DayBytes, link.DailyBudgetBytes),
		describeUsage(link.MonthBytes, link.MonthlyBudgetBytes))
	if link.ExhaustedIn.AsDuration() > 0 {
		text += "; BUDGET RUNS OUT in about " + formatDuration(link.ExhaustedIn)
	} else if link.ExhaustedIn != nil {
		text += "; BUDGET USED UP"
	}
	if link.MinDelayRefuted {
		text += "; MIN_DELAY IGNORED: a round trip took less than twice as long"
	}
	return text
}

func describeUsage(usedBytes, budget uint64) string {
	const bytesPerMegabyte = 1e6
	if budget == 0 {
		return fmt.Sprintf("%.2f MB", float64(usedBytes)/bytesPerMegabyte)
	}
	return fmt.Sprintf("%.2f of %.2f MB", float64(usedBytes)/bytesPerMegabyte, float64(budget)/bytesPerMegabyte)
}
