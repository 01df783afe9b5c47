package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

// parseReadings returns the truth of one channel and its history. Each word of text is a reading, 100 ms after the
// previous one or at the time after "@". A fault has destroyed one that starts with "!", and NaN is a bad one.
func parseReadings(text string) (*Truth, []Sample) {
	truth, timeMs := NewTruth("a", []schema.Channel{{Name: "speed"}}), int64(-100)
	var history []Sample
	for word := range strings.FieldsSeq(text) {
		var number float64
		timeMs += 100
		word, isDestroyed := strings.CutPrefix(word, "!")
		_, _ = fmt.Sscanf(word, "%g@%d", &number, &timeMs) // The time is optional.
		rows := schema.RowTable{Width: 1}
		qualities, values := rows.AppendRow(timeMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
		if math.IsNaN(number) {
			qualities[0] = schema.SensorFault
		}
		truth.Record(&rows, 0)
		if isDestroyed {
			truth.MarkOptional(timeMs, timeMs)
		} else {
			history = append(history, Sample{AsOfMs: timeMs, Value: values[0], Quality: qualities[0]})
		}
	}
	slices.SortStableFunc(history, func(a, b Sample) int { return cmp.Compare(a.AsOfMs, b.AsOfMs) })
	return truth, history
}

// parseTransitions reads words such as "raise@100" and "clear@200". "late@100" is a raise that leaves the state.
func parseTransitions(text string) (transitions []AlarmTransition) {
	isActive := false
	for word := range strings.FieldsSeq(text) {
		kind, timeText, _ := strings.Cut(word, "@")
		isActive = kind == "raise" || kind == "late" && isActive
		transition := AlarmTransition{IsRaised: kind != "clear", IsActive: isActive}
		_, _ = fmt.Sscan(timeText, &transition.TimeMs) // The tests give valid times.
		transitions = append(transitions, transition)
	}
	return transitions
}

func TestCheckerFindsFalseRepeatedAndMissingAlarms(t *testing.T) {
	const excursion = "0 11 0 11 11 11 9.5 0"
	for name, test := range map[string]struct {
		readings, transitions string
		onDelayMs, offDelayMs int64
		violationCount        int64
	}{
		"correct":                   {excursion, "raise@450 clear@700", 150, 0, 0},
		"late":                      {excursion, "late@450", 150, 0, 0},
		"missing":                   {excursion, "", 150, 0, 1},
		"within the on delay":       {excursion, "late@100 raise@450 clear@700", 150, 0, 1},
		"within the deadband":       {excursion, "raise@450 clear@600", 150, 0, 1},
		"within the off delay":      {"11 0 0 0", "raise@0 clear@150", 0, 100, 1},
		"never cleared":             {excursion, "raise@450", 150, 0, 1},
		"repeated":                  {excursion, "raise@450 clear@700 late@500", 150, 0, 1},
		"repeated after a dip":      {"11 9.5 11 0", "raise@200 clear@300 late@0", 0, 0, 1},
		"not active at the end":     {"0 11", "late@100", 0, 0, 1},
		"suspended by a bad sample": {"11 NaN 11 11 0", "raise@250 clear@400", 150, 0, 0},
		"restarted by a bad sample": {"11 NaN 11 NaN 11 0", "", 150, 0, 1},
		"timed over a bad sample":   {"11 NaN 11 11 0", "raise@200 clear@400", 150, 0, 2},
		"timed over stale readings": {"11 11@60000 0", "raise@60000 clear@60100", 150, 0, 1},

		"clear reading destroyed":          {"11 !0 11 0", "raise@0 clear@300", 0, 0, 0},
		"clear reading received":           {"11 0 11 0", "raise@0 clear@300", 0, 0, 1},
		"cleared by a destroyed reading":   {"11 !0 11 0", "raise@0 clear@100", 0, 0, 1},
		"raised over a destroyed reading":  {"11 !0 11 0", "raise@200 clear@300", 150, 0, 1},
		"repeated over destroyed readings": {"11 !11 11 0", "raise@0 late@200 clear@300", 0, 0, 1},
		"excursion destroyed":              {"0 !11 0", "", 0, 0, 0},
		"off delay destroyed":              {"11 0 !0 0", "raise@0", 0, 150, 0},
		"off delay before a loss":          {"11 0 0 0 !0 0", "raise@0", 0, 150, 1},
		"off delay after a loss":           {"11 !0 0 0 0", "raise@0", 0, 150, 1},

		"two excursions at one time":     {"11 0 11@0 0", "raise@0 clear@100 late@0", 0, 0, 0},
		"one alarm for both":             {"11 0 11@0 0", "raise@0 clear@100", 0, 0, 1},
		"three alarms for both":          {"11 0 11@0 0", "raise@0 clear@100 late@0 late@0", 0, 0, 1},
		"one excursion over a step back": {"0 11@500 11@100 0", "raise@500 late@100 clear@200", 0, 0, 1},
	} {
		truth, history := parseReadings(test.readings)
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, history, &AlarmJournal{
			Rule: AlarmRule{
				Threshold: 10, ClearThreshold: 9, OnDelayMs: test.onDelayMs, OffDelayMs: test.offDelayMs,
			},
			Transitions: parseTransitions(test.transitions),
		})
		if checker.violations.AlarmViolations != test.violationCount {
			t.Errorf("%s: found %q; expected %d violations", name, checker.examples, test.violationCount)
		}
	}
}

