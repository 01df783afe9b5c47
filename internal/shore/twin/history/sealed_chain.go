package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"twinsync.example/twinsync/internal/base/wire"
)

// maxSectionBytes limits what one section of a chain decompresses to.
const maxSectionBytes = 1 << 30

// The options are valid, so neither constructor fails.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
			zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxSectionBytes))
		return decoder
	})
)

// The sections of a sealed span. A chain compresses each kind together, so that the parts of the decoder's state
// that do not change, such as an idle predictor, are stored once.
const (
	// sectionState is the decoder's state before the span. It is empty at a keyframe, and if the span continues
	// the one before it.
	sectionState = iota
	// sectionSizes has a uvarint per frame: twice the size of its payload, plus 1 if that ends with the checksum.
	sectionSizes
	sectionPayloads
	sectionCount
)

// sealedSpan holds the frames of a span in a sealed file.
type sealedSpan struct {
	id       SpanID
	sections [sectionCount][]byte
}

func (s *sealedSpan) addFrame(payload []byte, hasChecksum bool) {
	code := uint64(len(payload)) << 1
	if hasChecksum {
		code++
	}
	s.sections[sectionSizes] = binary.AppendUvarint(s.sections[sectionSizes], code)
	s.sections[sectionPayloads] = append(s.sections[sectionPayloads], payload...)
}

// visitFrames passes each frame to visit, until that returns an error.
func (s *sealedSpan) visitFrames(visit frameVisitor) error {
	sizes, payloads := wire.NewReader(s.sections[sectionSizes]), s.sections[sectionPayloads]
	for sizes.Len() > 0 {
		code := sizes.ReadUvarint()
		if sizes.Err() != nil || code>>1 > uint64(len(payloads)) || sizes.Len() == 0 && code&1 == 0 {
			return fmt.Errorf("%w: the sizes of sealed span %v do not fit its frames", errCorrupt, s.id)
		}
		if err := visit(payloads[:code>>1], code&1 == 1); err != nil {
			return err
		}
		payloads = payloads[code>>1:]
	}
	return nil
}

// chain is consecutive spans of one segment, and one value of a sealed file. A run is a span of it that needs no
// earlier one, and those that continue it.
type chain struct {
	spans []sealedSpan
}

// getChainKey returns the key of the chain that ends with span. The first key from there on is that of span's chain.
func getChainKey(device string, span *Span) []byte {
	return span.id.appendKey(wire.AppendUint64(wire.AppendString([]byte{tableFrames}, device), span.identity))
}

// findSpan returns the index of the span with id, or -1. c may be nil.
func (c *chain) findSpan(id SpanID) int {
	if c == nil {
		return -1
	}
	return slices.IndexFunc(c.spans, func(span sealedSpan) bool { return span.id == id })
}

// findRunStart returns the index of the first span of the run that has the span at index.
func (c *chain) findRunStart(index int) int {
	for index > 0 && len(c.spans[index].sections[sectionState]) == 0 {
		index--
	}
	return index
}

// encode returns the chain's encoding, after it has checked that parseChain returns the chain.
func (c *chain) encode() ([]byte, error) {
	data := binary.AppendUvarint([]byte{formatVersion}, uint64(len(c.spans)))
	var sections [sectionCount][]byte
	for _, span := range c.spans {
		data = binary.AppendUvarint(binary.AppendUvarint(data, span.id.Index), span.id.Message)
		for kind, section := range span.sections {
			data, sections[kind] = binary.AppendUvarint(data, uint64(len(section))), append(sections[kind], section...)
		}
	}
	for _, section := range sections {
		data = wire.AppendBytes(data, getCompressor().EncodeAll(section, nil))
	}
	parsed, err := parseChain(data)
	if err == nil && !slices.EqualFunc(parsed.spans, c.spans, func(a, b sealedSpan) bool {
		return a.id == b.id && slices.EqualFunc(a.sections[:], b.sections[:], bytes.Equal)
	}) {
		err = errors.New("a sealed chain does not read back")
	}
	return data, err
}

func parseChain(data []byte) (*chain, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("sealed chain", formatVersion)
	parsed := &chain{spans: make([]sealedSpan, reader.ReadCount())}
	sizes := make([][sectionCount]uint64, len(parsed.spans))
	for index := range parsed.spans {
		parsed.spans[index].id = readSpanID(reader)
		for kind := range sectionCount {
			sizes[index][kind] = reader.ReadUvarintMax(maxSectionBytes)
		}
	}
	for kind := range sectionCount {
		section, err := getDecompressor().DecodeAll(reader.ReadBytes(), nil)
		rest := wire.NewReader(section)
		for index := range parsed.spans {
			parsed.spans[index].sections[kind] = rest.ReadRaw(int(sizes[index][kind]))
		}
		if err := errors.Join(err, rest.Finish()); err != nil {
			reader.Fail(err)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: sealed chain: %w", errCorrupt, err)
	}
	return parsed, nil
}
