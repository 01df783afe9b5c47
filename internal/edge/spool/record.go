package spool

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Version 2 has no end mark, and its progress records end before the epoch. Those of version 3 end before the
// start that wrote them, and those of version 4 before cleanFromCount.
const formatVersion, versionWithoutPositions, versionWithoutEpoch = 5, 3, 2

// A record is the marker, a CRC-32C of all that follows it, the body's length, and the body.
const (
	recordMarker   = "\xd5\x7a"
	checksumOffset = 2
	lengthOffset   = 6
	prefixSize     = 10
	// maxHeaderSize holds the largest schema. It applies to a file's first record only, which
	// bounds the work of searching damaged data for the next record.
	maxHeaderSize = 2 << 20
	maxBodySize   = 64 << 10
)

// The first byte of a record's body.
const (
	kindHeader = iota
	kindProgress
	kindRow
	kindDigests
	kindEndMark
	kindSyncedEnd
	kindShifts
	kindNewestTimes
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// beginRecord appends a prefix that finishRecord completes.
func beginRecord(dst []byte, kind byte) []byte {
	return append(append(append(dst, recordMarker...), make([]byte, prefixSize-checksumOffset)...), kind)
}

// finishRecord completes the record that starts at dst[start].
func finishRecord(dst []byte, start int) []byte {
	record := dst[start:]
	binary.LittleEndian.PutUint32(record[lengthOffset:], uint32(len(record)-prefixSize))
	binary.LittleEndian.PutUint32(record[checksumOffset:], crc32.Checksum(record[lengthOffset:], checksumTable))
	return dst
}

// Identity tells a restart of a device from a second device with the same name.
type Identity struct {
	InstallationID, BootCount uint64
}

// header is the first record of a file.
type header struct {
	Identity
	scope uint32
	// createdAt is the spool's uptime when the file was created.
	createdAt time.Duration
	// previousTimeMs is the time of the row before the file's first, or 0.
	previousTimeMs int64
	encodedSchema  []byte
}

func (h *header) append(dst []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(append(beginRecord(dst, kindHeader), formatVersion), h.scope)
	dst = wire.AppendUint64(dst, h.InstallationID)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, h.BootCount), uint64(h.createdAt))
	return finishRecord(append(binary.AppendVarint(dst, h.previousTimeMs), h.encodedSchema...), start)
}

func parseHeader(body []byte) (header, error) {
	reader := wire.NewReader(body)
	reader.ReadVersion("spool", versionWithoutEpoch, formatVersion)
	parsed := header{
		scope:          reader.ReadUint32(),
		Identity:       Identity{InstallationID: reader.ReadUint64(), BootCount: reader.ReadUvarint()},
		createdAt:      readUptime(reader),
		previousTimeMs: reader.ReadVarint(),
		encodedSchema:  reader.ReadRest(),
	}
	return parsed, reader.Err()
}

func readUptime(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadUvarintMax(math.MaxInt64 / 2))
}

// progress is the spool's state apart from its rows. The newest such record in the log is in
// force. It describes only rows that precede it, so losing a tail of the log never hides a row.
type progress struct {
	// endIndex is the index of the next row.
	endIndex uint64
	// uptime is the sum of the device's running times. Retention uses it and no wall clock.
	uptime time.Duration
	// pending holds, per lane, a superset of the rows that are not saved at nominal bounds.
	pending [schema.PriorityCount]rangeset.Set
	// shifts ascend by endIndex. The first can be a placeholder for those in shift files.
	shifts []timeShift
	// lost holds the ranges that shore has not been told of yet.
	lost []protocol.LostRange
	// epoch is the one that pending and lost refer to.
	epoch        protocol.Epoch
	lostRowCount uint64
	// originMs is the earliest accepted time in the first file that ever had a row, or 0.
	originMs int64
	// refilledRows holds the rows that StartEpoch made pending. It explains a missing row.
	refilledRows rangeset.Range
	// liveLimitMs is an upper bound of the timestamps in live frames, and earlierEpochsLiveMs of those before epoch.
	liveLimitMs, earlierEpochsLiveMs int64
	// disputedRows ends at maxRowIndex while a dispute lasts; see SetTimesDisputed.
	disputedRows rangeset.Set
	// restartTimesMs is the result of ListRestartTimes.
	restartTimesMs []int64
	// boot is the start that wrote the record, and fileScope the scope of its file. They stand in for a damaged header.
	boot      protocol.Boot
	fileScope uint32
	// earlierBoots is protocol.Register.EarlierBoots.
	earlierBoots []protocol.Boot
	// sentOnly holds rows that a power loss or a rollback took after shore had received them. They are
	// reported as lost in each epoch.
	sentOnly []protocol.LostRange
	// unsynced holds the first row that each power loss since the last accepted start can have taken.
	unsynced []protocol.LostRange
	// hostBootID is Options.HostBootID of the start that wrote the record.
	hostBootID uint32
	// cleanFromCount is protocol.Register.CleanFromCount of that start.
	cleanFromCount uint64
	// isUnregistered means that it has sent no registration, so shore cannot take it for the newest start.
	isUnregistered bool
	// refused describes the kept rows with refused timestamps, and ascends by position.
	refused []protocol.RefusedRows
}

