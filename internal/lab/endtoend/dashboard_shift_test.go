//go:build browser

package endtoend_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (p *page) confirmDraft(comment string) {
	p.t.Helper()
	p.typeText("#draft-comment", comment)
	p.click("#draft-confirm:enabled")
}

func listAlarmStates(t *testing.T, twins *client.Client) map[string]string {
	states := map[string]string{}
	for _, alarm := range expect.Must(twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{})).Alarms {
		states[alarm.Rule+" "+alarm.Stream] = alarm.State.String()[len("ALARM_STATE_"):]
	}
	return states
}

func TestDashboardAcknowledgesAFilterWithoutAnyLaterRaise(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	for _, device := range []string{"east/a", "east/b", "north/a", "west/a"} {
		f.setTemperature(device, 2)
	}
	f.setTemperature("north/a", 6)
	p := openPage(startBrowser(t), t, f.url+"&view=alarms&alarms=feeder=Fa")
	p.emulateTablet()
	p.waitForText("#alarm-count", "4 alarms")
	p.expectInViewport("#alarm-rows .select")
	p.click(`#bulk-actions [value="ACKNOWLEDGE"]`)
	// A critical alarm is included only by choice.
	p.waitForText("#draft-title, #draft-groups label", `Acknowledge 3 alarms\|critical 1 trip `+
		regexp.QuoteMeta(hostileText)+` north/a/temperature\|low 3 warm east/a/temperature, north/a/.*`)
	f.setTemperature("east/a", 0, 2)
	f.setTemperature("north/b", 2)
	f.Nodes[0].SetMode("west", apitest.Isolated)
	p.confirmDraft("front")
	p.waitForText("#alarm-notices span", `Of 3 alarms: 1 acknowledged, 1 raised again and not acknowledged\. `+
		`1 of 3 alarms, at west, was not confirmed as acknowledged\. Comment: front.*`)
	f.Nodes[0].SetMode("west", apitest.Healthy)
	p.click("#alarm-notices .retry")
	p.waitForText("#alarm-notices span", `Of 3 alarms: 2 acknowledged, 1 raised again .*`)
	expect.Equal(t, "states", listAlarmStates(t, f.twins), map[string]string{
		"warm east/a/temperature": "UNACKNOWLEDGED", "warm east/b/temperature": "UNACKNOWLEDGED",
		"warm north/a/temperature": "ACKNOWLEDGED", "trip north/a/temperature": "UNACKNOWLEDGED",
		"warm north/b/temperature": "UNACKNOWLEDGED", "warm west/a/temperature": "ACKNOWLEDGED",
	})
}

func TestDashboardAcknowledgesMoreAlarmsThanItLists(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1200)
	s.raiseAlarms(listFloodChannels(1200)...)
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-count", "1,200 alarms.*")
	p.click(`#bulk-actions [value="ACKNOWLEDGE"]`)
	p.waitForText("#draft-title", "Acknowledge 1,200 alarms")
	p.confirmDraft("drift")
	p.waitForText("#unacknowledged-count, #alarm-notices span", "")
	expect.Equal(t, "acknowledged alarms", len(s.listAcknowledgedStreams()), 1200)
	p.click(`#views [value="journal"]`)
	// The page sends two requests, which have one entry if they are saved together.
	p.replaceText("#journal-kind", "Acknowledgements")
	p.waitForText("#journal-rows td:not(:first-child), #shift-authors li",
		`(acknowledged\|low\|(1,[02]00|200) alarms of fenmark/a: [^|]*\|scoped\|drift\|){1,2}scoped 1,200 acknowledged`)
}

func TestDashboardShelvesASelectionForAChosenTime(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	for _, device := range []string{"east/a", "north/a", "west/a"} {
		f.setTemperature(device, 2)
	}
	p := openPage(startBrowser(t), t, f.url+"&view=alarms&sort=stream")
	p.waitForText("#alarm-count", "3 alarms")
	p.click("#alarms th input")
	p.click("#alarm-rows tr:last-child input")
	p.waitForText("#alarm-count", "2 selected; 3 alarms")
	f.setTemperature("north/a", 0, 3)
	p.click(`#bulk-actions [value="SHELVE"]`)
	p.replaceText("#draft-unit", "days")
	p.replaceText("#draft-amount", "31")
	p.waitForText("#draft-obstacle", "The duration must be from 1 second to 30 days.")
	p.replaceText("#draft-amount", "1,5")
	p.confirmDraft("sensor")
	p.waitForText("#alarm-count, #alarm-rows .badge, #alarm-notices span",
		`3 alarms\|shelved until [^|]*\|unacknowledged\|unacknowledged\|Of 2 alarms: 1 shelved, 1 raised again .*`)
	shelved := expect.Must(f.twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{Streams: []string{"east/*/*"}}))
	remaining := shelved.Alarms[0].ShelvedUntil.AsTime().Sub(time.UnixMilli(f.NowMs()))
	expect.Equal(t, "remaining time", remaining.Round(time.Hour), 36*time.Hour)
}

