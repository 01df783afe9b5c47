package send

import (
	"slices"
	"time"
)

// The gateway with the devices leaves only a reserve of the link to a standby, and does not learn of its start. The
// standby's handshakes and its MTU probes therefore take turns in what its probes and reports leave of that.

const (
	// HandshakeSize is about what a gateway sends in one handshake, from the IP header inward.
	HandshakeSize = 2000
	// spareReserveShare is the part of the reserve that those turns take.
	spareReserveShare = 0.5
	// maxTurnCredit is how long that part can be saved up. On a fast link it covers all turns of a start.
	maxTurnCredit = 5 * time.Second
	// maxOutageTurn ends a turn while the gateway reaches no replica, since the one that it has dialed may be dead. It
	// covers a handshake and the first acknowledgement on a satellite link.
	maxOutageTurn = 8 * time.Second
	// After an outage that has ended its sessions, a gateway leaves redialRate bytes per second free for redialTime, or
	// maxRedialShare of the link if that is less. The other gateway's handshakes can be 8 s later.
	redialRate, maxRedialShare = 3 * HandshakeSize / 10, 0.1
	redialTime                 = 20 * time.Second
)

// standbyTurn is a standby's last handshake or MTU probe on a link. The reserve has paid for it at endTime.
type standbyTurn struct{ startTime, endTime time.Duration }

// startTurn accounts for size bytes that are sent at now.
func (u *uplink) startTurn(now time.Duration, size int) {
	reserve := max(float64(u.options.RateKbps)*bytesPerKilobit-u.getCeiling(), 1)
	duration := time.Duration(float64(size) / (spareReserveShare * reserve) * float64(time.Second))
	u.turn = standbyTurn{now, min(max(u.turn.endTime, now-maxTurnCredit), now) + duration}
}

// hasTurn reports whether a handshake or an MTU probe may start.
func (u *uplink) hasTurn(now time.Duration) bool {
	return u.sender.deviceCount > 0 || now >= u.turn.endTime ||
		now-u.turn.startTime >= maxOutageTurn && !u.sender.IsUp(now)
}

// mayProbeMTU lets a standby's first handshakes precede its MTU probes.
func (u *uplink) mayProbeMTU(now time.Duration) bool {
	return u.hasTurn(now) && !slices.ContainsFunc(u.paths, func(item *path) bool { return item.isDialDeferred })
}

// ReserveForRedials reports that a handshake has replaced the session of the path with index during an outage.
func (s *Sender) ReserveForRedials(now time.Duration, index int) {
	s.paths[index].uplink.redialEndTime = now + redialTime
}

// getRedialReserve returns the bytes per second that ReserveForRedials takes from getCeiling.
func (u *uplink) getRedialReserve(now time.Duration) float64 {
	if now >= u.redialEndTime {
		return 0
	}
	return min(redialRate, maxRedialShare*u.getCeiling())
}

// EndDialTurn reports that the replica of the path with index has not answered its handshake, which has then cost
// little. A turn that the handshake holds passes to the next replica.
func (s *Sender) EndDialTurn(now time.Duration, index int) {
	if item := s.paths[index]; item.uplink != nil && item.uplink.turn.startTime == item.dialTime {
		item.uplink.turn.endTime = min(item.uplink.turn.endTime, now)
	}
}
