package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// A file of rollups cannot be written again while it is lost, so it cannot take the rows that arrive late in its range.
// Their spans are preserved: they do not expire, nor do their partitions, their models and the holes around them, until
// the repaired file has been written again. The horizon moves on, so that a file that never returns costs only those.

// preservedRange is the range of a file of rollups that was lost at uptimeMs, and has not been written since.
type preservedRange struct {
	timeRange
	uptimeMs int64
}

func (a *Archive) getPreservedRangeKey(fromMs int64) []byte {
	return appendKeyTime(a.newKey(tablePreservedRanges), fromMs)
}

func (a *Archive) listPreservedRanges(source iteratorSource) (ranges []preservedRange, err error) {
	err = iterate(source, getPrefixRange(a.newKey(tablePreservedRanges)), func(_ []byte, value *wire.Reader) error {
		ranges = append(ranges, preservedRange{readTimeRange(value), value.ReadVarint()})
		return nil
	})
	return ranges, err
}

// iteratePreservedSpans passes the preserved spans of device, or of all devices without one, to visit. Their Schema is
// nil.
func (a *Archive) iteratePreservedSpans(
	source iteratorSource, visit func(key []byte, span *queuedSpan), device ...string,
) error {
	keys := getPrefixRange(a.newKey(tablePreservedSpans, device...))
	return iterate(source, keys, func(key []byte, value *wire.Reader) error {
		visit(key, readQueuedSpan(value))
		return nil
	})
}

// listPreservedSpans returns the device's preserved spans by their IDs, except those whose channel list has expired.
func (r *Reader) listPreservedSpans() (spans map[SpanID]*Span, err error) {
	spans = map[SpanID]*Span{}
	err = r.archive.iteratePreservedSpans(r.openIterator, func(_ []byte, span *queuedSpan) {
		// While the log is applied again, the Store is ahead of the state.
		if span.Schema = FindSchema(r.state.Schemas, span.schemaHash); span.Schema != nil &&
			span.id.Index <= r.state.Index && !r.isOpen(span.id) {
			span.isPreserved, spans[span.id] = true, &span.Span
		}
	}, r.state.Name)
	return spans, err
}

// listPreservedHoleEnds returns the times at which a hole or a dispute must not expire if it ends there.
func (r *Reader) listPreservedHoleEnds() (ends []timeRange, _ error) {
	ranges, err := r.archive.listPreservedRanges(r.openIterator)
	for _, preserved := range ranges {
		ends = append(ends, timeRange{preserved.minMs, preserved.maxMs + monthFileMs})
	}
	return ends, err
}

// addPreservedRanges makes the preserved ranges due whose files have been repaired.
func (r *sealRound) addPreservedRanges() error {
	ranges, err := r.archive.listPreservedRanges(r.archive.store.DB.NewIter)
	for _, preserved := range ranges {
		if file := r.findFile(preserved.maxMs); file != nil && !r.archive.isLost(file) {
			r.addChange(preserved.maxMs, preserved.isSealedIn)
		}
	}
	return err
}

func (p *preservedRange) isSealedIn(file *rollupFile) bool { return file.uptimeMs > p.uptimeMs }

// updatePreservedSpans follows the round's files, and precedes its SealedMark. It preserves the spans with rows that a
// lost file can lack, and releases those that no file lacks any longer. It releases all if isDiskFull.
func (r *sealRound) updatePreservedSpans(isDiskFull bool) error {
	source, writer := r.archive.store.DB.NewIter, r.archive.NewWriter()
	ranges, err := r.archive.listPreservedRanges(source)
	ranges = slices.DeleteFunc(ranges, func(preserved preservedRange) bool {
		files, listErr := r.archive.listRollupFiles(source, preserved.minMs, preserved.maxMs+1)
		err = errors.Join(err, listErr)
		isNeeded := !isDiskFull && len(files) > 0 && !preserved.isSealedIn(&files[0])
		if !isNeeded {
			writer.deleteKey(r.archive.getPreservedRangeKey(preserved.minMs))
		}
		return !isNeeded
	})
	err = errors.Join(err, r.archive.iteratePreservedSpans(source, func(key []byte, span *queuedSpan) {
		if !slices.ContainsFunc(ranges,
			func(preserved preservedRange) bool { return span.rows.overlaps(preserved.minMs, preserved.maxMs+1) }) {
			writer.deleteKey(key)
		}
	}))
	if len(ranges) == 0 {
		err = errors.Join(err, iterate(source, getPrefixRange(r.archive.newKey(tablePreservedModels)),
			func(key []byte, _ *wire.Reader) error {
				writer.deleteKey(key)
				return nil
			}))
	}
	if err != nil {
		return err
	}
	// A lost file of frames fails the listing, and must not keep the other spans from being preserved.
	for index := 0; index < len(r.lostFiles) && !isDiskFull; index++ {
		err = errors.Join(err, r.preserveLateSpans(writer, &r.lostFiles[index]))
	}
	return errors.Join(err, writer.commitInGeneration(r.state.Generation))
}

// preserveLateSpans has writer preserve the range of lost, and the closed spans with rows in it that the file can lack.
func (r *sealRound) preserveLateSpans(writer *Writer, lost *rollupFile) (err error) {
	writer.setLocalValue(r.archive.getPreservedRangeKey(lost.fromMs),
		binary.AppendVarint(timeRange{lost.fromMs, lost.toMs - 1}.append(nil), r.state.UptimeMs))
	hasNewSpan := false
	for _, name := range r.devices.ListDeviceNames() {
		err = errors.Join(err, r.devices.ReadDevice(name, func(reader *Reader) error {
			spans, err := reader.listLaneSpans(lost.fromMs, lost.toMs, lost.toMs, allLanes)
			for _, span := range spans {
				if span.isClosed && !span.isClosedBefore(lost.uptimeMs) &&
					(span.delayMs > 0 || span.unsummarizedCount > 0) {
					hasNewSpan = hasNewSpan || !span.isPreserved
					writer.setLocalValue(span.id.appendKey(r.archive.newKey(tablePreservedSpans, name)),
						span.Append(binary.AppendVarint(wire.AppendString(nil, name), span.closedMs)))
				}
			}
			return err
		}))
	}
	if !hasNewSpan {
		return err
	}
	// Apply deletes models by the horizon, and only decoding tells which ones a span needs.
	models := getPrefixRange(r.archive.newKey(tableModels))
	return errors.Join(err, iterate(r.archive.store.DB.NewIter, models, func(key []byte, value *wire.Reader) error {
		writer.setLocalValue(append(r.archive.newKey(tablePreservedModels), key[len(models.lower):]...),
			bytes.Clone(value.ReadRest()))
		return nil
	}))
}
