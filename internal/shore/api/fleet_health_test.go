package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var healthChannel = schema.Channel{Name: "speed", Bound: 0.5, MaxBound: 2}

func TestFleetHealthJoinsThePlanTheFramesAndTheGatewayReports(t *testing.T) {
	c := apitest.New(t)
	c.CommitConfig(site, twin.SiteConfig{Gateways: []string{"g1", "g2"}, Devices: apitest.ListPlannedDevices("a", "b")})
	reader := c.NewClient(apitest.ReadToken, c.Nodes[0].URL)
	report := func(gateway string, changes ...protocol.HealthChange) {
		c.Commit(site, twin.Input{Gateways: []protocol.GatewayStatus{{Name: gateway, HealthChanges: changes}}})
	}
	expectHealth := func(step, expected string) {
		t.Helper()
		health := expect.Must(reader.GetFleetHealth(t.Context(), site))
		var parts []string
		for _, device := range health.Devices {
			parts = append(parts, fmt.Sprint(device.Device, device.Problems))
		}
		for _, gateway := range health.Gateways {
			parts = append(parts, fmt.Sprint(gateway.Gateway, "=", gateway.Reporting))
		}
		expect.Equal(t, step, strings.Join(parts, " "), expected)
	}
	c.AddDevice(site, "a", healthChannel).Write(readings{"speed": 1.0})
	expectHealth("frames alone", "a[] b[never connected] g1=false g2=false")

	const faults = "source error: refused no data on speed clock skew of -30s spool 60% full " +
		"timestamps take most of its bits: a time_resolution of 50ms would save 58%"
	c.Advance(20 * time.Second)
	report("g1", protocol.HealthChange{
		Device: "a", Fields: protocol.AllHealthFields | protocol.FieldConnection,
		Health: protocol.Health{
			Version: "v1", SourceError: "refused", ClockSkewS: -30, SpoolFillPercent: 60,
			AdvisedResolutionMs: 50, ResolutionSavingPercent: 58,
		},
	})
	c.Nodes[0].RestoreSnapshot(site)
	expectHealth("faults after a snapshot", "a["+faults+"] b[never connected] g1=true g2=false")

	report("g2", protocol.HealthChange{Device: "a", Fields: protocol.FieldConnection})
	report("g1", protocol.HealthChange{Device: "a"})
	expectHealth("the former gateway reports last", "a[no data on speed] b[never connected] g1=true g2=true")
	report("g2", protocol.HealthChange{})
	expectHealth("the gateway restarts", "a[disconnected] b[never connected] g1=true g2=true")
}

func TestAggregateCountsWidenedMembersAndOverviewHasTheOldestAge(t *testing.T) {
	c := apitest.New(t)
	other := healthChannel
	other.Name = "power"
	device := c.AddDevice(site, "a", healthChannel, other)
	device.Write(readings{"speed": 1.0, "power": 1.0})
	c.Advance(time.Hour)
	device.SetParameters(schema.High, schema.Parameters{Level: 1})
	device.Write(readings{"speed": 2.0})
	aggregate := postJSON(t, c.Nodes[0], apitest.ReadToken, "GetAggregate", `{"streams": ["fenmark/a/*"]}`)
	expect.Equal(t, "widened members", fmt.Sprint(aggregate["widenedCount"]), "1")
	overview := expect.Must(c.NewClient(apitest.ReadToken).GetOverview(t.Context(), site))[0]
	expect.Equal(t, "oldest age", overview.MaxAge.AsDuration().Truncate(time.Hour), time.Hour)
}
