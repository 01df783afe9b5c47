package spool

import (
	"errors"
	"io"
	"io/fs"

	"twinsync.example/twinsync/internal/edge/spool/spoolpb"
)

// The end mark says where the log ends. A log cannot show that its own tail is missing, after a truncation or because
// the disk was full. The mark is overwritten in place, which needs no free space.
const (
	endMarkName = "end.mark"
	// endMarkSize is within one disk sector, so a write replaces all of the mark or none of it.
	endMarkSize = 384
)

func (s *Spool) newEndMark() *spoolpb.EndMark {
	active, checkpoint := s.log.getActiveFile(), s.GetCheckpoint()
	extents := joinExtents(cloneExtents(active.extents), 0, anyJoinCost)
	for index := range extents {
		extents[index].Channels, extents[index].emptyRows = nil, nil
		extents[index].sparseChannels.LimitLength(1)
	}
	return &spoolpb.EndMark{
		InstallationId: s.log.installationID, RunId: uint64(active.run.ID), RunNumber: active.run.Number,
		Epoch: uint64(s.epoch), EndIndex: s.log.endIndex, Extents: encodeExtents(extents),
		OriginMs: s.log.getOriginMs(),
		Checkpoint: &spoolpb.Checkpoint{
			Scope: checkpoint.TimestampScope, EndIndex: checkpoint.EndIndex, TimeMs: checkpoint.TimeMs,
			RunNumber: checkpoint.BootCount,
		},
		LostRowCount: s.GetLostRowCount(),
		HasFailedWrite: s.log.endIndex > 0 && s.log.unwrittenRows.Contains(s.log.endIndex-1) ||
			s.CheckPendingRowsWritten() != nil,
	}
}

func storeEndMark(directory Directory, mark *spoolpb.EndMark, isSynced bool) error {
	record := appendMessage(nil, kindEndMark, mark)
	record = append(record, make([]byte, max(endMarkSize-len(record), 0))...)
	err := directory.Overwrite(endMarkName, record, 0, isSynced)
	if errors.Is(err, fs.ErrNotExist) && createEndMark(directory) == nil {
		return directory.Overwrite(endMarkName, record, 0, isSynced)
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
func readEndMark(directory Directory, size int64) (*spoolpb.EndMark, error) {
	records := &scanner{directory: directory, file: &file{name: endMarkName, size: size}}
	kind, body, err := records.readRecord()
	switch {
	case errors.Is(err, io.EOF) || err == nil && kind != kindEndMark:
		return nil, nil
	case err != nil:
		return nil, err
	case hasLegacyVersion(body):
		return migrateEndMark(body, records)
	}
	mark := new(spoolpb.EndMark)
	return mark, parseMessage(body, mark)
}
