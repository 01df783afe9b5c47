package history

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

// framesFilePrefix starts the name of each partition's file.
const framesFilePrefix = "f-"

// partition is the spans that were closed from startMs, inclusive, to endMs, exclusive, of the site's uptime. Rows that
// arrive late are therefore in a later partition than their neighbours.
type partition struct {
	// fileName has endMs, and a hash of the spans' descriptions.
	fileName       string
	startMs, endMs int64
	// expiryMs is the last horizon at which a span has a row within retention.
	expiryMs int64
}

// getFileNamePrefix returns how the file name of a partition with endMs starts. Names sort by it.
func getFileNamePrefix(endMs int64) string { return fmt.Sprintf("%s%016x-", framesFilePrefix, endMs) }

func (p *partition) append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(dst, p.startMs), p.endMs), p.expiryMs)
}

// iteratePartitions passes the sealed partitions that end after uptimeMs to visit, in ascending order.
func (a *Archive) iteratePartitions(source iteratorSource, uptimeMs int64, visit func(partition) error) error {
	files := a.store.Sealed
	keys := keyRange{
		lower: files.GetManifestKey(getFileNamePrefix(uptimeMs + 1)),
		upper: store.GetPrefixEnd(files.GetManifestKey(framesFilePrefix)),
	}
	return iterate(source, keys, func(key []byte, value *wire.Reader) error {
		name, _ := store.ParseManifestKey(key[len(a.store.Prefix):])
		return visit(partition{name, value.ReadVarint(), value.ReadVarint(), value.ReadVarint()})
	})
}

// findNextPartition returns the first sealed partition that ends after uptimeMs, or nil.
func (a *Archive) findNextPartition(source iteratorSource, uptimeMs int64) (next *partition, err error) {
	err = a.iteratePartitions(source, uptimeMs, func(candidate partition) error {
		next = &candidate
		return errStopIteration
	})
	return next, err
}
