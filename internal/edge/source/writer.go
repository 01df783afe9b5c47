package source

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// warningInterval is the shortest time between two warnings with one key.
const warningInterval = 10 * time.Second

// A warning's key is a channel index or one of these.
const (
	connectWarning = -1 - iota
	recordWarning
	sinkWarning
)

// reading is a sample before its conversion to the channel's type. number is set if quality is
// Good. problem explains any other quality that the operator should know about.
type reading struct {
	quality schema.Quality
	number  table.Number
	problem error
}

// newReading returns number as a good reading, or a sensor fault if err is set.
func newReading(number table.Number, err error) reading {
	if err != nil {
		return reading{quality: schema.SensorFault, problem: err}
	}
	return reading{quality: schema.Good, number: number}
}

// scaling converts a raw value to the channel's unit.
type scaling struct{ scale, offset float64 }

func parseScaling(row *table.ChannelRow) (scaling, error) {
	scale, scaleErr := row.ParseField("scale", 1)
	offset, offsetErr := row.ParseField("offset", 0)
	return scaling{scale, offset}, cmp.Or(scaleErr, offsetErr)
}

// apply leaves an unscaled number alone, so that a 64-bit integer stays exact.
func (s scaling) apply(number table.Number) table.Number {
	if s == (scaling{scale: 1}) {
		return number
	}
	return table.NewFloat(float64(number.Float()*s.scale) + s.offset)
}

// rowWriter collects readings into rows for a Sink, and limits the rate of warnings.
type rowWriter struct {
	channels  []schema.Channel
	scalings  []scaling
	sink      Sink
	logger    *slog.Logger
	qualities []schema.Quality
	values    []schema.Value
	// isConnected is set once the current session has reached its peer.
	isConnected bool
	sinkError   error
	// lastArrivalMs is the time given to the last record without a timestamp.
	lastArrivalMs int64
	warnings      map[int]warningState
}

type warningState struct {
	logged          time.Time
	suppressedCount int
}

func newRowWriter(s *Source, sink Sink) *rowWriter {
	return &rowWriter{
		channels: s.Channels, scalings: s.scalings, sink: sink, logger: s.logger, warnings: map[int]warningState{},
		qualities: make([]schema.Quality, len(s.Channels)), values: make([]schema.Value, len(s.Channels)),
	}
}

func (w *rowWriter) reportConnected() {
	w.isConnected = true
	w.logger.Info("connected to the source")
}

// setReading puts r in the current row. A number that does not fit the channel is a sensor fault.
func (w *rowWriter) setReading(channelIndex int, r reading) {
	channel, value := &w.channels[channelIndex], schema.Value(0)
	if r.quality == schema.Good {
		r.quality, value, r.problem = w.scalings[channelIndex].apply(r.number).ConvertTo(channel.Kind, channel.Bound)
	}
	w.qualities[channelIndex], w.values[channelIndex] = r.quality, value
	if r.problem != nil {
		w.warn(channelIndex, "a channel has no valid value", r.problem, "channel", channel.Name)
	}
}

// writeMeasuredRow writes the current row at a time that is derived from the sink's clock.
func (w *rowWriter) writeMeasuredRow(timeMs int64) error {
	return w.writeRow(w.sink.WriteMeasuredRow, timeMs)
}

// writeRow passes the current row to write unless it is empty, and starts a new one.
func (w *rowWriter) writeRow(write func(int64, []schema.Quality, []schema.Value) error, timeMs int64) error {
	if slices.Max(w.qualities) != schema.Absent {
		if err := write(timeMs, w.qualities, w.values); err != nil && device.IsWarning(err) {
			w.warn(sinkWarning, "the device took a row with a warning", err)
		} else {
			w.sinkError = err
		}
	}
	w.discardRow()
	return w.sinkError
}

func (w *rowWriter) discardRow() {
	clear(w.qualities)
	clear(w.values)
}

func (w *rowWriter) warn(key int, message string, err error, attributes ...any) {
	state := w.warnings[key]
	if time.Since(state.logged) < warningInterval {
		state.suppressedCount++
	} else {
		w.logger.Warn(message, append(attributes, "error", err, "suppressed_count", state.suppressedCount)...)
		state = warningState{logged: time.Now()}
	}
	w.warnings[key] = state
}
