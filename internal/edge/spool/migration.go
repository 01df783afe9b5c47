package spool

// This file translates the records of format versions 2 to 5 into those of formatVersion. Their rows are unchanged.
// Version 2 has no end mark, and its progress records end before the epoch. Those of version 3 end before the start
// that wrote them, and those of version 4 before the last unclean start.

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/edge/spool/spoolpb"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// maxLegacyListLength limits the lists of starts, restarts and refused rows in a progress record.
const maxLegacyListLength = 8

// legacyListStart is the FileInfo.list_start of a translated header, until migrateFiles has completed it.
const legacyListStart = math.MaxUint64

// hasLegacyVersion reports whether the body of a header or an end mark needs a translation.
func hasLegacyVersion(body []byte) bool {
	return len(body) > 0 && oldestFormatVersion <= body[0] && body[0] < formatVersion
}

// legacyProgress is a translated progress record, with what it says of the start that wrote it.
type legacyProgress struct {
	*spoolpb.Progress
	bootCount, cleanFromCount uint64
	nonce, scope              uint32
	originMs                  int64
	refused                   []extent
}

// legacyLoss has its rows' indexes unless it is from version 3 or older.
type legacyLoss struct {
	fromMs, toMs int64
	start, end   legacyPosition
}

type legacyPosition struct{ bootCount, index uint64 }

func readLegacyPosition(reader *wire.Reader) legacyPosition {
	return legacyPosition{reader.ReadUvarint(), reader.ReadUvarint()}
}

func readLegacyIndexes(reader *wire.Reader, maxCount uint64) (bounds []uint64) {
	for range 2 * reader.ReadUvarintMax(maxCount) {
		bounds = append(bounds, reader.ReadUvarint())
	}
	return bounds
}

func readLegacyLosses(reader *wire.Reader) (losses []legacyLoss) {
	for range reader.ReadUvarintMax(maxLegacyListLength) {
		losses = append(losses, legacyLoss{
			reader.ReadVarint(), reader.ReadVarint(), readLegacyPosition(reader), readLegacyPosition(reader),
		})
	}
	return losses
}

func readLegacyRefusedRows(reader *wire.Reader) extent {
	refused := extent{Extent: protocol.Extent{IsRefused: true}, isUnordered: true}
	for lane := range refused.Ends {
		refused.Ends[lane] = readLegacyPosition(reader).index
	}
	refused.Start, refused.MinMs = readLegacyPosition(reader).index, reader.ReadVarint()
	refused.MaxMs = refused.MinMs + reader.ReadVarint()
	hasOneList := schema.ReadHash(reader) != schema.Hash{}
	if channels := readLegacyIndexes(reader, maxLegacyListLength); hasOneList {
		refused.Channels = decodeIndexes(channels, schema.MaxChannelCount, protocol.MaxChannelRangeCount)
	}
	return refused
}

func parseLegacyProgress(body []byte) (legacyProgress, error) {
	reader, ledger := wire.NewReader(body), new(spoolpb.Ledger)
	p := legacyProgress{Progress: &spoolpb.Progress{
		EndIndex: reader.ReadUvarintMax(maxRowIndex), UptimeNs: reader.ReadUvarint(), Ledger: ledger,
	}}
	for range schema.PriorityCount {
		ledger.Pending = append(ledger.Pending,
			&spoolpb.IndexSet{Bounds: readLegacyIndexes(reader, maxPendingRangeCount)})
	}
	shifts := readShifts(reader)
	var losses, sentOnly []legacyLoss
	for range reader.ReadUvarintMax(maxListLength) {
		losses = append(losses, legacyLoss{fromMs: reader.ReadVarint(), toMs: reader.ReadVarint()})
	}
	if reader.Len() > 0 {
		ledger.Epoch, ledger.LostRowCount, p.originMs = reader.ReadUint64(), reader.ReadUvarint(), reader.ReadVarint()
		applyEstimateMask(shifts, reader.ReadUvarint())
		ledger.RefillStart, ledger.RefillEnd = reader.ReadUvarint(), reader.ReadUvarint()
		p.LiveLimitMs, p.EarlierEpochsLiveMs = reader.ReadVarint(), reader.ReadVarint()
		p.DisputedRows = readLegacyIndexes(reader, maxListLength)
		for range reader.ReadUvarintMax(maxLegacyListLength) {
			ledger.RestartTimesMs = append(ledger.RestartTimesMs, reader.ReadVarint())
		}
	}
	if reader.Len() > 0 {
		p.bootCount, p.nonce, p.scope = reader.ReadUvarint(), reader.ReadUint32(), reader.ReadUint32()
		for range reader.ReadUvarintMax(maxLegacyListLength) { // The earlier starts
			_, _ = reader.ReadUvarint(), reader.ReadUint32()
		}
		for index := range losses {
			losses[index].start, losses[index].end = readLegacyPosition(reader), readLegacyPosition(reader)
		}
		sentOnly = slices.Concat(readLegacyLosses(reader), readLegacyLosses(reader))
		p.HostBootId = reader.ReadUint32()
	}
	if reader.Len() > 0 {
		p.cleanFromCount, _ = reader.ReadUvarint(), reader.ReadBool()
		for range reader.ReadUvarintMax(maxLegacyListLength) {
			p.refused = append(p.refused, readLegacyRefusedRows(reader))
		}
	}
	p.Shifts = encodeShifts(shifts)
	migrateLosses(ledger, losses, sentOnly)
	return p, reader.Finish()
}

