package session

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
)

// splitScanTimeout is how long a result waits for further writes with its timestamp.
const splitScanTimeout = 250 * time.Millisecond

// splitScan follows a writer that gives the readings of one timestamp in separate writes, as a table with a row per tag
// does. A result from only the first of them would mix two scans.
type splitScan struct {
	// timeMs is the caller's timestamp of the last row, or 0 before the first.
	timeMs int64
	// isUsual means that two writes in a row have had one timestamp, and isFirst that timeMs is the first.
	isUsual, isFirst bool
	// isOpen means that results wait for an input with timeMs, until deadline.
	isOpen   bool
	deadline time.Duration
	// isCut is set during FlushComputed.
	isCut bool
}

// followSplitScan precedes the evaluation of s.row. It writes the results that have waited for an earlier timestamp.
func (s *Sender) followSplitScan(now time.Duration, isCallerTime bool) {
	split, isFirstRow := &s.computed.split, !s.isInScan || s.computed.rowIndex == 0
	if isCallerTime && s.row.TimeMs == split.timeMs {
		split.isUsual = split.isUsual || isFirstRow
		return
	}
	if s.GetComputeDeadline() != Never {
		states := s.computed.states
		for position := range states {
			states[position].isCut = states[position].isPending && s.followsPause(position)
			states[position].isContinued = states[position].isPending && isCallerTime && s.continuesScan(position)
		}
		next := s.row
		s.row = *spool.NewRow(s.spool.Schema())
		s.computed.rowIndex--
		split.isOpen = false
		s.writeComputedRows(now)
		s.computed.rowIndex++
		s.row = next
		for position := range states {
			states[position].isContinued = false
		}
	}
	if split.isOpen = isCallerTime; isCallerTime {
		split.isFirst, split.timeMs, split.deadline = split.timeMs == 0, s.row.TimeMs, now+splitScanTimeout
	}
}

// awaitsInput reports whether a later write can still bring an input of the output at position with the present
// timestamp. Until the writer has split one, that is expected only of an input of both previous scans.
func (s *Sender) awaitsInput(position int) bool {
	c := &s.computed
	history := c.histories[position]
	history.record(c.split.timeMs, false)
	return c.split.isOpen && slices.ContainsFunc(c.program.Outputs[position].Inputs, func(input int) bool {
		timeMs := (*rowScan)(s).GetSample(input).TimeMs
		return timeMs < c.split.timeMs &&
			(c.split.isUsual || c.split.isFirst || history.wasInBothScans(c.previousTimesMs[input], timeMs))
	})
}

// GetComputeDeadline returns when Poll has to write a waiting result, or Never.
func (s *Sender) GetComputeDeadline() time.Duration {
	if s.computed.split.isOpen &&
		slices.ContainsFunc(s.computed.states, func(state computedState) bool { return state.isPending }) {
		return s.computed.split.deadline
	}
	return Never
}

// FlushComputed writes the results that wait for further inputs.
func (s *Sender) FlushComputed(now time.Duration) {
	s.computed.split.isOpen, s.computed.split.isCut = false, true
	s.writeComputedRows(now)
	s.computed.split.isCut = false
}
