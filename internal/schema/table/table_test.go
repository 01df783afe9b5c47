package table

import (
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"twinsync.example/twinsync/internal/schema"
)

const (
	channelHeader = "channel,unit,bound,max_bound,priority\n"
	cleanChannels = channelHeader + "speed,rpm,0.025,0.1,high\noil,°C,1.5,2400,normal\nstate,,0,0,low\n"
)

func TestSpreadsheetFormsGiveTheSameChannels(t *testing.T) {
	expected := []schema.Channel{
		{Name: "speed", Unit: "rpm", Bound: 0.025, MaxBound: 0.1},
		{Name: "oil", Unit: "°C", Bound: 1.5, MaxBound: 2400, Priority: schema.Normal},
		{Name: "state", Priority: schema.Low, Kind: schema.Int},
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
		strings.ReplaceAll(cleanChannels, ",", "\t"))
	for name, text := range map[string]string{
		"clean":           cleanChannels,
		"byte order mark": "\ufeff" + cleanChannels,
		"UTF-16 and tabs": utf16,
		"CRLF":            strings.ReplaceAll(cleanChannels, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(cleanChannels, "\n", "\r"),
		"decimal commas":  "sep=;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(cleanChannels),
		"title and gaps":  "Channel\nTag list, \"final\",,\n\n" + strings.ReplaceAll(cleanChannels, "\n", "\n,,,,\n\n"),
		"spaces":          strings.ReplaceAll(cleanChannels, ",", " , "),
		"two pages":       strings.Replace(cleanChannels, "oil", channelHeader+"oil", 1),
		"other header": "Priority;Max Bound;BOUND;Unit;Channel;Notes;;\nHigh;0,1;2,5E-2;rpm;speed;\"a;\nb\"\n" +
			"NORMAL;2.400,00;1,5;°C;oil\nlow;;0;;state;;;",
	} {
		rows, err := ParseChannelRows(iotest.OneByteReader(strings.NewReader(text)), "channels.csv")
		if actual := ListChannels(rows); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: channels = %v, %v", name, actual, err)
		}
	}
}

func TestOptionalColumns(t *testing.T) {
	rows, err := ParseChannelRows(strings.NewReader("channel;bound;max_bound;priority;Type;interval;Word Order\n"+
		"a;0;0;low;UInt64;0,5;CDAB\nb;0;0;low;float;10 min\n"), "channels.csv")
	if err != nil {
		t.Fatal(err)
	}
	if a, b := rows[0],
		rows[1]; a.Kind != schema.Uint || a.Interval != 500*time.Millisecond || a.GetField("word_order") != "CDAB" ||
		b.Kind != schema.Float || b.Interval != 10*time.Minute {
		t.Fatalf("rows = %+v", rows)
	}
}

func TestErrorsNameFileLineAndField(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"Title\r\n\r\n" + channelHeader + "\na,,x,1,low", `list.csv, line 5, field "bound": "x" is not a number`},
		{channelHeader + "a,,,1,low", `line 2, field "bound"`},
		{channelHeader + "a,,2,1,low", `line 2, field "max_bound": 1 is less than bound 2`},
		{channelHeader + "a,,1,1,urgent", `line 2, field "priority"`},
		{channelHeader + "a/b,,1,1,low", `line 2, field "channel"`},
		{channelHeader + "a,,1,1,low\na,,1,1,low", `line 3, field "channel": "a" is also listed in line 2`},
		{channelHeader + "a,,0,5,1,low", "line 2: the row has 6 cells, but the header has 5"},
		{channelHeader + "a,\xb0C,1,1,low", `line 2, field "unit": the text is not UTF-8; for Excel's default CSV`},
		{channelHeader + "a,\"m,1,1,low\nb,,1,1,low", "line 2: a quotation mark is not closed"},
		{channelHeader + "a,\"" + strings.Repeat(strings.Repeat("m", 1023)+"\n", MaxRowSize/1000), "a row exceeds"},
		{strings.Repeat("m", MaxRowSize+1), "line 1: a row exceeds"},
		{"channel,bound,priority\n", `line 1: the header has no column "max_bound"`},
		{"channel,bound,Bound,max_bound,priority\n", `line 1: the header has the column "Bound" twice`},
		{"channel;bound;max_bound;priority\na;1,500;;low", `field "bound": "1,500" is 1500 or 1.5; write one of these`},
		{"channel,bound,max_bound,priority,Skalierung\na,1,1,low,0.1", `"Skalierung" is unknown; rename it to scale`},
		{channelHeader, "has no rows"},
		{"", "found no header row"},
	} {
		if _, err := ParseChannelRows(strings.NewReader(test.text), "list.csv"); err == nil ||
			!strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.80q: error = %v, expected %q", test.text, err, test.expected)
		}
	}
}

