package twin

import (
	"context"
	"log/slog"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/store"
)

// ListPeerReplicas returns the sealed files of the site's other replicas.
type ListPeerReplicas func(context.Context) []store.PeerReplica

// rollupRepair compares a replica's expired rollups with its peers' once per partition length. No digest covers them.
type rollupRepair struct {
	*maintainer
	listPeers ListPeerReplicas
	dueTime   time.Duration
}

// repairIfDue compares at most one file, so that sealing goes on in between.
func (r *rollupRepair) repairIfDue(ctx context.Context, logger *slog.Logger) {
	if clock.Now() < r.dueTime {
		return
	}
	state := r.captureSealState()
	if state.HorizonMs == 0 {
		return
	}
	name, isRepaired, err := r.sealer.RepairRollups(ctx, state, r.listPeers(ctx))
	if name == "" || err != nil {
		r.dueTime = clock.Now() + r.sealer.GetPartitionLength()
	}
	if err != nil && ctx.Err() == nil {
		logger.Warn("comparing statistics with a peer failed", "site", r.name, "error", err)
	} else if isRepaired {
		logger.Warn("took statistics that this replica lacked from a peer", "site", r.name, "file", name)
	}
}
