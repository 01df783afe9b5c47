package ledger

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Append appends the encoding that Read reads. lists must hold the channel list of each frame that l has taken.
func (l *Ledger) Append(dst []byte, lists []*schema.Schema) []byte {
	for _, end := range l.ends {
		dst = end.Append(dst)
	}
	for _, missing := range l.unnumbered.missing {
		dst = appendMissing(dst, missing, lists)
	}
	dst = appendFlags(l.settled.Append(dst), l.unnumbered.hasSkips)
	dst = appendNumbers(dst, uint64(l.unnumbered.runCount), uint64(len(l.runs)))
	for index, r := range l.runs {
		distance := 0
		if r.parent != nil {
			for distance = 1; l.runs[index-distance] != r.parent; {
				distance++
			}
		}
		dst = r.append(binary.AppendUvarint(dst, uint64(distance)), lists)
	}
	return dst
}

// AppendLane appends what AddFrame can change for a frame that starts at start. It has no reader. Equal encodings by
// Append give equal bytes.
func (l *Ledger) AppendLane(
	dst []byte, priority schema.Priority, start position.Position, lists []*schema.Schema,
) []byte {
	dst = l.settled.Append(l.ends[priority].Append(dst))
	if r := l.findRun(start); r != nil {
		dst = appendSet(appendNumbers(dst, r.knownEnd, uint64(r.newestMs)), r.statedRows)
		dst = r.lanes[priority].append(dst, lists)
	}
	return dst
}

// Read reads what Ledger.Append wrote with the same lists.
func Read(reader *wire.Reader, lists []*schema.Schema) Ledger {
	var l Ledger
	for priority := range l.ends {
		l.ends[priority] = position.Read(reader)
	}
	for priority := range l.unnumbered.missing {
		l.unnumbered.missing[priority] = readMissing(reader, lists)
	}
	l.settled = position.Read(reader)
	l.unnumbered.hasSkips, l.unnumbered.runCount = reader.ReadBool(), int(reader.ReadUvarint32())
	l.runs = readList(reader, func() *run {
		distance := int(reader.ReadUvarintMax(uint64(len(l.runs))))
		next := readRun(reader, lists)
		if distance > 0 {
			next.parent = l.runs[len(l.runs)-distance]
		}
		l.runs = append(l.runs, next)
		return next
	})
	l.markKeptRuns()
	return l
}

func (r *run) append(dst []byte, lists []*schema.Schema) []byte {
	dst = r.start.Append(wire.AppendUint64(wire.AppendUint64(dst, uint64(r.id)), r.installationID))
	dst = appendNumbers(appendFlags(dst, r.isBridge, r.isTruncated, r.hasEstimatedTimes), r.firstIndex, r.knownEnd,
		uint64(r.listedMs), uint64(r.newestMs), uint64(len(r.lists)))
	for _, list := range r.lists {
		dst = append(binary.AppendUvarint(dst, list.FirstIndex), list.SchemaHash[:]...)
	}
	dst = appendSet(dst, r.statedRows)
	for priority := range r.lanes {
		dst = r.lanes[priority].append(dst, lists)
	}
	return dst
}

func readRun(reader *wire.Reader, lists []*schema.Schema) *run {
	r := &run{
		id:             protocol.RunID(reader.ReadUint64()),
		installationID: reader.ReadUint64(),
		start:          position.Read(reader),
	}
	readFlags(reader, &r.isBridge, &r.isTruncated, &r.hasEstimatedTimes)
	r.firstIndex, r.knownEnd = reader.ReadUvarint(), reader.ReadUvarint()
	r.listedMs, r.newestMs = readTime(reader), readTime(reader)
	r.lists = readList(reader, func() protocol.RunList {
		return protocol.RunList{FirstIndex: reader.ReadUvarint(), SchemaHash: schema.ReadHash(reader)}
	})
	r.statedRows = readSet(reader)
	for priority := range r.lanes {
		r.lanes[priority] = readLane(reader, lists)
	}
	return r
}

func (l *lane) append(dst []byte, lists []*schema.Schema) []byte {
	dst = (&protocol.Extents{List: l.extents}).AppendFields(dst)
	dst = appendNumbers(appendSet(appendSet(dst, l.saved), l.lost), l.end, l.passedEnd, uint64(l.oldestMs),
		uint64(l.refusedMs))
	return appendMissing(dst, l.missing, lists)
}

func appendMissing(dst []byte, missing []missingRows, lists []*schema.Schema) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(missing)))
	for _, m := range missing {
		dst = appendFlags(dst, m.hasAcceptedSamples, m.hasLastRow, m.hasOmissions, m.isPassed, m.isJoined, m.isArchived)
		// End+1 wraps to 0 for an endless range.
		dst = appendNumbers(dst, m.Start, m.End+1, uint64(m.frameMs), uint64(slices.Index(lists, m.list)+1),
			uint64(len(m.limits)))
		var previous columnLimit
		for _, limit := range m.limits {
			dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(limit.end)), limit.afterMs-previous.afterMs)
			dst, previous = binary.AppendVarint(dst, limit.beforeMs-previous.beforeMs), limit
		}
	}
	return dst
}

func readLane(reader *wire.Reader, lists []*schema.Schema) lane {
	l := lane{extents: protocol.ReadExtents(reader).List, saved: readSet(reader), lost: readSet(reader)}
	l.end, l.passedEnd, l.oldestMs = reader.ReadUvarint(), reader.ReadUvarint(), readTime(reader)
	l.refusedMs, l.missing = readTime(reader), readMissing(reader, lists)
	return l
}

func readMissing(reader *wire.Reader, lists []*schema.Schema) []missingRows {
	return readList(reader, func() (m missingRows) {
		readFlags(reader, &m.hasAcceptedSamples, &m.hasLastRow, &m.hasOmissions, &m.isPassed, &m.isJoined,
			&m.isArchived)
		m.Start, m.End, m.frameMs = reader.ReadUvarint(), reader.ReadUvarint()-1, readTime(reader)
		if number := reader.ReadUvarintMax(uint64(len(lists))); number > 0 {
			m.list = lists[number-1]
		}
		var limit columnLimit
		m.limits = readList(reader, func() columnLimit {
			limit.end = int(reader.ReadUvarintMax(schema.MaxChannelCount))
			limit.interval = interval{limit.afterMs + reader.ReadVarint(), limit.beforeMs + reader.ReadVarint()}
			return limit
		})
		return m
	})
}

func readList[T any](reader *wire.Reader, readItem func() T) (items []T) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		items = append(items, readItem())
	}
	return items
}

func readTime(reader *wire.Reader) int64 { return int64(reader.ReadUvarint()) }

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.AppendUvarint(dst, number)
	}
	return dst
}

func appendFlags(dst []byte, flags ...bool) []byte {
	for _, flag := range flags {
		dst = wire.AppendBool(dst, flag)
	}
	return dst
}

func readFlags(reader *wire.Reader, flags ...*bool) {
	for _, flag := range flags {
		*flag = reader.ReadBool()
	}
}

func appendSet(dst []byte, set rangeset.Set) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(set)))
	for _, rows := range set {
		dst = appendNumbers(dst, rows.Start, rows.End)
	}
	return dst
}

func readSet(reader *wire.Reader) (set rangeset.Set) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		set.Add(rangeset.Range{Start: reader.ReadUvarint(), End: reader.ReadUvarint()})
	}
	return set
}