func TestDashboardHandsOverATurbineThatIsOutOfService(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.setTemperature("west/b", 2, 0, 2)
	p := openPage(startBrowser(t), t, f.url+"&site=east&device=b")
	p.click("#remove-from-service:enabled")
	p.waitForText("#draft-title, #draft-obstacle", `Take out of service: east/b\|A comment is required\.`)
	p.replaceText("#draft-amount", "0.5")
	p.confirmDraft(hostileText)
	comment := regexp.QuoteMeta(hostileText)
	p.waitForText(".tile, #device-service",
		`a Running\|b Out of service\|Out of service until .*, by control: `+comment)
	f.setTemperature("east/b", 6)
	p.waitForText("#critical, #alarm-rows .badge", `1 critical alarm active and silenced: trip east/b/temperature `+
		`\(out of service\)(\|out of service until [^|]*){2}`)

	p.click(`#views [value="fleet"]`)
	p.waitForText("#reporting-state", "1 out of service")
	p.click(`#views [value="journal"]`)
	p.waitForText("#shift-service li, #shift-raises b, #shift-frequent li:first-child",
		`east/b until .*, by control: `+comment+`\|1\|0\|0\|3\|warm west/b/temperature 2`)
	p.waitForText("#shift-authors li", "control 6 rule set, 1 removed from service")
	p.replaceText("#journal-kind", "Commands")
	p.replaceText("#journal-search", "onerror /b/")
	p.waitForText("#journal-rows td:not(:first-child)", `removed from service\|\|east/b\|control\|until .* `+comment)
	p.expectNoInjectedElement()
	p.click("#journal-earlier")
	p.waitForText("#journal-count", "0 entries")

	p.click(`#views [value="rules"]`)
	p.replaceText("#rule-search", "north critical")
	p.waitForText("#rule-count, #rule-rows td", `1 of 6 rules\|north\|trip\|critical\|north/\*/temperature > 5\|`+
		comment+`\|\|2\|API`)

	f.Advance(31 * time.Minute)
	p.waitForText("#critical", "1 critical alarm active: trip east/b/temperature")
}

func writeFleet(t testing.TB, text string) (directory string) {
	directory = t.TempDir()
	expect.NoError(t, os.WriteFile(filepath.Join(directory, "fleet.json"), []byte(text), 0o600))
	return directory
}

func TestDashboardWorksAShiftOnSeveralSitesThroughALeaderKill(t *testing.T) {
	t.Parallel()
	run := startDemoUntilCleanup(t, "--fleet", writeFleet(t,
		`{"sites": [{"name": "east", "devices": 2}, {"name": "north", "devices": 2}, {"name": "west", "devices": 2}]}`))
	twins := expect.Must(client.New(client.Options{URLs: run.API, Token: run.Token}))
	defer twins.Close()
	for _, site := range fleetSiteNames {
		expect.Must(twins.SetAlarmRules(t.Context(), "",
			&apiv1.AlarmRule{Name: "turning", Condition: site + "/*/rotor_speed > -1"}))
	}
	p := openPage(startBrowser(t), t, getDashboardURL(run, 0)+"&site=east&device=wtg0002")
	p.runActions(chromedp.EmulateViewport(1366, 768))
	p.waitForText(".tile em", `(Partial|Full) load\|(Partial|Full) load`)
	p.click("#remove-from-service:enabled")
	p.confirmDraft("repair")
	p.waitForText("#device-service", "Out of service .*: repair")
	p.click(`#views [value="fleet"]`)
	p.waitForText("#alarm-count", ".*[67] alarms")
	p.click(`#bulk-actions [value="ACKNOWLEDGE"]`)
	p.waitForText("#draft-groups label:has(:checked) > b", "5")
	p.typeText("#draft-comment", "seen")
	p.waitForElement("#draft-confirm:enabled")
	p.dispatchClick("[name=leader_kill]", "")
	p.click("#draft-confirm")
	// A command that an election has left unconfirmed is repeated, as its notice offers.
	waitUntil(t, func() error {
		evaluate[bool](p, `document.querySelector("#alarm-notices .retry")?.click(), true`)
		listed, err := twins.ListAlarms(t.Context(),
			&apiv1.ListAlarmsRequest{Words: []string{"turning"}, Unacknowledged: new(true)})
		if err == nil && listed.TotalCount > 0 {
			return fmt.Errorf("%d alarms are unacknowledged", listed.TotalCount)
		}
		return err
	})
	p.waitForText("#connection, #power-state, #reporting-state",
		`(twin-\d missing · )?3 of 3 sites available\|6 turbines, .*\|1 out of service`)
	p.click(`#views [value="journal"]`)
	p.replaceText("#journal-kind", "Acknowledgements")
	p.waitForText("#shift-service li, #shift-authors li", `east/wtg0002 until .*: repair\|demo 5 acknowledged`)
}
