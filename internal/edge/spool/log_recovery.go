package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool/spoolpb"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// unknownUptime is the creation time of a file whose header and progress records are damaged.
const unknownUptime = -1

// loadFiles reads the name and the header of every log file, and ignores other files. A damaged header is nil.
func (l *rowLog) loadFiles(sizes map[string]int64, current *schema.Schema) (headers []*spoolpb.Header, _ error) {
	// A file's name holds its schema's hash, so any intact header can replace a damaged one.
	schemas := map[string]*schema.Schema{string(current.Hash[:]): current}
	var hashes []string
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		f, hash := &file{name: name, size: sizes[name]}, ""
		if _, err := fmt.Sscanf(name, fileNameFormat, &f.number, &f.rows.Start, &hash); err != nil ||
			name != fmt.Sprintf(fileNameFormat, f.number, f.rows.Start, hash) || f.rows.Start > maxRowIndex {
			continue
		}
		copy(f.schemaHash[:], hash)
		records := l.newScanner(f)
		header, err := readHeader(records)
		if err == nil && schemas[hash] == nil && header.GetSchema() != nil {
			schemas[hash], err = schema.Parse(header.GetSchema())
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		f.rows.End, f.readErr = f.rows.Start, records.readErr
		l.addLoadedFile(f, header.GetFile())
		headers, hashes = append(headers, header), append(hashes, hash)
	}
	for position, f := range l.files {
		if f.schema = schemas[hashes[position]]; f.schema != nil {
			f.schemaHash = f.schema.Hash
		}
	}
	l.migrateFiles(headers)
	return headers, nil
}

// addLoadedFile appends f to the files. info is nil if no record of f has it.
func (l *rowLog) addLoadedFile(f *file, info *spoolpb.FileInfo) {
	// A scope of its own can repeat a reading in history, but not hide one.
	f.fileInfo = fileInfo{scope: uint32(f.number) + 1, listStart: f.rows.Start, createdAt: unknownUptime}
	if f.run.Number = 1; info != nil {
		f.fileInfo, l.installationID = decodeFileInfo(info), cmp.Or(info.GetInstallationId(), l.installationID)
	}
	if len(l.files) > 0 {
		previous := l.getActiveFile()
		f.run.Number = max(f.run.Number, previous.run.Number)
		previous.rows.End, previous.sealedAt = f.rows.Start, f.createdAt
	}
	l.files, l.sizeBytes = append(l.files, f), l.sizeBytes+f.size
}

// readHeader returns the header of a file, or else one without a schema from its first intact progress record, or nil.
// It fails on a header of another version, whose rows a newer build could still send.
func readHeader(records *scanner) (*spoolpb.Header, error) {
	for {
		kind, body, err := records.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			return nil, nil
		case err != nil:
			return nil, err
		case kind == kindHeader && hasLegacyVersion(body) || kind == kindLegacyProgress:
			return migrateHeader(kind, body, records)
		case kind == kindHeader:
			header := new(spoolpb.Header)
			return header, parseMessage(body, header)
		case kind == kindProgress:
			if progress := new(spoolpb.Progress); parseMessage(body, progress) == nil {
				return &spoolpb.Header{File: progress.GetFile()}, nil
			}
		}
	}
}

// fileContent is the result of scanFile.
type fileContent struct {
	// progress is the last intact record, or nil.
	progress *spoolpb.Progress
	extents  []extent
	// endIndex follows the last intact row, after which damagedRowCount rows have a wrong checksum.
	endIndex, damagedRowCount uint64
	skippedBytes              int64
}

// scanFile reads all records of f.
func (l *rowLog) scanFile(f *file) (content fileContent, _ error) {
	records := l.newScanner(f)
	var row *Row
	if f.schema != nil {
		row = NewRow(f.schema)
	}
	for {
		kind, body, err := records.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			content.damagedRowCount, content.skippedBytes = records.damagedRowCount, records.skippedBytes
			f.readErr = cmp.Or(f.readErr, records.readErr)
			return content, nil
		case err != nil:
			return content, err
		case kind == kindProgress:
			if progress := new(spoolpb.Progress); parseMessage(body, progress) == nil {
				content.progress, content.extents = progress, decodeExtents(progress.GetExtents())
			}
		case kind == kindLegacyProgress:
			content.progress = cmp.Or(migrateProgress(body, l.files[0].rows.Start), content.progress)
		case kind == kindRow:
			if stored, err := parseRow(body); err == nil {
				if row != nil && stored.decode(row) == nil {
					content.extents = addRowExtents(content.extents, f, stored.index, row, maxFileExtentCount)
				} else {
					content.extents = addUndecodedRowExtent(content.extents, f, &stored)
				}
				includeDamagedRows(content.extents, content.endIndex, stored.index)
				content.endIndex, records.damagedRowCount = max(content.endIndex, stored.index+1), 0
			}
		}
	}
}

// addUndecodedRowExtent adds an intact row whose channel list is destroyed. Its time is exact, but it can have a sample
// of any channel. An extent of refused samples also covers any accepted ones.
func addUndecodedRowExtent(list []extent, f *file, stored *storedRow) []extent {
	row, end := Row{TimeMs: stored.timeMs, Provisional: stored.provisional}, stored.index+1
	list, target := selectRowExtent(list, f, stored.index, &row, stored.isBelowFloor || len(stored.refused) > 0)
	target.Channels, target.Ends = nil, [schema.PriorityCount]uint64{end, end, end}
	return joinExtents(list, maxFileExtentCount, anyJoinCost)
}

