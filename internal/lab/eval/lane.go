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

// confirmationDelayMs is the time from a frame to its acknowledgement on a link with 300 ms of delay.
const confirmationDelayMs = 800

// laneRun encodes one lane, decodes it, and compares the result with the readings.
type laneRun struct {
	// The device has written writtenCount rows, of which frames cover coveredCount. rowEnds holds writtenCount as it
	// was after each buffered row.
	writtenCount, coveredCount uint64
	rowEnds                    []uint64

	lane schema.Lane
	// Frames that end at widenMs or later use max_bound.
	widenMs       int64
	intervalMs    int64
	encoder       *codec.Encoder
	decoder       *codec.Decoder
	rows, decoded schema.RowTable
	// startMs is the time of the first row since the last frame.
	startMs int64
	// high is the lane that frames may refer to, or nil.
	high *laneRun
	// unconfirmedMs holds the times of the frames after the first confirmedCount.
	unconfirmedMs  []int64
	confirmedCount uint64
	// history receives the decoded rows, unless it is nil.
	history *schema.RowTable
	frame   []byte
	blocks  blockMeter

	payload                                         *meter
	violationCount, correctionCount, frameByteCount *int64
}

func newLaneRun(lane schema.Lane, identity uint64, newEncoder func([]schema.Channel, uint64) *codec.Encoder,
	interval time.Duration, payload *meter, violationCount *int64,
) *laneRun {
	var priority schema.Priority
	if len(lane.Channels) > 0 {
		priority = lane.Channels[0].Priority
	}
	encoder := newEncoder(lane.Channels, identity)
	encoder.AllowCompactMarks(true)
	return &laneRun{
		lane:            lane,
		widenMs:         math.MaxInt64,
		intervalMs:      interval.Milliseconds(),
		rows:            schema.RowTable{Width: len(lane.Channels)},
		encoder:         encoder,
		decoder:         codec.NewDecoder(lane.Channels, identity),
		payload:         payload,
		violationCount:  violationCount,
		correctionCount: new(int64),
		frameByteCount:  new(int64),
		blocks:          newBlockMeter(priority, interval),
	}
}

// setModel gives both ends model, which may be nil. Frames may then refer to high, unless that is nil.
func (r *laneRun) setModel(model *codec.Model, high *laneRun) {
	if model != nil {
		r.encoder.SetModel(model)
		r.decoder.SetModelResolver(func(codec.ModelHash) (*codec.Model, error) { return model, nil })
		r.high = high
	}
}

func hasSample(row *schema.RowTable, indexes []int) bool {
	return slices.ContainsFunc(indexes, func(index int) bool { return row.Qualities[index] != schema.Absent })
}

func (r *laneRun) addRow(row *schema.RowTable) error {
	timeMs := epochMs + row.Times[0]
	r.writtenCount++
	for len(r.unconfirmedMs) > 0 && timeMs-r.unconfirmedMs[0] >= confirmationDelayMs {
		r.unconfirmedMs, r.confirmedCount = r.unconfirmedMs[1:], r.confirmedCount+1
		r.encoder.ConfirmFrames(r.confirmedCount)
	}
	if !hasSample(row, r.lane.Indexes) {
		return nil
	}
	times := r.rows.Times
	if len(times) > 0 && (timeMs-r.startMs >= r.intervalMs || len(times) == codec.GetRowLimit(r.rows.Width)) {
		if err := r.sendFrame(r.countReferencedRows()); err != nil {
			return err
		}
		r.startMs, r.unconfirmedMs = timeMs, append(r.unconfirmedMs, timeMs)
	} else if len(times) == 0 {
		r.startMs = timeMs
	}
	r.rowEnds = append(r.rowEnds, r.writtenCount)
	qualities, values := r.rows.AppendRow(timeMs)
	for channel, index := range r.lane.Indexes {
		qualities[channel], values[channel] = row.Qualities[index], row.Values[index]
	}
	return nil
}

func (r *laneRun) countReferencedRows() int {
	if r.high == nil {
		return len(r.rows.Times)
	}
	return r.encoder.CountRowsToSend(r.high.encoder, r.rows.Times)
}

func (r *laneRun) flush() error {
	if len(r.rows.Times) == 0 {
		return nil
	}
	return r.sendFrame(len(r.rows.Times))
}

// sendFrame sends the first rowCount buffered rows.
func (r *laneRun) sendFrame(rowCount int) error {
	times, sampleCount := r.rows.Times[:rowCount], rowCount*r.rows.Width
	rows := schema.RowTable{
		Width: r.rows.Width, Times: times, Qualities: r.rows.Qualities[:sampleCount],
		Values: r.rows.Values[:sampleCount],
	}
	if r.high != nil {
		r.encoder.SetReference(r.high.encoder)
		r.decoder.SetReference(r.high.decoder)
	}
	var level uint8
	if times[len(times)-1] >= r.widenMs {
		level = schema.MaxLevel
	}
	covered := schema.FrameRows{IsStated: true, Start: r.coveredCount, End: r.rowEnds[rowCount-1]}
	r.coveredCount, r.rowEnds = covered.End, slices.Delete(r.rowEnds, 0, rowCount)
	r.frame = r.encoder.Encode(r.frame[:0], &rows, schema.Parameters{Level: level, Rows: covered})
	previousCorrectionCount := r.decoder.CorrectionCount()
	if _, err := r.decoder.Decode(r.frame, &r.decoded); err != nil {
		return err
	}
	if !slices.Equal(times, r.decoded.Times) {
		return fmt.Errorf("the frame at %d ms decodes to other times", times[0]-epochMs)
	}
	*r.correctionCount += int64(r.decoder.CorrectionCount() - previousCorrectionCount)
	*r.violationCount += countViolations(r.lane.Channels, level, &rows, &r.decoded)
	r.payload.spreadBits(times[0]-epochMs, times[len(times)-1]-epochMs, 8*int64(r.blocks.addFrame(r.frame)))
	if h := r.history; h != nil {
		h.Width, h.Times = r.decoded.Width, append(h.Times, r.decoded.Times...)
		h.Qualities, h.Values = append(h.Qualities, r.decoded.Qualities...), append(h.Values, r.decoded.Values...)
	}
	*r.frameByteCount += int64(len(r.frame))
	r.rows.Times = slices.Delete(r.rows.Times, 0, rowCount)
	r.rows.Qualities = slices.Delete(r.rows.Qualities, 0, sampleCount)
	r.rows.Values = slices.Delete(r.rows.Values, 0, sampleCount)
	return nil
}

// countViolations counts the decoded samples with a wrong quality, bound or value.
func countViolations(channels []schema.Channel, level uint8, readings, decoded *schema.RowTable) (count int64) {
	for index, quality := range readings.Qualities {
		channel, bound := &channels[index%len(channels)], decoded.Bounds[index]
		value, reading := decoded.Values[index], readings.Values[index]
		isWithinBound := value == reading ||
			channel.Kind == schema.Float && math.Abs(value.Float()-reading.Float()) <= bound
		// A widened frame can flag a measured number as held.
		if bound > channel.Bound && quality == schema.Good && decoded.Qualities[index] == schema.Held {
			quality = schema.Held
		}
		if decoded.Qualities[index] != quality || !isWithinBound || !(bound <= channel.BoundAt(level)) {
			count++
		}
	}
	return count
}
