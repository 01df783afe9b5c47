// Package clustertime keeps one node's copy of cluster time: Unix time that never decreases and
// that no single wall clock can move. It performs no I/O.
//
// Cluster time runs on the monotonic clock. Every message carries the sender's cluster time and
// the receiver adopts it if it is later, so connected nodes differ by one network delay at most.
// Ages use an upper bound of the peers' times (distance.go). Wall clocks count only through their median.
// journal/decisions/cluster-time.md has the reasons.
package clustertime

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	// readingLifetime is how long a peer's reading counts.
	readingLifetime = time.Second
	// Without a synchronized peer, three wall clocks decide once their median has stayed within
	// startToleranceMs for startDelay. Two that agree decide after pairStartDelay.
	startDelay       = 250 * time.Millisecond
	startToleranceMs = 5
	pairStartDelay   = 10 * time.Second
	// stepDelay is how long the median must be more than clock.MaxSkew ahead before cluster time
	// steps. A step cannot be undone, so a time server that briefly sets every clock ahead must not
	// cause one.
	stepDelay = 5 * time.Minute
	// repairStepDelay replaces stepDelay if a stored time has overruled the wall clocks. Cluster time then lacks the
	// downtime, so it follows their repair at once. The delay keeps faults on two nodes in turn from forming a
	// majority.
	repairStepDelay = 3 * readingLifetime
	// stepPeriod is how long after a start from the wall clocks a step is allowed: their time service
	// may not have run yet. Later, clocks that jump ahead together have a faulty time server.
	stepPeriod = 30 * time.Minute
	// witnessPeriod is how long after that start a device's clock counts as a witness; see ObserveWitnesses.
	witnessPeriod = time.Minute
	// A start draws an era below firstEraLimit. A step adds up to maxEraIncrement, so that nodes that step
	// without hearing each other begin different eras.
	firstEraLimit, maxEraIncrement = 1 << 31, 1 << 16
)

// State is what a node stores, so that cluster time does not decrease after every node has restarted.
type State struct {
	// FloorMs is a cluster time that has passed.
	FloorMs int64
	// ErrorMs is the distance from cluster time to the nearest wall clock. If it exceeds
	// clock.MaxSkew, FloorMs itself may be wrong.
	ErrorMs int64
}

// Stamp is the time information in a message.
type Stamp struct {
	// Monotonic is the sender's monotonic time, and Echo a lower bound of the receiver's at that moment.
	Monotonic, Echo time.Duration
	WallMs          int64
	// Time is cluster time since the Unix epoch. If the sender is not synchronized, Era is 0 and Time its floor.
	Time time.Duration
	Era  clock.Era
	// StepDelay and StepPeriodLeft are the era's conditions for a step, so that they outlive the node that began it.
	StepDelay, StepPeriodLeft time.Duration
	// WitnessedLeadMs is the lead of the receiver's wall clock if a witness confirms it, and otherwise 0. A clock's
	// repair can include a restart, which loses the node's own witnesses.
	WitnessedLeadMs int64
}

// peerClock holds a peer's latest reading.
type peerClock struct {
	Stamp
	// monotonic bounds the peer's monotonic clock from below. It rests on the fastest message so
	// far, so a delayed message does not make a wall clock look slow.
	monotonic clock.Interval
	distance  distance
}

// getSentAt returns the latest local monotonic time at which the peer can have taken the reading.
func (p peerClock) getSentAt() time.Duration {
	return p.monotonic.At - (p.monotonic.Lower - p.Monotonic)
}

// Clock is not safe for concurrent use. Each now is the process's monotonic time.
type Clock struct {
	state State
	// era is 0 until the clock is synchronized. ownEra is the one that this node would begin.
	era, ownEra clock.Era
	// offset is cluster time minus monotonic time, and confirmedAt when a synchronized peer was last heard.
	offset, confirmedAt time.Duration
	wallOffsetMs        int64
	peers               map[string]peerClock
	leads               peerLeads
	lastTick            time.Duration
	start               startState
	step                stepState
	witness             startWitness
	// wallTimesMs is the buffer of listWallTimes.
	wallTimesMs []int64
}

// startState says that the median of clockCount wall clocks has been near offsetMs since stableSince.
type startState struct {
	clockCount  int
	offsetMs    int64
	stableSince time.Duration
}

// stepState says that the median has been at least leadMs ahead of cluster time for duration.
type stepState struct {
	leadMs   int64
	duration time.Duration
	// delay is the duration that a step needs. deadline ends stepPeriod.
	delay, deadline time.Duration
	// witnessLeadsMs holds the leads that devices have reported within witnessPeriod, each once.
	witnessLeadsMs []int64
}

