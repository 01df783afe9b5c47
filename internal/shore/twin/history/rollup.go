package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

// RollupLength is the length of the stored windows, which start at its multiples.
const RollupLength = 10 * time.Minute

const rollupMs, minuteMs = int64(RollupLength / time.Millisecond), int64(time.Minute / time.Millisecond)

// floorTime returns the largest multiple of lengthMs that is at most timeMs.
func floorTime(timeMs, lengthMs int64) int64 { return timeMs - (timeMs%lengthMs+lengthMs)%lengthMs }

// ceilTime returns the smallest multiple of lengthMs that is at least timeMs.
func ceilTime(timeMs, lengthMs int64) int64 { return floorTime(timeMs+lengthMs-1, lengthMs) }

// GetRollupStart returns the start of the rollup window that holds timeMs.
func GetRollupStart(timeMs int64) int64 { return floorTime(timeMs, rollupMs) }

// getWindowEnd returns the end of the rollup window that holds timeMs.
func getWindowEnd(timeMs int64) int64 { return GetRollupStart(timeMs) + rollupMs }

// GetMinuteStart returns the start of the minute that holds timeMs.
func GetMinuteStart(timeMs int64) int64 { return floorTime(timeMs, minuteMs) }

// The kinds of key in tableRollups, in key order. A rebuilt rollup summarizes merged history, from the start of a
// window
// to past its last unsummarized sample. The others are those of the releases: an unweighted live one only marks its
// samples for a rebuild, and an unweighted rebuilt one is ignored.
const (
	rollupUnweightedLive = iota
	rollupUnweightedRebuilt
	rollupReleasedLive
	rollupReleasedRebuilt
	rollupRebuilt
)

// mergeVersion is part of every fingerprint. A change of mergeSamples' results needs a new one, so
// that the rollups which an earlier build rebuilt are not used.
const mergeVersion = 2

func (a *Archive) getRollupKey(device, channel string, startMs int64, kind byte) []byte {
	return append(appendKeyTime(a.newKey(tableRollups, device, channel), startMs), kind)
}

func hashIdentity(identity []byte) uint64 {
	digest := sha256.Sum256(identity)
	return binary.LittleEndian.Uint64(digest[:])
}

// rollup holds one stream's Summaries of one rollup window, in two parts. Live ones summarize consecutive samples that
// became live, which cannot hold a duplicate.
type rollup struct {
	// head covers the times before splitMs. They need a rebuild if isStale.
	head    []Summary
	splitMs int64
	isStale bool
	// fingerprint identifies what head must cover. It is the sum of holeFingerprint, a hash of each span with
	// unsummarized rows, the count of live samples and the shifted DeviceState.ListGeneration.
	fingerprint uint64
	// tail covers the times from splitMs, which have live samples only.
	tail []Summary
	// holeFingerprint is the sum of a hash of each hole and dispute, which all end before holeEndMs.
	holeFingerprint uint64
	holeEndMs       int64
	// sealed holds what file has of the window, and sealedFingerprint the holeFingerprint of that. file is nil if it
	// has nothing.
	sealed            []Summary
	sealedFingerprint uint64
	file              *rollupFile
	// isOutdated means that 0.5.0 has sealed the window without a fact that its samples have; see rollupBlock.
	isOutdated bool
}

// markStale makes the times before endMs need a rebuild, for a cause with fingerprint.
func (r *rollup) markStale(endMs int64, fingerprint uint64) {
	if !r.isStale || endMs > r.splitMs {
		r.splitMs = endMs
	}
	r.isStale = true
	r.fingerprint += fingerprint
}

// markTailStale moves the samples of the tail's first count Summaries into the head.
func (r *rollup) markTailStale(count int) {
	for index := range r.tail[:count] {
		r.markStale(r.tail[index].lastMs+1, r.tail[index].getCount())
	}
	r.tail = r.tail[count:]
}

// rollupRange holds one stream's rollups, of consecutive windows from fromMs.
type rollupRange struct {
	stream  int
	fromMs  int64
	rollups []rollup
	// live holds the live Summaries, except those that lie in sealedLive: the times whose live samples a file has.
	live       []Summary
	sealedLive []timeRange
}

func newRollupRanges(streams []int, fromMs int64, windowCount int) []rollupRange {
	ranges := make([]rollupRange, len(streams))
	for index, stream := range streams {
		ranges[index] = rollupRange{stream: stream, fromMs: fromMs, rollups: make([]rollup, windowCount)}
	}
	return ranges
}

func (r *rollupRange) getEndMs() int64 { return r.fromMs + int64(len(r.rollups))*rollupMs }

func (r *rollupRange) getRollup(timeMs int64) *rollup { return &r.rollups[(timeMs-r.fromMs)/rollupMs] }

