package payload

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/zlib"
)

// compressedUUID marks a payload whose body is another payload, compressed with DEFLATE.
// It is a convention of Eclipse Tahu, not part of the specification.
const compressedUUID = "SPBV1.0_COMPRESSED"

// Compressor wraps payloads in compressed envelopes. The zero value is ready to use.
type Compressor struct {
	writer *zlib.Writer
}

// Compress returns payload in a compressed envelope, or payload itself if that is shorter.
func (c *Compressor) Compress(payload []byte) ([]byte, error) {
	var body bytes.Buffer
	if c.writer == nil {
		c.writer = zlib.NewWriter(nil)
	}
	c.writer.Reset(&body)
	_, err := c.writer.Write(payload)
	if err = errors.Join(err, c.writer.Close()); err != nil {
		return nil, err
	}
	envelope := appendBytes(appendString(nil, payloadUUID, compressedUUID), payloadBody, body.Bytes())
	if len(envelope) >= len(payload) {
		return payload, nil
	}
	return envelope, nil
}

// decompress returns at most MaxSize+1 bytes.
func decompress(body []byte) ([]byte, error) {
	reader, err := zlib.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, MaxSize+1))
}
