//go:build browser

package endtoend_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newSlowChannel returns a channel that stays fresh during a test.
func newSlowChannel(name, unit string, bound float64) schema.Channel {
	return schema.Channel{
		Name: name, Unit: unit, Bound: bound, MaxBound: 4 * bound, Priority: schema.High, Interval: time.Hour,
	}
}

func TestDashboardKeepsHealthRowsInPosition(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	addDevice := func(name string) {
		c.AddDevice(apitest.Site, name, newSlowChannel("x", "", 0)).Write(apitest.Readings{"x": 1.0})
	}
	addDevice("b")
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=health")
	p.emulateTablet()
	p.waitForText("#health-rows .link", "b")
	x, y := p.getCentre("#health-rows .link")
	addDevice("a")
	p.waitForText("#health-rows .link", `b\|a`)
	p.runActions(chromedp.TapXY(x, y))
	p.waitForText("#device-name", "b")
}

func TestDashboardKeepsTilesInPositionUnderThePointer(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	c.AddDevice(apitest.Site, "b")
	p := openPage(startBrowser(t), t, serveDashboard(t, c))
	p.waitForText(".tile span", "b")
	p.pointAt(".tile")
	c.AddDevice(apitest.Site, "a")
	p.waitForText(".tile span", `b\|a`)
	p.pointAt("#clock")
	p.waitForText(".tile span", `a\|b`)
}

func TestDashboardHealthAgreesWithTheBanner(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	device := c.AddDevice(apitest.Site, "a", newSlowChannel("x", "", 0))
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=health")
	const selector = "#problem-count, #alarm, #gateways .badge, #health-rows .badge"
	// expectHealth repeats the messages, so that their age does not depend on the machine's speed.
	expectHealth := func(silence time.Duration, expected string) {
		t.Helper()
		waitUntil(t, func() error {
			device.Write(apitest.Readings{"x": 1.0})
			c.Commit(apitest.Site, twin.Input{Gateways: []protocol.GatewayStatus{{Name: "g1", DeviceCount: 1}}})
			c.Advance(silence)
			texts, err := p.readTexts(selector)
			if text := strings.Join(texts, "|"); err == nil && text != expected {
				return fmt.Errorf("the page shows %q, expected %q", text, expected)
			}
			return err
		})
	}
	expectHealth(0, "|g1|connected")
	// The twin itself calls both connected for 15 s.
	expectHealth(5*time.Second, "2|The link to this site is down: no gateway reports. Turbines keep their readings "+
		"meanwhile.|g1 is not reporting|unreachable")
	c.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p.waitForText(selector, `\?\|All values are stale.*\|g1 is unknown\|unknown`)
}

func TestDashboardShowsTheCostOfThePresentBoundOrANotice(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	device, random := c.AddDevice(apitest.Site, "a"), rand.New(rand.NewPCG(1, 1))
	writeNoise := func() {
		for range 200 {
			device.Write(apitest.Readings{"moment": 30_000 + 1000*random.NormFloat64()})
		}
	}
	p := openPage(startBrowser(t), t, serveDashboard(t, c))
	for _, bound := range []float64{50, 100, 25} {
		device.Restart([]schema.Channel{newSlowChannel("moment", "kNm", bound)})
		writeNoise()
		p.click(`#views [value="farm"]`)
		p.waitForText("#channels .bound", fmt.Sprint(bound))
		p.click(`#views [value="costs"]`)
		p.click(`#cost-measure[aria-disabled="false"]`)
		p.waitForText("#cost-notice, #cost-rows td:nth-child(2)", fmt.Sprintf("± %v kNm", bound))
	}
	device.Parameters[schema.High] = schema.Parameters{Level: 1, Reason: schema.ReasonOverload, Decision: 1}
	writeNoise()
	p.click(`#cost-measure[aria-disabled="false"]`)
	p.waitForText("#cost-notice, #cost-rows td:nth-child(2)", `These are not the costs of the present .*\|± 25 kNm`)
}

