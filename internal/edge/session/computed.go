package session

import (
	"errors"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/expression"
)

// computedChannels decides in which rows the channels with an expression get their samples. Each gets one per scan
// that samples any of its inputs, at the time of the newest.
type computedChannels struct {
	program *expression.Program
	// states has an element per output of program. inputs holds the indexes of all their inputs, ascending.
	states []computedState
	inputs []int
	// rowIndex is that of the present row in its scan. isAwaited tells, by row and then by output, whether a later
	// row of the scan has an input.
	rowIndex  int
	isAwaited []bool
	// A writer's row has minWidth to maxWidth samples, so that it stays valid when computed channels at the end of
	// the list come and go.
	minWidth, maxWidth int
	split              splitScan
	// histories has an element per output. previousTimesMs holds, by channel, the time of the sample before an input's
	// newest, and 0 for any other channel.
	histories       []scanHistory
	previousTimesMs []int64
	scan            guardedScan
}

type computedState struct {
	// isPending means that an input has a sample that no evaluation has seen.
	isPending bool
	// isContinued keeps the result pending while those of an earlier timestamp are written.
	isContinued bool
	// isCut means that the writer has paused after the pending scan.
	isCut bool
	// disputeStartMs is the start of the range in which an input's held samples are disputed, or 0.
	disputeStartMs int64
}

// setComputedChannels follows each change of the channel list.
func (s *Sender) setComputedChannels() {
	channels, previous := s.spool.Schema().Channels, s.computed
	program, err := expression.Compile(channels)
	if s.reportError(err); err != nil {
		program = &expression.Program{}
	} else if previous.program != nil {
		program.InheritWindows(previous.program)
	}
	s.computed = computedChannels{program: program, states: make([]computedState, len(program.Outputs))}
	s.computed.histories = make([]scanHistory, len(program.Outputs))
	s.computed.previousTimesMs = make([]int64, len(channels))
	s.computed.split.isUsual = previous.split.isUsual
	s.computed.minWidth, s.computed.maxWidth = len(schema.TrimComputed(channels)), len(channels)
	if s.computed.minWidth == previous.minWidth {
		s.computed.maxWidth = max(len(channels), previous.maxWidth)
	}
	for _, output := range program.Outputs {
		s.computed.inputs = append(s.computed.inputs, output.Inputs...)
	}
	slices.Sort(s.computed.inputs)
	s.computed.inputs = slices.Compact(s.computed.inputs)
}

func hasAnySample(qualities []schema.Quality, channels []int) bool {
	return slices.ContainsFunc(channels, func(channel int) bool {
		return channel < len(qualities) && qualities[channel] != schema.Absent
	})
}

// planScan fills isAwaited. A second sample of an input begins another scan, so that no expression misses the first.
func (c *computedChannels) planScan(rows *schema.RowTable) {
	width := len(c.states)
	if c.rowIndex, c.isAwaited = -1, c.isAwaited[:0]; width == 0 || len(rows.Times) < 2 {
		return
	}
	c.isAwaited = append(c.isAwaited, make([]bool, width*len(rows.Times))...)
	sampled, start := make([]schema.Quality, rows.Width), 0
	for row := range rows.Times {
		qualities, _ := rows.Row(row)
		if slices.ContainsFunc(c.inputs, func(input int) bool {
			return input < rows.Width && min(qualities[input], sampled[input]) != schema.Absent
		}) {
			clear(sampled)
			start = row
		}
		for channel, quality := range qualities {
			sampled[channel] = max(sampled[channel], quality)
		}
		for position, output := range c.program.Outputs {
			if hasAnySample(qualities, output.Inputs) {
				for earlier := row - 1; earlier >= start && !c.isAwaited[earlier*width+position]; earlier-- {
					c.isAwaited[earlier*width+position] = true
				}
			}
		}
	}
}

// isDue reports whether the output at position has to be evaluated before the next row.
func (c *computedChannels) isDue(position int) bool {
	index := c.rowIndex*len(c.states) + position
	return c.states[position].isPending && !c.states[position].isContinued &&
		(index < 0 || index >= len(c.isAwaited) || !c.isAwaited[index])
}

// resetWindows follows a step of the timeline.
func (c *computedChannels) resetWindows() {
	for _, output := range c.program.Outputs {
		output.ResetWindows()
	}
}

// rowScan is the expression.Scan of a Sender's latest samples, and of those in its row that supersede them.
type rowScan Sender

