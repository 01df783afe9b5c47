// Package storage is a node's disk: one Pebble database for the Raft logs and the sites' stores,
// and snapshot files beside it. docs/format/cluster.md describes the formats.
package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/cluster/clustertime"
	"twinsync.example/twinsync/internal/shore/store"
)

const formatVersion = 1

// maxOpenFiles makes Pebble cache 64 open tables, its minimum; it reserves 10 for other files. A
// table that an iterator uses stays open regardless, so the limit never blocks a read.
const maxOpenFiles = 74

// The first byte of each key.
const (
	keyApplied     = 'a'
	keyClock       = 'c'
	keyInstall     = 'i'
	keyLog         = 'l'
	keyMetadata    = 'm'
	keyStore       = 's'
	keyTopology    = 't'
	keySecondVoter = 'v'
	keyCleanStop   = 'w'
)

// Options configure Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// MemoryBytes is the size of a memtable, and a tenth of the size of the block cache, in which Pebble also reserves
	// the memtables.
	MemoryBytes uint64
	Logger      *slog.Logger
	// OnFatal receives a write error after which Pebble cannot continue. It must not return,
	// because Pebble would then report the failed write as durable.
	OnFatal func(error)
	// OnDamage, which may be nil, receives an ErrDamaged when a read or a compaction finds corrupt
	// data. That read fails, and so does every Open until Quarantine.
	OnDamage func(error)
	// Open and ReadState refuse a state in which another capability than Capabilities is active.
	Capabilities capability.Registry
}

// Disk collects the changes of all logs in one batch, so that all sites share each fsync.
// Seal, the Set methods and every Log belong to one goroutine at a time; the snapshot methods
// and Write.Commit may run on others.
type Disk struct {
	// Clock and Topology hold what was stored when the disk was opened.
	Clock    clustertime.State
	Topology []byte

	capabilities      capability.Registry
	fs                vfs.FS
	directory         string
	snapshotDirectory string
	db                *pebble.DB
	pebbleOptions     *pebble.Options
	lock              *pebble.Lock
	manifestMarker    *atomicfs.Marker
	syncedLogs        *syncedLogsFS
	logs              []*Log
	// changedLogs holds those of logs that the next write includes.
	changedLogs []*Log
	spans       spanTracker
	batch       *pebble.Batch
	// reportDamage marks the database as damaged and calls Options.OnDamage, once.
	reportDamage func(cause error)
	// replacesQuarantine holds until the first write to a database that replaces a damaged one.
	replacesQuarantine bool
	// hasUnusedMarker holds until a write with a site's data is sealed.
	hasUnusedMarker bool
	lastFileID      atomic.Uint64
	sealedFiles     sync.Map // the *store.SealedFiles of each site
	// deletedSites holds the sites whose logs the next write deletes.
	deletedSites []string
	// removals unlinks their files, which must not delay a write.
	removals  sync.WaitGroup
	resources sync.Map // the io.Closer of each open Export and Import
}

// Open opens or creates the disk and deletes the files that no log refers to.
func Open(options Options) (*Disk, error) {
	if err := checkDamageMarker(options); err != nil {
		return nil, err
	}
	d, err := open(options)
	if pebble.IsCorruptionError(err) {
		return nil, reportDamage(options, err)
	}
	return d, err
}

