package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
)

// A file of rollups has one of four lengths, and starts at a multiple of it. A longer one replaces those that it
// covers.
const (
	shortFileMs = 12 * rollupMs
	monthFileMs = 32 * blockMs
	// maxSettlingMs is the age at which a file is written once more. A change of holes alone leaves no other cause.
	maxSettlingMs = 7 * blockMs
	// retentionDivisor scales the delays down, so that rollups are sealed well within a short retention.
	retentionDivisor = 4
)

// DeviceSource lets a Sealer read a site's devices.
type DeviceSource interface {
	ListDeviceNames() []string
	// ReadDevice calls read with a Reader of all channels that the device has had.
	ReadDevice(name string, read func(*Reader) error) error
	// SetSealedMark replaces ExpiryLimits.Sealed, unless the Store's generation is over.
	SetSealedMark(mark SealedMark, generation uint64)
}

// rollupSealer writes the rollups of past times into files. It writes a file again if late rows have changed its range,
// and until then a read rebuilds their windows. The contents depend only on the history that they summarize, so
// replicas
// arrive at the same names once that has stopped changing.
type rollupSealer struct {
	archive     *Archive
	devices     DeviceSource
	partitionMs int64
	// roundMs is the time for which the last round ran.
	roundMs int64
	// openSpans holds, for each open span with unsummarized rows, the uptime since which it has had their number.
	openSpans map[openSpanKey]int64
}

type openSpanKey struct {
	id                SpanID
	unsummarizedCount uint64
}

// sealRound finds the ranges that are due as of one log entry.
type sealRound struct {
	*rollupSealer
	state *SealState
	// periodMs is the time between rounds, and no range ends after limitMs.
	periodMs, limitMs int64
	files             []rollupFile
	// lostFiles holds those of files that no twin has.
	lostFiles []rollupFile
	// due holds the end of each range to seal, by its start.
	due map[int64]int64
	// hasDeferred means that a change of a file waits for a later round. The files have all changes before
	// sealedUptimeMs, once the due ranges are written.
	hasDeferred    bool
	sealedUptimeMs int64
	// obsoleteKeys holds the keys of live rollups and of sealed spans that the files of rollups have replaced.
	obsoleteKeys [][]byte
	openSpans    map[openSpanKey]int64
	// peerFile is nil unless the round is a repair.
	peerFile *peerFile
	// err joins the round's errors. isAborted means that one isTransient, and needsRetry that one is not final.
	err                   error
	isAborted, needsRetry bool
}

func (r *sealRound) addError(err error) {
	r.err = errors.Join(r.err, err)
	r.isAborted, r.needsRetry = r.isAborted || isTransient(err), r.needsRetry || !r.archive.isFinal(err)
}

// sealDueRanges runs a round if one is due.
func (s *rollupSealer) sealDueRanges(ctx context.Context, state *SealState) error {
	round := sealRound{rollupSealer: s, state: state, due: map[int64]int64{}, openSpans: map[openSpanKey]int64{}}
	round.sealedUptimeMs = state.UptimeMs
	round.periodMs = max(min(s.partitionMs, state.RetentionMs/retentionDivisor), 1)
	round.limitMs = floorTime(state.TimeMs-round.periodMs/2, round.periodMs)
	if state.Index == 0 || round.limitMs == s.roundMs {
		return nil
	}
	var err error
	round.files, err = s.archive.listRollupFiles(s.archive.store.DB.NewIter, 0, maxTimeMs)
	// While the log is applied again, a file can be ahead of the state.
	if err != nil || slices.ContainsFunc(round.files, func(file rollupFile) bool { return file.index > state.Index }) {
		return err
	}
	round.lostFiles = slices.DeleteFunc(slices.Clone(round.files),
		func(file rollupFile) bool { return !s.archive.isLost(&file) })
	round.findDueRanges(ctx)
	s.openSpans = round.openSpans
	for _, fromMs := range slices.Sorted(maps.Keys(round.due)) {
		if round.isAborted {
			break
		}
		round.addError(round.writeFile(ctx, fromMs, round.due[fromMs]))
	}
	isDiskFull := errors.Is(round.err, store.ErrNoSpace) || errors.Is(round.err, syscall.ENOSPC)
	round.addError(round.updatePreservedSpans(isDiskFull))
	result := round.err
	if !round.needsRetry {
		s.roundMs = round.limitMs
	}
	// Only expiry frees a full disk.
	if !round.needsRetry || isDiskFull {
		result = errors.Join(result, s.writeSealedMark(round.getSealedMark(), state.Generation))
	}
	if result == nil && !round.hasDeferred {
		s.publishWatermark(state)
	}
	return errors.Join(result, s.deleteKeys(round.obsoleteKeys, state.Generation))
}

