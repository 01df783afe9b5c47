package record

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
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
	// A spreadsheet counts days from 30 December 1899. These are the years 2000 and 2100, and 1970.
	minSpreadsheetDay, maxSpreadsheetDay, unixSpreadsheetDay = 36526, 73051, 25569
)

var (
	// timeText is deliberately wider than what can be parsed, so that a time in an unknown spelling is
	// refused and not replaced by the time of arrival.
	timeText = regexp.MustCompile(`(^|\D)(19|20)\d\d[-/.]\d\d?[-/.]\d\d?|^\d\d?[-/.]\d\d?[-/.](19|20)\d\d|` +
		`^\d\d?[-/]\d\d?[-/]\d\d\b|^\d\d?[-/. ]*\pL{3,}[-/., ]*\d\d|^\pL{3,}\.? \d\d?,? (19|20)\d\d|` +
		`(^|[ ,T])\d\d?:\d\d(:\d\d([.,]\d+)?)?( ?[AaPp][Mm])?($|[ Z+-])|^(19|20)\d\d[01]\d[0-3]\d[T _-]\d{4}|^/Date\(`)
	compactTime = regexp.MustCompile(`^(19|20)\d\d(0[1-9]|1[0-2])[0-3]\d([0-2]\d[0-5]\d([0-5]\d)?)?$`)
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

func resemblesSpreadsheetTime(text string) bool {
	number, err := table.ParsePlainNumber(strings.Replace(text, ",", ".", 1))
	return err == nil && number.Float() >= minSpreadsheetDay && number.Float() < maxSpreadsheetDay
}

// findTime is the one place that decides the time of the values in s. The time of arrival is used only
// if a setting says so, or if nothing in the record resembles a time.
func (d *Decoder) findTime(r *rawRecord, s *scope) (Time, error) {
	if d.format.TimeFormat == table.TimeArrival {
		return Time{}, nil
	}
	for outer := s; outer != nil; outer = outer.parent {
		indexes, err := d.selectTimeFields(r, outer.fields)
		if err != nil {
			return Time{}, err
		}
		if len(indexes) > 0 {
			return d.parseTimeFields(r, indexes, s.key)
		}
	}
	if d.format.TimeField != "" {
		return Time{}, fmt.Errorf("the record has no field %q, which time_field names", d.format.TimeField)
	}
	for outer := s; outer != nil; outer = outer.parent {
		for _, index := range outer.fields {
			if text := r.texts[index]; resemblesTime(text) {
				return Time{}, r.newError(index, &SettingError{fmt.Sprintf("%.40q may be the record's time; "+
					"set time_field to this field, or time_format to arrival", text)})
			}
		}
	}
	if d.isTrace || r.header != nil && r.header.hasTime {
		return Time{}, errNoTime
	}
	return Time{}, nil
}

// SettingError reports an input that needs a setting, which no other text of the input can replace.
type SettingError struct{ message string }

func (e *SettingError) Error() string { return e.message }

// selectTimeFields returns those of candidates that together hold the time, or none.
func (d *Decoder) selectTimeFields(r *rawRecord, candidates []int) ([]int, error) {
	if d.format.TimeField != "" {
		return findNamedFields(r.fields, candidates, d.format.TimeField), nil
	}
	var named []int
	for _, index := range candidates {
		text, rank := r.texts[index], r.fields[index].info.timeRank
		if rank == plainTime || rank > notTime && resemblesTime(text) ||
			rank > possibleTime && r.header != nil || rank > notTime && d.isTrace && isNumeric(text) {
			named = append(named, index)
		}
	}
	if parts := findCalendarFields(r.fields, candidates); parts != nil && len(named) == 0 {
		return parts, nil
	}
	// A table starts with its time, whatever the columns are called.
	for index := 0; r.header != nil && index < 2 && slices.Contains(candidates, index); index++ {
		text := r.texts[index]
		isTime := resemblesTime(text) && (index == 0 || !isNumeric(text)) ||
			index == 0 && strings.ContainsAny(text, ".,") && resemblesSpreadsheetTime(text)
		if isTime && !slices.Contains(named, index) {
			named = append(named, index)
		}
	}
	return selectAmongTimes(r, named, candidates)
}

// findNamedFields resolves Format.TimeField. The name of a JSON field is its path or its last key.
func findNamedFields(fields []field, candidates []int, setting string) []int {
	findField := func(name string) int {
		name = table.NormalizeName(name)
		position := slices.IndexFunc(candidates, func(index int) bool {
			path := table.NormalizeName(fields[index].name)
			return path == name || strings.HasSuffix(path, "."+name)
		})
		if position < 0 {
			return -1
		}
		return candidates[position]
	}
	if index := findField(setting); index >= 0 {
		return []int{index}
	}
	var indexes []int
	for name := range strings.SplitSeq(setting, "+") {
		indexes = append(indexes, findField(name))
	}
	if slices.Contains(indexes, -1) {
		return nil
	}
	return indexes
}

// findCalendarFields returns the fields for year, month, day and any smaller parts, or nil.
func findCalendarFields(fields []field, candidates []int) []int {
	var parts []int
	for part := range calendarPatterns {
		position := slices.IndexFunc(candidates, func(index int) bool {
			// MM is the month before the day, and the minute after the hour.
			isMM := strings.EqualFold(fields[index].name, "mm") && (part == 1 || part == 4)
			return (fields[index].info.calendarPart == part || isMM) && !slices.Contains(parts, index)
		})
		if position < 0 {
			break
		}
		parts = append(parts, candidates[position])
	}
	if len(parts) < 3 {
		return nil
	}
	return parts
}

// selectAmongTimes returns the best of the fields that may hold the time. If that holds only a date or
// only a time of day, it adds the other half, and a field of milliseconds from candidates.
func selectAmongTimes(r *rawRecord, indexes, candidates []int) ([]int, error) {
	if len(indexes) == 0 {
		return nil, nil
	}
	getPreference := func(index int) int {
		info := r.fields[index].info
		if info.location != nil && info.timeRank > possibleTime {
			return int(plainTime) + 1 // A time with a stated zone has one reading.
		}
		return int(info.timeRank)
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return getPreference(b) - getPreference(a) })
	selected := indexes[:1:1]
	if len(indexes) > 1 {
		shapes := make([]timeShape, len(indexes))
		for position, index := range indexes {
			shapes[position] = getTimeShape(r.texts[index])
		}
		whole, date := slices.Index(shapes, wholeShape), slices.Index(shapes, dateShape)
		switch clock := slices.Index(shapes, clockShape); {
		case shapes[0] == wholeShape && shapes[1] == wholeShape && getPreference(indexes[1]) == int(notTime) &&
			getPreference(indexes[0]) == int(notTime):
			return nil, &SettingError{fmt.Sprintf("either %q or %q may be the record's time; set time_field",
				r.fields[indexes[0]].name, r.fields[indexes[1]].name)}
		case whole == 0:
		case date >= 0 && clock >= 0:
			selected = []int{indexes[date], indexes[clock]}
		case whole > 0 && getPreference(indexes[whole]) > int(notTime):
			selected = []int{indexes[whole]}
		}
	}
	for _, index := range candidates {
		if r.fields[index].info.calendarPart == millisecondPart && index == slices.Max(selected)+1 {
			selected = append(selected, index)
		}
	}
	return selected, nil
}