// isSealed reports whether a file has the live sample at timeMs.
func (r *rollupRange) isSealed(timeMs int64) bool {
	return slices.ContainsFunc(r.sealedLive, func(times timeRange) bool { return times.overlaps(timeMs, timeMs+1) })
}

// visitParts calls visit with each rollup that overlaps rows, and with their part in its window.
func (r *rollupRange) visitParts(rows timeRange, visit func(window *rollup, part timeRange)) {
	for fromMs, lastMs := max(rows.minMs, r.fromMs), min(rows.maxMs, r.getEndMs()-1); fromMs <= lastMs; {
		endMs := getWindowEnd(fromMs)
		visit(r.getRollup(fromMs), timeRange{fromMs, min(lastMs, endMs-1)})
		fromMs = endMs
	}
}

// markSpan marks the rollups that overlap rows, of span, unless they were sealed after it was closed. identity must
// change whenever those rows do.
func (r *rollupRange) markSpan(span *Span, rows timeRange, identity []byte) {
	fingerprint := hashIdentity(identity)
	r.visitParts(rows, func(window *rollup, part timeRange) {
		if window.file == nil || !span.isClosedBefore(window.file.uptimeMs) {
			window.markStale(part.maxMs+1, fingerprint)
		}
	})
}

// addHole includes a hole or a dispute that covers part of the window.
func (r *rollup) addHole(part timeRange, identity []byte) {
	if r.holeFingerprint == 0 || part.maxMs >= r.holeEndMs {
		r.holeEndMs = part.maxMs + 1
	}
	r.holeFingerprint += hashIdentity(identity)
}

// readRollups passes the Summaries of each of streams to visit, in order of time. fromMs and toMs are
// multiples of rollupMs within the extent.
func (e *extent) readRollups(
	ctx context.Context, streams []int, fromMs, toMs int64, visit func(stream int, summary *Summary),
) error {
	ranges, err := e.loadRollups(ctx, streams, fromMs, toMs)
	for _, target := range ranges {
		for summary := range target.iterateSummaries() {
			visit(target.stream, summary)
		}
	}
	return err
}

func (r *rollupRange) iterateSummaries() iter.Seq[*Summary] {
	return func(yield func(*Summary) bool) {
		for window := range r.rollups {
			for _, part := range [...][]Summary{r.rollups[window].head, r.rollups[window].tail} {
				for index := range part {
					if !yield(&part[index]) {
						return
					}
				}
			}
		}
	}
}

// loadRollups returns the rollups of each of streams, or nil for an empty range. It rebuilds stale heads from frames,
// and stores them.
func (e *extent) loadRollups(ctx context.Context, streams []int, fromMs, toMs int64) ([]rollupRange, error) {
	if fromMs >= toMs || len(streams) == 0 {
		return nil, nil
	}
	r, windowCount := e.reader, int((toMs-fromMs)/rollupMs)
	ranges := newRollupRanges(streams, fromMs, windowCount)
	disputes, err := r.listDisputes(fromMs, toMs)
	hasStreamKeys, keyErr := hasKey(r.openIterator, r.archive.newKey(tableRollups, r.state.Name))
	err = errors.Join(err, keyErr, e.loadSealedRollups(ranges), e.addPeerRollups(ranges), r.loadLiveRecords(ranges))
	if err != nil {
		return nil, err
	}
	for index := range ranges {
		if err := e.resolveRange(&ranges[index], disputes[ranges[index].stream], hasStreamKeys); err != nil {
			return nil, err
		}
	}
	for first := 0; first < windowCount; {
		run := findStaleRun(ranges, first, windowCount)
		err := e.rebuildRun(ctx, run)
		if err != nil && r.omitsUnreadable && r.archive.isFinal(err) {
			err = r.keepSealedWindows(run)
		}
		if err != nil {
			return nil, err
		}
		first = run.end + 1
	}
	for index := range ranges {
		for summary := range ranges[index].iterateSummaries() {
			if err := r.checkDefinition(ranges[index].stream, summary); err != nil {
				return nil, err
			}
		}
	}
	return ranges, nil
}

func (r *Reader) checkDefinition(stream int, summary *Summary) error {
	definitions := r.definitions[stream]
	if int(summary.schemaIndex) >= len(definitions) || definitions[summary.schemaIndex].channel == nil {
		return fmt.Errorf("%w: a rollup of channel %q names channel list %d, which does not have it",
			errCorrupt, r.state.Streams[stream].Channel.Name, summary.schemaIndex)
	}
	return nil
}

