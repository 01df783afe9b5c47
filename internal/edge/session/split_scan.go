package session

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema/expression"
)

// splitScanTimeout is how long a result waits for further writes with its timestamp.
const splitScanTimeout = 250 * time.Millisecond

// splitScan follows a writer that gives the readings of one timestamp in separate writes, as a table with a row per tag
// does. A result from only the first of them would mix two scans.
type splitScan struct {
	// timeMs is the caller's timestamp of the last row, or 0 before the first.
	timeMs int64
	// isUsual means that two writes in a row have had one timestamp.
	isUsual bool
	// isOpen means that results wait for an input with timeMs, until deadline.
	isOpen   bool
	deadline time.Duration
}

// followSplitScan precedes the evaluation of s.row. It writes the results that have waited for an earlier timestamp.
func (s *Sender) followSplitScan(now time.Duration, isCallerTime bool) {
	split, isFirstRow := &s.computed.split, !s.isInScan || s.computed.rowIndex == 0
	if isCallerTime && s.row.TimeMs == split.timeMs {
		split.isUsual = split.isUsual || isFirstRow
		return
	}
	if s.GetComputeDeadline() != Never {
		next := s.row
		s.row = *spool.NewRow(s.spool.Schema())
		s.computed.rowIndex--
		s.FlushComputed(now)
		s.computed.rowIndex++
		s.row = next
	}
	if split.isOpen = isCallerTime && (split.isUsual || split.timeMs == 0); isCallerTime {
		split.timeMs, split.deadline = s.row.TimeMs, now+splitScanTimeout
	}
}

// awaitsInput reports whether a later write can still bring an input of output with the present timestamp.
func (s *Sender) awaitsInput(output *expression.Output) bool {
	return s.computed.split.isOpen && slices.ContainsFunc(output.Inputs, func(input int) bool {
		return (*rowScan)(s).GetSample(input).TimeMs < s.computed.split.timeMs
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
	s.computed.split.isOpen = false
	s.writeComputedRows(now)
}
