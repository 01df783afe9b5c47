//go:build browser

package endtoend_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
)

func TestDashboardStatesTheLengthOfAShortWindow(t *testing.T) {
	t.Parallel()
	h := writeTenHertz(t, 10*time.Second, func(time.Duration) (float64, bool) { return 1, true })
	p := openPage(startBrowser(t), t, h.getURL(h.start.Add(5*time.Second), day)+"&view=trend&trend=a/x")
	p.waitForText("#trend-band, #trend-legend output", `Mean and range per 600 seconds\|.* \(only 1 second\) mean .*`)
}

func TestDashboardExplainsAnEmptyTrendFormAndOffersRealExamples(t *testing.T) {
	t.Parallel()
	p := openPage(startBrowser(t), t, newTestFleet(t).url+"&site=east&view=trend")
	p.replaceText("#trend-devices", " ")
	p.replaceText("#trend-channels", ",")
	p.click("#trend-form button")
	p.waitForText("#trend-problem", `Type at least one turbine and one channel\.`)
	p.waitForElement(`#trend-devices[placeholder="Turbines: a, b"]`)
	p.waitForElement(`#trend-channels[placeholder="Channels: active_power, temperature"]`)
	p.replaceText("#trend-devices", "a")
	p.replaceText("#trend-channels", "state")
	p.click("#trend-form button")
	p.waitForText("#trend-legend output", `.* Running \(1\)`)
}

func TestDashboardCallsNoReadingThatCanStillArriveNoData(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	device := c.AddDevice(apitest.Site, "a", schema.Channel{Name: "x", Priority: schema.High})
	device.Write(apitest.Readings{"x": 1.0})
	c.Advance(time.Hour)
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=trend&trend=a/x")
	p.waitForText("#trend-legend output", ".* not received yet")
}

func TestDashboardRanksTheCostsOfAStormThatHasJustBegun(t *testing.T) {
	t.Parallel()
	c, random := newSingleNodeCluster(t), rand.New(rand.NewPCG(1, 1))
	device := c.AddDevice(apitest.Site, "a", newSlowChannel("calm", "", 1), newSlowChannel("gusty", "", 1))
	for index := range 1500 {
		readings := apitest.Readings{"calm": 3 * random.NormFloat64(), "gusty": 0.0}
		if index >= 1250 {
			readings["gusty"] = 1000 * random.NormFloat64()
		}
		device.Write(readings)
	}
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=costs")
	p.waitForText("#cost-notice, #cost-rows td:first-child", `.*The load has risen .*\|gusty\|calm`)
}
