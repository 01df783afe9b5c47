package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	// rollupFilePrefix starts the name of each file of rollups.
	rollupFilePrefix = "r-"
	// A block is one stream's rollups of the part of a UTC day that its file covers.
	blockMs = 24 * 60 * minuteMs
)

// rollupFile holds the rollups of all streams from fromMs, inclusive, to toMs, exclusive. No two overlap.
type rollupFile struct {
	// name has toMs, and a hash of the contents.
	name         string
	fromMs, toMs int64
	// The file has all that was saved up to the log entry with index, uptimeMs and timeMs. Replicas differ in those.
	index            uint64
	uptimeMs, timeMs int64
	// rowCounts holds the Span.rowCount that the file has of each span with late rows in its range that was not closed
	// before uptimeMs. It is nil if 0.5.0 has written the file.
	rowCounts map[SpanID]uint64
}

// selectSealedRows returns the parts of spans that can have late samples of the file.
func (f *rollupFile) selectSealedRows(spans []*Span) (parts []*Span) {
	for _, span := range spans {
		if rowCount, isListed := f.rowCounts[span.id]; isListed {
			part := *span
			part.rowLimit, parts = rowCount, append(parts, &part)
		} else if span.isClosedBefore(f.uptimeMs) || f.rowCounts == nil && span.id.Index <= f.index {
			parts = append(parts, span)
		}
	}
	return parts
}

// getRollupNamePrefix returns how the name of a file with toMs, which is not negative, starts. Names sort by it.
func getRollupNamePrefix(toMs int64) string { return fmt.Sprintf("%s%016x-", rollupFilePrefix, toMs) }

func (f *rollupFile) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(dst, f.fromMs), f.toMs), f.index)
	dst = binary.AppendVarint(binary.AppendVarint(dst, f.uptimeMs), f.timeMs)
	if f.rowCounts != nil {
		dst = binary.AppendUvarint(dst, uint64(len(f.rowCounts)))
	}
	for _, id := range slices.SortedFunc(maps.Keys(f.rowCounts), SpanID.compare) {
		dst = binary.AppendUvarint(id.append(dst), f.rowCounts[id])
	}
	return dst
}

func readRollupFile(name string, value *wire.Reader) rollupFile {
	file := rollupFile{
		name, value.ReadVarint(), value.ReadVarint(), value.ReadUvarint(), value.ReadVarint(), value.ReadVarint(), nil,
	}
	if value.Len() > 0 {
		file.rowCounts = map[SpanID]uint64{}
		for range value.ReadCount() {
			id := readSpanID(value)
			file.rowCounts[id] = value.ReadUvarint()
		}
	}
	return file
}

// listRollupFiles returns the files that overlap a range, in ascending order.
func (a *Archive) listRollupFiles(source iteratorSource, fromMs, toMs int64) (list []rollupFile, err error) {
	files := a.store.Sealed
	if files == nil || fromMs >= toMs {
		return nil, nil
	}
	keys := keyRange{
		lower: files.GetManifestKey(getRollupNamePrefix(max(fromMs, 0) + 1)),
		upper: store.GetPrefixEnd(files.GetManifestKey(rollupFilePrefix)),
	}
	err = iterate(source, keys, func(key []byte, value *wire.Reader) error {
		name, _ := store.ParseManifestKey(key[len(a.store.Prefix):])
		file := readRollupFile(name, value)
		if file.fromMs >= toMs {
			return errStopIteration
		}
		list = append(list, file)
		return nil
	})
	return list, err
}

// isLost reports whether no twin has file.
func (a *Archive) isLost(file *rollupFile) bool {
	return slices.Contains(a.store.Sealed.ListLost(), file.name)
}

// getBlockKey returns the key of a block. A device's blocks of one day are adjacent, since they are written together.
func getBlockKey(device string, dayStartMs int64, channel string) []byte {
	return wire.AppendString(appendKeyTime(wire.AppendString([]byte{tableRollups}, device), dayStartMs), channel)
}

// hashDefinition identifies a definition for longer than the index of its channel list does. Files hold it for
// decades, so no change may alter it, not even one of the constants behind gapThresholdMs.
func hashDefinition(definition *definedChannel) uint64 {
	data := append(wire.AppendString(nil, definition.channel.Unit), byte(definition.kind))
	data = binary.AppendVarint(binary.AppendVarint(data, definition.intervalMs), definition.gapThresholdMs)
	data = binary.AppendVarint(data, definition.channel.TimeResolution.Milliseconds())
	data = wire.AppendBool(wire.AppendFloat64(data, definition.period), definition.isCode)
	return xxhash.Sum64(wire.AppendBool(data, definition.isCounter))
}

