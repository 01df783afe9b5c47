package send

import (
	"errors"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
)

// maxMissingRanges keeps a request within link.BasePacketSize: a range takes at most 8 bytes, the rest 160.
const maxMissingRanges = 44

// download is the gateway's end of one byte stream from a replica: it joins parts into records, and
// decides which bytes to request.
type download struct {
	kind link.DownloadKind
	// source is nil until the download is started, and after its connection has ended.
	source *path
	// id, afterSerial and objectName are those of every link.Request of the download.
	id, afterSerial uint64
	objectName      string

	// buffer holds the stream from bufferStart, the start of the next record. Only the offsets in
	// received are valid.
	buffer      []byte
	bufferStart uint64
	received    rangeset.Set
	// lastPartOffset is that of the last new part. A replica sends the lowest requested bytes first, so
	// missing bytes above it may still be on their way.
	lastPartOffset uint64

	// lastRequest has another ID before the first request. repairTime is when missing bytes were last requested.
	lastRequest link.Request
	repairTime  time.Duration
	// progressTime is when a part last arrived, or no part was expected.
	progressTime time.Duration
}

// start requests the stream from source under a new id. The stream of a feed differs between
// replicas, so it starts again after afterSerial. That of an object continues.
func (d *download) start(now time.Duration, source *path, id, afterSerial uint64) {
	if d.kind != link.Object {
		*d = download{kind: d.kind, afterSerial: afterSerial}
	}
	d.source, d.id = source, id
	d.progressTime = now
}

func (d *download) addPart(now time.Duration, part link.Part) error {
	end := part.Offset + uint64(len(part.Data))
	if end <= d.received.GetFirstMissing() {
		return nil
	}
	// A replica sends at most a batch beyond an unconfirmed record.
	if end > d.bufferStart+2*link.MaxObjectSize {
		return fmt.Errorf("download part ends at offset %d, too far after offset %d", end, d.bufferStart)
	}
	if growth := int(end-d.bufferStart) - len(d.buffer); growth > 0 {
		d.buffer = append(d.buffer, make([]byte, growth)...)
	}
	start := max(part.Offset, d.bufferStart)
	copy(d.buffer[start-d.bufferStart:], part.Data[start-part.Offset:])
	d.received.Add(rangeset.Range{Start: part.Offset, End: end})
	d.lastPartOffset, d.progressTime = part.Offset, now
	return nil
}

// takeRecord returns the next record, or false if it is incomplete.
func (d *download) takeRecord() ([]byte, bool, error) {
	available := d.buffer[:d.received.GetFirstMissing()-d.bufferStart]
	reader := wire.NewReader(available)
	size := reader.ReadUvarintMax(link.MaxObjectSize)
	if errors.Is(reader.Err(), wire.ErrTruncated) || reader.Err() == nil && uint64(reader.Len()) < size {
		return nil, false, nil
	}
	record := reader.ReadRaw(int(size))
	if err := reader.Err(); err != nil {
		return nil, false, fmt.Errorf("parse download record: %w", err)
	}
	takenSize := len(available) - reader.Len()
	d.buffer, d.bufferStart = d.buffer[takenSize:], d.bufferStart+uint64(takenSize)
	return record, true, nil
}

// takeRequest returns the request that is due, or nil. isBehind means that shore has bytes that the
// gateway lacks. Repairs are a round trip apart, so none repeats bytes that are in flight.
func (d *download) takeRequest(now time.Duration, rate float64, isBehind, needsCopies bool) *link.Request {
	if !isBehind {
		d.progressTime = now
	}
	partInterval := time.Duration(link.BaseMTU / rate * float64(time.Second))
	partTimeout := partInterval + 2*link.AckInterval
	isFirst := d.lastRequest.ID != d.id
	// A rate that is too low matters only while there are bytes to send.
	isRateWrong := float64(d.lastRequest.Rate) > 1.5*rate || isBehind && 1.5*float64(d.lastRequest.Rate) < rate
	isChanged := isRateWrong || needsCopies != d.lastRequest.NeedsCopies
	isRepairDue := isFirst || now-d.repairTime >= d.source.roundTrip+partTimeout
	if !isChanged && !isRepairDue {
		return nil
	}
	request := link.Request{
		Kind: d.kind, ID: d.id, AfterSerial: d.afterSerial, ObjectName: d.objectName,
		Rate: uint64(rate), NeedsCopies: needsCopies, ConfirmedOffset: d.received.GetFirstMissing(),
	}
	if isRepairDue {
		request.Missing = d.listMissing(isFirst || now-d.progressTime >= partTimeout)
	}
	if len(request.Missing) == 0 && request.ConfirmedOffset == d.lastRequest.ConfirmedOffset && !isChanged {
		return nil
	}
	d.lastRequest = request
	if isRepairDue {
		d.repairTime = now
	}
	return &d.lastRequest
}

// listMissing returns the first ranges that were lost, and with includesTail those that may be.
func (d *download) listMissing(includesTail bool) (missing rangeset.Set) {
	var end uint64
	for _, held := range d.received {
		if len(missing) < maxMissingRanges && (includesTail || held.Start <= d.lastPartOffset) {
			missing.Add(rangeset.Range{Start: end, End: held.Start})
		}
		end = held.End
	}
	if includesTail {
		missing.Add(rangeset.Range{Start: end, End: link.MaxNumber})
	}
	return missing
}
