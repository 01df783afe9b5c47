package alarm

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// returnLostRow returns the events of a frame with readings from time 1 on. The earlier frames had 50, 95, a lost
// row, 95 and 50.
func returnLostRow(t *testing.T, readings string) string {
	s := &scenario{engine: NewEngine(), nowMs: startMs, schema: expect.Must(schema.New([]schema.Channel{
		{Name: "temp", Bound: 0.1, MaxBound: 1, Interval: time.Second},
		{Name: "flow", Bound: 0.1, MaxBound: 1, Interval: time.Second},
	}))}
	for _, step := range [][2]string{
		{"devices a", ""}, {"rule hot", "temp > 90"}, {"live a at=1", "50"}, {"live a at=6 skip", "50"},
		{"backfill a at=2", "95"}, {"backfill a at=4 skip", "95 50"}, {"backfill a at=1 returned=3", readings},
	} {
		s.output.Reset()
		command, arguments, err := datadriven.ParseLine(step[0])
		expect.NoError(t, err, s.runCommand(&datadriven.TestData{Cmd: command, CmdArgs: arguments, Input: step[1]}))
		s.finishEntry()
	}
	return s.output.String()
}

func TestReturnedRowSplitsAnExcursion(t *testing.T) {
	events := returnLostRow(t, "50 95 50 95 50")
	expect.Equal(t, "time in "+events, strings.Contains(events, "at 4: raised"), true)
}

func TestReturnedRowAtTheEndOfItsFrameSplitsAnExcursion(t *testing.T) {
	events := returnLostRow(t, "50 95 50")
	expect.Failure(t, !strings.Contains(events, "at 4: raised"), "the events are %q", events)
}
