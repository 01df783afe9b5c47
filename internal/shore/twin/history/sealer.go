package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	// DefaultPartitionLength is the uptime that one sealed file covers.
	DefaultPartitionLength = 2 * time.Hour
	// A partition is sealed a sealDelayDivisor-th of its length after its end. Apply reads only Pebble, and can until
	// then step back over a bad checkpoint.
	sealDelayDivisor = 4
	// scrubPartitionCount is the number of partition lengths in which each file is verified once.
	scrubPartitionCount = 12
)

// SealState is what sealing needs of the state machine, as of one log entry.
type SealState struct {
	// Generation is that of the store.SealedFiles when the state was created or restored.
	Generation   uint64
	Epoch, Index uint64
	// UptimeMs is the site's. The other times are as in DeviceState.
	UptimeMs, TimeMs, HorizonMs, ExpiredUptimeMs int64
	RollupHorizonMs, RetentionMs                 int64
	Schemas                                      map[schema.Hash]*schema.Schema
	// IdleSpans holds the closed spans from which a segment can continue.
	IdleSpans map[SpanID]bool
}

// Sealer moves closed spans and past rollups from Pebble into sealed files, verifies those, and unlinks them once they
// have expired. It is not safe for concurrent use.
type Sealer struct {
	archive  *Archive
	lengthMs int64
	devices  DeviceSource
	// state is the newest that a durable snapshot covers, and pending the next. Applying the log again never goes back
	// before state.
	state, pending *SealState
	// undecodable holds the names of the files that could not be made of state's generation. Their spans stay in
	// Pebble.
	undecodable map[string]bool
	rollups     *rollupSealer
	// scrubbedMs is the nowMs of the last Scrub, or 0.
	scrubbedMs int64
}

// NewSealer returns the Sealer of a, whose Store must have sealed files.
func (a *Archive) NewSealer(partitionLength time.Duration, devices DeviceSource) *Sealer {
	return &Sealer{archive: a, lengthMs: partitionLength.Milliseconds(), devices: devices}
}

// GetPartitionLength returns the argument of NewSealer.
func (s *Sealer) GetPartitionLength() time.Duration {
	return time.Duration(s.lengthMs) * time.Millisecond
}

// Step does the work that an earlier call's state has made due, if a durable snapshot covers that by now.
func (s *Sealer) Step(ctx context.Context, current *SealState) error {
	files := s.archive.store.Sealed
	snapshotIndex, err := files.ReadSnapshotIndex()
	if err != nil {
		return err
	}
	if s.pending == nil || s.pending.Generation != current.Generation {
		s.state, s.pending, s.undecodable = nil, current, map[string]bool{}
		s.rollups = &rollupSealer{archive: s.archive, devices: s.devices, partitionMs: s.lengthMs}
	}
	// Without an entry, the replica can be waiting for a manifest that lists its files.
	if s.pending.Index == 0 {
		s.pending = current
	}
	// Rollups go first, because they must be sealed before their frames expire. Apply never reads them.
	err = errors.Join(s.rollups.adoptPeerFiles(current), s.rollups.sealDueRanges(ctx, current))
	if s.pending.Index == 0 || s.pending.Index > snapshotIndex {
		err = errors.Join(err, files.Refresh())
	} else {
		err = errors.Join(err, s.advance(ctx, current))
	}
	if current.Generation != files.GetGeneration() {
		return nil // The errors are about a Store that is gone.
	}
	return err
}

// advance does the work of s.pending, which a durable snapshot covers.
func (s *Sealer) advance(ctx context.Context, current *SealState) (err error) {
	s.state, s.pending = s.pending, current
	if err = s.enqueueEarlierSpans(ctx); err == nil {
		err = s.sealPartitions(ctx)
	}
	if ctx.Err() == nil {
		err = errors.Join(err, s.expireFiles())
	}
	return err
}

// commit is Writer.Commit, unless a peer's snapshot has replaced the Store since s.state.
func (s *Sealer) commit(writer *Writer) error { return writer.commitInGeneration(s.state.Generation) }

