package api

import (
	"encoding/binary"
	"hash/fnv"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/base/wire"
)

const cursorVersion = 1

// position identifies a log entry. Its time tells it from an entry with the same index in
// another log, as after a restore from backup.
type position struct {
	index  uint64
	timeMs int64
}

// cursor holds all that another node needs to continue one site's subscription.
type cursor struct {
	site string
	// requestHash binds the cursor to the request that produced it.
	requestHash uint64
	position
	// state belongs to the subscription's feed.
	state []byte
}

func hashRequest(parts ...string) uint64 {
	digest := fnv.New64a()
	for _, part := range parts {
		digest.Write(wire.AppendString(nil, part))
	}
	return digest.Sum64()
}

func (c *cursor) encode() []byte {
	dst := wire.AppendUint64(wire.AppendString([]byte{cursorVersion}, c.site), c.requestHash)
	return append(binary.AppendVarint(binary.AppendUvarint(dst, c.index), c.timeMs), c.state...)
}

func parseCursor(data []byte, requestHash uint64) (*cursor, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("cursor", cursorVersion)
	c := &cursor{
		site: reader.ReadString(), requestHash: reader.ReadUint64(),
		position: position{reader.ReadUvarint(), reader.ReadVarint()}, state: reader.ReadRest(),
	}
	if err := reader.Err(); err != nil {
		return nil, newError(connect.CodeInvalidArgument, "a cursor is malformed: %w", err)
	}
	if c.requestHash != requestHash {
		return nil, newError(connect.CodeInvalidArgument, "a cursor belongs to a subscription with other arguments")
	}
	return c, nil
}
