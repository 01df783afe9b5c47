package twin

import (
	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
)

// GetDigest summarizes the verdicts on all frames so far, which each replica reaches with its own decoders. It must
// not run concurrently with Apply or Restore.
func (s *Site) GetDigest() uint64 {
	return xxhash.Sum64(wire.AppendUint64(wire.AppendUint64(nil, s.counters.Frames), s.counters.FrameBytes))
}
