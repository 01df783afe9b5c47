package twin

import (
	"cmp"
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
	// First is the group's announcement with the oldest EffectiveMs.
	First Announcement
	// LastTimeMs and LastSequence are those of its newest announcement, and firstTimeMs that of its oldest.
	LastTimeMs, firstTimeMs int64
	LastSequence            uint64
	// Members is in ascending order of Device.
	Members []DecisionMember
	// ChangeCount is the total number of BoundChanges.
	ChangeCount int
	// HasDifferentChanges means that the Changes of First are not those of every member.
	HasDifferentChanges bool
}

// DecisionMember holds what differs between the announcements of a Decision.
type DecisionMember struct {
	Device      string
	Sequence    uint64
	EffectiveMs int64
}

// ListAnnouncements calls visit for each selected announcement until it returns false.
func (q *querier) ListAnnouncements(query AnnouncementQuery, visit func(Announcement) bool) error {
	q.stateMutex.Lock()
	schemas, lastSequence := maps.Clone(q.schemas), q.getLastAnnouncementSequence()
	query.FromMs, query.ToMs = max(query.FromMs, q.retention.horizonMs), min(query.ToMs, q.timeMs+1)
	q.stateMutex.Unlock()
	return q.archive.ReadAnnouncements(query.FromMs, query.ToMs, query.NewestFirst, func(reader *wire.Reader) bool {
		// An entry after the state above can have the same time, and name a newer schema.
		if lookahead := *reader; lookahead.ReadCount() > 0 && readCause(&lookahead).sequence > lastSequence {
			return true
		}
		announcements := readList(reader, func(reader *wire.Reader) Announcement {
			return readAnnouncement(reader, schemas)
		})
		if query.NewestFirst {
			slices.Reverse(announcements)
		}
		return reader.Err() == nil &&
			!slices.ContainsFunc(announcements, func(a Announcement) bool { return !visit(a) })
	})
}

// ListDecisions returns the newest limit decisions of a time range, newest first. Each lane's
// announcements keep their order: the first Decision that names a lane has its newest.
func (q *querier) ListDecisions(fromMs, toMs int64, limit int) ([]Decision, error) {
	grouper := newDecisionGrouper(limit)
	err := q.ListAnnouncements(AnnouncementQuery{FromMs: fromMs, ToMs: toMs, NewestFirst: true}, grouper.addOlder)
	return grouper.finish(), err
}

// ListStandingDecisions groups the View.ListStandingAnnouncements of all devices, newest first. It reads one
// device per view, so that it does not delay Apply.
func (p *publisher) ListStandingDecisions() []Decision {
	var devices []*Device
	var announcements []Announcement
	p.View(func(view *View) { devices = view.Devices() })
	for _, device := range devices {
		p.View(func(view *View) { announcements = append(announcements, view.ListStandingAnnouncements(device)...) })
	}
	slices.SortFunc(announcements, func(a, b Announcement) int { return cmp.Compare(b.Sequence, a.Sequence) })
	grouper := newDecisionGrouper(len(announcements))
	for _, announcement := range announcements {
		grouper.addOlder(announcement)
	}
	return grouper.finish()
}

type decisionKey struct {
	kind     AnnouncementKind
	priority schema.Priority
	reason   schema.Reason
	decision uint16
	level    uint8
}

type laneKey struct {
	device   string
	priority schema.Priority
}

// decisionGrouper groups announcements, from the newest back.
type decisionGrouper struct {
	limit     int
	decisions []Decision
	// indexByKey holds the oldest Decision with each key.
	indexByKey map[decisionKey]int
	// minIndexes holds, for each lane, the index after the Decision with its previous announcement.
	minIndexes map[laneKey]int
	// oldestMs is the TimeMs of the oldest announcement in decisions.
	oldestMs int64
}

func newDecisionGrouper(limit int) *decisionGrouper {
	return &decisionGrouper{limit: limit, indexByKey: map[decisionKey]int{}, minIndexes: map[laneKey]int{}}
}

func (g *decisionGrouper) finish() []Decision {
	for _, decision := range g.decisions {
		slices.SortFunc(decision.Members, func(a, b DecisionMember) int { return cmp.Compare(a.Device, b.Device) })
	}
	return g.decisions
}

// addOlder adds the next older announcement, and reports whether a still older one can be added.
func (g *decisionGrouper) addOlder(a Announcement) bool {
	key, lane := decisionKey{a.Kind, a.Priority, a.Reason, a.Decision, a.NewLevel}, laneKey{a.Device.Name, a.Priority}
	index, found := g.indexByKey[key]
	if !found || index < g.minIndexes[lane] || g.decisions[index].firstTimeMs-a.TimeMs > decisionGapMs {
		if len(g.decisions) >= g.limit {
			g.minIndexes[lane] = g.limit
			return g.limit > 0 && g.oldestMs-a.TimeMs <= decisionGapMs
		}
		index = len(g.decisions)
		g.indexByKey[key] = index
		g.decisions = append(g.decisions, Decision{First: a, LastTimeMs: a.TimeMs, LastSequence: a.Sequence})
	}
	group := &g.decisions[index]
	group.HasDifferentChanges = group.HasDifferentChanges || !a.hasChangesOf(&group.First)
	if a.EffectiveMs <= group.First.EffectiveMs {
		group.First = a
	}
	group.Members = append(group.Members, DecisionMember{a.Device.Name, a.Sequence, a.EffectiveMs})
	group.ChangeCount += len(a.Changes)
	group.firstTimeMs, g.oldestMs = a.TimeMs, a.TimeMs
	g.minIndexes[lane] = index + 1
	return true
}

// hasChangesOf reports whether a and other change the same bounds of channels with the same names and units.
func (a *Announcement) hasChangesOf(other *Announcement) bool {
	return slices.EqualFunc(a.Changes, other.Changes, func(x, y BoundChange) bool {
		first, second := &a.Device.Schema.Channels[x.Channel], &other.Device.Schema.Channels[y.Channel]
		return x.Old == y.Old && x.New == y.New && first.Name == second.Name && first.Unit == second.Unit
	})
}
