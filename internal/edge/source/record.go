package source

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	maxJSONDepth  = 32
	maxPathLength = 1024
	// maxLoggedNameCount limits the field names in one message.
	maxLoggedNameCount = 10
)

// record is a CSV row or a JSON object: readings by name.
type record struct {
	// timeMs is 0 if the record has no timestamp.
	timeMs int64
	// timeName is the one of names that holds the timestamp.
	timeName string
	names    []string
	readings []reading
}

// parseJSONRecord names each scalar of a JSON document by its path, such as "rotor.speed" or
// "blades.0". A document that is itself a scalar has the name "". timeField is the path of the
// timestamp; if it is empty, the timestamp is optional and has one of the usual names.
func parseJSONRecord(document []byte, timeField string) (record, error) {
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	var root any
	if err := decoder.Decode(&root); err != nil {
		return record{}, fmt.Errorf("parse JSON: %s", err.Error()) // Not wrapped: io.EOF here is not the end of the input.
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return record{}, errors.New("text follows the JSON value")
	}
	scalars := map[string]any{}
	if err := flattenJSON(root, "", 0, scalars); err != nil {
		return record{}, err
	}
	r := record{names: slices.Sorted(maps.Keys(scalars))}
	for _, name := range r.names {
		r.readings = append(r.readings, convertJSONScalar(scalars[name]))
	}
	timeIndex := table.FindName(r.names, listTimeNames(timeField)...)
	if timeIndex < 0 {
		if timeField != "" {
			return record{}, fmt.Errorf("the record has no field %q, which source.time_field names", timeField)
		}
		return r, nil
	}
	var err error
	r.timeName = r.names[timeIndex]
	if r.timeMs, err = parseRecordTime(r.readings[timeIndex], fmt.Sprint(scalars[r.timeName])); err != nil {
		return record{}, fmt.Errorf("field %q: %w", r.timeName, err)
	}
	return r, nil
}

func listTimeNames(timeField string) []string {
	if timeField != "" {
		return []string{timeField}
	}
	return table.TimeColumnNames
}

func flattenJSON(node any, path string, depth int, scalars map[string]any) error {
	if depth > maxJSONDepth || len(path) > maxPathLength {
		return fmt.Errorf("the JSON value is nested deeper than %d levels or has a path of more than %d bytes", maxJSONDepth, maxPathLength)
	}
	prefix := path
	if depth > 0 {
		prefix += "."
	}
	switch node := node.(type) {
	case map[string]any:
		for key, child := range node {
			if err := flattenJSON(child, prefix+key, depth+1, scalars); err != nil {
				return err
			}
		}
	case []any:
		for index, child := range node {
			if err := flattenJSON(child, prefix+strconv.Itoa(index), depth+1, scalars); err != nil {
				return err
			}
		}
	default:
		if _, exists := scalars[path]; exists {
			return fmt.Errorf("two fields have the path %q", path)
		}
		scalars[path] = node
	}
	return nil
}

// convertJSONScalar also accepts a number in a string, which is how JSON carries NaN and 64-bit integers.
func convertJSONScalar(scalar any) reading {
	if scalar == nil {
		return reading{quality: schema.NoData}
	}
	return newReading(table.ParsePlainNumber(strings.TrimSpace(fmt.Sprint(scalar))))
}

// parseRecordTime converts a field that is either a Unix time or, as text, a date and time. The
// unit of a Unix time follows from its magnitude, because only one gives a year from 2001 to 2286.
func parseRecordTime(field reading, text string) (int64, error) {
	if field.quality != schema.Good {
		timestamp, err := table.ParseTimestamp(text, time.Local)
		if err == nil && timestamp.Unix() <= 0 {
			err = fmt.Errorf("%q is not after 1970", text)
		}
		return timestamp.UnixMilli(), err
	}
	for _, unitsPerSecond := range []float64{1, 1e3, 1e6, 1e9} {
		if seconds := field.number.Float() / unitsPerSecond; seconds >= 1e9 && seconds < 1e10 {
			return int64(seconds*1000 + 0.5), nil
		}
	}
	return 0, fmt.Errorf("%s is not a Unix time; leave the field out to use the time of arrival", text)
}

// recordMapper assigns the fields of records to channels.
type recordMapper struct {
	// addresses[i] is the field name of the channel at channelIndexes[i].
	addresses      []string
	channelIndexes []int
	// matches holds an index into addresses, or -1, for each of the previous record's names.
	names   []string
	matches []int
	// hasWarned means that warnAboutUnmatchedFields has logged.
	hasWarned bool
}

func (m *recordMapper) addChannel(row *table.ChannelRow, channelIndex int, address string) error {
	if slices.Contains(m.addresses, address) {
		return row.NewError("address", fmt.Errorf("another channel also has the address %q", address))
	}
	m.addresses, m.channelIndexes = append(m.addresses, address), append(m.channelIndexes, channelIndex)
	return nil
}

// setReadings adds r's readings to the writer's row, and reports whether any field matched.
func (m *recordMapper) setReadings(r record, writer *rowWriter) bool {
	if !slices.Equal(m.names, r.names) {
		m.names, m.matches = r.names, table.MatchChannels(r.names, m.addresses)
		for position, match := range m.matches {
			// A field with the exact address wins over one that differs in letter case.
			if match >= 0 && r.names[position] != m.addresses[match] && slices.Contains(r.names, m.addresses[match]) {
				m.matches[position] = -1
			}
		}
		m.warnAboutUnmatchedFields(r.timeName, writer.logger)
	}
	hasMatch := false
	for position, match := range m.matches {
		if match >= 0 {
			writer.setReading(m.channelIndexes[match], r.readings[position])
			hasMatch = true
		}
	}
	return hasMatch
}

// warnAboutUnmatchedFields logs once if a record both lacks a channel and has a field that no
// channel takes, as it does after a misspelling.
func (m *recordMapper) warnAboutUnmatchedFields(timeName string, logger *slog.Logger) {
	if m.hasWarned {
		return
	}
	var unmatched []string
	matchCount := 0
	for position, name := range m.names {
		if m.matches[position] >= 0 {
			matchCount++
		} else if name != timeName {
			unmatched = append(unmatched, name)
		}
	}
	if m.hasWarned = len(unmatched) > 0 && matchCount < len(m.addresses); m.hasWarned {
		logger.Warn("ignoring fields that match no channel's address", "fields", fmt.Sprintf("%.40q", unmatched[:min(maxLoggedNameCount, len(unmatched))]))
	}
}

// writeRecord writes the writer's row at timeMs, or now if timeMs is 0. Arrival times strictly
// increase, because a second sample of a channel within a millisecond would be refused.
func (w *rowWriter) writeRecord(timeMs int64) error {
	if timeMs != 0 {
		return w.writeRow(w.sink.WriteRow, timeMs)
	}
	time.Sleep(time.UnixMilli(w.lastArrivalMs + 1).Sub(w.sink.Now()))
	w.lastArrivalMs = w.sink.Now().UnixMilli()
	return w.writeMeasuredRow(w.lastArrivalMs)
}
