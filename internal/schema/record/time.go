package record

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

// TimeKind says what a Time counts from.
type TimeKind uint8

const (
	// ArrivalTime means that the record has no time of its own.
	ArrivalTime TimeKind = iota
	// UnixTime counts from the Unix epoch.
	UnixTime
	// ElapsedTime counts from the start of a trace.
	ElapsedTime
)

// Time is the time of a sample.
type Time struct {
	Kind TimeKind
	Ms   int64
}

const (
	// Unix times run from 2001 to 2286, so that a number's magnitude shows its unit.
	minUnixSeconds, maxUnixSeconds = 1e9, 1e10
	// An unnamed number resembles a Unix time from 2010 to 2040.
	minLikelyUnixSeconds, maxLikelyUnixSeconds = 1.26e9, 2.21e9
)

var (
	// timeText is deliberately wider than what can be parsed, so that a time in an unknown spelling is
	// refused and not replaced by the time of arrival.
	timeText = regexp.MustCompile(`(^|\D)(19|20)\d\d[-/.]\d\d?[-/.]\d\d?|^\d\d?[-/.]\d\d?[-/.](19|20)\d\d|` +
		`^\d\d?[-/]\d\d?[-/]\d\d\b|^\d\d?[-/. ]*\pL{3,}[-/., ]*\d\d|^\pL{3,}\.? \d\d?,? (19|20)\d\d|` +
		`(^|[ ,T])\d\d?:\d\d(:\d\d([.,]\d+)?)?( ?[AaPp][Mm])?($|[ Z+-])|^(19|20)\d\d[01]\d[0-3]\d[T _-]\d{4}|^/Date\(`)
	compactTime = regexp.MustCompile(`^(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d([0-2]\d[0-5]\d([0-5]\d)?)?$`)
	// roundedTime is how a spreadsheet saves a long number: with six digits, which for a Unix time is 3 hours.
	roundedTime = regexp.MustCompile(`^\d([.,]\d{1,5})?E\+\d+$`)
	zoneName    = regexp.MustCompile(`^[A-Z][a-z]+/[A-Z]`)
	dotNetTime  = regexp.MustCompile(`^/Date\((\d+)([-+]\d{4})?\)/$`)

	errNoTime = errors.New("found no field that holds the time; set time_field")
)

// parseUnixTime converts seconds, milliseconds, microseconds or nanoseconds.
func parseUnixTime(text string) (timeMs int64, isValid bool) {
	if match := dotNetTime.FindStringSubmatch(text); match != nil {
		text = match[1]
	}
	var numbers table.NumberFormat
	number, err := numbers.Parse(text)
	for _, unitsPerSecond := range []float64{1, 1e3, 1e6, 1e9} {
		seconds := number.Float() / unitsPerSecond
		if err == nil && seconds >= minUnixSeconds && seconds < maxUnixSeconds {
			return int64(math.Round(seconds * 1000)), true
		}
	}
	return 0, false
}

// resemblesTime reports whether the text of a field of any name could be a time.
func resemblesTime(text string) bool {
	if len(text) < len("0:00") || !strings.ContainsAny(text, "0123456789") {
		return false
	}
	if !isNumeric(text) {
		return timeText.MatchString(text)
	}
	timeMs, _ := parseUnixTime(text)
	return timeMs >= minLikelyUnixSeconds*1000 && timeMs < maxLikelyUnixSeconds*1000 || compactTime.MatchString(text)
}

// findTime is the one place that decides the time of the values in s. The time of arrival is used only
// if a setting says so, or if nothing in the record resembles a time.
func (d *Decoder) findTime(r *rawRecord, s *scope) (Time, error) {
	switch {
	case d.format.TimeFormat == table.TimeArrival:
		return Time{}, nil
	case len(s.times) > 0:
		return d.parseTimeFields(r, s.times, s)
	case r.header == nil && (d.isTrace || d.format.RequiresTime()):
		return Time{}, &SettingError{fmt.Sprintf("the record has no time for %q; name its field in mapping.time, "+
			"or add arrival to that list", s.key)}
	case r.header == nil:
		return Time{}, nil
	}
	for outer := s; outer != nil; outer = outer.parent {
		indexes, err := d.selectTimeFields(r, outer.fields)
		if err != nil {
			return Time{}, err
		}
		if len(indexes) > 0 {
			return d.parseTimeFields(r, indexes, s)
		}
	}
	if d.format.TimeField != "" {
		return Time{}, &SettingError{
			fmt.Sprintf("the record has no field %q, which time_field names", d.format.TimeField),
		}
	}
	for outer := s; outer != nil; outer = outer.parent {
		for _, index := range outer.fields {
			if text := r.texts[index]; resemblesTime(text) && r.fields[index].info.qualifier != statusCode ||
				r.fields[index].info.calendarPart == yearPart {
				return Time{}, r.newError(index, &SettingError{fmt.Sprintf("%.40q may be the record's time; "+
					"set time_field to this field, or time_format to arrival", text)})
			}
		}
	}
	if d.isTrace || r.header.hasTime {
		return Time{}, errNoTime
	}
	return Time{}, nil
}

