package twin

import (
	"encoding/binary"
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// These actions were in the releases' alarm commands.
const releasedSetPlan, releasedSetLagLimits, releasedSetPlannedDevices alarm.Action = 7, 8, 9

// executeReleasedAlarmCommand applies the action, streams and rules of change in the encoding of version.
func (f *fixture) executeReleasedAlarmCommand(version uint8, generation uint64, change alarm.Command) {
	command := Command{RequestID: fmt.Sprint("released", f.site.index), IssuedMs: f.nowMs, Operation: ChangeAlarms}
	data := command.Append(nil)
	data = append(data[:len(data)-len(command.Alarm.Append(nil))], version, byte(change.Action), 0, 0)
	data = binary.AppendUvarint(append(appendList(data, change.Streams, wire.AppendString), 0, 0, 0), generation)
	data = appendList(data, change.Rules, func(dst []byte, rule alarmrule.Rule) []byte {
		dst = wire.AppendString(wire.AppendString(wire.AppendString(dst, rule.Name), rule.Condition), rule.Message)
		dst = appendTimes(append(dst, byte(rule.Severity)), int64(rule.OnDelay), int64(rule.OffDelay))
		return wire.AppendFloat64(dst, rule.Deadband)
	})
	for _, limit := range schema.DefaultLagLimits() {
		data = binary.AppendVarint(data, int64(limit))
	}
	f.applyInput(Input{Commands: [][]byte{data}})
}

func (f *fixture) applyReleasedRemoval(generation byte, device string) {
	data := append(wire.AppendString([]byte{releasedRemovalVersion, generation, 1}, device), 0)
	f.applyInput(Input{ReleasedRemovals: [][]byte{data}})
}

func TestLogBeforeVersion5KeepsTheRegistrationOfARemovedDevice(t *testing.T) {
	f := newFixture(t, Options{})
	f.applyReleasedRemoval(2, "a")
	expect.Equal(t, "status", f.register(newTestDevice(t, "a", newTestChannels())).Status, protocol.Accepted)
}

func TestSiteConfigContinuesThePlanOfAReleasedLog(t *testing.T) {
	f := newFixture(t, Options{})
	rules := []alarmrule.Rule{overspeedRule}
	f.executeReleasedAlarmCommand(5, 7, alarm.Command{Action: releasedSetPlan, Rules: rules})
	f.applyReleasedRemoval(7, "gone")
	f.restoreSnapshot(f.takeSnapshot())
	f.executeReleasedAlarmCommand(5, 6, alarm.Command{Action: releasedSetPlan})
	f.executeReleasedAlarmCommand(5, 0, alarm.Command{Action: releasedSetLagLimits})
	f.applyReleasedRemoval(6, "other")
	returning := newTestDevice(t, "a", newTestChannels())
	returning.register.Epoch = firstEpoch + 1
	f.register(returning)
	f.executeReleasedAlarmCommand(5, 0, alarm.Command{Action: releasedSetPlannedDevices, Streams: []string{"a"}})
	f.advance(67_000)
	expect.Equal(t, "device alarm", f.getAlarm("a", alarmrule.DeviceName).IsActive, true)

	f.commitConfig(SiteConfig{Revision: 6})
	expect.Equal(t, "removed devices", f.site.GetConfig().RemovedDevices, []string{"gone"})
	sequence := f.site.GetAlarms().Sequence
	f.commitConfig(SiteConfig{Revision: 7, Rules: rules, Devices: []PlannedDevice{{"a", true}}})
	f.advance(1000)
	expect.Equal(t, "committed", f.site.GetConfig().IsCommitted(), true)
	expect.Equal(t, "sequence after the same plan", f.site.GetAlarms().Sequence, sequence)
}
