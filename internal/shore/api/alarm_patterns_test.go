package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAlarmOfAnUnregisteredDeviceIsListedByItsName(t *testing.T) {
	c := apitest.New(t)
	ctx, stub := c.Nodes[0].NewStub(apitest.ControlToken)
	expect.Must(stub.SetAlarmRules(ctx, &apiv1.SetAlarmRulesRequest{Rules: []*apiv1.AlarmRule{overspeedRule}}))
	register := protocol.Register{CodecVersion: codec.Version, InstallationID: 1, BootCount: 1, Epoch: 12345}
	c.Commit(site, twin.Input{Messages: []protocol.Message{{
		Segment: protocol.SegmentID{Device: "a", Incarnation: 1, Number: protocol.ControlSegment},
		Payload: register.Append(nil),
	}}})
	command := twin.Command{
		RequestID: "plan", IssuedMs: c.NowMs(), Operation: twin.ChangeAlarms,
		Alarm: alarm.Command{Action: alarm.SetPlannedDevices, Streams: []string{"b"}},
	}
	c.Commit(site, twin.Input{Commands: [][]byte{command.Append(nil)}})
	c.Advance(2 * time.Minute)
	response := expect.Must(stub.ListAlarms(ctx, &apiv1.ListAlarmsRequest{Streams: []string{site + "/b/*"}}))
	expect.Equal(t, "alarm count", len(response.Alarms), 1)
	_, err := stub.ListAlarms(ctx, &apiv1.ListAlarmsRequest{Streams: []string{site + "/c/*"}})
	apitest.ExpectError(t, err, connect.CodeNotFound, "no device")
}
