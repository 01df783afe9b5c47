package subscription

import (
	"encoding/binary"
	"hash/fnv"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// A subscriber can hold a cursor of an earlier version through an upgrade. It then gets a snapshot.
const cursorVersion, versionWithLagLimits, versionWithoutEpoch = 4, 3, 1

// cursor holds all that another node needs to continue one site's subscription.
type cursor struct {
	site string
	// requestHash binds the cursor to the request that produced it.
	requestHash uint64
	// memberHash is selection.Target's.
	memberHash uint64
	live.Position
	// isOutdated means that the cursor has an earlier version.
	isOutdated bool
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
	dst = binary.AppendVarint(binary.AppendUvarint(dst, c.Index), c.TimeMs)
	return append(binary.AppendUvarint(dst, c.memberHash), c.state...)
}

// parseCursor decodes a cursor, and fails unless it belongs to the request with requestHash.
func parseCursor(data []byte, requestHash uint64) (*cursor, error) {
	reader := wire.NewReader(data)
	c, version := &cursor{}, uint8(cursorVersion)
	if c.isOutdated = len(data) > 0 && versionWithoutEpoch <= data[0] && data[0] < cursorVersion; c.isOutdated {
		version = reader.ReadUint8()
	} else {
		reader.ExpectVersion("cursor", cursorVersion)
	}
	if version != versionWithoutEpoch {
		c.Epoch = protocol.Epoch(reader.ReadUint64())
	}
	c.site, c.requestHash = reader.ReadString(), reader.ReadUint64()
	if version == versionWithLagLimits {
		for range schema.PriorityCount {
			reader.ReadVarint()
		}
	}
	c.Index, c.TimeMs = reader.ReadUvarint(), reader.ReadVarint()
	if version == cursorVersion {
		c.memberHash = reader.ReadUvarint()
	}
	if state := reader.ReadRest(); version >= versionWithLagLimits {
		c.state = append(c.state, state...)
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
