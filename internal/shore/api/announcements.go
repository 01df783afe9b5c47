package api

import (
	"cmp"
	"context"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	defaultAnnouncementPageSize = 1000
	maxAnnouncementPageSize     = 10_000
	// maxAnnouncementScanCount ends a page early if the patterns select little of a long log.
	maxAnnouncementScanCount = 200_000

	defaultDecisionCount = 100
	maxDecisionCount     = 1000
)

// convertAnnouncement keeps the changes of the given channels, which are ascending indexes.
func convertAnnouncement(site string, announcement *twin.Announcement, channels []int) *apiv1.Announcement {
	message := &apiv1.Announcement{
		Site: site, Sequence: announcement.Sequence, Time: convertTime(announcement.TimeMs), EffectiveTime: convertTime(announcement.EffectiveMs),
		Kind: apiv1.AnnouncementKind(announcement.Kind) + 1, Device: announcement.Device.Name, Priority: convertPriority(announcement.Priority),
		OldLevel: uint32(announcement.OldLevel), NewLevel: uint32(announcement.NewLevel),
		Reason: apiv1.Reason(announcement.Reason), Decision: uint32(announcement.Decision),
	}
	for _, change := range announcement.Changes {
		if _, isSelected := slices.BinarySearch(channels, change.Channel); isSelected {
			message.Changes = append(message.Changes, &apiv1.BoundChange{
				Channel: announcement.Device.Schema.Channels[change.Channel].Name, OldBound: change.Old, NewBound: change.New,
			})
		}
	}
	return message
}

// ListAnnouncements implements TwinService.
func (s *Server) ListAnnouncements(ctx context.Context, request *apiv1.ListAnnouncementsRequest) (*apiv1.ListAnnouncementsResponse, error) {
	targets, err := s.findOptionalTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	size, sizeErr := resolveLimit("page_size", request.PageSize, defaultAnnouncementPageSize, maxAnnouncementPageSize)
	span, spanErr := parseRange(request.From, request.To)
	p, err := findPage(targets, request.PageToken)
	if err = cmp.Or(sizeErr, spanErr, err); err != nil {
		return nil, err
	}
	query := twin.AnnouncementQuery{FromMs: span.fromMs, ToMs: span.toMs, NewestFirst: request.NewestFirst}
	response, err := siteCall[apiv1.ListAnnouncementsRequest, apiv1.ListAnnouncementsResponse]{
		request: request, method: failover.Stub.ListAnnouncements, kind: logCall,
		answer: func(_ context.Context, local *site, t *target) (*apiv1.ListAnnouncementsResponse, error) {
			return local.listAnnouncements(t, query, p.start, size)
		},
	}.run(ctx, s, p.target)
	if err == nil {
		response.NextPageToken = cmp.Or(response.NextPageToken, p.nextSiteToken)
	}
	return response, err
}

func (s *site) listAnnouncements(t *target, query twin.AnnouncementQuery, start pageToken, size int) (*apiv1.ListAnnouncementsResponse, error) {
	if _, err := s.findMembers(t); err != nil {
		return nil, err
	}
	// Announcements share times, so the token's time narrows the scan and its sequence decides.
	isBeforeStart := func(sequence uint64) bool { return sequence < start.sequence }
	if start.sequence > 0 && query.NewestFirst {
		query.ToMs, isBeforeStart = start.timeMs+1, func(sequence uint64) bool { return sequence > start.sequence }
	} else if start.sequence > 0 {
		query.FromMs = start.timeMs
	}
	response, cache, scanCount := &apiv1.ListAnnouncementsResponse{}, projectionCache{selector: newSelector(t.patterns)}, 0
	err := s.twin.ListAnnouncements(query, func(announcement twin.Announcement) bool {
		if isBeforeStart(announcement.Sequence) {
			return true
		}
		if scanCount++; len(response.Announcements) == size || scanCount > maxAnnouncementScanCount {
			response.NextPageToken = (&pageToken{site: s.name, timeMs: announcement.TimeMs, sequence: announcement.Sequence}).encode()
			return false
		}
		if p := cache.project(announcement.Device); len(p.columns[announcement.Priority]) > 0 {
			response.Announcements = append(response.Announcements, convertAnnouncement(s.name, &announcement, p.channels))
		}
		return true
	})
	return response, convertQueryError(err)
}

// ListDecisions implements TwinService.
func (s *Server) ListDecisions(ctx context.Context, request *apiv1.ListDecisionsRequest) (*apiv1.ListDecisionsResponse, error) {
	targets, err := s.findSiteTargets(ctx, request.Site)
	limit, limitErr := resolveLimit("limit", request.Limit, defaultDecisionCount, maxDecisionCount)
	span, spanErr := parseRange(request.From, request.To)
	if err = cmp.Or(err, limitErr, spanErr); err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.ListDecisionsRequest, apiv1.ListDecisionsResponse]{
		request: request, method: failover.Stub.ListDecisions, kind: logCall,
		answer: func(_ context.Context, local *site, t *target) (*apiv1.ListDecisionsResponse, error) {
			return local.listDecisions(t, span, limit)
		},
	}.gather(ctx, s, targets)
	decisions := concatenate(responses, (*apiv1.ListDecisionsResponse).GetDecisions)
	slices.SortStableFunc(decisions, func(a, b *apiv1.Decision) int {
		return b.GetFirst().GetTime().AsTime().Compare(a.GetFirst().GetTime().AsTime())
	})
	return &apiv1.ListDecisionsResponse{Decisions: decisions, UnavailableSites: unavailable}, err
}

func (s *site) listDecisions(t *target, span timeRange, limit int) (*apiv1.ListDecisionsResponse, error) {
	decisions, err := s.twin.ListDecisions(span.fromMs, span.toMs, limit)
	response, selector := &apiv1.ListDecisionsResponse{}, newSelector(t.patterns)
	for _, decision := range decisions {
		response.Decisions = append(response.Decisions, &apiv1.Decision{
			First:    convertAnnouncement(s.name, &decision.First, selector.project(decision.First.Device).channels),
			LastTime: convertTime(decision.LastTimeMs), Devices: decision.Devices, ChangeCount: uint32(decision.ChangeCount),
		})
	}
	return response, convertQueryError(err)
}
