package source

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// listUnflaggedSamples reads text, whose second record has the speed 99 and must be refused or get a bad quality. It
// returns the good samples of that speed.
func listUnflaggedSamples(t *testing.T, text string, ignoresPossibleRoles bool) []sample {
	s, r := newSource(t,
		Options{Input: NewInput(strings.NewReader(text + "\n")), ignoresPossibleRoles: ignoresPossibleRoles},
		inputChannels)
	_ = s.Run(t.Context(), r) // A refusal is a right result.
	return slices.DeleteFunc(r.getSamples("speed"), func(stored sample) bool { return stored.text != "99" })
}

func TestFailedReadingWithAnIntegerStatusOrErrorCodeIsNotGood(t *testing.T) {
	for name, test := range map[string]struct {
		text       string
		isUpgraded bool
	}{
		"status of a flat object": {text: `{"time": 1799323200, "speed": 12, "status": 0}
			{"time": 1799323201, "speed": 99, "status": 2156658688}`},
		"err of a table": {text: "time,speed,err\n1799323200,12,0\n1799323201,99,7"},
		"flat object on an upgraded device": {isUpgraded: true, text: `{"time": 1799323200, "speed": 12, "err": 0}
			{"time": 1799323201, "speed": 99, "err": 7}`},
	} {
		t.Run(name, func(t *testing.T) {
			samples := listUnflaggedSamples(t, test.text, test.isUpgraded)
			expect.Failure(t, len(samples) == 1, "the failed reading is the good sample %v", samples)
		})
	}
}

func TestMachinesWithAnIntegerIDShareNoChannel(t *testing.T) {
	for name, test := range map[string]struct {
		text       string
		isUpgraded bool
	}{
		"table": {text: "time,id,speed\n1799323200,1,12\n1799323201,2,99"},
		"flat object on an upgraded device": {isUpgraded: true, text: `{"time": 1799323200, "id": 1, "speed": 12}
			{"time": 1799323201, "id": 2, "speed": 99}`},
	} {
		t.Run(name, func(t *testing.T) {
			samples := listUnflaggedSamples(t, test.text, test.isUpgraded)
			expect.Failure(t, len(samples) == 1, "the channel of machine 1 has %v of machine 2", samples)
		})
	}
}

// The spool has a pulse of 1. The server repeats neither of its changes, and reports a new change back to 1.
func TestChangeBackToARecentValueAfterACrashIsNoRepeat(t *testing.T) {
	countChanges := func(resolution time.Duration) int {
		s := startScriptedList(t, resolution, ",mode\na,1,1,high,on_change")
		s.writer.sink = spooledSink{s.Recorder, []sample{{noonMs + 1000, "1"}, {noonMs + 1020, "0"}}}
		s.subscribe(3000)
		s.state.items[0].startMs = noonMs
		s.publish(3010, 3010, false, [2]int64{1055, 1}, [2]int64{1900, 0})
		s.state.scans.drain()
		return len(slices.DeleteFunc(s.getSamples("a"), func(stored sample) bool { return s.isHeld(0, stored) }))
	}
	expect.Equal(t, "the number of changes without a resolution", countChanges(0), 2)
	changeCount := countChanges(50 * time.Millisecond)
	expect.Failure(t, changeCount == 1, "%d of 2 changes are stored", changeCount)
}

// The controller stops at 10 s. Its server goes on answering with the last value, status and timestamp.
func TestOnlyMovingTagOfAStoppedControllerBecomesStale(t *testing.T) {
	const stopMs, endMs = 10_000, 120_000
	getLatestMs := func(mode string) int64 {
		s := startScriptedList(t, 0, ",mode\na,1,1,high,"+mode)
		s.publishTimestamps(100, stopMs, 0)
		s.keepAlive(stopMs+100, endMs)
		return s.getLatest("a").timeMs - noonMs
	}
	expect.Equal(t, "the latest time with mode cyclic", getLatestMs("cyclic"), stopMs)
	latestMs := getLatestMs("")
	expect.Failure(t, latestMs > endMs-2000, "the value is held until %d ms after the stop", latestMs-stopMs)
}
