//go:build browser

package endtoend_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// editReplies runs statements on the variable reply, for each successful reply to method.
func (p *page) editReplies(method, statements string) {
	p.t.Helper()
	p.replaceReplies(method, fmt.Sprintf(`(text) => {
		const reply = JSON.parse(text);
		if (!reply.code) { %s; }
		return JSON.stringify(reply);
	}`, statements))
}

// mockGateway gives each site one gateway with two devices, whose report does not age. fields is the body of an object
// literal that is evaluated for each reply, and can set age, links, backfillPending and forecast.
func (p *page) mockGateway(fields string) {
	p.t.Helper()
	if !evaluate[bool](p, fmt.Sprintf(`((isMocked) => (window.getReport = () => ({age: "0s", links: [], %s}),
		isMocked))("getReport" in window)`, fields)) {
		const statements = `reply.sites.forEach((site) => {
			const {links, ...report} = {deviceCount: "2", backfillPending: "0", spoolLost: "0", capacityKbps: "100",
				sendKbps: "42", liveKbps: "40", ...getReport()};
			const defaults = {downGateways: [], dayBytes: "0", monthBytes: "0", dailyBudgetBytes: "0",
				monthlyBudgetBytes: "0"};
			Object.assign(site, {reportAge: report.age, gateways: [{name: "g1", ...report}], gatewayTotals: report,
				links: links.map((link) => ({...defaults, ...link}))});
		})`
		p.editReplies("GetStatus", statements)
		p.editReplies("GetFleetOverview", statements)
	}
}

// setFragment changes the selection without a page load, which would end the page's mocks.
func (p *page) setFragment(fragment string) {
	p.t.Helper()
	evaluate[string](p, fmt.Sprintf("location.hash = %q", fragment))
}

func (f *testFleet) setMode(mode apitest.Mode) {
	for _, site := range fleetSiteNames {
		f.Nodes[0].SetMode(site, mode)
	}
}

const firstSiteState = "#site-rows tr:first-child td:nth-child(2)"

func TestDashboardShowsAFleetWithoutAQuorumAsUnavailableWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url)
	p.waitForText("#reporting", "6")
	evaluate[bool](p, freezeClocks)
	f.setMode(apitest.Isolated)
	p.advanceClocks(1900 * time.Millisecond)
	p.waitForText("#reporting, #reporting-bound, #site-rows td:nth-child(2)",
		`—\|(\|Unavailable for [^|]* no quorum or no twin answers){3}`)
}

func TestDashboardKnowsTheAgeOfAnOutageThatItHasNotSeenBegin(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	ctx, stub := s.cluster.Nodes[0].NewStub(apitest.ReadToken)
	start := expect.Must(stub.GetStatus(ctx, &apiv1.GetStatusRequest{})).Sites[0].Time.AsTime()
	s.cluster.AdvanceWithoutEntry(3 * time.Hour)
	p := openPage(startBrowser(t), t, serveDashboard(t, s.cluster))
	clock := start.Add(3*time.Hour).Format("2006-01-02 15") + ":.*"
	p.waitForText("#connection, #clock, #power-state", `No data for 3\.\d h\|`+clock+`\|No value`)
	p.click("#unverified")
	p.click(`#views [value="health"]`)
	p.waitForText("#connection, #clock, #conditions li", `Unverified.*\|`+clock+`\|No replica serves the site since `+
		start.Format("01-02 15:04:05")+": no quorum")
	p.click(`#views [value="alarms"]`)
	p.waitForText("#alarm-problem", "Unverified")
}

func TestDashboardSaysSinceWhenASourceIsSilent(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	c.AddDevice(apitest.Site, "a", schema.Channel{Name: "x", Priority: schema.High}).Write(apitest.Readings{"x": 1.0})
	hour := time.UnixMilli(c.NowMs()).UTC()
	c.Advance(3 * time.Hour)
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=health")
	p.editReplies("GetFleetHealth",
		`Object.assign(reply.devices[0], {state: "CONNECTION_STATE_CONNECTED", lastHeard: "1s", problems: []})`)
	// The reading is at the start of an hour, and its age is an upper bound.
	start := fmt.Sprintf("(%s:0|%s:59)", hour.Format("01-02 15"), hour.Add(-time.Hour).Format("01-02 15"))
	p.waitForText("#health-rows td:nth-child(-n+4)", `a\|stale\|no readings since `+start+`.*\|3\.\d h heard .* s`)
}

func TestDashboardViewsAgreeThatSomethingIsWrong(t *testing.T) {
	t.Parallel()
	f, browser := newTestFleet(t), startBrowser(t)
	const fleet, farm, health = "view=fleet&sites=west", "site=west", "site=west&view=health"
	t.Run("a power without a number", func(t *testing.T) {
		f.devices["east/a"].Write(apitest.Readings{"active_power": math.NaN()})
		p := openPage(browser, t, f.url+"&view=fleet&sites=east")
		p.waitForText(firstSiteState, "1 turbine with bad quality .*")
		p.setFragment("site=east&view=health")
		p.waitForText("#conditions li, #health-rows tr:first-child td:nth-child(3)",
			`1 turbine with bad quality\|bad quality`)
		p.setFragment("site=east&device=a&search=Bad quality")
		p.waitForText("#power-state, #channels .link", `Without 1 bad of 2 turbines · .*\|active_power`)
	})
	t.Run("a missing twin", func(t *testing.T) {
		p := openPage(browser, t, f.url+"&"+fleet)
		p.editReplies("GetStatus", `reply.sites[0].replica.missingTwins = ["twin-3"]`)
		p.waitForText(`#connection[data-state="fault"]`, "twin-3 missing · 3 of 3 sites available")
		p.setFragment(health)
		p.waitForText(`#connection[data-state="fault"], #conditions li`, `Live.* · twin-3 missing\|twin-3 is missing.*`)
	})
	t.Run("a budget that ends, and then both links cut", func(t *testing.T) {
		const links = `links: [{name: "radio", state: "LINK_STATE_RECOVERING"},
			{name: "satellite", state: "LINK_STATE_ACTIVE", exhaustedIn: "600s"}]`
		p := openPage(browser, t, f.url+"&"+fleet)
		p.mockGateway(links)
		p.waitForText(firstSiteState, "Fresh, link problem .*")
		p.setFragment(farm)
		p.waitForText("#link-state", "satellite active · runs out in ≈ 10 min · radio recovering")
		p.setFragment(health)
		p.waitForText("#problem-count, #conditions li", `2\|satellite active · runs out .*\|radio recovering.*`)
		p.mockGateway(`age: "6s", ` + links)
		p.waitForText("#conditions li, #links li", `Link down since .*\|radio unknown.*\|satellite unknown.*`)
	})
}

