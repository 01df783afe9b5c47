package mqtt

import (
	"encoding/binary"
	"testing"
)

// FuzzParsePacket frames its input as readPacket does.
func FuzzParsePacket(f *testing.F) {
	f.Add(byte(0x20), []byte("\x00\x00\x05\x27\x00\x00\x03\xe8"))
	f.Add(byte(0x33), []byte("\x00\x03a/b\x00\x01\x00{}"))
	f.Add(byte(0x90), []byte("\x00\x01\x00\x01"))
	f.Add(byte(0xe0), []byte("\x8e\x00"))
	f.Fuzz(func(t *testing.T, firstByte byte, body []byte) {
		data := append(binary.AppendUvarint([]byte{firstByte}, uint64(len(body))), body...)
		for _, parse := range []func([]byte) (packet, error){version5{}.parsePacket, version311{}.parsePacket} {
			parsed, err := parse(data)
			if size := len(parsed.message.Topic) + len(parsed.message.Payload); err == nil && size > len(body) {
				t.Errorf("topic and payload have %d bytes, expected at most %d", size, len(body))
			}
		}
	})
}
