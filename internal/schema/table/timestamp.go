package table

import (
	"fmt"
	"strings"
	"time"
)

// TimeColumnNames are the names under which a table's time column is found.
var TimeColumnNames = []string{"time", "timestamp", "datetime", "time (s)", "time [s]", "time_s"}

// A date with slashes and the year last is missing on purpose: 01/02/2027 has two readings.
var (
	dateLayouts = []string{"2006-1-2", "2006/1/2", "2.1.2006"}
	timeLayouts = []string{"15:04:05Z07:00", "15:04:05Z0700", "15:04:05Z07", "15:04:05", "15:04Z07:00", "15:04", "3:04:05PM", "3:04PM", ""}
)

// ParseTimestamp parses an ISO 8601 date and time, also with a space in place of the T, or with
// the date as 2027/01/07 or 07.01.2027. A time without an offset is in location.
func ParseTimestamp(text string, location *time.Location) (time.Time, error) {
	normalized := strings.Replace(strings.ToUpper(text), "UTC", "Z", 1)
	date, clock := normalized, ""
	if index := strings.IndexAny(normalized, "T "); index >= 0 {
		date, clock = normalized[:index], strings.ReplaceAll(normalized[index+1:], " ", "")
	}
	for _, dateLayout := range dateLayouts {
		for _, timeLayout := range timeLayouts {
			if timestamp, err := time.ParseInLocation(dateLayout+"T"+timeLayout, date+"T"+clock, location); err == nil {
				return timestamp, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is not a number of seconds or an unambiguous date and time; write it as 2027-01-07T12:00:00.000Z", text)
}

// maxSeconds is the Unix time of the year 5138. A larger number is not in seconds.
const maxSeconds = 1e11

// ParseTime parses the current row's cell in column: a number of seconds, or a timestamp for
// ParseTimestamp. The result is in milliseconds; for a timestamp, since the Unix epoch.
func (r *Reader) ParseTime(column int, location *time.Location) (int64, error) {
	text := r.GetText(column)
	if number, err := r.ParseNumber(column); err == nil {
		timeMs, err := ConvertSeconds(number)
		return timeMs, r.NewError(column, err)
	} else if !strings.ContainsAny(text, ":/-") && strings.Count(text, ".") < 2 {
		return 0, err
	}
	timestamp, err := ParseTimestamp(text, location)
	return timestamp.UnixMilli(), r.NewError(column, err)
}

// ConvertSeconds rounds a time in seconds to milliseconds.
func ConvertSeconds(seconds Number) (int64, error) {
	if number := seconds.Float(); number >= 0 && number < maxSeconds {
		return int64(number*1000 + 0.5), nil
	}
	return 0, fmt.Errorf("%v is not a number of seconds between 0 and %g", seconds, maxSeconds)
}
