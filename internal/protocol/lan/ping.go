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
	// SetbackFromMs is Heartbeat.SetbackFromMs as the device has witnessed it, for a gateway that has restarted.
	SetbackFromMs int64
}

func (m *Ping) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, kindPing), uint64(m.SentMs))
	return binary.AppendUvarint(dst, uint64(min(m.SetbackFromMs, clock.MaxClusterTimeMs)))
}

func (m *Ping) readBody(reader *wire.Reader) {
	m.SentMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
	m.SetbackFromMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
}