// timeShape says which half of a timestamp a text holds.
type timeShape uint8

const (
	otherShape timeShape = iota
	dateShape
	clockShape
	wholeShape
)

func getTimeShape(text string) timeShape {
	if _, isUnixTime := parseUnixTime(text); isUnixTime {
		return wholeShape
	}
	var dates table.DateFormat
	switch timestamp, err := dates.Parse(text); {
	case err != nil && !isAmbiguous(err):
		return otherShape
	case !timestamp.HasClock:
		return dateShape
	case !timestamp.HasDate:
		return clockShape
	}
	return wholeShape
}

// parseTimeFields converts the result of selectTimeFields. key identifies the sequence of times.
func (d *Decoder) parseTimeFields(r *rawRecord, indexes []int, key string) (Time, error) {
	if r.header != nil {
		r.header.hasTime = true
	}
	r.unused = slices.DeleteFunc(r.unused, func(f unusedField) bool { return slices.Contains(indexes, f.index) })
	var extraMs int64
	if last := indexes[len(indexes)-1]; len(indexes) > 1 && r.fields[last].info.calendarPart == millisecondPart {
		number, err := table.ParsePlainNumber(cmp.Or(r.texts[last], "0"))
		if err != nil {
			return Time{}, r.newError(last, err)
		}
		extraMs, indexes = int64(number.Float()), indexes[:len(indexes)-1]
	}
	parts := make([]string, len(indexes))
	var location *time.Location
	for position, index := range indexes {
		parts[position], location = r.texts[index], cmp.Or(location, r.fields[index].info.location)
		if parts[position] == "" {
			return Time{}, r.newError(index, errors.New("the time is missing"))
		}
	}
	text := strings.Join(parts, " ")
	if len(parts) >= 3 {
		parts = append(parts, "0", "0", "0")
		if len(parts[0]) == 2 {
			parts[0] = "20" + parts[0]
		}
		text = fmt.Sprintf("%s-%s-%s %s:%02s:%02s", parts[0], parts[1], parts[2], parts[3], parts[4], parts[5])
	}
	result, timestamp, err := d.parseTime(text, r, r.fields[indexes[0]].info)
	if timestamp != nil {
		defaultLocation := time.Local
		if d.isTrace {
			defaultLocation = time.UTC
		}
		location = cmp.Or(location, d.times.location, d.times.statedLocation, defaultLocation)
		result, err = d.times.convertTimestamp(timestamp, location, key, r.arrival)
	}
	if result.Kind == UnixTime && result.Ms <= 0 && err == nil {
		err = fmt.Errorf("%q is not after 1970", text)
	}
	if result.Ms%1000 == 0 {
		result.Ms += extraMs
	}
	return result, r.newError(indexes[0], err)
}

