package codec

import "encoding/binary"

func getChecksumSize(isShort bool) int {
	if isShort {
		return shortChecksumSize
	}
	return ChecksumSize
}

// appendChecksum appends the checksum of the latest frame to its body.
func (l *lane) appendChecksum(body []byte) []byte {
	if l.hasShortChecksum {
		return binary.LittleEndian.AppendUint16(body, l.checksum.GetShortDigest())
	}
	return binary.LittleEndian.AppendUint32(body, l.checksum.GetDigest())
}

// GetSeparateChecksumSize returns how many bytes DecodeBody omits of a frame after the keyframe, or 0 if the segment is
// of version 1.
func (d *Decoder) GetSeparateChecksumSize() int {
	if d.frozen != nil {
		return 0
	}
	return getChecksumSize(d.hasShortChecksum)
}

// HasShortChecksum reports whether the segment is of an earlier release, whose frames have 16-bit checksums.
func (d *Decoder) HasShortChecksum() bool { return d.hasShortChecksum }
