package protocol

import "encoding/binary"

// SpoolEnd states that the device writes the rows from End on after cluster time TimeMs. Shore cannot tell that from
// rows with refused timestamps, which come only by backfill.
type SpoolEnd struct {
	End    RowPosition
	TimeMs int64
}

// Append implements Control.
func (s *SpoolEnd) Append(dst []byte) []byte {
	return binary.AppendVarint(s.End.Append(append(dst, Version, kindSpoolEnd)), s.TimeMs)
}
