package twin

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runOneWay sends number as a device without a downlink does: twice a second, each time after a gap.
func (o *orderFixture) runOneWay(number float64, duration time.Duration) {
	for range duration / (500 * time.Millisecond) {
		o.nowMs += 500
		o.reconnect()
		o.live.parameters.Skip = schema.SkipInterruption
		o.save(o.live.encodeNumber(o.nowMs, number))
	}
}

func TestDelayThatGapsKeepRestartingLeavesTheAlarmUndetermined(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{
		{Name: "overspeed", Condition: "speed > 20", OnDelay: 3 * time.Second, OffDelay: 2 * time.Second},
	}})
	expectState := func(isActive bool, cause alarm.Cause) {
		t.Helper()
		shown := o.getAlarm("a", "overspeed")
		expect.Equal(t, "activity and cause", []any{shown.IsActive, shown.Cause}, []any{isActive, cause})
	}
	for _, number := range []float64{25, 10, 25} {
		o.runOneWay(number, 3*time.Second)
		expectState(false, alarm.CauseNone)
	}
	o.runOneWay(25, time.Second)
	expectState(false, alarm.CauseInterrupted)
	o.nowMs += tickMs
	o.reconnect()
	o.runNumber(25, 4*time.Second, o.live)
	expectState(true, alarm.CauseNone)
	o.runOneWay(10, 3*time.Second)
	expectState(true, alarm.CauseInterrupted)
}

// runDevices sends a cold reading a second from the devices at indexes.
func (f *chatterFixture) runDevices(seconds int, indexes ...int) {
	for range seconds {
		f.nowMs += 1000
		for _, index := range indexes {
			f.save(f.segments[index].encodeNumber(f.nowMs, cold))
		}
		f.apply()
	}
}

// listBuiltInEvents describes the events of the link and device alarms.
func (f *fixture) listBuiltInEvents() (lines []string) {
	for _, event := range f.readAlarmJournal() {
		if rule := event.Alarm.Rule; rule == alarmrule.LinkName || rule == alarmrule.DeviceName {
			lines = append(lines, fmt.Sprint(event.Kind, " ", rule, event.Alarm.Device))
		}
	}
	return lines
}

func TestSecondFailureOfADeviceIsReportedUnderAStandingLinkAlarm(t *testing.T) {
	f := newChatterFixture(t, 3, 1)
	f.runDevices(2, 0, 1, 2)
	f.runDevices(40, 2)
	f.runDevices(10)
	f.runDevices(10, 2)
	f.restoreSnapshot(f.takeSnapshot())
	expected := []string{"raised link", "raised deviced2", "cleared deviced2"}
	f.runDevices(15)
	expect.Equal(t, "events within 30 s", f.listBuiltInEvents(), expected)
	f.runDevices(10)
	expect.Equal(t, "events", f.listBuiltInEvents(), append(expected, "raised deviced2"))
}

func TestNoChangeOfRulesClearsABuiltInAlarm(t *testing.T) {
	f := newChatterDevices(t, 5, 1)
	f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
	config, expected := SiteConfig{}, []string{"raised deviced0", "raised link"}
	commitRules := func(rules ...alarmrule.Rule) {
		config.Revision, config.Rules = config.Revision+1, rules
		f.commitConfig(config)
		f.restoreSnapshot(f.takeSnapshot())
	}
	commitRules(alarmrule.Rule{Name: "x", Condition: "*/d0/c0 > 90"},
		alarmrule.Rule{Name: "y", Condition: "*/d1/c0 > 90"})
	f.runDevices(2, 0, 1, 2, 3, 4)
	f.runDevices(10, 1, 2, 3, 4)
	f.runDevices(10)
	commitRules(alarmrule.Rule{Name: "x", Condition: "c0 > 90"})
	f.runDevices(10)
	expect.Equal(t, "events after the rule covers more devices", f.listBuiltInEvents(), expected)
	config.WatchedChannels = []alarmrule.WatchedChannels{
		{Devices: []string{"d0", "d1", "d2", "d3", "d4"}, Channels: []string{"z"}},
	}
	commitRules(alarmrule.Rule{Name: "z", Condition: "z != 0", ChannelExpression: "c0 > 1 and c0 < 5"})
	f.runDevices(10)
	expect.Equal(t, "events after it is an expression", f.listBuiltInEvents(), expected)
	commitRules()
	f.runDevices(1)
	expect.Equal(t, "events without rules", f.listBuiltInEvents(), append(expected, "removed deviced0", "removed link"))
}

