package spool

import (
	"encoding/binary"
	"hash/crc32"
)

// formatVersion is that of written records. migration.go reads those from oldestFormatVersion on.
const formatVersion, oldestFormatVersion = 6, 2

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
	kindLegacyProgress
	kindRow
	kindDigests
	kindEndMark
	kindLegacySyncedEnd
	kindShifts
	kindNewestTimes
	kindProgress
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
