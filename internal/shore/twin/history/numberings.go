package history

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// The files of 0.5.0 do not state under which numbering a code's samples were written. That can be any of a channel
// list that the device had then, and that had not ended by their time, because rows can be imported later. A record of
// those lists keeps the later ones, and the return to an earlier one, from making that less certain.

// releasedLists holds a device's DeviceState.ListEndsMs by their lists' hashes, as of timeMs.
type releasedLists struct {
	timeMs int64
	endsMs map[schema.Hash]int64
}

// readReleasedLists returns a timeMs of math.MinInt64 if the device has no record.
func (r *Reader) readReleasedLists() (releasedLists, error) {
	lists := releasedLists{math.MinInt64, map[schema.Hash]int64{}}
	keys := getPrefixRange(r.archive.newKey(tableReleasedLists, r.state.Name))
	err := iterate(r.openIterator, keys, func(_ []byte, value *wire.Reader) error {
		for lists.timeMs = value.ReadVarint(); value.Len() > 0 && value.Err() == nil; {
			hash := schema.ReadHash(value)
			lists.endsMs[hash] = value.ReadVarint()
		}
		return nil
	})
	return lists, err
}

// precedesAny reports whether 0.5.0 has written one of files after the record.
func (l *releasedLists) precedesAny(files []rollupFile) bool {
	return slices.ContainsFunc(files,
		func(file rollupFile) bool { return file.rowCounts == nil && file.timeMs > l.timeMs })
}

// recordReleasedLists stores the device's lists in the first round after 0.5.0.
func (r *sealRound) recordReleasedLists(reader *Reader, isFirstRound bool) error {
	lists, err := reader.readReleasedLists()
	if err != nil || len(r.files) == 0 || !isFirstRound && !lists.precedesAny(r.files) {
		return err
	}
	value, writer := binary.AppendVarint(nil, reader.state.TimeMs), r.archive.NewWriter()
	for index, channels := range reader.state.Schemas {
		value = binary.AppendVarint(append(value, channels.Hash[:]...), reader.state.ListEndsMs[index])
	}
	writer.setLocalValue(r.archive.newKey(tableReleasedLists, reader.state.Name), value)
	return writer.commitInGeneration(r.state.Generation)
}

// loadReleasedEnds sets Reader.releasedEndsMs, unless it is set.
func (r *Reader) loadReleasedEnds() error {
	if r.releasedEndsMs != nil {
		return nil
	}
	lists, err := r.readReleasedLists()
	files, listErr := r.archive.listRollupFiles(r.openIterator, 0, maxTimeMs)
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	r.releasedEndsMs = slices.Clone(r.state.ListEndsMs)
	if len(lists.endsMs) == 0 || lists.precedesAny(files) {
		return nil
	}
	for index, channels := range r.state.Schemas {
		endMs, isRecorded := lists.endsMs[channels.Hash]
		if r.releasedEndsMs[index] = endMs; !isRecorded {
			r.releasedEndsMs[index] = math.MinInt64
		}
	}
	return nil
}

// numberingUse is one of a code's definitions, and the time since which no list with it is in use.
type numberingUse struct {
	definition *definedChannel
	endMs      int64
}

// listNumberingUses returns the distinct definitions of stream that differ from code only in their states, the oldest
// first.
func (r *Reader) listNumberingUses(stream int, code *definedChannel) (uses []numberingUse, err error) {
	definitions, hash := r.definitions[stream], hashDefinition(code)
	endsMs := r.state.ListEndsMs
	if r.hasSeveralNumberings(stream) {
		if err := r.loadReleasedEnds(); err != nil {
			return nil, err
		}
		endsMs = r.releasedEndsMs
	}
	for index := range definitions {
		if definitions[index].channel == nil || hashDefinition(&definitions[index]) != hash {
			continue
		}
		use := numberingUse{&definitions[definitions[index].schemaIndex], endsMs[index]}
		if position := slices.IndexFunc(uses,
			func(other numberingUse) bool { return other.definition == use.definition }); position >= 0 {
			uses[position].endMs = max(uses[position].endMs, use.endMs)
		} else {
			uses = append(uses, use)
		}
	}
	return uses, nil
}

// selectPossibleUses returns those of uses that had not ended by timeMs, or else the last to end.
func selectPossibleUses(uses []numberingUse, timeMs int64) []numberingUse {
	lastEndMs := int64(math.MinInt64)
	for _, use := range uses {
		lastEndMs = max(lastEndMs, use.endMs)
	}
	return slices.DeleteFunc(slices.Clone(uses),
		func(use numberingUse) bool { return use.endMs < min(timeMs, lastEndMs) })
}

// findNumbering returns the numbering of the samples of summary, which is of stream and has definition.
func (r *Reader) findNumbering(stream int, summary *Summary, definition *definedChannel) StateTime {
	if summary.flags&summaryLacksNumbering == 0 {
		return StateTime{Numbering: definition.channel.States}
	}
	// parseBlock has loaded all that this needs.
	uses, err := r.listNumberingUses(stream, definition)
	// An expired list can have had any numbering.
	if err != nil || r.state.ListGeneration != 0 {
		return StateTime{IsNumberingUnknown: true}
	}
	uses = selectPossibleUses(uses, summary.firstMs)
	state := StateTime{Numbering: uses[0].definition.channel.States}
	for _, use := range uses[1:] {
		state.OtherNumberings = append(state.OtherNumberings, use.definition.channel.States)
	}
	return state
}
