package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestP5OnlyWideningAndNarrowingSetTheLevel(t *testing.T) {
	newChange := func(level uint8, row int) Announcement {
		return Announcement{Priority: schema.High, Level: level, EffectiveMs: getTimeMs(row)}
	}
	newOther := func(level uint8, row int) Announcement {
		return Announcement{Priority: schema.High, Level: level, EffectiveMs: getTimeMs(row), KeepsLevel: true}
	}
	// Each case has a value of level 1 in row 3.
	for name, test := range map[string]struct {
		announcements  []Announcement
		violationCount int64
	}{
		"backdated other change":     {[]Announcement{newChange(1, 1), newChange(0, 4), newOther(0, 2)}, 0},
		"narrowing before the value": {[]Announcement{newChange(1, 1), newChange(0, 3), newOther(0, 2)}, 1},
		"no widening":                {[]Announcement{newOther(1, 1)}, 1},
		"widening after the value":   {[]Announcement{newChange(1, 4), newOther(1, 1)}, 1},
		"other change, lower level":  {[]Announcement{newChange(1, 1), newOther(0, 4)}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			logChecker, subscriptionChecker := newChecker(newTruth("a", 0)), newChecker(newTruth("a", 0))
			subscriber := subscriptionChecker.AddSubscriber("subscriber")
			for _, announcement := range test.announcements {
				logChecker.LogAnnouncement(announcement)
				subscriber.ObserveAnnouncement(announcement)
			}
			logChecker.AddReader("reader").ObserveValue(speed, newSample(3, 3, 1))
			subscriber.ObserveUpdate(speed, newSample(3, 3, 1))
			expectViolations(t, logChecker, Violations{UnannouncedWidenings: test.violationCount})
			expectViolations(t, subscriptionChecker, Violations{UnannouncedWidenings: test.violationCount})
		})
	}
}
