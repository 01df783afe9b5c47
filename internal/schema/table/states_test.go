package table

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestExactChannelWithStatesIsACode(t *testing.T) {
	rows := expect.Must(ParseChannelRows(strings.NewReader("channel,bound,max_bound,priority,states\n"+
		"state,0,0,low,Running=1;Stopped=0\n"+
		"long,0,0,low,"+strings.Repeat("Running=1;", 4000)+"\npower,1,1,low,Off=0\nplain,0,0,low,\n"), "list.csv"))
	for index, expected := range []bool{true, true, false, false} {
		expect.Equal(t, rows[index].Name+" is a code", rows[index].IsCode(), expected)
		expect.NoError(t, rows[index].Validate())
	}
}
