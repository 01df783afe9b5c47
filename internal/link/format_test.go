package link

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBlockRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := Block{
			Class:      Class(rapid.IntRange(0, int(ClassCount)-1).Draw(t, "class")),
			Number:     rapid.Uint64Max(MaxNumber).Draw(t, "number"),
			IndexWidth: rapid.IntRange(0, MaxIndexWidth).Draw(t, "width"),
			Chunks:     []Chunk{},
		}
		for range rapid.IntRange(0, 12).Draw(t, "count") {
			b.Chunks = append(b.Chunks, Chunk{
				Handle:  rapid.OneOf(rapid.Uint16(), rapid.Uint16Max(8), rapid.Uint16Min(65530)).Draw(t, "handle"),
				Index:   rapid.Uint64Max(1<<b.IndexWidth-1).Draw(t, "index"),
				Payload: bytes.Repeat([]byte{7}, rapid.IntRange(0, 200).Draw(t, "length")),
			})
		}
		slices.SortFunc(b.Chunks, func(a, b Chunk) int { return cmp.Compare(a.Handle, b.Handle) })
		if position := rapid.IntRange(-1, len(b.Chunks)-1).Draw(t, "fragment"); position >= 0 {
			b.Chunks[position].IsFragment = true
		}
		for position := range b.Chunks {
			if item := &b.Chunks[position]; !item.IsFragment && rapid.Bool().Draw(t, "is shared") {
				item.IsShared, item.Index = true, 0
				width := rapid.IntRange(0, MaxIndexSumWidth).Draw(t, "index sum width")
				b.Sharing = &Sharing{
					Checksum: anyChecksum.Draw(t, "checksum"),
					IndexSum: rapid.Uint64Max(1<<width-1).Draw(t, "index sum"), IndexSumWidth: width,
				}
				if b.Class == High {
					item.Payload, b.Sharing.Codes = nil, slices.Concat(item.Payload, []byte{1})
				}
			}
		}
		if parsed, err := ParseBody(b.Append(nil)); err != nil || len(parsed.Blocks) != 1 ||
			!reflect.DeepEqual(parsed.Blocks[0].Block, b) {
			t.Fatalf("parseBlocks() = %+v, %v; expected %+v", parsed, err, b)
		}
	})
}

func TestBlockOfTheFirstReleaseIsRead(t *testing.T) {
	expected := Block{Class: High, Number: 300, IndexWidth: 2, Chunks: []Chunk{
		{Handle: 3, Index: 1, Payload: []byte("ab")}, {Handle: 9, Index: 2, Payload: []byte("c")},
	}}
	body, err := ParseVersion1Blocks(expect.Must(hex.DecodeString("2102ac02026e69616263")))
	if err != nil || len(body.Blocks) != 1 || !reflect.DeepEqual(body.Blocks[0].Block, expected) {
		t.Errorf("ParseVersion1Blocks() = %+v, %v; expected %+v", body, err, expected)
	}
}

func TestGoldenPacket(t *testing.T) {
	b := Block{
		Class: High, Number: 300, IndexWidth: 2,
		Chunks: []Chunk{{Handle: 3, Index: 5, Payload: []byte("ab")}, {Handle: 9, Index: 2, Payload: []byte("c")}},
	}
	const expected = "05341221ac02846009a404616263"
	if actual := hex.EncodeToString(b.Append(PacketHeader{Number: 0x1234}.Append(nil))); actual != expected {
		t.Errorf("packet is %s, expected %s", actual, expected)
	}
}

var anyChecksum = rapid.Map(rapid.Make[codec.SharedChecksum](), func(c codec.SharedChecksum) codec.SharedChecksum {
	if c.IsShort {
		c.Value &= 0xffff
	}
	return c
})