// migrateLosses adds losses to ledger. Later starts have used the indexes of those in sentOnly again.
func migrateLosses(ledger *spoolpb.Ledger, losses, sentOnly []legacyLoss) {
	var extents []extent
	for _, lost := range losses {
		if lost.start.index >= lost.end.index ||
			slices.ContainsFunc(sentOnly, func(other legacyLoss) bool { return other.end == lost.end }) {
			ledger.LostTimes = append(ledger.LostTimes, &spoolpb.TimeRange{FromMs: lost.fromMs, ToMs: lost.toMs})
		} else {
			rows := rangeset.Range{Start: lost.start.index, End: lost.end.index}
			extents = append(extents, newRangeExtent(rows, lost.fromMs, lost.toMs))
		}
	}
	ledger.LostExtents = encodeExtents(extents)
}

// migrateProgress returns nil for an invalid record. The log has no file for the rows before firstIndex.
func migrateProgress(body []byte, firstIndex uint64) *spoolpb.Progress {
	p, err := parseLegacyProgress(body)
	if err != nil {
		return nil
	}
	lost := decodeExtents(p.Ledger.GetLostExtents())
	for _, whole := range p.refused {
		for _, accepted := range lost {
			if part, exists := whole.cut(accepted.GetRows(), nil); exists {
				part.IsUncertain = part.GetRows() != whole.GetRows()
				lost = append(lost, part)
			}
		}
	}
	// The first row has the time of the origin, and describeUnknownRows covers those up to the first file.
	if firstIndex > 0 && p.originMs != 0 {
		p.refused = append(p.refused, newRangeExtent(rangeset.Range{End: 1}, p.originMs, p.originMs))
	}
	p.Ledger.LostExtents, p.EvictedExtents = encodeExtents(lost), encodeExtents(p.refused)
	return p.Progress
}

// migrateHeader takes the first record of records.file that is a header or a progress record.
func migrateHeader(kind byte, body []byte, records *scanner) (*spoolpb.Header, error) {
	info := &spoolpb.FileInfo{Scope: uint32(records.file.number) + 1, ListStart: legacyListStart, Run: &spoolpb.Run{}}
	header := &spoolpb.Header{File: info}
	if kind == kindHeader {
		reader := wire.NewReader(body[1:])
		info.Scope, info.InstallationId = reader.ReadUint32(), reader.ReadUint64()
		info.Run.Number, info.CreatedAtNs, _ = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadVarint()
		if header.Schema = slices.Clone(reader.ReadRest()); reader.Err() != nil {
			return nil, reader.Err()
		}
	}
	// Without a progress record, nothing shows that the start before it closed the spool.
	info.Run.IsParentInterrupted = true
	for err := error(nil); !errors.Is(err, io.EOF); kind, body, err = records.readRecord() {
		if err != nil {
			return nil, err
		} else if kind != kindLegacyProgress {
			continue
		}
		if p, err := parseLegacyProgress(body); err == nil {
			info.Run.Number, info.Scope = cmp.Or(p.bootCount, info.Run.Number), cmp.Or(p.scope, info.Scope)
			info.CreatedAtNs = cmp.Or(info.CreatedAtNs, p.UptimeNs)
			// migrateFiles replaces the nonce, because a damaged header lacks the installation ID.
			info.Run.Id, info.Run.IsParentInterrupted = uint64(p.nonce), p.cleanFromCount == info.Run.Number
			break
		}
	}
	return header, nil
}

