package deterministic

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
)

func (s *simulation) scheduleEvents() {
	for _, event := range s.Scenario.Events {
		at := s.start + event.AtS.Duration()
		end, hasEnd := event.GetEnd()
		undo := func() {}
		switch event.Action {
		case workload.ActionSetLink, workload.ActionLinkDown:
			s.timers.add(at, s.updateLink)
			undo = s.updateLink
		default:
			// The target is known only when the event occurs, so every candidate's disk is copied.
			restoreDisks := map[node]func(){}
			if event.Action == workload.ActionRollback {
				s.timers.add(at-event.AgeS.Duration(), func() {
					for _, candidate := range append(s.listReplicas(), s.selectDevices(event)...) {
						restoreDisks[candidate] = candidate.copyDisk()
					}
				})
			}
			s.timers.add(at, func() {
				var undos []func()
				for _, target := range s.selectTargets(event) {
					target.getProcess().newLogger().Info("fault", "action", event.Action, "for_s", (end - event.AtS.Duration()).Seconds())
					undos = append(undos, s.injectFault(event, target, restoreDisks[target]))
				}
				undo = func() {
					for _, undoOne := range undos {
						undoOne()
					}
				}
			})
		}
		if hasEnd {
			s.timers.add(s.start+end, func() { undo() })
		}
	}
}

func (s *simulation) updateLink() {
	s.conditions = s.Scenario.GetLinkAt(s.now - s.start)
	s.uplink.SetConditions(s.now, s.conditions)
	s.downlink.SetConditions(s.now, s.conditions)
	s.observeLink()
}

// injectFault applies event to target and returns the function that ends the fault.
func (s *simulation) injectFault(event workload.Event, target node, restoreDisk func()) (undo func()) {
	process := target.getProcess()
	replica, isReplica := target.(*replicaProcess)
	switch event.Action {
	case workload.ActionKill, workload.ActionWipe, workload.ActionRollback:
		// The promises cover one lost disk at a time, so a second one becomes a plain kill.
		isDiskLost := func(r *replicaProcess) bool { return r.hasLostDisk }
		if target.kill(); event.Action == workload.ActionKill || (isReplica && slices.ContainsFunc(s.replicas, isDiskLost)) {
			return target.boot
		}
		if isReplica {
			replica.hasLostDisk = true
		}
		if event.Action == workload.ActionWipe {
			target.wipeDisk()
		} else {
			restoreDisk()
		}
		return target.boot
	case workload.ActionPause:
		process.isPaused = true
		return func() { process.isPaused = false }
	case workload.ActionIsolate:
		replica.isIsolated = true
		return func() { replica.isIsolated = false }
	case workload.ActionClockStep:
		offset := time.Duration(float64(event.OffsetS) * float64(time.Second))
		process.wallOffset += offset
		return func() { process.wallOffset -= offset }
	default:
		target.injectDivergence()
		return func() {}
	}
}

func (s *simulation) listReplicas() (nodes []node) {
	for _, replica := range s.replicas {
		nodes = append(nodes, replica)
	}
	return nodes
}

func (s *simulation) selectDevices(event workload.Event) (nodes []node) {
	for _, index := range event.SelectDevices(s.Workload.Devices) {
		nodes = append(nodes, s.devices[index])
	}
	return nodes
}

func (s *simulation) selectTargets(event workload.Event) []node {
	leader := max(0, slices.IndexFunc(s.replicas, func(r *replicaProcess) bool { return r.isScheduled() && r.getStatus().IsLeader }))
	switch event.Target {
	case workload.TargetAllReplicas:
		return s.listReplicas()
	case workload.TargetActiveReplica:
		return []node{s.replicas[leader]}
	case workload.TargetStandbyReplica:
		return []node{s.replicas[(leader+1+s.random.IntN(len(s.replicas)-1))%len(s.replicas)]}
	case workload.TargetGateway:
		return []node{slices.MaxFunc(s.gateways, func(a, b *gatewayProcess) int { return len(a.connections) - len(b.connections) })}
	default:
		return s.selectDevices(event)
	}
}
