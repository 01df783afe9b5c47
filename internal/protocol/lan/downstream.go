package lan

import (
	"encoding/binary"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Heartbeats are the largest part of a gateway's CPU time.
const (
	// HeartbeatInterval is the time between a gateway's heartbeats on an active connection.
	HeartbeatInterval = 200 * time.Millisecond
	// MaxHeartbeatInterval replaces it while frames are requested. It needs one heartbeat between High's requests at
	// their usual interval of five rows at 10 Hz, and two at eight rows.
	MaxHeartbeatInterval = 280 * time.Millisecond
)

// MaxDuration limits the durations in messages.
const MaxDuration = time.Hour

// MaxConnectionCount limits a gateway's device connections, standbys included, and separately its handshakes.
const MaxConnectionCount = 16384

// Allocation is the gateway's decision for one lane of one device.
type Allocation struct {
	// Step applies to every row that is not yet encoded.
	Step
	// Reason and Decision identify the decision that last changed Step. The device copies
	// them into its frames, where each change costs bytes.
	Reason   schema.Reason
	Decision uint16
	// MaxInterval is the longest time that the gateway plans between two requests.
	MaxInterval time.Duration
	// WaitsForRequest is false while the link has room to send each row at once.
	WaitsForRequest bool
	// RequestedSpan, unless it is 0, requests one frame: of the rows that were written within that time after
	// the last sent one, or of all rows if Decimated. A lane without rows answers when it has one.
	RequestedSpan time.Duration
}

// Saved reports that a segment's frames below NextSequence are saved.
type Saved struct {
	Segment      uint32
	NextSequence uint64
}

// Heartbeat carries the gateway's whole state for one device, except Saved, which lists only
// the segments that advanced. The gateway sends one in answer to Hello, one every
// HeartbeatInterval, and one at once for a request.
type Heartbeat struct {
	// ClusterTimeLowerMs is a lower bound of cluster time when the heartbeat was sent, or 0 while
	// the gateway has none. Cluster time was at most UncertaintyMs later.
	ClusterTimeLowerMs int64
	UncertaintyMs      uint32
	Era                clock.Era
	// SetbackFromMs is the latest cluster time from which a new era has gone back, or 0 if the site knows of none.
	SetbackFromMs int64
	// WallMs is the wall clock of the gateway, or 0. With that of the device it can refute cluster time.
	WallMs int64
	// DeviceTimeMs is the SentMs of the last Ping plus the time since its arrival, or 0 without one. The device's
	// monotonic clock showed at least that when the heartbeat was sent.
	DeviceTimeMs int64
	// InputAge is the time since the gateway last received a message on this connection.
	InputAge time.Duration
	// LinkUp is false while nothing is being saved on shore.
	LinkUp        bool
	LeasesAllowed bool
	// RequestsOneWayFrame asks once for the latest samples of High, in a segment of their own.
	RequestsOneWayFrame bool
	// LinkRank is the least index, in the order of preference, of a link that has recently been the active one.
	LinkRank uint8
	// DeviceCount counts the active connections, this one included.
	DeviceCount uint32
	Allocations [schema.PriorityCount]Allocation
	// BackfillCredit is cumulative over the connection: the device sends a backfill frame only
	// while the backfill payload bytes that it has sent on this connection are below it.
	BackfillCredit uint64
	Saved          []Saved
}

func (m *Heartbeat) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, kindHeartbeat), uint64(max(m.ClusterTimeLowerMs, 0)))
	dst = binary.AppendUvarint(dst, uint64(m.UncertaintyMs))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(m.Era))
	dst = binary.AppendUvarint(dst, uint64(min(m.SetbackFromMs, clock.MaxClusterTimeMs)))
	dst = binary.AppendUvarint(dst, uint64(min(max(m.WallMs, 0), clock.MaxClusterTimeMs)))
	dst = binary.AppendUvarint(dst, uint64(min(m.DeviceTimeMs, clock.MaxClusterTimeMs)))
	dst = appendDuration(dst, m.InputAge)
	dst = wire.AppendBool(wire.AppendBool(wire.AppendBool(dst, m.LinkUp), m.LeasesAllowed), m.RequestsOneWayFrame)
	dst = binary.AppendUvarint(append(dst, m.LinkRank), uint64(m.DeviceCount))
	for _, allocation := range m.Allocations {
		dst = append(allocation.append(dst), byte(allocation.Reason))
		dst = binary.AppendUvarint(dst, uint64(allocation.Decision))
		dst = wire.AppendBool(appendDuration(dst, allocation.MaxInterval), allocation.WaitsForRequest)
		dst = appendDuration(dst, allocation.RequestedSpan)
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, m.BackfillCredit), uint64(len(m.Saved)))
	for _, saved := range m.Saved {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(saved.Segment)), saved.NextSequence)
	}
	return dst
}

func (m *Heartbeat) readBody(reader *wire.Reader) {
	m.ClusterTimeLowerMs, m.UncertaintyMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs)), reader.ReadUvarint32()
	m.Era = clock.Era(reader.ReadUint32())
	m.SetbackFromMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
	m.WallMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
	m.DeviceTimeMs = int64(reader.ReadUvarintMax(clock.MaxClusterTimeMs))
	m.InputAge = readDuration(reader)
	m.LinkUp, m.LeasesAllowed, m.RequestsOneWayFrame = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	m.LinkRank, m.DeviceCount = reader.ReadUint8(), reader.ReadUvarint32()
	for lane := range m.Allocations {
		m.Allocations[lane] = Allocation{
			Step:            readStep(reader),
			Reason:          schema.Reason(reader.ReadUvarintMax(uint64(schema.ReasonCount - 1))),
			Decision:        uint16(reader.ReadUvarintMax(math.MaxUint16)),
			MaxInterval:     readDuration(reader),
			WaitsForRequest: reader.ReadBool(),
			RequestedSpan:   readDuration(reader),
		}
	}
	m.BackfillCredit, m.Saved = reader.ReadUvarint(), m.Saved[:0]
	for range reader.ReadCount() {
		m.Saved = append(m.Saved, Saved{Segment: reader.ReadUvarint32(), NextSequence: reader.ReadUvarint()})
	}
}

// Reject reports that the twin could not decode a segment. No later frame of it will be saved.
type Reject struct {
	Segment uint32
}

func (m *Reject) appendBody(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, kindReject), uint64(m.Segment))
}

func (m *Reject) readBody(reader *wire.Reader) { m.Segment = reader.ReadUvarint32() }

// Directive carries an encoded protocol.Directive for the connection's incarnation.
type Directive struct {
	Payload []byte
}

func (m *Directive) appendBody(dst []byte) []byte {
	return append(append(dst, kindDirective), m.Payload...)
}

func (m *Directive) readBody(reader *wire.Reader) { m.Payload = reader.ReadRest() }

// Refuse states why the gateway is about to close the connection.
type Refuse struct {
	Reason string
}

func (m *Refuse) appendBody(dst []byte) []byte { return append(append(dst, kindRefuse), m.Reason...) }

func (m *Refuse) readBody(reader *wire.Reader) { m.Reason = string(reader.ReadRest()) }
