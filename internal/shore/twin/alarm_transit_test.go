package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// backfillAfterRestart sends one second of number from a start that begins at startMs + 2500.
func (o *orderFixture) backfillAfterRestart(number float64) {
	o.restart(slices.Clone)
	o.backfill(o.device, startMs+2500, startMs+3500, number)
}

func TestRestartInTransitDoesNotReverseAnEdit(t *testing.T) {
	for _, test := range []struct {
		number    float64
		condition string
		expected  []string
	}{
		{25, "speed > 30", []string{"raised 1100", "cleared 2000"}},
		{15, "speed > 12", []string{"raised 2000"}},
	} {
		o := newOrderFixture(t, 0)
		o.runNumber(test.number, time.Second, o.live)
		o.advance(1400)
		o.setCondition(test.condition)
		o.backfill(o.device, startMs+2100, startMs+2200, test.number)
		o.backfillAfterRestart(test.number)
		o.nowMs += tickMs
		o.runNumber(test.number, time.Second, o.live)
		o.expectEvents(test.expected...)
	}
}

func TestBackfillSplitsAnExcursionInTransitFromOneThatAnEditHasCleared(t *testing.T) {
	o := newOrderFixture(t, 0)
	writer := o.device
	o.runNumber(25, time.Second, o.live)
	o.advance(1400)
	o.setCondition("speed > 30")
	o.backfillAfterRestart(25)
	o.backfill(writer, startMs+2100, startMs+2200, 10)
	o.expectEvents("raised 1100", "cleared 2000", "raised 2500")
}

func TestEditOfARuleWithoutReadingsRepeatsNoRaise(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{Action: alarm.RemoveRules, RuleNames: []string{"overspeed"}})
	o.runNumber(25, time.Second, o.live)
	o.setCondition("speed > 20")
	o.advance(1000)
	o.setCondition("speed > 30")
	for index, number := range []float64{25, 10, 25} {
		fromMs := startMs + 2100 + 300*int64(index)
		o.backfill(o.device, fromMs, fromMs+300, number)
	}
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{2000, 2700})
}

func TestRestartInTransitRepeatsNoRaiseOfANarrowedRule(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(25, time.Second, o.live)
	o.acknowledgeAll()
	o.advance(10_000)
	o.setCondition("site/b/speed > 20")
	o.backfillAfterRestart(25)
	o.expectEvents("raised 1100", "removed 12100")
}

func TestStreamThatReturnsToItsRuleStartsANewExcursion(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage ", isOutage), func(t *testing.T) {
			o := newOrderFixture(t, 0)
			numbers := []float64{25, 25, 10, 25, 25}
			for index, number := range numbers {
				if isOutage {
					o.advance(3000)
				} else {
					o.runNumber(number, 3*time.Second, o.live)
				}
				if condition := map[int]string{0: "site/b/speed > 20", 3: "speed > 20"}[index]; condition != "" {
					o.setCondition(condition)
				}
			}
			expected := []string{"raised 1100", "cleared 4100", "raised 13000"}
			if isOutage {
				o.reconnect()
				o.runNumber(25, time.Second, o.live)
				for index, number := range numbers {
					fromMs := startMs + 1100 + 3000*int64(index)
					o.backfill(o.device, fromMs, fromMs+3000, number)
				}
				expected = []string{"raised 16100", "raised 1100"}
				expect.Equal(t, "corrections", o.listEventTimes("corrected"), []int64{13200})
			}
			o.expectEvents(expected...)
		})
	}
}

func TestNewRuleCoversAStreamThatWasNeverLiveIfItsClockIsBehind(t *testing.T) {
	f, segment := newAlarmFixture(t, overspeedRule)
	for index, number := range []float64{10, 25} {
		segment.nextRows = schema.FrameRows{IsStated: true, Start: uint64(index), End: uint64(index + 1)}
		f.save(segment.encodeNumber(f.nowMs-hourMs+int64(index)*tickMs, number))
	}
	expect.Equal(t, "unacknowledged", f.getAlarm("a", "overspeed").IsUnacknowledged, true)
}

func TestEditThatRaisesTheAlarmHidesNoExcursionInTransit(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(1000)
	o.setCondition("speed > 5")
	for index, number := range []float64{0, 25, 0} {
		fromMs := startMs + 1100 + 300*int64(index)
		o.backfill(o.device, fromMs, fromMs+300, number)
	}
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1000, 1400})
}

func TestOtherChannelsRowsKeepTheFormerRuleOfADelayedOne(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(1000)
	o.setCondition("speed > 30")
	for index, timeMs := range []int64{o.nowMs + tickMs, startMs + 1500} {
		rows := schema.RowTable{Width: len(o.live.channels)}
		qualities, values := rows.AppendRow(timeMs)
		qualities[1-index], values[1-index] = schema.Good, schema.FloatValue(25)
		o.live.nextRows = schema.FrameRows{IsStated: true, Start: uint64(11 + index), End: uint64(12 + index)}
		o.save(o.live.encodeRows(&rows))
	}
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1500})
}

