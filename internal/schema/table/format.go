// Package table parses the text of CSV files as people, spreadsheets and loggers save them: lines,
// rows, numbers, timestamps and channel lists. Text with two readings is an error that names the
// Format setting that decides it.
package table

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A device's system need not have a time zone database.

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/transform"
)

// The values of Format.TimeFormat.
const (
	TimeAuto        = ""
	TimeArrival     = "arrival"
	TimeSeconds     = "seconds"
	TimeSpreadsheet = "spreadsheet"
)

// NoField as Format.QualityField means that no field is a quality.
const NoField = "none"

// Format holds the settings that decide between two readings of a text. The zero value takes each
// decision from the text itself, and refuses the text where that is impossible.
type Format struct {
	// Encoding is a WHATWG encoding label such as windows-1252. A byte order mark overrides it.
	Encoding string `yaml:"encoding,omitempty"`
	// DecimalMark is "point" or "comma".
	DecimalMark string `yaml:"decimal_mark,omitempty"`
	// DateOrder is "dmy", "mdy" or "ymd".
	DateOrder string `yaml:"date_order,omitempty"`
	// Timezone is an IANA name or a fixed offset. It applies to timestamps that have no offset.
	Timezone string `yaml:"timezone,omitempty"`
	// TimeField names the field that holds the timestamp, or two fields as "DATE+TIME".
	TimeField  string `yaml:"time_field,omitempty"`
	TimeFormat string `yaml:"time_format,omitempty"`
	// IDField, ValueField and QualityField name the fields of a record that holds one tag.
	IDField      string `yaml:"id_field,omitempty"`
	ValueField   string `yaml:"value_field,omitempty"`
	QualityField string `yaml:"quality_field,omitempty"`
	// GoodQuality lists the values of the quality field that mean good. All others are sensor faults.
	GoodQuality []string `yaml:"good_quality,omitempty,flow"`
	// Filter selects the records that have these values, by field name.
	Filter map[string]string `yaml:"filter,omitempty,flow"`
	// Mapping gives the fields of JSON documents their roles.
	Mapping Mapping `yaml:"mapping,omitempty,flow"`
}

// Validate reports each invalid setting, with prefix before its name.
func (f *Format) Validate(prefix string) error {
	var problems []error
	checkChoice := func(name, value string, choices ...string) {
		if value != "" && !slices.Contains(choices, value) {
			problems = append(problems,
				fmt.Errorf("%s%s is %q; expected one of %s", prefix, name, value, strings.Join(choices, ", ")))
		}
	}
	checkChoice("decimal_mark", f.DecimalMark, "point", "comma")
	checkChoice("date_order", strings.ToLower(f.DateOrder), dayFirst, monthFirst, yearFirst)
	checkChoice("time_format", f.TimeFormat, TimeArrival, TimeSeconds, TimeSpreadsheet)
	if _, err := newTextDecoder(f.Encoding); err != nil {
		problems = append(problems, fmt.Errorf("%sencoding: %w", prefix, err))
	}
	if _, err := ParseTimezone(f.Timezone); err != nil {
		problems = append(problems, fmt.Errorf("%stimezone: %w", prefix, err))
	}
	if err := f.Mapping.validate(); err != nil {
		problems = append(problems, fmt.Errorf("%smapping: %w", prefix, err))
	}
	if f.TimeFormat == TimeArrival && f.RequiresTime() {
		problems = append(problems,
			fmt.Errorf("%stime_field or mapping.time contradicts time_format %s", prefix, TimeArrival))
	}
	return errors.Join(problems...)
}

// RequiresTime reports whether every JSON value must have a timestamp.
func (f *Format) RequiresTime() bool {
	return f.TimeField != "" || len(f.Mapping[RoleTime]) > 0 && !slices.Contains(f.Mapping[RoleTime], TimeArrival)
}

// newTextDecoder leaves UTF-8 unchanged, so that an invalid byte can be reported with its position.
func newTextDecoder(label string) (transform.Transformer, error) {
	if label == "" {
		return transform.Nop, nil
	}
	encoding, err := htmlindex.Get(label)
	if err != nil {
		return nil, fmt.Errorf("%q is not an encoding such as utf-8 or windows-1252", label)
	}
	return encoding.NewDecoder(), nil
}

// ParseTimezone parses an IANA name, an abbreviation such as UTC, or an offset such as +01:00.
// It returns nil for an empty name.
func ParseTimezone(name string) (*time.Location, error) {
	if name == "" {
		return nil, nil
	}
	// An IANA name comes first: the zone CET has daylight saving time, and the abbreviation has none.
	if location, err := time.LoadLocation(name); err == nil {
		return location, nil
	}
	if offset, isValid := parseOffset(strings.ToUpper(name)); isValid {
		return time.FixedZone(name, offset), nil
	}
	return nil, fmt.Errorf("%q is not a time zone such as Europe/Berlin, UTC or +01:00", name)
}

// AmbiguityError reports a text that has two readings. Other text of the same input may decide it.
type AmbiguityError struct {
	Problem string
	// Setting is the Format setting that decides it, and Choices describes its values.
	Setting, Choices string
}

func (e *AmbiguityError) Error() string {
	return fmt.Sprintf("%s; set %s to %s", e.Problem, e.Setting, e.Choices)
}
