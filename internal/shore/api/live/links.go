package live

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin"
)

// summarizeLinks merges the gateways' reports of their links at cluster time nowMs. The gateway that carries the site
// decides which links exist, and their states.
func summarizeLinks(gateways []twin.Gateway, nowMs int64) (links []*apiv1.Link) {
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(g twin.Gateway) bool { return len(g.Links) == 0 })
	if len(gateways) == 0 {
		return nil
	}
	newestMs := slices.MaxFunc(gateways, func(a, b twin.Gateway) int {
		return cmp.Compare(a.ReceivedMs, b.ReceivedMs)
	}).ReceivedMs
	isReporting := func(g twin.Gateway) bool { return nowMs-g.ReceivedMs < silenceTimeoutMs }
	leading := slices.MaxFunc(slices.DeleteFunc(slices.Clone(gateways), func(g twin.Gateway) bool {
		return newestMs-g.ReceivedMs >= silenceTimeoutMs
	}), func(a, b twin.Gateway) int {
		return cmp.Or(cmp.Compare(a.DeviceCount, b.DeviceCount), cmp.Compare(a.ReceivedMs, b.ReceivedMs))
	})
	for _, status := range leading.Links {
		link := &apiv1.Link{
			Name: status.Name, DailyBudgetBytes: status.DailyBudget, MonthlyBudgetBytes: status.MonthlyBudget,
		}
		if isReporting(leading) {
			link.State = apiv1.LinkState(status.State) + apiv1.LinkState_LINK_STATE_CONNECTING
		}
		usage, byteRate := protocol.LinkUsage{}.MoveTo(nowMs), 0.0
		for _, gateway := range gateways {
			index := slices.IndexFunc(gateway.Links, func(other protocol.LinkStatus) bool {
				return other.Name == status.Name
			})
			if index < 0 {
				continue
			}
			reported := &gateway.Links[index]
			if usage = usage.Merge(reported.Usage); !isReporting(gateway) {
				continue
			}
			link.MinDelayRefuted = link.MinDelayRefuted || reported.IsMinDelayRefuted
			if reported.State == protocol.LinkDown {
				link.DownGateways = append(link.DownGateways, gateway.Name)
			}
			if reported.State == protocol.LinkActive || reported.State == protocol.LinkAssisting {
				byteRate += float64(reported.ByteRate)
			}
		}
		link.DayBytes, link.MonthBytes = usage.DayBytes, usage.MonthBytes
		link.ExhaustedIn = forecastExhaustion(&status, usage, byteRate, time.UnixMilli(nowMs))
		links = append(links, link)
	}
	return links
}

// forecastExhaustion returns Link.ExhaustedIn. It extrapolates byteRate, or the period's mean rate if that is higher
// and half of the budget is spent.
func forecastExhaustion(
	status *protocol.LinkStatus, usage protocol.LinkUsage, byteRate float64, now time.Time,
) (earliest *durationpb.Duration) {
	for _, period := range usage.ListBudgetPeriods(status.DailyBudget, status.MonthlyBudget) {
		rate, remainingBytes := byteRate, period.GetRemainingBytes()
		if remainingBytes <= 0 {
			return durationpb.New(0)
		}
		if period.UsedBytes >= period.Budget/2 {
			rate = max(rate, float64(period.UsedBytes)/now.Sub(period.Start).Seconds())
		}
		if seconds := remainingBytes / rate; seconds < period.End.Sub(now).Seconds() &&
			(earliest == nil || seconds < float64(earliest.Seconds)) {
			earliest = durationpb.New(time.Duration(seconds+1) * time.Second)
		}
	}
	return earliest
}
