// Package faults defines what each event of a scenario does to a site. Real processes and the
// simulation implement Site, and differ only in how they wait for a Step's time.
package faults

import (
	"errors"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
)

// State is the sum of the faults in force on a node, so that overlapping events compose.
type State struct {
	KillCount, PauseCount, IsolateCount int
	ClockOffset                         time.Duration
	// StopCount is the part of KillCount that lets the process shut down first.
	StopCount int
	// SyncDelay is added to each sync of the node's disk.
	SyncDelay time.Duration
}

// Add counts event in if sign is 1, and out again if sign is -1.
func (s *State) Add(event *workload.Event, sign int) {
	switch event.Action {
	case workload.ActionKill, workload.ActionWipe, workload.ActionRollback, workload.ActionRestore,
		workload.ActionRecover:
		s.KillCount += sign
	case workload.ActionStop:
		s.KillCount, s.StopCount = s.KillCount+sign, s.StopCount+sign
	case workload.ActionPause:
		s.PauseCount += sign
	case workload.ActionIsolate:
		s.IsolateCount += sign
	case workload.ActionClockStep:
		s.ClockOffset += time.Duration(sign) * event.OffsetS.Duration()
	case workload.ActionSlowDisk:
		s.SyncDelay += time.Duration(sign) * time.Duration(event.DelayMs*float64(time.Millisecond))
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
	GetShore() *workload.Shore
	// ListReplicas returns the twins that hold the site, and ListTwins all twins.
	ListReplicas() []Node
	ListTwins() []Node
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
	// ChangePaths applies change to the site's Paths, and brings the network into the result.
	ChangePaths(change func(*Paths)) error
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
	// impairment is set from the start of an event that changes paths.
	impairment *impairment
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
	for index, period := range event.ListPeriods() {
		if index == 0 {
			steps = append(steps, Step{At: period.From, Run: p.start, StartsEpoch: event.StartsEpoch()})
		} else {
			steps = append(steps, Step{At: period.From, Run: func() error { return p.setInForce(true) }})
		}
		if event.ForS != nil {
			steps = append(steps, Step{At: period.To, Run: func() error { return p.setInForce(false) }})
		}
	}
	return steps
}

// copyDisks copies every candidate's disk, because the target is known only when the event starts.
func (p *playback) copyDisks() (err error) {
	for _, candidate := range listCandidates(p.site, &p.event) {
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
	p.targets = selectTargets(p.site, &p.event, nil)
	if event, isImpairment := p.event.ToImpairment(); isImpairment {
		p.impairment = newImpairment(p.site, &event, p.targets)
	}
	err = p.setInForce(true)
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

// setInForce applies the event to what start has selected, or undoes it.
func (p *playback) setInForce(isInForce bool) error {
	switch {
	case p.event.ChangesLink():
		return p.site.UpdateLink()
	case p.event.Action == workload.ActionGuards:
		return p.site.ChangeGuards(p.event.ListThresholds(), isInForce)
	case p.impairment != nil:
		return p.site.ChangePaths(func(paths *Paths) { paths.setInForce(p.impairment, isInForce) })
	case isInForce:
		return p.site.RunOnNodes(p.targets, p.injectFault)
	}
	return p.site.RunOnNodes(p.targets, func(target Node) error {
		return target.ChangeFaults(func(state *State) { state.Add(&p.event, -1) })
	})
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
