package storage

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/store"
)

// maxLargeSiteCount bounds the tables of one flush: a site is large if it has at least this fraction of the bytes.
const maxLargeSiteCount = 32

// spanTracker ends a table where a large site's log or store begins or ends. Such a log's tables then never overlap,
// so Pebble moves and drops them without rewriting them. Small sites share tables, or each flush would write one for
// every site.
type spanTracker struct {
	// bytesBySite and totalBytes count the entries since boundaries was computed.
	bytesBySite map[string]uint64
	totalBytes  uint64
	// boundaries holds sorted keys. Pebble's goroutines read it.
	boundaries atomic.Pointer[[][]byte]
}

func (t *spanTracker) addBytes(site string, size int) {
	if t.bytesBySite == nil {
		t.bytesBySite = map[string]uint64{}
	}
	t.bytesBySite[site] += uint64(size)
	t.totalBytes += uint64(size)
}

// updateBoundaries chooses the large sites several times per memtable.
func (t *spanTracker) updateBoundaries(memtableBytes uint64) {
	if t.totalBytes < memtableBytes/4 {
		return
	}
	var boundaries [][]byte
	for site, size := range t.bytesBySite {
		if size < t.totalBytes/maxLargeSiteCount {
			continue
		}
		for _, prefix := range [][]byte{getSitePrefix(keyLog, site), getSitePrefix(keyStore, site)} {
			boundaries = append(boundaries, prefix, store.GetPrefixEnd(prefix))
		}
	}
	slices.SortFunc(boundaries, bytes.Compare)
	t.boundaries.Store(&boundaries)
	t.bytesBySite, t.totalBytes = nil, 0
}

// getPolicy implements pebble.SpanPolicyFunc. A span also ends with its kind of key.
func (t *spanTracker) getPolicy(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	end := store.GetPrefixEnd(startKey[:min(len(startKey), 1)])
	if boundaries := t.boundaries.Load(); boundaries != nil {
		index := slices.IndexFunc(*boundaries, func(key []byte) bool { return bytes.Compare(key, startKey) > 0 })
		if index >= 0 && bytes.Compare((*boundaries)[index], end) < 0 {
			end = (*boundaries)[index]
		}
	}
	return pebble.SpanPolicy{}, end, nil
}
