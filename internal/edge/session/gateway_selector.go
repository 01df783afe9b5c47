package session

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// The heartbeat timeout grows to twice the longest recent silence, up to maxHeartbeatTimeout, and halves
	// every timeoutHalfLife, down to minHeartbeatTimeout. A gateway that is short of CPU then keeps its
	// devices, whose switching would add handshakes and resent frames to the load. The timeout starts at its
	// maximum, because a site that starts is at its busiest.
	minHeartbeatTimeout = 5 * lan.HeartbeatInterval / 2
	maxHeartbeatTimeout = 6 * lan.HeartbeatInterval
	timeoutHalfLife     = 10 * time.Second
	// lateTimerLimit is the delay of Poll from which this machine counts as short of CPU.
	lateTimerLimit = 30 * time.Millisecond
	// After a failover only a gateway that saves nothing is left, for a hold time within these limits.
	minHoldTime, maxHoldTime = 10 * time.Second, 5 * time.Minute
	// A site follows once one in quorumDivisor of its devices has left a gateway.
	quorumDivisor = 10
	// maxAnswerDelay is below TCP's least retransmission timeout, so a later answer shows loss or a queue on the LAN.
	maxAnswerDelay = 150 * time.Millisecond
	// The standbys are queried at intervals that double within these limits, from each change of the connections.
	// Heartbeats may come a little early, and at minQueryInterval each brings a query.
	minQueryInterval, maxQueryInterval = lan.HeartbeatInterval / 2, 10 * time.Second
	// RefusalDelay follows a refusal or a protocol error.
	RefusalDelay = time.Second
	// redialDelay precedes a dial while the device has no gateway. standbyDialDelay precedes the dial of
	// a standby, to keep its handshake away from a start or a switch. Both are means.
	redialDelay      = 150 * time.Millisecond
	standbyDialDelay = 2500 * time.Millisecond
)

// GatewayConnection is an established connection to a gateway. Its methods must not block or call the
// GatewaySelector.
type GatewayConnection interface {
	// Send writes framed messages, which are valid during the call.
	Send(data []byte)
	// Abandon closes a connection that the GatewaySelector has already forgotten.
	Abandon(reason string)
	// HasInputAfter reports whether bytes are waiting, or were read after time and are not yet handled.
	HasInputAfter(time time.Duration) bool
}

// GatewaySelector connects a Sender to a gateway, and leaves it for a standby that makes better progress. Otherwise
// it prefers the one with the most devices, because two gateways that share a link can neither measure it nor keep one
// order of priorities (journal/decisions/gateway-progress.md). Its owner dials every gateway, and after any call of it
// or of the Sender calls Flush, and Poll at GetDeadline.
type GatewaySelector struct {
	sender *Sender
	// standbys is ordered by age. active is nil while there is no gateway.
	standbys []standby
	active   GatewayConnection
	// heardAt is the last sign of life on active. activateAt is the earliest next activation.
	heardAt, activateAt time.Duration
	// timeout was last changed at timeoutSetAt.
	timeout, timeoutSetAt time.Duration
	// These are from the last heartbeat, and zero before the first. isInputStalled means that the gateway had received
	// nothing since a frame that was minHeartbeatTimeout old.
	isActiveCutOff, isInputStalled bool
	activeDeviceCount              uint32
	activeLinkRank                 uint8
	// The standbys were last queried at queriedAt, when activeDeviceCount was queriedDeviceCount. The connections last
	// changed at changedAt.
	queriedAt, changedAt time.Duration
	queriedDeviceCount   uint32
	// activatedAt is when active got the unsaved frames. It has saved them in time since timelyFrom.
	activatedAt, timelyFrom time.Duration
	// holdEnd is the earliest move from a gateway that saves anything. holdTime is the last hold after late frames.
	holdEnd, holdTime time.Duration
	switchCount       uint64
}

// NewGatewaySelector returns a selector without connections.
func NewGatewaySelector(sender *Sender, now time.Duration) *GatewaySelector {
	return &GatewaySelector{sender: sender, timeout: maxHeartbeatTimeout, timeoutSetAt: now}
}

// GetActive returns the connection in use, or nil.
func (g *GatewaySelector) GetActive() GatewayConnection { return g.active }

// GetSwitchCount returns how often a gateway was abandoned for a standby.
func (g *GatewaySelector) GetSwitchCount() uint64 { return g.switchCount }

