package alarm

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// The state of version 1 ordered readings by their timestamps. Its keys have no position, and sortKey.compare
// orders them in the same way.

// detectorV1 had a running delay if isTiming, toward the opposite of isActive.
type detectorV1 struct {
	scope              uint32
	isActive, isTiming bool
	sinceMs            int64
	value, bound       float64
}

func (c *coder) readDetectorV1() (d detectorV1) {
	c.codeScope(&d.scope)
	c.codeBools(&d.isActive, &d.isTiming)
	if d.isTiming {
		c.codeVarints(&d.sinceMs)
		c.codeFloats(&d.value, &d.bound)
	}
	return d
}

// getSummary returns the state of d, whose last reading was at lastMs.
func (d *detectorV1) getSummary(lastMs int64) summary {
	s := summary{
		last: reading{sortKey: sortKey{acceptedMs: lastMs, scope: d.scope}, timeMs: lastMs},
		tail: run{zone: zoneNeutral},
	}
	if d.isTiming {
		s.tail = run{
			low: math.Inf(1), high: math.Inf(-1),
			zone: zoneAlarm, heldMs: lastMs - d.sinceMs + 1, startMs: d.sinceMs, endMs: lastMs,
			value: d.value, bound: d.bound,
		}
		if d.isActive {
			s.tail.zone = zoneClear
		}
	}
	return s
}

// readRunStartV1 returns the transition that the run would give.
func (c *coder) readRunStartV1() (change transition) {
	var scope uint32
	var z zone
	c.codeVarints(&change.timeMs)
	c.codeScope(&scope)
	// The zones were neutral, clear and alarm.
	codeEnum(c, &z, 2)
	if change.isActive = z == 2; change.isActive {
		c.codeFloats(&change.value, &change.bound)
	}
	return change
}

// readReplayV1 converts the detector that followed backfill, and what the live samples had decided beyond it.
func (c *coder) readReplayV1() *timeline {
	exact := c.readDetectorV1()
	var cursorMs, unusedMs int64
	var isDeferred, isRepeated bool
	c.codeVarints(&cursorMs, &unusedMs, &unusedMs)
	t := &timeline{spans: []span{{summary: exact.getSummary(cursorMs)}}}
	addDecision := func(change transition, isRaised bool) {
		t.decisions = append(t.decisions,
			decision{key: sortKey{acceptedMs: change.timeMs}, transition: change, isRaised: isRaised})
	}
	first := transition{isActive: exact.isActive}
	if c.codeBools(&isDeferred); isDeferred {
		c.codeVarints(&first.timeMs)
		c.codeFloats(&first.value, &first.bound)
	}
	addDecision(first, !isDeferred)
	for count := c.reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		var lastMs, convergedMs int64
		c.codeVarints(&unusedMs, &lastMs, &unusedMs, &convergedMs)
		c.readRunStartV1()
		converged, end := c.readRunStartV1(), c.readDetectorV1()
		c.codeBools(&isRepeated)
		// The transitions after convergedMs were implied, unless backfill repeats the range.
		if converged.timeMs = convergedMs; convergedMs != 0 && !isRepeated {
			addDecision(converged, false)
			addDecision(transition{isActive: end.isActive, timeMs: lastMs}, !converged.isActive)
			t.decisions[len(t.decisions)-1].followsOmissions = true
		}
	}
	for count := c.reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		change := transition{timeMs: c.reader.ReadVarint(), isActive: c.reader.ReadBool()}
		addDecision(change, change.isActive)
	}
	slices.SortStableFunc(t.decisions, func(a, b decision) int { return cmp.Compare(a.timeMs, b.timeMs) })
	return t
}

func (c *coder) readDeviceV1(d *Device) {
	// This is the installation ID.
	c.reader.ReadUvarint()
	c.codeVarints(&d.heardMs, &d.lastSilentMs)
	c.codeOperatorState(d.silence)
	for _, p := range d.points {
		c.readPointV1(p)
	}
}

func (c *coder) readPointV1(p *point) {
	live := c.readDetectorV1()
	c.codeVarints(&p.asOfMs, &p.staleAtMs)
	codeEnum(c, &p.sampleCause, CauseOtherUnit)
	c.codeOperatorState(p)
	state := live.getSummary(p.asOfMs)
	p.last, p.tail = state.last, state.tail
	if c.reader.ReadBool() {
		p.timeline = c.readReplayV1()
		p.timeline.decisions = append(p.timeline.decisions, decision{
			key: p.last.sortKey, transition: transition{isActive: p.status.IsActive, timeMs: p.asOfMs},
		})
	}
	// The replays of former spools, lanes and scopes have no equivalent.
	for count := c.reader.ReadCount(); count > 0 && !c.hasFailed(); count-- {
		c.reader.ReadUvarint()
		c.reader.ReadUvarintMax(uint64(schema.Low))
		c.reader.ReadBool()
		c.reader.ReadVarint()
		c.readReplayV1()
	}
}
