package lan

import (
	"encoding/binary"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// IdleReportInterval is the longest time between the Reports of a device that can send frames.
	IdleReportInterval = time.Second
	// quantityScale is the number of units on the wire per byte or row.
	quantityScale = 64
	maxQuantity   = 1 << 40
)

// Step is how far a lane is degraded. The zero value is nominal.
type Step struct {
	Level     uint8
	Decimated bool
	Shed      bool
}

func (s Step) append(dst []byte) []byte {
	return wire.AppendBool(wire.AppendBool(append(dst, s.Level), s.Decimated), s.Shed)
}

func readStep(reader *wire.Reader) Step {
	return Step{
		Level: uint8(reader.ReadUvarintMax(schema.MaxLevel)), Decimated: reader.ReadBool(), Shed: reader.ReadBool(),
	}
}

// LevelCost estimates a lane's payload at one bound level, without FrameOverhead.
type LevelCost struct {
	// Rate is the bytes per second of the latest rows, and Backlog the bytes of all unsent ones.
	Rate, Backlog float64
}

// LaneReport describes a lane's unsent rows. A shed lane reports what it would cost to resume.
type LaneReport struct {
	// IsEmpty means that the lane has no segment and nothing to start one with. Its first row is reported at once.
	IsEmpty bool
	// KeyframeSize is what the next frame needs in addition if it starts a segment, in bytes, or 0.
	KeyframeSize float64
	// Age is the time since the newest row in a live frame was written.
	Age time.Duration
	// SourceDelay is how old a row already is when it is written.
	SourceDelay time.Duration
	// RowRate is in rows per second.
	RowRate float64
	// FrameOverhead is the bytes of a frame that do not depend on its rows. DecimatedSize is the rest of
	// a decimated frame that covers Allocation.MaxInterval.
	FrameOverhead, DecimatedSize float64
	// Levels is valid up to TopLevel, the lowest level at which all channels are at max_bound.
	TopLevel uint8
	Levels   [schema.MaxLevel + 1]LevelCost
}

// Report gives the cost of a device's unsent rows. It follows every requested frame.
type Report struct {
	Lanes [schema.PriorityCount]LaneReport
}

func (m *Report) appendBody(dst []byte) []byte {
	dst = append(dst, kindReport)
	for index := range m.Lanes {
		lane := &m.Lanes[index]
		dst = appendQuantity(wire.AppendBool(dst, lane.IsEmpty), lane.KeyframeSize)
		dst = appendDuration(appendDuration(dst, lane.Age), lane.SourceDelay)
		dst = appendQuantity(appendQuantity(appendQuantity(dst, lane.RowRate), lane.FrameOverhead), lane.DecimatedSize)
		dst = append(dst, lane.TopLevel)
		for _, cost := range lane.Levels[:lane.TopLevel+1] {
			dst = appendQuantity(appendQuantity(dst, cost.Rate), cost.Backlog)
		}
	}
	return dst
}

func (m *Report) readBody(reader *wire.Reader) {
	for index := range m.Lanes {
		lane := &m.Lanes[index]
		*lane = LaneReport{
			IsEmpty:       reader.ReadBool(),
			KeyframeSize:  readQuantity(reader),
			Age:           readDuration(reader),
			SourceDelay:   readDuration(reader),
			RowRate:       readQuantity(reader),
			FrameOverhead: readQuantity(reader),
			DecimatedSize: readQuantity(reader),
			TopLevel:      uint8(reader.ReadUvarintMax(schema.MaxLevel)),
		}
		for level := range lane.TopLevel + 1 {
			lane.Levels[level] = LevelCost{Rate: readQuantity(reader), Backlog: readQuantity(reader)}
		}
	}
}

// appendDuration writes whole milliseconds from 0 to MaxDuration.
func appendDuration(dst []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64(min(max(duration, 0), MaxDuration).Milliseconds()))
}

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadUvarintMax(uint64(MaxDuration.Milliseconds()))) * time.Millisecond
}

func appendQuantity(dst []byte, quantity float64) []byte {
	return binary.AppendUvarint(dst, min(uint64(math.Round(max(quantity, 0)*quantityScale)), maxQuantity))
}

func readQuantity(reader *wire.Reader) float64 {
	return float64(reader.ReadUvarintMax(maxQuantity)) / quantityScale
}
