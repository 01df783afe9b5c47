package table

import (
	"strings"
	"testing"
)

func TestCounterAndDecimateColumns(t *testing.T) {
	const header = "channel,bound,max_bound,priority,Counter,Decimate\n"
	rows, err := ParseChannelRows(strings.NewReader(header+"a,0,0,low,TRUE,\nb,1,2,high,,No\nc,1,2,low,0,yes\n"),
		"list")
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range [][2]bool{{true, false}, {false, true}, {false, false}} {
		if row := rows[index]; [2]bool{row.IsCounter, row.ForbidsDecimation} != expected {
			t.Errorf("channel is %+v, expected IsCounter and ForbidsDecimation to be %v", row.Channel, expected)
		}
	}
	_, err = ParseChannelRows(strings.NewReader(header+"a,0,0,low,,10\n"), "list")
	if err == nil || !strings.Contains(err.Error(), `"10" is not yes or no`) {
		t.Errorf("error is %v, expected it to name the cell", err)
	}
}