func TestExclusionActsAsInTheVersionOfItsLog(t *testing.T) {
	for version, expected := range map[uint8][]string{
		2: {"raised 100", "removed 1100", "raised 2100"}, 5: {"raised 100", "raised 2100"},
	} {
		o := orderFixture{fixture: newFixture(t, Options{})}
		live := o.addDevice("a").startSegment(schema.High, false)
		for _, condition := range []string{"speed > 20", "site/b/speed > 20", "speed > 20"} {
			o.executeReleasedAlarmCommand(version, 0, alarm.Command{
				Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "overspeed", Condition: condition}},
			})
			o.nowMs += tickMs
			o.runNumber(25, time.Second, live)
			o.restoreSnapshot(o.takeSnapshot())
		}
		o.expectEvents(expected...)
	}
}

func TestRaiseThatIsDatedBeforeItsSilencingNeedsAnAcknowledgement(t *testing.T) {
	for _, isBackfillFirst := range []bool{true, false} {
		o := newOrderFixture(t, 0)
		act := func(action alarm.Action) {
			o.executeAlarmCommand(alarm.Command{Action: action, Streams: []string{"site/a/speed"}})
		}
		o.advance(2000)
		act(alarm.Suppress)
		o.advance(1000)
		o.reconnect()
		o.runNumber(25, time.Second, o.live)
		o.runNumber(10, time.Second, o.live)
		if !isBackfillFirst {
			act(alarm.Unsuppress)
		}
		o.backfill(o.device, startMs+1100, startMs+4200, 25)
		act(alarm.Unsuppress)
		expect.Equal(t, "state", new(o.getAlarm("a", "overspeed")).GetState(), alarm.StateReturned)
		o.acknowledgeAll()
		expect.Equal(t, "acknowledged state", new(o.getAlarm("a", "overspeed")).GetState(), alarm.StateNormal)
	}
}

func TestBackfillSplitsAnExcursionInTransitFromOneThatAnEditHasRaised(t *testing.T) {
	o := newOrderFixture(t, 200*time.Millisecond)
	o.runNumber(25, tickMs*time.Millisecond, o.live)
	o.advance(1400)
	o.setCondition("speed > 20")
	o.reconnect()
	for index := range int64(4) {
		o.save(o.live.encodeNumber(startMs+2000+index*tickMs, 25))
	}
	o.backfill(o.device, startMs+1200, startMs+2000, 10)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1100, 2200})
}

func TestBackfillOfTheExcursionThatAnEditHasRaisedRepeatsNoRaise(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(18, tickMs*time.Millisecond, o.live)
	o.advance(1000)
	o.setCondition("speed > 15")
	o.reconnect()
	o.save(o.live.encodeNumber(startMs+2000, 10))
	o.backfill(o.device, startMs+1200, startMs+2000, 25)
	expect.Equal(t, "clears", o.listEventTimes("cleared"), []int64{2000})
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{1100})
	expect.Equal(t, "corrections", o.listEventTimes("corrected"), []int64{1200})
}

func TestBackfillRepeatsNoRaiseOfAnEditWithAnOffDelay(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(18, tickMs*time.Millisecond, o.live)
	o.advance(1000)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules,
		Rules:  []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 15", OffDelay: time.Second}},
	})
	o.backfill(o.device, startMs+1200, startMs+1900, 25)
	o.backfill(o.device, startMs+1900, startMs+2000, 10)
	o.expectEvents("raised 1100", "cleared 1900")
}

func TestEditsRaiseStandsForTheExcursionInTransitThatContinuesIt(t *testing.T) {
	// The live value 18 is at 1100, and each number in transit lasts for 200 ms. Live frames resume after the edit.
	for name, test := range map[string]struct {
		inTransit           []float64
		later               float64
		raises, corrections []int64
	}{
		"ramp":                  {[]float64{19, 25, 18, 10, 10, 10}, 10, []int64{1100}, []int64{1400}},
		"two excursions":        {[]float64{25, 18, 25, 10, 10, 10}, 10, []int64{1100, 1600}, []int64{1200}},
		"clear under both":      {[]float64{10, 25, 10, 10, 10, 10}, 10, []int64{1100, 1400}, nil},
		"edited rule is active": {[]float64{25, 18, 18, 18, 18, 18}, 18, []int64{1100, 2400}, []int64{1200}},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrderFixture(t, 0)
			o.runNumber(18, tickMs*time.Millisecond, o.live)
			o.advance(1100)
			o.setCondition("speed > 15")
			o.nowMs += tickMs
			o.reconnect()
			o.runNumber(test.later, time.Second, o.live)
			for index, number := range test.inTransit {
				o.restoreSnapshot(o.takeSnapshot())
				o.backfill(o.device, startMs+1200+200*int64(index), startMs+1400+200*int64(index), number)
			}
			expect.Equal(t, "raises", o.listEventTimes("raised"), test.raises)
			expect.Equal(t, "corrections", o.listEventTimes("corrected"), test.corrections)
			expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, test.later > 15)
		})
	}
}