// New returns a clock that is not synchronized yet. random must differ for each start of each node.
func New(state State, random uint32, now time.Duration, wallMs int64) *Clock {
	return &Clock{
		state:        state,
		ownEra:       clock.Era(max(random%firstEraLimit, 1)),
		wallOffsetMs: wallMs - now.Milliseconds(),
		peers:        map[string]peerClock{},
		lastTick:     now,
		start:        startState{stableSince: now},
		step:         stepState{delay: stepDelay},
	}
}

// IsSynchronized reports whether cluster time is known.
func (c *Clock) IsSynchronized() bool { return c.era != 0 }

// GetEra returns the era of cluster time. Nodes that began one each converge on the highest.
func (c *Clock) GetEra() clock.Era { return c.era }

// GetOffset returns cluster time minus monotonic time, and the monotonic time until which the
// offset is within a millisecond of drift from the peers'.
func (c *Clock) GetOffset() (offset, validUntil time.Duration) {
	if !c.IsSynchronized() {
		return 0, -1
	}
	return c.offset, c.confirmedAt + readingLifetime
}

// GetTimeMs returns cluster time, or its stored floor before synchronization.
func (c *Clock) GetTimeMs(now time.Duration) int64 {
	if c.IsSynchronized() {
		c.state.FloorMs = max(c.state.FloorMs, (now + c.offset).Milliseconds())
	}
	return c.state.FloorMs
}

// GetState returns what to store.
func (c *Clock) GetState(now time.Duration) State {
	return State{FloorMs: c.GetTimeMs(now), ErrorMs: c.state.ErrorMs}
}

// GetReading returns what to put in a message to the peer called name.
func (c *Clock) GetReading(now time.Duration, name string) Stamp {
	reading := Stamp{Monotonic: now, WallMs: now.Milliseconds() + c.wallOffsetMs, Era: c.era}
	peer, found := c.peers[name]
	if found {
		reading.Echo = peer.monotonic.Extrapolate(now).Lower
	}
	if c.IsSynchronized() {
		reading.Time = now + c.offset
		reading.StepDelay, reading.StepPeriodLeft = c.step.delay, max(0, c.step.deadline-now)
		leadMs := peer.WallMs - (peer.getSentAt() + c.offset).Milliseconds()
		if found && clock.IsFuture(leadMs, 0) && c.hasWitness(now, leadMs) {
			reading.WitnessedLeadMs = leadMs
		}
	} else {
		reading.Time = time.Duration(c.state.FloorMs) * time.Millisecond
	}
	return reading
}

// Observe takes the reading in a message from the peer called name.
func (c *Clock) Observe(now time.Duration, name string, reading Stamp) {
	received := clock.Interval{At: now, Lower: reading.Monotonic, Upper: reading.Monotonic}
	peer, found := c.peers[name]
	if !found {
		peer.Stamp, peer.monotonic = reading, received
	} else if reading.Monotonic >= peer.Monotonic {
		peer.Stamp, peer.monotonic = reading, peer.monotonic.CompensateDelay(received)
	}
	hasRoundTrip := reading.Echo > 0 && now-reading.Echo <= readingLifetime
	// A node enters an era only by a recent reading: the peer may stop before a faster message corrects it.
	isRecent := hasRoundTrip && peer.distance.isRecent(now, now-reading.Echo)
	c.peers[name] = peer
	if reading.Era == 0 || reading.Era > c.era && !isRecent {
		return
	}
	if reading.Era > c.era {
		c.step = stepState{delay: reading.StepDelay, deadline: now + reading.StepPeriodLeft}
	} else if reading.Era == c.era && reading.StepPeriodLeft == 0 {
		c.step.deadline = min(c.step.deadline, now) // a gateway may have confirmed the era to that peer alone
	}
	c.synchronize(now, reading.Time, reading.Era)
	if reading.Era == c.era && hasRoundTrip && reading.Monotonic == peer.Monotonic {
		c.leads.setOffset(c.era, name, reading.Time-reading.Echo)
	}
	if reading.Era == c.era && reading.WitnessedLeadMs != 0 && !c.hasWitness(now, reading.WitnessedLeadMs) {
		c.step.witnessLeadsMs = append(c.step.witnessLeadsMs, reading.WitnessedLeadMs)
	}
}

// RemovePeer discards the readings of a peer that has restarted.
func (c *Clock) RemovePeer(name string) {
	delete(c.peers, name)
	c.leads.retirePeer(name)
}

