package history

import (
	"encoding/binary"
	"errors"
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
	// rows covers the rows of all spans, and delayMs is their longest.
	rows    timeRange
	delayMs int64
}

// addSpan includes span in the fields that describe the partition's rows.
func (p *partition) addSpan(span *Span) {
	p.expiryMs, p.delayMs = max(p.expiryMs, span.GetExpiryMs()), max(p.delayMs, span.delayMs)
	p.rows = timeRange{min(p.rows.minMs, span.rows.minMs), max(p.rows.maxMs, span.rows.maxMs)}
}

// getRetainedRows covers the results of Span.getRetainedRows.
func (p *partition) getRetainedRows(horizonMs int64) timeRange {
	if p.expiryMs < horizonMs {
		return emptyRange
	}
	return timeRange{minMs: max(p.rows.minMs, horizonMs-p.delayMs), maxMs: p.rows.maxMs}
}

// getIndexKey returns the key of the index of a device's spans in a partition's file.
func getIndexKey(device string) []byte { return wire.AppendString([]byte{tableSpans}, device) }

// iterateIndex passes each of the values that tableSpans had for the device's spans in sealed to visit.
func (a *Archive) iterateIndex(sealed *partition, device string, visit func(entry *wire.Reader)) error {
	values, err := a.store.Sealed.ReadValues(sealed.fileName, getIndexKey(device))
	index := wire.NewReader(values[0])
	for err == nil && index.Len() > 0 {
		entry := wire.NewReader(index.ReadBytes())
		if visit(entry); index.Err() != nil || entry.Err() != nil {
			return fmt.Errorf("%w: index of %s: %w", errCorrupt, sealed.fileName, errors.Join(index.Err(), entry.Err()))
		}
	}
	return err
}

// getFileNamePrefix returns how the file name of a partition with endMs starts. Names sort by it.
func getFileNamePrefix(endMs int64) string { return fmt.Sprintf("%s%016x-", framesFilePrefix, endMs) }

func (p *partition) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(dst, p.startMs), p.endMs), p.expiryMs)
	return binary.AppendVarint(p.rows.append(dst), p.delayMs)
}

// iteratePartitions passes the sealed partitions that end after uptimeMs to visit, in ascending order.
func (a *Archive) iteratePartitions(source iteratorSource, uptimeMs int64, visit func(partition) error) error {
	files := a.store.Sealed
	if files == nil {
		return nil
	}
	keys := keyRange{
		lower: files.GetManifestKey(getFileNamePrefix(uptimeMs + 1)),
		upper: store.GetPrefixEnd(files.GetManifestKey(framesFilePrefix)),
	}
	return iterate(source, keys, func(key []byte, value *wire.Reader) error {
		name, _ := store.ParseManifestKey(key[len(a.store.Prefix):])
		return visit(partition{
			name, value.ReadVarint(), value.ReadVarint(), value.ReadVarint(), readTimeRange(value), value.ReadVarint(),
		})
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
