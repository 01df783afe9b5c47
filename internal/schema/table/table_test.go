package table

import (
	"errors"
	"io"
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
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanChannels, ",", "\t"))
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
	if a, b := rows[0], rows[1]; a.Kind != schema.Uint || a.Interval != 500*time.Millisecond || a.GetField("word_order") != "CDAB" ||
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
		{channelHeader + "a,\xb0C,1,1,low", `line 2, field "unit": the text is not UTF-8`},
		{channelHeader + "a,\"m,1,1,low\nb,,1,1,low", "line 2: extraneous or missing \""},
		{channelHeader + "a,\"" + strings.Repeat("m\n", MaxRowSize), "a row exceeds"},
		{strings.Repeat("m", 2*MaxRowSize), "line 1: a row exceeds"},
		{"channel,bound,priority\n", `line 1: the header has no column "max_bound"`},
		{"channel,bound,Bound,max_bound,priority\n", `field "Bound": the header has this column twice`},
		{channelHeader, "has no rows"},
		{"", "found no header row"},
	} {
		if _, err := ParseChannelRows(strings.NewReader(test.text), "list.csv"); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.80q: error = %v, expected %q", test.text, err, test.expected)
		}
	}
}

func TestNumbersAreReadOrRefusedAsAmbiguous(t *testing.T) {
	for _, test := range []struct {
		separator       rune
		cells, expected string
	}{
		{',', "1.234|-0.5|1e3|NaN|-inf|TRUE|−2", "1.234|-0.5|1000|NaN|-Inf|1|-2"},
		{',', "9007199254740993|18446744073709551615.00|1e308", "9007199254740993|18446744073709551615|1e+308"},
		{',', "1,234.5|1,234|1,234,567|1'234.5", "1234.5|1234|1234567|1234.5"},
		{',', "0,5|1,234", "0.5|1.234"},
		{',', "1,234", "is either a decimal mark or a thousands separator"},
		{';', "12,081|1 234,5|1.234,5|1.234", "12.081|1234.5|1234.5|1234"},
		{';', "12.081|0.5", "12.081|0.5"},
		{';', "1.234|0,5", "different decimal marks"},
		{';', "0,5|1.234", "different decimal marks"},
		{';', "1,2,3", `"1,2,3" is not a number`},
		{';', "0x10", "is not a number"},
		{';', "1e999", "too large"},
	} {
		format := numberFormat{separator: test.separator}
		var results []string
		for cell := range strings.SplitSeq(test.cells, "|") {
			number, err := format.parse(cell, 1)
			if results = append(results, number.String()); err != nil {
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
		if quality, _, err := test.number.ConvertTo(test.kind, 0); (err == nil) != test.fits || (quality == schema.Good) != test.fits {
			t.Errorf("%v as %s = %v, %v", test.number, kindNames[test.kind], quality, err)
		}
	}
}

func TestTimestampSpellings(t *testing.T) {
	expected := time.Date(2027, 1, 7, 13, 0, 0, 250e6, time.UTC)
	for _, text := range []string{
		"2027-01-07T13:00:00.250Z", "2027-01-07 13:00:00,25", "2027-01-07t14:00:00.25+01:00", "2027-01-07 14:00:00.25 +0100",
		"2027/1/7 1:00:00.25 PM", "07.01.2027 13:00:00.250 UTC",
	} {
		if actual, err := ParseTimestamp(text, time.UTC); err != nil || !actual.Equal(expected) {
			t.Errorf("ParseTimestamp(%q) = %v, %v", text, actual, err)
		}
	}
	if _, err := ParseTimestamp("01/07/2027 13:00", time.UTC); err == nil {
		t.Error("an ambiguous date was accepted")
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

func FuzzReader(f *testing.F) {
	f.Add("time,a\n0.1,1\n2027-01-07T12:00:00Z,\"1,234.5\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		reader, err := NewReader(NewLineReader(strings.NewReader(text)), "fuzz", 2, TimeColumnNames...)
		for isRowError := err == nil; isRowError || err == nil; _, isRowError = errors.AsType[*RowError](err) {
			if err = reader.ReadRow(); err == nil {
				_, _ = reader.ParseTime(0, time.UTC)
				_, err = reader.ParseNumber(1)
			}
			if err != nil && !errors.Is(err, io.EOF) && !strings.HasPrefix(err.Error(), "fuzz") {
				t.Fatalf("the error does not name the file: %v", err)
			}
		}
	})
}
