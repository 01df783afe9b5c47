package alarm

import (
	"fmt"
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

// loseRows returns steps in which the rows at 3, 5, 7 and so on are lost, more than a point remembers singly. All other
// readings from time 2 on are number.
func loseRows(number string) [][2]string {
	const lastS = 2 * (maxClosedGapCount + 5)
	steps := [][2]string{
		{"rule hot", "temp > 90"}, {"live a at=1", "50"}, {fmt.Sprintf("live a at=%d skip", lastS+1), number},
		{"backfill a at=2", number},
	}
	for timeS := 4; timeS <= lastS; timeS += 2 {
		steps = append(steps, [2]string{fmt.Sprintf("backfill a at=%d skip", timeS), number})
	}
	return steps
}

func TestUnreportedRowThatReturnsAfterManyGapsRaisesItsExcursion(t *testing.T) {
	for _, timeS := range []int{3, 5, 7, 13} {
		events := runSteps(t, append(loseRows("50"),
			[2]string{fmt.Sprintf("backfill a at=%d pending=%d", timeS, timeS), "95"}))
		expectEventCount(t, events, fmt.Sprintf("at %d: raised", timeS), 1)
	}
}

func TestEachClearThatReturnsAfterManyGapsRaisesTheExcursionAfterIt(t *testing.T) {
	steps := loseRows("95")
	for _, step := range []string{"backfill a at=3 pending=3", "backfill a at=5 returned=5"} {
		steps = append(steps, [2]string{step, "50"})
		events := runSteps(t, steps)
		expectEventCount(t, events, ": raised", 1)
		expectEventCount(t, events, ": undetermined", 1)
	}
}