func (p *progress) appendProgress(dst []byte) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(binary.AppendUvarint(beginRecord(dst, kindProgress), p.endIndex), uint64(p.uptime))
	for _, ranges := range p.pending {
		dst = appendRanges(dst, ranges)
	}
	dst, estimateMask := appendShifts(dst, p.shifts)
	dst = binary.AppendUvarint(dst, uint64(len(p.lost)))
	for _, lost := range p.lost {
		dst = binary.AppendVarint(binary.AppendVarint(dst, lost.FromMs), lost.ToMs)
	}
	dst = binary.AppendUvarint(wire.AppendUint64(dst, uint64(p.epoch)), p.lostRowCount)
	dst = binary.AppendUvarint(binary.AppendVarint(dst, p.originMs), estimateMask)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, p.refilledRows.Start), p.refilledRows.End)
	dst = binary.AppendVarint(binary.AppendVarint(dst, p.liveLimitMs), p.earlierEpochsLiveMs)
	dst = binary.AppendUvarint(appendRanges(dst, p.disputedRows), uint64(len(p.restartTimesMs)))
	for _, timeMs := range p.restartTimesMs {
		dst = binary.AppendVarint(dst, timeMs)
	}
	dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, p.boot.Count), p.boot.Nonce)
	dst = protocol.AppendBoots(binary.LittleEndian.AppendUint32(dst, p.fileScope), p.earlierBoots)
	for _, lost := range p.lost {
		dst = lost.End.Append(lost.Start.Append(dst))
	}
	dst = appendLostRanges(appendLostRanges(dst, p.sentOnly), p.unsynced)
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, p.hostBootID), p.cleanFromCount)
	dst = binary.AppendUvarint(wire.AppendBool(dst, p.isUnregistered), uint64(len(p.refused)))
	for index := range p.refused {
		dst = p.refused[index].AppendFields(dst)
	}
	return finishRecord(dst, start)
}

// appendShifts appends at most maxListLength shifts. estimateMask has one bit for the isEstimate of each.
func appendShifts(dst []byte, shifts []timeShift) (_ []byte, estimateMask uint64) {
	dst = binary.AppendUvarint(dst, uint64(len(shifts)))
	for index, shift := range shifts {
		if shift.isEstimate {
			estimateMask |= 1 << index
		}
		dst = binary.AppendVarint(binary.AppendVarint(dst, shift.fromMs), shift.toMs)
		dst = binary.AppendUvarint(binary.AppendVarint(dst, shift.shiftMs), shift.endIndex)
	}
	return dst, estimateMask
}

func readShifts(reader *wire.Reader) (shifts []timeShift) {
	for range reader.ReadUvarintMax(maxListLength) {
		shifts = append(shifts, timeShift{
			fromMs: reader.ReadVarint(), toMs: reader.ReadVarint(), shiftMs: reader.ReadVarint(),
			endIndex: reader.ReadUvarint(),
		})
	}
	return shifts
}

func applyEstimateMask(shifts []timeShift, estimateMask uint64) {
	for index := range shifts {
		shifts[index].isEstimate = estimateMask>>index&1 != 0
	}
}

func appendLostRanges(dst []byte, ranges []protocol.LostRange) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ranges)))
	for _, lost := range ranges {
		dst = lost.End.Append(lost.Start.Append(binary.AppendVarint(binary.AppendVarint(dst, lost.FromMs), lost.ToMs)))
	}
	return dst
}

func readLostRanges(reader *wire.Reader) (ranges []protocol.LostRange) {
	for range reader.ReadUvarintMax(maxRestartCount) {
		ranges = append(ranges, protocol.LostRange{
			FromMs: reader.ReadVarint(), ToMs: reader.ReadVarint(),
			Start: protocol.ReadRowPosition(reader), End: protocol.ReadRowPosition(reader),
		})
	}
	return ranges
}

func appendRanges(dst []byte, ranges rangeset.Set) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ranges)))
	for _, r := range ranges {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.Start), r.End)
	}
	return dst
}

func readRanges(reader *wire.Reader, maxCount, maxEnd uint64) (ranges rangeset.Set) {
	for range reader.ReadUvarintMax(maxCount) {
		ranges.Add(rangeset.Range{Start: reader.ReadUvarint(), End: reader.ReadUvarintMax(maxEnd)})
	}
	return ranges
}