func TestNumbersAreReadOrRefusedAsAmbiguous(t *testing.T) {
	for _, test := range []struct {
		separator       rune
		cells, expected string
	}{
		{',', "1.234|-0.5|1e3|NaN|-inf|0x8000|−2", "1.234|-0.5|1000|NaN|-Inf|32768|-2"},
		{',', "9007199254740993|18446744073709551615.00|1e308", "9007199254740993|18446744073709551615|1e+308"},
		{',', "1,234.5|1,234|1,234,567|1'234.5", "1234.5|1234|1234567|1234.5"},
		{',', "0,5|1,234", "0.5|1.234"},
		{',', "1,234", "is 1234 or 1.234; set decimal_mark"},
		{';', "1 234,5|12,081|1.234,5|1.234", "1234.5|12.081|1234.5|1234"},
		{';', "1.250,375|950,125|1 250,375|1.000.250,375", "1250.375|950.125|1250.375|1.000250375e+06"},
		{';', "0.5|1,250.375|1'250.375", "0.5|1250.375|1250.375"},
		{';', "1.250,375.125", "is not a number"},
		{';', "0.5|12.081|1,250", "0.5|12.081|1250"},
		{';', "1.250", "is 1250 or 1.25; set decimal_mark"},
		{';', "0,5|1.5", "different decimal marks"},
		{';', "1,2,3", `"1,2,3" is not a number`},
		{';', "1_000", "is not a number"},
		{';', "1e999", "too large"},
	} {
		format := NumberFormat{AssumedMark: GetAssumedMark(test.separator)}
		var results []string
		for cell := range strings.SplitSeq(test.cells, "|") {
			number, err := format.Parse(cell)
			results = append(results, number.String())
			if err != nil {
				results = []string{err.Error()}
				break
			}
		}
		if actual := strings.Join(results, "|"); !strings.Contains(actual, test.expected) {
			t.Errorf("%q separated by %q = %q, expected %q", test.cells, test.separator, actual, test.expected)
		}
	}
}

func TestExactChannelsRefuseRounding(t *testing.T) {
	for _, test := range []struct {
		number Number
		kind   schema.Kind
		fits   bool
	}{
		{NewFloat(3), schema.Int, true}, {NewFloat(3.5), schema.Int, false}, {NewFloat(1e17), schema.Int, false},
		{NewInt(-1), schema.Uint, false}, {NewUint(1 << 63), schema.Int, false}, {NewUint(1 << 63), schema.Uint, true},
		{NewInt(1<<53 + 1), schema.Float, false}, {NewInt(7), schema.Float, true},
	} {
		if quality, _, err := test.number.ConvertTo(test.kind); (err == nil) != test.fits ||
			(quality == schema.Good) != test.fits {
			t.Errorf("%v as %s = %v, %v", test.number, KindNames[test.kind], quality, err)
		}
	}
}

func TestWindows1252NeedsItsSetting(t *testing.T) {
	text := channelHeader + "oil,\xb0C,1,1,low"
	rows, err := DecodeChannelRows(strings.NewReader(text), "list.csv", "windows-1252")
	if err != nil || rows[0].Unit != "°C" {
		t.Errorf("rows = %v, %v", ListChannels(rows), err)
	}
}

