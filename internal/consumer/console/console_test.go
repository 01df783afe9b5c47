package console

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPrintedIntervalContainsTheGivenOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value, bound := rapid.Float64Range(-1e9, 1e9).Draw(t, "value"), rapid.Float64Range(1e-20, 1e6).Draw(t, "bound")
		text := formatEstimate(value, bound)
		valueText, boundText, _ := strings.Cut(text, " ± ")
		printedValue, _ := strconv.ParseFloat(valueText, 64)
		printedBound, _ := strconv.ParseFloat(boundText, 64)
		// The factor allows for the conversion of the printed decimals to binary.
		if max(value-printedValue, printedValue-value)+bound > printedBound*(1+1e-12) || printedBound > bound*1.02 {
			t.Fatalf("%v ± %v prints as %s", value, bound, text)
		}
	})
}

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"90m", "-1h30m", "0.0625d", "now-90m", "2027-01-07T10:30:00Z", "2027-01-07 11:30+01:00",
		"2027-01-07t10:30:00,000z",
		"2027-01-07T11:30:00+0100", "2027-01-07 11:30:00 +01",
	} {
		parsed, err := ParseTime(text, now, nil)
		expect.NoError(t, err)
		expect.Equal(t, text, parsed.UTC(), now.Add(-90*time.Minute))
	}
	expect.Equal(t, "now", expect.Must(ParseTime("now", now, nil)), now)
	for _, text := range []string{"2027-01-07", "7 Jan 2027"} {
		parsed, err := ParseTime(text, now, nil)
		expect.NoError(t, err)
		expect.Equal(t, text, parsed, now.Add(-12*time.Hour))
	}
	for _, text := range []string{"2027-01-07 10:30", "07/01/2027", "10:30"} {
		if _, err := ParseTime(text, now, nil); err == nil || !strings.Contains(err.Error(), "zone") {
			t.Errorf("error for %q is %v, expected one that asks for a zone", text, err)
		}
	}
}

func TestProgressBarEndsItsLineWhenComplete(t *testing.T) {
	var output strings.Builder
	report := NewProgressBar(&output)
	report(0.5, 10)
	report(1, 20)
	expect.Equal(t, "output", output.String(), "\r[###############               ]  50%  10 "+
		"records\r[##############################] 100%  20 records\n")
}

func TestParseTimeRefusesAmbiguousDurations(t *testing.T) {
	for _, text := range []string{"+1h", "now+1h", "1M", "now-6M"} {
		if parsed, err := ParseTime(text, time.Now(), nil); err == nil {
			t.Errorf("%q parses as %v, expected an error", text, parsed)
		}
	}
	for _, text := range []string{"1H30M", "500MS", "NOW-7D"} {
		expect.Must(ParseTime(text, time.Now(), nil))
	}
}
