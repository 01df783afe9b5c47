package twin

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) listAnnouncements(query AnnouncementQuery) (announcements []Announcement) {
	expect.NoError(f.t, f.site.ListAnnouncements(query, func(announcement Announcement) bool {
		announcements = append(announcements, announcement)
		return true
	}))
	return announcements
}

func listKinds(announcements []Announcement) (kinds []AnnouncementKind) {
	for _, announcement := range announcements {
		kinds = append(kinds, announcement.Kind)
	}
	return kinds
}

func TestP5WideningIsAnnouncedWithItsFirstValue(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	segment := device.startSegment(schema.High, false)
	f.runLive(segment, 1000)
	segment.parameters = schema.Parameters{Level: 2, Reason: schema.ReasonOverload, Decision: 9}
	f.runLive(segment, 1000)
	batch := f.getLastBatch()
	expect.Equal(t, "announcements", batch.Announcements, []Announcement{{
		Sequence:    1,
		TimeMs:      f.nowMs,
		EffectiveMs: startMs + 1000,
		Kind:        Widen,
		Device:      batch.Updates.Get(0).Device,
		Priority:    schema.High,
		NewLevel:    2,
		Reason:      schema.ReasonOverload,
		Decision:    9,
		Changes:     []BoundChange{{0, 0.02, 0.08}, {2, 0.5, 1}},
	}})
	expect.Equal(t, "bound", f.getValue("a", "speed").Bound, 0.08)

	segment.parameters.Shed = true
	f.save(segment.encodeTimes())
	expect.Equal(t, "shed", f.getValue("a", "speed").Shed, true)
	expect.Equal(t, "effective time of shedding", f.getLastBatch().Announcements[0].EffectiveMs, startMs+1901)
	f.restoreSnapshot(f.takeSnapshot())
	var standing []Announcement
	f.site.View(func(view *View) { standing = view.ListStandingAnnouncements(view.Devices()[0]) })
	expect.Equal(t, "standing announcements", standing, f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64}))

	// A new incarnation starts at the nominal level.
	restarted := device.restart(t, newTestChannels())
	f.register(restarted)
	f.runLive(restarted.startSegment(schema.High, false), 1000)
	all := f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64})
	expect.Equal(t, "kinds", listKinds(all), []AnnouncementKind{Widen, Shed, Resume, Narrow})
	expect.Equal(t, "stored announcements", all[2:], f.getLastBatch().Announcements)
	slices.Reverse(all)
	expect.Equal(t, "newest first", f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64, NewestFirst: true}), all)
	expect.Equal(t, "time range",
		f.listAnnouncements(AnnouncementQuery{FromMs: f.nowMs, ToMs: f.nowMs + 1, NewestFirst: true}), all[:2])
}

func TestAnnouncementsAreGroupedPerDecision(t *testing.T) {
	f := newFixture(t, Options{})
	segments := []*testSegment{
		f.addDevice("b").startSegment(schema.Low, false), f.addDevice("a").startSegment(schema.Low, false),
	}
	// The last decision reuses the first one's number much later.
	for level, decision := range []uint16{1, 2, 1} {
		for _, segment := range segments {
			segment.parameters = schema.Parameters{
				Level: uint8(level + 1), Reason: schema.ReasonOverload, Decision: decision,
			}
			f.runLive(segment, 1000)
		}
		f.advance(decisionGapMs)
	}
	for limit, expectedCount := range map[int]int{0: 0, 2: 2, 10: 3} {
		decisions, err := f.site.ListDecisions(0, math.MaxInt64, limit)
		expect.NoError(t, err)
		expect.Equal(t, "decision count", len(decisions), expectedCount)
		for index, decision := range decisions {
			expect.Equal(t, "devices", listMemberNames(decision), []string{"a", "b"})
			expect.Equal(t, "level", decision.First.NewLevel, uint8(3-index))
			expect.Equal(t, "duration", decision.LastTimeMs-decision.First.TimeMs, 1000)
			expect.Equal(t, "change count", decision.ChangeCount, 2)
		}
	}
}

// Lane b applies decision 1 only after lane a has moved on to decision 2.
func TestFirstDecisionThatNamesALaneIsItsNewest(t *testing.T) {
	f := newFixture(t, Options{})
	a, b := f.addDevice("a").startSegment(schema.Low, false), f.addDevice("b").startSegment(schema.Low, false)
	for _, step := range []struct {
		segment *testSegment
		level   uint8
	}{{a, 1}, {a, 4}, {b, 1}} {
		step.segment.parameters = schema.Parameters{Level: step.level, Decision: uint16(step.level)}
		f.runLive(step.segment, 1000)
	}
	var rows []string
	for _, decision := range expect.Must(f.site.ListDecisions(0, math.MaxInt64, 10)) {
		rows = append(rows, fmt.Sprint(decision.First.NewLevel, listMemberNames(decision)))
	}
	expect.Equal(t, "decisions", rows, []string{"1 [b]", "4 [a]", "1 [a]"})
}

// A lane can be shed before its first value, and resume with a sample from before that frame.
func TestAnnouncementsCoverARowThatIsOlderThanTheirFrame(t *testing.T) {
	for _, isOneEntry := range []bool{false, true} {
		f := newFixture(t, Options{})
		live := f.addDevice("a").startSegment(schema.High, false)
		live.parameters = schema.Parameters{Level: 1, Decimated: true}
		messages := []protocol.Message{live.encodeTimes(), live.encodeTimes(startMs - 500)}
		if !isOneEntry {
			f.save(messages[0])
			messages = messages[1:]
		}
		f.save(messages...)
		effectiveMs := map[AnnouncementKind]int64{}
		for _, announcement := range f.getLastBatch().Announcements {
			effectiveMs[announcement.Kind] = announcement.EffectiveMs
		}
		expect.Equal(t, "effective times", effectiveMs,
			map[AnnouncementKind]int64{Widen: startMs - 500, DecimationStart: startMs - 500})
		f.save(live.encodeTimes(startMs - 400))
		expect.Equal(t, "later announcements", len(f.getLastBatch().Announcements), 0)
	}
}

func listMemberNames(decision Decision) (names []string) {
	for _, member := range decision.Members {
		names = append(names, member.Device)
	}
	return names
}
