package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
)

const (
	readChunkSize = 16 << 10
	// blockSize is the unit in which a file system fails to read.
	blockSize = 4 << 10
)

// scanner reads the valid records of one file in order and skips whatever lies between them,
// so damage costs only the records that it touches.
type scanner struct {
	directory Directory
	file      *file
	// buffer[position:] holds the file's bytes from offset on.
	buffer       []byte
	position     int
	offset       int64
	skippedBytes int64
	// damagedRowCount counts the row records that have their whole length and a wrong checksum.
	damagedRowCount uint64
	// isStrict makes an unreadable block an error. Otherwise it is damage, and readErr holds its error.
	isStrict bool
	readErr  error
	// endIndex follows the last result of readRow. If hasDiskRow, diskRow is a later one that was read ahead.
	endIndex   uint64
	diskRow    storedRow
	hasDiskRow bool
}

// peek returns the buffered bytes from offset on: at least size, unless the file ends first.
func (s *scanner) peek(size int) ([]byte, error) {
	buffered := len(s.buffer) - s.position
	unread := s.file.size - s.offset - int64(buffered)
	if buffered >= size || unread <= 0 {
		return s.buffer[s.position:], nil
	}
	length := int(min(int64(max(size-buffered, readChunkSize)), unread))
	s.buffer, s.position = slices.Grow(append(s.buffer[:0], s.buffer[s.position:]...), length), 0
	count, err := s.readAt(s.buffer[buffered:buffered+length], s.offset+int64(buffered))
	s.buffer = s.buffer[:buffered+count]
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return s.buffer, err
}

// readAt repeats a failed read block by block. Unless isStrict, a block that fails again reads as zeros.
func (s *scanner) readAt(buffer []byte, offset int64) (int, error) {
	total, err := s.directory.ReadAt(s.file.name, buffer, offset)
	if !isMediumError(err) {
		return total, err
	}
	for total < len(buffer) {
		start := offset + int64(total)
		block := buffer[total:min(len(buffer), total+int(blockSize-start%blockSize))]
		if count, err := s.directory.ReadAt(s.file.name, block, start); isMediumError(err) && !s.isStrict {
			clear(block[count:])
			s.readErr = err
		} else if err != nil {
			return total + count, err
		}
		total += len(block)
	}
	return total, nil
}

func (s *scanner) advance(size int) {
	s.position += size
	s.offset += int64(size)
}

// peekRecord returns the record at offset, or nil if no valid record starts there.
func (s *scanner) peekRecord() ([]byte, error) {
	data, err := s.peek(prefixSize)
	if err != nil || len(data) < prefixSize || string(data[:checksumOffset]) != recordMarker {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(data[lengthOffset:])
	if length == 0 || length > maxHeaderSize || length > maxBodySize && s.offset > 0 {
		return nil, nil
	}
	size := prefixSize + int(length)
	data, err = s.peek(size)
	if err != nil || len(data) < size {
		return nil, err
	}
	if crc32.Checksum(data[lengthOffset:size], checksumTable) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		if data[prefixSize] == kindRow {
			s.damagedRowCount++
		}
		return nil, nil
	}
	return data[:size], nil
}

// readRecord returns the next valid record's kind and the rest of its body, which is valid
// until the next call. It returns io.EOF at the file's current end.
func (s *scanner) readRecord() (byte, []byte, error) {
	for {
		record, err := s.peekRecord()
		if err != nil {
			return 0, nil, err
		}
		if record != nil {
			s.advance(len(record))
			return record[prefixSize], record[prefixSize+1:], nil
		}
		buffered := s.buffer[s.position:]
		if len(buffered) == 0 {
			return 0, nil, io.EOF
		}
		skipped := 1 + bytes.IndexByte(buffered[1:], recordMarker[0])
		if skipped == 0 {
			skipped = len(buffered)
		}
		s.advance(skipped)
		s.skippedBytes += int64(skipped)
	}
}

// readRow returns the file's next row, from the disk or from memory, or io.EOF.
func (s *scanner) readRow() (row storedRow, err error) {
	if !s.hasDiskRow {
		if s.diskRow, err = s.readDiskRow(); err != nil && !errors.Is(err, io.EOF) {
			return row, err
		}
		s.hasDiskRow = err == nil
	}
	switch unwritten := s.file.findUnwrittenRow(s.endIndex); {
	case unwritten != nil && (!s.hasDiskRow || unwritten.index < s.diskRow.index):
		row = *unwritten
	case s.hasDiskRow:
		row, s.hasDiskRow = s.diskRow, false
	default:
		return row, io.EOF
	}
	s.endIndex = row.index + 1
	return row, nil
}

func (s *scanner) readDiskRow() (storedRow, error) {
	for {
		kind, body, err := s.readRecord()
		if err != nil {
			return storedRow{}, err
		}
		if kind != kindRow {
			continue
		}
		if row, err := parseRow(body); err == nil {
			return row, nil
		}
	}
}