func TestOtherColumnNamesAreReadOrListed(t *testing.T) {
	rows, err := ParseChannelRows(strings.NewReader(
		"Name,bound,max_bound,priority,Scale factor,NodeId,Notes,Empty,#Gain setting\na,1,1,low,0.1,i=5,x,,2"),
		"list.csv")
	if err != nil {
		t.Fatal(err)
	}
	actual := append([]string{
		rows[0].Name, rows[0].GetField("scale"), rows[0].GetField("address"),
	}, ListIgnoredColumns(rows)...)
	if expected := []string{"a", "0.1", "i=5", "Notes"}; !slices.Equal(actual, expected) {
		t.Errorf("the name, scale, address and ignored columns are %q, expected %q", actual, expected)
	}
}

func TestTimestampSpellings(t *testing.T) {
	for expected, texts := range map[string][]string{
		"2026-12-28T13:00:00.25Z": {
			"2026-12-28T13:00:00.250Z", "2026-12-28 13:00:00,25", "2026-12-28t14:00:00.25+01:00",
			"28.12.2026 13:00:00:250",
			"2026-12-28 14:00:00.25 +0100", "2026/12/28 1:00:00.25 PM", "28.12.2026 13:00:00.250 UTC",
			"20261228T130000.25Z",
			"2026-12-28 14:00:00.25 +0100 CET", "2026-12-28T14:00:00.25+01:00[Europe/Berlin]",
			"2026-12-28-13.00.00.250000",
		},
		"2026-12-28T09:00:00Z": {
			"28/12/2026 09:00", "12/28/2026 9:00:00 AM", "12/28/26 9:00", "28-12-2026 09:00:00", "28.12.26 09:00",
			"28-Dec-2026 09:00:00", "28-Dec-26 09:00", "Dec 28, 2026 9:00 a.m.",
			"Monday, December 28th, 2026 at 9:00 AM",
			"Mon Dec 28 09:00:00 2026", "Mon Dec 28 10:00:00 CET 2026", "Mon, 28 Dec 2026 09:00:00 GMT",
			"28DEC2026:09:00:00",
			"Mon Dec 28 2026 10:00:00 GMT+0100 (Central European Standard Time)", "28. Dez. 2026, 09:00",
			"20261228090000",
			"202612280900", "20261228 09:00", "2026-12-28_09-00-00", "28.12.2026 09.00", "09:00:00 28/12/2026",
			"2026-12-28T04:00-05", "2026-12-28 10:00 UTC+1", "2026.12.28 09:00", "2026-Dec-28 09:00",
		},
		"2026-12-28T00:00:00Z": {"2026-12-28", "2026-12-27 24:00:00", "12/28/2026 12:00:00 AM", "20261228"},
		"error": {
			"01/07/2027 13:00", "26-12-28 09:00", "31/02/2027", "2026-12-28 25:00", "2026-12-28 09:00 IST", "noon", "",
		},
	} {
		for _, text := range texts {
			var dates DateFormat
			actual := "error"
			timestamp, err := dates.Parse(text)
			if err == nil {
				var instants []time.Time
				if instants, err = timestamp.ListInstants(time.UTC); err == nil {
					actual = instants[0].Format(time.RFC3339Nano)
				}
			}
			if actual != expected {
				t.Errorf("%q is %s (%v), expected %s", text, actual, err, expected)
			}
		}
	}
}

func FuzzParseChannelRows(f *testing.F) {
	f.Add(cleanChannels)
	f.Add("x\nCHANNEL;bound;max bound;priority;type;interval\r\"a\";1.234,5;;low;float;1 s")
	f.Fuzz(func(t *testing.T, text string) {
		if rows, err := ParseChannelRows(strings.NewReader(text), "fuzz"); err == nil {
			if _, err := schema.New(ListChannels(rows)); err != nil {
				t.Fatalf("accepted an invalid channel list: %v", err)
			}
		}
	})
}
