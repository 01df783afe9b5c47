//go:build browser

package endtoend_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const refusedClick = `Alarm .* changed just before the click, so nothing was sent\.`

// freezeSettledPage stops the page's clocks once the start-up banner is gone and every button takes clicks.
func freezeSettledPage(p *page) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		const isUnsettled = `document.querySelector("#alarm:not([hidden]):not(:empty), #alarm-rows .changing")`
		if !evaluate[bool](p, fmt.Sprintf("!%s && (%s)", isUnsettled, freezeClocks)) {
			return fmt.Errorf("%s finds an element", isUnsettled)
		}
		return nil
	})
}

func TestDashboardKeepsAScrolledListInPosition(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 100)
	for index := range 100 {
		s.raiseAlarms(fmt.Sprint("c", index))
	}
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-count", "100 alarms")
	freezeSettledPage(p)
	evaluate[float64](p, `document.querySelector("#alarms .scroll").scrollTop = 100`)
	const row = "#alarm-rows tr:nth-child(9) "
	stream, click := p.readText(row+".link"), p.pointAt(row+".acknowledge")
	// Rows above the viewport leave the order, and a more urgent one enters it.
	for _, index := range []int{1, 2} {
		s.acknowledgeAlarm(p.readText(fmt.Sprintf("#alarm-rows tr:nth-child(%d) .link", index)))
	}
	s.raiseAlarms("trip")
	p.waitForText("#unacknowledged-count, #alarm-count", `99\|101 alarms`)
	p.runActions(click)
	p.waitForText("#unacknowledged-count, #alarm-notices span", "98")
	if acknowledged := s.listAcknowledgedStreams(); !slices.Contains(acknowledged, stream) {
		t.Errorf("the acknowledged streams are %q, expected %s among them", acknowledged, stream)
	}
}

func TestDashboardKeepsButtonsInPositionAndRefusesAChangedAction(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	p.runActions(chromedp.EmulateViewport(1024, 768))
	freezeSettledPage(p)
	const listPositions = `[...document.querySelectorAll("#alarm-rows .actions button")]
		.map((button) => Math.round(button.getBoundingClientRect().x))`
	positions, click := evaluate[[]int](p, listPositions), p.pointAt("#alarm-rows .acknowledge + button")
	expect.Must(s.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_SUPPRESS, Streams: []string{"fenmark/a/trip"},
	}))
	p.waitForText("#alarm-rows .acknowledge + button", "Unsuppress")
	expect.Equal(t, "the buttons' positions", evaluate[[]int](p, listPositions), positions)
	p.runActions(click)
	p.waitForText("#alarm-notices span", refusedClick)
}

func TestDashboardRefusesAnAcknowledgementOnlyIfItsNeedIsNew(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	freezeSettledPage(p)
	raiseAgain := func(value float64) {
		s.device.Write(apitest.Readings{"trip": 0.0})
		s.device.Write(apitest.Readings{"trip": value})
		p.waitForText("#alarm-rows .badge, #alarm-rows .number", fmt.Sprint(`unacknowledged\|`, value))
	}
	raiseAgain(3)
	p.click("#alarm-rows .acknowledge")
	p.waitForText("#alarm-rows .badge, #alarm-notices span", "acknowledged · active")
	p.advanceClocks(2 * time.Second)
	p.waitForText("#alarm-problem, #alarm-rows .changing", "")
	raiseAgain(4)
	p.click("#alarm-rows .acknowledge")
	p.waitForText("#alarm-notices span", refusedClick)
}

func TestDashboardDoesNotUnshelveOnADoubleClick(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	const button = "#alarm-rows .acknowledge + button"
	p.waitForText(button, "Shelve 1 h")
	freezeSettledPage(p)
	p.runActions(p.pointAt(button))
	p.waitForText(button, "Unshelve")
	p.runActions(p.pointAt(button))
	// A command would have left a notice by now, and changed the button once that is gone.
	p.waitForText("#alarm-notices span", "")
	response := expect.Must(s.twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{}))
	expect.Equal(t, "state", response.Alarms[0].State, apiv1.AlarmState_ALARM_STATE_SHELVED)
	expect.Equal(t, "focus", evaluate[string](p, "document.activeElement.textContent"), "Unshelve")
}

func TestDashboardDoesNotRepeatACommandThatTheTwinsHaveForgotten(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p.typeText("#alarm-rows .acknowledge + button", "\r")
	p.waitForText("#alarm-notices span", ".* was not confirmed as shelved.*")
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Healthy)
	p.advanceClocks(10 * time.Minute)
	p.typeText("#alarm-notices .retry", "\r")
	p.waitForText("#alarm-notices span", ".* too old to be repeated safely.*")
}

// The browser delivers a scroll event with the next frame. An exception would fail the test.
func TestDashboardIgnoresAScrollOfARemovedList(t *testing.T) {
	t.Parallel()
	p := openPage(startBrowser(t), t, newAlarmSite(t, 1).url)
	p.waitForText("#alarm-count", "0 alarms")
	evaluate[bool](p, `window.removed = document.querySelector(".stable"), true`)
	p.click(`#views [value="rules"]`)
	p.waitForText("#rule-count", "2 rules")
	evaluate[bool](p, `removed.dispatchEvent(new Event("scroll"))`)
	p.replaceText("#rule-search", "stop")
	p.waitForText("#rule-count", "1 of 2 rules")
}
