package record

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// A spreadsheet counts days from 30 December 1899. These are the years 2000 and 2100, and 1970.
	minSpreadsheetDay  = 36526
	maxSpreadsheetDay  = 73051
	unixSpreadsheetDay = 25569
	secondsPerDay      = 86400
	// minDecisiveDecimalCount decimals of a number of seconds fit a whole second of a day by chance in
	// fewer than one of 1000 inputs.
	minDecisiveDecimalCount = 8
)

// numberKind is what an input has shown about times that are numbers, but no Unix times. It starts at 0.
type numberKind uint8

const (
	// undecidableNumbers have had a long fraction that is no whole second of a day. A later one could be so by chance.
	undecidableNumbers numberKind = iota + 1
	elapsedNumbers
	spreadsheetNumbers
)

func (k numberKind) isDecided() bool { return k >= elapsedNumbers }

func resemblesSpreadsheetTime(text string) bool {
	number, err := table.ParsePlainNumber(strings.Replace(text, ",", ".", 1))
	return err == nil && number.Float() >= minSpreadsheetDay && number.Float() < maxSpreadsheetDay
}

// convertDays returns the Unix time of a spreadsheet's number. The written digits round it: 46394.00694444 is
// 09:59.9996 and means 10:00. isWhole reports such a whole second.
func convertDays(days float64, text string) (seconds float64, isWhole bool) {
	const floatError = 1e-5
	seconds = (days - unixSpreadsheetDay) * secondsPerDay
	if math.Abs(seconds-math.Round(seconds)) <= secondsPerDay/2*math.Pow10(-countDecimals(text))+floatError {
		return math.Round(seconds), true
	}
	return seconds, false
}

func countDecimals(text string) int {
	_, decimals, _ := strings.Cut(strings.Replace(text, ",", ".", 1), ".")
	return len(decimals)
}

// observeNumber takes a number in the range of a spreadsheet's dates from a field that has no unit.
func (k *numberKind) observeNumber(number float64, text string, info *nameInfo) {
	isWholeMillisecond := math.Abs(number*1000-math.Round(number*1000)) < 1e-3
	switch _, isWholeSecond := convertDays(number, text); {
	case k.isDecided():
	case info.isDate:
		*k = spreadsheetNumbers
	case *k == undecidableNumbers || isWholeMillisecond || countDecimals(text) < minDecisiveDecimalCount:
	case isWholeSecond:
		*k = spreadsheetNumbers
	default:
		*k = undecidableNumbers
	}
}

// parseNumericTime reads a number that is no Unix time: a spreadsheet's days, or a trace's elapsed time.
func (d *Decoder) parseNumericTime(text string, r *rawRecord, info *nameInfo) (Time, *table.Timestamp, error) {
	number, err := d.numbers.Parse(text)
	if err != nil {
		return Time{}, nil, err
	}
	unit, kind := info.timeUnit, &d.times.numberKind
	if r.header != nil {
		unit = cmp.Or(unit, r.header.timeUnit)
	}
	if d.format.TimeFormat == table.TimeSpreadsheet {
		*kind = spreadsheetNumbers
	} else if d.format.TimeFormat == table.TimeAuto && unit == 0 && resemblesSpreadsheetTime(text) {
		kind.observeNumber(number.Float(), text, info)
		if !kind.isDecided() {
			return Time{}, nil, &table.AmbiguityError{
				Problem: text + " is a number of seconds or a spreadsheet's date",
				Setting: "time_format", Choices: "spreadsheet or seconds",
			}
		}
	}
	timeMs := math.Round(number.Float() * float64(cmp.Or(unit, time.Second).Milliseconds()))
	switch {
	case *kind == spreadsheetNumbers && resemblesSpreadsheetTime(text):
		seconds, _ := convertDays(number.Float(), text)
		return Time{}, &table.Timestamp{Wall: time.UnixMilli(int64(math.Round(seconds * 1000))).UTC()}, nil
	case *kind == spreadsheetNumbers:
		return Time{}, nil, fmt.Errorf("%s is not a spreadsheet's date from the years 2000 to 2099", text)
	case !(math.Abs(timeMs) < maxUnixSeconds*1000):
		return Time{}, nil, fmt.Errorf("%s is not a time", text)
	case d.isTrace:
		*kind = elapsedNumbers
		return Time{ElapsedTime, int64(timeMs)}, nil, nil
	case timeMs >= minUnixSeconds*1000:
		return Time{UnixTime, int64(timeMs)}, nil, nil
	}
	return Time{}, nil, fmt.Errorf("%s is not a Unix time; to use the time of arrival, set time_format to arrival",
		text)
}
