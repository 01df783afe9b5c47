package eval

import (
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// epochMs is added to row times, so that timestamps cost as much as real Unix times.
const epochMs = 1_800_000_000_000

// laneRun encodes one lane, decodes it, and compares the result with the readings.
type laneRun struct {
	lane schema.Lane
	// Frames that start at widenMs or later use max_bound.
	widenMs       int64
	intervalMs    int64
	encoder       *codec.Encoder
	decoder       *codec.Decoder
	rows, decoded schema.Block
	// history receives the decoded rows, unless it is nil.
	history *schema.Block
	frame   []byte

	payload                         *meter
	violationCount, correctionCount *int64
}

func newLaneRun(lane schema.Lane, identity uint64, newEncoder func([]schema.Channel, uint64) *codec.Encoder,
	interval time.Duration, payload *meter, violationCount *int64,
) *laneRun {
	return &laneRun{
		lane: lane, widenMs: math.MaxInt64, intervalMs: interval.Milliseconds(), rows: schema.Block{Width: len(lane.Channels)},
		encoder: newEncoder(lane.Channels, identity), decoder: codec.NewDecoder(lane.Channels, identity),
		payload: payload, violationCount: violationCount, correctionCount: new(int64),
	}
}

func (r *laneRun) addRow(row *schema.Block) error {
	if !slices.ContainsFunc(r.lane.Indexes, func(index int) bool { return row.Qualities[index] != schema.Absent }) {
		return nil
	}
	timeMs := epochMs + row.Times[0]
	if times := r.rows.Times; len(times) > 0 && (timeMs-times[0] >= r.intervalMs || len(times) == codec.GetRowLimit(r.rows.Width)) {
		if err := r.flush(); err != nil {
			return err
		}
	}
	qualities, values := r.rows.AppendRow(timeMs)
	for channel, index := range r.lane.Indexes {
		qualities[channel], values[channel] = row.Qualities[index], row.Values[index]
	}
	return nil
}

func (r *laneRun) flush() error {
	times := r.rows.Times
	if len(times) == 0 {
		return nil
	}
	var level uint8
	if times[0] >= r.widenMs {
		level = schema.MaxLevel
	}
	r.frame = r.encoder.Encode(r.frame[:0], &r.rows, schema.Parameters{Level: level})
	previousCorrectionCount := r.decoder.CorrectionCount()
	if _, err := r.decoder.Decode(r.frame, &r.decoded); err != nil {
		return err
	}
	if !slices.Equal(times, r.decoded.Times) {
		return fmt.Errorf("the frame at %d ms decodes to other times", times[0]-epochMs)
	}
	*r.correctionCount += int64(r.decoder.CorrectionCount() - previousCorrectionCount)
	*r.violationCount += countViolations(r.lane.Channels, level, &r.rows, &r.decoded)
	r.payload.spreadBits(times[0]-epochMs, times[len(times)-1]-epochMs, 8*int64(len(r.frame)))
	if h := r.history; h != nil {
		h.Width, h.Times = r.decoded.Width, append(h.Times, r.decoded.Times...)
		h.Qualities, h.Values = append(h.Qualities, r.decoded.Qualities...), append(h.Values, r.decoded.Values...)
	}
	r.rows.Reset(r.rows.Width)
	return nil
}

// countViolations counts the decoded samples with a wrong quality, bound or value.
func countViolations(channels []schema.Channel, level uint8, readings, decoded *schema.Block) (count int64) {
	for index, quality := range readings.Qualities {
		channel, bound := &channels[index%len(channels)], decoded.Bounds[index]
		value, reading := decoded.Values[index], readings.Values[index]
		isWithinBound := value == reading || channel.Kind == schema.Float && math.Abs(value.Float()-reading.Float()) <= bound
		if decoded.Qualities[index] != quality || !isWithinBound || !(bound <= channel.BoundAt(level)) {
			count++
		}
	}
	return count
}
