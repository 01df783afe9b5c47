package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/modelpool"
	"twinsync.example/twinsync/internal/shore/store"
)

// formatVersion is the first byte of every value in the Store.
const formatVersion = 1

// The first byte of a key, after the Store's prefix, selects its table.
const (
	tableAnnouncements     = 'a'
	tableComparedFiles     = 'c'
	tableDeliveredRows     = 'd'
	tableDisputes          = 'x'
	tableFrames            = 'f'
	tableLiveRollups       = 'R'
	tableLostSkips         = 'k'
	tableLostRanges        = 'l'
	tableModels            = 'p'
	tablePreservedModels   = 'P'
	tablePreservedRanges   = 'H'
	tablePreservedSpans    = 'h'
	tableRegimeSamples     = 'w'
	tableRebuildQueue      = 'q'
	tableReleasedLists     = 'n'
	tableReleasedMigration = 'm'
	tableReplacedFiles     = 'g'
	tableRestoredRetention = 'b'
	tableRollups           = 'r'
	tableSealedMark        = 'S'
	tableSealMarker        = 'U'
	tableSealQueue         = 'u'
	tableSpans             = 's'
)

// Archive is the history of one site. It holds no state but the Store and a cache of its models,
// and is safe for concurrent use.
type Archive struct {
	store   store.Store
	limiter *Limiter
	models  *modelpool.Pool
	// id differs among the Archives that share limiter.
	id uint64
}

// NewArchive returns the Archive in siteStore. Its reads share limiter.
func NewArchive(siteStore store.Store, limiter *Limiter) *Archive {
	return &Archive{store: siteStore, limiter: limiter, models: new(modelpool.Pool), id: limiter.archiveCount.Add(1)}
}

// GetStoreGeneration is store.SealedFiles.GetGeneration, or 0 if the Store has no sealed files.
func (a *Archive) GetStoreGeneration() uint64 {
	if a.store.Sealed == nil {
		return 0
	}
	return a.store.Sealed.GetGeneration()
}

// newKey returns the key prefix of names in table. Appending to it never modifies it.
func (a *Archive) newKey(table byte, names ...string) []byte {
	key := a.store.NewKey(table)
	for _, name := range names {
		key = wire.AppendString(key, name)
	}
	return slices.Clip(key)
}

// appendKeyTime appends timeMs so that keys sort by time.
func appendKeyTime(key []byte, timeMs int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(timeMs)^1<<63)
}

func readKeyTime(key []byte) int64 { return int64(binary.BigEndian.Uint64(key) ^ 1<<63) }

// errStopIteration ends iterate without an error.
var errStopIteration = errors.New("stop iteration")

// keyRange is the range from lower, inclusive, to upper, exclusive.
type keyRange struct {
	lower, upper []byte
	descending   bool
}

func getPrefixRange(prefix []byte) keyRange {
	return keyRange{lower: prefix, upper: store.GetPrefixEnd(prefix)}
}

// getRangeFrom selects the keys of prefix whose next field is a time of at least fromMs.
func getRangeFrom(prefix []byte, fromMs int64) keyRange {
	return keyRange{lower: appendKeyTime(prefix, fromMs), upper: store.GetPrefixEnd(prefix)}
}

// getRangeBefore selects the keys of prefix whose next field is a time below toMs.
func getRangeBefore(prefix []byte, toMs int64) keyRange {
	return keyRange{lower: prefix, upper: appendKeyTime(prefix, toMs)}
}

// iteratorSource opens an iterator on one view of the Store.
type iteratorSource func(*pebble.IterOptions) (*pebble.Iterator, error)

