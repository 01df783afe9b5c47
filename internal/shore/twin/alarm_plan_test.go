package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReaddedDeviceKeepsItsReadingsUntilRulesCoverIt(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.commitConfig(SiteConfig{Revision: 2, RemovedDevices: []string{"a"}})
	o.advance(5000)
	expect.Equal(t, "status while removed", o.restart(slices.Clone).Status, protocol.Refused)
	o.commitConfig(SiteConfig{Revision: 3})
	expect.Equal(t, "status after the return", o.register(o.device).Status, protocol.Accepted)
	o.backfillExcursions(writer, o.nowMs, []int64{3})
	o.expectEvents("raised 3000", "cleared 4000")
}

func TestExcessGuardsOfOneStreamDoNotBlockARuleOnAnother(t *testing.T) {
	f := newChatterDevices(t, 1, 2)
	plan := SiteConfig{Revision: 1}
	for index := range 9 {
		plan.Rules = append(plan.Rules,
			alarmrule.Rule{Name: fmt.Sprint("r", index), Condition: fmt.Sprint("c0 > ", index)})
	}
	f.commitConfig(plan)
	f.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "other", Condition: "c1 > 1"}},
	})
	expect.Equal(t, "rules", len(f.site.GetAlarms().ListRules()), 10)
}

func TestGuardsOfJobsLeaveRoomForAPlannedRule(t *testing.T) {
	o := newOrderFixture(t, 0)
	for threshold := range 7 {
		command := Command{
			RequestID: fmt.Sprint("guard", threshold), IssuedMs: o.nowMs, Operation: SetGuard,
			Streams: []Stream{{"a", "speed"}}, Threshold: float64(threshold),
		}
		o.applyInput(Input{Commands: [][]byte{command.Append(nil)}})
	}
	o.commitConfig(SiteConfig{
		Revision: 1,
		Rules:    []alarmrule.Rule{{Name: "trip", Condition: "speed > 30", Deadband: 1}},
	})
	expect.Equal(t, "guards", o.register(o.device).Controls[0].Guards, []float64{0, 1, 2, 3, 4, 5, 6, 20, 29, 30})
}

func TestFirstPlanAfterARestoreCoversTheRefill(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{Action: alarm.RemoveRules, RuleNames: []string{"overspeed"}})
	o.nowMs += 5000
	o.applyInput(Input{Epoch: firstEpoch + 1, IsRollback: true})
	o.commitConfig(SiteConfig{Revision: 2, Rules: []alarmrule.Rule{overspeedRule}})
	o.register(o.device)
	o.backfillExcursions(o.device, o.nowMs, []int64{3})
	o.expectEvents("raised 3000", "cleared 4000")
}

func TestDeviceOfAnEarlierEpochMakesAnEmptySiteSkipSequences(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.device.register.Epoch = firstEpoch + 1
	for range 2 {
		o.register(o.device)
		expect.Equal(t, "sequence", o.site.GetAlarms().Sequence, (startMs+1100)*1000+1)
		o.nowMs += tickMs
	}
}

func TestReaddedDeviceRepeatsNoAlarmInItsRefill(t *testing.T) {
	o := newOrderFixture(t, 0)
	for _, number := range []float64{10, 25, 25, 10} {
		o.runNumber(number, time.Second, o.live)
	}
	o.sendCheckpoint()
	o.commitConfig(SiteConfig{Revision: 2, RemovedDevices: []string{"a"}})
	o.advance(5000)
	o.commitConfig(SiteConfig{Revision: 3})
	o.backfillExcursions(o.device, o.nowMs, []int64{3, 7})
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{2100, 7000})
}

func TestGuardIsPendingWhileAnEarlierValueStraddlesIt(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(20.001, time.Second, o.live)
	o.live.parameters.Overrides = []schema.Override{{Guards: []float64{20}}}
	o.save(o.live.encodeTimes())
	expect.Equal(t, "applied without a new sample", o.site.ListGuards()[0].Applied, false)
	o.runNumber(20.001, time.Second, o.live)
	expect.Equal(t, "applied", o.site.ListGuards()[0].Applied, true)
}

func TestCommissionedDeviceHasItsAlarmAfterARestoreOrAnEmptyStart(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f := newFixture(t, Options{})
		config := SiteConfig{Revision: 1, Rules: []alarmrule.Rule{overspeedRule}}
		if isRestored {
			f.commitConfig(config)
			f.applyInput(Input{Epoch: firstEpoch + 1, IsRollback: true})
		}
		config.Devices = []PlannedDevice{{Name: "a", IsCommissioned: true}, {Name: "b"}}
		f.commitConfig(config)
		f.advance(67_000)
		for range 2 {
			var devices []string
			for _, a := range f.listAllAlarms() {
				if a.IsActive && a.Rule == alarmrule.DeviceName {
					devices = append(devices, a.Device)
				}
			}
			expect.Equal(t, "devices with an active alarm", devices, []string{"a"})
			// Another revision gives the device no more time.
			config.Revision++
			f.commitConfig(config)
			f.restoreSnapshot(f.takeSnapshot())
			f.advance(1000)
		}
	}
}

func TestOperatorsRuleReturnsWhenThePlanDropsItsName(t *testing.T) {
	o := newOrderFixture(t, 0)
	original := o.site.GetAlarms().ListRules()
	for revision, condition := range []string{"speed > 20", "speed > 30"} {
		o.commitConfig(SiteConfig{
			Revision: uint64(1 + revision), Rules: []alarmrule.Rule{{Name: "overspeed", Condition: condition}},
		})
	}
	o.commitConfig(SiteConfig{Revision: 3})
	expect.Equal(t, "rules", o.site.GetAlarms().ListRules(), original)
	o.nowMs += tickMs
	o.runNumber(25, time.Second, o.live)
	o.expectEvents("raised 1200")
}