func (r *sealRound) getSealedMark() SealedMark {
	if r.periodMs < shortFileMs {
		return SealedMark{r.sealedUptimeMs, GetRollupStart(r.limitMs)}
	}
	return SealedMark{r.sealedUptimeMs, floorTime(r.limitMs, shortFileMs)}
}

// isFinal reports whether another attempt would end with err too: it is nil, or about damage that no peer can repair.
func (a *Archive) isFinal(err error) bool {
	if errors.Is(err, store.ErrFileUnavailable) {
		return len(a.store.Sealed.ListLost()) > 0 && a.store.Sealed.CountRecoverable() == 0
	}
	return !isTransient(err)
}

// isTransient reports whether err ends a round. Damage and a missing file hold up no other range.
func isTransient(err error) bool {
	return err != nil && !isDamage(err) && !errors.Is(err, store.ErrFileUnavailable)
}

func (s *rollupSealer) deleteKeys(keys [][]byte, generation uint64) error {
	writer := s.archive.NewWriter()
	for batch := range slices.Chunk(keys, maxDeletedKeyCount) {
		for _, key := range batch {
			writer.deleteKey(key)
		}
		if err := writer.commitInGeneration(generation); err != nil {
			return err
		}
	}
	return nil
}

// findFile returns the file that covers timeMs, or nil.
func (r *sealRound) findFile(timeMs int64) *rollupFile {
	index, _ := slices.BinarySearchFunc(r.files, timeMs+1, func(file rollupFile, endMs int64) int {
		return cmp.Compare(file.toMs, endMs)
	})
	if index == len(r.files) || r.files[index].fromMs > timeMs {
		return nil
	}
	return &r.files[index]
}

// findRange returns the range of the file that timeMs belongs in by now, if it is in any.
func (r *sealRound) findRange(timeMs int64) (fromMs, toMs int64, found bool) {
	if timeMs < max(r.state.RollupHorizonMs, 0) || timeMs >= r.limitMs {
		return 0, 0, false
	}
	file := r.findFile(timeMs)
	for _, lengthMs := range [...]int64{monthFileMs, blockMs, shortFileMs, rollupMs} {
		fromMs = floorTime(timeMs, lengthMs)
		toMs = fromMs + lengthMs
		switch {
		case file != nil && file.toMs-file.fromMs == lengthMs:
			return fromMs, toMs, true
		case toMs > r.limitMs:
		// The parts of a range stay in their own files while one is lost.
		case slices.ContainsFunc(r.lostFiles,
			func(lost rollupFile) bool { return lost.fromMs < toMs && fromMs < lost.toMs }):
		// A month is too large to write again for each late row.
		case lengthMs == monthFileMs && toMs > r.state.HorizonMs:
		case lengthMs > rollupMs || r.periodMs < shortFileMs:
			return fromMs, toMs, true
		}
	}
	return 0, 0, false
}

// addChange makes the range of timeMs due, unless isSealed accepts its file. It reports whether no file lacks
// the change.
func (r *sealRound) addChange(timeMs int64, isSealed func(*rollupFile) bool) bool {
	file := r.findFile(timeMs)
	if timeMs < r.state.RollupHorizonMs || file != nil && isSealed != nil && isSealed(file) {
		return true
	}
	isRecentMonth := file != nil && file.toMs-file.fromMs == monthFileMs &&
		r.state.UptimeMs-file.uptimeMs < min(scrubPartitionCount*r.periodMs, r.state.RetentionMs/retentionDivisor)
	if fromMs, toMs, found := r.findRange(timeMs); found && !isRecentMonth {
		r.due[fromMs] = toMs
	} else if file != nil {
		r.hasDeferred, r.sealedUptimeMs = true, min(r.sealedUptimeMs, file.uptimeMs)
	}
	return false
}

