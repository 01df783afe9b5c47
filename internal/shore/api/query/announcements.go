package query

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// Limits on the length of replies.
const (
	DefaultAnnouncementPageSize = 1000
	MaxAnnouncementPageSize     = 10_000
	// maxAnnouncementScanCount ends a page early if the patterns select little of a long log.
	maxAnnouncementScanCount = 200_000

	DefaultDecisionCount = 100
	MaxDecisionCount     = 1000
)

// ListAnnouncements returns at most size announcements of t's streams, from start on.
func (s *Site) ListAnnouncements(
	t *selection.Target, filter twin.AnnouncementQuery, start PageToken, size int,
) (*apiv1.ListAnnouncementsResponse, error) {
	if _, err := s.FindMembers(t); err != nil {
		return nil, err
	}
	// Announcements share times, so the token's time narrows the scan and its sequence decides within that time.
	isBeforeStart := func(sequence uint64) bool { return sequence < start.sequence }
	if start.sequence > 0 && filter.NewestFirst {
		filter.ToMs, isBeforeStart = start.timeMs+1, func(sequence uint64) bool { return sequence > start.sequence }
	} else if start.sequence > 0 {
		filter.FromMs = start.timeMs
	}
	response := &apiv1.ListAnnouncementsResponse{}
	cache := selection.ProjectionCache{Selector: selection.NewSelector(t.Patterns)}
	scanCount := 0
	err := s.Twin.ListAnnouncements(filter, func(announcement twin.Announcement) bool {
		if announcement.TimeMs == start.timeMs && isBeforeStart(announcement.Sequence) {
			return true
		}
		scanCount++
		if len(response.Announcements) == size || scanCount > maxAnnouncementScanCount {
			response.NextPageToken = (&PageToken{
				site: s.Name, timeMs: announcement.TimeMs, sequence: announcement.Sequence,
			}).encode()
			return false
		}
		if p := cache.Project(announcement.Device); len(p.Columns[announcement.Priority]) > 0 {
			response.Announcements = append(response.Announcements,
				convert.Announcement(s.Name, &announcement, p.Channels))
		}
		return true
	})
	return response, ConvertError(err)
}

// ListDecisions returns the newest decisions within span, at most limit.
func (s *Site) ListDecisions(t *selection.Target, span TimeRange, limit int) (*apiv1.ListDecisionsResponse, error) {
	decisions, err := s.Twin.ListDecisions(span.FromMs, span.ToMs, limit)
	return s.convertDecisions(t, decisions), ConvertError(err)
}

// ListStandingDecisions returns the decisions that are in force.
func (s *Site) ListStandingDecisions(t *selection.Target) *apiv1.ListDecisionsResponse {
	return s.convertDecisions(t, s.Twin.ListStandingDecisions())
}

func (s *Site) convertDecisions(t *selection.Target, decisions []twin.Decision) *apiv1.ListDecisionsResponse {
	response, selector := &apiv1.ListDecisionsResponse{}, selection.NewSelector(t.Patterns)
	for _, decision := range decisions {
		message := &apiv1.Decision{
			First: convert.Announcement(s.Name, &decision.First,
				selector.Project(decision.First.Device).Channels),
			LastTime:      convert.Time(decision.LastTimeMs),
			LastSequence:  decision.LastSequence,
			ChangeCount:   uint32(decision.ChangeCount),
			ChangesDiffer: decision.HasDifferentChanges,
		}
		for _, member := range decision.Members {
			message.Devices = append(message.Devices, member.Device)
			message.Members = append(message.Members,
				&apiv1.DecisionMember{Sequence: member.Sequence, EffectiveTime: convert.Time(member.EffectiveMs)})
		}
		response.Decisions = append(response.Decisions, message)
	}
	return response
}
