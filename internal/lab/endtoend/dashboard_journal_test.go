//go:build browser

package endtoend_test

import (
	"regexp"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const holdNotePattern = "Held under the pointer.*"

func (s *alarmSite) shelveAlarm(stream string) {
	expect.Must(s.twins.UpdateAlarms(s.t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_SHELVE, Streams: []string{stream}, Duration: durationpb.New(time.Hour),
	}))
}

func (s *alarmSite) openJournal(parameters string) *page {
	return openPage(startBrowser(s.t), s.t, serveDashboard(s.t, s.cluster)+"&view=journal"+parameters)
}

func TestDashboardSaysThatTheJournalIsHeldUnderThePointer(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("c0")
	p := s.openJournal("&events=Raises")
	p.waitForText("#journal-rows .severity", "low")
	p.pointAt("#journal-rows td")
	p.waitForFrames()
	s.raiseAlarms("trip")
	p.waitForText("#journal-rows .severity, .hold-note", `low\|critical\|`+holdNotePattern)
	p.pointAt("#clock")
	p.waitForText("#journal-rows .severity, .hold-note", `critical\|low`)
}

func TestDashboardJournalHasTheTrueTimesOfAShortOutage(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("c0")
	p := s.openJournal("&events=Rule changes")
	p.editReplies("SummarizeAlarmEvents", `
		const {event, ...entry} = reply.entries[0], time = "2027-01-07T12:00:08Z";
		reply.entries = [
			{kind: "ALARM_EVENT_KIND_RAISED", sequence: "2", effectiveTime: "2027-01-07T12:00:02Z"},
			{kind: "ALARM_EVENT_KIND_CORRECTED", sequence: "1", effectiveTime: "2027-01-07T12:00:01.500Z",
				comment: "the true time of the raise at 2027-01-07T12:00:06Z"},
		].map((fields) => ({...entry, event: {...event, time, alarm: {...event.alarm, active: false}, ...fields}}))`)
	p.replaceText("#journal-kind", "Raises")
	p.waitForText("#journal-rows td:last-child", `happened 2027-01-07 12:00:02 · already cleared · 2\|`+
		`2027-01-07 12:00:01\.5 is the true time of the raise at 2027-01-07T12:00:06Z`)
}

func TestDashboardJournalListsEachCommandWithItsSubject(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 2)
	s.cluster.Commit(apitest.Site, twin.Input{Capabilities: capability.AlarmEpisodes})
	s.raiseAlarms("trip", "c0", "c1")
	s.shelveAlarm("fenmark/a/c*")
	s.cluster.Advance(7 * time.Second)
	s.shelveAlarm("fenmark/a/trip")
	expect.Must(s.twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{
		Name: "drift", Condition: "fenmark/a/c* > 1", Severity: apiv1.Severity_SEVERITY_LOW,
		OnDelay: durationpb.New(5 * time.Second),
	}))
	p := s.openJournal("&events=Silencing")
	p.waitForText("#journal-rows td:is(:nth-child(3), :nth-child(4))",
		`critical\|stop fenmark/a/trip\|low\|2 alarms of fenmark/a: drift a/c0, drift a/c1`)
	p.replaceText("#journal-kind", "Rule changes")
	p.waitForText("#journal-rows td:is(:nth-child(4), :last-child)", regexp.QuoteMeta(
		"drift fenmark|fenmark/a/c* > 1 on_delay from 0s to 5s|stop fenmark|fenmark/a/trip > 1|"+
			"drift fenmark|fenmark/a/c* > 1"))

	p.click("#journal-earlier")
	p.waitForText("#journal-count", "0 entries")
	s.cluster.Advance(time.Minute)
	p.advanceClocks(time.Minute)
	p.click("#journal-later")
	p.waitForText(`#journal [aria-pressed="true"], #journal-count`, `3 entries\|12 h\|Now`)
	p.click("#journal-rows .link")
	p.waitForText("#rule-rows .link", "drift")
}

func TestDashboardFindsEveryAlternativeOfAFilter(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 3)
	expect.Must(s.twins.SetAlarmRules(t.Context(), "",
		&apiv1.AlarmRule{Name: "high", Condition: "fenmark/a/c2 > 1", Message: "Oil pressure low"}))
	s.raiseAlarms("trip", "c0", "c1", "c2")
	s.acknowledgeAlarm("fenmark/a/c0")
	s.shelveAlarm("fenmark/a/c1")
	p := openPage(startBrowser(t), t, s.url)
	for _, c := range [][2]string{
		{"unacknowledged,acknowledged", "4 of 5"}, {"critical,/c2", "3 of 5"}, {"late,active", "5"},
		{"critical,unacknowledged,trip", "3 of 5"}, {"critical low", "0 of 5"}, {"shelved,critical active", "2 of 5"},
	} {
		p.replaceText("#alarm-search", c[0])
		p.waitForText("#alarm-count", c[1]+" alarms")
	}
	p.replaceText("#alarm-search", "critical,feeder=A")
	p.waitForText("#alarm-problem", "A label's only alternatives .*")

	p.setFragment("view=journal&events=Raises&journal=Oil pressure low")
	p.waitForText("#journal-rows b", "high")
	p.replaceText("#journal-search", "critical,/c0")
	p.waitForText("#journal-count, #shift-raises b", `2 entries\|1\|0\|0\|1`)

	p.setFragment("view=rules&rules=pressure")
	p.waitForText("#rule-rows .link", "high")
	p.click("#rule-rows .link")
	p.waitForText("#alarm-rows b", "high")
}

func TestDashboardCountsActiveAlarmsAlikeInEveryView(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 2)
	s.raiseAlarms("trip", "c0", "c1")
	s.shelveAlarm("fenmark/a/trip")
	p := openPage(startBrowser(t), t, serveDashboardWithToken(t, s.cluster, apitest.ReadToken))
	p.waitForText("#active-alarms, #active-alarms-bound", `3\|\(1 critical\)`)
	p.click(`#views [value="journal"]`)
	p.waitForText("#shift-standing li:first-child b", "3")
}
