// Package duration parses and formats the durations that users type: Go durations, with days in front.
package duration

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// Day is 24 hours, also where a change of daylight saving time makes a calendar day longer or shorter.
const Day = 24 * time.Hour

var dayCountPattern = regexp.MustCompile(`[0-9.]+d`)

// Parse accepts what time.ParseDuration accepts, and the unit d, as in "30d", "1.5d" or "1d12h".
func Parse(text string) (time.Duration, error) {
	inHours := dayCountPattern.ReplaceAllStringFunc(strings.TrimSpace(text), func(days string) string {
		// time.ParseDuration adds up repeated units, and reports an overflow of the sum.
		return strings.Repeat(strings.TrimSuffix(days, "d")+"h", int(Day/time.Hour))
	})
	parsed, err := time.ParseDuration(inHours)
	if err != nil {
		return 0, fmt.Errorf("%.100q is not a duration; expected a number and a unit: ms, s, m (minutes), h or d, "+
			"as in 15s or 30d", text)
	}
	return parsed, nil
}

// Format returns text that Parse turns into value: whole days as "30d", and others without zero units, as "1h30m".
func Format(value time.Duration) string {
	if value != 0 && value%Day == 0 {
		return fmt.Sprint(int64(value/Day), "d")
	}
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(value.String())
}

// Flag is a command line flag that Parse reads. It implements pflag.Value.
type Flag time.Duration

// NewFlag sets *target to defaultValue and returns a flag that writes to it.
func NewFlag(target *time.Duration, defaultValue time.Duration) *Flag {
	*target = defaultValue
	return (*Flag)(target)
}

// Set implements pflag.Value.
func (f *Flag) Set(text string) error {
	parsed, err := Parse(text)
	*f = Flag(parsed)
	return err
}

// String returns "0" for zero, which pflag omits as a default.
func (f *Flag) String() string {
	if *f == 0 {
		return "0"
	}
	return Format(time.Duration(*f))
}

// Type implements pflag.Value.
func (*Flag) Type() string { return "duration" }
