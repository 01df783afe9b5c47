package assembler

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// CountDisputes returns the number of the scan's samples that are a schema.DisputeMark.
func (s *Scan) CountDisputes() (count uint64) {
	for index := 0; s.IsLate && index < len(s.Qualities); index++ {
		if s.Qualities[index] == schema.DisputeMark {
			count++
		}
	}
	return count
}

// addLateChange takes a change that precedes a repetition of t's value, so that it belongs to no scan.
func (a *Assembler) addLateChange(t *tag, change *Change) {
	if change.getValue() != t.held {
		a.disputeHeldSamples(change)
	}
	if !change.IsWritten {
		a.late = append(a.late, sample{change.TimeMs, change.Channel, change.getValue()})
	}
	t.held, t.changedMs = change.getValue(), change.TimeMs
}

// AddBackward takes a change whose time precedes that of an earlier one. It becomes a sample after the channel's
// pending changes, and neither it nor they are held. endsHeldValue means that it is newer than the last good value.
func (a *Assembler) AddBackward(change Change, endsHeldValue bool) {
	t := &a.tags[change.Channel]
	a.Suspend(change.Channel)
	if !change.IsWritten {
		a.backward = append(a.backward, sample{change.TimeMs, change.Channel, change.getValue()})
	}
	if endsHeldValue {
		t.queue = slices.DeleteFunc(t.queue, func(c pendingChange) bool {
			return c.IsHeld && c.TimeMs >= change.TimeMs
		})
		a.disputeHeldSamples(&change)
	}
}

// DisputeEarlierSession states that change contradicts samples that were held before this session, up to untilMs. It
// gets a sample of its own if needsSample, and otherwise follows through Add.
func (a *Assembler) DisputeEarlierSession(change Change, untilMs int64, needsSample bool) {
	t := &a.tags[change.Channel]
	t.heldMs = max(t.heldMs, untilMs)
	if a.disputeHeldSamples(&change); needsSample {
		a.late = append(a.late, sample{change.TimeMs, change.Channel, change.getValue()})
	}
}

// disputeHeldSamples adds a mark for the held samples from the time of change on, if there are any.
func (a *Assembler) disputeHeldSamples(change *Change) {
	t := &a.tags[change.Channel]
	if change.TimeMs > t.heldMs {
		return
	}
	markMs := max(t.writtenMs, t.heldMs) + 1
	a.late = append(a.late, sample{markMs, change.Channel, schema.QualifiedValue{
		Quality: schema.DisputeMark, Value: schema.Value(markMs - change.TimeMs),
	}})
	t.heldMs, t.writtenMs, t.repeatedMs = change.TimeMs-1, markMs, markMs
}

// takeLateSamples moves the samples that belong to no scan to a.samples: all late ones, or else the first backward one,
// once the change that it precedes is in a scan.
func (a *Assembler) takeLateSamples() bool {
	a.samples, a.late = append(a.samples, a.late...), a.late[:0]
	if len(a.samples) == 0 && len(a.backward) > 0 {
		if t := &a.tags[a.backward[0].channel]; len(t.queue) == 0 || t.changedMs > a.backward[0].timeMs {
			a.samples, a.backward = append(a.samples, a.backward[0]), a.backward[1:]
		}
	}
	return len(a.samples) > 0
}

func sortSamples(samples []sample) {
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(a.timeMs, b.timeMs) })
}