func parseProgress(body []byte) (progress, error) {
	reader := wire.NewReader(body)
	parsed := progress{endIndex: reader.ReadUvarintMax(maxRowIndex), uptime: readUptime(reader)}
	for lane := range parsed.pending {
		parsed.pending[lane] = readRanges(reader, maxPendingRangeCount, parsed.endIndex)
	}
	parsed.shifts = readShifts(reader)
	for range reader.ReadUvarintMax(maxListLength) {
		parsed.lost = append(parsed.lost, protocol.LostRange{FromMs: reader.ReadVarint(), ToMs: reader.ReadVarint()})
	}
	if reader.Len() > 0 {
		parsed.epoch = protocol.Epoch(reader.ReadUint64())
		parsed.lostRowCount, parsed.originMs = reader.ReadUvarint(), reader.ReadVarint()
		applyEstimateMask(parsed.shifts, reader.ReadUvarint())
		parsed.refilledRows = rangeset.Range{Start: reader.ReadUvarint(), End: reader.ReadUvarint()}
		parsed.liveLimitMs, parsed.earlierEpochsLiveMs = reader.ReadVarint(), reader.ReadVarint()
		parsed.disputedRows = readRanges(reader, maxListLength, maxRowIndex)
		for range reader.ReadUvarintMax(maxRestartCount) {
			parsed.restartTimesMs = append(parsed.restartTimesMs, reader.ReadVarint())
		}
	}
	if reader.Len() > 0 {
		parsed.boot = protocol.Boot{Count: reader.ReadUvarint(), Nonce: reader.ReadUint32()}
		parsed.fileScope, parsed.earlierBoots = reader.ReadUint32(), protocol.ReadBoots(reader)
		for index := range parsed.lost {
			parsed.lost[index].Start, parsed.lost[index].End = protocol.ReadRowPosition(reader),
				protocol.ReadRowPosition(reader)
		}
		parsed.sentOnly, parsed.unsynced = readLostRanges(reader), readLostRanges(reader)
		parsed.hostBootID = reader.ReadUint32()
	}
	if reader.Len() > 0 {
		parsed.cleanFromCount, parsed.isUnregistered = reader.ReadUvarint(), reader.ReadBool()
		for range reader.ReadUvarintMax(maxRefusedRangeCount) {
			parsed.refused = append(parsed.refused, protocol.ReadRefusedRows(reader))
		}
	}
	return parsed, reader.Finish()
}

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
	// IsCorrection is the protocol.RowTag.IsCorrection of the refused samples.
	IsCorrection bool
}

// The bits of a row's flags byte.
const (
	flagProvisional = 1 << iota
	flagRefused
	flagCorrection
	// flagWideQualities gives each quality 4 bits instead of 2.
	flagWideQualities
)

func (r *Row) append(dst []byte, index uint64) []byte {
	start := len(dst)
	dst = binary.AppendVarint(binary.AppendUvarint(beginRecord(dst, kindRow), index), r.TimeMs)
	flags := len(dst)
	dst = wire.AppendBool(dst, r.Provisional)
	if r.IsCorrection {
		dst[flags] |= flagCorrection
	}
	if len(r.Refused) > 0 {
		mask := make([]byte, r.Refused[len(r.Refused)-1]/8+1)
		for _, channel := range r.Refused {
			mask[channel/8] |= 1 << (channel % 8)
		}
		dst[flags] |= flagRefused
		dst = wire.AppendBytes(dst, mask)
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
	index                     uint64
	timeMs                    int64
	provisional, isCorrection bool
	hasWideQualities          bool
	// refused has one bit per channel, up to the last that is set.
	refused, samples []byte
}

func (r *storedRow) isRefused(channel int) bool {
	return channel/8 < len(r.refused) && r.refused[channel/8]>>(channel%8)&1 != 0
}

// listRefused returns the Row.Refused of a row with channelCount channels.
func (r *storedRow) listRefused(channelCount int) (channels []int) {
	for channel := range min(8*len(r.refused), channelCount) {
		if r.isRefused(channel) {
			channels = append(channels, channel)
		}
	}
	return channels
}

func parseRow(body []byte) (storedRow, error) {
	reader := wire.NewReader(body)
	parsed := storedRow{index: reader.ReadUvarintMax(maxRowIndex), timeMs: reader.ReadVarint()}
	flags := reader.ReadUvarintMax(flagProvisional | flagRefused | flagCorrection | flagWideQualities)
	parsed.hasWideQualities = flags&flagWideQualities != 0
	parsed.provisional, parsed.isCorrection = flags&flagProvisional != 0, flags&flagCorrection != 0
	if flags&flagRefused != 0 {
		parsed.refused = reader.ReadBytes()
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
