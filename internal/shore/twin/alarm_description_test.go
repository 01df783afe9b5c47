package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// setRule edits the rule "overspeed". Its message is its condition.
func (o *orderFixture) setRule(condition string, severity alarmrule.Severity, onDelay time.Duration) {
	o.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{
		{Name: "overspeed", Condition: condition, Message: condition, Severity: severity, OnDelay: onDelay},
	}})
}

func newDescribedFixture(t *testing.T, severity alarmrule.Severity, onDelay time.Duration) *orderFixture {
	o := newOrderFixture(t, onDelay)
	o.setRule("speed > 20", severity, onDelay)
	o.nowMs += tickMs
	return o
}

// expectDescriptions compares the rule's raises, clears, removals and comments.
func (o *orderFixture) expectDescriptions(expected ...string) {
	o.t.Helper()
	var actual []string
	for _, event := range o.readAlarmJournal() {
		if kind := event.Kind; event.Alarm.Rule == "overspeed" &&
			(kind <= alarm.EventCleared || kind == alarm.EventRemoved || kind == alarm.EventCommented) {
			actual = append(actual, fmt.Sprintf("%v %v %s: %s", kind, event.Alarm.Severity, event.Alarm.Message,
				event.Comment))
		}
	}
	expect.Equal(o.t, "events", actual, expected)
}

func (o *orderFixture) expectShownAlarm(expected string) {
	o.t.Helper()
	shown := o.getAlarm("a", "overspeed")
	expect.Equal(o.t, "alarm", fmt.Sprint(shown.GetState(), " ", shown.Severity, " ", shown.Message), expected)
}

func TestLateRaiseHasTheSeverityOfItsTime(t *testing.T) {
	// The second edit changes no evaluation, so it starts no revision.
	for _, condition := range []string{"speed > 15", "speed > 20"} {
		o := newDescribedFixture(t, alarmrule.Critical, 0)
		o.advance(3000)
		o.setRule(condition, alarmrule.Low, 0)
		o.advance(3000)
		o.reconnect()
		o.runNumber(10, time.Second, o.live)
		o.backfill(o.device, startMs+1200, startMs+2000, 25)
		o.backfill(o.device, startMs+2000, startMs+5000, 10)
		o.expectShownAlarm("returned critical speed > 20")
		o.backfill(o.device, startMs+5000, startMs+6000, 25)
		o.expectDescriptions("raised critical speed > 20: ", "raised low "+condition+": ")
	}
}

func TestLiveRaiseInTransitAtAnEditHasTheSeverityOfItsTime(t *testing.T) {
	for _, condition := range []string{"speed > 15", "speed > 20"} {
		for _, outlastsEdit := range []bool{false, true} {
			o := newDescribedFixture(t, alarmrule.Critical, 0)
			readingMs := o.nowMs
			o.advance(500)
			o.setRule(condition, alarmrule.Low, 0)
			o.save(o.live.encodeNumber(readingMs, 25))
			o.save(o.live.encodeNumber(readingMs+tickMs, 25))
			if o.expectShownAlarm("unacknowledged critical speed > 20"); outlastsEdit {
				o.nowMs += tickMs
				o.runNumber(25, time.Second, o.live)
				o.expectShownAlarm("unacknowledged low " + condition)
			} else {
				o.save(o.live.encodeNumber(readingMs+2*tickMs, 10))
				o.expectDescriptions("raised critical speed > 20: ", "cleared critical speed > 20: ")
			}
		}
	}
}

func TestExcursionThatOutlastsAnEditInAnOutageIsRaisedWithItsHigherSeverity(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Critical, 0)
	o.advance(3000)
	o.setRule("speed > 15", alarmrule.Low, 0)
	o.advance(1000)
	o.reconnect()
	o.runNumber(25, time.Second, o.live)
	o.backfill(o.device, startMs+1100, startMs+2000, 10)
	o.backfill(o.device, startMs+2000, startMs+5200, 25)
	o.expectDescriptions("raised low speed > 15: ", "raised critical speed > 20: ")
	o.expectShownAlarm("unacknowledged low speed > 15")
}

func TestEditLeavesTheDescriptionOfAnEarlierRaise(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Low, 0)
	o.runNumber(25, time.Second, o.live)
	o.setRule("speed > 30", alarmrule.Critical, 0)
	o.expectShownAlarm("returned low speed > 20")
	o.executeAlarmCommand(alarm.Command{Action: alarm.Acknowledge, Streams: []string{"site/a/speed"}})
	o.expectShownAlarm("normal critical speed > 30")
	o.expectDescriptions("raised low speed > 20: ", "cleared low speed > 20: under the edited rule")
}

