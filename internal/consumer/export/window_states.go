package export

import (
	"math"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/table"
)

type stateRecord struct {
	Name    string  `parquet:"name,dict" json:"name"`
	Code    float64 `parquet:"code" json:"code"`
	Seconds float64 `parquet:"seconds" json:"seconds"`
}

// addStates gives records, the windows of packed, their states.
func addStates(records []windowRecord, packed *apiv1.PackedWindows) {
	next := 0
	for index, count := range packed.GetStateCounts() {
		record := &records[index]
		unknownMs := record.ToMs - record.FromMs
		for range count {
			durationMs := packed.StateDurationsMs[next]
			record.States = append(record.States,
				stateRecord{packed.StateNames[next], packed.StateCodes[next], float64(durationMs) / 1000})
			unknownMs -= durationMs
			next++
		}
		record.UnknownStateSeconds = new(float64(unknownMs) / 1000)
	}
}

// formatStates returns the seconds in each state, as in "Running=540|Stopped=60".
func (o *Options) formatStates(states []stateRecord) string {
	var pairs []string
	milliseconds := map[string]float64{}
	// A state has two codes in the window in which it was renumbered.
	for _, state := range states {
		if _, isListed := milliseconds[state.Name]; !isListed {
			pairs = append(pairs, state.Name)
		}
		milliseconds[state.Name] += math.Round(state.Seconds * 1000)
	}
	for index, name := range pairs {
		pairs[index] = name + "=" + o.formatFloat(milliseconds[name]/1000)
	}
	return table.EscapeFormula(strings.Join(pairs, "|"))
}
