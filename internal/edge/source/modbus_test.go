package source

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/record"
)

func parsePoints(t *testing.T, rows string) []modbusPoint {
	t.Helper()
	s, _ := newSource(t, Options{Settings: config.Source{URL: "modbus://127.0.0.1"}}, ",address,data_type,word_order\n"+rows)
	return s.adapter.(*modbusAdapter).points
}

func TestEveryWordOrderGivesTheSameValue(t *testing.T) {
	for order, registers := range map[string][]uint16{
		"ABCD": {0x0102, 0x0304, 0x0506, 0x0708}, "cdab": {0x0708, 0x0506, 0x0304, 0x0102},
		"BADC": {0x0201, 0x0403, 0x0605, 0x0807}, "DCBA": {0x0807, 0x0605, 0x0403, 0x0201},
	} {
		if actual := parsePoints(t, "a,0,0,low,holding:0,uint64,"+order)[0].decode(registers, &record.Channel{}).Number; actual.Value != 0x0102030405060708 {
			t.Errorf("%s: value = %#x", order, uint64(actual.Value))
		}
	}
}

func TestRequestsSpanNoGapAndSplitNoValue(t *testing.T) {
	var rows strings.Builder
	for index := range 63 {
		fmt.Fprintf(&rows, "f%d,1,1,low,holding:%d,float32\n", index, 2*index)
	}
	rows.WriteString("gap,1,1,low,400128,int16\nbit,0,0,low,holding:127.2\nin,1,1,low,30001,int32\nc0,0,0,low,00001\nc1,0,0,low,coil:1")
	var actual []string
	for _, request := range planRequests(parsePoints(t, rows.String()), healthy) {
		actual = append(actual, fmt.Sprint(modbusTableNames[request.table], request.start, request.end))
	}
	if expected := []string{"coil0 2", "input0 2", "holding0 124", "holding124 126", "holding127 128"}; !slices.Equal(actual, expected) {
		t.Errorf("requests = %q, expected %q", actual, expected)
	}
}
