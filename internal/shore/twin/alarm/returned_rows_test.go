package alarm

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runSteps returns the events of the last of steps, each a command of TestScenarios and its input.
func runSteps(t *testing.T, steps [][2]string) string {
	s := &scenario{engine: NewEngine(), nowMs: startMs, schema: expect.Must(schema.New([]schema.Channel{
		{Name: "temp", Bound: 0.1, MaxBound: 1, Interval: time.Second},
		{Name: "flow", Bound: 0.1, MaxBound: 1, Interval: time.Second},
	}))}
	for _, step := range append([][2]string{{"devices a", ""}}, steps...) {
		s.output.Reset()
		command, arguments, err := datadriven.ParseLine(step[0])
		expect.NoError(t, err, s.runCommand(&datadriven.TestData{Cmd: command, CmdArgs: arguments, Input: step[1]}))
		s.finishEntry()
		expect.NoError(t, s.restoreEngine())
	}
	return s.output.String()
}

// returnLostRow returns the events of a frame with readings from time 1 on. The earlier frames had 50, 95, a lost
// row, 95 and 50.
func returnLostRow(t *testing.T, readings string) string {
	return runSteps(t, [][2]string{
		{"rule hot", "temp > 90"}, {"live a at=1", "50"}, {"live a at=6 skip", "50"},
		{"backfill a at=2", "95"}, {"backfill a at=4 skip", "95 50"}, {"backfill a at=1 returned=3", readings},
	})
}

func expectEventCount(t *testing.T, events, text string, expectedCount int) {
	t.Helper()
	expect.Equal(t, "count of '"+text+"' in "+events, strings.Count(events, text), expectedCount)
}

func TestReturnedRowSplitsAnExcursion(t *testing.T) {
	expectEventCount(t, returnLostRow(t, "50 95 50 95 50"), "at 4: raised", 1)
}

func TestReturnedRowAtTheEndOfItsFrameSplitsAnExcursion(t *testing.T) {
	expectEventCount(t, returnLostRow(t, "50 95 50"), "at 4: raised", 1)
}

func TestReturnedRowThatContinuesAnExcursionRaisesNoLaterOne(t *testing.T) {
	expectEventCount(t, returnLostRow(t, "50 95 95"), "at 4: raised", 0)
}

func TestReturnedRowSplitsAnExcursionWhoseOnDelayEndsLater(t *testing.T) {
	before := [][2]string{
		{"rule hot on=2", "temp > 90"}, {"live a at=1", "50 95 95 95"}, {"live a at=6 skip", "95"},
		{"backfill a at=6 skip", "95"},
	}
	returned, live := [2]string{"backfill a at=5 returned=5", "50"}, [2]string{"live a at=7", "95 95"}
	expectEventCount(t, runSteps(t, append(before, returned, live)), "at 8: raised", 1)
	expectEventCount(t, runSteps(t, append(before, live, returned)), "at 8: raised", 1)
}

func TestReturnedRowThatCanCompleteAnOnDelayIsUndetermined(t *testing.T) {
	expectEventCount(t, runSteps(t, [][2]string{
		{"rule hot on=1", "temp > 90"}, {"live a at=1", "50 50"}, {"live a at=6 skip", "50"},
		{"backfill a at=4 skip", "95 50"}, {"backfill a at=3 returned=3", "95"},
	}), "at 3: undetermined", 1)
}

func TestReturnedRowWhoseLossWasNeverReportedSplitsAnExcursion(t *testing.T) {
	expectEventCount(t, runSteps(t, [][2]string{
		{"rule hot", "temp > 90"}, {"live a at=1", "50"}, {"live a at=6 skip", "50"},
		{"backfill a at=2", "95"}, {"backfill a at=4 skip", "95 50"}, {"backfill a at=3 pending=3", "50"},
	}), "at 4: raised", 1)
}