func TestDashboardBlamesTheQuorumForTheReportsThatItHasPrevented(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url+"&site=east")
	evaluate[bool](p, freezeClocks)
	p.mockGateway("")
	p.waitForText("#critical, #link-state", `No critical alarm is active\|40 kbps live data`)
	f.setMode(apitest.Isolated)
	p.advanceClocks(30 * time.Second)
	p.setFragment("view=fleet")
	p.waitForText("#alarm", "No site is available .*no quorum.*")
	p.mockGateway(`age: "31s"`)
	f.setMode(apitest.Healthy)
	p.waitForText(firstSiteState, "Reconnecting, silent for .*")
	p.setFragment("site=east&view=health")
	p.waitForText("#alarm, #conditions li", `The twins had no quorum .*\|No gateway report since .* no quorum .*`)
	p.mockGateway(`age: "45s"`)
	p.waitForText("#alarm, #conditions li", `The link to this site is down.*\|Link down since .*`)
}

// No reply tells that the twins have just had no quorum.
func TestDashboardThatOpensAfterALossOfQuorumBlamesNoLink(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.setMode(apitest.Isolated)
	f.setMode(apitest.Healthy)
	p := openPage(startBrowser(t), t, f.url+"&view=fleet")
	evaluate[bool](p, freezeClocks)
	p.mockGateway(`age: "31s"`)
	p.waitForText(firstSiteState, "(Link down|Reconnecting, silent) for .*")
	state := expect.Must(p.readTexts(firstSiteState))[0]
	expect.Failure(t, strings.HasPrefix(state, "Link down"), "the site reads %q", state)
}

func TestDashboardPromisesNoCompletionWhileTheBacklogGrows(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url+"&site=east")
	const forecast = `, forecast: {completeIn: "1s"}`
	p.mockGateway(`backfillPending: String(window.pendingCount = (window.pendingCount ?? 1e6) + 1)` + forecast)
	p.waitForText("#backfill-state", "Growing")
	p.setFragment("view=fleet")
	p.waitForText("#backfill-state", "Waiting at 3 sites · growing at 3")
	p.setFragment("site=east&view=health")
	p.waitForText("#conditions li", "History is incomplete.*")
	p.mockGateway(`backfillPending: String(window.pendingCount -= 1000)` + forecast)
	p.waitForText("#conditions li, #backfill-state", `History is complete at about .*\|Complete in ≈ 1\.0 s`)
}

func TestDashboardSaysWhatAStalePowerSumLeavesOut(t *testing.T) {
	t.Parallel()
	c, channel := newSingleNodeCluster(t), newSlowChannel("output", "kW", 10)
	c.AddDevice(apitest.Site, "stopped", channel).Write(apitest.Readings{"output": 500.0})
	c.Advance(day)
	c.AddDevice(apitest.Site, "a", channel).Write(apitest.Readings{"output": 2000.0})
	p := openPage(startBrowser(t), t, serveDashboard(t, c))
	p.waitForText("#power-state", ".*Without 1 stale.*")
	c.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p.waitForText("#power-title, #power-state", `PARTIAL SUM\|Stale · Without 1 stale of 2 turbines · oldest .*`)
}

func TestDashboardKeepsTheColourOfAFreshTurbineBetweenReplies(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url+"&site=east&colour=active_power")
	// Each value turns stale a microsecond after its request.
	p.editReplies("GetValues",
		`reply.values.forEach((value) => Object.assign(value, {value: 7, age: "1.999999s", staleAfter: "2s"}))`)
	p.waitForText("#colour-scale span, .tile.coloured span", `7 exact kW\|7 exact kW\|a\|b`)
}

func TestDashboardRanksASiteThatHasNeverConnectedBelowAnAlarm(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{"new": {0}, "old": {0}})
	c.CommitConfig("new", twin.SiteConfig{Devices: apitest.ListPlannedDevices("a")})
	device := c.AddDevice("old", "a", newSlowChannel("x", "", 0))
	expect.Must(c.NewClient(apitest.ControlToken).SetAlarmRules(t.Context(), "",
		&apiv1.AlarmRule{Name: "warm", Condition: "old/a/x > 1"}))
	device.Write(apitest.Readings{"x": 2.0})
	p := openPage(startBrowser(t), t, serveDashboardWithToken(t, c, apitest.ReadToken))
	p.waitForText("#site-rows .site, #site-rows .badge", `old\|Fresh\|new\|Never connected`)
	p.replaceText("#site-search", "absent")
	p.waitForText("#reporting-state, #backfill-state", `Unknown\|Unknown`)
	p.replaceText("#site-search", "fresh,no turbines")
	p.waitForText("#site-count", "2 sites")
}
