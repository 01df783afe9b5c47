//go:build browser

package endtoend_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (p *page) signInAgain(token string) {
	p.t.Helper()
	p.click("#sign-out")
	p.typeText("#token", token+"\r")
}

func TestDashboardSaysThatAShelvedAlarmWasNotAcknowledged(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	// The list stays as it is until its next poll, which this makes endless.
	evaluate[bool](p, `new Promise((resolve) => ((send) => (window.fetch = (url, options) =>
		options.body.includes('"limit":500') ? (resolve(true), new Promise(() => {})) : send(url, options)))(fetch))`)
	expect.Must(s.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_SHELVE, Streams: []string{"fenmark/a/trip"},
		Duration: durationpb.New(time.Hour),
	}))
	p.click("#alarm-rows .acknowledge")
	p.waitForText("#alarm-notices span", `Alarm "stop" .* is shelved, so it was not acknowledged\.`)
}

func TestDashboardKeepsAFailedCommandAcrossViewsAndSignIns(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p.typeText("#alarm-comment", "seen")
	p.typeText("#alarm-rows .acknowledge", "\r")
	p.typeText("#alarm-rows .acknowledge + button", "\r")
	p.typeText(`#views button[value="farm"]`, "\r")
	p.waitForText("#alarm-notices span", `.* as acknowledged\. Comment: seen.*\|.* as shelved.*`)
	p.signInAgain(apitest.ControlToken)
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Healthy)
	// Another token's repetition could apply twice, and would put the comment under its name.
	p.waitForText("#alarm-notices button", `Dismiss\|Dismiss`)
	p.signInAgain(apitest.ScopedToken)
	p.waitForText("#alarm-notices button", `Try again\|Dismiss\|Try again\|Dismiss`)
	p.typeText("#alarm-notices li:first-child .retry", "\r")
	p.waitForText("#alarm-notices span", `[^|]* as shelved[^|]*`)
	expect.Equal(t, "comments", listComments(t, s.twins), []string{"seen"})
}

func TestDashboardFindsAnAlarmByItsMessage(t *testing.T) {
	t.Parallel()
	s, messages := newAlarmSite(t, 1), []string{"Oil pressure low", "ΚΙΝΔΥΝΟΣ", "İletim"}
	for index, message := range messages {
		expect.Must(s.twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{
			Name: fmt.Sprint("rule", index), Condition: "fenmark/a/trip > 1", Message: message,
			Severity: apiv1.Severity_SEVERITY_CRITICAL,
		}))
	}
	s.raiseAlarms("trip", "c0")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-count", "5 alarms")
	for index, message := range messages {
		p.replaceText("#alarm-search", message)
		p.waitForText("#alarm-rows td:nth-child(4) b", fmt.Sprint("rule", index))
	}
	p.replaceText("#alarm-search", "low fenmark/a")
	p.waitForText("#alarm-rows td:nth-child(4) b", "drift")
}
