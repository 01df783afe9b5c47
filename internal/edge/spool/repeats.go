package spool

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// RepeatFilter recognizes the rows of earlier sessions by their digests. A digest exists only for a
// row that is on disk or saved, so removing a repeat loses no reading. See journal/decisions/repeated-timestamps.md.
// The methods of a nil RepeatFilter recognize nothing.
type RepeatFilter struct {
	log *rowLog
	// maxSpoolBytes is Options.MaxBytes.
	maxSpoolBytes int64
	// schema is that of appended rows, and channelKeys its listChannelKeys.
	schema      *schema.Schema
	channelKeys []uint64
	// sets holds the sealed sets, ascending by row index. open holds the later rows, and can be nil.
	sets []*digestSet
	open *digestSet
	// The rows of earlier sessions have indexes below sessionStart, and times up to earlierMaxMs.
	sessionStart uint64
	earlierMaxMs int64
	// maxToleranceMs is the largest of any call of HasEarlierSample.
	maxToleranceMs int64
	// readDebtBytes is the used part of maxReadCreditBytes.
	readDebtBytes int64
	// lastSamples maps a channel's key to the digest of its last sample, and earlierSamples is its copy
	// from the session's start. They outlive the sets and a changed channel list, as a retained message does.
	lastSamples, earlierSamples map[uint64]uint64
	// The next SyncJob stores unstored and deletes obsoleteNames.
	unstored      []*digestSet
	obsoleteNames []string
}

// listChannelKeys identifies each channel by what gives its numbers their meaning. A computed one, which no source
// repeats, gets 0.
func listChannelKeys(channels *schema.Schema) (keys []uint64) {
	for _, channel := range channels.Channels {
		if channel.IsComputed() {
			keys = append(keys, 0)
			continue
		}
		keys = append(keys,
			xxhash.Sum64(wire.AppendString(wire.AppendString([]byte{byte(channel.Kind)}, channel.Name), channel.Unit)))
	}
	return keys
}

func (r *Row) hashSample(channel int, key uint64) uint64 {
	var data [25]byte
	binary.LittleEndian.PutUint64(data[0:], key)
	binary.LittleEndian.PutUint64(data[8:], uint64(r.TimeMs))
	binary.LittleEndian.PutUint64(data[16:], uint64(r.Values[channel]))
	data[24] = byte(r.Qualities[channel])
	return xxhash.Sum64(data[:])
}

// addRow records the row at index. Its digest is the sum of its samples', so channel order does not matter.
// A provisional row, whose time can change, gets none.
func (f *RepeatFilter) addRow(index uint64, row *Row, channelKeys []uint64) {
	var rowDigest uint64
	for channel, key := range channelKeys {
		if row.Qualities[channel] != schema.Absent && !row.Provisional && key != 0 {
			digest := row.hashSample(channel, key)
			f.lastSamples[key], rowDigest = digest, rowDigest+digest
		}
	}
	if f.includeRow(index, row.TimeMs); !row.Provisional {
		f.open.digests = append(f.open.digests, rowDigest)
	}
}

// includeRow extends the open set to the row at index, which then matches only while the log has it.
func (f *RepeatFilter) includeRow(index uint64, timeMs int64) {
	if f == nil {
		return
	}
	if f.open == nil {
		f.open = &digestSet{rows: rangeset.Range{Start: index}, minMs: timeMs, maxMs: timeMs}
	}
	f.open.rows.End = index + 1
	f.open.minMs, f.open.maxMs = min(f.open.minMs, timeMs), max(f.open.maxMs, timeMs)
}

// setSchema follows the start of a file with rowSchema.
func (f *RepeatFilter) setSchema(rowSchema *schema.Schema) {
	if f == nil {
		return
	}
	f.schema, f.channelKeys = rowSchema, listChannelKeys(rowSchema)
	maps.DeleteFunc(f.lastSamples, func(key, _ uint64) bool { return !slices.Contains(f.channelKeys, key) })
	for _, set := range f.sets {
		set.storedRows = nil
	}
}

// StartSession makes RemoveRepeats compare with all rows so far. Open starts the first session.
func (f *RepeatFilter) StartSession() {
	if f == nil {
		return
	}
	f.sealDigests()
	f.sessionStart, f.earlierSamples = f.log.endIndex, maps.Clone(f.lastSamples)
	for _, set := range f.sets {
		f.earlierMaxMs = max(f.earlierMaxMs, set.maxMs)
	}
}

// RemoveRepeats makes all samples of row Absent if an earlier session appended an equal row, and
// otherwise those that equal their channel's last sample before this session, or a stored one. It reports whether
// it removed any.
func (f *RepeatFilter) RemoveRepeats(row *Row) (hasRemoved bool) {
	if f == nil {
		return false
	}
	var rowDigest, remainderDigest uint64
	for channel, key := range f.channelKeys {
		if row.Qualities[channel] == schema.Absent {
			continue
		}
		digest := row.hashSample(channel, key)
		rowDigest += digest
		if digest == f.earlierSamples[key] {
			row.Qualities[channel] = schema.Absent
			row.Values[channel] = 0
			hasRemoved = true
		} else {
			remainderDigest += digest
		}
	}
	// An earlier session may have appended only the remainder.
	if f.hasEarlierRow(row.TimeMs, rowDigest) || hasRemoved && f.hasEarlierRow(row.TimeMs, remainderDigest) {
		clear(row.Qualities)
		clear(row.Values)
		return true
	}
	return f.removeStoredRepeats(row) || hasRemoved
}

// selectEarlierSets returns the sets of earlier sessions that can have a row within toleranceMs of timeMs. Only sets
// near timeMs stay in memory, so a replay loads each once.
func (f *RepeatFilter) selectEarlierSets(timeMs, toleranceMs int64) (sets []*digestSet) {
	if timeMs-toleranceMs > f.earlierMaxMs {
		return nil
	}
	f.maxToleranceMs = max(f.maxToleranceMs, toleranceMs)
	for _, set := range f.sets {
		distanceMs := max(set.minMs-timeMs, timeMs-set.maxMs)
		if distanceMs > 2*f.maxToleranceMs || set.rows.Start >= f.sessionStart {
			set.digests, set.isLoaded, set.storedRows = nil, false, nil
		} else if distanceMs <= toleranceMs {
			sets = append(sets, set)
		}
	}
	return sets
}

func (f *RepeatFilter) hasEarlierRow(timeMs int64, digest uint64) bool {
	return slices.ContainsFunc(f.selectEarlierSets(timeMs, 0), func(set *digestSet) bool {
		if !set.isLoaded {
			set.digests, _ = set.readDigests(f.log.directory)
			set.isLoaded = true
		}
		_, found := slices.BinarySearch(set.digests, digest)
		return found
	})
}

// discardDigests lets a source write lost rows again, and with them the other rows of their sets.
func (f *RepeatFilter) discardDigests(lost rangeset.Range) {
	if f == nil {
		return
	}
	clear(f.lastSamples)
	clear(f.earlierSamples)
	if f.open != nil && f.open.rows.Overlaps(lost) {
		f.open = nil
	}
	f.sets = slices.DeleteFunc(f.sets, func(set *digestSet) bool {
		if !set.rows.Overlaps(lost) {
			return false
		}
		// A SyncJob may still create the file, so the next one removes it again and reports any error.
		set.isObsolete.Store(true)
		_ = f.log.directory.Remove(set.name)
		f.obsoleteNames = append(f.obsoleteNames, set.name)
		return true
	})
}