// hashNumbering identifies the states of a code. It follows the code's hashDefinition in a block, where no Summary
// refers to it, so that 0.5.0 ignores it.
func hashNumbering(definition *definedChannel) uint64 {
	data := wire.AppendUint64(nil, hashDefinition(definition))
	return xxhash.Sum64(wire.AppendString(data, definition.channel.States))
}

// rollupBlock is the contents of a block.
type rollupBlock struct {
	// liveEndMs follows the last live sample that the block has, or is math.MinInt64.
	liveEndMs int64
	// holes holds the holeFingerprint of each window that has one, and a Summary.
	holes     []windowHoles
	summaries []Summary
	// outdatedMs holds a time of each Summary that can hide a counter's irregular step, or does not state which of
	// several numberings its codes have. It is not stored.
	outdatedMs []int64
}

type windowHoles struct {
	startMs     int64
	fingerprint uint64
}

// append appends the uncompressed encoding of b, whose Summaries it modifies.
func (b *rollupBlock) append(dst []byte, definitions []definedChannel) []byte {
	var hashes []uint64
	type definitionKey struct {
		schemaIndex  uint16
		hasNumbering bool
	}
	positions := map[definitionKey]uint16{}
	for index := range b.summaries {
		summary := &b.summaries[index]
		key := definitionKey{summary.schemaIndex, summary.flags&summaryLacksNumbering == 0}
		if _, isListed := positions[key]; !isListed {
			definition := &definitions[summary.schemaIndex]
			positions[key] = uint16(len(hashes))
			if hashes = append(hashes, hashDefinition(definition)); definition.isCode && key.hasNumbering {
				hashes = append(hashes, hashNumbering(definition))
			}
		}
		summary.schemaIndex, summary.flags = positions[key], summary.flags&^summaryLacksNumbering
	}
	dst = binary.AppendUvarint(binary.AppendVarint(dst, b.liveEndMs), uint64(len(hashes)))
	for _, hash := range hashes {
		dst = wire.AppendUint64(dst, hash)
	}
	dst = binary.AppendUvarint(dst, uint64(len(b.holes)))
	for _, holes := range b.holes {
		dst = wire.AppendUint64(binary.AppendVarint(dst, holes.startMs/rollupMs), holes.fingerprint)
	}
	dst = binary.AppendUvarint(dst, uint64(len(b.summaries)))
	for index, reference := 0, &noSummary; index < len(b.summaries); index++ {
		dst, reference = b.summaries[index].appendAfter(dst, reference, rollupMs), &b.summaries[index]
	}
	return dst
}

// parseBlock reads the compressed result of rollupBlock.append for stream in file, up to the Summaries that start at
// endMs. It leaves out those whose channel list has expired.
func (r *Reader) parseBlock(file *rollupFile, value []byte, stream int, endMs int64) (block rollupBlock, err error) {
	data, err := getDecompressor().DecodeAll(value, nil)
	reader := wire.NewReader(data)
	reader.ExpectVersion("rollup block", formatVersion)
	block.liveEndMs = reader.ReadVarint()
	hashes := make([]uint64, reader.ReadCount())
	for index := range hashes {
		hashes[index] = reader.ReadUint64()
	}
	block.holes = make([]windowHoles, reader.ReadCount())
	for index := range block.holes {
		block.holes[index] = windowHoles{reader.ReadVarint() * rollupMs, reader.ReadUint64()}
	}
	block.summaries = make([]Summary, reader.ReadCount())
	for index, reference := 0, &noSummary; index < len(block.summaries); index++ {
		summary := &block.summaries[index]
		if summary.readAfter(reader, reference, rollupMs); summary.firstMs >= endMs {
			block.summaries = block.summaries[:index]
		} else if reference = summary; int(summary.schemaIndex) >= len(hashes) {
			reader.Fail(errors.New("a summary has no definition"))
		}
	}
	if err := errors.Join(err, reader.Err()); err != nil {
		return rollupBlock{}, fmt.Errorf("%w: sealed rollups: %w", errCorrupt, err)
	}
	isComplete, err := r.resolveDefinitions(&block, stream, hashes)
	if err != nil {
		return rollupBlock{}, err
	}
	// While the log is applied again, the Store is ahead of the state.
	if !isComplete && r.state.ListGeneration == 0 && file.index <= r.state.Index {
		return rollupBlock{}, fmt.Errorf("%w: %s has rollups of channel %q with a definition that no channel list "+
			"of device %q has", errCorrupt, file.name, r.state.Streams[stream].Channel.Name, r.state.Name)
	}
	return block, nil
}

