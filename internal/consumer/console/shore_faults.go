package console

import (
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
)

// printRedundancy names what any ready one of replicas misses. One that is cut off would name all of its peers.
func (p *Printer) printRedundancy(replicas map[string]*apiv1.SiteStatus) {
	lines := map[string]bool{}
	for _, status := range replicas {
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
	for _, line := range slices.Sorted(maps.Keys(lines)) {
		p.printText("  redundancy", line)
	}
}

// printClockOffset reports cluster time that most twins' wall clocks contradict.
func (p *Printer) printClockOffset(replicas map[string]*apiv1.SiteStatus) {
	var offsets []time.Duration
	for _, status := range replicas {
		if offset := status.Replica.GetClockOffset(); offset != nil {
			offsets = append(offsets, offset.AsDuration())
		}
	}
	if len(offsets) == 0 {
		return
	}
	slices.Sort(offsets)
	const advice = `the twins' clocks; see "Cluster time" in docs/replication.md`
	if lead := -offsets[len(offsets)/2]; lead > clock.MaxSkew {
		p.printText("  clocks", fmt.Sprintf("CLUSTER TIME IS %v AHEAD of %s", lead.Round(time.Second), advice))
	} else if lag := offsets[(len(offsets)-1)/2]; lag > clock.MaxSkew {
		p.printText("  clocks", fmt.Sprintf("CLUSTER TIME IS %v BEHIND %s", lag.Round(time.Second), advice))
	}
}
