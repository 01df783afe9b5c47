package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	// maxSealedStreamCount limits the streams whose blocks are in memory at one time.
	maxSealedStreamCount = 256
	// maxDeletedKeyCount limits the keys in one batch, so that none delays the log's writes.
	maxDeletedKeyCount = 4096
)

// rollupWriter fills one file of rollups.
type rollupWriter struct {
	file     rollupFile
	add      store.AddPair
	contents hash.Hash
	// liveKeys holds the keys of the live records that the file replaces.
	liveKeys [][]byte
	buffer   []byte
	// isLastChance means that the live rollups of all devices expire soon, so that no damaged span may hold them up.
	isLastChance bool
	peerFile     *peerFile
}

// compareKeyNames orders names as the keys that start with them.
func compareKeyNames(a, b string) int {
	return bytes.Compare(wire.AppendString(nil, a), wire.AppendString(nil, b))
}

// writeFile writes and lists the file of a range, in place of the others in it.
func (r *sealRound) writeFile(ctx context.Context, fromMs, toMs int64) error {
	if err := r.archive.limiter.seals.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.archive.limiter.seals.Release(1)
	files, devices := r.archive.store.Sealed,
		slices.SortedFunc(slices.Values(r.devices.ListDeviceNames()), compareKeyNames)
	w := rollupWriter{contents: sha256.New(), peerFile: r.peerFile, file: rollupFile{
		fromMs: fromMs, toMs: toMs, index: r.state.Index, uptimeMs: r.state.UptimeMs, timeMs: r.state.TimeMs,
		rowCounts: map[SpanID]uint64{},
	}}
	w.isLastChance = fromMs-max(r.state.HorizonMs, r.state.TimeMs-r.state.RetentionMs) <
		r.state.RetentionMs/retentionDivisor
	w.contents.Write(binary.AppendVarint(nil, fromMs))
	err := files.WriteAndName(getRollupNamePrefix(toMs)+"new.sst", func(add store.AddPair) (string, error) {
		w.add = add
		for _, name := range devices {
			if err := r.devices.ReadDevice(name,
				func(reader *Reader) error { return w.addDevice(ctx, reader) }); err != nil {
				return "", err
			}
		}
		w.file.name = fmt.Sprintf("%s%x.sst", getRollupNamePrefix(toMs), w.contents.Sum(nil)[:16])
		return w.file.name, nil
	})
	if err != nil {
		return fmt.Errorf("seal the rollups from %d to %d ms: %w", fromMs, toMs, err)
	}
	writer := r.archive.NewWriter()
	writer.replaceRollupFiles(r.files, &w.file, r.state.UptimeMs)
	if err = writer.commitInGeneration(r.state.Generation); err == nil {
		err = r.deleteKeys(w.liveKeys, r.state.Generation)
	}
	for index := 0; index < len(devices) && err == nil; index++ {
		err = r.devices.ReadDevice(devices[index], func(reader *Reader) error {
			keys, err := reader.listStreamKeys(fromMs, toMs)
			return errors.Join(err, r.deleteKeys(keys, r.state.Generation))
		})
	}
	return err
}

// replaceRollupFiles lists file in place of those of files that it covers.
func (w *Writer) replaceRollupFiles(files []rollupFile, file *rollupFile, uptimeMs int64) {
	sealed := w.archive.store.Sealed
	for _, replaced := range files {
		if replaced.fromMs >= file.fromMs && replaced.toMs <= file.toMs && replaced.name != file.name {
			w.deleteKey(sealed.GetManifestKey(replaced.name))
			w.setLocalValue(append(w.archive.newKey(tableReplacedFiles), replaced.name...),
				binary.AppendVarint(nil, uptimeMs))
		}
	}
	w.setLocalValue(sealed.GetManifestKey(file.name), file.append(nil))
}

