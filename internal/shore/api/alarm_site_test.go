package api_test

import (
	"net/http"
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSiteHeaderLeavesOutTheAlarmPatternsAndRulesOfOtherSites(t *testing.T) {
	// The second node forwards.
	for nodeIndex := range 2 {
		c := apitest.NewFleet(t, 2, map[string][]int{"north": {0}, "south": {0}})
		c.AddDevice("north", "a")
		c.AddDevice("north", "b")
		ctx, stub := c.Nodes[nodeIndex].NewStub(apitest.ControlToken)
		ctx = failover.WithHeader(ctx,
			http.Header{"Authorization": {"Bearer " + apitest.ControlToken}, "Twinsync-Site": {"north"}})
		set := expect.Must(stub.SetAlarmRules(ctx, &apiv1.SetAlarmRulesRequest{Rules: []*apiv1.AlarmRule{
			{Name: "fast", Condition: "north/*/speed > 13"}, {Name: "slow", Condition: "south/*/speed < 1"},
		}}))
		expect.Equal(t, "streams with a new rule", set.StreamCount, 2)
		updated := expect.Must(stub.UpdateAlarms(ctx, &apiv1.UpdateAlarmsRequest{
			Action: apiv1.AlarmAction_ALARM_ACTION_SUPPRESS, Streams: []string{"north/a/speed", "south/*/*"},
		}))
		expect.Equal(t, "suppressed alarms", updated.AlarmCount, 1)
	}
}
