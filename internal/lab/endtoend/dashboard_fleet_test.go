//go:build browser

package endtoend_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const hostileText = `<img src=x onerror=alert(1)>`

var fleetSiteNames = []string{"east", "north", "west"}

// testFleet has fleetSiteNames, each with the turbines a and b at 1 MW. No value turns stale. A temperature above 1
// raises a low alarm, and one above 5 a critical one.
type testFleet struct {
	*apitest.Cluster
	t       *testing.T
	twins   *client.Client
	devices map[string]*apitest.Device
	url     string
}

func newTestFleet(t *testing.T) *testFleet {
	c := apitest.NewFleet(t, 1, map[string][]int{"east": {0}, "north": {0}, "west": {0}})
	f := &testFleet{c, t, c.NewClient(apitest.ControlToken), map[string]*apitest.Device{}, ""}
	labels := label.Index{}
	for _, site := range fleetSiteNames {
		siteLabels := label.Set{"region": map[bool]string{true: hostileText, false: "inland"}[site == "north"]}
		labels[site] = &label.Site{Labels: siteLabels}
		for _, name := range []string{"a", "b"} {
			device := c.AddDevice(site, name,
				schema.Channel{Name: "active_power", Unit: "kW", Interval: time.Hour},
				schema.Channel{Name: "temperature", Interval: time.Hour},
				schema.Channel{Name: "state", Kind: schema.Int, Interval: time.Hour, States: "Running=1|<b>Stopped=0"})
			device.Write(apitest.Readings{"active_power": 1000.0, "temperature": 0.0, "state": int64(1)})
			f.devices[site+"/"+name] = device
			labels[site].Devices = append(labels[site].Devices, label.Device{
				Name: name, Labels: label.Set{"region": siteLabels["region"], "feeder": "F" + name},
				Descriptions: map[string]string{"temperature": "<i>Oil sump"},
			})
		}
		expect.Must(f.twins.SetAlarmRules(t.Context(), "", &apiv1.AlarmRule{
			Name: "warm", Condition: site + "/*/temperature > 1", Severity: apiv1.Severity_SEVERITY_LOW,
		}, &apiv1.AlarmRule{
			Name: "trip", Condition: site + "/*/temperature > 5", Severity: apiv1.Severity_SEVERITY_CRITICAL,
			Message: hostileText,
		}))
	}
	c.Nodes[0].Server.SetLabels(labels)
	f.url = serveDashboardWithToken(t, c, apitest.ControlToken)
	return f
}

func (f *testFleet) setTemperature(device string, values ...float64) {
	for _, value := range values {
		f.devices[device].Write(apitest.Readings{"temperature": value})
	}
}

func (p *page) expectNoInjectedElement() {
	p.t.Helper()
	const selector = "main img, dialog img, main .tile em *, #channels i"
	expect.Equal(p.t, "elements made of text",
		evaluate[int](p, fmt.Sprintf("document.querySelectorAll(%q).length", selector)), 0)
}

func (p *page) waitForTitle(expected string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		if title := evaluate[string](p, "document.title"); title != expected {
			return fmt.Errorf("the title is %q, expected %q", title, expected)
		}
		return nil
	})
}

const siteSummaries = "#site-rows td:is(:nth-child(2), :nth-child(3), :nth-child(5)) .cell > div, #site-rows .site"