// The row between two readings has no reading of the channel, and a time long before theirs.
func TestOnlyADamagedRowBetweenTwoReadingsRestartsADelay(t *testing.T) {
	for damagedMs, violationCount := range map[int64]int64{-9000: 0, -8000: 1} {
		truth, history := parseReadings("11")
		for _, timeMs := range []int64{-9000, 200, -8000} {
			rows := schema.RowTable{Width: 1}
			if qualities, _ := rows.AppendRow(timeMs); timeMs == 200 {
				qualities[0], history = schema.Good, append(history, Sample{AsOfMs: timeMs, Quality: schema.Good})
			}
			truth.Record(&rows, 0)
		}
		truth.MarkDamaged(damagedMs)
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, history,
			&AlarmJournal{Rule: AlarmRule{Threshold: 10, ClearThreshold: 9, OnDelayMs: 150}})
		if checker.violations.AlarmViolations != violationCount {
			t.Errorf("damage at %d: found %q; expected %d violations", damagedMs, checker.examples, violationCount)
		}
	}
}

func TestOnlyARemovedChannelJustifiesARemovedAlarm(t *testing.T) {
	for isChannelRemoved, violationCount := range map[bool]int64{false: 1, true: 0} {
		truth, history := parseReadings("11 0")
		if isChannelRemoved {
			truth.ChangeChannels([]schema.Channel{{}})
		}
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, history, &AlarmJournal{
			Rule: AlarmRule{Threshold: 10, ClearThreshold: 9}, Transitions: parseTransitions("raise@0"),
			IsRemoved: true,
		})
		if checker.violations.AlarmViolations != violationCount {
			t.Errorf("isChannelRemoved %t: found %q; expected %d violations", isChannelRemoved, checker.examples,
				violationCount)
		}
	}
}

func TestExclusionJustifiesOnlyAClearAtItsTime(t *testing.T) {
	for transitions, expected := range map[string]string{
		"raise@0 clear@150": "[]", "raise@0": "still active", "raise@0 clear@100": "do not justify",
		"raise@0 clear@200": "do not justify",
	} {
		truth, history := parseReadings("11 11 0 0")
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, history, &AlarmJournal{
			Rule: AlarmRule{Threshold: 10, ClearThreshold: 9}, Edits: []AlarmEdit{{AfterMs: 150}},
			Transitions: parseTransitions(transitions),
		})
		if found := fmt.Sprint(checker.examples); !strings.Contains(found, expected) {
			t.Errorf("%s: found %s; expected %q", transitions, found, expected)
		}
	}
}

