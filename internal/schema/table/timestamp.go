package table

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The values of Format.DateOrder.
const (
	dayFirst   = "dmy"
	monthFirst = "mdy"
	yearFirst  = "ymd"
)

var (
	// clockPattern captures hour, minute, second, fraction, milliseconds after a colon, A or P, and the zone.
	clockPattern = regexp.MustCompile(`(?:^|[T _,:-])(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+)|[: ](\d{3})\b)?)?` +
		`\s*(?:([AP])\.?M\b\.?)?\s*(?:((?:UTC|GMT)?\s?[-+]\d\d?(?::?\d\d)?)(?:\s?[\[(].*|\s[A-Z]+)?$|([A-Z]{1,4})\b)?`)
	// compactPattern is ISO 8601's basic format. dottedClock and compactClock are a date and then 09.30.00 or 093000.
	compactPattern = regexp.MustCompile(`^((?:19|20)\d\d)(\d\d)(\d\d)(?:[T _-]?(\d\d):?(\d\d):?(\d\d)?)?(\D.*)?$`)
	dottedClock    = regexp.MustCompile(`^(\S{8,}?[T _-])(\d\d)[.-](\d\d)(?:[.-](\d\d))?`)
	compactClock   = regexp.MustCompile(`^(\S{8,} )(\d\d)(\d\d)(\d\d)?$`)
	dateToken      = regexp.MustCompile(`\d+|\pL+`)
	offsetPattern  = regexp.MustCompile(`^(?:UTC|GMT)?\s?([-+])(\d\d?)(?::?([0-5]\d))?$`)

	// meridiemSpacer ends the milliseconds of 12:00:10:000PM at a word boundary.
	meridiemSpacer = strings.NewReplacer("AM", " AM", "PM", " PM")

	// monthPrefixes holds the English names, and those of other languages around the North Sea.
	monthPrefixes = [12][]string{
		{"JAN", "JÄN"}, {"FEB", "FÉV"}, {"MAR", "MÄR", "MRZ", "MRT", "MAA"}, {"APR", "AVR"},
		{"MAY", "MAI", "MAJ", "MEI"}, {"JUN", "JUIN"}, {"JUL", "JUIL"}, {"AUG", "AOÛ"}, {"SEP"}, {"OCT", "OKT"},
		{"NOV"}, {"DEC", "DEZ", "DÉC", "DES"},
	}
	// fillerWord is a weekday, an ordinal's suffix, or a word between date and time.
	fillerWord = regexp.MustCompile(
		`^((MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*|MO|DI|MI|DO|FR|SA|SO|ST|ND|RD|TH|AT|T)$|^(DT|年|月|日)$`)
	// zoneHours holds the abbreviations that have one meaning worldwide.
	zoneHours = map[string]int{
		"Z": 0, "UTC": 0, "GMT": 0, "WET": 0, "WEST": 1, "CET": 1, "CEST": 2, "MEZ": 1, "MESZ": 2, "EET": 2, "EEST": 3,
		"EDT": -4, "MST": -7, "MDT": -6, "PDT": -7,
	}
)

// Timestamp is a parsed date, time of day, or both.
type Timestamp struct {
	// Wall holds the written fields as a UTC time. Without a date it lies on 1 January 1970.
	Wall              time.Time
	HasDate, HasClock bool
	// Zone is the written offset or abbreviation, or empty.
	Zone string
}

// DateFormat learns the order of day and month in one input from the dates that have only one reading.
type DateFormat struct {
	// order is empty until it is known. evidence is the date that showed it, or empty for a setting.
	order, evidence string
}

// NewDateFormat returns a DateFormat for a valid Format.DateOrder.
func NewDateFormat(order string) DateFormat { return DateFormat{order: strings.ToLower(order)} }

// IsDecided reports whether the order of day and month is known.
func (f *DateFormat) IsDecided() bool { return f.order != "" }

