package schema

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

// A schema is encoded in the lowest version that can hold it, because stored frames name their
// schema by the Hash of that encoding.
const (
	basicVersion = 1
	// extendedVersion adds Channel.Period, IsCounter and ForbidsDecimation.
	extendedVersion = 2
	// resolutionVersion adds Channel.TimeResolution.
	resolutionVersion = 3
	// expressionVersion adds Channel.Expression and States.
	expressionVersion = 4
)

func (c *Channel) getLowestVersion() byte {
	switch {
	case c.Expression != "" || c.States != "":
		return expressionVersion
	case c.TimeResolution != 0:
		return resolutionVersion
	case c.Period != 0 || c.IsCounter || c.ForbidsDecimation:
		return extendedVersion
	}
	return basicVersion
}

// Hash identifies a schema by content. It is long enough that no device can construct a
// collision with another device's schema.
type Hash [16]byte

// Lane holds the channels of one priority, in schema order.
type Lane struct {
	Channels []Channel
	// Indexes maps a lane channel index to its index in Schema.Channels.
	Indexes []int
	// TimeResolution is the coarsest of the channels'.
	TimeResolution time.Duration
}

// Schema is a validated channel list. It is immutable, so devices with equal lists share one.
type Schema struct {
	Channels []Channel
	Lanes    [PriorityCount]Lane
	// LaneIndexes maps an index in Channels to the channel's index in its lane.
	LaneIndexes []int
	Hash        Hash
	indexByName map[string]int
}

// New validates channels and groups them into lanes.
func New(channels []Channel) (*Schema, error) {
	s, err := buildSchema(channels)
	if err != nil {
		return nil, err
	}
	if size := len(s.Append(nil)); size > MaxEncodedSize {
		return nil, fmt.Errorf("the channel list takes %d bytes, and the limit is %d; shorten its names or units",
			size, MaxEncodedSize)
	}
	return s, nil
}

// buildSchema is New without MaxEncodedSize, which a list in the spool of an earlier release can exceed.
func buildSchema(channels []Channel) (*Schema, error) {
	if len(channels) == 0 || len(channels) > MaxChannelCount {
		return nil, fmt.Errorf("a device must have 1 to %d channels, not %d", MaxChannelCount, len(channels))
	}
	s := &Schema{Channels: slices.Clone(channels), indexByName: make(map[string]int, len(channels))}
	for index, channel := range s.Channels {
		if err := channel.Validate(); err != nil {
			return nil, err
		}
		if _, exists := s.indexByName[channel.Name]; exists {
			return nil, fmt.Errorf("channel %q is listed twice", channel.Name)
		}
		s.indexByName[channel.Name] = index
		lane := &s.Lanes[channel.Priority]
		s.LaneIndexes = append(s.LaneIndexes, len(lane.Channels))
		lane.Channels = append(lane.Channels, channel)
		lane.Indexes = append(lane.Indexes, index)
		lane.TimeResolution = max(lane.TimeResolution, channel.TimeResolution)
	}
	digest := sha256.Sum256(s.Append(nil))
	s.Hash = Hash(digest[:len(s.Hash)])
	return s, nil
}

// FindChannel returns the index in Channels of the channel called name.
func (s *Schema) FindChannel(name string) (int, bool) {
	index, found := s.indexByName[name]
	return index, found
}

// Append appends the schema's canonical encoding to dst.
func (s *Schema) Append(dst []byte) []byte {
	version := byte(basicVersion)
	for index := range s.Channels {
		version = max(version, s.Channels[index].getLowestVersion())
	}
	dst = binary.AppendUvarint(append(dst, version), uint64(len(s.Channels)))
	for _, channel := range s.Channels {
		dst = wire.AppendString(wire.AppendString(dst, channel.Name), channel.Unit)
		dst = wire.AppendFloat64(wire.AppendFloat64(dst, channel.Bound), channel.MaxBound)
		dst = binary.AppendVarint(append(dst, byte(channel.Priority), byte(channel.Kind)), int64(channel.Interval))
		if version >= extendedVersion {
			dst = wire.AppendFloat64(dst, channel.Period)
			dst = wire.AppendBool(wire.AppendBool(dst, channel.IsCounter), channel.ForbidsDecimation)
		}
		if version >= resolutionVersion {
			dst = binary.AppendVarint(dst, int64(channel.TimeResolution))
		}
		if version >= expressionVersion {
			dst = wire.AppendString(wire.AppendString(dst, channel.Expression), channel.States)
		}
	}
	return dst
}

// Parse decodes and validates what Append wrote.
func Parse(data []byte) (*Schema, error) {
	reader := wire.NewReader(data)
	version := reader.ReadUint8()
	if reader.Err() == nil && (version < basicVersion || version > expressionVersion) {
		return nil, fmt.Errorf("parse schema: format version %d is not %d to %d", version, basicVersion,
			expressionVersion)
	}
	channels := make([]Channel, reader.ReadUvarintMax(MaxChannelCount))
	for index := range channels {
		channels[index] = Channel{
			Name:     reader.ReadString(),
			Unit:     reader.ReadString(),
			Bound:    reader.ReadFloat64(),
			MaxBound: reader.ReadFloat64(),
			Priority: Priority(reader.ReadUint8()),
			Kind:     Kind(reader.ReadUint8()),
			Interval: time.Duration(reader.ReadVarint()),
		}
		if version >= extendedVersion {
			channels[index].Period = reader.ReadFloat64()
			channels[index].IsCounter, channels[index].ForbidsDecimation = reader.ReadBool(), reader.ReadBool()
		}
		if version >= resolutionVersion {
			channels[index].TimeResolution = time.Duration(reader.ReadVarint())
		}
		if version >= expressionVersion {
			channels[index].Expression, channels[index].States = reader.ReadString(), reader.ReadString()
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse schema: %w", err)
	}
	return buildSchema(channels)
}

// ReadHash reads a schema hash.
func ReadHash(reader *wire.Reader) (hash Hash) {
	copy(hash[:], reader.ReadRaw(len(hash)))
	return hash
}
