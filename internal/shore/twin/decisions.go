package twin

import (
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// decisionGapMs separates two decisions with one number: the numbers of two gateways can collide,
// and they wrap. It exceeds the longest frame interval plus a retransmission.
const decisionGapMs = 15_000

// AnnouncementQuery selects the announcements with a TimeMs from FromMs, inclusive, to ToMs, exclusive.
type AnnouncementQuery struct {
	FromMs, ToMs int64
	NewestFirst  bool
}

// Decision groups the announcements that one gateway decision caused in lanes of one priority
// and new level.
type Decision struct {
	// First is the group's oldest announcement.
	First Announcement
	// LastTimeMs is the TimeMs of its newest announcement.
	LastTimeMs int64
	// Devices holds the names of the affected devices, in ascending order.
	Devices []string
	// ChangeCount is the total number of BoundChanges.
	ChangeCount int
}

// ListAnnouncements calls visit for each selected announcement until it returns false.
func (s *Site) ListAnnouncements(query AnnouncementQuery, visit func(Announcement) bool) error {
	s.stateMutex.Lock()
	schemas, lastSequence := maps.Clone(s.schemas), s.counters.Announcements
	query.FromMs, query.ToMs = max(query.FromMs, s.retention.horizonMs), min(query.ToMs, s.timeMs+1)
	s.stateMutex.Unlock()
	return s.archive.ReadAnnouncements(query.FromMs, query.ToMs, query.NewestFirst, func(reader *wire.Reader) bool {
		// An entry after the state above can have the same time, and name a newer schema.
		if lookahead := *reader; lookahead.ReadCount() > 0 && readCause(&lookahead).sequence > lastSequence {
			return true
		}
		announcements := readList(reader, func(reader *wire.Reader) Announcement { return readAnnouncement(reader, schemas) })
		if query.NewestFirst {
			slices.Reverse(announcements)
		}
		return reader.Err() == nil && !slices.ContainsFunc(announcements, func(a Announcement) bool { return !visit(a) })
	})
}

// ListDecisions returns the newest limit decisions of a time range, newest first.
func (s *Site) ListDecisions(fromMs, toMs int64, limit int) ([]Decision, error) {
	type decisionKey struct {
		kind     AnnouncementKind
		priority schema.Priority
		reason   schema.Reason
		decision uint16
		level    uint8
	}
	var decisions []Decision
	var oldestMs int64
	indexByKey := map[decisionKey]int{}
	err := s.ListAnnouncements(AnnouncementQuery{FromMs: fromMs, ToMs: toMs, NewestFirst: true}, func(a Announcement) bool {
		key := decisionKey{a.Kind, a.Priority, a.Reason, a.Decision, a.NewLevel}
		index, found := indexByKey[key]
		if !found || decisions[index].First.TimeMs-a.TimeMs > decisionGapMs {
			if len(decisions) >= limit {
				return oldestMs-a.TimeMs <= decisionGapMs && limit > 0
			}
			index, indexByKey[key] = len(decisions), len(decisions)
			decisions = append(decisions, Decision{LastTimeMs: a.TimeMs})
		}
		group := &decisions[index]
		group.First, group.Devices, oldestMs = a, append(group.Devices, a.Device.Name), a.TimeMs
		group.ChangeCount += len(a.Changes)
		return true
	})
	for index := range decisions {
		slices.Sort(decisions[index].Devices)
		decisions[index].Devices = slices.Compact(decisions[index].Devices)
	}
	return decisions, err
}