func TestEditsRaiseStaysWhileALaterLiveValueMeetsTheEditedRule(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(18, tickMs*time.Millisecond, o.live)
	o.advance(1000)
	o.setCondition("speed > 15")
	o.reconnect()
	o.save(o.live.encodeNumber(startMs+2000, 18))
	o.backfill(o.device, startMs+1200, startMs+1500, 25)
	o.backfill(o.device, startMs+1500, startMs+2000, 10)
	o.expectEvents("raised 1100", "raised 1200")
	expect.Equal(t, "possible repeats", o.listPossibleRepeats(), []int64{1200})
}

func TestEditsRaiseHidesNoLaterExcursionThatLastsUntilTheEdit(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(18, tickMs*time.Millisecond, o.live)
	o.advance(1000)
	o.setCondition("speed > 15")
	o.backfill(o.device, startMs+1200, startMs+1500, 10)
	o.backfill(o.device, startMs+1500, startMs+2000, 25)
	o.expectEvents("raised 1100", "raised 1500")
}

func TestRaiseAfterTheClearOfAnEditInAnOutageIsAPossibleRepeat(t *testing.T) {
	// The edit clears the live value 25. The readings from 2100 through 4100 are in transit, and the edit is at 3100.
	for name, test := range map[string]struct {
		before, after, live float64
		raises, repeats     []int64
	}{
		"backfill continues it": {35, 35, 10, []int64{1100, 3200}, []int64{3200}},
		"live frames do":        {35, 35, 35, []int64{1100, 4100}, []int64{4100}},
		"it has ended before":   {10, 35, 10, []int64{1100, 3200}, nil},
		"it does not return":    {35, 25, 10, []int64{1100}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrderFixture(t, 0)
			o.runNumber(25, time.Second, o.live)
			o.advance(1000)
			o.setCondition("speed > 30")
			o.advance(1000)
			o.reconnect()
			o.runNumber(test.live, time.Second, o.live)
			o.backfill(o.device, startMs+2100, startMs+3200, test.before)
			o.backfill(o.device, startMs+3200, startMs+4100, test.after)
			expect.Equal(t, "raises", o.listEventTimes("raised"), test.raises)
			expect.Equal(t, "possible repeats", o.listPossibleRepeats(), test.repeats)
		})
	}
}

func TestEditsRaiseTakesNoValueFromADecimatedSampleBeforeTheDelaysEnd(t *testing.T) {
	o := newOrderFixture(t, 300*time.Millisecond)
	o.runNumber(18, tickMs*time.Millisecond, o.live)
	o.advance(1100)
	o.executeAlarmCommand(alarm.Command{
		Action: alarm.SetRules, Rules: []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 15"}},
	})
	o.live.parameters.Decimated, o.live.parameters.Overrides = true, []schema.Override{{Guards: []float64{15, 20}}}
	o.save(o.live.encodeNumber(startMs+1200, 25), o.live.encodeNumber(startMs+1800, 10))
	o.backfill(o.device, startMs+1200, startMs+1300, 25)
	o.backfill(o.device, startMs+1300, startMs+1800, 40)
	o.backfill(o.device, startMs+1800, startMs+1900, 10)
	for _, event := range o.readAlarmJournal() {
		if raise := event.Alarm.Raise; raise.TimeMs == startMs+1500 && raise.Value+raise.Bound < 40 {
			t.Errorf("the %v event has the raise %+v, expected the reading 40 or none", event.Kind, raise)
		}
	}
	raise := o.getAlarm("a", "overspeed").Raise
	expect.Equal(t, "time of the raise", raise.TimeMs-startMs, 1500)
	expect.Equal(t, "whether the raise has a value", raise.HasValue(), true)
}

func TestExcursionInTransitContinuesARaiseThatASecondEditHasCleared(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.runNumber(15, time.Second, o.live)
	o.advance(1000)
	o.setCondition("speed > 12")
	o.advance(tickMs)
	o.setCondition("speed > 30")
	o.advance(3000)
	o.reconnect()
	o.runNumber(10, time.Second, o.live)
	o.backfill(o.device, startMs+2100, startMs+2500, 15)
	o.backfill(o.device, startMs+2500, startMs+3000, 25)
	expect.Equal(t, "raises", o.listEventTimes("raised"), []int64{2000})
	expect.Equal(t, "active", o.getAlarm("a", "overspeed").IsActive, false)
}
