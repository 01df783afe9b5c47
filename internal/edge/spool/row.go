package spool

import (
	"encoding/binary"
	"iter"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Row is one write: a sample or schema.Absent for each channel, in schema order.
type Row struct {
	TimeMs int64
	// Provisional means that TimeMs comes from a clock that has not been compared with cluster
	// time yet; see ShiftProvisionalTimes.
	Provisional bool
	Qualities   []schema.Quality
	Values      []schema.Value
	// Refused lists, ascending, the channels whose sample may share TimeMs with another of the scope.
	Refused []int
	// AcceptedMs holds each lane's protocol.RowTag.AcceptedMs for those samples.
	AcceptedMs [schema.PriorityCount]int64
	// IsCorrection is the protocol.RowTag.IsCorrection of the refused samples.
	IsCorrection bool
	// IsBelowFloor means that no sample can become live, because an earlier epoch has served later ones.
	IsBelowFloor bool
	// LeadMs exceeds the lead of TimeMs over the cluster time of the write, or is 0 if that is unknown; see SetEra.
	LeadMs int64
}

// hasSample reports whether a refused sample, or another one, is in the row.
func (r *Row) hasSample(isRefused bool) bool {
	count := 0
	for _, quality := range r.Qualities {
		if quality != schema.Absent {
			count++
		}
	}
	if r.IsBelowFloor {
		return isRefused && count > 0
	}
	return isRefused && len(r.Refused) > 0 || !isRefused && count > len(r.Refused)
}

// The bits of a row's flags byte.
const (
	flagProvisional = 1 << iota
	flagRefused
	flagCorrection
	// flagWideQualities gives each quality 4 bits instead of 2.
	flagWideQualities
	flagBelowFloor
	flagLead
	flagAcceptedTimes
	allFlags = 1<<iota - 1
)

func (r *Row) append(dst []byte, index uint64) []byte {
	start := len(dst)
	dst = binary.AppendVarint(binary.AppendUvarint(beginRecord(dst, kindRow), index), r.TimeMs)
	flags := len(dst)
	dst = wire.AppendBool(dst, r.Provisional)
	if r.IsCorrection {
		dst[flags] |= flagCorrection
	}
	if r.IsBelowFloor {
		dst[flags] |= flagBelowFloor
	}
	if len(r.Refused) > 0 {
		mask := make([]byte, r.Refused[len(r.Refused)-1]/8+1)
		for _, channel := range r.Refused {
			mask[channel/8] |= 1 << (channel % 8)
		}
		dst[flags] |= flagRefused
		dst = wire.AppendBytes(dst, mask)
	}
	if r.LeadMs > 0 {
		dst[flags] |= flagLead
		dst = binary.AppendVarint(dst, r.LeadMs)
	}
	if r.AcceptedMs != [schema.PriorityCount]int64{} {
		dst[flags] |= flagAcceptedTimes
		for _, timeMs := range r.AcceptedMs {
			dst = binary.AppendUvarint(dst, uint64(timeMs))
		}
	}
	packedStart := len(dst)
	qualityBits := 2
	if slices.ContainsFunc(r.Qualities, func(quality schema.Quality) bool { return quality > schema.NoData }) {
		dst[flags] |= flagWideQualities
		qualityBits = 4
	}
	dst = append(dst, make([]byte, (len(r.Qualities)*qualityBits+7)/8)...)
	for channel, quality := range r.Qualities {
		dst[packedStart+channel*qualityBits/8] |= byte(quality) << (channel * qualityBits % 8)
		if quality.HasValue() {
			dst = wire.AppendUint64(dst, uint64(r.Values[channel]))
		}
	}
	return finishRecord(dst, start)
}

// storedRow is a row record whose samples are still encoded.
type storedRow struct {
	index                          uint64
	timeMs, leadMs                 int64
	acceptedMs                     [schema.PriorityCount]int64
	provisional, isCorrection      bool
	hasWideQualities, isBelowFloor bool
	// refused has one bit per channel, up to the last that is set.
	refused, samples []byte
}

func (r *storedRow) isRefused(channel int) bool {
	return channel/8 < len(r.refused) && r.refused[channel/8]>>(channel%8)&1 != 0
}

// decode fills row, whose Qualities and Values have one element per channel.
func (r *storedRow) decode(row *Row) error {
	row.TimeMs, row.Provisional, row.IsCorrection, row.IsBelowFloor = r.timeMs, r.provisional, r.isCorrection,
		r.isBelowFloor
	row.LeadMs, row.AcceptedMs, row.Refused = r.leadMs, r.acceptedMs, row.Refused[:0]
	return r.decodeSamples(len(row.Qualities), func(channel int, quality schema.Quality, value schema.Value) {
		if row.Qualities[channel], row.Values[channel] = quality, value; r.isRefused(channel) {
			row.Refused = append(row.Refused, channel)
		}
	})
}

// NewRow returns a row of rowSchema without a sample.
func NewRow(rowSchema *schema.Schema) *Row {
	count := len(rowSchema.Channels)
	return &Row{Qualities: make([]schema.Quality, count), Values: make([]schema.Value, count)}
}

// readRows yields the intact rows of f with their indexes. Each is valid until the next.
func (l *rowLog) readRows(f *file) iter.Seq2[uint64, *Row] {
	return func(yield func(uint64, *Row) bool) {
		if f.schema == nil {
			return
		}
		records, row := l.newScanner(f), NewRow(f.schema)
		for stored, err := records.readRow(); err == nil; stored, err = records.readRow() {
			if stored.decode(row) == nil && !yield(stored.index, row) {
				return
			}
		}
	}
}

func parseRow(body []byte) (storedRow, error) {
	reader := wire.NewReader(body)
	parsed := storedRow{index: reader.ReadUvarintMax(maxRowIndex), timeMs: reader.ReadVarint()}
	flags := reader.ReadUvarintMax(allFlags)
	parsed.hasWideQualities, parsed.isBelowFloor = flags&flagWideQualities != 0, flags&flagBelowFloor != 0
	parsed.provisional, parsed.isCorrection = flags&flagProvisional != 0, flags&flagCorrection != 0
	if flags&flagRefused != 0 {
		parsed.refused = reader.ReadBytes()
	}
	if flags&flagLead != 0 {
		parsed.leadMs = reader.ReadVarint()
	}
	for lane := 0; flags&flagAcceptedTimes != 0 && lane < len(parsed.acceptedMs); lane++ {
		parsed.acceptedMs[lane] = int64(reader.ReadUvarint())
	}
	parsed.samples = reader.ReadRest()
	return parsed, reader.Err()
}

// decodeLane fills qualities and values, which are zeroed and as wide as the lane, with either
// the refused samples or the others, and reports whether the lane has any.
func (r *storedRow) decodeLane(
	s *schema.Schema, lane schema.Priority, isRefused bool, qualities []schema.Quality, values []schema.Value,
) (bool, error) {
	sampled := false
	err := r.decodeSamples(len(s.Channels), func(channel int, quality schema.Quality, value schema.Value) {
		if quality != schema.Absent && s.Channels[channel].Priority == lane && r.isRefused(channel) == isRefused {
			qualities[s.LaneIndexes[channel]] = quality
			values[s.LaneIndexes[channel]] = value
			sampled = true
		}
	})
	return sampled, err
}

// decodeSamples calls visit for each channel, also if it is Absent.
func (r *storedRow) decodeSamples(
	channelCount int, visit func(channel int, quality schema.Quality, value schema.Value),
) error {
	reader := wire.NewReader(r.samples)
	qualityBits := 2
	if r.hasWideQualities {
		qualityBits = 4
	}
	packed := reader.ReadRaw((channelCount*qualityBits + 7) / 8)
	for channel := 0; channel < channelCount && reader.Err() == nil; channel++ {
		quality := schema.Quality(packed[channel*qualityBits/8] >> (channel * qualityBits % 8) & (1<<qualityBits - 1))
		var value uint64
		if quality.HasValue() {
			value = reader.ReadUint64()
		}
		visit(channel, quality, schema.Value(value))
	}
	return reader.Finish()
}