// includeDamagedRows widens the extents that span the rows from previousEnd up to index, which are damaged.
func includeDamagedRows(list []extent, previousEnd, index uint64) {
	for position := range list {
		if e := &list[position]; index > previousEnd && e.Start < index && e.GetRows().End > index {
			e.rowCount, e.emptyRows, e.Channels, e.Ends = 0, nil, nil, newRangeExtent(e.GetRows(), 0, 0).Ends
		}
	}
}

// adoptExtents keeps those extents of deleted files that the log does not have.
func (l *rowLog) adoptExtents(orphans []extent) {
	known := getDescribedRows(l.listExtents(rangeset.Range{End: maxRowIndex}))
	orphans = slices.DeleteFunc(orphans, func(e extent) bool {
		return known.CountWithin(e.GetRows()) == e.GetRows().Count()
	})
	l.evictedExtents = append(l.evictedExtents, orphans...)
}

func getDescribedRows(extents iter.Seq[*extent]) (rows rangeset.Set) {
	for e := range extents {
		rows.Add(e.GetRows())
	}
	return rows
}

// extendTail adds the missing rows with which the log ended. extents are those of the newest file before that. It
// reports whether the newest file that is left is readable.
func (l *rowLog) extendTail(missing rangeset.Range, extents []extent) (isReadable bool) {
	if missing.Count() == 0 {
		return true
	}
	list, isReadable := &l.evictedExtents, true
	if len(l.files) > 0 {
		newest := l.getActiveFile()
		newest.rows.End, list, isReadable = missing.End, &newest.extents, newest.readErr == nil
	}
	for _, whole := range extents {
		part, exists := whole.cut(missing, nil)
		hasMin := part.Start == whole.Start
		for _, intact := range *list {
			if !whole.isUnordered && intact.getKind() == whole.getKind() && intact.GetRows().Overlaps(whole.GetRows()) {
				part.MinMs, hasMin = min(max(part.MinMs, intact.MaxMs), part.MaxMs), true
			}
		}
		part.IsUncertain = part.IsUncertain ||
			part.IsRefused && !hasMin && part.MaxMs-part.MinMs > protocol.MaxExtentDistanceMs
		if exists {
			*list = append(*list, part)
		}
	}
	return isReadable
}

// describeUnknownRows gives each row whose extent damage has destroyed one from the times of its neighbours. The first
// row had originMs, and checkpoint can have the time of a later one.
func (l *rowLog) describeUnknownRows(originMs int64, checkpoint *protocol.Checkpoint) {
	all := rangeset.Range{End: l.endIndex}
	described, unknown := getDescribedRows(l.listExtents(all)), rangeset.Set{all}
	var added []extent
	for rows, found := unknown.FindFirstOutside(described); found; rows, found = unknown.FindFirstOutside(described) {
		before, after := l.findNeighbours(rows)
		fromMs, toMs := cmp.Or(before.MaxMs, originMs), after.MinMs
		if before.MaxMs == 0 && checkpoint.TimeMs != 0 && checkpoint.EndIndex < rows.End {
			if rows.Start < checkpoint.EndIndex {
				rows.End = checkpoint.EndIndex
			} else {
				fromMs = checkpoint.TimeMs
			}
		}
		// Each start has a provisional clock of its own, and the rows get the shift of theirs.
		if before.isProvisional && after.isProvisional && !before.sharesRun(&after) {
			if len(l.files) > 0 && l.findFile(rows.Start).run.Number == after.runNumber {
				fromMs = 0
			} else {
				toMs = 0
			}
		}
		guess := newRangeExtent(rows, fromMs, toMs)
		guess.addSparseChannels(slices.Concat(before.sparseChannels, after.sparseChannels)...)
		guess.IsUncertain = guess.IsUncertain || guess.MaxMs-guess.MinMs > protocol.MaxExtentDistanceMs
		// The times must be of one clock.
		if guess.isProvisional = before.isProvisional && (after.isProvisional || toMs == 0) ||
			after.isProvisional && fromMs == 0; guess.isProvisional != before.isProvisional {
			guess.MinMs, guess.MaxMs, guess.IsUncertain = toMs, toMs, true
		} else if guess.isProvisional != after.isProvisional && toMs != 0 {
			guess.MinMs, guess.MaxMs, guess.IsUncertain = fromMs, fromMs, true
		}
		added = append(added, guess)
		unknown.Remove(rows)
	}
	for _, guess := range added {
		list := &l.evictedExtents
		if len(l.files) > 0 && guess.Start >= l.files[0].rows.Start &&
			guess.GetRows().End <= l.findFile(guess.Start).rows.End {
			list = &l.findFile(guess.Start).extents
		}
		*list = joinExtents(append(*list, guess), math.MaxInt, 0)
	}
	l.evictedExtents = joinExtents(l.evictedExtents, maxFileExtentCount, anyJoinCost)
}

// findNeighbours returns the nearest accepted extents before and after rows, or zero values.
func (l *rowLog) findNeighbours(rows rangeset.Range) (before, after extent) {
	for e := range l.listExtents(rangeset.Range{End: l.endIndex}) {
		switch end := e.GetRows().End; {
		case e.IsRefused:
		case end <= rows.Start && end > before.GetRows().End:
			before = *e
		case e.Start >= rows.End && (after.GetRows().Count() == 0 || e.Start < after.Start):
			after = *e
		}
	}
	return before, after
}
