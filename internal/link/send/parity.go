package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

// parityEncoder holds the High blocks that path has got since startTime.
type parityEncoder struct {
	link.Parity
	path      *path
	startTime time.Duration
}

// addBlock takes the first transmission of a block. It gives up the earlier ones unless the block follows them.
func (e *parityEncoder) addBlock(now time.Duration, destination *path, sent *sentBlock) {
	if e.BlockCount == 0 || e.BlockCount == link.MaxParityBlockCount || e.path != destination ||
		e.FirstNumber+e.BlockCount != sent.number {
		*e = parityEncoder{Parity: link.Parity{FirstNumber: sent.number}, path: destination, startTime: now}
	}
	e.BlockCount++
	e.Toggle(sent.data)
}

// addParityOrRetransmissions reports whether it has added the parity. Both need the start of a packet, and take turns,
// because a parity is due for every packet that takes the link longer than Policy.ParityDelay.
func (u *uplink) addParityOrRetransmissions(now time.Duration, packet *packetBuilder) bool {
	followsParity := u.hasSentParity
	if u.hasSentParity = !followsParity && u.addParity(now, packet); u.hasSentParity {
		return true
	}
	u.addRetransmissions(now, packet, u.isHolding || u.isHighLate(now) && !u.hasStarvedRepair(now))
	u.hasSentParity = followsParity && len(packet.blocks) == 0 && u.addParity(now, packet)
	return u.hasSentParity
}

// addParity reports whether it has added the parity to packet, because that is due.
func (u *uplink) addParity(now time.Duration, packet *packetBuilder) bool {
	e := &u.parity
	if e.BlockCount == 0 || e.BlockCount < link.MaxParityBlockCount && now-e.startTime < u.sender.policy.ParityDelay {
		return false
	}
	element := e.Append(nil)
	isUseful := e.path == packet.path && len(element) <= packet.getFreeBytes() && u.sender.policy.ParityDelay > 0
	if *e = (parityEncoder{}); isUseful {
		packet.data = append(packet.data, element...)
	}
	return isUseful
}
