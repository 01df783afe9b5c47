// Package sessiontest provides a minimal gateway and twin for tests of a device. It decodes with the
// real codec and fails on any breach of the LAN protocol.
package sessiontest

import (
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// Sample is a decoded sample.
type Sample struct {
	TimeMs  int64
	Quality schema.Quality
	Value   schema.Value
	Bound   float64
}

// Frame describes a decoded frame.
type Frame struct {
	protocol.SegmentHeader
	schema.Parameters
	Times []int64
	// FirstColumn holds each row's value of the lane's first channel.
	FirstColumn []schema.Value
}

// Shore is the twin of one device. It is not safe for concurrent use.
type Shore struct {
	Name string
	// Refusal, if not empty, refuses every registration.
	Refusal string
	// Epoch is that of every directive.
	Epoch protocol.Epoch
	// Live and History are indexed by channel name; History then by time.
	Live    map[string]Sample
	History map[string]map[int64]Sample
	Frames  []Frame
	// Extents holds those of all statements, and Lost those among them that are lost.
	Extents, Lost []protocol.Extent
	LastRegister  protocol.Register
	SpoolEnds     []protocol.SpoolEnd
	Schemas       map[schema.Hash]*schema.Schema

	// registered holds the accepted channel list of each incarnation.
	registered map[uint64]schema.Hash
	// registerSequence is that of LastRegister.
	registerSequence uint64
	segments         map[protocol.SegmentID]*segment
	revision         uint64
}

type segment struct {
	header       protocol.SegmentHeader
	channels     []schema.Channel
	decoder      *codec.Decoder
	nextSequence uint64
	isRejected   bool
}

// NewShore returns a Shore that knows no schema.
func NewShore(name string) *Shore {
	return &Shore{
		Name:       name,
		Live:       map[string]Sample{},
		History:    map[string]map[int64]Sample{},
		Schemas:    map[schema.Hash]*schema.Schema{},
		registered: map[uint64]schema.Hash{},
		segments:   map[protocol.SegmentID]*segment{},
	}
}

// Connection is the gateway's end of one connection.
type Connection struct {
	shore       *Shore
	incarnation uint64
	// IsActive means that Hello was received. Status is the device's last report.
	IsActive bool
	Status   lan.Status
	// BackfillBytes counts the backfill payload received.
	BackfillBytes uint64
	nextSequences map[uint32]uint64
	saved         map[uint32]uint64
}

// Accept returns a new connection.
func (s *Shore) Accept() *Connection {
	return &Connection{shore: s, nextSequences: map[uint32]uint64{}, saved: map[uint32]uint64{}}
}

// TakeSaved returns the Saved entries of the next heartbeat.
func (c *Connection) TakeSaved() (saved []lan.Saved) {
	for _, number := range slices.Sorted(maps.Keys(c.saved)) {
		saved = append(saved, lan.Saved{Segment: number, NextSequence: c.saved[number]})
	}
	clear(c.saved)
	return saved
}

// Handle applies a message from the device and returns the reply, if there is one.
func (c *Connection) Handle(message lan.Message) (lan.Message, error) {
	if _, isHello := message.(*lan.Hello); !isHello && !c.IsActive {
		return nil, fmt.Errorf("%T precedes Hello", message)
	}
	switch message := message.(type) {
	case *lan.Hello:
		c.IsActive, c.incarnation = true, message.Incarnation
	case *lan.Status:
		c.Status = *message
	case *lan.Frame:
		if expected, found := c.nextSequences[message.Segment]; found && expected != message.Sequence {
			return nil, fmt.Errorf("segment %d has sequence %d, expected %d", message.Segment, message.Sequence,
				expected)
		}
		c.nextSequences[message.Segment] = message.Sequence + 1
		return c.handleFrame(message)
	}
	return nil, nil
}

func (c *Connection) handleFrame(frame *lan.Frame) (reply lan.Message, err error) {
	id := protocol.SegmentID{Device: c.shore.Name, Incarnation: c.incarnation, Number: frame.Segment}
	if c.shore.segments[id] == nil {
		c.shore.segments[id] = &segment{}
	}
	target := c.shore.segments[id]
	if frame.Class == lan.ClassBackfill {
		c.BackfillBytes += uint64(len(frame.Payload))
	}
	switch {
	case target.isRejected || frame.Sequence < target.nextSequence:
	case frame.Sequence > target.nextSequence:
		return nil, fmt.Errorf("segment %d skips from sequence %d to %d", frame.Segment, target.nextSequence,
			frame.Sequence)
	case frame.Segment == protocol.ControlSegment:
		reply, err = c.shore.applyControl(id.Incarnation, frame)
	default:
		target.isRejected = !c.shore.applyFrame(id, target, frame.Payload)
	}
	if target.isRejected {
		return &lan.Reject{Segment: frame.Segment}, nil
	}
	target.nextSequence = max(target.nextSequence, frame.Sequence+1)
	c.saved[frame.Segment] = frame.Sequence + 1
	return reply, err
}

// NewDirective returns directive with the next revision.
func (s *Shore) NewDirective(directive protocol.Directive) lan.Message {
	s.revision++
	directive.Revision, directive.Epoch, directive.RegisterSequence = s.revision, s.Epoch, s.registerSequence
	return &lan.Directive{Payload: directive.Append(nil)}
}

func (s *Shore) applyControl(incarnation uint64, frame *lan.Frame) (lan.Message, error) {
	control, err := protocol.ParseControl(frame.Payload)
	switch control := control.(type) {
	case *protocol.Register:
		s.LastRegister = *control
		s.registerSequence = frame.Sequence
		s.addExtents(&control.Extents)
	case *protocol.SchemaUpload:
		s.Schemas[control.Schema.Hash] = control.Schema
	case *protocol.Checkpoint, *protocol.Keepalive, *protocol.Restart, *protocol.LostRange:
		return nil, nil
	case *protocol.Extents:
		s.addExtents(control)
		return nil, nil
	case *protocol.SpoolEnd:
		s.SpoolEnds = append(s.SpoolEnds, *control)
		return nil, nil
	}
	var directive protocol.Directive
	switch {
	case s.Refusal != "":
		directive.Status, directive.Reason = protocol.Refused, s.Refusal
	case s.Schemas[s.LastRegister.SchemaHash] == nil:
		directive.Status = protocol.SendSchema
	default:
		s.registered[incarnation] = s.LastRegister.SchemaHash
	}
	return s.NewDirective(directive), err
}

func (s *Shore) addExtents(statement *protocol.Extents) {
	for _, stated := range statement.List {
		if s.Extents = append(s.Extents, stated); stated.IsLost {
			s.Lost = append(s.Lost, stated)
		}
	}
}

// applyFrame reports whether payload decodes.
func (s *Shore) applyFrame(id protocol.SegmentID, target *segment, payload []byte) bool {
	if target.decoder == nil {
		header, keyframe, err := protocol.ParseSegmentHeader(payload)
		if !header.Backfill {
			header.SchemaHash = s.registered[id.Incarnation]
		}
		if err != nil || s.Schemas[header.SchemaHash] == nil {
			return false
		}
		target.header = header
		target.channels = s.Schemas[header.SchemaHash].Lanes[header.Priority].Channels
		payload = keyframe
		target.decoder = codec.NewDecoder(target.channels, id.Hash())
	}
	if target.header.HasRowTags() {
		// A payload whose tags do not parse leaves no frame, which does not decode.
		_, payload, _ = protocol.ParseRowTags(payload)
	}
	var rows schema.RowTable
	parameters, err := target.decoder.Decode(payload, &rows)
	if err != nil {
		return false
	}
	var firstColumn []schema.Value
	for row := range rows.Times {
		firstColumn = append(firstColumn, rows.Values[row*rows.Width])
	}
	s.Frames = append(s.Frames, Frame{target.header, parameters, rows.Times, firstColumn})
	for index, quality := range rows.Qualities {
		if quality != schema.Absent {
			s.addSample(target.channels[index%rows.Width].Name, Sample{
				rows.Times[index/rows.Width], quality, rows.Values[index], rows.Bounds[index],
			}, target.header.Backfill)
		}
	}
	return true
}

func (s *Shore) addSample(channel string, sample Sample, isBackfill bool) {
	if s.History[channel] == nil {
		s.History[channel] = map[int64]Sample{}
	}
	if old, found := s.History[channel][sample.TimeMs]; !found || sample.Bound < old.Bound {
		s.History[channel][sample.TimeMs] = sample
	}
	if !isBackfill && sample.TimeMs > s.Live[channel].TimeMs {
		s.Live[channel] = sample
	}
}
