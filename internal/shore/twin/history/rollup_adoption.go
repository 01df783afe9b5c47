package history

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

// publishWatermark states that no file of rollups lacks a change up to state.
func (s *rollupSealer) publishWatermark(state *SealState) {
	data := binary.AppendUvarint(wire.AppendUint64(nil, state.Epoch), state.Index)
	s.archive.store.Sealed.SetWatermark(state.Generation, binary.AppendVarint(data, state.UptimeMs))
}

// listPeerFiles returns a peer's files of rollups, as of its watermark. It has none unless that is of epoch.
func listPeerFiles(manifest *store.PeerManifest, epoch uint64) (files []rollupFile) {
	mark := wire.NewReader(manifest.Watermark)
	peerEpoch, index, uptimeMs := mark.ReadUint64(), mark.ReadUvarint(), mark.ReadVarint()
	for _, entry := range manifest.Entries {
		value := wire.NewReader(entry.Value)
		value.ExpectVersion("history", formatVersion)
		file := readRollupFile(entry.Name, value)
		if errors.Join(mark.Err(), value.Err()) == nil && peerEpoch == epoch &&
			strings.HasPrefix(entry.Name, rollupFilePrefix) {
			file.index, file.uptimeMs = max(file.index, index), max(file.uptimeMs, uptimeMs)
			files = append(files, file)
		}
	}
	return files
}

// adoptPeerFiles lists a peer's file in place of one that this replica lacks and that no peer has, because it was
// written between two late rows. The peer's must have all that the replaced ones had, which Pebble has given up.
func (s *rollupSealer) adoptPeerFiles(state *SealState) error {
	sealed := s.archive.store.Sealed
	for _, manifest := range sealed.TakeManifests() {
		own, err := s.archive.listRollupFiles(s.archive.store.DB.NewIter, 0, maxTimeMs)
		if err != nil {
			return err
		}
		writer := s.archive.NewWriter()
		for _, offered := range listPeerFiles(&manifest, state.Epoch) {
			replaced := slices.DeleteFunc(slices.Clone(own), func(file rollupFile) bool {
				return file.toMs <= offered.fromMs || file.fromMs >= offered.toMs
			})
			isNeeded := slices.ContainsFunc(replaced, func(file rollupFile) bool {
				return file.name != offered.name && slices.Contains(sealed.ListLacking(), file.name)
			})
			if isNeeded && !slices.ContainsFunc(replaced, func(file rollupFile) bool {
				return file.index > offered.index || file.fromMs < offered.fromMs || file.toMs > offered.toMs
			}) {
				writer.replaceRollupFiles(replaced, &offered, state.UptimeMs)
			}
		}
		if err := errors.Join(writer.commitInGeneration(state.Generation), sealed.Refresh()); err != nil {
			return err
		}
	}
	return nil
}