func TestActiveAlarmTakesTheSeverityOfAnEditThatWouldRaiseIt(t *testing.T) {
	for _, edit := range []alarmrule.Rule{
		{Condition: "speed > 20"}, {Condition: "speed > 22"}, {Condition: "speed > 22", OnDelay: 2 * time.Second},
	} {
		o := newDescribedFixture(t, alarmrule.Low, 0)
		o.runNumber(25, time.Second, o.live)
		if o.setRule(edit.Condition, alarmrule.Critical, edit.OnDelay); edit.OnDelay > 0 {
			o.runNumber(25, time.Second, o.live)
			o.expectShownAlarm("unacknowledged low speed > 20")
			o.runNumber(25, 2*time.Second, o.live)
		}
		o.expectShownAlarm("unacknowledged critical " + edit.Condition)
		o.expectDescriptions("raised low speed > 20: ",
			"commented critical "+edit.Condition+": the alarm is critical under the edited rule")
	}
}

func TestEditOfTheSeverityKeepsARunningDelay(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Low, 2*time.Second)
	o.runNumber(25, time.Second, o.live)
	o.setRule("speed > 20", alarmrule.High, 2*time.Second)
	o.runNumber(25, 1500*time.Millisecond, o.live)
	o.expectDescriptions("raised high speed > 20: ")
}

func TestAlarmOfANarrowedRuleReturns(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Critical, 0)
	o.runNumber(25, time.Second, o.live)
	o.setRule("site/b/speed > 20", alarmrule.Low, 0)
	o.runNumber(10, 10*time.Second, o.live)
	o.expectShownAlarm("returned critical speed > 20")
	o.executeAlarmCommand(alarm.Command{Action: alarm.RemoveRules, RuleNames: []string{"overspeed"}})
	o.expectDescriptions("raised critical speed > 20: ",
		"cleared critical speed > 20: the rule no longer selects the stream",
		"removed critical speed > 20: the rule was removed")
}

func TestChatterOfAFormerRuleAbsorbsNoRaise(t *testing.T) {
	for _, edited := range []alarmrule.Rule{
		{Name: "hot", Condition: "* > 95"}, {Name: "hot", Condition: "* > 90", Severity: alarmrule.Critical},
	} {
		f := startEpisode(t)
		f.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{edited}})
		f.write(1, cold, hot, cold)
		f.expectEvents(append([]string{"rule_set hot normal", "settled hot normal 1"}, oneExcursion...)...)
	}
}

func TestOlderLateRaiseKeepsAMoreSevereUnacknowledgedAlarm(t *testing.T) {
	for isAcknowledged, expected := range map[bool]string{false: "critical", true: "low"} {
		o := newDescribedFixture(t, alarmrule.Low, 0)
		o.advance(3000)
		o.setRule("speed > 20", alarmrule.Critical, 0)
		o.advance(1000)
		o.reconnect()
		o.runNumber(25, time.Second, o.live)
		if o.runNumber(10, time.Second, o.live); isAcknowledged {
			o.acknowledgeAll()
		}
		o.backfill(o.device, startMs+1200, startMs+2000, 25)
		o.backfill(o.device, startMs+2000, startMs+5200, 10)
		o.expectDescriptions("raised critical speed > 20: ", "cleared critical speed > 20: ", "raised low speed > 20: ")
		o.expectShownAlarm("returned " + expected + " speed > 20")
	}
}

func TestExcursionThatMeetsAMoreSevereEditInAnOutageIsRaisedAgain(t *testing.T) {
	for _, condition := range []string{"speed > 22", "speed > 20"} {
		for _, order := range []string{"live first", "backfill first", "starts in the outage", "adopted"} {
			t.Run(condition+", "+order, func(t *testing.T) {
				o, critical := newDescribedFixture(t, alarmrule.Low, 0), "raised critical "+condition+": "
				low := []string{"raised low speed > 20: ", "cleared low speed > 20: "}
				if condition != "speed > 20" {
					low[1] += "under the edited rule"
				}
				expected, isLive := []string{low[0], low[1], critical}, order != "starts in the outage"
				o.runNumber(map[bool]float64{true: 25, false: 10}[isLive], time.Second, o.live)
				o.acknowledgeAll()
				fromMs := o.nowMs
				o.advance(4000)
				o.setRule(condition, alarmrule.Critical, 0)
				o.advance(2000)
				toMs := o.nowMs
				switch o.reconnect(); order {
				case "backfill first":
					expected = []string{low[0], critical}
				case "adopted":
					o.runNumber(25, time.Second, o.live)
					expected = []string{low[0],
						"commented critical " + condition + ": the alarm is critical under the edited rule"}
				default:
					if o.runNumber(10, time.Second, o.live); !isLive {
						expected = []string{low[0], critical}
					}
				}
				o.backfill(o.device, fromMs, toMs, 25)
				o.expectDescriptions(expected...)
				shown := o.getAlarm("a", "overspeed")
				expect.Equal(t, "alarm", []any{shown.Severity, shown.IsUnacknowledged},
					[]any{alarmrule.Critical, order != "adopted"})
			})
		}
	}
}