func (r *rowScan) GetSample(channel int) expression.Sample {
	latest := (*Sender)(r).getLatest(channel)
	if r.row.Qualities[channel] != schema.Absent && r.row.TimeMs > latest.timeMs {
		value := schema.QualifiedValue{Quality: r.row.Qualities[channel], Value: r.row.Values[channel]}
		return expression.Sample{TimeMs: r.row.TimeMs, QualifiedValue: value}
	}
	return expression.Sample{TimeMs: latest.timeMs, QualifiedValue: latest.getValue()}
}

func (s *Sender) getLatest(channel int) *latestSample {
	current := s.spool.Schema()
	return &s.lanes[current.Channels[channel].Priority].latest[current.LaneIndexes[channel]]
}

// acceptRow completes s.row with computed samples and stores it.
func (s *Sender) acceptRow(now time.Duration, isCallerTime bool) error {
	if len(s.computed.states) > 0 && !s.row.IsCorrection && !s.timeline.isFuture(s.row.TimeMs, now) {
		s.followSplitScan(now, isCallerTime)
		s.notePendingInputs()
		s.addComputedSamples()
	}
	err := s.storeRow(now, isCallerTime)
	if s.writeComputedRows(now); !s.isInScan {
		s.EndScan(now)
	}
	return err
}

func (s *Sender) notePendingInputs() {
	for position, output := range s.computed.program.Outputs {
		state := &s.computed.states[position]
		for _, input := range output.Inputs {
			switch quality := s.row.Qualities[input]; {
			case quality == schema.DisputeMark:
				startMs := max(s.row.Values[input].GetDisputeStartMs(s.row.TimeMs), 1)
				if state.isPending = true; state.disputeStartMs == 0 || startMs < state.disputeStartMs {
					state.disputeStartMs = startMs
				}
			case quality != schema.Absent && s.row.TimeMs > s.getLatest(input).timeMs:
				state.isPending, s.computed.previousTimesMs[input] = true, s.getLatest(input).timeMs
			}
		}
	}
}

// findNewestInput returns the index and the time of the output's input with the newest sample.
func (s *Sender) findNewestInput(output *expression.Output) (newest int, timeMs int64) {
	timeMs = math.MinInt64
	for _, input := range output.Inputs {
		if sampleMs := (*rowScan)(s).GetSample(input).TimeMs; sampleMs > timeMs {
			newest, timeMs = input, sampleMs
		}
	}
	return newest, timeMs
}

// addComputedSamples evaluates the outputs that are due at the time of s.row.
func (s *Sender) addComputedSamples() {
	c := &s.computed
	for position, output := range c.program.Outputs {
		if !c.isDue(position) || s.awaitsInput(position) ||
			slices.ContainsFunc(output.Sources, func(source int) bool { return c.states[source].isPending }) {
			continue
		}
		_, inputMs := s.findNewestInput(output)
		latest, state := s.getLatest(output.Channel), c.states[position]
		if s.row.TimeMs != max(inputMs, latest.timeMs+1) {
			continue
		}
		c.states[position], c.scan = computedState{}, guardedScan{s, &c.histories[position]}
		c.scan.history.record(inputMs, c.split.isCut || state.isCut)
		sample := schema.QualifiedValue{
			Quality: schema.DisputeMark, Value: schema.Value(max(s.row.TimeMs-state.disputeStartMs, 0)),
		}
		if state.disputeStartMs != 0 {
			output.ResetWindows()
		} else if sample = output.Evaluate(&c.scan, s.row.TimeMs); inputMs < s.row.TimeMs &&
			sample == latest.getValue() {
			continue
		}
		s.row.Qualities[output.Channel], s.row.Values[output.Channel] = sample.Quality, sample.Value
	}
}

// writeComputedRows gives the outputs that are still due a row of their own, because they have waited for an
// input, or one has arrived after a newer one.
func (s *Sender) writeComputedRows(now time.Duration) {
	for position, output := range s.computed.program.Outputs {
		if !s.computed.isDue(position) || s.awaitsInput(position) {
			continue
		}
		clear(s.row.Qualities)
		clear(s.row.Values)
		input, inputMs := s.findNewestInput(output)
		isCallerTime := s.getLatest(input).isCallerTime
		s.row.TimeMs = max(inputMs, s.getLatest(output.Channel).timeMs+1)
		s.row.Provisional, s.row.IsCorrection = !isCallerTime && !s.timeline.mapped, false
		if s.addComputedSamples(); slices.Max(s.row.Qualities) == schema.Absent {
			continue
		}
		// The write of the input has reported what is wrong with its time.
		if err := s.storeRow(now, isCallerTime); !errors.Is(err, ErrTimestampBackward) &&
			!errors.Is(err, ErrTimestampFuture) {
			s.reportError(err)
		}
	}
}