// resolveDefinitions replaces each index into hashes in the Summaries of block by that of a channel list. It removes
// those that no list defines, and reports whether there were none.
func (r *Reader) resolveDefinitions(block *rollupBlock, stream int, hashes []uint64) (isComplete bool, err error) {
	// uses is nil for a hash that needs no numbering, or that is followed by a known one.
	matches, uses, count := make([]*definedChannel, len(hashes)), make([][]numberingUse, len(hashes)), 0
	for position := range hashes {
		var lacksNumbering bool
		matches[position], lacksNumbering = findDefinition(r.definitions[stream], hashes[position:])
		if lacksNumbering {
			if uses[position], err = r.listNumberingUses(stream, matches[position]); err != nil {
				return false, err
			}
		}
	}
	for index := range block.summaries {
		summary := &block.summaries[index]
		definition := matches[summary.schemaIndex]
		if definition == nil {
			continue
		}
		if possible := uses[summary.schemaIndex]; possible != nil {
			possible = selectPossibleUses(possible, summary.firstMs)
			if definition = possible[0].definition; len(possible) > 1 || r.state.ListGeneration != 0 {
				summary.flags |= summaryLacksNumbering
			}
		}
		if summary.flags&summaryLacksNumbering != 0 || definition.hasIncrease && summary.canHideIrregularStep() {
			block.outdatedMs = append(block.outdatedMs, summary.firstMs)
		}
		if summary.schemaIndex = definition.schemaIndex; count < index {
			block.summaries[count] = *summary
		}
		count++
	}
	isComplete, block.summaries = count == len(block.summaries), block.summaries[:count]
	return isComplete, nil
}

// findDefinition returns one of definitions with the first of hashes, or nil. For a code, it is the one whose
// hashNumbering is the second, unless it lacksNumbering.
func findDefinition(definitions []definedChannel, hashes []uint64) (match *definedChannel, lacksNumbering bool) {
	for index := range definitions {
		definition := &definitions[index]
		if definition.channel == nil || hashDefinition(definition) != hashes[0] {
			continue
		} else if !definition.isCode || len(hashes) > 1 && hashNumbering(definition) == hashes[1] {
			return definition, false
		}
		match = definition
	}
	return match, match != nil
}

// iterateBlocks passes the encoded blocks of streams that file has in a range to visit, each with its index in streams.
func (r *Reader) iterateBlocks(
	file *rollupFile, streams []int, fromMs, toMs int64, visit func(index int, value []byte) error,
) error {
	var keys [][]byte
	for dayMs := floorTime(max(fromMs, file.fromMs), blockMs); dayMs < min(toMs, file.toMs); dayMs += blockMs {
		for _, stream := range streams {
			keys = append(keys, getBlockKey(r.state.Name, dayMs, r.state.Streams[stream].Channel.Name))
		}
	}
	values, err := r.archive.store.Sealed.ReadValues(file.name, keys...)
	for index := 0; index < len(values) && err == nil; index++ {
		if values[index] != nil {
			err = visit(index%len(streams), values[index])
		}
	}
	return err
}

// loadSealedRollups gives ranges, which cover the same windows, what the sealed files have of them.
func (e *extent) loadSealedRollups(ranges []rollupRange) error {
	r, toMs := e.reader, ranges[0].getEndMs()
	fromMs, streams := max(ranges[0].fromMs, e.sealedFromMs), make([]int, len(ranges))
	for index := range ranges {
		streams[index] = ranges[index].stream
	}
	for index := range e.files {
		file := &e.files[index]
		if max(fromMs, file.fromMs) >= min(toMs, file.toMs) {
			continue
		}
		err := r.iterateBlocks(file, streams, fromMs, toMs, func(index int, value []byte) error {
			block, err := r.parseBlock(file, value, streams[index], toMs)
			ranges[index].addBlock(&block, file, fromMs, r.state.HorizonMs)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addBlock includes the windows of block from fromMs on.
func (r *rollupRange) addBlock(block *rollupBlock, file *rollupFile, fromMs, horizonMs int64) {
	if lastMs := block.liveEndMs - 1; block.liveEndMs != math.MinInt64 {
		r.sealedLive = append(r.sealedLive, timeRange{max(floorTime(lastMs, blockMs), file.fromMs), lastMs})
	}
	for summaries := block.summaries; len(summaries) > 0; {
		endMs, count := getWindowEnd(summaries[0].firstMs), 0
		for ; count < len(summaries) && summaries[count].firstMs < endMs; count++ {
			if endMs > horizonMs {
				summaries[count].interruptionMs = 0 // The holes are still stored.
			}
		}
		if endMs > fromMs {
			window := r.getRollup(endMs - 1)
			window.sealed, window.file = summaries[:count], file
		}
		summaries = summaries[count:]
	}
	for _, timeMs := range block.outdatedMs {
		// So many Summaries show that the window has been divided as far as it can be.
		if timeMs >= fromMs && len(r.getRollup(timeMs).sealed) <= maxDivisionCount {
			r.getRollup(timeMs).isOutdated = true
		}
	}
	for _, holes := range block.holes {
		if holes.startMs >= fromMs && holes.startMs < r.getEndMs() {
			r.getRollup(holes.startMs).sealedFingerprint = holes.fingerprint
		}
	}
}