// SettingError reports an input that needs a setting, which no other text of the input can replace.
type SettingError struct{ message string }

func (e *SettingError) Error() string { return e.message }

// placeholderTimeMs is the start of the year 9999, whose dates stand for a missing time. A device accepts every earlier
// time, also after a time resolution has moved it.
const placeholderTimeMs = 253_370_764_800_000

// parseTimeFields converts the result of selectTimeFields. It is the time of the values in s.
func (d *Decoder) parseTimeFields(r *rawRecord, indexes []int, s *scope) (Time, error) {
	if r.header != nil {
		r.header.hasTime = true
	}
	r.markUsed(indexes...)
	var extraMs int64
	if index := r.findField(s.fields, nanosecondQualifier); index >= 0 {
		nanoseconds, _ := strconv.Atoi(r.texts[index])
		extraMs = int64(nanoseconds / 1e6)
		r.markUsed(index)
	}
	if last := indexes[len(indexes)-1]; len(indexes) > 1 && r.fields[last].info.calendarPart == millisecondPart {
		number, err := table.ParsePlainNumber(cmp.Or(r.texts[last], "0"))
		if err != nil {
			return Time{}, r.newError(last, err)
		}
		extraMs, indexes = int64(number.Float()), indexes[:len(indexes)-1]
	}
	parts := make([]string, len(indexes))
	var zone statedZone
	for position, index := range indexes {
		parts[position], zone = r.texts[index], cmp.Or(zone, r.fields[index].info.statedZone)
		if parts[position] == "" {
			return Time{}, r.newError(index, errors.New("the time is missing"))
		}
	}
	var dateZone string
	if date, suffix, found := r.cutMidnight(indexes[0]); found && len(parts) > 1 {
		parts[0], dateZone = date, suffix
	}
	text := joinTimeParts(parts, len(parts) > 1 && r.fields[indexes[1]].info.calendarPart == hourPart) + dateZone
	if name := text[strings.LastIndex(text, " ")+1:]; zoneName.MatchString(name) {
		if stated := d.times.loadZone(name); stated != nil {
			text, zone.location = strings.TrimSuffix(text, " "+name), stated
		}
	}
	result, timestamp, err := d.parseTime(text, r, r.fields[indexes[0]].info)
	if timestamp != nil {
		var location *time.Location
		if location, err = d.findLocation(r, s, zone, timestamp); err != nil {
			return Time{}, err
		}
		result, err = d.times.convertTimestamp(timestamp, location, s.key, r.arrival)
	}
	if result.Kind == UnixTime && result.Ms <= 0 && err == nil {
		err = fmt.Errorf("%q is not after 1970", text)
	}
	if result.Kind == UnixTime && result.Ms >= placeholderTimeMs && err == nil {
		err = fmt.Errorf("%q is not before the year 9999", text)
	}
	if result.Ms%1000 == 0 {
		result.Ms += extraMs
	}
	return result, r.newError(indexes[0], err)
}

// joinTimeParts takes a timestamp, a date and a time of day, or numbers from the year on. If hasHour is set,
// it takes a date and numbers from the hour on.
func joinTimeParts(parts []string, hasHour bool) string {
	if len(parts) >= hourPart && !hasHour {
		if len(parts[yearPart]) == 2 {
			parts[yearPart] = "20" + parts[yearPart]
		}
		parts, hasHour = append([]string{strings.Join(parts[:hourPart], "-")}, parts[hourPart:]...), true
	}
	if !hasHour || len(parts) > 1 && strings.Contains(parts[1], ":") {
		return strings.Join(parts, " ")
	}
	parts = append(parts, "0", "0", "0")
	return fmt.Sprintf("%s %s:%02s:%02s", parts[0], parts[1], parts[2], parts[3])
}

// parseTime returns either a Time, or a timestamp that still needs a time zone.
func (d *Decoder) parseTime(text string, r *rawRecord, info *nameInfo) (Time, *table.Timestamp, error) {
	timeMs, isUnixTime := parseUnixTime(text)
	switch {
	case isUnixTime && roundedTime.MatchString(text):
		return Time{}, nil, fmt.Errorf("%s is a Unix time that was rounded; save the column with all its digits", text)
	case isUnixTime && d.format.TimeFormat == table.TimeAuto:
		return Time{UnixTime, timeMs}, nil, nil
	case isNumeric(text) && (!compactTime.MatchString(text) || d.times.numberKind == elapsedNumbers):
		return d.parseNumericTime(text, r, info)
	}
	timestamp, err := d.times.dates.Parse(text)
	switch {
	case err != nil:
		return Time{}, nil, err
	case timestamp.HasDate:
		return Time{}, &timestamp, nil
	case d.isTrace:
		return Time{ElapsedTime, timestamp.Wall.UnixMilli()}, nil, nil
	}
	return Time{}, nil, &SettingError{fmt.Sprintf("%q has no date; add one, or set time_format to arrival", text)}
}
