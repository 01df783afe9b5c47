//go:build browser

package endtoend_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (p *page) emulateTablet() {
	p.t.Helper()
	p.runActions(chromedp.EmulateViewport(1024, 768, chromedp.EmulateTouch))
}

// advanceClocks makes the page's timeouts pass without a wait.
func (p *page) advanceClocks(duration time.Duration) {
	p.t.Helper()
	evaluate[bool](p, fmt.Sprintf(`[performance, Date].map((clock) =>
		((getNow) => (clock.now = () => getNow() + %d))(clock.now.bind(clock))), true`, duration.Milliseconds()))
}

// expectInViewport checks that nothing covers the middle of the first match of selector.
func (p *page) expectInViewport(selector string) {
	p.t.Helper()
	// One evaluation, because the layout can change between two.
	if !evaluate[bool](p, fmt.Sprintf(`(({x, y, width, height}) =>
		!!document.elementFromPoint(x + width / 2, y + height / 2)?.closest(%[1]q))(
		document.querySelector(%[1]q).getBoundingClientRect())`, selector)) {
		p.t.Errorf("%s is not visible at its centre", selector)
	}
}

func (s *alarmSite) acknowledgeAlarm(stream string) {
	expect.Must(s.twins.UpdateAlarms(s.t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE, Streams: []string{stream},
	}))
}

func (s *alarmSite) listAcknowledgedStreams() (streams []string) {
	request := &apiv1.ListAlarmsRequest{Unacknowledged: new(false), Limit: 10_000}
	for _, alarm := range expect.Must(s.twins.ListAlarms(s.t.Context(), request)).Alarms {
		streams = append(streams, alarm.Stream)
	}
	slices.Sort(streams)
	return streams
}

// Between reading a row and tapping it, newer and more urgent alarms arrive, and any time passes.
func TestDashboardAcknowledgesTheRowThatAFingerTaps(t *testing.T) {
	t.Parallel()
	const rowCount, burstCount = 8, 10
	s, channels := newAlarmSite(t, 100), listFloodChannels(100)
	s.raiseAlarms(channels[:burstCount]...)
	p := openPage(startBrowser(t), t, s.url)
	p.emulateTablet()
	p.waitForText("#alarm-count", "10 alarms")
	var tapped []string
	for index := range rowCount {
		row := fmt.Sprintf("#alarm-rows tr:nth-child(%d) ", index+1)
		stream := p.readText(row + ".link")
		x, y := p.getCentre(row + ".acknowledge")
		s.raiseAlarms(append([]string{"trip"}, channels[:(index+2)*burstCount]...)...)
		p.advanceClocks(time.Duration(index) * time.Minute)
		p.waitForText("#alarm-problem, #alarm-count", fmt.Sprintf(`\|%d alarms`, (index+2)*burstCount+1))
		p.runActions(chromedp.TapXY(x, y))
		p.waitForText(row+".badge", "acknowledged · active")
		tapped = append(tapped, stream)
	}
	expect.Equal(t, "acknowledged streams", s.listAcknowledgedStreams(), slices.Sorted(slices.Values(tapped)))
	for column := range 7 {
		p.expectInViewport(fmt.Sprintf("#alarm-rows td:nth-child(%d)", column+1))
	}

	t.Run("a banner moves no row", func(t *testing.T) {
		p := &page{t, p.ctx}
		x, y := p.getCentre("#alarm-rows .acknowledge")
		s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
		p.waitForText("#alarm, #alarm-problem", `All values are stale.*\|.*no quorum.*`)
		newX, newY := p.getCentre("#alarm-rows .acknowledge")
		expect.Equal(t, "position", []float64{newX, newY}, []float64{x, y})
	})
}