// Parse parses a date, a time of day, or both. It returns an *AmbiguityError for 01/02/2027 while the
// order is unknown.
func (f *DateFormat) Parse(text string) (Timestamp, error) {
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return Timestamp{Wall: instant.UTC(), HasDate: true, HasClock: true, Zone: "Z"}, nil
	}
	date := meridiemSpacer.Replace(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	date, result := expandSeparators(date), Timestamp{}
	var clock time.Duration
	isValid := true
	if span := clockPattern.FindStringSubmatchIndex(date); span != nil {
		match := make([]string, len(span)/2)
		for index := range match {
			match[index] = date[max(span[2*index], 0):max(span[2*index+1], 0)]
		}
		clock, isValid = parseClock(match)
		result.HasClock, result.Zone = true, cmp.Or(match[7], match[8])
		date = strings.TrimSpace(date[:span[0]] + " " + date[span[1]:])
	}
	day := time.Unix(0, 0).UTC()
	result.HasDate = date != "" || !result.HasClock
	if result.HasDate && isValid {
		var err error
		if day, err = f.parseDate(date); err != nil {
			return result, err
		}
	}
	if !isValid || day.IsZero() {
		return result, fmt.Errorf("%.40q is not a date and time; write it as 2027-01-07T12:00:00.000Z", text)
	}
	result.Wall = day.Add(clock)
	return result, nil
}

// expandSeparators gives text hyphens in its date and colons in its time of day.
func expandSeparators(text string) string {
	if match := compactPattern.FindStringSubmatch(text); match != nil {
		text = strings.Join(match[1:4], "-")
		if match[4] != "" {
			text += " " + match[4] + ":" + match[5] + ":" + cmp.Or(match[6], "00")
		}
		return text + match[7]
	}
	if strings.Contains(text, ":") {
		return text
	}
	for _, pattern := range []*regexp.Regexp{dottedClock, compactClock} {
		if match := pattern.FindStringSubmatch(text); match != nil {
			return match[1] + match[2] + ":" + match[3] + ":" + cmp.Or(match[4], "00") + text[len(match[0]):]
		}
	}
	return text
}

// parseDigits returns 0 for an empty submatch.
func parseDigits(digits string) int {
	number, _ := strconv.Atoi(digits)
	return number
}

// parseClock converts a match of clockPattern. Loggers write the end of a day as 24:00.
func parseClock(match []string) (clock time.Duration, isValid bool) {
	hour, minute := parseDigits(match[1]), parseDigits(match[2])
	second := parseDigits(match[3])
	if match[6] != "" {
		if hour > 12 {
			return 0, false
		}
		hour = hour%12 + 12*strings.Count(match[6], "P")
	}
	clock = time.Duration(hour*3600+minute*60+second) * time.Second
	clock += time.Duration(parseDigits((match[4] + match[5] + "000000000")[:9]))
	return clock, minute < 60 && second <= 60 && clock <= 24*time.Hour
}

// parseDate returns the zero Time if text is no date.
func (f *DateFormat) parseDate(text string) (time.Time, error) {
	var numbers []string
	var monthName string
	for _, token := range dateToken.FindAllString(text, 16) {
		month := slices.IndexFunc(monthPrefixes[:], func(prefixes []string) bool {
			return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(token, prefix) })
		})
		switch {
		case token[0] <= '9':
			numbers = append(numbers, token)
		case month >= 0 && monthName == "":
			monthName = strconv.Itoa(month + 1)
		case !fillerWord.MatchString(token):
			return time.Time{}, nil
		}
	}
	if monthName != "" && len(numbers) == 2 {
		numbers = slices.Insert(numbers, 1, monthName)
	} else if monthName != "" || len(numbers) != 3 {
		return time.Time{}, nil
	}
	switch hasShortYear := len(numbers[2]) <= 2; {
	case len(numbers[0]) == 4, f.order == yearFirst && hasShortYear:
		return newDate(numbers, yearFirst), nil
	case monthName != "", f.order != monthFirst && strings.Contains(text, "."):
		return newDate(numbers, dayFirst), nil
	case hasShortYear && strings.Contains(text, "-") && f.order == "":
		return time.Time{}, newDateAmbiguity(text, "has its year first or last")
	}
	return f.selectOrder(text, numbers)
}

