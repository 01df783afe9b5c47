package protocol

import (
	"encoding/binary"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// MaxRefusedChannelRangeCount limits RefusedRows.Channels. A longer set is widened.
const MaxRefusedChannelRangeCount = 8

// RefusedRows states the times of the samples with refused timestamps in the rows from Start on. No live frame
// has them, and their times do not follow from those of the samples around them.
type RefusedRows struct {
	Start RowPosition
	// LaneEnds follows each lane's last row with such a sample, or is zero.
	LaneEnds [schema.PriorityCount]RowPosition
	// FromMs and ToMs are the earliest and the latest timestamp.
	FromMs, ToMs int64
	// Channels holds the samples' indexes in the channel list with SchemaHash. A zero SchemaHash means any channel.
	SchemaHash schema.Hash
	Channels   rangeset.Set
}

// GetEnd returns the position after the last row.
func (r *RefusedRows) GetEnd() RowPosition { return slices.MaxFunc(r.LaneEnds[:], RowPosition.Compare) }

// Join widens r to include other.
func (r *RefusedRows) Join(other *RefusedRows) {
	r.Start = slices.MinFunc([]RowPosition{r.Start, other.Start}, RowPosition.Compare)
	for lane, end := range other.LaneEnds {
		if end.Compare(r.LaneEnds[lane]) > 0 {
			r.LaneEnds[lane] = end
		}
	}
	r.FromMs, r.ToMs = min(r.FromMs, other.FromMs), max(r.ToMs, other.ToMs)
	if r.SchemaHash != other.SchemaHash {
		r.SchemaHash = schema.Hash{}
	}
	for _, channels := range other.Channels {
		r.Channels.Add(channels)
	}
	r.Channels.LimitLength(MaxRefusedChannelRangeCount)
}

// GetDistanceMs returns the time between r and other, which is negative if they overlap.
func (r *RefusedRows) GetDistanceMs(other *RefusedRows) int64 {
	return max(r.FromMs, other.FromMs) - min(r.ToMs, other.ToMs)
}

// JoinClosestRefusedRows joins the two neighbours in list with the least time between them, among those that canJoin
// accepts, or else the first two.
func JoinClosestRefusedRows(list []RefusedRows, canJoin func(a, b *RefusedRows) bool) []RefusedRows {
	closest, closestMs := 1, int64(math.MaxInt64)
	for index := 1; index < len(list); index++ {
		earlier, later := &list[index-1], &list[index]
		if distanceMs := earlier.GetDistanceMs(later); distanceMs < closestMs && canJoin(earlier, later) {
			closest, closestMs = index, distanceMs
		}
	}
	list[closest-1].Join(&list[closest])
	return slices.Delete(list, closest, closest+1)
}

// Append implements Control.
func (r *RefusedRows) Append(dst []byte) []byte {
	return r.AppendFields(append(dst, Version, kindRefusedRows))
}

// AppendFields appends the encoding that ReadRefusedRows reads. The enclosing format supplies the version.
func (r *RefusedRows) AppendFields(dst []byte) []byte {
	for _, end := range r.LaneEnds {
		dst = end.Append(dst)
	}
	dst = binary.AppendVarint(binary.AppendVarint(r.Start.Append(dst), r.FromMs), r.ToMs-r.FromMs)
	dst = binary.AppendUvarint(append(dst, r.SchemaHash[:]...), uint64(len(r.Channels)))
	for _, channels := range r.Channels {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, channels.Start), channels.End)
	}
	return dst
}

// ReadRefusedRows reads what RefusedRows.AppendFields wrote.
func ReadRefusedRows(reader *wire.Reader) (r RefusedRows) {
	for lane := range r.LaneEnds {
		r.LaneEnds[lane] = ReadRowPosition(reader)
	}
	r.Start, r.FromMs = ReadRowPosition(reader), reader.ReadVarint()
	r.ToMs, r.SchemaHash = r.FromMs+reader.ReadVarint(), schema.ReadHash(reader)
	for range reader.ReadUvarintMax(MaxRefusedChannelRangeCount) {
		r.Channels.Add(rangeset.Range{Start: reader.ReadUvarint(), End: reader.ReadUvarintMax(schema.MaxChannelCount)})
	}
	return r
}
