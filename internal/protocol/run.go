package protocol

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// MaxRunCount limits Register.Runs.
const MaxRunCount = 1024

// MaxRunListCount limits Run.Lists.
const MaxRunListCount = 16

// RunID identifies a Run. It is random and not 0.
type RunID uint64

// DeriveRunID returns the ID of a start of an earlier release. nonce is 0 if it is unknown.
func DeriveRunID(installationID, bootCount uint64, nonce uint32) RunID {
	return RunID(max(installationID+bootCount<<32^uint64(nonce), 1))
}

// IsDerived reports whether id is a DeriveRunID with any nonce.
func (id RunID) IsDerived(installationID, bootCount uint64) bool {
	return id>>32 == DeriveRunID(installationID, bootCount, 0)>>32
}

// RunEnd is what a run knows of the end of its parent.
type RunEnd uint8

const (
	// RunClosed means that the parent wrote no row from Run.FirstIndex on.
	RunClosed RunEnd = iota
	// RunInterrupted means that it can have, because the spool was not closed or can have been rolled back since.
	RunInterrupted
	// RunTruncated is RunInterrupted by a power loss, while the parent was sending rows to an earlier epoch.
	RunTruncated
)

// Run describes the rows that one start of a device writes in one timestamp scope. Each channel's accepted timestamps
// ascend in it. A spool holds a chain of runs, along which the row indexes continue. Copies of a disk give siblings.
type Run struct {
	ID RunID
	// ParentID is 0 for a spool's first run, and if damage has destroyed it.
	ParentID RunID
	// Number is 1 for a spool's first run. It exceeds the parent's by 1, or by more if the disk could not store it.
	Number uint64
	// FirstIndex is the index of its first row, and follows the last row that the spool has of the parent.
	FirstIndex uint64
	ParentEnd  RunEnd
	// Lists ascends by FirstIndex. It can omit the oldest. Those before FirstIndex are of ancestors that the spool no
	// longer has.
	Lists []RunList
}

// RunList states that the rows of a run have the channel list with SchemaHash, from FirstIndex to the next RunList.
type RunList struct {
	FirstIndex uint64
	SchemaHash schema.Hash
}

// AppendRuns appends the encoding that ReadRuns reads. It omits each hash that equals the one before it, the first of
// which is previous.
func AppendRuns(dst []byte, runs []Run, previous schema.Hash) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(runs)))
	for _, run := range runs {
		dst = wire.AppendUint64(wire.AppendUint64(dst, uint64(run.ID)), uint64(run.ParentID))
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, run.Number), run.FirstIndex)
		dst = binary.AppendUvarint(append(dst, byte(run.ParentEnd)), uint64(len(run.Lists)))
		for _, list := range run.Lists {
			dst = wire.AppendBool(
				binary.AppendUvarint(dst, list.FirstIndex-run.FirstIndex),
				list.SchemaHash != previous,
			)
			if list.SchemaHash != previous {
				dst, previous = append(dst, list.SchemaHash[:]...), list.SchemaHash
			}
		}
	}
	return dst
}

// ReadRuns reads what AppendRuns wrote.
func ReadRuns(reader *wire.Reader, previous schema.Hash) (runs []Run) {
	for range reader.ReadUvarintMax(MaxRunCount) {
		run := Run{
			ID: RunID(reader.ReadUint64()), ParentID: RunID(reader.ReadUint64()), Number: reader.ReadUvarint(),
			FirstIndex: reader.ReadUvarint(), ParentEnd: RunEnd(reader.ReadUvarintMax(uint64(RunTruncated))),
		}
		for range reader.ReadUvarintMax(MaxRunListCount) {
			firstIndex := run.FirstIndex + reader.ReadUvarint()
			if reader.ReadBool() {
				previous = schema.ReadHash(reader)
			}
			run.Lists = append(run.Lists, RunList{firstIndex, previous})
		}
		runs = append(runs, run)
	}
	return runs
}
