package catalog

import (
	"encoding/json"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/topology"
)

// placementChange replaces the placement, unless another has been committed since BaseVersion.
type placementChange struct {
	// BaseVersion can exceed the catalog's after a restore, because the twins keep theirs.
	BaseVersion uint64          `json:"base_version"`
	Sites       []topology.Site `json:"sites"`
}

// NewPlacementCommand returns the command that commits sites as the successor of the placement with baseVersion.
func NewPlacementCommand(baseVersion uint64, sites []topology.Site) []byte {
	text, _ := json.Marshal(map[string]placementChange{"placement": {baseVersion, sites}}) // This type always encodes.
	return wire.AppendBytes([]byte{formatVersion}, text)
}

// changePlacement takes the version from cluster time, so that it exceeds any that a restore has lost.
func (s *State) changePlacement(timeMs int64, change *placementChange) *State {
	if s.Placement.Version > change.BaseVersion {
		return s
	}
	next := *s
	next.Placement = topology.Placement{Version: max(change.BaseVersion+1, uint64(max(timeMs, 0))), Sites: change.Sites}
	return &next
}
