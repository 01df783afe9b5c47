package deterministic

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/twin"
)

// localReadInterval allows one or two reads between two barriers.
const localReadInterval = readInterval * 3 / 4

// apiReplica is the part of live.Replica that a read of values needs after its barrier.
type apiReplica struct {
	live.Replica
	process *replicaProcess
}

func (r apiReplica) GetTwin() *twin.Site { return r.process.getMachine().Twin }

func (r apiReplica) NowMs() (int64, bool) { return r.process.driver.GetMaxTimeMs(r.process.getNow()) }

func (r apiReplica) MayReadLocally() bool {
	return r.process.driver.MayReadLocally(r.process.getNow(), siteName)
}

// HasDistantPeers has every seed check local reads, whatever its delays.
func (apiReplica) HasDistantPeers() bool { return true }

func (r apiReplica) BeginPastRead() (uint64, func(context.Context, uint64) error) {
	return r.process.driver.GetOutputGate(siteName).BeginPastRead()
}

func newLiveSite(replica *replicaProcess) *live.Site {
	return live.NewSite(siteName, apiReplica{process: replica})
}

// readLocally presents the reader's position to the next replica, as the Go client does after a failover. It sends no
// message and draws no random number.
func (r *reader) readLocally() {
	r.localRequestCount++
	replica := r.replicas[r.localRequestCount%len(r.replicas)]
	read := r.session.BeginRead(r.now, siteName)
	if !replica.isScheduled() || replica.getMachine() == nil || len(read.Positions) == 0 {
		return
	}
	getElapsed := func() time.Duration { return 0 }
	if site := newLiveSite(replica).BeginLocalRead(read.Positions[0], getElapsed); site != nil {
		r.localReadCount++
		r.session.FinishRead(read, r.readDevice(site, replica, r.getTrueTimeMs(), getElapsed))
	}
}

// listPositions returns those of a reply that holds position.
func (r *reader) listPositions(
	site *live.Site, position live.Position, getElapsed func() time.Duration,
) []*apiv1.ReadPosition {
	positions, err := site.ListPositions(position, getElapsed)
	r.recordError(err)
	return positions
}
