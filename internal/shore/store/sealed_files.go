package store

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// tableManifest is the first byte, after the Store's prefix, of the keys that list sealed files.
const tableManifest = '#'

// ErrStoreReplaced means that a change was prepared for contents that the Store no longer has.
var ErrStoreReplaced = errors.New("the site's store was replaced")

// SealedOptions configure NewSealedFiles.
type SealedOptions struct {
	// DB and Prefix are those of the Store.
	DB     pebble.Reader
	Prefix []byte
	SealedDirectory
	// ReadSnapshotIndex returns the log index of the snapshot from which a restart would apply entries again. Whatever
	// is written to DB afterwards is durable only if that snapshot is.
	ReadSnapshotIndex func() (uint64, error)
}

// SealedFiles holds a site's immutable files. The Store's manifest lists them, one key each. A name determines a
// file's contents on every replica, so a listed file that is missing or damaged can be fetched from any. It is safe for
// concurrent use.
type SealedFiles struct {
	SealedOptions
	generation atomic.Uint64
	lacking    atomic.Pointer[lackingFiles]
	watermark  atomic.Pointer[watermark]
	offers     atomic.Pointer[[]PeerManifest]

	// changeMutex orders the changes of the manifest and of the directory, and guards the fields below.
	changeMutex sync.Mutex
	damaged     map[string]bool
	lostNames   []string
	// unlisted holds, for each file that is no longer listed, the last pin that can have seen it.
	unlisted map[string]uint64

	// pinMutex is never held during I/O.
	pinMutex sync.Mutex
	pins     map[uint64]bool
	lastPin  uint64
}

// lackingFiles holds the sorted names of the listed files that are missing or damaged. lostNames is a subset of names.
type lackingFiles struct{ names, lostNames []string }

// NewSealedFiles returns the files of a Store. Refresh must precede ListLacking.
func NewSealedFiles(options SealedOptions) *SealedFiles {
	f := &SealedFiles{SealedOptions: options, damaged: map[string]bool{}, pins: map[uint64]bool{}}
	f.lacking.Store(new(lackingFiles))
	f.afterPublish = func(name string) error {
		return f.change(func() error {
			delete(f.damaged, name)
			return nil
		})
	}
	return f
}

// GetManifestKey returns the key that lists the file called name. Its value belongs to the file's writer.
func (f *SealedFiles) GetManifestKey(name string) []byte {
	return slices.Concat(f.Prefix, []byte{tableManifest}, []byte(name))
}

// ParseManifestKey returns the file that key lists, if any. key lacks the Store's prefix.
func ParseManifestKey(key []byte) (name string, isManifestKey bool) {
	if len(key) == 0 || key[0] != tableManifest {
		return "", false
	}
	return string(key[1:]), true
}

// ListManifest returns the sorted names of the listed files.
func (f *SealedFiles) ListManifest() (names []string, err error) {
	prefix := f.GetManifestKey("")
	iterator, err := f.DB.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: GetPrefixEnd(prefix)})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		names = append(names, string(iterator.Key()[len(prefix):]))
	}
	return names, iterator.Close()
}

func containsName(sortedNames []string, name string) bool {
	_, found := slices.BinarySearch(sortedNames, name)
	return found
}

// IntersectNames returns a new slice of those of names that sortedNames has too.
func IntersectNames(names, sortedNames []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !containsName(sortedNames, name) })
}

// ListLacking returns the sorted names of the listed files that are missing or damaged. It does not block. The caller
// must not modify the result.
func (f *SealedFiles) ListLacking() []string { return f.lacking.Load().names }

// ListLost is ListLacking for the files that no other node has either, as of the last SetLost.
func (f *SealedFiles) ListLost() []string { return f.lacking.Load().lostNames }

// CountRecoverable returns the number of lacking files that are not lost. It does not block.
func (f *SealedFiles) CountRecoverable() int {
	lacking := f.lacking.Load()
	return len(lacking.names) - len(lacking.lostNames)
}

