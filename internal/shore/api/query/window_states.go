package query

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// stateNames names the codes of a series.
type stateNames struct {
	// newest is the series' schema.Channel.States.
	newest string
	// byNumbering holds the first name of each code, for each schema.Channel.States that has been asked for.
	byNumbering map[string]map[float64]string
}

// listStateNames returns nil unless channel is a code.
func listStateNames(channel *schema.Channel) *stateNames {
	if !channel.IsCode() {
		return nil
	}
	return &stateNames{channel.States, map[string]map[float64]string{}}
}

func (n *stateNames) findName(numbering string, code float64) string {
	if n.byNumbering[numbering] == nil {
		names := map[float64]string{}
		for name, text := range schema.SplitStates(numbering) {
			if code, err := table.ParsePlainNumber(text); err == nil && names[code.Float()] == "" {
				names[code.Float()] = name
			}
		}
		n.byNumbering[numbering] = names
	}
	return n.byNumbering[numbering][code]
}

// namedState is the time of one code under one name.
type namedState struct {
	name       string
	code       float64
	durationMs int64
}

// formatName returns the name that state was written under. A code that had none takes that of the newest list. If the
// name is not known, the result lists the possible ones, or is the number.
func (n *stateNames) formatName(state *history.StateTime) string {
	number := strconv.FormatFloat(state.Code, 'f', -1, 64)
	if state.IsNumberingUnknown {
		return number
	}
	var names []string
	for _, numbering := range append([]string{state.Numbering}, state.OtherNumberings...) {
		name := cmp.Or(n.findName(numbering, state.Code), n.findName(n.newest, state.Code), number)
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

// nameStates adds up the states of window with one code and one name.
func (n *stateNames) nameStates(window *history.Window) (states []namedState) {
	for _, state := range window.States {
		name := n.formatName(&state)
		index := slices.IndexFunc(states, func(other namedState) bool {
			return other.code == state.Code && other.name == name
		})
		if index < 0 {
			index, states = len(states), append(states, namedState{name: name, code: state.Code})
		}
		states[index].durationMs += state.DurationMs
	}
	return states
}

func (n *stateNames) convertStates(window *history.Window) (states []*apiv1.StateTime, unknown *durationpb.Duration) {
	unknownMs := window.ToMs - window.FromMs
	for _, state := range n.nameStates(window) {
		states = append(states, &apiv1.StateTime{
			Code: state.code, Name: state.name, Duration: convertMilliseconds(state.durationMs),
		})
		unknownMs -= state.durationMs
	}
	return states, convertMilliseconds(unknownMs)
}

func convertMilliseconds(durationMs int64) *durationpb.Duration {
	return durationpb.New(time.Duration(durationMs) * time.Millisecond)
}

func (n *stateNames) packStates(packed *apiv1.PackedWindows, windows []history.Window) {
	for index := range windows {
		states := n.nameStates(&windows[index])
		packed.StateCounts = append(packed.StateCounts, uint32(len(states)))
		for _, state := range states {
			packed.StateCodes = append(packed.StateCodes, state.code)
			packed.StateNames = append(packed.StateNames, state.name)
			packed.StateDurationsMs = append(packed.StateDurationsMs, state.durationMs)
		}
	}
}