func (w *Writer) commitInGeneration(generation uint64) error {
	return w.commitWith(func(batch *pebble.Batch) error { return w.archive.store.Sealed.Commit(generation, batch) })
}

// sealPartitions seals each partition that is over, and releases its spans.
func (s *Sealer) sealPartitions(ctx context.Context) (result error) {
	limitMs := floorTime(s.state.UptimeMs-s.lengthMs/sealDelayDivisor, s.lengthMs)
	for fromMs := int64(0); ; {
		next, err := s.findQueuedPartition(fromMs, limitMs)
		if next == nil || err != nil {
			return errors.Join(result, err)
		}
		if next.fileName == "" {
			err = s.sealPartition(ctx, next)
		}
		if err == nil && !s.undecodable[next.fileName] {
			err = s.releaseSpans(ctx, next)
		}
		// Damage in one partition does not hold up the others.
		if err != nil && !isDamage(err) && !errors.Is(err, store.ErrFileUnavailable) {
			return errors.Join(result, err)
		}
		result, fromMs = errors.Join(result, err), next.endMs
	}
}

func isDamage(err error) bool { return errors.Is(err, errCorrupt) }

// findQueuedPartition returns the first partition with a queued span in a range of uptime, or nil. Its fileName is
// empty unless it is sealed.
func (s *Sealer) findQueuedPartition(fromMs, toMs int64) (next *partition, err error) {
	err = s.iterateQueue(fromMs, toMs, func(span *queuedSpan, _ []byte) error {
		next = &partition{startMs: span.closedMs, endMs: floorTime(span.closedMs, s.lengthMs) + s.lengthMs}
		return errStopIteration
	})
	if next == nil || err != nil {
		return nil, err
	}
	sealed, err := s.archive.findNextPartition(s.archive.store.DB.NewIter, next.startMs)
	if sealed != nil && sealed.startMs <= next.startMs {
		return sealed, err
	} else if sealed != nil {
		next.endMs = min(next.endMs, sealed.startMs)
	}
	return next, err
}

// sealPartition writes and lists the file of target, which it completes.
func (s *Sealer) sealPartition(ctx context.Context, target *partition) error {
	var spans []*queuedSpan
	identity := sha256.New()
	target.expiryMs, target.rows = math.MinInt64, emptyRange
	err := s.iterateQueue(target.startMs, target.endMs, func(span *queuedSpan, encoding []byte) error {
		identity.Write(wire.AppendBytes(nil, encoding))
		spans = append(spans, span)
		target.addSpan(&span.Span)
		return nil
	})
	target.fileName = fmt.Sprintf("%s%x.sst", getFileNamePrefix(target.endMs), identity.Sum(nil)[:16])
	if err != nil || s.undecodable[target.fileName] {
		return err
	}
	slices.SortFunc(spans, func(a, b *queuedSpan) int {
		return bytes.Compare(getChainKey(a.device, &a.Span), getChainKey(b.device, &b.Span))
	})
	if err := s.archive.limiter.seals.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.archive.limiter.seals.Release(1)
	files := s.archive.store.Sealed
	err = files.Write(target.fileName, func(add store.AddPair) error {
		if err := s.writeChains(ctx, spans, add); err != nil {
			return err
		}
		return writeIndexes(spans, add)
	})
	if isDamage(err) {
		s.undecodable[target.fileName] = true
	}
	if err != nil {
		return fmt.Errorf("seal %s: %w", target.fileName, err)
	}
	writer := s.archive.NewWriter()
	writer.setLocalValue(files.GetManifestKey(target.fileName), target.append(nil))
	return s.commit(writer)
}

// writeChains passes the chains of spans, which are ordered by their chain keys, to add.
func (s *Sealer) writeChains(ctx context.Context, spans []*queuedSpan, add store.AddPair) error {
	builder := &chainBuilder{}
	for index, span := range spans {
		if err := throttle.Wait(ctx); err != nil {
			return err
		}
		if index == 0 || span.device != spans[index-1].device || span.identity != spans[index-1].identity {
			if err := builder.flush(); err != nil {
				return err
			}
			builder = &chainBuilder{
				replay: replayer{archive: s.archive, source: s.archive.store.DB.NewIter, device: span.device}, add: add,
			}
		}
		if err := s.addSpan(builder, span); err != nil {
			return err
		}
	}
	return builder.flush()
}

