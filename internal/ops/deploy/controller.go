package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/protocol/topology"
)

const (
	// defaultReplaceAfter outlasts a reboot and the exchange of a part, which are cheaper than a copy of history.
	defaultReplaceAfter = 15 * time.Minute
	// minReplaceAfter outlasts the restart of a twin's process.
	minReplaceAfter = 5 * time.Second
	defaultMaxMoves = 4
)

// Placement says who moves the replicas of running sites.
type Placement struct {
	// IsManual leaves that to `apply`, which moves all at once, and only to even out their counts.
	IsManual bool `yaml:"manual,omitempty"`
	// MaxMoves and ReplaceAfter are those of topology.ControllerOptions, or 0 for the defaults.
	MaxMoves     int           `yaml:"max_moves,omitempty"`
	ReplaceAfter time.Duration `yaml:"replace_after,omitempty"`
}

func (p Placement) validate() error {
	switch {
	case p.IsManual && (p.MaxMoves != 0 || p.ReplaceAfter != 0):
		return errors.New("placement: max_moves and replace_after have no effect with manual")
	case p.MaxMoves < 0:
		return fmt.Errorf("placement: max_moves is %d; expected at least 1", p.MaxMoves)
	case p.ReplaceAfter != 0 && p.ReplaceAfter < minReplaceAfter:
		return fmt.Errorf("placement: replace_after is %v; expected at least %v", p.ReplaceAfter, minReplaceAfter)
	}
	return nil
}

func (p Placement) getControllerOptions() topology.ControllerOptions {
	if p.IsManual {
		return topology.ControllerOptions{}
	}
	return topology.ControllerOptions{
		MaxMoves: cmp.Or(p.MaxMoves, defaultMaxMoves), ReplaceAfter: cmp.Or(p.ReplaceAfter, defaultReplaceAfter),
	}
}

// listUnknownQuorumLosses covers the replicas of which `apply` knows nothing: those that the controller can have moved,
// and those that a draining twin can still hold.
func (r *renderer) listUnknownQuorumLosses() (effects []string) {
	previous := &r.previous.Topology
	var draining, active []string
	for _, node := range previous.Nodes {
		if _, isKept := r.next.Topology.FindNode(node.Name); !isKept && node.IsDraining {
			draining = append(draining, node.Name)
		} else if !isKept {
			active = append(active, node.Name)
		}
	}
	if len(draining) > topology.ReplicaCount/2 {
		effects = append(effects, fmt.Sprintf("a site loses its quorum if two of its replicas are still on %s; "+
			"check that `twinsync status` shows no replica there", strings.Join(draining, ", ")))
	}
	if previous.Controller.IsEnabled() && previous.HasSpareNode() && len(active) > topology.ReplicaCount/2 {
		effects = append(effects, fmt.Sprintf("a site loses its quorum if the controller has put two of its replicas "+
			"on %s; drain those twins first, or remove one at a time", strings.Join(active, ", ")))
	}
	return effects
}