// GetDialDelay returns how long after its last failure a gateway is dialed. It shortens when the device
// loses its gateway, so ask again while waiting. random is uniform in [0, 1) and fixed for one dial.
func (g *GatewaySelector) GetDialDelay(now time.Duration, random float64) time.Duration {
	delay := redialDelay
	if g.IsServed(now) {
		delay = standbyDialDelay
	}
	return time.Duration((0.5 + random) * float64(delay))
}

// IsServed reports whether the active gateway is alive and has not said that its link is down.
func (g *GatewaySelector) IsServed(now time.Duration) bool {
	return g.active != nil && now-g.heardAt < g.timeout && !g.isActiveCutOff
}

// AddConnection offers a new connection.
func (g *GatewaySelector) AddConnection(now time.Duration, connection GatewayConnection) {
	g.standbys = append(g.standbys, standby{connection: connection})
	g.changedAt = now
	g.Poll(now)
}

// RemoveConnection forgets a connection that has ended.
func (g *GatewaySelector) RemoveConnection(now time.Duration, connection GatewayConnection) {
	g.standbys = slices.DeleteFunc(g.standbys, func(s standby) bool { return s.connection == connection })
	if g.active == connection {
		g.active = nil
		g.sender.Disconnect(now)
	}
	g.Poll(now)
}

// HandleMessage takes a message from any connection. After an error the owner closes and removes it.
func (g *GatewaySelector) HandleMessage(
	now time.Duration, wallMs int64, connection GatewayConnection, message lan.Message,
) error {
	if answer, isAnswer := message.(*lan.LinkAnswer); isAnswer {
		g.handleLinkAnswer(now, connection, answer)
		return nil
	}
	if connection != g.active {
		return nil
	}
	g.recordHeard(now)
	if err := g.sender.Handle(now, wallMs, message); err != nil {
		g.activateAt = now + RefusalDelay
		return err
	}
	if heartbeat, isHeartbeat := message.(*lan.Heartbeat); isHeartbeat {
		g.handleHeartbeat(now, heartbeat)
	}
	return nil
}

// handleHeartbeat queries the standbys if that is due, so that their answers are as recent as heartbeat.
func (g *GatewaySelector) handleHeartbeat(now time.Duration, heartbeat *lan.Heartbeat) {
	g.isActiveCutOff, g.activeDeviceCount = !heartbeat.LinkUp, heartbeat.DeviceCount
	g.activeLinkRank = heartbeat.LinkRank
	g.isInputStalled = g.sender.getUnsavedAge(now, now-heartbeat.InputAge) >= minHeartbeatTimeout
	interval := min(max(g.queriedAt-g.changedAt, minQueryInterval), maxQueryInterval)
	haveDevicesLeft := g.activeDeviceCount < g.queriedDeviceCount-g.queriedDeviceCount/quorumDivisor
	// No standby can do better than one that saves at once.
	isTimely := g.rankActive(now, &lan.LinkAnswer{IsFaster: true}) == progressTimely
	if !isTimely {
		g.timelyFrom = now
	} else if g.holdTime > 0 && now-g.timelyFrom >= minHoldTime {
		// The switch has helped, so later delays are a new fault.
		g.holdTime, g.holdEnd = 0, min(g.holdEnd, now+minHoldTime)
	}
	if !isTimely || haveDevicesLeft || now < g.holdEnd {
		interval = minQueryInterval
	}
	if isTimely {
		for index := range g.standbys {
			g.standbys[index].recordComparison(now, false)
		}
	}
	if now-g.queriedAt < interval {
		return
	}
	g.queriedAt, g.queriedDeviceCount = now, g.activeDeviceCount
	for index := range g.standbys {
		if s := &g.standbys[index]; !s.isQueried {
			s.isQueried, s.queriedAt = true, now
			var query lan.LinkQuery
			if now >= g.holdEnd && !g.isActiveCutOff {
				query.HasLateFrames, query.IsStarved = g.hasLateFrames(now, s.answer.SaveDelay), g.isStarved(now)
			}
			s.connection.Send(lan.Append(nil, &query))
		}
	}
}

