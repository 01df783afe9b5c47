package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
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

// The kinds of rollup, in key order. A live one summarizes consecutive samples that became live,
// which cannot hold a duplicate; a window has one or more. A rebuilt one summarizes merged history,
// from the start of a window to past its last unsummarized sample. The unweighted kinds hold version 1
// summaries: a live one only marks its samples for a rebuild, and a rebuilt one is ignored.
const (
	rollupUnweightedLive = iota
	rollupUnweightedRebuilt
	rollupReleasedLive
	rollupReleasedRebuilt
	rollupLive
	rollupRebuilt
)

// mergeVersion is part of every fingerprint. A change of mergeSamples' results needs a new one, so
// that the rollups which an earlier build rebuilt are not used.
const mergeVersion = 2

func (a *Archive) getRollupKey(device, channel string, startMs int64, kind byte) []byte {
	return append(appendKeyTime(a.newKey(tableRollups, device, channel), startMs), kind)
}

// WriteRollup stores the live samples in summary, which lie in one rollup window, and empties it.
func (w *Writer) WriteRollup(device, channel string, summary *Summary) {
	key := w.archive.getRollupKey(device, channel, GetRollupStart(summary.lastMs), rollupLive)
	w.setValue(appendKeyTime(key, summary.lastMs), summary.Append(nil))
	*summary = Summary{}
}

// rollup holds one stream's Summaries of one rollup window, in two parts.
type rollup struct {
	// head covers the times before splitMs. They need a rebuild if isStale.
	head    []Summary
	splitMs int64
	isStale bool
	// fingerprint identifies what head must cover. It is the sum of a hash of each hole and of each
	// span with unsummarized rows, plus the count of live samples and the shifted DeviceState.ListGeneration.
	fingerprint uint64
	// tail covers the times from splitMs, which have live samples only.
	tail []Summary
}

// markStale makes the times before endMs need a rebuild, for a cause with fingerprint.
func (r *rollup) markStale(endMs int64, fingerprint uint64) {
	r.isStale = true
	r.splitMs = max(r.splitMs, endMs)
	r.fingerprint += fingerprint
}

// addLive includes the window's next live summary.
func (r *rollup) addLive(summary *Summary) {
	if !summary.isUnweighted() && (!r.isStale || summary.firstMs >= r.splitMs) {
		r.tail = append(r.tail, *summary)
		return
	}
	r.markStale(summary.lastMs+1, summary.getCount())
	for index := range r.tail {
		r.markStale(r.tail[index].lastMs+1, r.tail[index].getCount())
	}
	r.tail = nil
}

// rollupRange holds one stream's rollups, of consecutive windows from fromMs.
type rollupRange struct {
	stream  int
	fromMs  int64
	rollups []rollup
}

func (r *rollupRange) getEndMs() int64 { return r.fromMs + int64(len(r.rollups))*rollupMs }

func (r *rollupRange) getRollup(timeMs int64) *rollup { return &r.rollups[(timeMs-r.fromMs)/rollupMs] }

// markStale marks the rollups that overlap rows. identity must change whenever those rows do.
func (r *rollupRange) markStale(rows timeRange, identity []byte) {
	digest := sha256.Sum256(identity)
	endMs := min(rows.maxMs, r.getEndMs()-1) + 1
	for startMs := GetRollupStart(max(rows.minMs, r.fromMs)); startMs < endMs; startMs += rollupMs {
		r.getRollup(startMs).markStale(min(endMs, startMs+rollupMs), binary.LittleEndian.Uint64(digest[:]))
	}
}