// selectOrder reads a date whose year is last.
func (f *DateFormat) selectOrder(text string, numbers []string) (time.Time, error) {
	asDayFirst, asMonthFirst := newDate(numbers, dayFirst), newDate(numbers, monthFirst)
	order := f.order
	switch {
	case asDayFirst.Equal(asMonthFirst):
		return asDayFirst, nil
	case asDayFirst.IsZero():
		order = monthFirst
	case asMonthFirst.IsZero():
		order = dayFirst
	case order != dayFirst && order != monthFirst:
		return time.Time{}, newDateAmbiguity(text,
			"is "+asDayFirst.Format("2 January or ")+asMonthFirst.Format("2 January"))
	}
	switch {
	case f.order == "":
		f.order, f.evidence = order, strings.Clone(text)
	case f.order != order && f.evidence == "":
		return time.Time{}, fmt.Errorf("%w: %q is no date in the date_order %s", ErrContradiction, text, f.order)
	case f.order != order:
		return time.Time{}, fmt.Errorf("%w: %q and %q have day and month in different orders",
			ErrContradiction, text, f.evidence)
	}
	return newDate(numbers, order), nil
}

func newDateAmbiguity(text, readings string) error {
	return &AmbiguityError{
		Problem: fmt.Sprintf("the date %q %s", text, readings), Setting: "date_order", Choices: "dmy, mdy or ymd",
	}
}

// newDate returns the zero Time if the three numbers, in order, are no date. A year of two digits is
// from 1969 to 2068, as in POSIX.
func newDate(numbers []string, order string) time.Time {
	year, layout := numbers[strings.IndexByte(order, 'y')], "2006-1-2"
	if len(year) == 2 {
		layout = "06-1-2"
	}
	date, _ := time.Parse(layout,
		year+"-"+numbers[strings.IndexByte(order, 'm')]+"-"+numbers[strings.IndexByte(order, 'd')])
	return date
}

// parseOffset returns the seconds by which an upper-case zone is ahead of UTC.
func parseOffset(zone string) (offset int, isValid bool) {
	if hours, found := zoneHours[zone]; found {
		return hours * 3600, true
	}
	match := offsetPattern.FindStringSubmatch(zone)
	if match == nil {
		return 0, false
	}
	offset = parseDigits(match[2])*3600 + parseDigits(match[3])*60
	if match[1] == "-" {
		return -offset, offset <= 12*3600
	}
	return offset, offset <= 14*3600
}

// ListInstants returns, in ascending order, the instants that t can mean in location: two in the hour
// that the end of daylight saving time repeats, and otherwise one.
func (t *Timestamp) ListInstants(location *time.Location) ([]time.Time, error) {
	if offset, isValid := parseOffset(t.Zone); isValid {
		return []time.Time{t.Wall.Add(-time.Duration(offset) * time.Second)}, nil
	}
	var instants []time.Time
	for _, shift := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := t.Wall.Add(shift).In(location).Zone()
		instant := t.Wall.Add(-time.Duration(offset) * time.Second)
		name, actualOffset := instant.In(location).Zone()
		if actualOffset == offset && (t.Zone == "" || t.Zone == name) && !slices.ContainsFunc(instants, instant.Equal) {
			instants = append(instants, instant)
		}
	}
	switch {
	case len(instants) > 0:
		return instants, nil
	case t.Zone != "":
		return nil, fmt.Errorf("the zone %q is not one of the time zone %v; set timezone", t.Zone, location)
	}
	return nil, fmt.Errorf("the time zone %v skips %s; set timezone to the one that the source uses, such as +01:00",
		location, t.Wall.Format(time.DateTime))
}