func open(options Options) (*Disk, error) {
	d := &Disk{
		capabilities: options.Capabilities, fs: options.FS, directory: options.Directory,
		snapshotDirectory: options.FS.PathJoin(options.Directory, snapshotsName),
	}
	var reportOnce sync.Once
	d.reportDamage = func(cause error) {
		reportOnce.Do(func() {
			err := reportDamage(options, cause)
			if options.OnDamage != nil {
				options.OnDamage(err)
			}
		})
	}
	d.pebbleOptions = &pebble.Options{
		FS:                          options.FS,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Logger:                      pebbleLogger{options},
		CacheSize:                   10 * int64(options.MemoryBytes),
		MemTableSize:                options.MemoryBytes,
		MemTableStopWritesThreshold: 4,
		MaxOpenFiles:                maxOpenFiles,
		// A write stall stops every site's log, which is worse than slower history reads.
		L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.reportDamage(fmt.Errorf("%s: %w", info.Path, info.Details))
			},
			// Pebble repeats a failed flush or compaction at once, and forever.
			BackgroundError: func(err error) {
				if errors.Is(err, pebble.ErrCancelledCompaction) {
					return // The install of a snapshot has replaced its input.
				}
				pebbleLogger{options}.Errorf("background error: %s", err)
				if isWriteError(err) {
					pebbleLogger{options}.Fatalf("%s", err)
				}
			},
		},
	}
	// Values take kilobytes. Both settings make compactions cheaper (journal/decisions/replica-storage.md).
	d.pebbleOptions.Levels[0].BlockSize = 32 << 10
	d.pebbleOptions.Experimental.SpanPolicyFunc = d.spans.getPolicy
	// The default of a shard per core would leave each shard one or two tables on a large machine.
	d.pebbleOptions.Experimental.FileCacheShards = 2
	d.pebbleOptions.EnsureDefaults()
	databasePath := d.fs.PathJoin(options.Directory, databaseName)
	if err := errors.Join(d.fs.MkdirAll(databasePath, 0o700), d.createDirectories()); err != nil {
		return nil, err
	}
	isQuarantined, err := hasQuarantine(d.fs, options.Directory)
	if err != nil {
		return nil, err
	}
	if err = d.openDatabase(databasePath); err == nil {
		d.batch = d.db.NewBatch()
		err = d.load()
	}
	if err != nil {
		_ = d.closeDatabase() // err is the cause
		return nil, fmt.Errorf("open the database in %s: %w", options.Directory, err)
	}
	if !isQuarantined && d.Topology == nil && len(d.logs) == 0 {
		d.createUnusedMarker()
	}
	d.hasUnusedMarker = exists(d.fs, d.directory, unusedMarkerName)
	d.replacesQuarantine = isQuarantined && d.Topology == nil && !d.hasUnusedMarker
	return d, nil
}

// createDirectories syncs every ancestor, or a power loss could drop the whole data directory.
func (d *Disk) createDirectories() error {
	if err := d.fs.MkdirAll(d.snapshotDirectory, 0o700); err != nil {
		return err
	}
	for path := d.snapshotDirectory; path != d.fs.PathDir(path); {
		path = d.fs.PathDir(path)
		// An ancestor that cannot be read or written is not one that was just created.
		if err := store.SyncDirectory(d.fs, path); err != nil && path == d.fs.PathDir(d.snapshotDirectory) {
			return err
		}
	}
	return nil
}

func (d *Disk) load() error {
	err := errors.Join(
		scanPrefix(d.db, []byte{keyClock}, nil, func(_, value []byte) (bool, error) {
			reader := wire.NewReader(value)
			reader.ExpectVersion("clock record", formatVersion)
			d.Clock = clustertime.State{FloorMs: reader.ReadVarint(), ErrorMs: reader.ReadVarint()}
			return false, reader.Finish()
		}),
		scanPrefix(d.db, []byte{keyTopology}, nil, func(_, value []byte) (bool, error) {
			d.Topology = slices.Clone(value)
			return false, nil
		}))
	if err != nil {
		return err
	}
	err = scanPrefix(d.db, []byte{keyMetadata}, nil, func(site, value []byte) (bool, error) {
		metadata, err := parseMetadata(value)
		log := &Log{Metadata: metadata, Site: string(site), disk: d, durableIndex: metadata.Last.Index}
		d.logs = append(d.logs, log)
		return true, errors.Join(err, log.loadMarkedIndex(), log.loadCleanStop(), log.loadSecondVoter())
	})
	if err != nil {
		return err
	}
	if err := d.finishInstalls(); err != nil {
		return err
	}
	return errors.Join(d.removeUnusedFiles(), d.loadSealedFiles())
}

