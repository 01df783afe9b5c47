package protocol

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// RowTag marks a row of a backfill frame whose timestamp the device refused or estimated, so that
// another reading of its scope can have the same one.
type RowTag struct {
	// Row is the row's index in the frame.
	Row uint64
	// Index is the row's index in the device's spool, which is the same in every copy of it.
	Index uint64
	// IsTimeEstimated means that the row's run ended before it had measured its clock.
	IsTimeEstimated bool
}

// estimatedBit carries IsTimeEstimated in the encoded index. No spool index has it.
const estimatedBit = 1 << 63

// AppendRowTags appends tags, which ascend in both fields. They precede the codec's frame in each
// payload of a segment whose header HasRowTags.
func AppendRowTags(dst []byte, tags []RowTag) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(tags)))
	var previous RowTag
	for _, tag := range tags {
		if tag.IsTimeEstimated {
			tag.Index |= estimatedBit
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, tag.Row-previous.Row), tag.Index-previous.Index)
		previous = tag
	}
	return dst
}

// ParseRowTags splits a payload into its tags and the codec's frame.
func ParseRowTags(payload []byte) (tags []RowTag, frame []byte, err error) {
	reader := wire.NewReader(payload)
	var tag RowTag
	for range reader.ReadCount() {
		tag = RowTag{Row: tag.Row + reader.ReadUvarint(), Index: tag.Index + reader.ReadUvarint()}
		tags = append(tags, RowTag{
			Row: tag.Row, Index: tag.Index &^ estimatedBit, IsTimeEstimated: tag.Index&estimatedBit != 0,
		})
	}
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("parse row tags: %w", err)
	}
	return tags, reader.ReadRest(), nil
}