// Advance moves cluster time up to timeMs, which is known to have passed.
func (c *Clock) Advance(now time.Duration, timeMs int64) {
	c.state.FloorMs = max(c.state.FloorMs, timeMs)
	if c.IsSynchronized() {
		c.raiseOffset(time.Duration(timeMs)*time.Millisecond - now)
	}
}

func (c *Clock) synchronize(now, clusterTime time.Duration, era clock.Era) {
	otherOffset := clusterTime - now
	if !c.IsSynchronized() {
		c.offset = time.Duration(c.state.FloorMs)*time.Millisecond - now
	}
	if era > c.era {
		c.era = era
		c.offset, otherOffset = otherOffset, c.offset
	}
	c.raiseOffset(otherOffset)
	c.confirmedAt = now
}

// raiseOffset moves the era's time up to one that has passed elsewhere.
func (c *Clock) raiseOffset(offset time.Duration) {
	if offset-c.offset > clock.MaxSkew {
		c.step.delay = repairStepDelay
	}
	c.offset = max(c.offset, offset)
}

// Lead says how far the wall clocks are ahead of cluster time, or were if cluster time has stepped to follow them.
type Lead struct {
	Ms         int64
	IsFollowed bool
}

// Tick steers cluster time toward the median wall clock. It returns a Lead at a step, after repairStepDelay without
// one, and then once per stepDelay. Otherwise it returns the zero value.
func (c *Clock) Tick(now time.Duration, wallMs int64) Lead {
	elapsed := now - c.lastTick
	c.lastTick, c.wallOffsetMs = now, wallMs-now.Milliseconds()
	if c.IsSynchronized() {
		c.leads.slew(elapsed)
		return c.correctOffset(now, elapsed)
	}
	if wallTimesMs := c.findStableWallTimes(now, elapsed); wallTimesMs != nil && !c.hearsEra(now) {
		c.witness.waited += elapsed
		c.beginEra(now, wallTimesMs)
	}
	return Lead{}
}

// listWallTimes returns, in ascending order, the time at now of this node's wall clock and of those
// that were read within readingLifetime and not before since. The next call overwrites the result.
func (c *Clock) listWallTimes(now, since time.Duration) []int64 {
	c.wallTimesMs = append(c.wallTimesMs[:0], now.Milliseconds()+c.wallOffsetMs)
	for _, peer := range c.peers {
		if sentAt := peer.getSentAt(); sentAt >= max(since, now-readingLifetime) {
			c.wallTimesMs = append(c.wallTimesMs, peer.WallMs+now.Milliseconds()-sentAt.Milliseconds())
		}
	}
	slices.Sort(c.wallTimesMs)
	return c.wallTimesMs
}

// getMedians returns the two middle elements of timesMs, which are the same if its length is odd.
func getMedians(timesMs []int64) (lowerMs, upperMs int64) {
	return timesMs[(len(timesMs)-1)/2], timesMs[len(timesMs)/2]
}

func getDistance(a, b int64) int64 { return max(a-b, b-a) }

// findStableWallTimes returns the wall clocks to start from, or nil if they cannot decide yet.
func (c *Clock) findStableWallTimes(now, elapsed time.Duration) []int64 {
	isStable := func(medianMs int64) bool {
		return getDistance(medianMs, now.Milliseconds()+c.start.offsetMs) <= startToleranceMs
	}
	timesMs := c.listWallTimes(now, 0)
	_, upperMs := getMedians(timesMs)
	// After a pause of this process, the first readings come from a backlog of unknown age.
	if len(timesMs) != c.start.clockCount || !isStable(upperMs) || elapsed > startDelay/2 {
		c.start = startState{clockCount: len(timesMs), offsetMs: upperMs - now.Milliseconds(), stableSince: now}
	}
	// Readings from well after stableSince confirm it: an older one may predate a clock's repair.
	timesMs = c.listWallTimes(now, max(c.start.stableSince, now-startDelay)+startDelay/2)
	lowerMs, upperMs := getMedians(timesMs)
	waited := now - c.start.stableSince
	hasMedian := len(timesMs) >= 3 && waited >= startDelay
	hasPair := len(timesMs) == 2 && waited >= pairStartDelay && upperMs-lowerMs <= clock.Tolerance.Milliseconds()
	if (hasMedian || hasPair) && isStable(upperMs) {
		return timesMs
	}
	return nil
}