// writeIndexes passes the index of each device to add. spans is ordered by their chain keys.
func writeIndexes(spans []*queuedSpan, add store.AddPair) (err error) {
	var index []byte
	for position := 0; position < len(spans) && err == nil; position++ {
		span := spans[position]
		if index = wire.AppendBytes(index, span.entry); position+1 == len(spans) ||
			spans[position+1].device != span.device {
			err, index = add(getIndexKey(span.device), index), index[:0]
		}
	}
	return err
}

// addSpan leaves out a span that does not decode because retention has deleted it, its model or its channel list.
func (s *Sealer) addSpan(builder *chainBuilder, span *queuedSpan) (err error) {
	if span.Schema = s.state.Schemas[span.schemaHash]; span.Schema == nil {
		err = fmt.Errorf("%w: channel list %x of span %v is unknown", errCorrupt, span.schemaHash, span.id)
	} else {
		err = builder.addSpan(&span.Span)
	}
	if !isDamage(err) {
		return err
	}
	if span.GetExpiryMs() < s.state.HorizonMs || span.closedMs < s.state.ExpiredUptimeMs {
		return nil
	}
	// The horizon can have advanced since s.state.
	isListed, listErr := hasKey(s.archive.store.DB.NewIter, s.archive.getSpanKey(span.device, &span.Span))
	if !isListed {
		return listErr
	}
	return err
}

// expireFiles unlinks the files that have nothing within retention, and any others that are not listed.
func (s *Sealer) expireFiles() error {
	siteStore, writer := s.archive.store, s.archive.NewWriter()
	var preservedUptimesMs []int64
	err := s.archive.iteratePreservedSpans(siteStore.DB.NewIter,
		func(_ []byte, span *queuedSpan) { preservedUptimesMs = append(preservedUptimesMs, span.closedMs) })
	if err != nil {
		return err
	}
	err = s.archive.iteratePartitions(siteStore.DB.NewIter, 0, func(sealed partition) error {
		if (sealed.expiryMs < s.state.HorizonMs || sealed.endMs <= s.state.ExpiredUptimeMs) &&
			!slices.ContainsFunc(preservedUptimesMs,
				func(closedMs int64) bool { return sealed.startMs <= closedMs && closedMs < sealed.endMs }) {
			writer.deleteKey(siteStore.Sealed.GetManifestKey(sealed.fileName))
		}
		return nil
	})
	keptNames, rollupErr := s.rollups.expireFiles(writer, s.state)
	if err := errors.Join(err, rollupErr, s.commit(writer)); err != nil {
		return err
	}
	syncManifest := func() error { return siteStore.DB.LogData(nil, pebble.Sync) }
	return siteStore.Sealed.RemoveUnlisted(s.state.Generation, syncManifest, keptNames...)
}

// Scrub verifies the files whose turn has come between its last call and nowMs. The first call begins at appliedMs, the
// time of the last applied entry. The turn follows from the name, so restarts do not starve a file.
func (s *Sealer) Scrub(ctx context.Context, appliedMs, nowMs int64) error {
	sinceMs := cmp.Or(s.scrubbedMs, appliedMs)
	if sinceMs == 0 {
		return nil
	}
	s.scrubbedMs = nowMs
	files, periodMs := s.archive.store.Sealed, scrubPartitionCount*s.lengthMs
	names, err := files.ListManifest()
	for _, name := range names {
		phaseMs := int64(xxhash.Sum64String(name) % uint64(periodMs))
		isDue := floorTime(sinceMs+phaseMs, periodMs) != floorTime(nowMs+phaseMs, periodMs)
		if isDue && throttle.Wait(ctx) == nil && !slices.Contains(files.ListLacking(), name) {
			err = errors.Join(err, files.Verify(name))
		}
	}
	return err
}
