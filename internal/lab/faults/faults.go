// Package faults defines what each event of a scenario does to a site. Real processes and the
// simulation implement Site, and differ only in how they wait for a Step's time.
package faults

import (
	"errors"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
)

// State is the sum of the faults in force on a node, so that overlapping events compose.
type State struct {
	KillCount, PauseCount, IsolateCount int
	ClockOffset                         time.Duration
}

// Add counts event in if sign is 1, and out again if sign is -1.
func (s *State) Add(event *workload.Event, sign int) {
	switch event.Action {
	case workload.ActionKill, workload.ActionWipe, workload.ActionRollback, workload.ActionRestore,
		workload.ActionRecover:
		s.KillCount += sign
	case workload.ActionPause:
		s.PauseCount += sign
	case workload.ActionIsolate:
		s.IsolateCount += sign
	case workload.ActionClockStep:
		s.ClockOffset += time.Duration(sign) * event.OffsetS.Duration()
	}
}

// Node is one process across its restarts.
type Node interface {
	GetName() string
	// IsFaulty reports whether the node is down, paused or isolated.
	IsFaulty() bool
	// ChangeFaults applies change to the node's State, and brings the process into the result.
	ChangeFaults(change func(*State)) error
	CopyDisk() (DiskCopy, error)
	// WipeDisk is called only while the node is killed.
	WipeDisk() error
	InjectDivergence()
}

// DiskCopy is a state of a node's disk that a crash could have left.
type DiskCopy struct {
	// Restore replaces the disk of the killed node.
	Restore func() error
	// Discard frees the copy, restored or not.
	Discard func() error
}

// Site is the set of nodes and the link that events act on.
type Site interface {
	ListReplicas() []Node
	ListGateways() []Node
	// ListDevices returns the nodes that run the devices of event's target.
	ListDevices(event *workload.Event) []Node
	// FindLeader and FindActiveGateway return a node's name, or "" if no node has that role.
	FindLeader() string
	FindActiveGateway() string
	// CopyShore takes the state that action, restore or recover, returns to. Restore is called while all
	// replicas are killed. It destroys their disks and starts a new epoch from the copy.
	CopyShore(action string) (DiskCopy, error)
	// UpdateLink sets the link to the scenario's conditions at the present time.
	UpdateLink() error
	// ChangeGuards adds thresholds to every stream, or removes them.
	ChangeGuards(thresholds []float64, isSet bool) error
	// RunOnNodes calls action for each of nodes, as simultaneously as the site allows.
	RunOnNodes(nodes []Node, action func(Node) error) error
	// RecordEvent is called once event has taken effect on targets.
	RecordEvent(event *workload.Event, targets []Node)
}

// Step is one part of an event. At counts from the workload's start.
type Step struct {
	At  time.Duration
	Run func() error
	// StartsEpoch means that Run restores or recovers the site.
	StartsEpoch bool
}

// playback is the state that the steps of one event share.
type playback struct {
	site    Site
	event   workload.Event
	targets []Node
	copies  map[Node]DiskCopy
	// shore is set if the event starts an epoch.
	shore DiskCopy
}

// ListSteps returns the steps of event, which must run in order.
func ListSteps(site Site, event workload.Event) (steps []Step) {
	p := &playback{site: site, event: event, copies: map[Node]DiskCopy{}}
	if event.Action == workload.ActionRollback {
		steps = append(steps, Step{At: (event.AtS - event.AgeS).Duration(), Run: p.copyDisks})
	}
	if event.StartsEpoch() {
		steps = append(steps, Step{At: (event.AtS - event.AgeS).Duration(), Run: p.copyShore})
	}
	steps = append(steps, Step{At: event.AtS.Duration(), Run: p.start, StartsEpoch: event.StartsEpoch()})
	if end, hasEnd := event.GetEnd(); hasEnd {
		steps = append(steps, Step{At: end, Run: p.end})
	}
	return steps
}

// copyDisks copies every candidate's disk, because the target is known only when the event starts.
func (p *playback) copyDisks() (err error) {
	for _, candidate := range p.listCandidates() {
		if p.copies[candidate], err = candidate.CopyDisk(); err != nil {
			return err
		}
	}
	return nil
}

func (p *playback) copyShore() (err error) {
	p.shore, err = p.site.CopyShore(p.event.Action)
	return err
}

func (p *playback) start() (err error) {
	switch {
	case p.event.ChangesLink():
		err = p.site.UpdateLink()
	case p.event.Action == workload.ActionGuards:
		err = p.site.ChangeGuards(p.event.ListThresholds(), true)
	default:
		p.targets = p.selectTargets()
		err = p.site.RunOnNodes(p.targets, p.injectFault)
	}
	if err == nil && p.event.StartsEpoch() {
		err = errors.Join(p.shore.Restore(), p.shore.Discard())
	}
	if err == nil {
		p.site.RecordEvent(&p.event, p.targets)
	}
	for _, diskCopy := range p.copies {
		err = errors.Join(err, diskCopy.Discard())
	}
	return err
}

func (p *playback) injectFault(target Node) error {
	if err := target.ChangeFaults(func(state *State) { state.Add(&p.event, 1) }); err != nil {
		return err
	}
	switch p.event.Action {
	case workload.ActionWipe:
		return target.WipeDisk()
	case workload.ActionRollback:
		return p.copies[target].Restore()
	case workload.ActionDiverge:
		target.InjectDivergence()
	}
	return nil
}

func (p *playback) end() error {
	if p.event.ChangesLink() {
		return p.site.UpdateLink()
	}
	if p.event.Action == workload.ActionGuards {
		return p.site.ChangeGuards(p.event.ListThresholds(), false)
	}
	return p.site.RunOnNodes(p.targets, func(target Node) error {
		return target.ChangeFaults(func(state *State) { state.Add(&p.event, -1) })
	})
}

// listCandidates returns every node that the event's target can mean.
func (p *playback) listCandidates() []Node {
	switch {
	case p.event.TargetsReplica():
		return p.site.ListReplicas()
	case p.event.Target == workload.TargetGateway:
		return p.site.ListGateways()
	default:
		return p.site.ListDevices(&p.event)
	}
}

// selectTargets resolves the event's target now. A role that no node holds at the moment, such as
// the leader during an election, means the first candidate that is not already faulty.
func (p *playback) selectTargets() []Node {
	candidates := p.listCandidates()
	var activeName string
	switch p.event.Target {
	case workload.TargetActiveReplica, workload.TargetStandbyReplica:
		activeName = p.site.FindLeader()
	case workload.TargetGateway:
		activeName = p.site.FindActiveGateway()
	default:
		return candidates
	}
	if healthy := slices.DeleteFunc(slices.Clone(candidates), Node.IsFaulty); len(healthy) > 0 {
		candidates = healthy
	}
	index := slices.IndexFunc(candidates, func(candidate Node) bool {
		return (candidate.GetName() == activeName) != (p.event.Target == workload.TargetStandbyReplica)
	})
	return []Node{candidates[max(0, index)]}
}
