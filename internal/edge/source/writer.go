package source

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// warningInterval is the shortest time between two warnings with one key.
	warningInterval = 10 * time.Second
	// maxArrivalLeadMs is how far after its arrival a sample may be stamped, so that it gets a millisecond
	// of its own, while a later sample of its channel is waiting.
	maxArrivalLeadMs = 50
)

// A warning's key is a channel index or one of these.
const (
	connectWarning = -1 - iota
	recordWarning
	sinkWarning
	delayWarning
	retainedWarning
	clockWarning
)

// rowWriter collects readings into rows for a Sink, and limits the rate of warnings.
type rowWriter struct {
	*Source
	sink Sink
	// readings is the current row. A channel without a sample is Absent.
	readings  []record.Reading
	qualities []schema.Quality
	values    []schema.Value
	// hasNewChannels means that the sink has yet to learn of a changed type or interval.
	hasNewChannels bool
	// isConnected is set once the current session has reached its peer.
	isConnected bool
	// hasSourceError means that the sink holds the error of an earlier session.
	hasSourceError bool
	sinkError      error
	// arrivalTimesMs holds each channel's last time that was derived from an arrival.
	arrivalTimesMs []int64
	warnings       map[int]warningState
}

type warningState struct {
	logged          time.Time
	suppressedCount int
}

func newRowWriter(s *Source, sink Sink) *rowWriter {
	count := len(s.channels)
	return &rowWriter{
		Source:         s,
		sink:           sink,
		readings:       make([]record.Reading, count),
		warnings:       map[int]warningState{},
		qualities:      make([]schema.Quality, count),
		values:         make([]schema.Value, count),
		arrivalTimesMs: make([]int64, count),
	}
}

func (w *rowWriter) reportConnected(attributes ...any) {
	w.isConnected = true
	w.logger.Info("connected to the source", attributes...)
}

func (w *rowWriter) setSourceError(err error) {
	w.hasSourceError = err != nil
	w.sink.SetSourceError(err)
}

// widenKind gives kind to an exact channel whose type the channel list leaves open. A Float stays one.
func (w *rowWriter) widenKind(channelIndex int, kind schema.Kind) {
	channel := &w.channels[channelIndex]
	if !channel.HasType && channel.Kind != schema.Float && channel.Kind != kind {
		channel.Kind, w.hasNewChannels = kind, true
		w.logger.Info("the source has decided a channel's type", "channel", channel.Name, "type", table.KindNames[kind])
	}
}

// raiseInterval makes staleness allow for a peer that delivers a channel more slowly than requested.
func (w *rowWriter) raiseInterval(channelIndex int, interval time.Duration) {
	if channel := &w.channels[channelIndex]; interval > channel.Interval {
		channel.Interval, w.hasNewChannels = interval, true
		w.warn(channelIndex, "the source is slower than the channel's interval, which is raised", nil,
			"channel", channel.Name, "interval", interval.String())
	}
}

// convertReading scales the channel's reading. A number that does not fit the channel is a sensor fault.
func (w *rowWriter) convertReading(index int) {
	channel := &w.channels[index]
	scaled, value := channel.Scale(w.readings[index]), schema.Value(0)
	if scaled.Quality == schema.Good {
		if scaled.Number.IsFinite() && scaled.Number.Kind != schema.Int {
			w.widenKind(index, scaled.Number.Kind)
		}
		scaled.Quality, value, scaled.Problem = scaled.Number.ConvertTo(channel.Kind, channel.Bound)
	}
	w.qualities[index], w.values[index] = scaled.Quality, value
	w.readings[index].Problem = scaled.Problem
	if scaled.Problem != nil && w.probe == nil {
		w.warn(index, "a channel has no valid value", scaled.Problem, "channel", channel.Name)
	}
}

// writeMeasuredRow writes the current row at a time that is derived from the sink's clock.
func (w *rowWriter) writeMeasuredRow(timeMs int64) error { return w.writeRow(timeMs, false) }

