package codec

import (
	"hash/crc32"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEverySetOfOmittedChannelsHasAFixedEncoding(t *testing.T) {
	channels := []schema.Channel{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	encoder, decoder, digest := NewEncoder(channels, 1), NewDecoder(channels, 1), crc32.NewIEEE()
	for mask := range 1 << len(channels) {
		sent := schema.Parameters{Rows: schema.FrameRows{IsStated: true}, Omissions: schema.Omissions{IsStated: true}}
		for column := range channels {
			if mask>>column&1 == 0 {
				sent.Omissions.Channels.AddIndex(uint64(column))
			}
		}
		frame := encoder.Encode(nil, new(schema.RowTable), sent)
		digest.Write(frame)
		expect.Equal(t, "omissions", expect.Must(decoder.Decode(frame, new(schema.RowTable))).Omissions, sent.Omissions)
		decoder = expect.Must(RestoreDecoder(channels, decoder.AppendState(nil)))
	}
	expect.Equal(t, "CRC-32 of the frames", digest.Sum32(), 3211664874)
}
