package twin

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var oilChannel = schema.Channel{Name: "oil", Bound: 0.1, MaxBound: 0.1, Priority: schema.Low}

func newExpressionChannel(expression string) schema.Channel {
	return schema.Channel{Name: "hot", Expression: expression}
}

// newExpressionConfig is what `apply` makes of a rule that devices "a" and "b" compute, and "c" does not.
func newExpressionConfig(revision uint64, expression string) SiteConfig {
	return SiteConfig{
		Revision:        revision,
		Rules:           []alarmrule.Rule{{Name: "hot", Condition: "hot != 0", ChannelExpression: expression}},
		WatchedChannels: []alarmrule.WatchedChannels{{Devices: []string{"a", "b"}, Channels: []string{"hot"}}},
	}
}

// expectAlarms checks the alarms of rules that are not normal, before and after a snapshot.
func (f *fixture) expectAlarms(t *testing.T, expected ...string) {
	t.Helper()
	for range 2 {
		var states []string
		for a := range f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), false) {
			if a.Channel != "" {
				states = append(states, fmt.Sprintf("%s/%s %v %v", a.Device, a.Channel, a.GetState(), a.Cause))
			}
		}
		expect.Equal(t, "alarms", states, expected)
		f.restoreSnapshot(f.takeSnapshot())
	}
}

func TestNewExpressionRuleIsUndeterminedUntilTheDeviceComputesIt(t *testing.T) {
	f := newFixture(t, Options{})
	first, second := f.addDevice("a", oilChannel), f.addDevice("b", oilChannel)
	f.addDevice("c", oilChannel)
	f.commitConfig(newExpressionConfig(1, "oil > 1"))
	f.expectAlarms(t, "a/hot undetermined other_revision", "b/hot undetermined other_revision")
	f.executeAlarmCommand(alarm.Command{Action: alarm.Shelve, Streams: []string{"*/b/hot"}, Duration: time.Minute})
	for _, device := range []*testDevice{first, second} {
		device = device.restart(t, []schema.Channel{oilChannel, newExpressionChannel("oil > 1")})
		f.register(device)
		f.nowMs += tickMs
		f.save(device.startSegment(schema.High, false).encodeNumber(f.nowMs, 1))
	}
	f.expectAlarms(t, "a/hot unacknowledged ", "b/hot shelved ")
}

func TestUndoOfAnExpressionRuleRemovesItsUndeterminedAlarms(t *testing.T) {
	f := newFixture(t, Options{})
	f.commitConfig(newExpressionConfig(1, "oil > 1"))
	f.addDevice("a", oilChannel)
	f.advance(100_000)
	f.expectAlarms(t, "a/hot undetermined other_revision")
	f.commitConfig(SiteConfig{Revision: 2})
	f.expectAlarms(t)
}

func TestChangedExpressionRuleIgnoresTheFormerExpression(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a", oilChannel, newExpressionChannel("oil > 1"))
	f.commitConfig(newExpressionConfig(1, "oil > 1"))
	segment := device.startSegment(schema.High, false)
	saveResult := func(number float64) {
		f.nowMs += tickMs
		f.save(segment.encodeNumber(f.nowMs, number))
	}
	saveResult(0)
	f.expectAlarms(t)
	f.commitConfig(newExpressionConfig(2, "oil > 2"))
	f.expectAlarms(t, "a/hot undetermined other_revision")
	saveResult(1)
	saveResult(0)
	f.expectAlarms(t, "a/hot undetermined other_revision")
	device = device.restart(t, []schema.Channel{oilChannel, newExpressionChannel("oil > 2")})
	f.register(device)
	segment = device.startSegment(schema.High, false)
	saveResult(0)
	f.expectAlarms(t)
	saveResult(1)
	f.expectAlarms(t, "a/hot unacknowledged ")
}

func TestWildcardSkipsTheChannelOfAnExpressionRule(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a", oilChannel, newExpressionChannel("oil > 1")).startSegment(schema.High, false)
	config, wildcard := newExpressionConfig(1, "oil > 1"), alarmrule.Rule{Name: "low", Condition: "* < 1"}
	config.Rules = append(config.Rules, wildcard)
	f.commitConfig(config)
	saveResult := func() {
		f.nowMs += tickMs
		f.save(segment.encodeNumber(f.nowMs, 0))
	}
	saveResult()
	f.expectAlarms(t, "a/hot unacknowledged ")
	f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
	saveResult()
	f.expectAlarms(t)
	// The device computes the channel until it runs the revision without the rule.
	f.commitConfig(SiteConfig{Revision: 2, Rules: []alarmrule.Rule{wildcard}})
	saveResult()
	f.expectAlarms(t)
}

