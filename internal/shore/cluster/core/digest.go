package core

import (
	"cmp"
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// maxDigestCount lets replicas compare while they are up to 10 s of a busy site's entries apart.
const maxDigestCount = 1024

// stateDigest is storage.Agreement.Digest after the entry at index. The zero value means that there is none.
type stateDigest struct {
	index, value uint64
	// timeMs is the entry's cluster time. It is not sent to peers.
	timeMs int64
}

// digestWindow holds one replica's newest digests, ordered by index.
type digestWindow []stateDigest

func (w digestWindow) searchIndex(index uint64) (int, bool) {
	return slices.BinarySearchFunc(w, index, func(digest stateDigest, index uint64) int {
		return cmp.Compare(digest.index, index)
	})
}

func (w digestWindow) findDigest(index uint64) (stateDigest, bool) {
	if position, found := w.searchIndex(index); found {
		return w[position], true
	}
	return stateDigest{}, false
}

// addDigests replaces digests with the same index, because a restarted replica applies its log again.
func (w *digestWindow) addDigests(digests ...stateDigest) {
	for _, digest := range digests {
		if position, found := w.searchIndex(digest.index); found {
			(*w)[position] = digest
		} else {
			*w = slices.Insert(*w, position, digest)
		}
	}
	*w = w.getNewest(maxDigestCount)
}

func (w digestWindow) getNewest(count int) digestWindow { return w[max(len(w)-count, 0):] }

// getSince returns the digests from index on.
func (w digestWindow) getSince(index uint64) digestWindow {
	position, _ := w.searchIndex(index)
	return w[position:]
}

func (d stateDigest) appendTo(dst []byte) []byte {
	return wire.AppendUint64(binary.AppendUvarint(dst, d.index), d.value)
}

func readDigest(reader *wire.Reader) stateDigest {
	return stateDigest{index: reader.ReadUvarint(), value: reader.ReadUint64()}
}

func (w digestWindow) appendTo(dst []byte) []byte {
	for _, digest := range w {
		dst = digest.appendTo(dst)
	}
	return dst
}

func parseDigests(payload []byte) (digests []stateDigest, err error) {
	reader := wire.NewReader(payload)
	for reader.Len() > 0 && len(digests) < maxDigestCount {
		digests = append(digests, readDigest(reader))
	}
	return digests, reader.Finish()
}
