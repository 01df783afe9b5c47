//go:build browser

package endtoend_test

import (
	"fmt"
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const refusedClick = `Alarm .* under the pointer .* nothing was sent\.`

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

func TestDashboardRefusesAClickAfterTheBrowserScrolledTheList(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 100)
	for index := range 100 {
		s.raiseAlarms(fmt.Sprint("c", index))
	}
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-count", "100 alarms")
	freezeSettledPage(p)
	click := p.pointAt("#alarm-rows tr:nth-child(5) .acknowledge")
	// As scroll anchoring does, this moves the rows on the screen and leaves their offsetTop.
	evaluate[float64](p, `((row) => (row.closest("table").parentElement.scrollTop += 2 * row.offsetHeight))(
		document.querySelector("#alarm-rows tr"))`)
	p.runActions(click)
	p.waitForText("#alarm-notices span", refusedClick)
	p.waitForText("#unacknowledged-count", "100")
}

func TestDashboardKeepsButtonsInPositionAndRefusesAChangedAction(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .badge", "unacknowledged")
	// The list is as narrow as in a small window.
	evaluate[string](p, `document.querySelector("#alarm-rows").closest("table").parentElement.style.width = "700px"`)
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
	p.waitForText("#alarm-notices span", refusedClick)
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
	evaluate[bool](p, `[performance, Date].map((clock) =>
		((getNow) => (clock.now = () => getNow() + 600_000))(clock.now.bind(clock))), true`)
	p.typeText("#alarm-notices .retry", "\r")
	p.waitForText("#alarm-notices span", ".* too old to be repeated safely.*")
}