// parseTime returns either a Time, or a timestamp that still needs a time zone.
func (d *Decoder) parseTime(text string, r *rawRecord, info *nameInfo) (Time, *table.Timestamp, error) {
	timeMs, isUnixTime := parseUnixTime(text)
	switch {
	case isUnixTime && d.format.TimeFormat == table.TimeAuto:
		return Time{UnixTime, timeMs}, nil, nil
	case isNumeric(text) && (!compactTime.MatchString(text) || d.times.isElapsed):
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

// parseNumericTime reads a number that is no Unix time: a spreadsheet's days, or a trace's elapsed time.
func (d *Decoder) parseNumericTime(text string, r *rawRecord, info *nameInfo) (Time, *table.Timestamp, error) {
	number, err := d.numbers.Parse(text)
	if err != nil {
		return Time{}, nil, err
	}
	unit, isDays := info.timeUnit, d.format.TimeFormat == table.TimeSpreadsheet
	if r.header != nil {
		unit = cmp.Or(unit, r.header.timeUnit)
	}
	if d.format.TimeFormat == table.TimeAuto && unit == 0 && !d.times.isElapsed && resemblesSpreadsheetTime(text) {
		if !info.isDate {
			return Time{}, nil, &SettingError{fmt.Sprintf("%s is a number of seconds or a spreadsheet's date; "+
				"set time_format to spreadsheet or seconds", text)}
		}
		isDays = true
	}
	if isDays && resemblesSpreadsheetTime(text) {
		// The written digits round the time: 46394.00694444 is 09:59.9996 and means 10:00.
		seconds := (number.Float() - unixSpreadsheetDay) * 86400
		_, decimals, _ := strings.Cut(strings.Replace(text, ",", ".", 1), ".")
		if math.Abs(seconds-math.Round(seconds)) <= 43200*math.Pow10(-len(decimals)) {
			seconds = math.Round(seconds)
		}
		return Time{}, &table.Timestamp{Wall: time.UnixMilli(int64(math.Round(seconds * 1000))).UTC()}, nil
	}
	timeMs := math.Round(number.Float() * float64(cmp.Or(unit, time.Second).Milliseconds()))
	switch {
	case isDays:
		return Time{}, nil, fmt.Errorf("%s is not a spreadsheet's date from the years 2000 to 2099", text)
	case !(math.Abs(timeMs) < maxUnixSeconds*1000):
	case d.isTrace:
		d.times.isElapsed = true
		return Time{ElapsedTime, int64(timeMs)}, nil, nil
	case timeMs >= minUnixSeconds*1000:
		return Time{UnixTime, int64(timeMs)}, nil, nil
	}
	return Time{}, nil, fmt.Errorf("%s is not a Unix time; to use the time of arrival, set time_format to arrival", text)
}
