package deterministic

import (
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
)

// checkSupport returns an error if the scenario has a part that the simulation does not model.
func checkSupport(scenario *workload.Scenario) error {
	if len(scenario.Twins) > 0 || scenario.ZoneRoundTripMs > 0 {
		return errors.New("the simulation does not model twins or zone_round_trip_ms; use bench")
	}
	for _, event := range scenario.Events {
		if _, isImpairment := event.ToImpairment(); isImpairment || event.Action == workload.ActionSlowDisk {
			return fmt.Errorf("the simulation does not model %s of %s; use bench", event.Action, event.Target)
		}
	}
	if slices.ContainsFunc(scenario.Events, func(e workload.Event) bool { return e.Action == workload.ActionStop }) {
		return errors.New("the simulation does not model stop; use bench")
	}
	return nil
}

func (faultSite) ChangePaths(func(*faults.Paths)) error { return errors.ErrUnsupported }
