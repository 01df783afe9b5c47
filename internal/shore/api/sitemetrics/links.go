package sitemetrics

import (
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

func (e emitter) emitLink(link *apiv1.Link) {
	for number, name := range apiv1.LinkState_name {
		if state := apiv1.LinkState(number); state != apiv1.LinkState_LINK_STATE_UNSPECIFIED {
			e.withLabel("state", strings.ToLower(strings.TrimPrefix(name, "LINK_STATE_"))).emitFlag("link_state",
				"1 for the link's state, if a gateway reports.", state == link.State)
		}
	}
	e.emitGauge("link_down_gateways", "Reporting gateways for which the link is down.", float64(len(link.DownGateways)))
	for period, counts := range map[string]struct{ used, budget uint64 }{
		"day": {link.DayBytes, link.DailyBudgetBytes}, "month": {link.MonthBytes, link.MonthlyBudgetBytes},
	} {
		e := e.withLabel("period", period)
		e.emitGauge("link_used_bytes", "Bytes of both directions in the current UTC period.", float64(counts.used))
		if counts.budget > 0 {
			e.emitGauge("link_budget_bytes", "The most that the link may carry in the period.", float64(counts.budget))
		}
	}
	e.emitGauge("link_budget_exhausted_in_seconds", "Forecast time until a budget is used up, or +Inf.",
		getSecondsOrInfinity(link.ExhaustedIn))
	e.emitFlag("link_min_delay_refuted", "Whether a round trip took less than twice min_delay.", link.MinDelayRefuted)
}
