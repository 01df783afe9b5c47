package dtls

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
)

// gatewayTimeMarker starts a datagram with a gateway's time. As a packet's first byte it would name version 63.
const gatewayTimeMarker = 0x3f

// GatewayTimeSize is the size of such a datagram, from the IP header inward.
const GatewayTimeSize = link.PacketOverhead + 7

// SendGatewayTime tells a replica the cluster time that the gateway has carried forward.
func (c *Connection) SendGatewayTime(timeMs int64) {
	c.Send(binary.AppendUvarint([]byte{gatewayTimeMarker}, uint64(timeMs)))
}

func parseGatewayTime(datagram []byte) (timeMs int64, isTime bool) {
	reader := wire.NewReader(datagram)
	if reader.ReadUint8() != gatewayTimeMarker {
		return 0, false
	}
	timeMs = int64(reader.ReadUvarintMax(link.MaxNumber))
	return timeMs, reader.Finish() == nil
}
