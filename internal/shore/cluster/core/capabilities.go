package core

import (
	"fmt"

	"twinsync.example/twinsync/internal/protocol/capability"
)

// A leader activates a capability with an entry, once every twin of the topology reports it and the state machine
// agrees. A twin can return to an older release while that entry is in flight. It then stops before it applies the
// entry, like one that returns later, so the race costs a replica and no answer.

// gateCheckIntervalMs limits the calls of a CapabilityGate, which can visit every device, for weeks.
const gateCheckIntervalMs = 1000

// CapabilityGate is a StateMachine with gateways and devices. Without one, a capability that concerns those is never
// activated.
type CapabilityGate interface {
	// SelectSupported returns those of candidates that no gateway or device holds back, as of the last entry.
	SelectSupported(candidates capability.Set) capability.Set
}

// activation is the applier's part in activating capabilities.
type activation struct {
	// activatable holds the inactive capabilities that the state machine has lately agreed to.
	activatable capability.Set
	// jobResult and jobTimeMs describe the last call of the CapabilityGate. They belong to the apply jobs.
	jobResult capability.Set
	jobTimeMs int64
}

// activateCapabilities runs in the apply job. It sets entry.Capabilities, and fails if this build lacks one.
func (a *applier) activateCapabilities(entry *committedEntry) error {
	entry.Capabilities = a.jobAgreement.Capabilities | entry.activated
	if entry.Capabilities == a.jobAgreement.Capabilities {
		return nil
	}
	registry := a.replica.node.options.Capabilities
	if err := registry.CheckActive(entry.Capabilities); err != nil {
		return err
	}
	a.jobAgreement.Capabilities = entry.Capabilities
	a.replica.logger.Info("capabilities are active", "index", entry.Index, "names", registry.Format(entry.activated))
	return nil
}

// findActivatable runs in the apply job, after entry.
func (a *applier) findActivatable(entry *committedEntry) capability.Set {
	registry, state := a.replica.node.options.Capabilities, &a.activation
	candidates := registry.GetSet() &^ entry.Capabilities
	gate, hasGate := a.machine.(CapabilityGate)
	switch {
	case candidates == 0 || entry.isSuspended:
		return 0
	case !hasGate:
		return candidates & registry.GetShoreSet()
	case entry.TimeMs/gateCheckIntervalMs != state.jobTimeMs/gateCheckIntervalMs:
		state.jobResult, state.jobTimeMs = gate.SelectSupported(candidates), entry.TimeMs
	}
	return candidates & state.jobResult
}

// selectActivated returns the capabilities that the leader's next entry activates.
func (r *replica) selectActivated() capability.Set {
	n, selected := r.node, r.applier.activation.activatable
	// A peer's newer topology can have another twin, or a hold.
	if selected == 0 || n.topology.HoldsCapabilities || n.GetNewestGeneration() > n.topology.Generation ||
		!r.isPlanned() || !r.isReady() || n.stopping {
		return 0
	}
	for _, node := range n.topology.Nodes {
		selected &= n.getSupportedCapabilities(node.Name)
	}
	return selected
}

// getSupportedCapabilities returns the empty set for a node that has not reported lately.
func (n *Node) getSupportedCapabilities(name string) capability.Set {
	if name == n.options.Name {
		return n.options.Capabilities.GetSet()
	}
	if p := n.findPeer(name); n.isHeard(p) && !p.isForeign {
		return p.state.supported
	}
	return 0
}

// findActiveCapabilities returns those that are active on any replica of the node.
func (n *Node) findActiveCapabilities() (active capability.Set) {
	if n.options.Capabilities.GetSet() != 0 {
		for _, r := range n.replicas {
			active |= r.applier.agreement.Capabilities
		}
	}
	return active
}

// stopIfTooOld spares an older release the copy of a site that it could not apply.
func (n *Node) stopIfTooOld(p *peer) {
	if err := n.options.Capabilities.CheckActive(p.state.active); err != nil && !p.isForeign {
		n.Fail(fmt.Errorf("twin %s reports: %w", p.name, err))
	}
}

// CapabilityState describes a capability that is active on a site, or that some twin supports.
type CapabilityState struct {
	Bit      capability.Set
	IsActive bool
	// IsHeld is topology.Topology.HoldsCapabilities, unless IsActive.
	IsHeld bool
	// LackingTwins holds those that run an older release or do not report, unless IsActive.
	LackingTwins []string
}

// ListCapabilities describes those of site, in ascending order.
func (n *Node) ListCapabilities(site string) (states []CapabilityState) {
	var active, known capability.Set
	if r := n.findReplica(site); r != nil {
		active = r.applier.agreement.Capabilities
	}
	for _, node := range n.topology.Nodes {
		known |= n.getSupportedCapabilities(node.Name)
	}
	for bit := range (active | known).Iterate {
		state := CapabilityState{Bit: bit, IsActive: active.Has(bit)}
		for _, node := range n.topology.Nodes {
			if !state.IsActive && !n.getSupportedCapabilities(node.Name).Has(bit) {
				state.LackingTwins = append(state.LackingTwins, node.Name)
			}
		}
		state.IsHeld = n.topology.HoldsCapabilities && !state.IsActive
		states = append(states, state)
	}
	return states
}
