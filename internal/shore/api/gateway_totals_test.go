package api_test

import (
	"fmt"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestGatewayTotalsCountEachDeviceOnce(t *testing.T) {
	c := apitest.New(t)
	// These four are registered, but were offline long before any report.
	for index := range 4 {
		c.AddDevice(site, fmt.Sprint("offline", index))
	}
	c.Advance(time.Hour)
	for index := range 4 {
		c.AddDevice(site, fmt.Sprint("online", index))
	}
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	// Each device has 100 pending rows and a share of 25 kbps.
	for _, step := range []struct {
		name, gateway string
		delay         time.Duration
		deviceCount   uint64
		expected      string
		minAge        time.Duration
	}{
		{"only a standby", "g2", 0, 0, "0 devices, 0 rows, 0 kbps, superseded []", 0},
		{"an active gateway", "g1", 0, 4, "4 devices, 400 rows, 100 kbps, superseded []", 0},
		{"a late report", "g2", 5 * time.Second, 0, "4 devices, 400 rows, 100 kbps, superseded []", 5 * time.Second},
		{"a takeover starts", "g2", 0, 1, "4 devices, 400 rows, 100 kbps, superseded [g2]", 5 * time.Second},
		{"it ends", "g2", 0, 4, "4 devices, 400 rows, 100 kbps, superseded [g1]", 0},
		{"a paused gateway resumes", "g1", time.Second, 4, "4 devices, 400 rows, 100 kbps, superseded [g2]", 0},
		{"it notices the move", "g1", 0, 2, "4 devices, 400 rows, 100 kbps, superseded [g1]", time.Second},
		{"both have devices", "g2", 0, 2, "4 devices, 400 rows, 100 kbps, superseded []", 0},
		{"one is silent", "g2", time.Minute, 2, "4 devices, 400 rows, 50 kbps, superseded []", time.Minute},
		{"not all of its devices move", "g2", 0, 3, "3 devices, 300 rows, 75 kbps, superseded [g1]", 0},
	} {
		c.Advance(step.delay)
		c.Commit(site, twin.Input{Gateways: []protocol.GatewayStatus{{
			Name: step.gateway, DeviceCount: step.deviceCount, BackfillPending: 100 * step.deviceCount,
			CapacityKbps: 25 * step.deviceCount,
		}}})
		status := expect.Must(stub.GetStatus(ctx, &apiv1.GetStatusRequest{})).Sites[0]
		var superseded []string
		for _, gateway := range status.Gateways {
			if gateway.Superseded {
				superseded = append(superseded, gateway.Name)
			}
		}
		totals := status.GatewayTotals
		expect.Equal(t, step.name, fmt.Sprintf("%d devices, %d rows, %d kbps, superseded %v", totals.GetDeviceCount(),
			totals.GetBackfillPending(), totals.GetCapacityKbps(), superseded), step.expected)
		if age := totals.GetAge().AsDuration(); age < step.minAge {
			t.Errorf("%s: the age is %v, expected at least %v", step.name, age, step.minAge)
		}
	}
}

func TestGatewayTotalsForecastTheLastCompletionAndTheFirstLoss(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "first")
	c.AddDevice(site, "second")
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	type forecast = protocol.HistoryForecast
	for _, test := range []struct {
		secondPending           uint64
		first, second, expected forecast
	}{
		{1, forecast{CompletionS: 9, LossS: 5}, forecast{CompletionS: 7, LossS: 3}, forecast{CompletionS: 9, LossS: 3}},
		{1, forecast{CompletionS: 9}, forecast{LossS: 30}, forecast{LossS: 30}},
		{0, forecast{CompletionS: 9}, forecast{}, forecast{CompletionS: 9}},
	} {
		c.Commit(site, twin.Input{Gateways: []protocol.GatewayStatus{
			{Name: "g1", DeviceCount: 1, BackfillPending: 1, Forecast: test.first},
			{Name: "g2", DeviceCount: 1, BackfillPending: test.secondPending, Forecast: test.second},
		}})
		actual := expect.Must(stub.GetStatus(ctx, &apiv1.GetStatusRequest{})).Sites[0].GatewayTotals.Forecast
		expect.Equal(t, fmt.Sprintf("%+v", test), forecast{
			CompletionS: uint32(actual.CompleteIn.GetSeconds()), LossS: uint32(actual.LossIn.GetSeconds()),
		}, test.expected)
	}
}
