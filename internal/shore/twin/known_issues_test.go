package twin

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTotalOfAMeterAfterOver32DaysOfZerosIsNoIncrease(t *testing.T) {
	t.Parallel()
	readReturnDay := func(zeroDayCount int64) history.Window {
		returnMs := startMs + (zeroDayCount+1)*dayMs + 12*hourMs
		var readings []meterReading
		for timeMs, total := int64(startMs), 50_000.0; timeMs <= returnMs+dayMs; timeMs += 6 * hourMs {
			reading := meterReading{timeMs: timeMs}
			if timeMs < startMs+dayMs || timeMs >= returnMs {
				reading.value, total = total, total+10
			}
			readings = append(readings, reading)
		}
		f := newFixture(t, Options{Retention: 100 * 24 * time.Hour}) // The former total does not expire.
		f.saveReadings(f.addMeter(newMeterChannel(6*time.Hour, 0)), readings, false)
		return f.readWindows("meter", returnMs-1, returnMs, 24*time.Hour)[0]
	}
	// The meter has counted at most 40 in that day.
	isWrong := func(window history.Window) bool {
		return window.HasIncrease && window.Increase.Value-window.Increase.Bound > 40
	}
	expect.Equal(t, "whether the increase is wrong after 30 days", isWrong(readReturnDay(30)), false)
	window := readReturnDay(34)
	expect.Failure(t, isWrong(window), "the increase is %v, expected at most 40", window.Increase)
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
	expect.Failure(t, countAlarms() == 0, "the rule has no alarm, although its condition holds")
}

func TestExpiredStatesWithoutANumberingKeepTheNamesOfALateImport(t *testing.T) {
	t.Parallel()
	const expected = "Running=1;Idle=2"
	readNumbering := func(isImported bool) string {
		f := newSealingFixture(t, vfs.NewMem(), rollupOptions)
		channel := schema.Channel{Name: "meter", Interval: time.Minute, States: "Fault=1"}
		device := f.addDevice("a", channel)
		f.maintainFor(2 * hourMs)
		timeMs := f.nowMs - hourMs
		channel.States = "Running=1"
		device = device.restart(t, []schema.Channel{channel})
		f.register(device)
		if f.maintainFor(4 * hourMs); !isImported {
			timeMs = f.nowMs
		}
		f.saveReadings(device, []meterReading{{timeMs: timeMs, value: 1}}, isImported)
		f.endSegments()
		f.maintainFor(2 * dayMs)
		// No list then matches the file's numbering, as if 0.5.0 had written none.
		f.site.devices[0].info.Schema.Channels[0].States = expected
		expect.NoError(t, f.store.DB.Delete(f.store.NewKey('S'), nil))
		f.maintainFor(4 * hourMs)
		return f.readWindows("meter", timeMs, timeMs+1, time.Hour)[0].States[0].Numbering
	}
	expect.Equal(t, "the numbering of a live row", readNumbering(false), expected)
	numbering := readNumbering(true)
	expect.Failure(t, numbering == "Fault=1", "the numbering is %q, expected %q", numbering, expected)
}
