//go:build browser

package endtoend_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// waitForFrames waits for the page's next rendering, which follows each input event, and for its layout.
func (p *page) waitForFrames() {
	p.t.Helper()
	evaluate[bool](p, `new Promise((resolve) => (document.dispatchEvent(new Event("input")),
		requestAnimationFrame(() => requestAnimationFrame(() => resolve(true)))))`)
}

func (p *page) resizeViewport(width, height int64) {
	p.t.Helper()
	p.runActions(chromedp.EmulateViewport(width, height))
	p.waitForFrames()
}

// expectUncut checks that each match of selector shows all of its content, within its cell.
func (p *page) expectUncut(selector string) {
	p.t.Helper()
	expect.Equal(p.t, "cut matches of "+selector, evaluate[string](p, fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter((element) => element.scrollWidth > element.clientWidth ||
			element.getBoundingClientRect().right > element.closest("th, td").getBoundingClientRect().right)
		.map((element) => element.textContent).join()`, selector)), "")
}

func TestDashboardLetsAnAccountSignOutAtEveryWidth(t *testing.T) {
	t.Parallel()
	p := openPage(startBrowser(t), t, newTestFleet(t).url+"&site=east")
	p.editReplies("ListSites",
		`Object.assign(reply, {caller: "user/alexandra.featherstonehaugh@fenmark.example", expiresIn: "600s"})`)
	p.waitForText("#expiry", "Signed out in 10 min")
	for _, width := range []int64{360, 768, 899, 1024, 1280, 1366, 1600} {
		p.resizeViewport(width, 768)
		p.expectInViewport("#sign-out")
		p.expectInViewport("#connection")
	}
}

func TestDashboardCutsNoNameOnALaptop(t *testing.T) {
	t.Parallel()
	const site, name = "north-hoyle-extension-phase-two", "generator_bearing_temperature"
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "east": {0}})
	state := newSlowChannel("state", "", 0)
	state.Kind, state.States = schema.Int, "Partial load=1"
	c.AddDevice(site, "a", newSlowChannel(name, "degC", 0.2), newSlowChannel("moment", "kNm", 400), state).
		Write(apitest.Readings{name: 58.0, "moment": -31_234.0, "state": int64(1)})
	p := openPage(startBrowser(t), t, serveDashboardWithToken(t, c, apitest.ReadToken)+"&site="+site+
		"&layout=table&column=moment&column=state&column="+name+"&order="+name)
	p.resizeViewport(1366, 768)
	p.waitForText("#comparison-rows tr, #channels tr:last-child", `a .*58.*\|state .*Partial load.*`)
	p.expectUncut("#channels button, #comparison th button")
	p.setFragment("view=fleet&sitesort=unacknowledged")
	p.waitForText("#site-count", "2 sites")
	p.expectUncut("#sites th button")
	expect.Equal(t, "a cut site name has an ellipsis", evaluate[bool](p, `[...document.querySelectorAll(".site")].every(
		(name) => name.offsetWidth <= name.parentElement.clientWidth &&
			getComputedStyle(name).textOverflow === "ellipsis")`), true)
	p.setFragment("view=alarms&sort=severity")
	p.waitForText("#alarm-count", "0 alarms.*")
	p.expectUncut("#alarms th button")
}

func TestDashboardKeepsCommandsOnANarrowScreen(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#alarm-rows .link", "fenmark/a/trip")
	for _, width := range []int64{768, 360} {
		p.resizeViewport(width, 1024)
		for _, selector := range []string{".link", ".acknowledge", ".acknowledge + button", ".select input"} {
			p.expectInViewport("#alarm-rows " + selector)
		}
	}
}

func TestDashboardFitsTrendAndCostsOnAPhone(t *testing.T) {
	t.Parallel()
	const name = "tower_mid_moment_fore_aft"
	c, random := newSingleNodeCluster(t), rand.New(rand.NewPCG(1, 1))
	device := c.AddDevice(apitest.Site, "a", newSlowChannel(name, "kNm", 200))
	for range 50 {
		device.Write(apitest.Readings{name: 1000 * random.NormFloat64()})
	}
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=trend")
	p.resizeViewport(360, 740)
	p.waitForText("#trend-form button", "Add")
	p.expectInViewport("#trend-form button")
	p.setFragment("view=costs")
	p.waitForText("#cost-rows td:first-child", name)
	for _, column := range []int{3, 4, 5} {
		p.expectInViewport(fmt.Sprintf("#cost-rows td:nth-child(%d)", column))
	}
}

func TestDashboardLeavesThePreviousUsersSiteAtAHandover(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}, "east": {0}})
	c.AddDevice(apitest.Site, "a")
	c.AddDevice("east", "b")
	p := openPage(startBrowser(t), t, serveDashboardWithToken(t, c, apitest.ReadToken)+"&site=east&device=b")
	p.waitForText(".tile span", "b")
	p.signInAgain(apitest.ScopedToken)
	p.waitForText(".tile span, #device-name", `a\|a`)
}

func TestDashboardSaysThatTurbinesAreHeldUnderThePointer(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.setTemperature("east/a", 0.5)
	p := openPage(startBrowser(t), t, f.url+"&site=east&layout=table&column=temperature&order=temperature")
	evaluate[bool](p, freezeClocks)
	const cells = "#comparison-rows .value, .hold-note"
	p.waitForText(cells, `0\.5\|0`)
	p.pointAt("#comparison-rows td")
	p.waitForFrames()
	f.setTemperature("east/b", 0.75)
	p.waitForText(cells, `0\.5\|0\.75\|`+holdNotePattern)

	p.setFragment("site=east&filter=running")
	p.waitForText(".tile span", `a\|b`)
	p.pointAt(".tile")
	f.devices["east/a"].Write(apitest.Readings{"state": int64(0)})
	p.waitForText("#device-count, .tile span, .hold-note", `1 of 2 turbines\|a\|b\|`+holdNotePattern)
}

func TestDashboardOffersNoNinthColumn(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 9)
	url := serveDashboard(t, s.cluster) + "&layout=table"
	for _, channel := range listFloodChannels(8) {
		url += "&column=" + channel
	}
	p := openPage(startBrowser(t), t, url)
	p.waitForText("#channel-count, #add-column", `At most 8 channels\|10 channels`)
}
