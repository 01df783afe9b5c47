package lan

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
)

// Ping gives the gateway the device's monotonic time, for Heartbeat.DeviceTimeMs.
type Ping struct {
	// SentMs is at least 1.
	SentMs int64
}

func (m *Ping) appendBody(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, kindPing), uint64(m.SentMs))
}

func (m *Ping) readBody(reader *wire.Reader) {
	m.SentMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
}
