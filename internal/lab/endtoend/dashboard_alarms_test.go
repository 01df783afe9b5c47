//go:build browser

package endtoend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDashboardAcknowledgesAndShelvesAlarms(t *testing.T) {
	run := startDemoUntilCleanup(t, "--devices", "3")
	twins := expect.Must(client.New(client.Options{URLs: run.API, Token: run.Token}))
	defer twins.Close()
	expect.Must(twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{
		Name: "turning", Condition: "fenmark/wtg0002/rotor_speed > -1", Message: "<b>Turning</b>",
	}))
	p := openPage(startBrowser(t), t, getDashboardURL(run, 0))
	p.waitForText("#unacknowledged-count", "1")
	p.click(`#views button[value="alarms"]`)
	p.waitForText("#alarm-rows tr", "unacknowledged.*wtg0002/rotor_speed.*<b>Turning</b>.*rpm.*")
	p.typeText("#alarm-comment", "seen")
	p.click("#alarm-rows button.acknowledge")
	p.waitForText("#alarm-rows .badge", "acknowledged · active")
	p.click("#alarm-rows button.acknowledge + button")
	p.waitForText("#alarm-rows .badge", "shelved until .* active")

	expect.Equal(t, "comments", listComments(t, twins), []string{"seen"})
}

// listComments returns the comments in the journal.
func listComments(t *testing.T, twins *client.Client) (comments []string) {
	expect.NoError(t, twins.ReadAlarmEvents(t.Context(), &apiv1.ListAlarmEventsRequest{},
		func(events []*apiv1.AlarmEvent) error {
			for _, event := range events {
				if event.Comment != "" {
					comments = append(comments, event.Comment)
				}
			}
			return nil
		}))
	return comments
}

// alarmSite has one device whose channels c0, c1 and so on each have a low alarm above 1. The channel trip has a
// critical one.
type alarmSite struct {
	t       *testing.T
	cluster *apitest.Cluster
	twins   *client.Client
	device  *apitest.Device
	url     string
}

func newAlarmSite(t *testing.T, channelCount int) *alarmSite {
	c := newSingleNodeCluster(t)
	// At this interval no stream turns stale during the test.
	channels := []schema.Channel{{Name: "trip", Interval: time.Hour}}
	for index := range channelCount {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("c", index), Interval: time.Hour})
	}
	s := &alarmSite{t, c, c.NewClient(apitest.ControlToken), c.AddDevice(apitest.Site, "a", channels...), ""}
	expect.Must(s.twins.SetAlarmRules(t.Context(), "",
		&apiv1.AlarmRule{Name: "drift", Condition: "fenmark/a/c* > 1", Severity: apiv1.Severity_SEVERITY_LOW},
		&apiv1.AlarmRule{Name: "stop", Condition: "fenmark/a/trip > 1", Severity: apiv1.Severity_SEVERITY_CRITICAL}))
	readings := apitest.Readings{}
	for _, channel := range channels {
		readings[channel.Name] = 0.0
	}
	s.device.Write(readings)
	s.url = serveDashboard(t, c) + "&view=alarms"
	return s
}

func (s *alarmSite) raiseAlarms(channels ...string) {
	readings := apitest.Readings{}
	for _, name := range channels {
		readings[name] = 2.0
	}
	s.device.Write(readings)
}

// listFloodChannels returns the first count channels with a low alarm.
func listFloodChannels(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("c", index))
	}
	return names
}

func TestDashboardSearchesAllAlarms(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 520)
	s.raiseAlarms(append(listFloodChannels(520), "trip")...)
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#unacknowledged-count, #alarm-count", `521\|521 alarms; the 500 most urgent are shown`)
	expectMatches := func(search, pattern string) {
		t.Helper()
		p.replaceText("#alarm-search", search)
		p.waitForText("#alarm-count, #alarm-rows tr:first-child td:nth-child(2)", pattern)
	}
	expectMatches("acknowledged", "0 of 521 alarms")
	expectMatches("active", `521 alarms; the 500 .*`)
	expect.Must(s.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE, Streams: []string{"fenmark/a/trip"},
	}))
	expectMatches("Critical acknowledged", `1 of 521 alarms\|fenmark/a/trip`)
	expectMatches("unacknowledged", `520 of 521 alarms; .*`)
	expectMatches("c51*9, trip low,critical", `2 of 521 alarms\|fenmark/a/c519`)
	expectMatches("late", "0 of 521 alarms")
	expectMatches("TRIP", `1 of 521 alarms\|fenmark/a/trip`)
}

// getCentre returns the position of the middle of an element.
func (p *page) getCentre(selector string) (x, y float64) {
	p.t.Helper()
	position := evaluate[[2]float64](p, fmt.Sprintf(`(({x, y, width, height}) => [x + width / 2, y + height / 2])(
		document.querySelector(%q).getBoundingClientRect())`, selector))
	return position[0], position[1]
}

// pointAt moves the mouse to the middle of an element, and returns a click at that position.
func (p *page) pointAt(selector string) chromedp.Action[chromedp.Void] {
	p.t.Helper()
	x, y := p.getCentre(selector)
	p.runActions(chromedp.MouseEvent("mouseMoved", x, y))
	return chromedp.MouseClickXY(x, y)
}

// freezeClocks keeps the page's timeouts from passing, however slow the machine is.
const freezeClocks = `[performance, Date].map((clock) => ((time) => (clock.now = () => time))(clock.now())), true`

func TestDashboardAcknowledgesTheAlarmThatWasAimedAt(t *testing.T) {
	t.Parallel()
	const listed = "#alarm-rows td:nth-child(-n+2)"
	s, browser := newAlarmSite(t, 3), startBrowser(t)
	s.raiseAlarms("c0")
	p := openPage(browser, t, s.url)
	p.waitForText(listed, `unacknowledged\|fenmark/a/c0`)
	freezeSettledPage(p)
	click := p.pointAt("#alarm-rows .acknowledge")
	s.raiseAlarms("trip")
	p.waitForText("#alarm-count", "2 alarms.*")
	p.runActions(click)
	p.waitForText(listed, `acknowledged · active\|fenmark/a/c0\|unacknowledged\|fenmark/a/trip`)
	p.click(".sort-again")
	p.waitForText(listed, `unacknowledged\|fenmark/a/trip\|acknowledged · active\|fenmark/a/c0`)
	p.click(`#alarms th [value="stream"]`)
	p.waitForText(listed, `acknowledged · active\|fenmark/a/c0\|unacknowledged\|fenmark/a/trip`)
}

func TestDashboardKeepsEveryCommentAndNamesAFailedAlarm(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p.waitForText("#alarm-problem", ".*no quorum.*")
	p.typeText("#alarm-comment", "second")
	p.typeText("#alarm-rows .acknowledge", "\r")
	const failure = `Alarm "stop" of fenmark/a/trip was not confirmed as acknowledged\. Comment: second`
	p.waitForText("#alarm-notices span", failure+` \(.*no quorum.*\)`)
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Healthy)
	p.waitForText("#alarm-problem, #alarm-notices span", `\|`+failure)

	expect.Must(s.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE, Streams: []string{"fenmark/a/trip"}, Comment: "first",
	}))
	p.click("#alarm-notices .retry")
	p.waitForText("#alarm-notices span", `Alarm "stop" .* was already acknowledged\. Your comment was saved\.`)
	expect.Equal(t, "comments", listComments(t, s.twins), []string{"first", "second"})
	p.click("#alarm-notices .dismiss")
	p.waitForText("#alarm-notices span", "")
}
