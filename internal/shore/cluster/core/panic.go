package core

import (
	"fmt"
	"runtime/debug"
	"strings"

	"go.etcd.io/raft/v3"
)

// machinePanic is the error of a job in which a state machine has panicked.
type machinePanic struct {
	replica *replica
	value   any
	stack   []byte
}

func (p *machinePanic) Error() string {
	summary, _, _ := strings.Cut(fmt.Sprint(p.value), "\n")
	return "has stopped until the node restarts, because its state machine panicked: " + summary
}

// submitMachineJob queues a job that calls the state machine. A panic in it stops only this replica: the same entry
// would otherwise end every node of the site, with all their other sites, at each start.
func (r *replica) submitMachineJob(queue *jobQueue, run func() error, complete func()) {
	r.node.submit(queue, func() (err error) {
		defer func() {
			if value := recover(); value != nil {
				r.log.DisableStore()
				err = &machinePanic{r, value, debug.Stack()}
			}
		}()
		return run()
	}, complete)
}

// stopReplica ends the replica's part in Raft. Its job stays at the head of its queue, so a partly applied state
// gets no further entry and no snapshot. Its reports continue, because restarted peers wait for them.
func (p *machinePanic) stopReplica() {
	r := p.replica
	r.logger.Error("the site stops on this node, because its state machine panicked", "applied_index", r.applier.index,
		"panic", fmt.Sprint(p.value), "stack", string(p.stack))
	r.raft.processOutput()
	r.err = p
	r.raft.changeRole(raft.StateFollower, raft.None)
	r.receiver.abort()
	r.cancelRequests(r.newUnavailableError())
}

// reopenIfSuperseded replaces a stopped replica with an empty one if an operator has restored or recovered the site on
// a peer. A restart would not do that, because it applies the same log before it hears the peer.
func (r *replica) reopenIfSuperseded() {
	if r.applier.queue.isRunning() || r.snapshots.queue.isRunning() || r.transferQueue.isRunning() {
		return
	}
	n := r.node
	for _, p := range n.peers {
		if report, _ := r.getRecentReport(p); r.lineage.isSupersededBy(report) {
			r.logger.Warn("discarding the stopped replica, because a newer lineage of the site replaces it")
			n.deleteReplica(r)
			log := n.disk.CreateLog(r.site)
			log.Lineage, log.WasDiscarded = report.lineage, true
			n.addReplica(log)
			return
		}
	}
}