// readRollups passes the Summaries of each of streams to visit, in order of time. fromMs and toMs are
// multiples of rollupMs within the extent. It rebuilds stale heads from frames, and stores them.
func (e *extent) readRollups(
	ctx context.Context, streams []int, fromMs, toMs int64, visit func(stream int, summary *Summary),
) error {
	if fromMs >= toMs {
		return nil
	}
	windowCount := int((toMs - fromMs) / rollupMs)
	disputes, err := e.reader.listDisputes(fromMs, toMs)
	if err != nil {
		return err
	}
	ranges := make([]rollupRange, len(streams))
	for index, stream := range streams {
		ranges[index] = rollupRange{stream: stream, fromMs: fromMs, rollups: make([]rollup, windowCount)}
		for window := range ranges[index].rollups {
			// The low bits count samples.
			ranges[index].rollups[window].fingerprint = e.reader.state.ListGeneration << 32
		}
		e.markStale(&ranges[index])
		ranges[index].markDisputed(disputes[stream])
		if err := e.reader.loadRollups(&ranges[index]); err != nil {
			return err
		}
	}
	for first := 0; first < windowCount; {
		run := findStaleRun(ranges, first, windowCount)
		if err := e.rebuildRun(ctx, run); err != nil {
			return err
		}
		first = run.end + 1
	}
	for _, target := range ranges {
		for _, window := range target.rollups {
			for _, part := range [...][]Summary{window.head, window.tail} {
				for index := range part {
					if err := e.reader.checkDefinition(target.stream, &part[index]); err != nil {
						return err
					}
					visit(target.stream, &part[index])
				}
			}
		}
	}
	return nil
}

func (r *Reader) checkDefinition(stream int, summary *Summary) error {
	definitions := r.definitions[stream]
	if int(summary.schemaIndex) >= len(definitions) || definitions[summary.schemaIndex].channel == nil {
		return fmt.Errorf("%w: a rollup of channel %q names channel list %d, which does not have it",
			errCorrupt, r.state.Streams[stream].Channel.Name, summary.schemaIndex)
	}
	return nil
}

// markStale marks the rollups whose live summaries may lack samples, or may hold a sample across a hole.
func (e *extent) markStale(target *rollupRange) {
	name := e.reader.state.Streams[target.stream].Channel.Name
	horizonMs := e.reader.state.HorizonMs
	for _, span := range e.spans {
		if !span.unsummarized.overlaps(target.fromMs, target.getEndMs()) && span.rows.minMs >= horizonMs {
			continue
		}
		if _, found := FindColumn(span.Schema, span.Priority, name); found {
			target.markStale(span.unsummarized,
				wire.AppendUint64(span.id.appendKey([]byte{mergeVersion}), span.unsummarizedCount))
			// Live summaries expire at the horizon, and rows that arrived late outlive them.
			if span.rows.minMs < horizonMs {
				target.markStale(timeRange{minMs: span.rows.minMs, maxMs: min(span.rows.maxMs, horizonMs-1)},
					span.rows.append(wire.AppendUint64(span.id.appendKey([]byte{mergeVersion}), span.rowCount)))
			}
		}
	}
	for _, missing := range e.holes[target.stream] {
		if missing.isLabel {
			continue
		} else if missing.reason == GapNoData {
			missing.maxMs = missing.minMs // It interrupts only the sample before it.
		}
		// A pending range changes with every frame. Only its part in a window identifies it there, so that
		// the other windows stay valid.
		endMs := min(missing.maxMs+1, target.getEndMs())
		for startMs := GetRollupStart(max(missing.minMs, target.fromMs)); startMs < endMs; startMs += rollupMs {
			part := timeRange{minMs: max(missing.minMs, startMs), maxMs: min(missing.maxMs, startMs+rollupMs-1)}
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
			target.markStale(part, identity)
		}
	}
}

// loadRollups adds the live summaries, and fills stale heads from matching rebuilt ones.
func (r *Reader) loadRollups(target *rollupRange) error {
	stream := &r.state.Streams[target.stream]
	// While the log is applied again, the Store also holds summaries from storedEndMs on.
	storedEndMs := stream.AsOfMs + 1
	if stream.Live.getCount() > 0 {
		storedEndMs = stream.Live.firstMs
	}
	liveFromMs := max(target.fromMs, r.state.HorizonMs)
	rebuiltValues := map[*rollup][]byte{}
	prefix := r.archive.newKey(tableRollups, r.state.Name, stream.Channel.Name)
	keys := keyRange{lower: appendKeyTime(prefix, target.fromMs), upper: appendKeyTime(prefix, target.getEndMs())}
	err := iterate(r.openIterator, keys, func(key []byte, value *wire.Reader) error {
		window := target.getRollup(readKeyTime(key[len(prefix):]))
		var summary Summary
		switch key[len(keys.lower)] {
		case rollupUnweightedLive:
			summary = ReadUnweightedSummary(value)
		case rollupReleasedLive:
			summary = ReadReleasedSummary(value)
		case rollupLive:
			summary = ReadSummary(value)
		case rollupRebuilt:
			rebuiltValues[window] = slices.Clone(value.ReadRest())
		}
		if summary.getCount() > 0 && summary.lastMs >= liveFromMs && summary.lastMs < storedEndMs {
			window.addLive(&summary)
		}
		return nil
	})
	if live := &stream.Live; live.getCount() > 0 && live.lastMs >= liveFromMs && live.lastMs < target.getEndMs() {
		target.getRollup(live.lastMs).addLive(live)
	}
	for window, value := range rebuiltValues {
		window.readHead(wire.NewReader(value))
	}
	return err
}