// iterateStreamKeys passes each of the device's keys in tableRollups to visit.
func (r *Reader) iterateStreamKeys(visit func(key []byte, startMs int64, kind byte)) error {
	prefix := r.archive.newKey(tableRollups, r.state.Name)
	return iterate(r.openIterator, getPrefixRange(prefix), func(key []byte, _ *wire.Reader) error {
		fields := wire.NewReader(key[len(prefix):])
		fields.ReadBytes()
		if startMs, kind := fields.ReadRaw(8), fields.ReadUint8(); fields.Err() == nil {
			visit(key, readKeyTime(startMs), kind)
		}
		return fields.Err()
	})
}

// listStreamKeys returns the keys in tableRollups of the windows in a range.
func (r *Reader) listStreamKeys(fromMs, toMs int64) (list [][]byte, err error) {
	hasKeys, err := hasKey(r.openIterator, r.archive.newKey(tableRollups, r.state.Name))
	for stream := 0; hasKeys && stream < len(r.state.Streams) && err == nil; stream++ {
		prefix := r.archive.newKey(tableRollups, r.state.Name, r.state.Streams[stream].Channel.Name)
		keys := keyRange{lower: appendKeyTime(prefix, fromMs), upper: appendKeyTime(prefix, toMs)}
		err = iterate(r.openIterator, keys, func(key []byte, _ *wire.Reader) error {
			list = append(list, bytes.Clone(key))
			return nil
		})
	}
	return list, err
}

// addDevice adds the blocks of all streams of reader.
func (w *rollupWriter) addDevice(ctx context.Context, reader *Reader) (err error) {
	reader.DecodeSerially()
	reader.isSealing, reader.omitsUnreadable, reader.peerFile = true, w.isLastChance, w.peerFile
	for priority := range schema.Priority(schema.PriorityCount) {
		err = errors.Join(err, reader.iterateLiveRecords(priority, w.file.fromMs, w.file.toMs,
			func(key []byte, _ int64, _ *wire.Reader) { w.liveKeys = append(w.liveKeys, bytes.Clone(key)) }))
	}
	streams := slices.SortedFunc(slices.Values(reader.listStreams()), func(a, b int) int {
		return compareKeyNames(reader.state.Streams[a].Channel.Name, reader.state.Streams[b].Channel.Name)
	})
	for fromMs := max(w.file.fromMs, reader.state.RollupHorizonMs); fromMs < w.file.toMs && err == nil; {
		toMs := min(floorTime(fromMs, blockMs)+blockMs, w.file.toMs)
		err, fromMs = w.addDay(ctx, reader, streams, fromMs, toMs), toMs
	}
	return err
}

