package live

import (
	"cmp"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// linkShareTimeout is the silence after which shore offers a gateway's share of the link to the other one.
const linkShareTimeout = 3 * time.Second

// sumGateways returns the totals of gateways, or nil if none has devices, and sets Gateway.Superseded.
// deviceCount is the number of devices that can be in their reports.
//
// A report does not name its devices, and outlives their move to another gateway. Reports with more devices than
// exist therefore overlap, and only the preferred one counts: that of a gateway that is not silent, then the one
// with more devices, then the newer. During a takeover that is the last complete count.
func sumGateways(gateways []*apiv1.Gateway, deviceCount uint64) *apiv1.GatewayTotals {
	getSilenceRank := func(gateway *apiv1.Gateway) int64 {
		return min(gateway.Age.AsDuration().Milliseconds()/silenceTimeoutMs, 1)
	}
	preferred := slices.SortedFunc(slices.Values(gateways), func(a, b *apiv1.Gateway) int {
		return cmp.Or(cmp.Compare(getSilenceRank(a), getSilenceRank(b)), cmp.Compare(b.DeviceCount, a.DeviceCount),
			compareAges(a, b))
	})
	totals := &apiv1.GatewayTotals{}
	var counted []*apiv1.Gateway
	for _, gateway := range preferred {
		if gateway.DeviceCount == 0 {
			continue
		}
		gateway.Superseded = len(counted) > 0 && totals.DeviceCount+gateway.DeviceCount > deviceCount
		if !gateway.Superseded {
			counted = append(counted, gateway)
			totals.DeviceCount += gateway.DeviceCount
			totals.BackfillPending += gateway.BackfillPending
			totals.SpoolLost += gateway.SpoolLost
			totals.Forecast = mergeForecasts(totals.Forecast, gateway.Forecast)
		}
	}
	if len(counted) == 0 {
		return nil
	}
	slices.SortFunc(counted, compareAges)
	totals.Age = counted[len(counted)-1].Age
	for _, gateway := range counted {
		if gateway.Age.AsDuration()-counted[0].Age.AsDuration() <= linkShareTimeout {
			totals.CapacityKbps += gateway.CapacityKbps
			totals.SendKbps += gateway.SendKbps
			totals.LiveKbps += gateway.LiveKbps
		}
	}
	return totals
}

func compareAges(a, b *apiv1.Gateway) int { return cmp.Compare(a.Age.AsDuration(), b.Age.AsDuration()) }

// countReportableDevices returns the number of devices that can be in a gateway's newest report. The others
// disconnected before the oldest report with devices.
func (s *Site) countReportableDevices(gateways []*apiv1.Gateway, nowMs int64) uint64 {
	oldestMs := nowMs
	for _, gateway := range gateways {
		if gateway.DeviceCount > 0 {
			oldestMs = min(oldestMs, nowMs-gateway.Age.AsDuration().Milliseconds())
		}
	}
	return s.Twin.CountDevicesConnectedSince(oldestMs - silenceTimeoutMs)
}
