// Package wire holds the primitives of every binary format: varints, little-endian words and
// length-prefixed bytes. Writers use encoding/binary's Append functions and those below.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrTruncated means that the input ended inside a field.
var ErrTruncated = errors.New("input is truncated")

// AppendBytes appends data with a varint length prefix.
func AppendBytes(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// AppendString appends text with a varint length prefix.
func AppendString(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// AppendUint64 appends eight little-endian bytes.
func AppendUint64(dst []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(dst, value)
}

// AppendFloat64 appends the IEEE 754 bits of value.
func AppendFloat64(dst []byte, value float64) []byte {
	return AppendUint64(dst, math.Float64bits(value))
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Reader parses untrusted bytes. The first error is sticky and every later read returns a zero
// value, so a parser checks Err or Finish once, before it uses what it read.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader whose byte slices alias data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Len returns the number of unread bytes; it is 0 after an error.
func (r *Reader) Len() int { return len(r.data) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Fail records err unless an earlier error exists.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.data, r.err = nil, err
	}
}

// Finish returns the first error, or an error if bytes are left.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail(fmt.Errorf("input has %d trailing bytes", len(r.data)))
	}
	return r.err
}

// ReadRaw reads length bytes. It returns nil if fewer are left.
func (r *Reader) ReadRaw(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.Fail(ErrTruncated)
		return nil
	}
	result := r.data[:length:length]
	r.data = r.data[length:]
	return result
}

// ReadRest reads all unread bytes.
func (r *Reader) ReadRest() []byte { return r.ReadRaw(len(r.data)) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if data := r.ReadRaw(1); data != nil {
		return data[0]
	}
	return 0
}

// ReadBool reads one byte that is 0 or 1.
func (r *Reader) ReadBool() bool { return r.ReadUvarintMax(1) == 1 }

// ReadUint32 reads four little-endian bytes.
func (r *Reader) ReadUint32() uint32 {
	if data := r.ReadRaw(4); data != nil {
		return binary.LittleEndian.Uint32(data)
	}
	return 0
}

// ReadUint64 reads eight little-endian bytes.
func (r *Reader) ReadUint64() uint64 {
	if data := r.ReadRaw(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

// ReadFloat64 reads the IEEE 754 bits of a number.
func (r *Reader) ReadFloat64() float64 { return math.Float64frombits(r.ReadUint64()) }

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail(ErrTruncated)
		return 0
	}
	r.data = r.data[length:]
	return value
}

// ReadVarint reads a zigzag varint.
func (r *Reader) ReadVarint() int64 {
	value := r.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadUvarintMax reads an unsigned varint and fails if it exceeds limit.
func (r *Reader) ReadUvarintMax(limit uint64) uint64 {
	value := r.ReadUvarint()
	if value > limit {
		r.Fail(fmt.Errorf("value %d exceeds the limit %d", value, limit))
		return 0
	}
	return value
}

// ReadUvarint32 reads an unsigned varint that fits 32 bits.
func (r *Reader) ReadUvarint32() uint32 { return uint32(r.ReadUvarintMax(math.MaxUint32)) }

// ReadCount reads the number of elements that follow. Each takes at least one byte, so the
// count cannot make the caller allocate more than a multiple of the input's size.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.data)) {
		r.Fail(ErrTruncated)
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte { return r.ReadRaw(r.ReadCount()) }

// ReadString reads what AppendString wrote.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadVersion reads a version byte and fails, naming format, unless it is from oldest to newest.
func (r *Reader) ReadVersion(format string, oldest, newest uint8) uint8 {
	version := r.ReadUint8()
	if version < oldest || version > newest {
		r.Fail(fmt.Errorf("%s version %d is not supported: this build reads versions %d to %d", format, version, oldest,
			newest))
	}
	return version
}

// ExpectVersion reads a version byte and fails, naming format, if it is not version.
func (r *Reader) ExpectVersion(format string, version uint8) {
	if actual := r.ReadUint8(); actual != version {
		r.Fail(fmt.Errorf("%s version %d is not supported: this build reads version %d", format, actual, version))
	}
}
