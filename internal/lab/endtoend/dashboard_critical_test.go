//go:build browser

package endtoend_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDashboardCountsASilencedCriticalAlarm(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.setTemperature("west/a", 6)
	expect.Must(f.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_SHELVE, Streams: []string{"west/a/temperature"},
		Duration: durationpb.New(time.Hour),
	}))
	p := openPage(startBrowser(t), t, f.url)
	p.waitForText("#critical",
		regexp.QuoteMeta("1 critical alarm active and silenced: trip west/a/temperature (shelved)"))
	p.waitForText(siteSummaries, `.*west\|Fresh\|[^|]*\|1 critical, silenced.*`)
	f.setTemperature("east/b", 6)
	p.waitForText("#critical", `2 critical alarms active, 1 of them silenced: trip east/b/.* trip west/a/.*`)
	p.click("#critical")
	p.waitForText("#alarm-count", "2 of 4 alarms")

	p.click(`#views [value="journal"]`)
	p.waitForText("#shift-standing li:first-child b", "4")
	p.click("#shift-standing li:first-child button")
	p.waitForText("#alarm-count", "4 alarms")
}

func TestDashboardNamesACriticalAlarmThatHasReturnedUnacknowledged(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 3)
	s.raiseAlarms("trip", "c0", "c1", "c2")
	s.device.Write(apitest.Readings{"trip": 0.0})
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText(`#critical[data-level="unacknowledged"]`,
		regexp.QuoteMeta("1 critical alarm returned unacknowledged: stop fenmark/a/trip (returned)"))
	p.click("#critical")
	p.waitForText("#alarm-count, #alarm-rows .link", `1 of 4 alarms\|fenmark/a/trip`)
}

func TestDashboardListsASevereAlarmThatTheLimitWouldCut(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 600)
	expect.Must(s.twins.SetAlarmRules(t.Context(), "",
		&apiv1.AlarmRule{Name: "warn", Condition: "fenmark/a/trip > 1", Severity: apiv1.Severity_SEVERITY_HIGH}))
	s.raiseAlarms("trip")
	s.acknowledgeAlarm("fenmark/a/trip")
	s.raiseAlarms(listFloodChannels(600)...)
	p := openPage(startBrowser(t), t, s.url+"&sort=-rule")
	p.waitForText("#alarm-rows tr:nth-child(-n+2) .severity", `critical\|low`)
	p.click(`#alarms th [value="severity"]`)
	p.waitForText("#alarm-count, #alarm-rows tr:nth-child(-n+3) .severity",
		`602 alarms; the 500 most urgent are shown\|critical\|high\|low`)
}

func TestDashboardKeepsARaisesMessageAndSaysWhichChangeHasEndedIt(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 2)
	s.cluster.Commit(apitest.Site, twin.Input{Capabilities: capability.AlarmEpisodes})
	setRule := func(name, condition string, severity apiv1.Severity, message string) {
		expect.Must(s.twins.SetAlarmRules(t.Context(), "",
			&apiv1.AlarmRule{Name: name, Condition: condition, Severity: severity, Message: message}))
	}
	setRule("stop", "fenmark/a/trip > 1", apiv1.Severity_SEVERITY_CRITICAL, "Too hot")
	s.raiseAlarms("trip", "c0")
	p := openPage(startBrowser(t), t, s.url)
	const cells = "#alarm-rows tr:nth-child(%d) :is(.badge, .severity, .message)"
	first, second := fmt.Sprintf(cells, 1), fmt.Sprintf(cells, 2)
	p.waitForText(first, `unacknowledged\|critical\|Too hot`)
	freezeSettledPage(p)
	setRule("stop", "fenmark/a/trip < -1", apiv1.Severity_SEVERITY_LOW, "Too cold")
	p.waitForText(first, `returned\|critical\|Ended \(rule edited\): Too hot`)

	setRule("drift", "fenmark/a/c1 > 1", apiv1.Severity_SEVERITY_LOW, "")
	p.waitForText(second, `returned\|low\|Ended \(rule edited\): fenmark/a/c\* > 1`)
	s.raiseAlarms("c1")
	p.waitForText(fmt.Sprintf(cells, 3), `unacknowledged\|low\|.*`)
	expect.NoError(t, s.twins.RemoveAlarmRules(t.Context(), "", "", "drift"))
	p.waitForText(fmt.Sprintf(cells, 3), `ended\|low\|Ended \(no rule covers it\): fenmark/a/c1 > 1`)
}

func TestDashboardTicksOnlyTheRowsInView(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 100)
	s.raiseAlarms(listFloodChannels(100)...)
	p := openPage(startBrowser(t), t, s.url)
	p.emulateTablet()
	p.waitForText("#alarm-count", "100 alarms")
	const listRows = `[...document.querySelectorAll("#alarm-rows tr")].filter((row) => %s)
		.map((row) => row.querySelector(".link").textContent)`
	const isInView = `(({x, y, height}) => row.contains(document.elementFromPoint(x + 9, y + height / 2)))(
		row.getBoundingClientRect())`
	for _, scrollTop := range []int{0, 530} {
		evaluate[bool](p, fmt.Sprintf(`new Promise((resolve) => {
			document.querySelector("#alarms .scroll").scrollTop = %d;
			requestAnimationFrame(() => requestAnimationFrame(() => resolve(true)));
		})`, scrollTop))
		p.click("#alarms th.select input")
		p.waitForText("#alarm-count", `\d+ selected.*`)
		expect.Equal(t, "ticked rows", evaluate[[]string](p, fmt.Sprintf(listRows, `row.querySelector(":checked")`)),
			evaluate[[]string](p, fmt.Sprintf(listRows, isInView)))
		p.click("#alarms th.select input")
		p.waitForText("#alarm-count", "100 alarms")
	}
}

func TestDashboardRefusesATapOnARowThatHasJustReplacedAnother(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 100)
	s.raiseAlarms(listFloodChannels(100)...)
	p := openPage(startBrowser(t), t, s.url)
	p.emulateTablet()
	p.waitForText("#alarm-count", "100 alarms")
	freezeSettledPage(p)
	const row = "#alarm-rows tr:first-child "
	stream := p.readText(row + ".link")
	x, y := p.getCentre(row + ".acknowledge + button")
	s.acknowledgeAlarm(stream)
	s.device.Write(apitest.Readings{stream[len("fenmark/a/"):]: 0.0, "trip": 2.0})
	p.waitForText(row+".badge", "ended")
	p.advanceClocks(11 * time.Second)
	p.waitForText(row+".link", "fenmark/a/trip")
	p.runActions(chromedp.TapXY(x, y))
	p.waitForText("#alarm-notices span, "+row+".badge", `unacknowledged\|`+refusedClick)
}

func TestDashboardShowsASiteWithoutADownlinkAsDown(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.Commit("west", twin.Input{Gateways: []protocol.GatewayStatus{
		{Name: "g1", DeviceCount: 2, CapacityKbps: 100, SendKbps: 42},
	}})
	f.Advance(20 * time.Second)
	p := openPage(startBrowser(t), t, f.url+"&view=fleet&sites=west")
	// The values stay fresh, as one-way frames keep them.
	p.waitForText("#site-rows tr:first-child td:is(:nth-child(2), :nth-child(4), :nth-child(5))",
		`Link down for .* partly stale\|down\|Partly unknown`)
	p.waitForText("#backfill-state, #site-rows tr:first-child .site", `Unknown or partial at 1 site\|west`)
}