func TestEditOfTheSeverityReachesAStreamWhoseClockIsBehind(t *testing.T) {
	for earlier, expected := range map[float64][]string{
		10: {"raised critical speed > 20: "},
		25: {"raised low speed > 20: ", "raised critical speed > 20: "},
	} {
		o := newDescribedFixture(t, alarmrule.Low, 0)
		o.advance(hourMs)
		o.setRule("speed > 20", alarmrule.Critical, 0)
		for _, number := range append(slices.Repeat([]float64{earlier}, 70), 25) {
			o.nowMs += 1000
			o.save(o.live.encodeNumber(o.nowMs-hourMs, number))
		}
		o.expectDescriptions(expected...)
	}
}

func TestActivationOfAlarmEpisodesContinuesChatter(t *testing.T) {
	f := newChatterDevices(t, 1, 1)
	f.executeAlarmCommand(hotRule)
	f.write(12, hot, cold)
	f.applyAction(alarm.Acknowledge, "site/d0/c0")
	f.seenSequence = f.site.GetAlarms().Sequence
	f.applyInput(Input{Capabilities: capability.AlarmEpisodes})
	f.write(3, hot, cold)
	f.expectEvents()
}

func TestReadingsInTransitDoNotLowerTheRaiseOfAnEdit(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Low, 0)
	o.runNumber(18, tickMs*time.Millisecond, o.live)
	o.advance(1000)
	o.setRule("speed > 15", alarmrule.Critical, 0)
	o.reconnect()
	o.save(o.live.encodeNumber(startMs+2100, 10))
	o.backfill(o.device, startMs+1300, startMs+2100, 25)
	expect.Equal(t, "corrections", o.listEventTimes("corrected"), []int64{1300})
	o.expectShownAlarm("returned critical speed > 15")
}

func TestActiveAlarmTakesTheSeverityOfAnEditWithinAFrame(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Low, 0)
	o.runNumber(25, time.Second, o.live)
	o.executeAlarmCommand(alarm.Command{Action: alarm.SetRules, Rules: []alarmrule.Rule{
		{Name: "overspeed", Condition: "speed > 30", Message: "edited", Severity: alarmrule.Critical, Deadband: 10},
	}})
	rows := schema.RowTable{Width: len(o.live.channels)}
	for _, number := range []float64{40, 25} {
		o.nowMs += tickMs
		qualities, values := rows.AppendRow(o.nowMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
	}
	o.save(o.live.encodeRows(&rows))
	o.expectDescriptions("raised low speed > 20: ",
		"commented critical edited: the alarm is critical under the edited rule")
}

func TestMoreSevereRaiseIsNotCorrectedToAnEarlierEdit(t *testing.T) {
	o := newDescribedFixture(t, alarmrule.Low, 0)
	o.runNumber(25, time.Second, o.live)
	// Without a gap, the point drops its timeline, and so the decision of the low raise.
	o.sendCheckpoint()
	o.runNumber(25, time.Second, o.live)
	fromMs := o.nowMs
	o.advance(4000)
	o.setRule("speed > 22", alarmrule.Low, 0)
	o.advance(4000)
	editMs := o.nowMs
	o.setRule("speed > 22", alarmrule.Critical, 0)
	o.advance(2000)
	toMs := o.nowMs
	o.reconnect()
	o.runNumber(10, time.Second, o.live)
	o.backfill(o.device, fromMs, toMs, 25)
	expect.Equal(t, "corrections", o.listEventTimes("corrected"), nil)
	shown := o.getAlarm("a", "overspeed")
	expect.Equal(t, "severity", shown.Severity, alarmrule.Critical)
	expect.Equal(t, "the raise follows the edit of the severity", shown.Raise.TimeMs >= editMs, true)
}
