package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/common/model"

	"twinsync.example/twinsync/internal/base/duration"
)

// minTimeMs and maxTimeMs are the ends of the years 1 to 9999, which TwinService's timestamps can hold.
const minTimeMs, maxTimeMs = -62_135_596_800_000, 253_402_300_799_999

// openEnds holds the texts that Prometheus's clients send for a range without a start or an end.
var openEnds = map[string]int64{
	"-292273086-05-16T16:47:06Z": minTimeMs, "292277025-08-18T07:12:54.999999999Z": maxTimeMs,
}

func newParameterError(name string, err error) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("invalid parameter %q: %w", name, err))
}

// parseTime reads Unix seconds or an RFC 3339 time, as Unix milliseconds from minTimeMs to maxTimeMs.
func parseTime(form url.Values, name string) (int64, error) {
	text := form.Get(name)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		return int64(min(max(math.Round(seconds*1000), minTimeMs), maxTimeMs)), nil
	}
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return max(parsed.UnixMilli(), minTimeMs), nil
	}
	if timeMs, found := openEnds[text]; found {
		return timeMs, nil
	}
	return 0, newParameterError(name, fmt.Errorf("%.100q is neither Unix seconds nor an RFC 3339 time", text))
}

// parseQueryTime is parseTime for the time of an evaluation, which the engine counts in nanoseconds.
func parseQueryTime(form url.Values, name string) (time.Time, error) {
	timeMs, err := parseTime(form, name)
	if err == nil && max(timeMs, -timeMs) > math.MaxInt64/int64(time.Millisecond) {
		err = newParameterError(name,
			fmt.Errorf("%.100q is not in the years 1678 to 2261; expected seconds", form.Get(name)))
	}
	return time.UnixMilli(timeMs), err
}

// ParseDuration reads a positive number of seconds, or a duration as Prometheus or twinsync writes it.
func ParseDuration(form url.Values, name string, defaultValue time.Duration) (time.Duration, error) {
	text := form.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	var result time.Duration
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		if nanoseconds := math.Round(seconds * float64(time.Second)); nanoseconds > 0 && nanoseconds < math.MaxInt64 {
			result = time.Duration(nanoseconds)
		}
	} else if parsed, err := model.ParseDuration(text); err == nil {
		result = time.Duration(parsed)
	} else if parsed, err := duration.Parse(text); err == nil {
		result = parsed
	}
	if result <= 0 {
		return 0, newParameterError(name,
			fmt.Errorf("%.100q is not a positive duration; expected seconds, or a text such as 90s or 1w", text))
	}
	return result, nil
}

func parseLimit(form url.Values) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(form.Get("limit"), "0"))
	if err != nil || limit < 0 {
		return 0, newParameterError("limit", errors.New("expected a whole number of at least 0"))
	}
	return limit, nil
}
