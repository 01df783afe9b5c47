package console

import (
	"fmt"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
)

// PrintConditionResults prints one row per result.
func (p *Printer) PrintConditionResults(results []client.ConditionResult) {
	for _, result := range results {
		message := &apiv1.ConditionResult{Stream: result.Stream, Truth: result.Truth, Cause: result.Cause}
		if result.Value.Quality != client.Absent {
			message.Value = result.Value.GetProto()
		}
		truth := formatEnum(result.Truth, "TRUTH_")
		if result.Truth == client.Undetermined {
			truth += " (" + formatEnum(result.Cause, "CAUSE_") + ")"
		}
		p.printRow(message, result.Stream, truth, formatValue(message.Value), result.Value.Unit,
			formatTime(message.Value.GetAsOf())+formatTimeResolution(message.Value.GetTimeResolution()))
	}
}

// PrintAggregate prints the statistics and the members that limit them.
func (p *Printer) PrintAggregate(aggregate *apiv1.GetAggregateResponse) {
	if aggregate == nil {
		return
	}
	format := func(estimate *apiv1.Estimate) string { return formatOptionalEstimate(estimate) + " " + aggregate.Unit }
	p.printRow(aggregate, "sum", format(aggregate.Sum))
	p.printText("mean", formatMean(aggregate.Mean, aggregate.MeanStatus, aggregate.Unit))
	p.printText("minimum", format(aggregate.Minimum))
	p.printText("maximum", format(aggregate.Maximum))
	p.printText("members", fmt.Sprint(aggregate.MemberCount))
	p.printText("oldest",
		fmt.Sprintf("%s (age %s)", formatTime(aggregate.OldestAsOf), formatDuration(aggregate.MaxAge)))
	if aggregate.Decimated {
		p.printText("decimated", "some members leave readings to backfill")
	}
	if len(aggregate.StaleMembers) > 0 {
		p.printText("STALE", formatNames(aggregate.StaleMembers))
	}
	if len(aggregate.BadMembers) > 0 {
		p.printText("LEFT OUT", formatNames(aggregate.BadMembers))
	}
	p.printAggregateGroups(aggregate.Groups)
}

// PrintGuardChange prints the number of streams that a guard was added to or removed from.
func (p *Printer) PrintGuardChange(streamCount int) {
	p.printRow(&apiv1.GuardResponse{StreamCount: uint32(streamCount)},
		fmt.Sprintf("Saved for %d stream(s).", streamCount))
}

// PrintGuards prints a table of guards.
func (p *Printer) PrintGuards(guards []*apiv1.Guard) {
	if len(guards) > 0 {
		p.printText("STREAM", "THRESHOLD", "STATE", "ALARM RULES")
	}
	for _, guard := range guards {
		state := "pending"
		if guard.Applied {
			state = "applied"
		}
		p.printRow(guard, guard.Stream, formatNumber(guard.Threshold), state, strings.Join(guard.Rules, ", "))
	}
}

// PrintLeases prints a table of leases.
func (p *Printer) PrintLeases(leases ...*apiv1.Lease) {
	if len(leases) > 0 {
		p.printText("ID", "STATE", "BOUND", "EXPIRY", "STREAMS")
	}
	for _, lease := range leases {
		p.printRow(lease, lease.Id, formatEnum(lease.State, "LEASE_STATE_"), formatNumber(lease.Bound),
			formatTime(lease.Expiry), formatNames(lease.Streams))
	}
}
