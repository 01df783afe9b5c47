package api

import (
	"context"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
)

// ListSites implements TwinService.
func (s *Server) ListSites(ctx context.Context, _ *apiv1.ListSitesRequest) (*apiv1.ListSitesResponse, error) {
	response := &apiv1.ListSitesResponse{}
	for _, placement := range s.backend.ListSites() {
		if getCaller(ctx).mayAccess(placement.Site) {
			response.Sites = append(response.Sites, &apiv1.Site{Name: placement.Site, Urls: placement.URLs})
		}
	}
	return response, nil
}

// GetStatus implements TwinService.
func (s *Server) GetStatus(ctx context.Context, request *apiv1.GetStatusRequest) (*apiv1.GetStatusResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetStatusRequest, apiv1.GetStatusResponse]{
		request: request, method: failover.Stub.GetStatus, kind: controlCall,
		answer: func(_ context.Context, local *site, _ *target) (*apiv1.GetStatusResponse, error) {
			return &apiv1.GetStatusResponse{Sites: []*apiv1.SiteStatus{local.getStatus()}}, nil
		},
	}.gather(ctx, s, targets)
	return &apiv1.GetStatusResponse{Sites: concatenate(responses, (*apiv1.GetStatusResponse).GetSites), UnavailableSites: unavailable}, err
}

func (s *site) getStatus() *apiv1.SiteStatus {
	status := s.twin.GetStatus()
	nowMs, _ := s.replica.NowMs()
	message := &apiv1.SiteStatus{
		Site: s.name, Replica: s.replica.GetStatus(), Time: convertTime(status.TimeMs),
		DeviceCount: uint32(status.DeviceCount), StreamCount: uint32(status.StreamCount),
		Counters: &apiv1.Counters{
			Readings: status.Readings, Corrections: status.Corrections, BackfillReadings: status.BackfillReadings,
			Frames: status.Frames, FrameBytes: status.FrameBytes, Keyframes: status.Keyframes,
			DuplicateFrames: status.DuplicateFrames, RejectedFrames: status.RejectedFrames,
			Divergences: status.Divergences, LocalRepairs: status.LocalRepairs, LateReadings: status.LateReadings, FutureReadings: status.FutureReadings,
			RefusedClaimants: status.RefusedClaimants, MalformedMessages: status.MalformedMessages, Announcements: status.Announcements,
		},
	}
	if status.HorizonMs > 0 {
		message.HistoryHorizon = convertTime(status.HorizonMs)
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		message.Lanes = append(message.Lanes, &apiv1.LaneCounts{
			Priority: convertPriority(priority), Widened: uint32(status.WidenedLanes[priority]), Shed: uint32(status.ShedLanes[priority]),
		})
	}
	for _, gateway := range status.Gateways {
		message.Gateways = append(message.Gateways, &apiv1.Gateway{
			Name: gateway.Name, Age: convertAge(max(nowMs, status.TimeMs), gateway.ReceivedMs), DeviceCount: gateway.DeviceCount,
			CapacityKbps: gateway.CapacityKbps, SendKbps: gateway.SendKbps, LiveKbps: gateway.LiveKbps, BacklogBytes: gateway.BacklogBytes,
			BackfillPending: gateway.BackfillPending, SpoolLost: gateway.SpoolLost, TimestampsRefused: gateway.TimestampsRefused,
			ClaimantsRefused: gateway.ClaimantsRefused, LeasesAllowed: gateway.LeasesAllowed,
		})
	}
	for _, refusal := range status.Refusals {
		message.Refusals = append(message.Refusals, &apiv1.Refusal{Device: refusal.Device, Reason: refusal.Reason, Time: convertTime(refusal.TimeMs)})
	}
	return message
}
