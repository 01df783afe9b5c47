package link

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// DownloadKind selects one of the byte streams from a replica to a gateway. A replica serves them in
// this order, apart from its acknowledgements. Each stream is a sequence of length-prefixed records.
type DownloadKind uint8

const (
	// Rejections is the feed of the open flows that the twin has rejected. A record is a Batch.
	Rejections DownloadKind = iota
	// Directives is the feed of the newest directive of each open control flow. A record is a Batch.
	Directives
	// Object is one immutable, named byte string, such as a codec model, in a single record.
	Object
	// DownloadKindCount is the number of kinds.
	DownloadKindCount
	// FeedCount is the number of kinds that are feeds. They come first.
	FeedCount = int(Object)
)

const (
	// MaxObjectSize limits a record of any download.
	MaxObjectSize = 16 << 20
	// MaxBatchSize is the uncompressed size from which a Batch takes no further item. It holds the
	// directives of hundreds of devices, which compress against each other, and takes about 1 ms to compress.
	MaxBatchSize = 1 << 20
	// MaxPartDataSize makes a Part with the longest header fit BasePacketSize.
	MaxPartDataSize = BasePacketSize - 2 - 2*binary.MaxVarintLen64
	// MaxObjectNameLength limits Request.ObjectName.
	MaxObjectNameLength = 64
	// partMarker starts a Part. An Ack starts with the bare Version.
	partMarker = 0x40 | Version
	// copiesFlag holds Request.NeedsCopies in the byte of its Kind.
	copiesFlag = 0x80
)

// Request starts a download, or confirms and repairs it. It travels in a packet, outside any block,
// so a download never waits for a commit.
type Request struct {
	Kind DownloadKind
	// ID rises with each download of a Sender. A higher one replaces the download of its kind.
	ID uint64
	// A feed starts after the item with serial AfterSerial. ObjectName is set for an Object.
	AfterSerial uint64
	ObjectName  string
	// Rate limits all downloads of the connection together, in bytes per second from the IP header inward.
	Rate uint64
	// NeedsCopies asks for each part twice, because a repair would come too late.
	NeedsCopies bool
	// The Sender holds the stream up to ConfirmedOffset, and asks for the bytes of Missing once more.
	// A range that ends at MaxNumber includes the bytes that the stream does not have yet.
	// A ConfirmedOffset of MaxNumber ends the download.
	ConfirmedOffset uint64
	Missing         rangeset.Set
}

// Append appends the request, with its marker, to a packet.
func (r *Request) Append(dst []byte) []byte {
	kind := byte(r.Kind)
	if r.NeedsCopies {
		kind |= copiesFlag
	}
	dst = binary.AppendUvarint(append(dst, requestMarker, kind), r.ID)
	dst = wire.AppendString(binary.AppendUvarint(dst, r.AfterSerial), r.ObjectName)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.Rate), r.ConfirmedOffset)
	return AppendRangeSet(dst, r.Missing)
}

func readRequest(reader *wire.Reader) Request {
	first := reader.ReadUint8()
	kind := DownloadKind(first &^ copiesFlag)
	if kind >= DownloadKindCount {
		reader.Fail(fmt.Errorf("download kind %d is unknown", kind))
	}
	return Request{
		Kind:            kind,
		NeedsCopies:     first&copiesFlag != 0,
		ID:              reader.ReadUvarint(),
		AfterSerial:     reader.ReadUvarint(),
		ObjectName:      reader.ReadString(),
		Rate:            reader.ReadUvarintMax(MaxNumber),
		ConfirmedOffset: reader.ReadUvarintMax(MaxNumber),
		Missing:         ReadRangeSet(reader),
	}
}

func readDownloadKind(reader *wire.Reader) DownloadKind {
	return DownloadKind(reader.ReadUvarintMax(uint64(DownloadKindCount - 1)))
}

// Part is a datagram with consecutive bytes of a download.
type Part struct {
	Kind       DownloadKind
	ID, Offset uint64
	Data       []byte
}

// Append appends the datagram to dst.
func (p *Part) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, partMarker, byte(p.Kind)), p.ID)
	return append(binary.AppendUvarint(dst, p.Offset), p.Data...)
}

// IsPart reports whether a datagram from a replica is a Part, and not an Ack.
func IsPart(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == partMarker }

// ParsePart parses a datagram for which IsPart holds. Part.Data aliases it.
func ParsePart(datagram []byte) (Part, error) {
	reader := wire.NewReader(datagram[1:])
	part := Part{
		Kind: readDownloadKind(reader), ID: reader.ReadUvarint(),
		Offset: reader.ReadUvarintMax(MaxNumber), Data: reader.ReadRest(),
	}
	if err := reader.Finish(); err != nil {
		return Part{}, fmt.Errorf("parse download part: %w", err)
	}
	return part, nil
}

// FeedItem is the present state of one flow in a feed. Serials rise within a feed of a session.
type FeedItem struct {
	Serial uint64
	Flow   FlowID
	// Payload is the directive, or empty for a rejection.
	Payload []byte
}

// Batch holds the items of a feed with serials above AfterSerial and up to LastSerial, except those
// that a later item has replaced or whose flow is closed.
type Batch struct {
	SessionID               int64
	AfterSerial, LastSerial uint64
	Items                   []FeedItem
}

// maxDecodedBatchSize allows for one item of the largest size after MaxBatchSize is almost reached.
const maxDecodedBatchSize = MaxBatchSize + 2*protocol.MaxPayloadSize

// The options are constant and valid, so neither constructor fails. DTLS makes a checksum redundant.
var (
	batchEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(MaxBatchSize))
	batchDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedBatchSize),
		zstd.WithDecoderConcurrency(1))
)

// Encode returns the compressed batch.
func (b *Batch) Encode() []byte {
	data := binary.AppendUvarint(nil, uint64(b.SessionID))
	data = binary.AppendUvarint(binary.AppendUvarint(data, b.AfterSerial), b.LastSerial)
	previousSerial := b.AfterSerial
	for _, item := range b.Items {
		data = binary.AppendUvarint(data, item.Serial-previousSerial)
		data = wire.AppendBytes(item.Flow.Append(data), item.Payload)
		previousSerial = item.Serial
	}
	return batchEncoder.EncodeAll(data, nil)
}

// DecodeBatch reads what Batch.Encode returned.
func DecodeBatch(record []byte) (Batch, error) {
	data, err := batchDecoder.DecodeAll(record, nil)
	if err != nil {
		return Batch{}, fmt.Errorf("decompress batch: %w", err)
	}
	reader := wire.NewReader(data)
	batch := Batch{
		SessionID:   int64(reader.ReadUvarintMax(MaxNumber)),
		AfterSerial: reader.ReadUvarintMax(MaxNumber), LastSerial: reader.ReadUvarintMax(MaxNumber),
	}
	for serial := batch.AfterSerial; reader.Len() > 0 && reader.Err() == nil; {
		serial += reader.ReadUvarintMax(MaxNumber)
		batch.Items = append(batch.Items, FeedItem{
			Serial: serial, Flow: ReadFlowID(reader), Payload: reader.ReadBytes(),
		})
	}
	if err := reader.Finish(); err != nil {
		return Batch{}, fmt.Errorf("parse batch: %w", err)
	}
	return batch, nil
}
