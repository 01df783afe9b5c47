package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAlarmOfAnUnregisteredDeviceIsListedByItsName(t *testing.T) {
	c := apitest.New(t)
	ctx, stub := c.Nodes[0].NewStub(apitest.ControlToken)
	expect.Must(stub.SetAlarmRules(ctx, &apiv1.SetAlarmRulesRequest{Rules: []*apiv1.AlarmRule{overspeedRule}}))
	c.CommitConfig(site, twin.SiteConfig{Devices: apitest.ListPlannedDevices("b")})
	c.Advance(2 * time.Minute)
	response := expect.Must(stub.ListAlarms(ctx, &apiv1.ListAlarmsRequest{Streams: []string{site + "/b/*"}}))
	expect.Equal(t, "alarm count", len(response.Alarms), 1)
	_, err := stub.ListAlarms(ctx, &apiv1.ListAlarmsRequest{Streams: []string{site + "/c/*"}})
	apitest.ExpectError(t, err, connect.CodeNotFound, "no device")
}