// migrateFiles completes the translated headers: each start is a run, and each file but the last gets an extent.
func (l *rowLog) migrateFiles(headers []*spoolpb.Header) {
	var previous run
	scopeCounts := map[uint64]int{}
	for position, f := range l.files {
		if f.listStart != legacyListStart {
			continue
		}
		if f.run.Number != previous.Number {
			f.run.ID = protocol.DeriveRunID(l.installationID, f.run.Number, uint32(f.run.ID))
			if f.run.FirstIndex = f.rows.Start; previous.Number+1 == f.run.Number {
				f.run.ParentID = previous.ID
			}
			// No earlier run can have the rows of deleted files.
			if f.run.Number == 1 {
				f.run.FirstIndex = 0
			}
			previous = f.run
		}
		f.run, f.listStart, f.isMigrated = previous, previous.FirstIndex, true
		if position == 0 || l.files[position-1].scope != f.scope {
			scopeCounts[f.run.Number]++
		}
	}
	for position, f := range l.files[:max(len(l.files), 1)-1] {
		next := headers[position+1]
		if scopeCounts[f.run.Number] > 0 && next.GetFile().GetListStart() == legacyListStart &&
			l.files[position+1].number == f.number+1 {
			next.PreviousExtents = encodeExtents(l.estimateExtents(f, scopeCounts[f.run.Number] > 1))
		}
	}
}

// estimateExtents reads only the two ends of f, because a spool can have gigabytes. hasSteppedBack means that the
// timestamps of its start do not ascend.
func (l *rowLog) estimateExtents(f *file, hasSteppedBack bool) (list []extent) {
	first, err := l.newScanner(f).readRow()
	last, found := l.readLastRow(f)
	if err != nil || !found || f.schema == nil {
		return nil
	}
	if first.provisional != last.provisional || len(first.refused)+len(last.refused) > 0 {
		content, _ := l.scanFile(f) // Rows that it cannot read get the times of their neighbours.
		list = content.extents
	} else {
		estimate := newRangeExtent(rangeset.Range{Start: first.index, End: last.index + 1}, first.timeMs, last.timeMs)
		estimate.runNumber, estimate.listStart, estimate.isProvisional = f.run.Number, f.listStart, first.provisional
		list = []extent{estimate}
	}
	for index := range list {
		list[index].IsRefused = list[index].IsRefused || hasSteppedBack
		list[index].IsUncertain = list[index].IsUncertain || hasSteppedBack
	}
	return list
}

// splitMigratedExtents gives the rows from firstPending on their own times, if a migrated file has that row. Shore can
// lack the positions of the saved rows before it, and then cannot narrow the times of the whole file.
func (l *rowLog) splitMigratedExtents(firstPending uint64) {
	if len(l.files) == 0 || !l.findFile(firstPending).isMigrated {
		return
	}
	f, minMs, isIntact := l.findFile(firstPending), int64(math.MaxInt64), false
	records := l.newScanner(f)
	row, err := records.readRow()
	for ; err == nil; row, err = records.readRow() {
		if row.index >= firstPending && row.provisional {
			return
		} else if row.index >= firstPending {
			minMs, isIntact = min(minMs, row.timeMs), isIntact || row.index == firstPending
		}
	}
	if !isIntact || !errors.Is(err, io.EOF) {
		return
	}
	for index, whole := range f.extents {
		saved, hasSaved := whole.cut(rangeset.Range{End: firstPending}, nil)
		if pending, hasPending := whole.cut(rangeset.Range{Start: firstPending, End: maxRowIndex}, nil); hasSaved &&
			hasPending {
			pending.MinMs = min(max(pending.MinMs, minMs), pending.MaxMs)
			saved.isUnordered, pending.isUnordered = true, true
			f.extents[index] = saved
			f.extents = append(f.extents, pending)
		}
	}
	f.extents = joinExtents(f.extents, math.MaxInt, 0)
}

// migrateEndMark takes the first record of the end mark, and reads the second if there is one.
func migrateEndMark(body []byte, records *scanner) (*spoolpb.EndMark, error) {
	reader := wire.NewReader(body[1:])
	mark := &spoolpb.EndMark{
		InstallationId: reader.ReadUint64(), RunNumber: reader.ReadUvarint(), Epoch: reader.ReadUint64(),
		Checkpoint: &spoolpb.Checkpoint{
			Scope: reader.ReadUint32(), EndIndex: reader.ReadUvarint(), TimeMs: reader.ReadVarint(),
		},
	}
	_, mark.EndIndex, mark.OriginMs = reader.ReadUint64(), reader.ReadUvarintMax(maxRowIndex), reader.ReadVarint()
	if lastMs := reader.ReadVarint(); mark.EndIndex > 0 && lastMs != 0 {
		lastRow := rangeset.Range{Start: mark.EndIndex - 1, End: mark.EndIndex}
		mark.Extents = encodeExtents([]extent{newRangeExtent(lastRow, lastMs, lastMs)})
	}
	mark.LostRowCount, mark.HasFailedWrite, mark.IsClosed = reader.ReadUvarint(), reader.ReadBool(), reader.ReadBool()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if kind, body, err := records.readRecord(); err == nil && kind == kindLegacySyncedEnd {
		mark.SyncedEnd = wire.NewReader(body).ReadUvarint()
	} else if !mark.HasFailedWrite {
		mark.SyncedEnd = mark.EndIndex
	}
	return mark, nil
}