func (r *sealRound) findDueRanges(ctx context.Context) {
	if r.addError(r.archive.limiter.maintenance.Acquire(ctx, 1)); r.isAborted {
		return
	}
	defer r.archive.limiter.maintenance.Release(1)
	settlingMs := min(maxSettlingMs, r.state.RetentionMs/2)
	for _, file := range r.files {
		fromMs, toMs, found := r.findRange(file.toMs - 1)
		settledMs := file.toMs + settlingMs
		if found && (toMs-fromMs > file.toMs-file.fromMs || file.timeMs < settledMs && settledMs <= r.state.TimeMs) {
			r.due[fromMs] = toMs
		}
	}
	limits, err := r.archive.ReadExpiryLimits()
	r.addError(errors.Join(err, r.addPreservedRanges()))
	for _, name := range r.devices.ListDeviceNames() {
		if r.addError(throttle.Wait(ctx)); r.isAborted {
			break
		}
		r.addError(r.devices.ReadDevice(name, func(reader *Reader) error {
			reader.DecodeSerially()
			r.addError(r.addLiveRollups(reader))
			r.addError(r.addSpans(ctx, reader))
			isFirstRound := limits.Sealed == SealedMark{}
			if r.addError(r.recordReleasedLists(reader, isFirstRound)); isFirstRound {
				r.addOutdatedFiles(reader)
			}
			return r.addDisputes(reader)
		}))
	}
}

// addOutdatedFiles adds the files of 0.5.0 with an outdated rollup whose samples remain. It is part of the first round
// after that release, which stored no SealedMark.
func (r *sealRound) addOutdatedFiles(reader *Reader) {
	fromMs, streams := r.state.HorizonMs, slices.DeleteFunc(reader.listStreams(),
		func(stream int) bool { return !reader.hasIncrease(stream) && !reader.hasSeveralNumberings(stream) })
	for index := range r.files {
		file := &r.files[index]
		if len(streams) == 0 || file.toMs <= fromMs || r.due[file.fromMs] != 0 {
			continue
		}
		r.addError(reader.iterateBlocks(file, streams, fromMs, file.toMs, func(index int, value []byte) error {
			block, err := reader.parseBlock(file, value, streams[index], file.toMs)
			if count := len(block.outdatedMs); count > 0 && block.outdatedMs[count-1] >= fromMs {
				if startMs, endMs, found := r.findRange(block.outdatedMs[count-1]); found {
					r.due[startMs] = endMs
				}
			}
			return err
		}))
	}
}

// addLiveRollups adds the live Summaries that no file has. That of a stream which has stopped stays in the state, and
// is
// stored only after its file once the stream resumes.
func (r *sealRound) addLiveRollups(reader *Reader) (err error) {
	streamsByWindow, keysByWindow := map[int64][]int{}, map[int64][][]byte{}
	for stream := range reader.state.Streams {
		if live := &reader.state.Streams[stream].Live; live.getCount() > 0 && live.lastMs < r.limitMs {
			startMs := GetRollupStart(live.lastMs)
			streamsByWindow[startMs] = append(streamsByWindow[startMs], stream)
		}
	}
	allStreams := reader.listStreams()
	for priority := range schema.Priority(schema.PriorityCount) {
		err = errors.Join(err, reader.iterateLiveRecords(priority, 0, max(r.limitMs, 1),
			func(key []byte, startMs int64, _ *wire.Reader) {
				if streamsByWindow[startMs] = allStreams; r.findFile(startMs) != nil {
					keysByWindow[startMs] = append(keysByWindow[startMs], bytes.Clone(key))
				}
			}))
	}
	for startMs, streams := range streamsByWindow {
		// No peer keeps the file of an expired window, and Reader.DeleteExpired deletes its keys.
		if startMs < r.state.RollupHorizonMs {
			continue
		}
		isSealed := false
		if file := r.findFile(startMs); file != nil && r.due[file.fromMs] == 0 && err == nil {
			isSealed, err = reader.areLiveRollupsSealed(file, streams, startMs)
		}
		if isSealed {
			r.obsoleteKeys = append(r.obsoleteKeys, keysByWindow[startMs]...)
		} else {
			r.addChange(startMs, nil)
		}
	}
	return errors.Join(err, reader.iterateStreamKeys(func(_ []byte, startMs int64, kind byte) {
		if kind == rollupUnweightedLive || kind == rollupReleasedLive {
			r.addChange(startMs, nil)
		}
	}))
}

// areLiveRollupsSealed reports whether file has every live sample of streams in the window at startMs.
func (r *Reader) areLiveRollupsSealed(file *rollupFile, streams []int, startMs int64) (bool, error) {
	e, ranges := extent{reader: r, files: []rollupFile{*file}}, newRollupRanges(streams, startMs, 1)
	if err := errors.Join(e.loadSealedRollups(ranges), r.loadLiveRecords(ranges)); err != nil {
		return false, err
	}
	for index := range ranges {
		target := &ranges[index]
		target.orderLive(&r.state.Streams[target.stream], nil)
		if count := len(target.live); count > 0 && !target.isSealed(target.live[count-1].lastMs) {
			return false, nil
		}
	}
	return true, nil
}

