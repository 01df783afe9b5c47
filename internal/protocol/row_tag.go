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
	// AcceptedMs is at most the last accepted timestamp of each channel with a refused sample in the row, or 0. It
	// orders
	// those samples among the live ones, even if the spool has lost the rows between.
	AcceptedMs int64
	// IsTimeEstimated means that the row's run ended before it had measured its clock.
	IsTimeEstimated bool
	// IsCorrection means that the row replaces the samples of its scope and time that have lower positions.
	IsCorrection bool
	// IsRepeat means that shore had saved the row before, possibly with another time. Only a stored frame has it.
	IsRepeat bool
}

// These bits of the encoded index carry a tag's flags. No spool index has them.
const estimatedBit, correctionBit, repeatBit, acceptedBit = 1 << 63, 1 << 62, 1 << 61, 1 << 60

// AppendRowTags appends tags, which ascend in both fields. They precede the codec's frame in each
// payload of a segment whose header HasRowTags.
func AppendRowTags(dst []byte, tags []RowTag) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(tags)))
	var previous RowTag
	for _, tag := range tags {
		if tag.IsTimeEstimated {
			tag.Index |= estimatedBit
		}
		if tag.IsCorrection {
			tag.Index |= correctionBit
		}
		if tag.IsRepeat {
			tag.Index |= repeatBit
		}
		if tag.AcceptedMs != 0 {
			tag.Index |= acceptedBit
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, tag.Row-previous.Row), tag.Index-previous.Index)
		if tag.AcceptedMs != 0 {
			dst = binary.AppendVarint(dst, tag.AcceptedMs-previous.AcceptedMs)
		}
		previous = tag
	}
	return dst
}

// ParseRowTags splits a payload into its tags and the codec's frame.
func ParseRowTags(payload []byte) (tags []RowTag, frame []byte, err error) {
	reader := wire.NewReader(payload)
	var tag RowTag
	for range reader.ReadCount() {
		previousMs := tag.AcceptedMs
		tag = RowTag{Row: tag.Row + reader.ReadUvarint(), Index: tag.Index + reader.ReadUvarint()}
		if tag.Index&acceptedBit != 0 {
			tag.AcceptedMs = previousMs + reader.ReadVarint()
		}
		tags = append(tags, RowTag{
			Row: tag.Row, Index: tag.Index &^ (estimatedBit | correctionBit | repeatBit | acceptedBit),
			AcceptedMs: tag.AcceptedMs, IsRepeat: tag.Index&repeatBit != 0,
			IsTimeEstimated: tag.Index&estimatedBit != 0, IsCorrection: tag.Index&correctionBit != 0,
		})
	}
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("parse row tags: %w", err)
	}
	return tags, reader.ReadRest(), nil
}
