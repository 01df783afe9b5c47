package query

import (
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// stateNames holds the first name of each of a channel's codes.
type stateNames map[float64]string

// listStateNames returns nil unless channel is a code.
func listStateNames(channel *schema.Channel) stateNames {
	if !channel.IsCode() {
		return nil
	}
	names := stateNames{}
	for name, text := range schema.SplitStates(channel.States) {
		if code, err := table.ParsePlainNumber(text); err == nil && names[code.Float()] == "" {
			names[code.Float()] = name
		}
	}
	return names
}

func (n stateNames) getName(code float64) string {
	if n[code] == "" {
		n[code] = strconv.FormatFloat(code, 'f', -1, 64)
	}
	return n[code]
}

func (n stateNames) convertStates(window *history.Window) (states []*apiv1.StateTime, unknown *durationpb.Duration) {
	unknownMs := window.ToMs - window.FromMs
	for _, state := range window.States {
		states = append(states, &apiv1.StateTime{
			Code: state.Code, Name: n.getName(state.Code), Duration: convertMilliseconds(state.DurationMs),
		})
		unknownMs -= state.DurationMs
	}
	return states, convertMilliseconds(unknownMs)
}

func convertMilliseconds(durationMs int64) *durationpb.Duration {
	return durationpb.New(time.Duration(durationMs) * time.Millisecond)
}

func (n stateNames) packStates(packed *apiv1.PackedWindows, windows []history.Window) {
	for index := range windows {
		packed.StateCounts = append(packed.StateCounts, uint32(len(windows[index].States)))
		for _, state := range windows[index].States {
			packed.StateCodes = append(packed.StateCodes, state.Code)
			packed.StateNames = append(packed.StateNames, n.getName(state.Code))
			packed.StateDurationsMs = append(packed.StateDurationsMs, state.DurationMs)
		}
	}
}