// addSpans adds the unsummarized rows of the spans that are open or that Pebble lists.
func (r *sealRound) addSpans(ctx context.Context, reader *Reader) error {
	spans, err := reader.listLaneSpans(-maxTimeMs, maxTimeMs, -maxTimeMs, allLanes)
	for index := 0; index < len(spans) && err == nil; index++ {
		span := spans[index]
		if span.unsummarizedCount == 0 {
			continue
		}
		changedMs := span.closedMs
		if key := (openSpanKey{span.id, span.unsummarizedCount}); !span.isClosed {
			// A file of this round has the rows.
			changedMs = cmp.Or(r.rollupSealer.openSpans[key], r.state.UptimeMs-1)
			r.openSpans[key] = changedMs
		}
		timesMs, scanErr := r.listChangedTimes(ctx, reader, span)
		r.addError(scanErr)
		isSealed := scanErr == nil && span.isClosed
		for _, timeMs := range timesMs {
			isSealed = r.addChange(timeMs, func(file *rollupFile) bool { return file.uptimeMs > changedMs }) && isSealed
		}
		if isSealed {
			err = r.addObsoleteSpan(reader, span)
		}
	}
	return err
}

// listChangedTimes returns a time in each range that can have an unsummarized row of span.
func (r *sealRound) listChangedTimes(ctx context.Context, reader *Reader, span *Span) (timesMs []int64, err error) {
	rows := timeRange{max(span.unsummarized.minMs, span.rows.minMs), span.unsummarized.maxMs}.limit()
	if rows.minMs > rows.maxMs {
		return nil, nil
	}
	_, firstEndMs, isSealable := r.findRange(rows.minMs)
	_, secondEndMs, _ := r.findRange(firstEndMs)
	if rows.minMs >= r.limitMs || isSealable && rows.maxMs < max(firstEndMs, secondEndMs) {
		return []int64{rows.minMs, rows.maxMs}, nil
	}
	// A single wrong timestamp can make the range decades long.
	windows := map[int64]bool{}
	err = reader.scanRange(ctx, []*Span{span}, reader.listStreams(), rows.minMs, rows.maxMs+1,
		func(_ int, samples []Sample) error {
			for _, sample := range samples {
				windows[GetRollupStart(sample.TimeMs)] = true
			}
			return nil
		})
	return slices.Collect(maps.Keys(windows)), err
}

// addObsoleteSpan has the round delete span from Pebble's index, if a sealed file has taken its place.
func (r *sealRound) addObsoleteSpan(reader *Reader, span *Span) error {
	isQueueComplete, err := hasKey(reader.openIterator, r.archive.newKey(tableSealMarker))
	isQueued, queueErr := hasKey(reader.openIterator, r.archive.getSealQueueKey(span.closedMs, span.id))
	if err = errors.Join(err, queueErr); err == nil && isQueueComplete && !isQueued {
		r.obsoleteKeys = append(r.obsoleteKeys, r.archive.getSpanKey(reader.state.Name, span))
	}
	return err
}

func (r *sealRound) addDisputes(reader *Reader) error {
	return reader.iterateDisputes(0, max(r.limitMs, 1), func(index uint64, disputed timeRange, _ string) {
		for _, file := range r.files {
			if file.index < index && disputed.overlaps(file.fromMs, file.toMs) {
				r.addChange(file.toMs-1, nil)
			}
		}
	})
}

// expireFiles has writer delete the files that are beyond the retention of rollups from the manifest. It returns those
// that have been replaced, and that a peer with an earlier manifest can still need.
func (s *rollupSealer) expireFiles(writer *Writer, state *SealState) (keptNames []string, err error) {
	source, prefix := s.archive.store.DB.NewIter, s.archive.newKey(tableReplacedFiles)
	files, err := s.archive.listRollupFiles(source, 0, state.RollupHorizonMs)
	for _, file := range files {
		if file.toMs <= state.RollupHorizonMs {
			writer.deleteKey(s.archive.store.Sealed.GetManifestKey(file.name))
		}
	}
	err = errors.Join(err, iterate(source, getPrefixRange(prefix), func(key []byte, value *wire.Reader) error {
		if state.UptimeMs-value.ReadVarint() < scrubPartitionCount*s.partitionMs {
			keptNames = append(keptNames, string(key[len(prefix):]))
		} else {
			writer.deleteKey(key)
		}
		return nil
	}))
	return keptNames, err
}