func (g *GatewaySelector) handleLinkAnswer(now time.Duration, connection GatewayConnection, answer *lan.LinkAnswer) {
	index := slices.IndexFunc(g.standbys, func(s standby) bool { return s.connection == connection })
	if index < 0 {
		return
	}
	s := &g.standbys[index]
	s.isQueried, s.answer = false, *answer
	if g.active == nil {
		return
	}
	// The device does not return to a gateway that still shows a fault.
	if now < g.holdEnd && (now-s.queriedAt > maxAnswerDelay || g.holdTime > 0 && answer.IsDisturbed) {
		g.holdEnd = max(g.holdEnd, now+minHoldTime)
	}
	activeProgress, isHeld := g.rankActive(now, answer), now < g.holdEnd
	s.recordComparison(now, rankStandby(answer) > activeProgress && (!isHeld || activeProgress == progressNone))
	// activeDeviceCount includes this device, so such a standby has more devices than would be left behind.
	isLarger := g.activeDeviceCount > 0 && answer.DeviceCount >= g.activeDeviceCount &&
		answer.LinkRank <= g.activeLinkRank
	// Only late frames cause a trial, so those devices have left for that reason. The rest must not split the site.
	isChosenByOthers := answer.HasPassedTrial && rankStandby(answer) == progressTimely && !isHeld &&
		g.activeDeviceCount > 0 && answer.DeviceCount > g.activeDeviceCount/quorumDivisor
	switch {
	case isLarger && answer.LinkUp != g.isActiveCutOff && !isHeld:
		g.activateStandby(now, index, "the standby serves more devices")
	case answer.LinkRank < g.activeLinkRank && rankStandby(answer) == progressTimely && !isHeld:
		g.failOver(now, index, minHoldTime, "it uses a backup link, and the standby a better one")
	case s.isBetter && activeProgress == progressNone && s.lead >= switchLead:
		g.failOver(now, index, minHoldTime, "it does not reach shore, and the standby does")
	case s.isBetter && activeProgress == progressLate && answer.HasPassedTrial || isChosenByOthers:
		// If late frames soon follow the device, their cause is common, and a trial misses it.
		g.holdTime = min(max(2*g.holdTime, minHoldTime), maxHoldTime)
		g.failOver(now, index, g.holdTime, "it saves frames late, and the standby is on time")
	}
}

// recordHeard adapts the timeout to the silence that has ended.
func (g *GatewaySelector) recordHeard(now time.Duration) {
	if timeout := min(2*(now-g.heardAt), maxHeartbeatTimeout); timeout >= g.timeout {
		g.timeout, g.timeoutSetAt = timeout, now
	} else if now-g.timeoutSetAt >= timeoutHalfLife {
		g.timeout, g.timeoutSetAt = max(g.timeout/2, minHeartbeatTimeout), now
	}
	g.heardAt = max(g.heardAt, now)
}

// GetDeadline returns when Poll has a decision to make, or Never.
func (g *GatewaySelector) GetDeadline() time.Duration {
	switch {
	case len(g.standbys) == 0:
		return Never
	case g.active == nil:
		return g.activateAt
	}
	return g.heardAt + g.timeout
}

// Poll activates a standby if there is no active gateway, or if that is silent.
func (g *GatewaySelector) Poll(now time.Duration) {
	deadline := g.GetDeadline()
	switch {
	case now < deadline:
	case g.active == nil:
		g.activateStandby(now, 0, "")
	case g.active.HasInputAfter(g.heardAt):
		// The silence was this process's own: it was paused or not scheduled.
		g.recordHeard(now)
	case now-deadline > lateTimerLimit && g.timeout < maxHeartbeatTimeout:
		g.timeout, g.timeoutSetAt = min(2*(now-g.heardAt), maxHeartbeatTimeout), now
	default:
		g.recordHeard(now)
		g.failOver(now, 0, minHoldTime, "it is silent")
	}
}

// failOver leaves a gateway that has failed this device. If the others stay with it, the fault may be lasting.
func (g *GatewaySelector) failOver(now time.Duration, index int, holdTime time.Duration, reason string) {
	g.holdEnd = max(g.holdEnd, now+holdTime)
	g.activateStandby(now, index, reason)
}

// activateStandby abandons the active gateway, if there is one, for reason.
func (g *GatewaySelector) activateStandby(now time.Duration, index int, reason string) {
	if g.active != nil {
		g.active.Abandon(reason)
		g.switchCount++
	}
	g.active, g.heardAt = g.standbys[index].connection, now
	g.standbys = slices.Delete(g.standbys, index, index+1)
	for index := range g.standbys {
		g.standbys[index].isBetter, g.standbys[index].lead = false, 0
	}
	g.changedAt, g.activatedAt, g.timelyFrom = now, now, now
	g.isActiveCutOff, g.isInputStalled, g.activeDeviceCount, g.activeLinkRank = false, false, 0, 0
	g.sender.Connect(now)
}

// Flush sends the Sender's output to the active gateway in one write.
func (g *GatewaySelector) Flush() {
	if output := g.sender.TakeOutput(); len(output) > 0 {
		g.active.Send(output)
	}
}
