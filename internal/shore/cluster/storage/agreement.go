package storage

import (
	"encoding/binary"
	"io"
)

// Agreement says whether a state is the one that the site's replicas have agreed on since their last upgrade.
// A snapshot file of version 1 has the zero value.
type Agreement struct {
	// ApplyVersion is that of the last entry applied.
	ApplyVersion uint64
	// Own is this state's fingerprint, and Agreed the one that the log has chosen.
	Own, Agreed uint64
	// IsPending holds from a change of ApplyVersion until the log has chosen a fingerprint.
	IsPending bool
}

func (a Agreement) write(writer io.Writer) error { return binary.Write(writer, binary.LittleEndian, a) }

func (a *Agreement) read(reader io.Reader) error { return binary.Read(reader, binary.LittleEndian, a) }
