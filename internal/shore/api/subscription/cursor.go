package subscription

import (
	"encoding/binary"
	"hash/fnv"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// A subscriber can hold a cursor of versionWithoutEpoch through an upgrade.
const cursorVersion, versionWithoutEpoch = 2, 1

// cursor holds all that another node needs to continue one site's subscription.
type cursor struct {
	site string
	// requestHash binds the cursor to the request that produced it.
	requestHash uint64
	live.Position
	// state belongs to the subscription's feed.
	state []byte
}

// HashRequest returns the hash that binds a cursor to the arguments of its request.
func HashRequest(parts ...string) uint64 {
	digest := fnv.New64a()
	for _, part := range parts {
		digest.Write(wire.AppendString(nil, part))
	}
	return digest.Sum64()
}

func (c *cursor) encode() []byte {
	dst := wire.AppendUint64([]byte{cursorVersion}, uint64(c.Epoch))
	dst = wire.AppendUint64(wire.AppendString(dst, c.site), c.requestHash)
	return append(binary.AppendVarint(binary.AppendUvarint(dst, c.Index), c.TimeMs), c.state...)
}

// parseCursor decodes a cursor, and fails unless it belongs to the request with requestHash.
func parseCursor(data []byte, requestHash uint64) (*cursor, error) {
	reader := wire.NewReader(data)
	var epoch protocol.Epoch
	if len(data) > 0 && data[0] == versionWithoutEpoch {
		reader.ReadUint8()
	} else {
		reader.ExpectVersion("cursor", cursorVersion)
		epoch = protocol.Epoch(reader.ReadUint64())
	}
	c := &cursor{
		site:        reader.ReadString(),
		requestHash: reader.ReadUint64(),
		Position:    live.Position{Epoch: epoch, Index: reader.ReadUvarint(), TimeMs: reader.ReadVarint()},
		state:       reader.ReadRest(),
	}
	if err := reader.Err(); err != nil {
		return nil, apierror.New(connect.CodeInvalidArgument, "a cursor is malformed: %w", err)
	}
	if c.requestHash != requestHash {
		return nil, apierror.New(connect.CodeInvalidArgument, "a cursor belongs to a subscription with other arguments")
	}
	return c, nil
}

// GroupCursors validates the cursors of the request with requestHash, and returns them by site.
func GroupCursors(cursors [][]byte, requestHash uint64) (map[string][]byte, error) {
	cursorBySite := map[string][]byte{}
	for _, data := range cursors {
		parsed, err := parseCursor(data, requestHash)
		if err != nil {
			return nil, err
		}
		cursorBySite[parsed.site] = data
	}
	return cursorBySite, nil
}