func (r *rollup) appendHead(dst []byte) []byte {
	dst = binary.AppendVarint(wire.AppendUint64(dst, r.fingerprint), r.splitMs)
	for index := range r.head {
		dst = r.head[index].Append(dst)
	}
	return dst
}

// readHead fills a stale head from what appendHead wrote, if that is intact and covers the same samples.
func (r *rollup) readHead(value *wire.Reader) {
	if !r.isStale || value.ReadUint64() != r.fingerprint || value.ReadVarint() != r.splitMs {
		return
	}
	var head []Summary
	for value.Len() > 0 && value.Err() == nil {
		head = append(head, ReadSummary(value))
	}
	if value.Err() == nil {
		r.head, r.isStale = head, false
	}
}

// staleRun is the windows from first, inclusive, to end, exclusive. Each has a stale rollup in
// one of ranges, and none needs samples from endMs on.
type staleRun struct {
	first, end int
	endMs      int64
	// streams holds the keys of ranges.
	streams []int
	ranges  map[int]*rollupRange
}

// findStaleRun returns the longest run that starts at first. It may be empty.
func findStaleRun(ranges []rollupRange, first, windowCount int) staleRun {
	run := staleRun{first: first, ranges: map[int]*rollupRange{}}
	for run.end = first; run.end < windowCount; run.end++ {
		isStale := false
		for index := range ranges {
			candidate := &ranges[index]
			if !candidate.rollups[run.end].isStale {
				continue
			}
			isStale = true
			run.endMs = max(run.endMs, candidate.rollups[run.end].splitMs)
			if run.ranges[candidate.stream] == nil {
				run.ranges[candidate.stream] = candidate
				run.streams = append(run.streams, candidate.stream)
			}
		}
		if !isStale {
			break
		}
	}
	return run
}

// rebuildRun fills and stores the stale heads of run with one scan.
func (e *extent) rebuildRun(ctx context.Context, run staleRun) error {
	if len(run.streams) == 0 {
		return nil
	}
	r, fromMs := e.reader, run.ranges[run.streams[0]].fromMs
	startMs := fromMs + int64(run.first)*rollupMs
	if r.isDeferring {
		r.deferDecoding(e.spans, run.streams, startMs, run.endMs)
		return nil
	}
	summarizers := make([]*summarizer, len(e.holes))
	for _, stream := range run.streams {
		summarizers[stream] = e.newSummarizer(stream, getWindowEnd, func(summary *Summary) {
			window := run.ranges[stream].getRollup(summary.firstMs)
			window.head = append(window.head, *summary)
		})
	}
	err := r.scanRange(ctx, e.spans, run.streams, startMs, run.endMs, func(stream int, samples []Sample) error {
		target := run.ranges[stream]
		for _, sample := range samples {
			if window := target.getRollup(sample.TimeMs); window.isStale && sample.TimeMs < window.splitMs {
				summarizers[stream].addSample(sample)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	writer := r.archive.NewWriter()
	for _, stream := range run.streams {
		summarizers[stream].flush()
		name := r.state.Streams[stream].Channel.Name
		for index := run.first; index < run.end; index++ {
			if window := &run.ranges[stream].rollups[index]; window.isStale {
				key := r.archive.getRollupKey(r.state.Name, name, fromMs+int64(index)*rollupMs, rollupRebuilt)
				writer.setValue(key, window.appendHead(nil))
			}
		}
	}
	return writer.Commit()
}