func TestDashboardShowsNoStaleOrUnavailableSiteAsQuiet(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url)
	p.runActions(chromedp.EmulateViewport(1366, 768))
	p.waitForText("#critical, #power, #power-state", `No critical alarm is active\|6\.0+\|6 turbines, oldest .*`)
	p.waitForText(siteSummaries, `(\|?(east|north|west)\|Fresh\|2\.0+ MW\|None){3}`)

	f.CommitConfig("west", twin.SiteConfig{Devices: apitest.ListPlannedDevices("a", "b", "spare")})
	f.setTemperature("north/b", 6)
	p.waitForText(siteSummaries,
		`north\|Fresh\|.* MW\|critical trip\|west\|1 of 3 stale\|.* MW\|Unknown for 1 turbine\|east\|Fresh\|.*`)
	p.waitForText("#alarm-rows small button", `north/b/temperature\|north/b/temperature`)
	p.waitForTitle("(1 critical) twinsync")

	// A site whose barriers never end must not delay the others.
	f.Nodes[0].SetMode("north", apitest.Frozen)
	f.Nodes[0].SetMode("east", apitest.Isolated)
	p.waitForText(siteSummaries, `north\|Unavailable for .*\|—\|critical trip\|east\|Unavailable for .*\|—\|Unknown\|`+
		`west\|1 of 3 stale\|2\.0+ MW\|.*`)
	p.waitForText("#critical, #power, #power-state, #alarm-problem",
		`Alarms are unknown at east, north\. 1 critical alarm when last known: trip north/b/temperature\|2\.0+\|`+
			`Without 2 unavailable sites and 1 turbine · oldest .*\|Without the unavailable east, north`)
	p.waitForTitle("(1 critical, 2 sites unknown) twinsync")

	f.Nodes[0].SetMode("north", apitest.Healthy)
	f.Nodes[0].SetMode("east", apitest.Healthy)
	p.replaceText("#site-search", "region=inland")
	p.waitForText("#site-count, #power, #site-rows .site", `4\.0+\|2 of 3 sites\|west\|east`)
	p.replaceText("#site-search", "onerror")
	p.waitForText("#site-rows td:first-child", "north "+regexp.QuoteMeta(hostileText))
	p.expectNoInjectedElement()

	// The critical alarm of one site stays in sight on the screens of another.
	p.typeText("#site", "e")
	p.waitForText("#critical, #device-count", `1 critical alarm active: trip north/b/temperature\|2 turbines`)
	p.click("#critical")
	p.waitForText("#alarm-count, #alarm-rows .link", `1 of 2 alarms\|north/b/temperature`)
	p.click("#alarm-rows .link")
	p.waitForText("#chart-title, #device-labels", `b / temperature\|feeder=Fb · region=<img.*`)
}

func TestDashboardSoundsWhileACriticalAlarmIsUnacknowledged(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url)
	evaluate[bool](p, `window.toneCount = 0, OscillatorNode.prototype.start = ((start) =>
		function (time) { toneCount++; start.call(this, time); })(OscillatorNode.prototype.start), true`)
	waitForTones := func(count int) {
		t.Helper()
		waitUntil(t, func() error {
			if actual := evaluate[int](p, "toneCount"); actual < count {
				return fmt.Errorf("%d tones have played, expected at least %d", actual, count)
			}
			return nil
		})
	}
	f.setTemperature("west/a", 6)
	p.waitForText("#critical, #sound", `1 critical .*\|Sound off`)
	expect.Equal(t, "tones while off", evaluate[int](p, "toneCount"), 0)
	p.click("#sound")
	waitForTones(6)
	expect.Must(f.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_ACKNOWLEDGE, Streams: []string{"west/a/*"}, Rule: "trip",
	}))
	p.waitForText("#critical, #sound", `.*\(acknowledged\)\|Sound on`)
	count := evaluate[int](p, "toneCount")
	p.advanceClocks(time.Minute)
	f.setTemperature("east/a", 2)
	p.waitForText("#unacknowledged-count", "2")
	expect.Equal(t, "tones afterwards", evaluate[int](p, "toneCount"), count)
}

func TestDashboardShowsATurbinesStateLabelsAndChannelsSideBySide(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.devices["east/b"].Write(apitest.Readings{"state": int64(0), "active_power": 0.0, "temperature": 6.0})
	p := openPage(startBrowser(t), t, f.url+"&site=east")
	p.emulateTablet()
	p.waitForText(".tile", `a Running\|b <b>Stopped C2`)
	p.waitForText("#channels tr:not(:first-child) td:is(:first-child, :nth-child(4))",
		`temperature <i>Oil sump\|\|state\|Running`)
	for filter, expected := range map[string]string{"running": "a", "feeder=fb": "b", "critical": "b"} {
		p.replaceText("#device-search", filter)
		p.waitForText(".tile span", expected)
	}
	p.replaceText("#device-search", "")
	p.expectNoInjectedElement()

	p.click(`#layout [value="table"]`)
	p.waitForText("#comparison th", `Turbine\|State\|active_power`)
	p.replaceText("#add-column", "temperature")
	p.click(`#comparison th [value="temperature"]`)
	p.waitForText("#comparison-rows .value", `0 kW\|6\|1000 kW\|0`)
	p.click(`#comparison th [value="temperature"]`)
	p.waitForText("#comparison-rows .value", `1000 kW\|0\|0 kW\|6`)
	f.Nodes[0].SetMode("east", apitest.Isolated)
	p.waitForText("#comparison-rows td:not(:first-child)", `(\|?— Stale(\|[^|]* stale, [^|]* old){2}){2}`)
}
