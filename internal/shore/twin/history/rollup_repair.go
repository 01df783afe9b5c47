package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

// RepairRollups finds the first file of expired rollups that one of peers has under another name, and that has not been
// compared yet. It writes the range again with each window that only the peer has. It returns the name
// of the peer's file, or "" if there is none, and whether that has changed a file. It must not overlap Step.
func (s *Sealer) RepairRollups(
	ctx context.Context, state *SealState, peers []store.PeerReplica,
) (name string, isRepaired bool, err error) {
	archive, prefix := s.archive, s.archive.newKey(tableComparedFiles)
	round := sealRound{rollupSealer: &rollupSealer{archive: archive, devices: s.devices}, state: state}
	round.files, err = archive.listRollupFiles(archive.store.DB.NewIter, 0, maxTimeMs)
	isCompared, isOffered := map[string]bool{}, map[string]bool{}
	keys := getPrefixRange(prefix)
	err = errors.Join(err, iterate(archive.store.DB.NewIter, keys, func(key []byte, _ *wire.Reader) error {
		isCompared[string(key[len(prefix):])] = true
		return nil
	}))
	if err != nil || len(peers) == 0 {
		return "", false, err
	}
	writer := archive.NewWriter()
	for _, peer := range peers {
		for _, entry := range peer.Entries {
			isOffered[entry.Name] = true
		}
		for _, offered := range listPeerFiles(&peer.PeerManifest, state.Epoch) {
			if isCompared[offered.name] || !round.canCompare(&offered) {
				continue
			}
			if isRepaired, err = round.mergePeerFile(ctx, &offered, &peer); err != nil {
				return offered.name, false, fmt.Errorf("compare with %s of a peer: %w", offered.name, err)
			}
			writer.setLocalValue(append(prefix, offered.name...), nil)
			return offered.name, isRepaired, writer.commitInGeneration(state.Generation)
		}
	}
	for compared := range isCompared {
		if !isOffered[compared] {
			writer.deleteKey(append(prefix, compared...))
		}
	}
	return "", false, writer.commitInGeneration(state.Generation)
}

// canCompare reports whether the frames of a peer's file have expired, and this replica has no file in its range or
// another one of that range. The peer's must have every dispute that the other has, so that no removed Summary returns.
func (r *sealRound) canCompare(offered *rollupFile) bool {
	return offered.toMs <= r.state.HorizonMs && offered.toMs > r.state.RollupHorizonMs &&
		!slices.ContainsFunc(r.files, func(own rollupFile) bool {
			return own.fromMs < offered.toMs && offered.fromMs < own.toMs &&
				(own.fromMs != offered.fromMs || own.toMs != offered.toMs || own.name == offered.name ||
					own.index > min(offered.index, r.state.Index) ||
					slices.Contains(r.archive.store.Sealed.ListLacking(), own.name))
		})
}

// mergePeerFile reports whether offered has changed this replica's file of its range. The copy stays unlisted.
func (r *sealRound) mergePeerFile(ctx context.Context, offered *rollupFile, peer *store.PeerReplica) (bool, error) {
	if err := r.archive.store.Sealed.Fetch(offered.name, peer.ReadPart); err != nil {
		return false, err
	}
	r.peerFile = &peerFile{rollupFile: *offered}
	err := r.writeFile(ctx, offered.fromMs, offered.toMs)
	return r.peerFile.isUsed, err
}

// peerFile is a peer's file of rollups that a new file is merged with.
type peerFile struct {
	rollupFile
	// isUsed means that a window has been taken from it.
	isUsed bool
}

// addPeerRollups fills the windows of ranges that have no sealed Summary from the Reader's peerFile. It replaces none,
// because no statistic proves that the peer's samples include this replica's.
func (e *extent) addPeerRollups(ranges []rollupRange) error {
	peer := e.reader.peerFile
	if peer == nil {
		return nil
	}
	offered := make([]rollupRange, len(ranges))
	for index, own := range ranges {
		offered[index] = rollupRange{stream: own.stream, fromMs: own.fromMs, rollups: make([]rollup, len(own.rollups))}
	}
	source := extent{reader: e.reader, files: []rollupFile{peer.rollupFile}, sealedFromMs: e.sealedFromMs}
	if err := source.loadSealedRollups(offered); err != nil {
		return err
	}
	for index := range ranges {
		for position, window := range offered[index].rollups {
			if own := &ranges[index].rollups[position]; len(own.sealed) == 0 && len(window.sealed) > 0 {
				*own, peer.isUsed = window, true
			}
		}
	}
	return nil
}