func TestWildcardSelectsAListedChannelThatWasAnExpressionRule(t *testing.T) {
	// The expression moves to the channel list in one revision, or in two.
	for _, hasRevisionWithoutChannel := range []bool{false, true} {
		f := newFixture(t, Options{})
		f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
		segment := f.addDevice("a", oilChannel, newExpressionChannel("oil > 1")).startSegment(schema.High, false)
		config, wildcards := newExpressionConfig(1, "oil > 1"), []alarmrule.Rule{{Name: "any", Condition: "h* != 0"}}
		config.Rules = append(config.Rules, wildcards...)
		if f.commitConfig(config); hasRevisionWithoutChannel {
			f.commitConfig(SiteConfig{Revision: 2, Rules: wildcards})
		}
		f.commitConfig(SiteConfig{Revision: 3, Rules: wildcards, WatchedChannels: config.WatchedChannels})
		f.nowMs += tickMs
		f.save(segment.encodeNumber(f.nowMs, 1))
		f.expectAlarms(t, "a/hot unacknowledged ")
	}
}

func TestDeployedWildcardThatMatchesOnlyExpressionRulesKeepsItsAlarm(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a", oilChannel, newExpressionChannel("oil > 1")).startSegment(schema.High, false)
	config := newExpressionConfig(1, "oil > 1")
	config.Rules = append(config.Rules, alarmrule.Rule{Name: "cold", Condition: "h* < 1"})
	f.commitConfig(config)
	countAlarms := func() (alarmCount int) {
		f.nowMs += tickMs
		f.save(segment.encodeNumber(f.nowMs, 0))
		for a := range f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), false) {
			if a.Channel == "hot" {
				alarmCount++
			}
		}
		return alarmCount
	}
	expect.Equal(t, "the number of alarms before the upgrade", countAlarms(), 1)
	f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
	expect.Equal(t, "the number of alarms after the upgrade", countAlarms(), 1)
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "the number of alarms after a restart", countAlarms(), 1)
	config.Revision++
	config.Rules[len(config.Rules)-1].Condition = "h* < 2"
	f.commitConfig(config)
	expect.Equal(t, "the number of alarms after an edit of the threshold", countAlarms(), 1)
}

func TestDeployedWildcardSelectsExpressionRulesOfLaterDevicesUntilItHasAnotherStream(t *testing.T) {
	config := newExpressionConfig(1, "oil > 1")
	config.Rules = append(config.Rules, alarmrule.Rule{Name: "cold", Condition: "h* < 1"})
	for _, startsEmpty := range []bool{false, true} {
		f := newFixture(t, Options{})
		if !startsEmpty {
			f.commitConfig(config)
		}
		f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
		f.commitConfig(config)
		listStreams := func() (streams []string) {
			f.restoreSnapshot(f.takeSnapshot())
			for a := range f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), true) {
				if a.Rule == "cold" {
					streams = append(streams, a.Device+"/"+a.Channel)
				}
			}
			return streams
		}
		f.addDevice("a", oilChannel, newExpressionChannel("oil > 1"))
		expect.Equal(t, "streams", listStreams(), []string{"a/hot"})
		f.addDevice("b", oilChannel, schema.Channel{Name: "humidity"}, newExpressionChannel("oil > 1"))
		expect.Equal(t, "streams beside an ordinary channel", listStreams(), []string{"b/humidity"})
	}
}

func TestWildcardWithAnotherPlannedStreamSkipsExpressionRulesOnANewSite(t *testing.T) {
	config := newExpressionConfig(1, "oil > 1")
	config.Rules = append(config.Rules, alarmrule.Rule{Name: "cold", Condition: "h* < 1"})
	config.WatchedChannels = append(config.WatchedChannels,
		alarmrule.WatchedChannels{Devices: []string{"b"}, Channels: []string{"humidity"}})
	for _, isActivatedFirst := range []bool{false, true} {
		f := newFixture(t, Options{})
		if !isActivatedFirst {
			f.commitConfig(config)
		}
		f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
		f.commitConfig(config)
		segment := f.addDevice("a", oilChannel, newExpressionChannel("oil > 1")).startSegment(schema.High, false)
		f.nowMs += tickMs
		f.save(segment.encodeNumber(f.nowMs, 0))
		f.expectAlarms(t)
	}
}
