package link

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/wire"
)

const (
	// parityMarker, in the position of a packet's first block, makes the packet a parity packet.
	parityMarker = 0xfe
	// parityHistory is how many High blocks a Receiver keeps to repair another.
	parityHistory = 128
)

// parityGroup is the XOR of count High blocks whose numbers are stride apart. Blocks delimit
// themselves, so the zero padding of a recovered one is harmless.
type parityGroup struct {
	first         uint64
	count, stride int
	sum           []byte
}

func (g *parityGroup) addBlock(data []byte) {
	g.sum = append(g.sum, make([]byte, max(len(data)-len(g.sum), 0))...)
	subtle.XORBytes(g.sum, g.sum[:len(data)], data)
}

// parityEncoder interleaves groups, so that a loss burst takes one block from each.
type parityEncoder struct {
	open     []parityGroup
	complete []parityGroup
}

func (e *parityEncoder) addBlock(sent *sentBlock, policy Policy) {
	if len(e.open) != policy.ParityStride {
		e.open = make([]parityGroup, policy.ParityStride)
	}
	if policy.ParityStride == 0 {
		return
	}
	group := &e.open[sent.number%uint64(policy.ParityStride)]
	if group.count == 0 {
		group.first, group.stride = sent.number, policy.ParityStride
	}
	group.addBlock(sent.data)
	if group.count++; group.count >= policy.ParityGroupSize {
		e.complete, *group = append(e.complete, *group), parityGroup{}
	}
}

func (s *Sender) buildParity() *packetBuilder {
	encoder := &s.session.parity
	if len(encoder.complete) == 0 {
		return nil
	}
	group, packet := encoder.complete[0], s.startPacket(s.primary)
	encoder.complete = encoder.complete[1:]
	packet.data = binary.AppendUvarint(append(packet.data, parityMarker, byte(group.count), byte(group.stride)), group.first)
	packet.data = append(packet.data, group.sum...)
	s.counters.Optional += int64(len(packet.data) + PacketOverhead)
	return packet
}

// parityDecoder holds recent High blocks, by number modulo parityHistory.
type parityDecoder [parityHistory]encodedBlock

// decodeBody parses a packet's body. A parity packet yields its group's only missing block, if any.
func (d *parityDecoder) decodeBody(body []byte) ([]encodedBlock, error) {
	if len(body) > 0 && body[0] == parityMarker {
		body = d.recoverBlock(wire.NewReader(body[1:]))
	}
	blocks, err := parseBlocks(body)
	for _, item := range blocks {
		// An empty block replaces an obsolete one, and differs from what the parity covers.
		if item.class == High && len(item.chunks) > 0 {
			d[item.number%parityHistory] = encodedBlock{block{number: item.number}, slices.Clone(item.data)}
		}
	}
	return blocks, err
}

func (d *parityDecoder) recoverBlock(reader *wire.Reader) []byte {
	group := parityGroup{count: int(reader.ReadUint8()), stride: int(reader.ReadUint8()), first: reader.ReadUvarintMax(maxNumber)}
	group.sum = slices.Clone(reader.ReadRest())
	missingCount := 0
	for index := range group.count {
		if number := group.first + uint64(index*group.stride); d[number%parityHistory].number == number && d[number%parityHistory].data != nil {
			group.addBlock(d[number%parityHistory].data)
		} else {
			missingCount++
		}
	}
	recovered := wire.NewReader(group.sum)
	if readBlock(recovered); missingCount != 1 || recovered.Err() != nil {
		return nil
	}
	return group.sum[:len(group.sum)-recovered.Len()]
}