// beginEra starts cluster time from the median of wallTimesMs. A floor that a wall clock once
// confirmed refutes the clocks that are far behind it, and the next later clock then decides.
func (c *Clock) beginEra(now time.Duration, wallTimesMs []int64) {
	isRefuted := func(wallMs int64) bool { return clock.IsFuture(c.state.FloorMs, wallMs) }
	candidatesMs := wallTimesMs[len(wallTimesMs)/2:]
	for len(candidatesMs) > 1 && isRefuted(candidatesMs[0]) && c.state.ErrorMs <= clock.MaxSkew.Milliseconds() {
		candidatesMs = candidatesMs[1:]
	}
	timeMs, isDecided := c.chooseStartTime(now, candidatesMs[0])
	if !isDecided {
		return
	}
	// An era never steps to the wall clocks that gateways have contradicted.
	if timeMs == candidatesMs[0] {
		c.step.deadline = now + stepPeriod
	}
	c.synchronize(now, time.Duration(timeMs)*time.Millisecond, c.ownEra)
}

// correctOffset corrects only an error that both middle clocks agree on: with two nodes up, one is correct.
func (c *Clock) correctOffset(now, elapsed time.Duration) Lead {
	wallTimesMs, timeMs := c.listWallTimes(now, 0), c.GetTimeMs(now)
	if len(wallTimesMs) < 2 || elapsed > readingLifetime {
		return Lead{}
	}
	c.state.ErrorMs = getDistance(timeMs, wallTimesMs[0])
	for _, wallMs := range wallTimesMs[1:] {
		c.state.ErrorMs = min(c.state.ErrorMs, getDistance(timeMs, wallMs))
	}
	lowerMs, upperMs := getMedians(wallTimesMs)
	medianMs := min(max(timeMs, lowerMs), upperMs)
	// Slewing toward clocks that are far ahead would take as long to undo as their fault lasts.
	if clock.IsFuture(medianMs, timeMs) {
		return c.trackLead(now, elapsed, medianMs-timeMs)
	}
	c.offset += time.Duration(cmp.Compare(medianMs, timeMs)) * clock.GetMaxSlew(elapsed)
	c.step.duration = 0
	return Lead{}
}

// ObserveWitnesses takes how far devices' wall clocks are ahead of the cluster time of era. If shore's clocks move to
// where a device's has been since the start, they were behind and have been repaired, so the step need not wait for
// stepDelay. A later report proves nothing, because the site can share a faulty time server with shore.
func (c *Clock) ObserveWitnesses(now time.Duration, era clock.Era, leadsMs []int64) {
	if era != c.era || now >= c.step.deadline-stepPeriod+witnessPeriod {
		return
	}
	for _, leadMs := range leadsMs {
		if clock.IsFuture(leadMs, 0) && !slices.Contains(c.step.witnessLeadsMs, leadMs) {
			c.step.witnessLeadsMs = append(c.step.witnessLeadsMs, leadMs)
		}
	}
}

// hasWitness reports whether a device or a gateway confirms that cluster time is leadMs behind.
func (c *Clock) hasWitness(now time.Duration, leadMs int64) bool {
	return slices.ContainsFunc(c.step.witnessLeadsMs, func(witnessMs int64) bool {
		return getDistance(witnessMs, leadMs) <= clock.MaxSkew.Milliseconds()
	}) || c.witness.confirmsTime(now, c.GetTimeMs(now)+leadMs)
}

// trackLead records that the median is leadMs ahead, and steps by the least lead once it has lasted for step.delay, or
// for repairStepDelay with a witness.
func (c *Clock) trackLead(now, elapsed time.Duration, leadMs int64) Lead {
	step := &c.step
	if step.duration == 0 || leadMs < step.leadMs {
		step.leadMs = leadMs
	}
	isFirstWarning := step.duration < repairStepDelay && step.duration+elapsed >= repairStepDelay
	step.duration += elapsed
	hasWitness := c.hasWitness(now, step.leadMs)
	if step.duration < step.delay && (!hasWitness || step.duration < repairStepDelay || now >= step.deadline) {
		if isFirstWarning {
			return Lead{Ms: step.leadMs}
		}
		return Lead{}
	}
	step.duration, step.delay, step.witnessLeadsMs = 0, stepDelay, nil
	if now >= step.deadline {
		return Lead{}
	}
	// This node may stop before its peers hear of the step, and their time would then be behind within one era.
	c.era += 1 + c.ownEra%maxEraIncrement
	c.offset += time.Duration(step.leadMs) * time.Millisecond
	return Lead{Ms: step.leadMs, IsFollowed: true}
}