func TestDashboardFiltersByEveryStateThatHolds(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	c.AddDevice(apitest.Site, "calm", newSlowChannel("x", "", 1)).Write(apitest.Readings{"x": 1.0})
	device := c.AddDevice(apitest.Site, "busy", newSlowChannel("x", "", 1))
	device.Parameters[schema.High] = schema.Parameters{
		Level: schema.MaxLevel, Decimated: true, Reason: schema.ReasonOverload, Decision: 1,
	}
	device.Write(apitest.Readings{"x": 1.0})
	p := openPage(startBrowser(t), t, serveDashboard(t, c))
	p.waitForText("#states li:not(.zero)", `1 Fresh\|1 Widened\|1 Decimated`)
	for _, state := range []string{"widened", "decimated"} {
		p.replaceText("#device-search", state)
		p.replaceText("#channel-search", state)
		p.waitForText("#device-count, .tile, #channels .badge", `1 of 2 turbines\|busy\|Decimated, widened`)
	}
}

func TestDashboardSumsOnlyTheCurrentValuesOfAPower(t *testing.T) {
	t.Parallel()
	c, browser := newSingleNodeCluster(t), startBrowser(t)
	channels := []schema.Channel{newSlowChannel("wind_direction", "deg", 1), newSlowChannel("output", "kW", 10)}
	c.AddDevice(apitest.Site, "stopped", channels...).Write(apitest.Readings{"wind_direction": 240.0, "output": 500.0})
	c.Advance(day)
	for _, name := range []string{"a", "b"} {
		c.AddDevice(apitest.Site, name, channels...).Write(apitest.Readings{"wind_direction": 240.0, "output": 2000.0})
	}
	const card = "#power-channel, #power, #power-bound, #power-state"
	url := serveDashboard(t, c)
	openPage(browser, t, url+"&device=unknown").waitForText(card,
		`output\|(3\.9[89]|4\.0[0-2])\d\|± 0\.02\d MW\|Without 1 stale of 3 turbines · oldest .*`)
	openPage(browser, t, url+"&power=wind_direction").waitForText(card, `output\|—\|\|wind_direction is not a power`)
}

func TestDashboardShowsHeldAndDisputedSamples(t *testing.T) {
	t.Parallel()
	c, browser := newSingleNodeCluster(t), startBrowser(t)
	device := c.AddDevice(apitest.Site, "a", newSlowChannel("x", "V", 0))
	writeSample := func(quality schema.Quality, value schema.Value) {
		c.Advance(10 * time.Second)
		rows := schema.RowTable{Width: 1}
		qualities, values := rows.AppendRow(c.NowMs())
		qualities[0], values[0] = quality, value
		c.Commit(apitest.Site, twin.Input{Messages: []protocol.Message{device.EncodeFrame(schema.High, &rows)}})
	}
	for _, quality := range []schema.Quality{schema.Good, schema.Held, schema.Held} {
		writeSample(quality, schema.Value(math.Float64bits(7)))
	}
	url := serveDashboard(t, c) + "&range=600000"
	live, trend := openPage(browser, t, url), openPage(browser, t, url+"&view=trend&trend=a/x")
	live.waitForText("#legend-held, #channels .value, #channels .badge", `Held\|7\|Fresh, held`)
	trend.waitForText("#trend-held, #trend-legend output", `A dashed bar marks held samples\.\|.* 7 exact V \(held\)`)

	// The mark disputes the second held sample.
	writeSample(schema.DisputeMark, 15_000)
	live.waitForText("#channels .value, #channels .badge", `—\|Disputed`)
	trend.waitForText("#trend-legend output", `.* disputed`)
	var endings []string
	for _, line := range trend.exportTrend() {
		if fields := strings.Split(line, ","); fields[6] != "" {
			endings = append(endings, fields[4]+" "+strings.Join(fields[6:], ","))
		}
	}
	expect.Equal(t, "values and flags of the export", endings, []string{
		"value quality,gap,held,disputed_value", "7 good,,,", "7 good,,true,", " disputed,,true,7", " disputed,,,",
	})
}
