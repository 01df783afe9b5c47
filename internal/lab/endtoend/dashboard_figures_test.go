//go:build browser

package endtoend_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
)

func TestDashboardCountsEachPendingRowOnce(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	c.AddDevice(apitest.Site, "a")
	c.AddDevice(apitest.Site, "b")
	p := openPage(startBrowser(t), t, serveDashboard(t, c))
	// expectCards repeats the report, which would otherwise age while the page reads it.
	expectCards := func(gateway string, deviceCount, pendingCount uint64, prefix string) {
		t.Helper()
		waitUntil(t, func() error {
			c.Commit(apitest.Site, twin.Input{Gateways: []protocol.GatewayStatus{{
				Name: gateway, DeviceCount: deviceCount, BackfillPending: pendingCount, SendKbps: 51, CapacityKbps: 98,
			}}})
			texts, err := p.readTexts("#link-rate, #link-capacity, #backfill, #backfill-state")
			if text := strings.Join(texts, "|"); err == nil && !strings.HasPrefix(text, "51|of 98 kbps|"+prefix) {
				return fmt.Errorf("the cards show %q, expected one gateway's rates and %q", text, prefix)
			}
			return err
		})
	}
	expectCards("g1", 2, 200_000, "200,000|Waiting to be sent")
	c.Advance(5 * time.Second)
	expectCards("g2", 0, 0, "200,000|Stale · ")
	expectCards("g1", 2, 200_000, "200,000|Waiting to be sent")
	expectCards("g2", 2, 150_000, "150,000|Down 25% since ")
	c.Advance(time.Minute)
	expectCards("g2", 1, 0, "0|Unknown for 1 turbine")
	expectCards("g2", 2, 0, "0|Complete")
}

func TestDashboardShowsEveryWideningInForceForItsFilter(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	// widenLane returns the time that the page shows for it.
	widenLane := func(device *apitest.Device, priority schema.Priority, channel string) string {
		c.Advance(2 * time.Second)
		device.Parameters[priority] = schema.Parameters{Level: 1, Reason: schema.ReasonOverload, Decision: 1}
		return time.UnixMilli(device.Write(apitest.Readings{channel: 1.0})).UTC().Format("01-02 15:04:05")
	}
	north, south := c.AddDevice(apitest.Site, "north"), c.AddDevice(apitest.Site, "south")
	northLow, southHigh := widenLane(north, schema.Low, "temperature"), widenLane(south, schema.High, "speed")
	southLow := widenLane(south, schema.Low, "temperature")
	busy := c.AddDevice(apitest.Site, "busy")
	for decision := range uint16(400) {
		busy.Parameters[schema.High] = schema.Parameters{Level: uint8(1 - decision%2), Decision: 2 + decision}
		busy.Write(apitest.Readings{"speed": 1.0})
	}
	describeRow := func(time, lane, extent string) string {
		return fmt.Sprintf("%s Set %s bounds to ×2 overload %sin force", time, lane, extent)
	}

	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=health")
	p.waitForText("#conditions li:last-child", `2 turbines widened since `+northLow+": overload")
	p.waitForText("#log-state", "All turbines: the newest, and all that are in force")
	p.waitForText("#announcements details:nth-last-child(-n+2)",
		describeRow(southHigh, "high", "1 turbine ")+`\|`+describeRow(northLow, "low", "2 turbines "))
	p.dispatchClick("#announcements details:last-child summary", "")
	p.waitForText("#announcements [open] div", "north south On north: temperature ± 0.1 → ± 0.2")
	p.replaceText("#device-search", "north")
	p.waitForText("#announcements details", describeRow(northLow, "low", "1 turbine ")+" north On north: .*")
	p.replaceText("#device-search", "south")
	p.waitForText("#announcements details",
		describeRow(southLow, "low", "1 turbine ")+`\|`+describeRow(southHigh, "high", "1 turbine "))
	p.click("#log-older")
	p.waitForText("#log-state, #announcements .badge",
		`1 turbine: by the time they took effect\|Widened low bounds to ×2\|Widened high bounds to ×2`)
}
