package record

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// selectTimeFields returns those of candidates that together hold the time, or none.
func (d *Decoder) selectTimeFields(r *rawRecord, candidates []int) ([]int, error) {
	if d.format.TimeField != "" {
		return findNamedFields(r.fields, candidates, d.format.TimeField), nil
	}
	var named []int
	for _, index := range candidates {
		if d.isTimeField(r, index) {
			named = append(named, index)
		}
	}
	if parts := findCalendarFields(r.fields, candidates, yearPart); len(parts) >= hourPart && len(named) == 0 {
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
	if len(named) == 0 {
		return nil, nil
	}
	selected, err := d.selectAmongTimes(r, named)
	if err != nil {
		return nil, err
	}
	return completeTime(r, selected, candidates), nil
}

// isTimeField reports whether the name of the field at index, and for a vague name its text too, denote a time.
func (d *Decoder) isTimeField(r *rawRecord, index int) bool {
	// A count of seconds since any epoch that is in use has at least this many digits.
	const minEpochDigitCount = 9
	switch text, rank := r.texts[index], r.fields[index].info.timeRank; {
	case rank == notTime:
		return false
	case rank == plainTime, rank > possibleTime && r.header != nil:
		return true
	case isNumeric(text):
		whole, _, _ := strings.Cut(text, ".")
		return d.isTrace || len(whole) >= minEpochDigitCount || resemblesTime(text)
	default:
		return resemblesTime(text)
	}
}

// hasName reports whether a setting's name selects the column or the JSON field at path, by that or by its last keys.
func hasName(path, name string) bool {
	return strings.HasSuffix("."+table.NormalizeName(path), "."+table.NormalizeName(name))
}

// findNamedFields resolves Format.TimeField.
func findNamedFields(fields []field, candidates []int, setting string) []int {
	findField := func(name string) int {
		position := slices.IndexFunc(candidates, func(index int) bool { return hasName(fields[index].name, name) })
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

// findCalendarFields returns the fields for firstPart and the following parts, as far as they exist.
func findCalendarFields(fields []field, candidates []int, firstPart int) []int {
	var parts []int
	for part := firstPart; part < len(calendarPatterns); part++ {
		position := slices.IndexFunc(candidates, func(index int) bool {
			// MM is the month before the day, and the minute after the hour.
			isMM := strings.EqualFold(fields[index].name, "mm") && (part == monthPart || part == minutePart)
			return (fields[index].info.calendarPart == part || isMM) && !slices.Contains(parts, index)
		})
		if position < 0 {
			break
		}
		parts = append(parts, candidates[position])
	}
	return parts
}

// Of several times, the one with the highest preference is taken. A time with a stated zone has one reading.
const (
	noPreference = iota
	receiptPreference
	zonedReceiptPreference
	possiblePreference
	samplePreference
	plainPreference
	zonedPreference
)

func (n *nameInfo) getTimePreference() int {
	switch {
	case n.location != nil && n.timeRank == receiptTime:
		return zonedReceiptPreference
	case n.location != nil && n.timeRank > receiptTime:
		return zonedPreference
	}
	return [...]int{
		receiptTime: receiptPreference, possibleTime: possiblePreference,
		sampleTime: samplePreference, plainTime: plainPreference,
	}[n.timeRank]
}

// selectAmongTimes returns the best of the fields at indexes, or a date and a time of day.
func (d *Decoder) selectAmongTimes(r *rawRecord, indexes []int) ([]int, error) {
	if len(indexes) == 1 {
		return indexes, nil
	}
	getPreference := func(index int) int { return r.fields[index].info.getTimePreference() }
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(getPreference(b), getPreference(a)) })
	shapes := make([]timeShape, len(indexes))
	for position, index := range indexes {
		shapes[position] = getTimeShape(r.texts[index])
	}
	for position, index := range indexes {
		if shapes[position] != wholeShape || !r.fields[index].info.isDateOnly {
			continue
		}
		if isDate, err := d.isPaddedDate(r, index, indexes); err != nil {
			return nil, err
		} else if isDate {
			shapes[position] = dateShape
		}
	}
	whole, date := slices.Index(shapes, wholeShape), slices.Index(shapes, dateShape)
	switch clock := slices.Index(shapes, clockShape); {
	case whole == 0 && shapes[1] == wholeShape && getPreference(indexes[0]) == noPreference:
		return nil, &SettingError{fmt.Sprintf("either %q or %q may be the record's time; set time_field",
			r.fields[indexes[0]].name, r.fields[indexes[1]].name)}
	case whole == 0, d.isTrace && date < 0 && isNumeric(r.texts[indexes[0]]) && !r.fields[indexes[0]].info.isDate:
		return indexes[:1], nil
	case date >= 0 && clock >= 0:
		return []int{indexes[date], indexes[clock]}, nil
	case whole > 0 && getPreference(indexes[whole]) > noPreference:
		return []int{indexes[whole]}, nil
	case getPreference(indexes[1]) < plainPreference:
		return indexes[:1], nil
	case date == 1:
		return []int{indexes[1], indexes[0]}, nil
	}
	// The second field has a spelling that is no time by itself. Leaving it out would move the record to midnight.
	return indexes[:2], nil
}

// isPaddedDate reports whether the timestamp at index, which has the name of a date, leaves the time of day to
// another of indexes. Those are sorted by preference.
func (d *Decoder) isPaddedDate(r *rawRecord, index int, indexes []int) (bool, error) {
	name := r.fields[index].name
	names := []string{name}
	for _, other := range indexes {
		names = append(names, getLastKey(r.fields[other].name))
	}
	key := strings.Join(names, "\n")
	_, _, isMidnight := r.cutMidnight(index)
	if !isMidnight && len(d.times.hasTimeOfDay) < maxCachedNameCount {
		if d.times.hasTimeOfDay == nil {
			d.times.hasTimeOfDay = map[string]bool{}
		}
		d.times.hasTimeOfDay[key] = true
	}
	if !isMidnight || d.times.hasTimeOfDay[key] {
		return false, nil
	}
	var err error
	for _, other := range indexes {
		f, shape := r.fields[other], getTimeShape(r.texts[other])
		switch {
		case other == index:
		case shape != clockShape && (shape != wholeShape || f.info.getTimePreference() < samplePreference):
		case f.info.timeRank == plainTime, other == indexes[0]:
			return true, nil
		case !strings.HasSuffix(r.texts[index], r.texts[other]):
			choice := f.name
			if shape == clockShape {
				choice = name + "+" + f.name
			}
			err = &table.AmbiguityError{
				Problem: fmt.Sprintf("%.40q is midnight or a date without a time of day", r.texts[index]),
				Setting: "time_field", Choices: fmt.Sprintf("%q or %q", name, choice),
			}
		}
	}
	return false, r.newError(index, err)
}

// midnightSuffix captures the date and the zone of a date that was exported with the time of day 0.
var midnightSuffix = regexp.MustCompile(
	`(?i)^([^:]+?)[T ]+(?:00?:00(?::00(?:[.,]0+)?)?|12:00(?::00(?:[.,]0+)?)? ?AM)(Z| ?[-+][\d:]+)?$`)

// cutMidnight splits the field at index if it has the name of a date alone, and the time of day 0.
func (r *rawRecord) cutMidnight(index int) (date, zone string, found bool) {
	if !r.fields[index].info.isDateOnly {
		return "", "", false
	}
	match := midnightSuffix.FindStringSubmatch(r.texts[index])
	if match == nil {
		return "", "", false
	}
	return match[1], match[2], true
}

// completeTime adds, from candidates, the time of day to a lone date, and a field of milliseconds.
func completeTime(r *rawRecord, selected, candidates []int) []int {
	selected = slices.Clip(selected)
	if len(selected) == 1 && !strings.Contains(r.texts[selected[0]], ":") &&
		getTimeShape(r.texts[selected[0]]) == dateShape {
		position := slices.IndexFunc(candidates, func(index int) bool {
			return getTimeShape(r.texts[index]) == clockShape
		})
		if position >= 0 {
			selected = append(selected, candidates[position])
		} else {
			selected = append(selected, findCalendarFields(r.fields, candidates, hourPart)...)
		}
	}
	next := slices.Max(selected) + 1
	if slices.Contains(candidates, next) && r.fields[next].info.calendarPart == millisecondPart {
		selected = append(selected, next)
	}
	return selected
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
