package source

import (
	"slices"
	"strings"
	"testing"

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

func TestFailedReadingWithAnErrorCodeIsNotGoodOnAnUpgradedDevice(t *testing.T) {
	samples := listUnflaggedSamples(t, `{"time": 1799323200, "speed": 12, "err": 0}
		{"time": 1799323201, "speed": 99, "err": 7}`, true)
	expect.Failure(t, len(samples) == 1, "the failed reading is the good sample %v", samples)
}

func TestMachinesWithAnIntegerIDShareNoChannelOnAnUpgradedDevice(t *testing.T) {
	samples := listUnflaggedSamples(t, `{"time": 1799323200, "id": 1, "speed": 12}
		{"time": 1799323201, "id": 2, "speed": 99}`, true)
	expect.Failure(t, len(samples) == 1, "the channel of machine 1 has %v of machine 2", samples)
}

// These rows are also an export with row numbers, because no id recurs and no two share their time.
func TestMachinesWithAnIDColumnShareNoChannel(t *testing.T) {
	samples := listUnflaggedSamples(t, "time,id,speed\n1799323200,1,12\n1799323201,2,99", false)
	expect.Failure(t, len(samples) == 1, "the channel of machine 1 has %v of machine 2", samples)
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
