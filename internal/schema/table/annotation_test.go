package table

import (
	"strings"
	"testing"
)

func TestTotalsAreSkippedAndUnitsAreNamed(t *testing.T) {
	const header, channel = "channel,unit,bound,max_bound,priority\n", "total,kW,1,2,high\n"
	for rows, expectedError := range map[string]string{
		channel + "Total,,1,2,\n":       "",
		channel + "Count:,,,,1\n":       "",
		channel + ",,1,2,\n":            "if it holds totals",
		"-,-,%,%,-\n" + channel:         "row of units",
		"[name],,[unit],[unit],\n":      "row of units",
		channel + "sum,kW,1,2,urgent\n": "urgent",
	} {
		list, err := ParseChannelRows(strings.NewReader(header+rows), "channels.csv")
		if expectedError == "" && (err != nil || len(list) != 1) ||
			expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%q gives %d channels and the error %v; expected %q", rows, len(list), err, expectedError)
		}
	}
}