// scanPrefix visits the keys from prefix+start, without prefix, until visit returns false.
func scanPrefix(db *pebble.DB, prefix, start []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := db.NewIter(&pebble.IterOptions{
		LowerBound: slices.Concat(prefix, start), UpperBound: store.GetPrefixEnd(prefix),
	})
	if err != nil {
		return err
	}
	for more := iterator.First(); more; more = more && err == nil && iterator.Next() {
		var value []byte
		value, err = iterator.ValueAndErr()
		if err == nil {
			more, err = visit(iterator.Key()[len(prefix):], value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func getSitePrefix(kind byte, site string) []byte { return append(append([]byte{kind}, site...), 0) }

func getMetadataKey(site string) []byte { return append([]byte{keyMetadata}, site...) }

// GetLogs returns the log of each site on the disk.
func (d *Disk) GetLogs() []*Log { return slices.Clone(d.logs) }

// FindLog returns site's log, or nil.
func (d *Disk) FindLog(site string) *Log {
	if index := slices.IndexFunc(d.logs, func(log *Log) bool { return log.Site == site }); index >= 0 {
		return d.logs[index]
	}
	return nil
}

// CreateLog adds an empty log for site.
func (d *Disk) CreateLog(site string) *Log {
	// Nodes that have all lost their data to damage must not create the site anew.
	log := &Log{Metadata: Metadata{WasDiscarded: d.replacesQuarantine}, Site: site, disk: d}
	log.MarkChanged()
	d.logs = append(d.logs, log)
	return log
}

// DeleteLog removes log and its site's store with the next write.
func (d *Disk) DeleteLog(log *Log) {
	log.DisableStore()
	d.deletedSites = append(d.deletedSites, log.Site)
	d.logs = slices.DeleteFunc(d.logs, func(other *Log) bool { return other == log })
	d.changedLogs = slices.DeleteFunc(d.changedLogs, func(other *Log) bool { return other == log })
	d.deletePrefix(getSitePrefix(keyLog, log.Site))
	d.deletePrefix(getSitePrefix(keyStore, log.Site))
	d.deletePrefix(getSitePrefix(keyApplied, log.Site))
	d.deletePrefix(getSitePrefix(keyCleanStop, log.Site))
	d.deletePrefix(getSitePrefix(keySecondVoter, log.Site))
	_ = d.batch.Delete(getMetadataKey(log.Site), nil) // a batch without an index cannot fail
}

func (d *Disk) set(key, value []byte) {
	_ = d.batch.Set(key, value, nil) // a batch without an index cannot fail
}

func (d *Disk) deleteRange(start, end []byte) {
	_ = d.batch.DeleteRange(start, end, nil) // a batch without an index cannot fail
}

func (d *Disk) deletePrefix(prefix []byte) { d.deleteRange(prefix, store.GetPrefixEnd(prefix)) }

// GetStore returns the key range of site's state machine.
func (d *Disk) GetStore(site string) store.Store {
	return store.Store{DB: d.db, Prefix: getSitePrefix(keyStore, site), Sealed: d.GetSealedFiles(site)}
}

// SetTopology stores an encoded topology with the next write.
func (d *Disk) SetTopology(encoded []byte) { d.set([]byte{keyTopology}, encoded) }

// HasChanges reports whether Seal has anything to write.
func (d *Disk) HasChanges() bool { return !d.batch.Empty() || len(d.changedLogs) > 0 }

// Write is one atomic change of the disk.
type Write struct {
	batch *pebble.Batch
	logs  []*Log
	// prepare, which may be nil, must succeed before the batch is committed.
	prepare func() error
	// cleanUp follows the commit.
	cleanUp func()
}

// Seal returns the changes so far. The caller commits and finishes the write before the next Seal.
func (d *Disk) Seal(clock clustertime.State) Write {
	write := Write{batch: d.batch, logs: d.changedLogs}
	deletedSites := d.deletedSites
	write.cleanUp = func() {
		for _, site := range deletedSites {
			d.removals.Go(func() { _ = d.removeSealedFiles([]string{site}) }) // the next Open repeats it
		}
	}
	d.replacesQuarantine, d.changedLogs, d.deletedSites = false, nil, nil
	d.spans.updateBoundaries(d.pebbleOptions.MemTableSize)
	for _, log := range write.logs {
		if d.hasUnusedMarker && (log.Last.Index > 0 || log.WasDiscarded) {
			d.hasUnusedMarker, write.prepare = false, d.removeUnusedMarker
		}
		d.set(getMetadataKey(log.Site), log.encode())
		log.changed, log.isWriting, log.sealedIndex = false, true, log.Last.Index
	}
	d.set([]byte{keyClock},
		binary.AppendVarint(binary.AppendVarint([]byte{formatVersion}, clock.FloorMs), clock.ErrorMs))
	d.batch = d.db.NewBatch()
	return write
}

// Commit returns once the write is durable, and with it every earlier write to a store: they
// share one write-ahead log.
func (w Write) Commit() error {
	if w.prepare != nil {
		if err := w.prepare(); err != nil {
			return errors.Join(err, w.batch.Close())
		}
	}
	err := errors.Join(w.batch.Commit(pebble.Sync), w.batch.Close())
	if err == nil {
		w.cleanUp()
	}
	return err
}

// Finish lets the logs evict the committed entries from memory.
func (w Write) Finish() {
	for _, log := range w.logs {
		log.markDurable()
	}
}

// Close discards the unsealed changes. No other call may be running.
func (d *Disk) Close() error {
	d.removals.Wait()
	var err error
	for resource := range d.resources.Range {
		err = errors.Join(err, resource.(io.Closer).Close())
	}
	return errors.Join(err, d.batch.Close(), d.closeDatabase())
}

type pebbleLogger struct{ options Options }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.options.Logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.options.OnFatal(fmt.Errorf("write to %s failed: %s", l.options.Directory, fmt.Sprintf(format, arguments...)))
}