// SetLost replaces the lost files by sortedNames. A file stops being lost as soon as this replica no longer lacks it.
func (f *SealedFiles) SetLost(sortedNames []string) error {
	return f.change(func() error {
		f.lostNames = sortedNames
		return nil
	})
}

// Refresh compares the manifest with the directory, for ListLacking.
func (f *SealedFiles) Refresh() error { return f.change(func() error { return nil }) }

// change runs modify under changeMutex, and then updates the lacking files.
func (f *SealedFiles) change(modify func() error) error {
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	if err := modify(); err != nil {
		return err
	}
	listed, err := f.ListManifest()
	present, listErr := f.ListDirectory()
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	names := slices.DeleteFunc(listed, func(name string) bool {
		return containsName(present, name) && !f.damaged[name]
	})
	f.lostNames = IntersectNames(f.lostNames, names)
	f.lacking.Store(&lackingFiles{names, f.lostNames})
	return nil
}

// GetGeneration identifies the Store's contents since they were last replaced.
func (f *SealedFiles) GetGeneration() uint64 { return f.generation.Load() }

// Invalidate starts a generation without blocking, before the Store is deleted.
func (f *SealedFiles) Invalidate() { f.generation.Add(1) }

// ReplaceStore starts a generation, whose contents replace writes. The files stay, since the new manifest can list
// them.
func (f *SealedFiles) ReplaceStore(replace func() error) error {
	return f.change(func() error {
		f.Invalidate()
		return replace()
	})
}

// Commit commits batch, or returns ErrStoreReplaced if generation is over. It does not sync.
func (f *SealedFiles) Commit(generation uint64, batch *pebble.Batch) error {
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	if generation != f.GetGeneration() {
		return ErrStoreReplaced
	}
	return batch.Commit(pebble.NoSync)
}

// Pin keeps the files that are listed now, or later, until release is called.
func (f *SealedFiles) Pin() (release func()) {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	f.lastPin++
	pin := f.lastPin
	f.pins[pin] = true
	return func() {
		f.pinMutex.Lock()
		defer f.pinMutex.Unlock()
		delete(f.pins, pin)
	}
}

// getPinRange returns the oldest pin that is held, or else the next one, and the last pin that was taken.
func (f *SealedFiles) getPinRange() (oldest, last uint64) {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	return slices.Min(append(slices.Collect(maps.Keys(f.pins)), f.lastPin+1)), f.lastPin
}

// RemoveUnlisted unlinks the files that the manifest of generation does not list, except keptNames and those that a
// pin keeps. It must not run between Write and the Commit that lists the file. It calls syncManifest before it unlinks
// any.
func (f *SealedFiles) RemoveUnlisted(generation uint64, syncManifest func() error, keptNames ...string) error {
	return f.change(func() error {
		listed, err := f.ListManifest()
		present, listErr := f.ListDirectory()
		if err := errors.Join(err, listErr); err != nil {
			return err
		} else if generation != f.GetGeneration() {
			return ErrStoreReplaced
		}
		oldestPin, lastPin := f.getPinRange()
		previous := f.unlisted
		f.unlisted = map[string]uint64{}
		syncManifest = sync.OnceValue(syncManifest)
		for _, name := range present {
			if containsName(listed, strings.TrimSuffix(name, partialSuffix)) || slices.Contains(keptNames, name) {
				continue
			}
			pin, wasUnlisted := previous[name]
			if !wasUnlisted {
				pin = lastPin
			}
			if pin >= oldestPin {
				f.unlisted[name] = pin
				continue
			}
			if err := syncManifest(); err != nil {
				return err
			}
			delete(f.damaged, name)
			err = errors.Join(err, f.FS.Remove(f.getPath(name)))
		}
		return err
	})
}

// RemoveAll deletes the directory, unless the Store lists a file.
func (f *SealedFiles) RemoveAll() error {
	return f.change(func() error {
		if listed, err := f.ListManifest(); len(listed) > 0 || err != nil {
			return err
		}
		clear(f.damaged)
		return f.FS.RemoveAll(f.Directory)
	})
}
