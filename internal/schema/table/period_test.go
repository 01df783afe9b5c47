package table

import (
	"strings"
	"testing"
)

func TestPeriodColumnOverridesTheDefaultOfTheUnit(t *testing.T) {
	const header = "channel,unit,bound,max_bound,priority,period\n"
	for row, expected := range map[string]float64{
		"a,deg,1,1,high,": 360, "a,deg,1,1,high,None": 0, "a,deg,1,1,high,0": 0, "a,rad,1,1,high,6.25": 6.25,
	} {
		rows, err := ParseChannelRows(strings.NewReader(header+row+"\n"), "channels.csv")
		if err != nil || rows[0].GetPeriod() != expected {
			t.Errorf("%s: rows = %+v, err = %v; expected period %v", row, rows, err, expected)
		}
	}
	_, err := ParseChannelRows(strings.NewReader(header+"a,kW,1,1,high,10s\n"), "channels.csv")
	if err == nil || !strings.Contains(err.Error(), "goes in interval") {
		t.Errorf("a duration as period: err = %v", err)
	}
}
