package deterministic

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/protocol/capability"
)

// The capabilities of the newer release. An active one changes the digest of every entry.
const (
	shoreCapability capability.Set = 1 << (63 - iota)
	siteCapability
)

// restartTime is that of a node which changes its release, and of one that is given the newer release after a refusal.
const restartTime = 300 * time.Millisecond

// ReleaseChange restarts a node with the newer or the older release. It needs Options.UsesCatalog. The run ends only
// once the newer release's capabilities are active, so each node's last change must be an upgrade.
type ReleaseChange struct {
	At      time.Duration
	Node    string
	IsNewer bool
}

// UpgradeResult counts the nodes that have returned to the older release too late.
type UpgradeResult struct{ RefusedTwinCount, RefusedDeviceCount int }

// releaseState is a process's part in Options.ReleaseChanges.
type releaseState struct {
	// isNewerInstalled takes effect with the next start.
	isNewerInstalled, isNewer, hasRunNewer bool
	// mustBeRefused means that the process has started with the older release after the site's activation.
	mustBeRefused bool
}

// startRelease returns the capabilities with which the process starts.
func (p *process) startRelease() capability.Registry {
	state := &p.release
	state.isNewer, state.hasRunNewer = state.isNewerInstalled, state.hasRunNewer || state.isNewerInstalled
	state.mustBeRefused = !state.isNewer && p.activated.Has(siteCapability) && !p.hasRollback()
	if !state.isNewer {
		return nil
	}
	return append(slices.Clone(capability.Supported), capability.Definition{Bit: shoreCapability, Name: "shore"},
		capability.Definition{Bit: siteCapability, Name: "site", ConcernsGateways: true, ConcernsDevices: true})
}

// upgradableNode is a twin, a gateway or a device.
type upgradableNode interface {
	ChangeFaults(change func(*faults.State)) error
	getProcess() *process
}

func (p *process) getProcess() *process { return p }

// listNodes returns the twins first.
func (s *simulation) listNodes() (nodes []upgradableNode) {
	for _, r := range s.replicas {
		nodes = append(nodes, r)
	}
	for _, g := range s.gateways {
		nodes = append(nodes, g)
	}
	for _, d := range s.devices {
		nodes = append(nodes, d)
	}
	return nodes
}

func (s *simulation) scheduleReleaseChanges() {
	for _, change := range s.ReleaseChanges {
		for _, node := range s.listNodes() {
			if node.getProcess().name == change.Node {
				s.timers.add(s.start+change.At, func() { s.changeRelease(node, change.IsNewer) })
			}
		}
	}
}

func (s *simulation) changeRelease(node upgradableNode, isNewer bool) {
	node.getProcess().release.isNewerInstalled, s.lastRestartEnd = isNewer, s.now+restartTime
	s.recordError(node.ChangeFaults(func(state *faults.State) { state.KillCount++ }))
	s.timers.add(s.lastRestartEnd, func() {
		s.recordError(node.ChangeFaults(func(state *faults.State) { state.KillCount-- }))
	})
}

// checkActivation fails unless every node that active concerns has had the newer release.
func (s *simulation) checkActivation(active capability.Set) {
	for index, node := range s.listNodes() {
		isConcerned := active.Has(siteCapability) || active.Has(shoreCapability) && index < len(s.replicas)
		if p := node.getProcess(); isConcerned && !p.release.hasRunNewer {
			s.recordError(fmt.Errorf("the capabilities %x are active before the upgrade of %s", active, p.name))
		}
	}
}

// handleStop takes the error with which a twin's node has stopped or failed to start, or nil.
func (r *replicaProcess) handleStop(err error) {
	if !errors.Is(err, capability.ErrTooOld) || r.release.isNewer {
		r.require(err)
		return
	}
	r.checkActivation(shoreCapability)
	r.upgradeResult.RefusedTwinCount++
	r.timers.add(r.now, func() { r.changeRelease(r, true) })
	r.kill()
}

func (r *replicaProcess) listActiveCapabilities() (active capability.Set) {
	for _, state := range r.driver.ListCapabilities(siteName) {
		if state.IsActive {
			active |= state.Bit
		}
	}
	return active & (shoreCapability | siteCapability)
}

// checkReleases requires that no older twin applies an active capability, and that no older device is accepted after
// it.
func (s *simulation) checkReleases() {
	if len(s.ReleaseChanges) == 0 || s.now%twinPollInterval != 0 {
		return
	}
	for _, r := range s.replicas {
		if !r.isRunning {
			continue
		}
		active := r.listActiveCapabilities()
		if s.activated |= active; active != 0 && !r.release.isNewer {
			r.require(errors.New("has applied a capability that its release lacks"))
		}
		s.checkActivation(active)
	}
	for _, d := range s.devices {
		if !d.isRunning || !d.release.mustBeRefused {
			continue
		}
		if status := d.sender.GetStatus(d.getNow()); status.Accepted {
			d.require(errors.New("is accepted with the older release after the activation"))
		} else if strings.Contains(status.Refusal, capability.ErrTooOld.Error()) {
			s.upgradeResult.RefusedDeviceCount++
			d.release.mustBeRefused = false
		}
	}
}

// isUpgradeDone reports whether every serving twin has both capabilities, unless a node has ended for good.
func (s *simulation) isUpgradeDone() bool {
	hasEnded := func(node upgradableNode) bool { return node.getProcess().IsFaulty() }
	return len(s.ReleaseChanges) == 0 || slices.ContainsFunc(s.listNodes(), hasEnded) ||
		!slices.ContainsFunc(s.replicas, func(r *replicaProcess) bool {
			return r.listActiveCapabilities() != shoreCapability|siteCapability
		})
}