// addDay adds the blocks of streams in a range within one day.
func (w *rollupWriter) addDay(ctx context.Context, reader *Reader, streams []int, fromMs, toMs int64) error {
	e, err := reader.newExtent(ctx, fromMs, toMs, true)
	if err != nil {
		return err
	}
	for _, span := range e.spans {
		if span.delayMs > 0 && span.rows.overlaps(fromMs, toMs) && !span.isClosedBefore(w.file.uptimeMs) {
			w.file.rowCounts[span.id] = span.rowCount
		}
	}
	for chunk := range slices.Chunk(streams, maxSealedStreamCount) {
		// The next window shows whether a hole interrupts the last sample.
		ranges, err := e.loadRollups(ctx, chunk, fromMs, toMs+rollupMs)
		if err := errors.Join(err, throttle.Wait(ctx)); err != nil {
			return err
		}
		for index := range ranges {
			block, stream := e.buildBlock(&ranges[index], toMs), ranges[index].stream
			if err := ranges[index].checkSealedTimes(&block, toMs); err != nil {
				return fmt.Errorf("channel %q of device %q: %w", reader.state.Streams[stream].Channel.Name,
					reader.state.Name, err)
			}
			if len(block.summaries) == 0 && block.liveEndMs == math.MinInt64 {
				continue
			}
			if w.file.toMs-w.file.fromMs == monthFileMs {
				block.round(reader.definitions[stream])
			}
			key := getBlockKey(reader.state.Name, floorTime(fromMs, blockMs), reader.state.Streams[stream].Channel.Name)
			w.buffer = block.append(append(w.buffer[:0], formatVersion), reader.definitions[stream])
			w.contents.Write(binary.AppendUvarint(slices.Clip(key), uint64(len(w.buffer))))
			w.contents.Write(w.buffer)
			if err := w.add(key, getCompressor().EncodeAll(w.buffer, nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkSealedTimes asserts that block, of the windows before toMs, covers every Summary of the files that it replaces,
// except those that a dispute has removed.
func (r *rollupRange) checkSealedTimes(block *rollupBlock, toMs int64) error {
	summaries := block.summaries
	for startMs := r.fromMs; startMs < toMs; startMs += rollupMs {
		for len(summaries) > 0 && summaries[0].firstMs < startMs {
			summaries = summaries[1:]
		}
		if !includesTimes(summaries, r.getRollup(startMs).sealed) {
			return fmt.Errorf("the new rollup at %d ms lacks samples of the sealed one", startMs)
		}
	}
	return nil
}

// round rounds the Summaries of b, whose samples have expired. A counter's increases must keep adding up.
func (b *rollupBlock) round(definitions []definedChannel) {
	for index := range b.summaries {
		if summary := &b.summaries[index]; !definitions[summary.schemaIndex].hasIncrease {
			summary.round()
		}
	}
}

// buildBlock joins the Summaries of each window of target before toMs, except across a hole, a change of definition
// or an irregular step of a counter.
func (e *extent) buildBlock(target *rollupRange, toMs int64) rollupBlock {
	block := rollupBlock{liveEndMs: target.findLiveEnd(toMs)}
	definitions, state := e.reader.definitions[target.stream], e.newCoverage(target.stream)
	// endLast records how the last Summary ends, and reports whether it can continue.
	endLast := func(measured stretch) bool {
		last := &block.summaries[len(block.summaries)-1]
		if measured.isInterrupted {
			last.interruptionMs = int32(min(measured.gapStartMs-last.lastMs+1, math.MaxInt32))
		}
		return !measured.isInterrupted && last.lastMs < measured.endMs && measured.endMs < getWindowEnd(last.firstMs)
	}
	for summary := range target.iterateSummaries() {
		definition, count := &definitions[summary.schemaIndex], len(block.summaries)
		canContinue := count > 0 && endLast(state.measure(summary.firstMs))
		switch {
		case summary.firstMs >= toMs:
			return e.addHoles(block, target)
		case canContinue && block.summaries[count-1].schemaIndex == definition.schemaIndex &&
			(block.summaries[count-1].flags|summary.flags)&(summaryIsRounded|summaryLacksNumbering) == 0 &&
			(!definition.hasIncrease || !summary.followsIrregularStep(&block.summaries[count-1])):
			block.summaries[count-1].merge(summary, &definition.Definition)
		default:
			block.summaries = append(block.summaries, *summary)
			block.summaries[count].schemaIndex = definition.schemaIndex
		}
		state.advancePast(summary, definition)
	}
	if len(block.summaries) > 0 {
		endLast(state.measureUntil(target.getEndMs()))
	}
	return e.addHoles(block, target)
}

// addHoles returns block with the fingerprints of its windows. The holes before the horizon can be deleted.
func (e *extent) addHoles(block rollupBlock, target *rollupRange) rollupBlock {
	for index := range block.summaries {
		startMs := GetRollupStart(block.summaries[index].firstMs)
		window, count := target.getRollup(startMs), len(block.holes)
		holes := windowHoles{startMs, window.holeFingerprint}
		if startMs < e.reader.state.HorizonMs {
			holes.fingerprint = window.sealedFingerprint
		}
		if holes.fingerprint != 0 && (count == 0 || block.holes[count-1] != holes) {
			block.holes = append(block.holes, holes)
		}
	}
	return block
}

// findLiveEnd returns the time after the last live sample before toMs, or math.MinInt64.
func (r *rollupRange) findLiveEnd(toMs int64) int64 {
	endMs := int64(math.MinInt64)
	for index := range r.live {
		if lastMs := r.live[index].lastMs; lastMs < toMs {
			endMs = max(endMs, lastMs+1)
		}
	}
	for _, times := range r.sealedLive {
		if times.maxMs < toMs {
			endMs = max(endMs, times.maxMs+1)
		}
	}
	return endMs
}
