package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/schema"
)

const maxTwinCount, maxCoreCount, maxZoneRoundTripMs = 16, 1024, 10_000

// Twin is one shore node.
type Twin struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	// CoreCount, unless it is 0, limits the threads that run the twin's Go code at once.
	CoreCount int `json:"cores,omitempty"`
}

// Shore describes the twins of a run.
type Shore struct {
	// Twins is empty for the default of ListTwins.
	Twins []Twin `json:"twins,omitempty"`
	// ZoneRoundTripMs is the round trip between any two zones.
	ZoneRoundTripMs float64 `json:"zone_round_trip_ms,omitempty"`
}

// ListTwins returns Twins, or else three twins in the zones a, b and c.
func (s *Shore) ListTwins() []Twin {
	if len(s.Twins) == 0 {
		return []Twin{{Name: "twin-1", Zone: "a"}, {Name: "twin-2", Zone: "b"}, {Name: "twin-3", Zone: "c"}}
	}
	return s.Twins
}

// SelectTwins returns the names that a target "twin:NAME" or "zone:NAME" means, and none for any other.
func (s *Shore) SelectTwins(target string) (names []string) {
	for _, twin := range s.ListTwins() {
		if target == "twin:"+twin.Name || target == "zone:"+twin.Zone {
			names = append(names, twin.Name)
		}
	}
	return names
}

// GetZone returns the zone of the twin called nodeName or of TargetClients, or "" for any other node.
func (s *Scenario) GetZone(nodeName string) string {
	if nodeName == TargetClients {
		return s.Readers.Zone
	}
	for _, twin := range s.ListTwins() {
		if twin.Name == nodeName {
			return twin.Zone
		}
	}
	return ""
}

func (s *Shore) validate(readers Readers) error {
	twins := s.ListTwins()
	for index, twin := range twins {
		if err := schema.ValidateName(twin.Name); err != nil {
			return fmt.Errorf("twins[%d]: %w", index, err)
		}
		if err := schema.ValidateName(twin.Zone); err != nil {
			return fmt.Errorf("twins[%d]: zone %w", index, err)
		}
		if err := checkRange("cores", twin.CoreCount, 0, maxCoreCount); err != nil {
			return fmt.Errorf("twins[%d]: %w", index, err)
		}
		if slices.ContainsFunc(twins[:index], func(other Twin) bool { return other.Name == twin.Name }) {
			return fmt.Errorf("twins[%d]: the name %q is listed twice", index, twin.Name)
		}
		if prefix, _, _ := strings.Cut(twin.Name, "-"); slices.Contains(reservedNamePrefixes, prefix) {
			return fmt.Errorf("twins[%d]: the name %q starts with one of %q, which name other parts of a run", index,
				twin.Name, reservedNamePrefixes)
		}
	}
	if readers.Zone != "" && len(s.SelectTwins("zone:"+readers.Zone)) == 0 {
		return fmt.Errorf("readers.zone is %q, which is no twin's zone", readers.Zone)
	}
	return cmp.Or(
		checkRange("the number of twins", len(twins), topology.ReplicaCount, maxTwinCount),
		checkRange("zone_round_trip_ms", s.ZoneRoundTripMs, 0, maxZoneRoundTripMs))
}

// reservedNamePrefixes keeps a twin's name, which is also its directory's, apart from those of the other nodes and
// of the files in a run's data directory.
var reservedNamePrefixes = []string{
	TargetClients, "config", "credentials", "devices", "gateway", "hosts", "link", "lock", "logs", "network", "run",
	"sites",
}