func TestDashboardKeepsAnActiveCriticalAlarmInSight(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 520)
	s.raiseAlarms(listFloodChannels(520)...)
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#critical, #alarm-count", `No critical alarm is active\|520 alarms.*`)
	p.pointAt("#alarm-rows .acknowledge")
	s.raiseAlarms("trip")
	p.waitForText("#critical, #alarm-count", `1 critical alarm active: stop fenmark/a/trip\|521 alarms.*`)
	p.expectInViewport("#critical")
	expect.Equal(t, "title", evaluate[string](p, "document.title"), "(1 critical) twinsync")

	// After its acknowledgement, it is not among the 500 most urgent.
	const firstRow = "#alarm-rows tr:first-child td:nth-child(-n+2)"
	p.click(".sort-again")
	p.waitForText(firstRow, `unacknowledged\|fenmark/a/trip`)
	p.click("#alarm-rows .acknowledge")
	p.waitForText(firstRow, `acknowledged · active\|fenmark/a/trip`)
	for _, view := range []string{"farm", "trend", "health", "costs"} {
		p.click(fmt.Sprintf(`#views [value=%q]`, view))
		p.waitForText("#critical", regexp.QuoteMeta("1 critical alarm active: stop fenmark/a/trip (acknowledged)"))
		p.expectInViewport("#critical")
	}
	p.click("#critical")
	p.waitForText("#alarm-count, "+firstRow, `1 of 521 alarms\|acknowledged · active\|fenmark/a/trip`)

	s.device.Write(apitest.Readings{"trip": 0.0})
	p.waitForText("#critical, "+firstRow, `No critical alarm is active\|ended\|fenmark/a/trip`)
	p.advanceClocks(time.Minute)
	p.waitForText(firstRow, "")
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p.waitForText("#critical", "Critical alarms are unknown")
}

func TestDashboardForgetsACommentAtSignOut(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.typeText("#alarm-comment", "first operator")
	p.signInAgain(apitest.ReadToken)
	p.waitForText(`#alarm-rows [aria-disabled="true"]`, `Acknowledge\|Shelve 1 h`)
	p.signInAgain(apitest.ControlToken)
	p.click("#alarm-rows .acknowledge")
	p.waitForText("#alarm-rows .badge", "acknowledged · active")
	expect.Equal(t, "comments", listComments(t, s.twins), nil)
}

func TestDashboardStatesAMessageOnlyWhileItHolds(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("c0")
	s.device.Write(apitest.Readings{"c0": 0.0})
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .message", "Ended: fenmark/a/c\\* > 1")
	expect.Must(s.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_SHELVE, Streams: []string{"fenmark/a/*"},
		Duration: durationpb.New(time.Hour),
	}))
	p.replaceText("#alarm-search", "device")
	p.waitForText("#alarm-rows td:nth-child(-n+4)", `shelved until [^|]*\|fenmark/a\|high\|device Not active, shelved`)
}

func TestDashboardOpensAnAlarmsChartAtItsRaise(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	s.cluster.Advance(5 * time.Minute)
	raiseTime := expect.Must(s.twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{})).Alarms[0].RaiseTime.AsTime()
	p := openPage(startBrowser(t), t, s.url+"&range=5000&end=2001-01-01T00:00:00Z")
	p.waitForText("#clock", ".+")
	p.click("#alarm-rows .link")
	p.waitForText("#chart-title, #legend-alarm",
		`a / trip\|Raised `+raiseTime.Format(time.DateTime)+`\.\d+, threshold 1`)
	p.sendMouseEvent("mousemove", "#value-plot", 0.5, 3)
	p.waitForText("#chart-cursor", raiseTime.Format(time.DateTime)+`\.\d+ 2 exact`)
	// The threshold crosses the whole plot, and the raise is a vertical line.
	waitUntil(t, func() error {
		if counts := evaluate[[2]int](p, `((canvas) => [[canvas.width * 0.2, 0, 12, canvas.height],
			[0, canvas.height * 0.3, canvas.width, 12]].map((area) => {
				const {data} = canvas.getContext("2d").getImageData(...area);
				return data.filter((red, index) => index % 4 === 0 && red - data[index + 2] > 100).length;
			}))(document.querySelector("#value-plot canvas"))`); counts[0] == 0 || counts[1] == 0 {
			return fmt.Errorf("the threshold and the raise have %v red pixels, expected some of each", counts)
		}
		return nil
	})

	p.click("#channels tr:last-child")
	p.waitForText("#chart-title, #time-controls [aria-pressed=true], #legend-alarm", `a / c0\|1 min\|Live\|`)
	for _, expected := range []string{"a / trip", "1 alarm"} {
		evaluate[bool](p, "history.back(), true")
		p.waitForText("#chart-title, .wide #alarm-count", expected)
	}
}
