package export

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/table"
)

type csvEncoder struct {
	writer *csv.Writer
	Options
}

func newCSVEncoder(output io.Writer, options Options) encoder {
	writer := options.newCSVWriter(output)
	// The header stays in the buffer, so it cannot fail, and an error is sticky anyway.
	_ = writer.Write(append([]string{
		"stream", "time", "value", "bound", "unit", "quality", "gap_end", "time_resolution_ms", "gap_uncertain",
		"held", "disputed_value", "disputed_since",
	}, options.labels.header...))
	return csvEncoder{writer, options}
}

func (e csvEncoder) encode(r *record) error {
	var value, bound, gapEnd, gapUncertain string
	if r.Quality == client.Good {
		value, bound = e.convertNumber(r.Number.Format(r.kind)), e.formatFloat(r.Bound)
	} else if r.isGap() {
		gapEnd, gapUncertain = e.formatTime(r.gapEndMs), strconv.FormatBool(r.isGapUncertain)
	}
	disputedValue, disputedSince := e.formatDispute(r)
	return e.writer.Write(append([]string{
		table.EscapeFormula(r.stream), e.formatTime(r.TimeMs), value, bound, table.EscapeFormula(r.unit), r.label,
		gapEnd, strconv.FormatInt(r.timeResolutionMs, 10), gapUncertain, strconv.FormatBool(r.IsHeld),
		e.convertNumber(disputedValue), disputedSince,
	}, r.labels.cells...))
}

func (e csvEncoder) close() error {
	e.writer.Flush()
	return e.writer.Error()
}

type jsonEncoder struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
	Options
}

func newJSONEncoder(output io.Writer, options Options) encoder {
	buffer := bufio.NewWriter(output)
	return jsonEncoder{buffer, json.NewEncoder(buffer), options}
}

func (e jsonEncoder) encode(r *record) error {
	line := struct {
		Stream           string          `json:"stream"`
		Time             string          `json:"time"`
		Value            json.Number     `json:"value,omitempty"`
		IntValue         string          `json:"int_value,omitempty"`
		Bound            *float64        `json:"bound,omitempty"`
		Unit             string          `json:"unit"`
		Quality          string          `json:"quality"`
		GapEnd           string          `json:"gap_end,omitempty"`
		TimeResolutionMs int64           `json:"time_resolution_ms,omitempty"`
		IsGapUncertain   bool            `json:"gap_uncertain,omitempty"`
		IsHeld           bool            `json:"held,omitempty"`
		DisputedValue    string          `json:"disputed_value,omitempty"`
		DisputedSince    string          `json:"disputed_since,omitempty"`
		Labels           json.RawMessage `json:"labels,omitempty"`
	}{
		Stream: r.stream, Time: e.formatTime(r.TimeMs), Unit: r.unit, Quality: r.label,
		TimeResolutionMs: r.timeResolutionMs, IsHeld: r.IsHeld, Labels: json.RawMessage(r.labels.object),
	}
	line.DisputedValue, line.DisputedSince = e.formatDispute(r)
	switch {
	case r.isGap():
		line.GapEnd, line.IsGapUncertain = e.formatTime(r.gapEndMs), r.isGapUncertain
	case r.Quality != client.Good:
	case r.kind == client.Float:
		line.Value, line.Bound = json.Number(r.Number.Format(r.kind)), &r.Bound
	default:
		line.IntValue, line.Bound = r.Number.Format(r.kind), &r.Bound
	}
	return e.encoder.Encode(&line)
}

func (e jsonEncoder) close() error { return e.buffer.Flush() }