func TestCheckerFollowsCorrectionsAndTheRaiseOfAnEdit(t *testing.T) {
	// The edit lowers the threshold from 10 to 5 after the last reading, and raises the first.
	const ramp = "7 8 11 12 0 0"
	newCorrection := func(raisedMs, timeMs int64, value float64) []AlarmCorrection {
		return []AlarmCorrection{{RaisedMs: raisedMs, TimeMs: timeMs, HasValue: true, Value: value, Bound: 0.1}}
	}
	for name, test := range map[string]struct {
		readings, transitions string
		corrections           []AlarmCorrection
		expected              string
	}{
		"transferred":           {ramp, "raise@0 clear@400", newCorrection(0, 200, 11), ""},
		"not transferred":       {ramp, "raise@0 clear@400", nil, "raised none"},
		"to another time":       {ramp, "raise@0 clear@400", newCorrection(0, 400, 0), "do not justify"},
		"to another value":      {ramp, "raise@0 clear@400", newCorrection(0, 200, 12), "do not justify"},
		"of no raise":           {ramp, "raise@200 clear@400", newCorrection(0, 200, 11), "do not justify"},
		"raised by both rules":  {ramp, "raise@0 clear@400 late@200", nil, "repeats that of the edit"},
		"transferred, repeated": {ramp, "raise@0 clear@400 late@300", newCorrection(0, 200, 11), "raised again"},
		"across a clear":        {"7 0 11 0", "raise@0 clear@300", newCorrection(0, 200, 11), "do not justify"},
		"separate excursions":   {"7 0 11 0", "raise@0 clear@300 late@200", nil, ""},
		"second one missed":     {"7 11 7 11 0", "raise@0 clear@400", newCorrection(0, 100, 11), "raised none"},
		"to an earlier time":    {"0 11 12 0", "raise@200 clear@300", newCorrection(200, 100, 11), ""},
		"to another excursion": {
			"11@-60000 0@-59900 12@0 0", "raise@0 clear@100 late@-60000", newCorrection(0, -60000, 11),
			"do not justify",
		},
	} {
		truth, history := parseReadings(test.readings)
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, history, &AlarmJournal{
			Rule:        AlarmRule{Threshold: 10, ClearThreshold: 10},
			Edits:       []AlarmEdit{{AfterMs: 1000, Rule: &AlarmRule{Threshold: 5, ClearThreshold: 5}}},
			Transitions: parseTransitions(test.transitions), Corrections: test.corrections,
			GuardedFromMs: math.MinInt64,
		})
		if found := fmt.Sprint(checker.examples); !strings.Contains(found, cmp.Or(test.expected, "[]")) {
			t.Errorf("%s: found %s; expected %q", name, found, test.expected)
		}
	}
}

// One copy of a disk runs offline and reads 11 at 100. The other reads 11 and 0 from 200 on. The first has run either
// before the second, or after it with a clock that was behind, and both orders leave the same bytes on every disk.
func TestNoUnmarkedJournalFitsBothOrdersOfTwoDiskCopies(t *testing.T) {
	const liveEvents = "raise@200 clear@300"
	for name, test := range map[string]struct {
		transitions       string
		isMarked          bool
		diskChangeIndexes []uint32
		expectedFailures  []bool
	}{
		"no raise":                         {liveEvents, false, []uint32{2}, []bool{false, true}},
		"unmarked raise":                   {liveEvents + " late@100", false, []uint32{2}, []bool{true, false}},
		"marked raise":                     {liveEvents + " late@100", true, []uint32{2}, []bool{false, false}},
		"marked raise, with a later fault": {liveEvents + " late@100", true, []uint32{5}, []bool{true, false}},
	} {
		var failures []bool
		for _, readings := range []string{"0 11 11 0 0 !0", "0 11@200 0 11@100 0@400 !0"} {
			truth, history := parseReadings(readings)
			checker, transitions := New([]*Truth{truth}, Options{}), parseTransitions(test.transitions)
			transitions[len(transitions)-1].MayBeRepeat = test.isMarked
			checker.checkAlarms(Stream{}, truth, history,
				&AlarmJournal{
					Rule: AlarmRule{Threshold: 10, ClearThreshold: 9}, Transitions: transitions,
					DiskChangeIndexes: test.diskChangeIndexes,
				})
			failures = append(failures, checker.violations.AlarmViolations > 0)
		}
		if !slices.Equal(failures, test.expectedFailures) {
			t.Errorf("%s: the failures of the two orders are %v, expected %v", name, failures, test.expectedFailures)
		}
	}
}
