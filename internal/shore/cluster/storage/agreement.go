package storage

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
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
	// Digest covers the outputs of every entry since the last change of ApplyVersion.
	Digest uint64
	// Capabilities holds those that the log has activated.
	Capabilities capability.Set
}

// ExtendDigest adds the digest of the next entry's outputs.
func (a *Agreement) ExtendDigest(entryDigest uint64) {
	a.Digest = xxhash.Sum64(wire.AppendUint64(wire.AppendUint64(nil, a.Digest), entryDigest))
}

func (a Agreement) write(writer io.Writer) error { return binary.Write(writer, binary.LittleEndian, a) }

func (a *Agreement) read(reader io.Reader, fileVersion byte) error {
	if fileVersion == versionWithoutDigest {
		absentFields := make([]byte, binary.Size(a.Digest)+binary.Size(a.Capabilities))
		storedFields := io.LimitReader(reader, int64(binary.Size(a)-len(absentFields)))
		reader = io.MultiReader(storedFields, bytes.NewReader(absentFields))
	}
	return binary.Read(reader, binary.LittleEndian, a)
}
