package codec

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/schema"
)

// Shore has chosen a lane's guards, so a frame can name all of them by a hash instead of spelling them out. Shore
// stores such a frame with a copy of them, so history needs nothing else.

const (
	// minNamedChangeCount is the number of channels with new guards from which a hash is shorter.
	minNamedChangeCount = 3
	// guardSetMarker starts an attachment that has a GuardSet. That of a reference starts with a positive width.
	guardSetMarker = 0
)

// ErrGuardSetUnavailable means that a frame names a GuardSet that its decoder does not have.
var ErrGuardSetUnavailable = errors.New("the frame names guards that were replaced")

// GuardSet is the encoding of a lane's guards. It is empty if there are none.
type GuardSet []byte

// NewGuardSet returns the guards of overrides.
func NewGuardSet(overrides []schema.Override) (set GuardSet) {
	for _, override := range overrides {
		if len(override.Guards) == 0 {
			continue
		}
		set = append(binary.AppendUvarint(set, uint64(override.Channel)), byte(len(override.Guards)))
		for _, threshold := range override.Guards {
			set = wire.AppendFloat64(set, threshold)
		}
	}
	return set
}

func (s GuardSet) getHash() uint32 { return crc32.ChecksumIEEE(s) }

// parse returns the overrides of a lane with channelCount channels.
func (s GuardSet) parse(channelCount int) (overrides []schema.Override, err error) {
	reader := wire.NewReader(s)
	for reader.Len() > 0 && reader.Err() == nil {
		override := schema.Override{Channel: int(reader.ReadUvarintMax(uint64(channelCount - 1)))}
		if len(overrides) > 0 && override.Channel <= overrides[len(overrides)-1].Channel {
			return nil, errors.New("the channels of a guard set do not ascend")
		}
		for range reader.ReadUvarintMax(schema.MaxSentGuardCount) {
			override.Guards = append(override.Guards, reader.ReadFloat64())
		}
		overrides = append(overrides, override)
	}
	return overrides, reader.Finish()
}

// guardSetState is not shared between the two ends.
type guardSetState struct {
	// mayName means that an encoder may name the guards of its next frame. known holds those that a decoder has.
	mayName bool
	known   []GuardSet
}

// AllowGuardSet states whether the decoder has the GuardSet of the next frame's overrides.
func (e *Encoder) AllowGuardSet(isAllowed bool) { e.guardSets.mayName = isAllowed }

// SetGuardSets gives d the sets that its next frame can name, the newest last.
func (d *Decoder) SetGuardSets(known []GuardSet) { d.guardSets.known = known }

// shouldNameGuards reports whether an encoder's frame with overrides is shorter if it names their guards.
func (l *lane) shouldNameGuards(overrides []schema.Override) bool {
	current := l.parameters.current.Overrides
	if !l.guardSets.mayName || slices.EqualFunc(overrides, current, field.AreOverridesEqual) {
		return false
	}
	changeCount := 0
	for _, override := range overrides {
		previous, _ := field.FindOverride(current, override.Channel)
		if len(override.Guards) > 0 && !slices.Equal(override.Guards, previous.Guards) {
			changeCount++
		}
	}
	return changeCount >= minNamedChangeCount
}

// codeGuardSet returns the guards of overrides. A decoder takes them from attached, or else makes an attachment.
func (l *lane) codeGuardSet(overrides []schema.Override, attached GuardSet) []schema.Override {
	set := NewGuardSet(overrides)
	hash := uint32(l.coder.CodeRawBits(uint64(set.getHash()), 32))
	l.checksum.Add(uint64(hash))
	if l.coder.IsDecoding {
		set = l.findGuardSet(hash, attached)
	}
	guards, err := set.parse(len(l.channels))
	if set.getHash() != hash {
		err = ErrGuardSetUnavailable
	}
	if err != nil {
		l.coder.Fail(err)
		return nil
	}
	return guards
}

func (l *lane) findGuardSet(hash uint32, attached GuardSet) GuardSet {
	if len(attached) > 0 {
		return attached
	}
	for _, set := range slices.Backward(l.guardSets.known) {
		if set.getHash() == hash {
			l.reference.attachment = wire.AppendBytes(append(l.reference.attachment, guardSetMarker), set)
			return set
		}
	}
	return nil
}

// splitGuardSet separates the GuardSet of an attachment from its reference. A truncated one yields neither.
func splitGuardSet(attachment []byte) (set GuardSet, reference []byte) {
	if len(attachment) == 0 || attachment[0] != guardSetMarker {
		return nil, attachment
	}
	reader := wire.NewReader(attachment[1:])
	set = reader.ReadBytes()
	return set, reader.ReadRest()
}