func TestAlarmEpisodesActivateAlikeOnAReplicaThatRestartsFromSnapshots(t *testing.T) {
	for seed := range uint64(6) {
		f, random := newChatterDevices(t, 5, 2), rand.New(rand.NewPCG(seed, 1))
		for step := range 50 {
			if f.runRandomAlarmStep(random); step == 20 {
				f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
			}
		}
		restored := newFixture(t, Options{})
		for index, input := range f.log {
			if expect.Must(restored.site.Apply(input)); index%16 == 0 {
				restored.restoreSnapshot(restored.takeSnapshot())
			}
		}
		expect.Equal(t, "journal", restored.readAlarmJournal(), f.readAlarmJournal())
		expect.Equal(t, "state", restored.site.captureAlarms(), f.site.captureAlarms())
	}
}

func TestRemovalOfTheLastRuleKeepsTheSilencingOfTheLinkAlarm(t *testing.T) {
	for _, silencing := range []alarm.Command{{Action: alarm.Shelve, Duration: time.Hour}, {Action: alarm.Suppress}} {
		f := newChatterFixture(t, 5, 1)
		f.runDevices(2, 0, 1, 2, 3, 4)
		f.runDevices(20)
		silencing.Streams, silencing.RuleNames = []string{"site/*/*"}, []string{alarmrule.LinkName}
		f.executeAlarmCommand(silencing)
		f.executeAlarmCommand(alarm.Command{Action: alarm.RemoveRules, RuleNames: []string{"hot"}})
		f.restoreSnapshot(f.takeSnapshot())
		f.executeAlarmCommand(hotRule)
		f.runDevices(20)
		link := f.getAlarm("", alarmrule.LinkName)
		expect.Equal(t, "active and silenced", []bool{link.IsActive, link.IsSilenced()}, []bool{true, true})
	}
}

func TestLostQuorumRaisesTheLinkAlarmOnlyIfDevicesStayAway(t *testing.T) {
	for name, item := range map[string]struct {
		run      func(f *chatterFixture)
		expected []string
	}{
		"devices return": {func(f *chatterFixture) {
			f.runDevices(20)
			f.runDevices(60, 0, 1, 2)
		}, nil},
		"one stays away": {func(f *chatterFixture) { f.runDevices(40, 0, 1) }, []string{"raised deviced2"}},
		"all stay away":  {func(f *chatterFixture) { f.runDevices(31) }, []string{"raised link"}},
		"one stays away, and the others are late": {func(f *chatterFixture) {
			f.runDevices(20)
			f.runDevices(11, 0, 1)
		}, []string{"raised deviced2"}},
		"the link fails after their return": {func(f *chatterFixture) {
			f.runDevices(2, 0, 1, 2)
			f.runDevices(6)
		}, []string{"raised link"}},
		"further outages give no more time": {func(f *chatterFixture) {
			f.runDevices(5)
			f.nowMs += 60_000
			f.apply()
		}, []string{"raised link"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newChatterFixture(t, 3, 1)
			f.runDevices(2, 0, 1, 2)
			f.nowMs += 45_000
			f.apply()
			f.restoreSnapshot(f.takeSnapshot())
			item.run(f)
			expect.Equal(t, "events", f.listBuiltInEvents(), item.expected)
		})
	}
}