// resolveRange gives each window of target its tail, and its head unless that is stale.
func (e *extent) resolveRange(target *rollupRange, disputes []timeRange, hasStreamKeys bool) (err error) {
	r := e.reader
	var stored streamKeys
	if hasStreamKeys {
		if stored, err = r.readStreamKeys(target); err != nil {
			return err
		}
	}
	e.markSpans(target)
	e.markHoles(target)
	target.markDisputed(disputes)
	target.orderLive(&r.state.Streams[target.stream], stored.released)
	if len(target.sealedLive) > 0 {
		target.live = slices.DeleteFunc(target.live,
			func(summary Summary) bool { return target.isSealed(summary.lastMs) })
	}
	live := target.live
	for index := range target.rollups {
		window, endMs, count := &target.rollups[index], target.fromMs+int64(index+1)*rollupMs, 0
		for count < len(live) && live[count].lastMs < endMs {
			count++
		}
		window.tail, live = live[:count], live[count:]
		if err := e.resolveWindow(window, target.stream, endMs); err != nil {
			return err
		}
		if window.isStale {
			window.readHead(stored.rebuilt[endMs-rollupMs], r.isSealing)
		}
	}
	return nil
}

// resolveWindow decides which part of the window that ends at endMs is stale.
func (e *extent) resolveWindow(window *rollup, stream int, endMs int64) error {
	r := e.reader
	isExpired, isSealed := endMs <= r.state.HorizonMs, window.file != nil
	switch {
	// The holes of expired samples are deleted. Only a later dispute can still change them.
	case isSealed && isExpired && window.holeFingerprint != 0:
		if err := r.removeDisputedSummaries(window, stream, endMs); err != nil {
			return err
		}
	case !isExpired && window.holeFingerprint != window.sealedFingerprint, !isSealed && window.holeFingerprint != 0:
		window.markStale(window.holeEndMs, 0)
	}
	if window.isOutdated && !isExpired {
		window.markStale(endMs, 0)
	}
	// Live summaries expire at the horizon, and rows that arrived late outlive them.
	if isSealed || isExpired {
		window.markTailStale(len(window.tail))
	}
	for index := len(window.tail) - 1; index >= 0; index-- {
		summary, definitions := &window.tail[index], r.definitions[stream]
		isCounter := int(summary.schemaIndex) < len(definitions) && definitions[summary.schemaIndex].hasIncrease
		if summary.isUnweighted() || r.isSealing && !summary.isWhole() ||
			isCounter && summary.canHideIrregularStep() ||
			window.isStale && summary.firstMs < window.splitMs {
			window.markTailStale(index + 1)
			break
		}
	}
	if !window.isStale {
		window.head = window.sealed
		return nil
	}
	// A file must not depend on when it is written, and so on where the head ends.
	if isSealed || r.isSealing {
		window.markTailStale(len(window.tail))
		window.splitMs = endMs
	}
	// The low bits count samples.
	window.fingerprint += window.holeFingerprint + r.state.ListGeneration<<32
	// 0.5.0 has stored rebuilt rollups that are neither divided at irregular steps nor by numbering.
	if r.hasIncrease(stream) || r.hasSeveralNumberings(stream) {
		window.fingerprint += 1 << 31
	}
	if isSealed {
		window.fingerprint += hashIdentity(binary.AppendUvarint(nil, window.file.index))
	}
	return nil
}

// markSpans marks the rollups whose live or sealed summaries may lack samples.
func (e *extent) markSpans(target *rollupRange) {
	name := e.reader.state.Streams[target.stream].Channel.Name
	horizonMs := e.reader.state.HorizonMs
	for _, span := range e.spans {
		if !span.unsummarized.overlaps(target.fromMs, target.getEndMs()) && span.rows.minMs >= horizonMs {
			continue
		}
		if _, found := FindColumn(span.Schema, span.Priority, name); found {
			target.markSpan(span, span.unsummarized,
				wire.AppendUint64(span.id.appendKey([]byte{mergeVersion}), span.unsummarizedCount))
			if span.rows.minMs < horizonMs {
				target.markSpan(span, timeRange{minMs: span.rows.minMs, maxMs: min(span.rows.maxMs, horizonMs-1)},
					span.rows.append(wire.AppendUint64(span.id.appendKey([]byte{mergeVersion}), span.rowCount)))
			}
		}
	}
}

// markHoles adds the holes across which a summary may hold a sample.
func (e *extent) markHoles(target *rollupRange) {
	for _, missing := range e.holes[target.stream] {
		if missing.isLabel {
			continue
		} else if missing.reason == GapNoData {
			missing.maxMs = missing.minMs // It interrupts only the sample before it.
		}
		// A pending range changes with every frame. Only its part in a window identifies it there, so that
		// the other windows stay valid.
		target.visitParts(missing.timeRange, func(window *rollup, part timeRange) {
			identity := wire.AppendBool([]byte{mergeVersion, byte(missing.reason)}, missing.isSkipped)
			if missing.endsAtSample {
				identity = binary.AppendVarint(identity, missing.minMs)
			}
			// Whether a lost range interrupts two samples depends on ends outside the window too.
			if missing.isSkipped && !missing.isBetweenSamples {
				identity = part.append(identity)
			} else {
				identity = missing.append(identity)
			}
			window.addHole(part, identity)
		})
	}
}
