// Package lan defines the messages between a device and a gateway, and their framing on a TLS
// connection. docs/format/lan.md has the byte layouts.
package lan

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// Version is the version of the protocol. Hello carries it, and a gateway refuses any other.
const Version = 6

const (
	lengthSize = 4
	// maxBodySize leaves space for a Frame's fields around the largest payload.
	maxBodySize = protocol.MaxPayloadSize + 64
	// initialBufferSize is small because a gateway holds one buffer per connection.
	initialBufferSize = 1024
)

const (
	kindHello = iota + 1
	kindFrame
	kindClose
	kindStatus
	kindHeartbeat
	kindReject
	kindDirective
	kindRefuse
	kindReport
	kindLinkQuery
	kindLinkAnswer
	kindModelRequest
	kindModelPart
	kindPing
	kindRevisionStatus
	kindRevision
)

// Message is *Hello, *Frame, *Report, *Close, *Status, *LinkQuery, *Ping, *ModelRequest or *RevisionStatus
// from a device, and *Heartbeat, *Reject, *Directive, *LinkAnswer, *ModelPart, *Revision or *Refuse from a gateway.
type Message interface {
	appendBody(dst []byte) []byte
}

// Append appends the framed encoding of message to dst.
func Append(dst []byte, message Message) []byte {
	start := len(dst)
	dst = message.appendBody(append(dst, make([]byte, lengthSize)...))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-lengthSize))
	return dst
}

// Decoder parses framed messages without allocating for the frequent kinds. A returned message
// aliases the input and is valid until the next call. The zero value is ready to use.
type Decoder struct {
	frame     Frame
	heartbeat Heartbeat
	report    Report
}

// Decode parses the first message of data and returns the bytes that follow it.
func (d *Decoder) Decode(data []byte) (Message, []byte, error) {
	length, body, err := splitMessage(data, true)
	if err != nil {
		return nil, nil, err
	}
	message, err := d.parseBody(body)
	return message, data[length:], err
}

func (d *Decoder) parseBody(body []byte) (Message, error) {
	reader := wire.NewReader(body)
	var message Message
	// The calls are not made through an interface, so that reader stays on the stack.
	switch kind := reader.ReadUint8(); kind {
	case kindFrame:
		d.frame.readBody(reader)
		message = &d.frame
	case kindReport:
		d.report.readBody(reader)
		message = &d.report
	case kindHeartbeat:
		d.heartbeat.readBody(reader)
		message = &d.heartbeat
	default:
		return parseRareBody(kind, reader.ReadRest())
	}
	return finishBody(message, reader)
}

func parseRareBody(kind uint8, body []byte) (Message, error) {
	var message interface {
		Message
		readBody(reader *wire.Reader)
	}
	switch kind {
	case kindHello:
		message = &Hello{}
	case kindClose:
		message = &Close{}
	case kindStatus:
		message = &Status{}
	case kindReject:
		message = &Reject{}
	case kindDirective:
		message = &Directive{}
	case kindRefuse:
		message = &Refuse{}
	case kindModelRequest:
		message = &ModelRequest{}
	case kindRevisionStatus:
		message = &RevisionStatus{}
	case kindRevision:
		message = &Revision{}
	case kindPing:
		message = &Ping{}
	case kindModelPart:
		message = &ModelPart{}
	case kindLinkQuery:
		message = &LinkQuery{}
	case kindLinkAnswer:
		message = &LinkAnswer{}
	default:
		return nil, fmt.Errorf("parse LAN message: kind %d is unknown", kind)
	}
	reader := wire.NewReader(body)
	message.readBody(reader)
	return finishBody(message, reader)
}

func finishBody(message Message, reader *wire.Reader) (Message, error) {
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse LAN message %T: %w", message, err)
	}
	return message, nil
}

// splitMessage is a bufio.SplitFunc whose tokens are message bodies.
func splitMessage(data []byte, atEOF bool) (int, []byte, error) {
	if len(data) >= lengthSize {
		size := binary.LittleEndian.Uint32(data)
		if size > maxBodySize {
			return 0, nil, fmt.Errorf("LAN message of %d bytes exceeds the limit of %d", size, maxBodySize)
		}
		if end := lengthSize + int(size); end <= len(data) {
			return end, data[lengthSize:end], nil
		}
	}
	if atEOF && len(data) > 0 {
		return 0, nil, fmt.Errorf("read LAN message: %w", io.ErrUnexpectedEOF)
	}
	return 0, nil, nil
}

// Reader reads framed messages from a connection.
type Reader struct {
	scanner        *bufio.Scanner
	decoder        Decoder
	isNextBuffered bool
}

// NewReader returns a Reader that buffers source.
func NewReader(source io.Reader) *Reader {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, initialBufferSize), lengthSize+maxBodySize)
	r := &Reader{scanner: scanner}
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		length, body, err := splitMessage(data, atEOF)
		nextLength, _, _ := splitMessage(data[length:], false)
		r.isNextBuffered = length > 0 && nextLength > 0
		return length, body, err
	})
	return r
}

// IsNextBuffered reports whether the next Read returns without reading from the source.
func (r *Reader) IsNextBuffered() bool { return r.isNextBuffered }

// Read returns the next message, which is valid until the next call, or io.EOF at the end of
// the stream. After an error, a timeout included, the Reader is unusable.
func (r *Reader) Read() (Message, error) {
	if !r.scanner.Scan() {
		return nil, cmp.Or(r.scanner.Err(), io.EOF)
	}
	return r.decoder.parseBody(r.scanner.Bytes())
}