// writeRow writes the current row unless it is empty, and starts a new one.
func (w *rowWriter) writeRow(timeMs int64, isPeerTime bool) error {
	defer w.discardRow()
	for index := range w.readings {
		if w.readings[index].Quality != schema.Absent {
			w.convertReading(index)
		}
	}
	if slices.Max(w.qualities) == schema.Absent {
		return nil
	}
	if w.hasSourceError {
		w.setSourceError(nil)
	}
	if w.hasNewChannels {
		w.hasNewChannels, w.sinkError = false, w.sink.SetChannels(w.ListChannels())
		if w.sinkError != nil {
			return w.sinkError
		}
	}
	if w.probe != nil {
		w.probe.addRow(w, timeMs, isPeerTime)
	}
	write := w.sink.WriteMeasuredRow
	if isPeerTime {
		write = w.sink.WriteRow
	}
	if err := write(timeMs, w.qualities, w.values); device.IsWarning(err) {
		w.warn(sinkWarning, "the device took a row with a warning", err)
	} else {
		w.sinkError = err
	}
	return w.sinkError
}

func (w *rowWriter) discardRow() {
	clear(w.readings)
	clear(w.qualities)
	clear(w.values)
}

// writeRecords writes one row for each distinct time of each record.
func (w *rowWriter) writeRecords(records ...record.Record) error {
	lastRecordByChannel := map[int]int{}
	for position := 1; position < len(records); position++ {
		for _, sample := range records[position].Samples {
			lastRecordByChannel[sample.Channel] = position
		}
	}
	for position, r := range records {
		slices.SortStableFunc(r.Samples, func(a, b record.Sample) int { return cmp.Compare(a.Time.Ms, b.Time.Ms) })
		for start, end := 0, 0; start < len(r.Samples); start = end {
			rowTime, isSuperseded := r.Samples[start].Time, true
			for ; end < len(r.Samples) && r.Samples[end].Time == rowTime; end++ {
				sample := &r.Samples[end]
				w.readings[sample.Channel] = sample.Reading
				isSuperseded = isSuperseded && lastRecordByChannel[sample.Channel] > position
			}
			if rowTime.Kind == record.ArrivalTime {
				rowTime.Ms = w.assignArrivalTime(r.Samples[start:end], r.Arrival, isSuperseded)
			}
			if err := w.writeRow(rowTime.Ms, rowTime.Kind == record.UnixTime); err != nil {
				return err
			}
		}
	}
	return nil
}

// assignArrivalTime returns the time of samples that have none, and waits until it has come. Only one
// sample of a channel per millisecond can become live, so a burst is spread over the following
// milliseconds. In a longer burst, the superseded samples share a time and reach history only.
func (w *rowWriter) assignArrivalTime(samples []record.Sample, arrival time.Time, isSuperseded bool) int64 {
	arrivalMs := w.sink.Now().Add(-time.Since(arrival)).UnixMilli()
	timeMs := arrivalMs
	for _, sample := range samples {
		timeMs = max(timeMs, w.arrivalTimesMs[sample.Channel]+1)
	}
	if isSuperseded && timeMs > arrivalMs+maxArrivalLeadMs {
		timeMs--
	}
	for _, sample := range samples {
		w.arrivalTimesMs[sample.Channel] = timeMs
	}
	time.Sleep(time.UnixMilli(timeMs).Sub(w.sink.Now()))
	return timeMs
}

func (w *rowWriter) warn(key int, message string, err error, attributes ...any) {
	state := w.warnings[key]
	if time.Since(state.logged) < warningInterval {
		state.suppressedCount++
	} else {
		if err != nil {
			attributes = append(attributes, "error", err)
		}
		w.logger.Warn(message, append(attributes, "suppressed_count", state.suppressedCount)...)
		state = warningState{logged: time.Now()}
	}
	w.warnings[key] = state
}
