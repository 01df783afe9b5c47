package twin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The readings that raise and clear the alarms of a chatterFixture, and one with a fault.
const hot, cold, faulty = 97, 80, -1

// chatterFixture has devices d0, d1, ... with channels c0, c1, ..., and the rule "hot" on each stream.
type chatterFixture struct {
	*fixture
	segments []*testSegment
	// seenSequence is that of the last event that expectEvents has checked.
	seenSequence uint64
}

var hotRule = alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "hot", Condition: "* > 90"}}}

func newChatterDevices(t testing.TB, deviceCount, channelCount int) *chatterFixture {
	f := &chatterFixture{fixture: newFixture(t, Options{Parallelism: 1})}
	channels := make([]schema.Channel, channelCount)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprint("c", index), Bound: 0.1, MaxBound: 0.1, Priority: schema.High}
	}
	for index := range deviceCount {
		device := f.addDevice(fmt.Sprint("d", index), channels...)
		f.segments = append(f.segments, device.startSegment(schema.High, false))
	}
	return f
}

func newChatterFixture(t testing.TB, deviceCount, channelCount int) *chatterFixture {
	f := newChatterDevices(t, deviceCount, channelCount)
	f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
	f.executeAlarmCommand(hotRule)
	f.seenSequence = 1
	return f
}

// writeRows saves one row of each device, stepMs later.
func (f *chatterFixture) writeRows(stepMs int64, getReading func(device, channel int) float64) {
	f.nowMs += stepMs
	var messages []protocol.Message
	for device, segment := range f.segments {
		rows := schema.RowTable{Width: len(segment.channels)}
		qualities, values := rows.AppendRow(f.nowMs)
		for channel := range values {
			if reading := getReading(device, channel); reading == faulty {
				qualities[channel] = schema.SensorFault
			} else {
				qualities[channel], values[channel] = schema.Good, schema.FloatValue(reading)
			}
		}
		messages = append(messages, segment.encodeRows(&rows))
	}
	f.save(messages...)
}

// write gives every stream readings, one a second, count times over.
func (f *chatterFixture) write(count int, readings ...float64) {
	for _, reading := range slices.Repeat(readings, count) {
		f.writeRows(1000, func(int, int) float64 { return reading })
	}
}

func (f *chatterFixture) applyAction(action alarm.Action, stream string) {
	f.executeAlarmCommand(alarm.Command{Action: action, Streams: []string{stream}, Duration: time.Hour})
}

// expectEvents checks the events since its last call, and then restarts the Site.
func (f *chatterFixture) expectEvents(expected ...string) {
	f.t.Helper()
	var lines []string
	for _, event := range f.listAlarmEvents() {
		if event.Sequence <= f.seenSequence {
			continue
		}
		line := strings.Join(strings.Fields(fmt.Sprintln(event.Kind, event.Alarm.Rule, event.Alarm.GetState())), " ")
		if count := len(slices.Collect(event.Summary.IterateTransitions())); count > 0 {
			line += fmt.Sprint(" ", count)
		}
		if event.Alarm.NoticeSequence == event.Sequence {
			line += " notice"
		}
		lines, f.seenSequence = append(lines, line), event.Sequence
	}
	expect.Equal(f.t, "events", lines, expected)
	f.restoreSnapshot(f.takeSnapshot())
}

var oneExcursion = []string{"raised hot unacknowledged notice", "cleared hot returned"}

func TestChatterIsHeldAndSummarizedUntilItSettles(t *testing.T) {
	for final, expected := range map[float64]string{hot: "unacknowledged notice", cold: "normal"} {
		f := newChatterFixture(t, 1, 1)
		f.write(11, hot, cold)
		f.write(1, hot)
		f.expectEvents(append(slices.Repeat(oneExcursion, 11), oneExcursion[0], "chattered hot unacknowledged")...)
		f.applyAction(alarm.Acknowledge, "site/d0/c0")
		f.write(20, cold, hot)
		f.expectEvents("acknowledged hot acknowledged")
		f.write(10, cold, hot)
		f.expectEvents("chattered hot acknowledged 60")
		// The third last raise was 4 s ago.
		f.write(55, final)
		f.expectEvents()
		f.write(1, final)
		f.expectEvents(strings.Replace("settled hot "+expected, "normal", "normal 1", 1))
	}
}

func TestThreeRaisesAMinuteAreNoChatter(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.write(30, append(slices.Repeat([]float64{cold}, 18), hot, cold)...)
	f.expectEvents(slices.Repeat(oneExcursion, 30)...)
}

