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

func TestStateWithoutAKnownNumberingHasAllOfItsPossibleNames(t *testing.T) {
	const former, newest = "Stopped=0;Running=1", "Stopped=0;Idle=1;Running=2"
	window := history.Window{States: []history.StateTime{
		{Code: 0, DurationMs: 1, Numbering: former, OtherNumberings: []string{newest}},
		{Code: 1, DurationMs: 2, Numbering: former, OtherNumberings: []string{newest}},
		{Code: 2, DurationMs: 3, IsNumberingUnknown: true},
	}}
	expect.Equal(t, "states", listStateNames(&schema.Channel{States: newest}).nameStates(&window),
		[]namedState{{"Stopped", 0, 1}, {"Running or Idle", 1, 2}, {"2", 2, 3}})
}
