package api_test

import (
	"strings"
	"testing"
	"time"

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

func TestListAlarmsSelectsByWordPatternsAndFlags(t *testing.T) {
	t.Parallel()
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}})
	twins := c.NewClient(apitest.ControlToken)
	expect.Must(twins.SetAlarmRules(t.Context(), "", overspeedRule))
	for _, name := range []string{"wtg1", "wtg2", "mast"} {
		c.AddDevice(site, name).Write(apitest.Readings{"speed": 14.0})
	}
	expectCount := func(request *apiv1.ListAlarmsRequest, expected uint32) {
		t.Helper()
		request.Words = []string{"overspeed"}
		expect.Equal(t, request.String(), expect.Must(twins.ListAlarms(t.Context(), request)).TotalCount, expected)
	}
	expectCount(&apiv1.ListAlarmsRequest{WordPatterns: []string{"W*2"}}, 1)
	expectCount(&apiv1.ListAlarmsRequest{WordPatterns: []string{"wtg1,mast,", "over*d"}}, 2)
	expectCount(&apiv1.ListAlarmsRequest{Late: new(true)}, 0)
	expectCount(&apiv1.ListAlarmsRequest{Late: new(false)}, 3)
	c.RunIdle(10 * time.Second)
	expectCount(&apiv1.ListAlarmsRequest{Stale: new(true)}, 3)
	expectCount(&apiv1.ListAlarmsRequest{Stale: new(false)}, 0)
	_, err := twins.ListAlarms(t.Context(), &apiv1.ListAlarmsRequest{WordPatterns: []string{strings.Repeat("a,", 100)}})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "limit of 100 alternatives")
}
