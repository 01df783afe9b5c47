package twin

import (
	"fmt"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReaddedDeviceKeepsItsReadingsUntilRulesCoverIt(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.applyInput(Input{Removals: [][]byte{(&Removal{Generation: 2, Devices: []string{"a"}}).Append(nil)}})
	o.advance(5000)
	expect.Equal(t, "status while removed", o.restart(slices.Clone).Status, protocol.Refused)
	o.applyInput(Input{Removals: [][]byte{(&Removal{Generation: 3}).Append(nil)}})
	expect.Equal(t, "status after the return", o.register(o.device).Status, protocol.Accepted)
	o.backfillExcursions(writer, o.nowMs, []int64{3})
	o.expectEvents("raised 3000", "cleared 4000")
}

func TestExcessGuardsOfOneStreamDoNotBlockARuleOnAnother(t *testing.T) {
	f := newChatterDevices(t, 1, 2)
	plan := alarm.Command{Action: alarm.SetPlan, Generation: 1}
	for index := range 9 {
		plan.Rules = append(plan.Rules,
			alarmrule.Rule{Name: fmt.Sprint("r", index), Condition: fmt.Sprint("c0 > ", index)})
	}
	f.executeAlarmCommand(plan)
	f.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "other", Condition: "c1 > 1"}},
	})
	expect.Equal(t, "rules", len(f.site.GetAlarms().ListRules()), 10)
}
