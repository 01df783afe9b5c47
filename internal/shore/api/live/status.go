package live

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/convert"
)

// GetStatus returns the status of this replica, without a barrier.
func (s *Site) GetStatus() *apiv1.SiteStatus {
	message := s.getTwinStatus()
	message.Replica = s.Replica.GetStatus()
	if message.Replica.ClockOffset != nil {
		entryMs := message.Time.AsTime().UnixMilli()
		nowMs, _ := s.Replica.NowMs()
		message.EntryAge = convert.Age(max(nowMs, entryMs), entryMs)
	}
	message.Models = convertModels(s.Twin.ListModels(), message.Time.AsTime().UnixMilli())
	return message
}

// getTwinStatus is GetStatus without the models and the replica, whose status takes the lock of all of the node's logs.
func (s *Site) getTwinStatus() *apiv1.SiteStatus {
	status := s.Twin.GetStatus()
	nowMs, _ := s.Replica.NowMs()
	message := &apiv1.SiteStatus{
		Site: s.Name, Time: convert.Time(status.TimeMs), Epoch: status.Epoch.String(),
		DeviceCount: uint32(status.DeviceCount), StreamCount: uint32(status.StreamCount),
		Counters: &apiv1.Counters{
			Readings:          status.Readings,
			Corrections:       status.Corrections,
			BackfillReadings:  status.BackfillReadings,
			Frames:            status.Frames,
			FrameBytes:        status.FrameBytes,
			Keyframes:         status.Keyframes,
			DuplicateFrames:   status.DuplicateFrames,
			RejectedFrames:    status.RejectedFrames,
			Divergences:       status.Divergences,
			LocalRepairs:      status.LocalRepairs,
			ExpiredReadings:   status.ExpiredReadings,
			LateReadings:      status.LateReadings,
			FutureReadings:    status.FutureReadings,
			RefusedClaimants:  status.NameConflicts,
			MalformedMessages: status.MalformedMessages,
			Announcements:     status.Announcements,
		},
	}
	if status.HorizonMs > 0 {
		message.HistoryHorizon = convert.Time(status.HorizonMs)
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		message.Lanes = append(message.Lanes, &apiv1.LaneCounts{
			Priority: convert.Priority(priority), Widened: uint32(status.WidenedLanes[priority]),
			Decimated: uint32(status.DecimatedLanes[priority]), Shed: uint32(status.ShedLanes[priority]),
		})
	}
	for _, gateway := range status.Gateways {
		message.Gateways = append(message.Gateways, &apiv1.Gateway{
			Name:              gateway.Name,
			Age:               convert.Age(max(nowMs, status.TimeMs), gateway.ReceivedMs),
			DeviceCount:       gateway.DeviceCount,
			CapacityKbps:      gateway.CapacityKbps,
			SendKbps:          gateway.SendKbps,
			LiveKbps:          gateway.LiveKbps,
			BacklogBytes:      gateway.BacklogBytes,
			BackfillPending:   gateway.BackfillPending,
			SpoolLost:         gateway.SpoolLost,
			TimestampsRefused: gateway.TimestampsRefused,
			ClaimantsRefused:  gateway.NameConflicts,
			LeasesAllowed:     gateway.LeasesAllowed,

			ModelSavingPercent: uint32(gateway.ModelSavingPercent),
			Forecast:           convertForecast(&gateway.GatewayStatus),
		})
	}
	message.GatewayTotals = sumGateways(message.Gateways,
		s.countReportableDevices(message.Gateways, max(nowMs, status.TimeMs)))
	message.Links = summarizeLinks(status.Gateways, max(nowMs, status.TimeMs))
	for _, refusal := range status.Refusals {
		message.Refusals = append(message.Refusals,
			&apiv1.Refusal{Device: refusal.Device, Reason: refusal.Reason, Time: convert.Time(refusal.TimeMs)})
	}
	return message
}
