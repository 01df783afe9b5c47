package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *chatterFixture) removeFromService(duration time.Duration, devices ...string) {
	command := alarm.Command{Action: alarm.RemoveFromService, Duration: duration,
		Author: alarm.Author{Comment: "repair"}}
	for _, device := range devices {
		command.Targets = append(command.Targets, alarm.Target{Device: device})
	}
	f.executeAlarmCommand(command)
}

func TestOutOfServiceCoversLaterRulesAndEndsByItself(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.write(1, hot)
	f.removeFromService(10*time.Second, "d0")
	f.expectEvents("raised hot unacknowledged notice", "removed_from_service device normal",
		"removed_from_service hot out_of_service")
	f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules,
		Rules: []alarmrule.Rule{{Name: "warm", Condition: "* > 70"}}})
	f.applyAction(alarm.Acknowledge, "site/d0/*")
	f.write(8, cold)
	f.expectEvents("rule_set warm normal", "raised warm out_of_service", "cleared hot normal")
	f.write(3, cold)
	f.expectEvents("returned_to_service device normal", "returned_to_service hot returned notice",
		"returned_to_service warm unacknowledged notice")
	expect.Equal(t, "devices out of service", len(f.site.GetAlarms().OutOfService), 0)
}

func TestAnExcursionWithinTheTimeOutOfServiceNeedsNoAcknowledgement(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.removeFromService(time.Hour, "d0")
	f.write(1, hot, cold)
	f.applyAction(alarm.ReturnToService, "site/d0/*")
	f.expectEvents("removed_from_service device normal", "raised hot out_of_service", "cleared hot normal",
		"returned_to_service device normal")
}

func TestShelvingAndServiceEndIndependently(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.write(1, hot)
	f.removeFromService(time.Hour, "d0")
	f.applyAction(alarm.Shelve, "site/d0/c0")
	f.applyAction(alarm.Unshelve, "site/d0/c0")
	f.applyAction(alarm.Shelve, "site/d0/c0")
	f.applyAction(alarm.ReturnToService, "site/*/*")
	f.expectEvents("raised hot unacknowledged notice", "removed_from_service device normal",
		"removed_from_service hot out_of_service", "shelved hot out_of_service", "unshelved hot out_of_service",
		"shelved hot out_of_service", "returned_to_service device normal", "returned_to_service hot shelved")
}

func TestSwitchedOffDevicesOutOfServiceRaiseNoLinkAlarm(t *testing.T) {
	f := newChatterFixture(t, 3, 1)
	f.write(1, cold)
	f.removeFromService(time.Hour, "d1", "d2")
	f.segments = f.segments[:1]
	f.write(10, cold)
	f.expectEvents("removed_from_service device normal", "removed_from_service device normal",
		"raised device out_of_service", "raised device out_of_service")
	f.segments = nil
	f.write(6, cold)
	f.expectEvents("raised link unacknowledged notice")
}

func TestDeviceWithoutRulesReturnsToServiceByItself(t *testing.T) {
	f := newChatterDevices(t, 1, 1)
	f.removeFromService(2*time.Second, "d0")
	f.expectEvents("removed_from_service device normal")
	expect.Equal(t, "comment after a restart", f.site.GetAlarms().FindOutOfService("d0").Comment, "repair")
	f.advance(3000)
	f.expectEvents("returned_to_service device normal")
}

func TestRestoreReturnsDevicesToService(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.removeFromService(time.Hour, "d0")
	f.write(1, hot)
	f.expectEvents("removed_from_service device normal", "raised hot out_of_service")
	f.applyInput(Input{Epoch: firstEpoch, IsRollback: true})
	f.expectEvents("restored normal", "returned_to_service device normal",
		"returned_to_service hot unacknowledged notice", "undetermined hot undetermined")
}

// Commands follow the timers of their log entry, whose events have no sequence yet.
func TestCommandSkipsAnAlarmThatItsOwnEntryHasRenewed(t *testing.T) {
	for _, action := range []alarm.Action{alarm.Acknowledge, alarm.Shelve} {
		f := newChatterFixture(t, 1, 1)
		f.write(1, hot)
		f.executeAlarmCommand(alarm.Command{Action: alarm.Shelve, Streams: []string{"site/d0/c0"},
			Duration: time.Second})
		f.nowMs += 1000
		f.executeAlarmCommand(alarm.Command{
			Action: action, Streams: []string{"site/d0/c0"}, Duration: time.Hour, ThroughSequence: 2,
		})
		f.expectEvents("raised hot unacknowledged notice", "shelved hot shelved", "unshelved hot unacknowledged notice")
	}
}
