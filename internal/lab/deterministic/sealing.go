package deterministic

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/shore"
)

const sealingInterval, maintenanceInterval = 500 * time.Millisecond, 5 * time.Second

// SealingCounts counts what all replicas did with sealed files.
type SealingCounts struct {
	Written, Expired, Fetched int
	// WrittenRollups counts the files of rollups among Written.
	WrittenRollups int
	// CheckedExpiredWindows counts the windows with statistics that were checked after their samples had expired.
	CheckedExpiredWindows int64
}

// maintainHistory does a node's fetching, sealing and expiry between two of its steps.
func (r *replicaProcess) maintainHistory(machine *shore.Machine) {
	if !r.sealsHistory() || !r.sealingTicker.isDue(r.now, sealingInterval) {
		return
	}
	r.fetchSealedFile()
	before, err := r.sealedFiles.ListManifest()
	r.require(err)
	ctx := context.Background()
	err = machine.Twin.SealHistory(ctx)
	if r.maintenanceTicker.isDue(r.now, maintenanceInterval) {
		err = errors.Join(err, machine.Twin.MaintainDevices(ctx))
	}
	// A replica that is not ready can have given up its store.
	if r.isWhole() {
		r.require(err)
	}
	after, err := r.sealedFiles.ListManifest()
	r.require(err)
	isGone := func(name string) bool { return !slices.Contains(after, name) }
	keptCount := len(slices.DeleteFunc(slices.Clone(before), isGone))
	r.sealing.Written += len(after) - keptCount
	for _, name := range after {
		if strings.HasPrefix(name, "r-") && !slices.Contains(before, name) {
			r.sealing.WrittenRollups++
		}
	}
	r.sealing.Expired += len(before) - keptCount
}

// fetchSealedFile copies one file that the replica lacks, from the first peer that it reaches and that has it.
// If none has any, it offers their manifests.
func (r *replicaProcess) fetchSealedFile() {
	for _, name := range slices.Backward(r.sealedFiles.ListLacking()) {
		for _, peer := range r.replicas {
			if r.canFetchFrom(peer) && r.sealedFiles.Fetch(name, peer.sealedFiles.ReadPart) == nil {
				r.sealing.Fetched++
				return
			}
		}
	}
	var manifests [][]byte
	for _, peer := range r.replicas {
		if r.lacksFiles() && r.canFetchFrom(peer) {
			manifest, err := peer.sealedFiles.EncodeManifest()
			r.require(err)
			manifests = append(manifests, manifest)
		}
	}
	r.sealedFiles.OfferManifests(manifests...)
}

func (r *replicaProcess) canFetchFrom(peer *replicaProcess) bool {
	return peer != r && peer.isServing() && !r.isIsolated() && peer.getMachine() != nil
}

// lacksFiles reports whether the replica refuses some reads of history with store.ErrFileUnavailable.
func (r *replicaProcess) lacksFiles() bool {
	return r.sealedFiles != nil && len(r.sealedFiles.ListLacking()) > 0
}

// isWhole reports whether the replica is ready and holds all of history.
func (r *replicaProcess) isWhole() bool { return r.getStatus().Ready && !r.lacksFiles() }

func (s *simulation) waitForSealedFiles(ctx context.Context) error {
	if !s.sealsHistory() {
		return nil
	}
	return s.runUntil(ctx, "fetch every sealed file", startupTimeout, func() bool {
		return !slices.ContainsFunc(s.replicas, (*replicaProcess).lacksFiles)
	})
}

// sealsHistory reports whether a replica has anything to seal within a run. Readings expire only after their rollups
// are sealed.
func (s *simulation) sealsHistory() bool { return s.PartitionLength != 0 || s.Retention != 0 }
