package query

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStatesKeepTheNamesThatTheyWereWrittenUnder(t *testing.T) {
	const former, newest = "Stopped=0;Running=1", "Stopped=0;Idle=1;Running=2;Fault=3"
	var window history.Window
	for _, code := range []float64{0, 1, 3, 4} {
		window.States = append(window.States, history.StateTime{Code: code, DurationMs: 10, Numbering: former},
			history.StateTime{Code: code, DurationMs: 1, Numbering: newest})
	}
	expect.Equal(t, "states", listStateNames(&schema.Channel{States: newest}).nameStates(&window),
		[]namedState{{"Stopped", 0, 11}, {"Running", 1, 10}, {"Idle", 1, 1}, {"Fault", 3, 11}, {"4", 4, 11}})
}