// iterate calls visit with each key of keys and a Reader of its value, after the version byte.
// Both are valid only during the call. A value that visit cannot parse ends it with errCorrupt.
func iterate(source iteratorSource, keys keyRange, visit func(key []byte, value *wire.Reader) error) (err error) {
	iterator, err := source(&pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	start, advance := iterator.First, iterator.Next
	if keys.descending {
		start, advance = iterator.Last, iterator.Prev
	}
	var value wire.Reader
	for valid := start(); valid; valid = advance() {
		data, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		value = *wire.NewReader(data)
		value.ExpectVersion("history", formatVersion)
		if value.Err() == nil {
			err = visit(iterator.Key(), &value)
		}
		switch {
		case value.Err() != nil:
			return fmt.Errorf("%w: key %x: %w", errCorrupt, iterator.Key(), value.Err())
		case errors.Is(err, errStopIteration):
			return nil
		case err != nil:
			return err
		}
	}
	return nil
}

// hasKey reports whether any key starts with prefix.
func hasKey(source iteratorSource, prefix []byte) (found bool, err error) {
	err = iterate(source, getPrefixRange(prefix), func([]byte, *wire.Reader) error {
		found = true
		return errStopIteration
	})
	return found, err
}

// Writer groups writes into one Pebble batch. It is not safe for concurrent use.
//
// Whatever the state machine writes is a function of the log alone, so applying entries again
// after a restart rewrites the same values. Nothing is synced: the log covers a write until a
// snapshot has synced the Store.
type Writer struct {
	// ResolveModel gives Rebuild the models of the frame that is not stored yet.
	ResolveModel codec.ModelResolver
	// Recorder may be nil.
	Recorder *WriteRecorder

	archive *Archive
	batch   *pebble.Batch
	err     error
	// digest is the sum of the hashes of the keys and values since TakeDigest.
	digest uint64
	live   liveRecord
}

// NewWriter returns an empty Writer.
func (a *Archive) NewWriter() *Writer { return &Writer{archive: a} }

func (w *Writer) getBatch() *pebble.Batch {
	if w.batch == nil {
		w.batch = w.archive.store.DB.NewBatch()
	}
	return w.batch
}

func (w *Writer) setValue(key, value []byte) {
	var hash xxhash.Digest
	// The Store's prefix may differ between replicas.
	hash.ResetWithSeed(xxhash.Sum64(key[len(w.archive.store.Prefix):]))
	_, _ = hash.Write(value) // never fails
	w.digest += hash.Sum64()
	w.setLocalValue(key, value)
}

// TakeDigest summarizes the values that were set since its last call, in any order.
func (w *Writer) TakeDigest() (digest uint64) {
	digest, w.digest = w.digest, 0
	return digest
}

// setLocalValue sets a value in which replicas may differ.
func (w *Writer) setLocalValue(key, value []byte) {
	w.Recorder.addPair(key[len(w.archive.store.Prefix):], value)
	w.err = errors.Join(w.err, w.getBatch().Set(key, append([]byte{formatVersion}, value...), nil))
}

func (w *Writer) deleteKey(key []byte) {
	w.Recorder.MarkLocalChange()
	w.err = errors.Join(w.err, w.getBatch().Delete(key, nil))
}

// Commit writes what was added since the last Commit.
func (w *Writer) Commit() error {
	return w.commitWith(func(batch *pebble.Batch) error { return batch.Commit(pebble.NoSync) })
}

func (w *Writer) commitWith(commit func(*pebble.Batch) error) error {
	if w.batch == nil {
		return nil
	}
	batch, err := w.batch, w.err
	w.batch, w.err = nil, nil
	if err == nil {
		err = commit(batch)
	}
	if err := errors.Join(err, batch.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// WriteAnnouncements stores the encoded announcements of the log entry at index.
func (w *Writer) WriteAnnouncements(timeMs int64, index uint64, data []byte) {
	key := appendKeyTime(w.archive.newKey(tableAnnouncements), timeMs)
	w.setValue(binary.BigEndian.AppendUint64(key, index), data)
}

// ReadAnnouncements calls visit with what WriteAnnouncements stored from fromMs, inclusive, to
// toMs, exclusive, until it returns false.
func (a *Archive) ReadAnnouncements(fromMs, toMs int64, descending bool, visit func(*wire.Reader) bool) error {
	if fromMs >= toMs {
		return nil
	}
	prefix := a.newKey(tableAnnouncements)
	keys := keyRange{lower: appendKeyTime(prefix, fromMs), upper: appendKeyTime(prefix, toMs), descending: descending}
	return iterate(a.store.DB.NewIter, keys, func(_ []byte, value *wire.Reader) error {
		if !visit(value) {
			return errStopIteration
		}
		return nil
	})
}
