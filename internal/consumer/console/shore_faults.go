package console

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// listRedundancyFaults names what any ready replica misses. One that is cut off would name all of its peers.
func (r siteReplicas) listRedundancyFaults() []string {
	lines := map[string]bool{}
	for _, status := range r {
		if !status.Replica.GetReady() {
			continue
		}
		for _, twin := range status.Replica.GetMissingTwins() {
			lines[fmt.Sprintf("TWIN MISSING: %s is down, unreachable or not ready; stop no other twin", twin)] = true
		}
		for _, path := range status.Replica.GetBrokenPaths() {
			lines[fmt.Sprintf("PATH BROKEN: %s does not reach %s; check the address and the firewall, both ways",
				path.Source, path.Twin)] = true
		}
	}
	return slices.Sorted(maps.Keys(lines))
}

// describeClockOffset returns "" unless most twins' wall clocks contradict cluster time.
func (r siteReplicas) describeClockOffset() string {
	var offsets []time.Duration
	for _, status := range r {
		if offset := status.Replica.GetClockOffset(); offset != nil {
			offsets = append(offsets, offset.AsDuration())
		}
	}
	if len(offsets) == 0 {
		return ""
	}
	slices.Sort(offsets)
	const advice = "the twins' clocks; see docs/clocks.md"
	if lead := -offsets[len(offsets)/2]; lead > clock.MaxSkew {
		return fmt.Sprintf("CLUSTER TIME IS %v AHEAD of %s", lead.Round(time.Second), advice)
	} else if lag := offsets[(len(offsets)-1)/2]; lag > clock.MaxSkew {
		return fmt.Sprintf("CLUSTER TIME IS %v BEHIND %s", lag.Round(time.Second), advice)
	}
	return ""
}
