package source

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/assembler"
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
	disputeWarning
	readWarning
	adaptationWarning
	lossWarning
	deadLetterWarning
)

// rowWriter collects readings into rows for a Sink, and limits the rate of warnings.
type rowWriter struct {
	*Source
	sink Sink
	// readings is the current row. A channel without a sample is Absent.
	readings []record.Reading
	row      assembler.Scan
	// hasNewChannels means that the sink has yet to learn of a changed type or interval.
	hasNewChannels bool
	// isConnected is set once the current session has reached its peer.
	isConnected bool
	// hasSourceError means that the sink holds the error of an earlier session.
	hasSourceError bool
	sinkError      error
	// saveFailedAt is the time of the last failure of flushAdaptations.
	saveFailedAt time.Time
	// estimatedEndMs is the time before which scans are marked as estimated.
	estimatedEndMs int64
	// estimatesPeerTimes marks the scans with the peer's own times.
	estimatesPeerTimes bool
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

// canChangeKind reports whether the channel list leaves the type open, and that is neither kind nor Float.
func canChangeKind(channel *record.Channel, kind schema.Kind) bool {
	return !channel.HasType && channel.Kind != schema.Float && channel.Kind != kind
}

func (w *rowWriter) widenKind(channelIndex int, kind schema.Kind) {
	channel := &w.channels[channelIndex]
	if canChangeKind(channel, kind) {
		channel.Kind, w.hasNewChannels = kind, true
		w.logger.Info("the source has decided a channel's type", "channel", channel.Name, "type", table.KindNames[kind])
	}
}

// chooseKind returns the channel's type after reading. Neither Int nor Uint contains the other, so a negative
// integer changes a Uint back.
func chooseKind(channel *record.Channel, reading record.Reading) schema.Kind {
	if scaled := channel.Scale(reading); scaled.Quality == schema.Good && scaled.Number.IsFinite() &&
		(scaled.Number.Kind != schema.Int || scaled.Number.Float() < 0) && canChangeKind(channel, scaled.Number.Kind) {
		return scaled.Number.Kind
	}
	return channel.Kind
}

func (w *rowWriter) adaptKind(channelIndex int, reading record.Reading) {
	w.widenKind(channelIndex, chooseKind(&w.channels[channelIndex], reading))
}

// scaleReading makes a number that does not fit the channel a sensor fault.
func scaleReading(channel *record.Channel, reading record.Reading) (scaled record.Reading, value schema.Value) {
	if scaled = channel.Scale(reading); scaled.Quality == schema.Good {
		scaled.Quality, value, scaled.Problem = scaled.Number.ConvertTo(channel.Kind)
	}
	return scaled, value
}

// convertSample scales a reading, and reports its problem.
func (w *rowWriter) convertSample(sample record.Sample) (schema.Quality, schema.Value) {
	channel := &w.channels[sample.Channel]
	scaled, value := scaleReading(channel, sample.Reading)
	if w.probe != nil {
		sample.Problem = scaled.Problem
		w.probe.addSample(w, sample, scaled.Quality, value)
	} else if scaled.Problem != nil {
		w.warn(sample.Channel, "a channel has no valid value", scaled.Problem, "channel", channel.Name)
	}
	return scaled.Quality, value
}

// updateChannels tells the sink of changed types and intervals.
func (w *rowWriter) updateChannels() error {
	if w.hasNewChannels {
		w.hasNewChannels, w.sinkError = false, w.sink.SetChannels(w.ListChannels())
		w.advisor = advisor{}
	}
	return w.sinkError
}

func (w *rowWriter) writeScan(scan *assembler.Scan, isPeerTime bool) error {
	if w.hasSourceError {
		w.setSourceError(nil)
	}
	w.sink.SetTimesEstimated(w.estimatesPeerTimes || !isPeerTime && scan.Times[0] < w.estimatedEndMs)
	if err := w.sink.WriteScan(scan, isPeerTime); device.IsWarning(err) {
		w.warn(sinkWarning, "the device took a row with a warning", err)
	} else {
		w.sinkError = err
	}
	w.flushAdaptations()
	return w.sinkError
}

// writeMeasuredRow writes the current row at a time that is derived from the sink's clock.
func (w *rowWriter) writeMeasuredRow(timeMs int64) error { return w.writeRow(record.Time{Ms: timeMs}) }

// writeRow writes the current row unless it is empty, and starts a new one.
func (w *rowWriter) writeRow(rowTime record.Time) error {
	defer w.discardRow()
	w.row.Reset(len(w.channels))
	qualities, values := w.row.AppendRow(rowTime.Ms)
	for index, reading := range w.readings {
		if reading.Quality != schema.Absent {
			w.adaptKind(index, reading)
			sample := record.Sample{Channel: index, Reading: reading, Time: rowTime}
			qualities[index], values[index] = w.convertSample(sample)
		}
	}
	if slices.Max(qualities) == schema.Absent {
		return nil
	}
	if err := w.updateChannels(); err != nil {
		return err
	}
	return w.writeScan(&w.row, rowTime.Kind == record.UnixTime)
}

func (w *rowWriter) discardRow() { clear(w.readings) }

// writeRecord writes one row for each distinct time of r.
func (w *rowWriter) writeRecord(r record.Record) error {
	samples := w.assignTimes(r)
	for index, sample := range samples {
		w.readings[sample.Channel] = sample.Reading
		if index+1 < len(samples) && samples[index+1].Time == sample.Time {
			continue
		}
		if err := w.writeRow(sample.Time); err != nil {
			return err
		}
	}
	return nil
}

// assignTimes returns the samples of records, each record's in order of time. Those without a time get one from the
// sink's clock.
func (w *rowWriter) assignTimes(records ...record.Record) (samples []record.Sample) {
	lastRecordByChannel := map[int]int{}
	for position := 1; position < len(records); position++ {
		for _, sample := range records[position].Samples {
			lastRecordByChannel[sample.Channel] = position
		}
	}
	for position, r := range records {
		slices.SortStableFunc(r.Samples, func(a, b record.Sample) int { return cmp.Compare(a.Time.Ms, b.Time.Ms) })
		count, isSuperseded := 0, true
		for ; count < len(r.Samples) && r.Samples[count].Time.Kind == record.ArrivalTime; count++ {
			isSuperseded = isSuperseded && lastRecordByChannel[r.Samples[count].Channel] > position
		}
		if count > 0 {
			w.assignArrivalTime(r.Samples[:count], r.Arrival, isSuperseded)
		}
		samples = append(samples, r.Samples...)
	}
	return samples
}

// assignArrivalTime gives a time to samples that have none, and waits until it has come. Only one
// sample of a channel per millisecond can become live, so a burst is spread over the following
// milliseconds. In a longer burst, the superseded samples share a time and reach history only.
func (w *rowWriter) assignArrivalTime(samples []record.Sample, arrival time.Time, isSuperseded bool) {
	arrivalMs := w.sink.Now().Add(-time.Since(arrival)).UnixMilli()
	timeMs := arrivalMs
	for _, sample := range samples {
		timeMs = max(timeMs, w.arrivalTimesMs[sample.Channel]+1)
	}
	if isSuperseded && timeMs > arrivalMs+maxArrivalLeadMs {
		timeMs--
	}
	for index := range samples {
		samples[index].Time.Ms, w.arrivalTimesMs[samples[index].Channel] = timeMs, timeMs
	}
	time.Sleep(time.UnixMilli(timeMs).Sub(w.sink.Now()))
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
