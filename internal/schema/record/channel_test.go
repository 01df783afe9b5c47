package record

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestScaleKeepsLargeIntegersExact(t *testing.T) {
	for _, test := range []struct{ raw, scale, offset, expected string }{
		{"1152921504606846977", "1", "-1152921504606846976", "1"},
		{"1152921504606846980", "1", "-1152921504606846977", "3"},
		{"18446744073709551614", "1", "1", "18446744073709551615"},
		{"9007199254740991", "3", "0", "27021597764222973"},
		{"9007199254740991", "1", "2", "9007199254740993"},
		{"1152921504606846977", "0.001", "-1152921504606846", "0.977"},
		{"253", "0.1", "0", "25.3"},
	} {
		channel := parseChannels(t,
			"channel,bound,max_bound,priority,scale,offset\ncount,0,0,low,"+test.scale+","+test.offset)[0]
		scaled := channel.Scale(NewReading(expect.Must(table.ParsePlainNumber(test.raw))))
		expect.Equal(t, test.raw+" * "+test.scale+" + "+test.offset, scaled.Number.String(), test.expected)
	}
}

func TestFaultValuesMatchTheirFloat32Forms(t *testing.T) {
	channel := parseChannels(t,
		"channel;bound;max_bound;priority;fault_values\nwind;1;1;low;99999999|-999,9|4294967295")[0]
	for raw, expected := range map[string]bool{
		"99999999": true, "100000000": true, "-999.9": true, "-999.9000244140625": true, "4294967296": true,
		"4.2949673e9": true, "99999998": false, "9": false,
	} {
		expect.Equal(t, raw, channel.IsFaultValue(expect.Must(table.ParsePlainNumber(raw))), expected)
	}
}

func TestAmbiguousFaultValueListIsRefused(t *testing.T) {
	for _, list := range []string{
		"channel,bound,max_bound,priority,fault_values\nwind,1,1,low,\"32767,65535\"",
		"channel,bound,max_bound,priority,fault_values\nwind,1,1,low,\"-1,0\"",
		"channel,bound,max_bound,priority,fault_values\nwind,0.5,1,low,\"254,255\"",
		"channel,bound,max_bound,priority,fault_values\nwind,0.5,1,low,\"100,200,300\"",
		"channel;bound;max_bound;priority;fault_values\nwind;0,5;1;low;32767,65535",
	} {
		_, err := ParseChannels(expect.Must(table.ParseChannelRows(strings.NewReader(list), "channels.csv")))
		if err == nil || !strings.Contains(err.Error(), `field "fault_values"`) {
			t.Errorf("%q: error = %v, expected one that names fault_values", list, err)
		}
	}
}

func TestFaultValueOfAnIntegerChannelIsExact(t *testing.T) {
	channel := parseChannels(t, "channel,bound,max_bound,priority,type,fault_values\nword,0,0,low,uint,0x7FFFFFFF")[0]
	expect.Equal(t, "0x7FFFFFFF", channel.IsFaultValue(table.NewInt(0x7FFFFFFF)), true)
	expect.Equal(t, "0x80000000", channel.IsFaultValue(table.NewInt(0x80000000)), false)
}
