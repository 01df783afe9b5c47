package api_test

import (
	"testing"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestListAlarmsSelectsByKey(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	twins := c.NewClient(apitest.ControlToken)
	expect.Must(twins.SetAlarmRules(t.Context(), "", overspeedRule))
	for _, name := range []string{"a", "b"} {
		c.AddDevice(site, name).Write(apitest.Readings{"speed": 14.0})
	}
	response := expect.Must(twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{Keys: []*apiv1.AlarmKey{
		{Rule: "overspeed", Stream: "fenmark/a/speed"},
		{Rule: "other", Stream: "fenmark/b/speed"},
		{Rule: "overspeed", Stream: "fenmark/removed/speed"},
	}}))
	expect.Equal(t, "counts", []uint32{response.TotalCount, response.UnfilteredCount}, []uint32{1, 2})
	expect.Equal(t, "stream", response.Alarms[0].Stream, "fenmark/a/speed")
	_, err := twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{Keys: make([]*apiv1.AlarmKey, 1001)})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "keys has 1001 elements")
}
