package spool

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	endMarkName = "end.mark"
	// endMarkSize is within one disk sector, so a write replaces all of the mark or none of it.
	endMarkSize = 128
)

// endMark says where the log ends. A log cannot show that its own tail is missing, after a truncation
// or because the disk was full. The mark is overwritten in place, which needs no free space.
type endMark struct {
	Identity
	epoch      protocol.Epoch
	checkpoint protocol.Checkpoint
	// lastTimeMs is the time of the row before endIndex.
	endIndex             uint64
	originMs, lastTimeMs int64
	lostRowCount         uint64
	// hasFailedWrite means that the disk refused the last row or the last sync.
	hasFailedWrite bool
	// isClosed means that no row follows the mark, and no restart is unrecorded.
	isClosed bool
	// syncedEnd is the index below which every row that the disk took is durable. It is endIndex unless a sync failed.
	syncedEnd uint64
}

func (s *Spool) newEndMark() endMark {
	return endMark{
		Identity:       s.identity,
		epoch:          s.epoch,
		checkpoint:     s.GetCheckpoint(),
		endIndex:       s.endIndex,
		originMs:       s.originMs,
		lastTimeMs:     s.getActiveFile().lastTimeMs,
		lostRowCount:   s.lostRowCount,
		hasFailedWrite: s.endIndex > 0 && s.unwrittenRows.Contains(s.endIndex-1),
	}
}

func (m *endMark) encode() []byte {
	dst := wire.AppendUint64(append(beginRecord(nil, kindEndMark), formatVersion), m.InstallationID)
	dst = wire.AppendUint64(binary.AppendUvarint(dst, m.BootCount), uint64(m.epoch))
	dst = binary.AppendUvarint(m.checkpoint.AppendFields(dst), m.endIndex)
	dst = binary.AppendVarint(binary.AppendVarint(dst, m.originMs), m.lastTimeMs)
	dst = wire.AppendBool(binary.AppendUvarint(dst, m.lostRowCount), m.hasFailedWrite)
	dst = finishRecord(wire.AppendBool(dst, m.isClosed), 0)
	dst = finishRecord(binary.AppendUvarint(beginRecord(dst, kindSyncedEnd), m.syncedEnd), len(dst))
	return append(dst, make([]byte, max(endMarkSize-len(dst), 0))...)
}

func (m *endMark) store(directory Directory, isSynced bool) error {
	err := directory.Overwrite(endMarkName, m.encode(), isSynced)
	if errors.Is(err, fs.ErrNotExist) && createEndMark(directory) == nil {
		return directory.Overwrite(endMarkName, m.encode(), isSynced)
	}
	return err
}

// createEndMark reserves the mark's disk space.
func createEndMark(directory Directory) error {
	writer, err := directory.Create(endMarkName)
	if err != nil {
		return err
	}
	_, err = writer.Write(make([]byte, endMarkSize))
	return errors.Join(err, writer.Close())
}

// readEndMark returns nil if the directory has no intact mark.
func readEndMark(directory Directory, size int64) (*endMark, error) {
	records := scanner{directory: directory, file: &file{name: endMarkName, size: size}}
	kind, body, err := records.readRecord()
	if errors.Is(err, io.EOF) || err == nil && kind != kindEndMark {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(body)
	reader.ReadVersion("spool", versionWithoutPositions, formatVersion)
	mark := &endMark{
		Identity:       Identity{InstallationID: reader.ReadUint64(), BootCount: reader.ReadUvarint()},
		epoch:          protocol.Epoch(reader.ReadUint64()),
		checkpoint:     protocol.ReadCheckpoint(reader),
		endIndex:       reader.ReadUvarintMax(maxRowIndex),
		originMs:       reader.ReadVarint(),
		lastTimeMs:     reader.ReadVarint(),
		lostRowCount:   reader.ReadUvarint(),
		hasFailedWrite: reader.ReadBool(),
		isClosed:       reader.ReadBool(),
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	// The mark of an earlier release lacks the second record.
	if kind, body, err := records.readRecord(); err == nil && kind == kindSyncedEnd {
		mark.syncedEnd = wire.NewReader(body).ReadUvarint()
	} else if !mark.hasFailedWrite {
		mark.syncedEnd = mark.endIndex
	}
	return mark, nil
}

// applyEndMark adds to the recovered log what only mark knows, and reports the missing tail as lost.
func (s *Spool) applyEndMark(mark *endMark) {
	missing, lastTimeMs := rangeset.Range{Start: s.endIndex, End: mark.endIndex}, mark.lastTimeMs
	// The mark lacks the rows since the last sync. Nothing states the times of those that are damaged.
	if s.damagedEndIndex > max(missing.Start, missing.End) {
		if missing.Count() == 0 {
			lastTimeMs = s.previousTimeMs
		}
		if missing.End = s.damagedEndIndex; lastTimeMs != 0 {
			lastTimeMs++
		}
	}
	s.identity.BootCount = max(s.identity.BootCount, mark.BootCount)
	s.lostRowCount = max(s.lostRowCount, mark.lostRowCount)
	if s.originMs == 0 {
		s.originMs = mark.originMs
	}
	if s.epoch == 0 {
		s.epoch = mark.epoch
	}
	if mark.epoch == s.epoch {
		s.checkpoint = mark.checkpoint
	}
	for lane := range s.pending {
		s.pending[lane].Add(missing)
		s.pending[lane].Remove(rangeset.Range{End: s.checkpoint.EndIndex})
	}
	if missing.Count() == 0 {
		return
	}
	cause, fromMs := ErrDamaged, s.checkpoint.TimeMs
	if mark.hasFailedWrite {
		cause = ErrWrite
	}
	s.endIndex, s.previousTimeMs = missing.End, lastTimeMs
	if len(s.files) > 0 {
		newest := s.getActiveFile()
		if newest.lastTimeMs != 0 {
			fromMs = newest.lastTimeMs + 1
		}
		newest.rows.End, newest.lastTimeMs = missing.End, lastTimeMs
		if newest.readErr != nil {
			return // A Reader finds out whether the error persists.
		}
	}
	s.recordLoss(missing, fromMs, lastTimeMs, cause)
}