func TestFlappingQualityDoesNotAbsorbARaise(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.write(11, faulty, cold)
	f.write(10, faulty, cold)
	f.expectEvents(append(slices.Repeat([]string{"undetermined hot undetermined", "determined hot normal"}, 11),
		"undetermined hot undetermined", "chattered hot undetermined")...)
	f.write(1, hot, cold)
	f.expectEvents("raised hot undetermined notice", "cleared hot undetermined")
	f.write(120, cold)
	f.expectEvents("chattered hot undetermined 19", "settled hot returned")
}

// Replicas restart from different snapshots, so each must apply the previous release's entries as that release did.
func TestChatterIsNotLimitedBeforeACommandOfVersion2(t *testing.T) {
	f := newChatterDevices(t, 1, 1)
	f.executeReleasedAlarmCommand(1, 0, hotRule)
	f.expectEvents("rule_set hot normal")
	f.write(20, hot, cold)
	f.expectEvents(slices.Repeat(oneExcursion, 20)...)
	f.commitConfig(SiteConfig{})
	expect.Equal(t, "version 2 is in effect", f.site.alarms.HasVersion(2), true)
}

func TestSilencingIsNoAcknowledgement(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.write(1, hot, cold)
	f.applyAction(alarm.Shelve, "site/d0/c0")
	f.applyAction(alarm.Suppress, "site/d0/c0")
	f.applyAction(alarm.Acknowledge, "site/d0/c0")
	f.expectEvents(append(slices.Clone(oneExcursion), "shelved hot shelved", "suppressed hot suppressed")...)
	f.applyAction(alarm.Unsuppress, "site/d0/c0")
	f.applyAction(alarm.Unshelve, "site/d0/c0")
	f.expectEvents("unsuppressed hot shelved", "unshelved hot returned notice")
}

func TestShelvingADeviceCoversItsOwnAlarm(t *testing.T) {
	f := newChatterFixture(t, 3, 1)
	f.write(1, cold)
	f.applyAction(alarm.Shelve, "site/d2/*")
	f.segments = f.segments[:2]
	f.write(10, cold)
	f.expectEvents("shelved device shelved", "shelved hot shelved", "raised device shelved")
}

func TestRestoreLiftsSilencingAndReusesNoSequence(t *testing.T) {
	f := newChatterFixture(t, 1, 2)
	f.applyAction(alarm.Shelve, "site/d0/c0")
	f.applyAction(alarm.Suppress, "site/d0/c1")
	f.expectEvents("shelved hot shelved", "suppressed hot suppressed")
	backup, backupSequence := f.takeSnapshot(), f.seenSequence
	f.applyAction(alarm.Unsuppress, "site/d0/c1")
	f.expectEvents("unsuppressed hot normal")
	for _, epoch := range []protocol.Epoch{firstEpoch, secondEpoch} {
		lostSequence := f.seenSequence
		f.restoreSnapshot(backup)
		f.nowMs += 1000
		f.applyInput(Input{Epoch: epoch, IsRollback: true})
		f.seenSequence = backupSequence
		f.expectEvents("restored normal", "unshelved hot normal", "unsuppressed hot normal")
		expect.Equal(t, "the sequences are new", f.listAlarmEvents()[backupSequence].Sequence > lostSequence, true)
	}
}

func TestAlarmReadsTakeNoLock(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	f.write(1, cold)
	before := f.site.GetAlarms()
	f.write(1, hot)
	f.site.stateMutex.Lock()
	defer f.site.stateMutex.Unlock()
	countAlarms := func(view *alarm.View) int {
		return len(slices.Collect(view.IterateAlarms(alarm.SelectAll(), false)))
	}
	expect.Equal(t, "alarms in both views", []int{countAlarms(before), countAlarms(f.site.GetAlarms())}, []int{0, 1})
	expect.Equal(t, "events", len(f.listAlarmEvents()), 2)
}

func TestViewFollowsStalenessWithoutAnEvent(t *testing.T) {
	f := newChatterFixture(t, 1, 1)
	expectCause := func(expected alarm.Cause) {
		t.Helper()
		alarms := slices.Collect(f.site.GetAlarms().IterateAlarms(alarm.SelectAll(), true))
		expect.Equal(t, "cause", alarms[len(alarms)-1].Cause, expected)
	}
	expectCause(alarm.CauseStale)
	f.writeRows(1, func(int, int) float64 { return cold })
	expectCause(alarm.CauseNone)
	f.advance(2900)
	expectCause(alarm.CauseStale)
	f.expectEvents()
}
