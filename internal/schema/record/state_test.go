package record

import (
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// readAcrossResume reads the lines of inputs[i] with the channel rows lists[i], and stops at an error of Resume.
func readAcrossResume(t *testing.T, lists, inputs []string) string {
	t.Helper()
	var output strings.Builder
	var stream *Stream
	for index, list := range lists {
		channels := parseChannels(t, "channel,bound,max_bound,priority,unit,address\n"+list)
		decoder := expect.Must(NewDecoder(Options{Channels: channels}))
		emit := func(r Record) error {
			formatRecord(&output, channels, r)
			return nil
		}
		if stream == nil {
			stream = NewStream(decoder, "input", emit)
		} else if err := stream.Resume(decoder, emit); err != nil {
			return err.Error()
		}
		for line := range strings.SplitSeq(inputs[index], "\n") {
			if err := stream.Push(line, time.Time{}); err != nil {
				return err.Error()
			}
		}
	}
	return output.String()
}

func TestResumeChecksUnits(t *testing.T) {
	actual := readAcrossResume(t, []string{"wind,1,1,high", "power,1,1,high,kW", "power,1,1,high,MW"},
		[]string{"wind,power\nm/s,kW\n7,1500", "7,1500", "7,1500"})
	if !strings.Contains(actual, `the input has the unit "kW", but the channel "power" has "MW"`) {
		t.Errorf("the result is %q, expected a unit error", actual)
	}
}

func TestResumeKeepsMachine(t *testing.T) {
	actual := readAcrossResume(t, []string{"wind,1,1,high", "power,1,1,high\nwind,1,1,high"},
		[]string{"turbine,wind\nt1,7", "t2,25"})
	if !strings.Contains(actual, "set filter") {
		t.Errorf("the result is %q, expected a request for a filter", actual)
	}
}

func TestEachTopicHasItsOwnDecimalMark(t *testing.T) {
	channels := parseChannels(t, "channel,bound,max_bound,priority\noil,1,1,high\npressure,1,1,high")
	decoder := expect.Must(NewDecoder(Options{Channels: channels}))
	var output strings.Builder
	for _, message := range [][2]string{
		{"gearbox", `{"oil": "57,5"}`}, {"hydraulics", `{"pressure": "0.5"}`},
		{"hydraulics", `{"pressure": "1.250"}`}, {"gearbox", `{"oil": "57,125"}`},
	} {
		for _, r := range decoder.DecodeMessage(message[0], []byte(message[1]), time.Time{}, false) {
			formatRecord(&output, channels, r)
		}
	}
	expect.Equal(t, "the samples", output.String(),
		"arrival oil=57.5\narrival pressure=0.5\narrival pressure=1.25\narrival oil=57.125\n")
}

func TestOtherTopicsRuleOutAssumptions(t *testing.T) {
	channels := parseChannels(t, "channel,bound,max_bound,priority\noil,1,1,high\npressure,1,1,high\nbrake,1,1,high")
	format := table.Format{Mapping: table.Mapping{table.RoleQuality: {"quality"}}}
	decoder := expect.Must(NewDecoder(Options{Channels: channels, Format: format}))
	for _, message := range []struct{ topic, payload, expected string }{
		{"hydraulics", `{"pressure": "1.125"}`, "pressure=1.125"},
		{"gearbox", `{"oil": "12,5", "quality": 192}`, "oil=12.5"},
		{"hydraulics", `{"pressure": "1.250"}`, "set decimal_mark"},
		{"hydraulics", `{"pressure": "1,375"}`, "pressure=1.375"},
		{"hydraulics", `{"pressure": 2, "quality": 0}`, "pressure=sensor_fault"},
		{"brake", `{"brake": "0.5"}`, "brake=0.5"},
		{"brake", `{"brake": "1.250"}`, "brake=1.25"},
		{"hydraulics", `{"pressure": "1,375"}`, "set decimal_mark"},
	} {
		var output strings.Builder
		for _, r := range decoder.DecodeMessage(message.topic, []byte(message.payload), time.Time{}, false) {
			formatRecord(&output, channels, r)
		}
		if !strings.Contains(output.String(), message.expected) {
			t.Errorf("%s on %s gives %q, expected %q", message.payload, message.topic, &output, message.expected)
		}
	}
}

func TestDisprovedAssumptionNamesTheEmittedLines(t *testing.T) {
	channels := parseChannels(t, "channel,bound,max_bound,priority\noil,1,1,high")
	recordCount := 0
	stream := NewStream(expect.Must(NewDecoder(Options{Channels: channels})), "input", func(r Record) error {
		recordCount++
		return r.Err
	})
	for _, line := range []string{"other,oil", "1,980", "1,1.500", "1,1.750"} {
		expect.NoError(t, stream.Push(line, time.Time{}))
		expect.NoError(t, stream.EndLookAhead())
	}
	expect.Equal(t, "the record count", recordCount, 3)
	if err := stream.Push(`1,"7,5"`, time.Time{}); err == nil || !strings.Contains(err.Error(), "in lines 3 to 4") {
		t.Errorf("the error is %v, expected one that names lines 3 to 4", err)
	}
}

func TestLocalTimeInAColumnNameIsNoZone(t *testing.T) {
	decoder := expect.Must(NewDecoder(Options{}))
	expect.Equal(t, "the zone of Time (LT)", decoder.describeName("Time (LT)").statedZone, statedZone{})
}

func TestOPCDACodeAfterTheLookAheadNamesTheMisreadLines(t *testing.T) {
	channels, output := parseChannels(t, "channel,bound,max_bound,priority\nwind,0,0,high\n"), &strings.Builder{}
	stream := NewStream(expect.Must(NewDecoder(Options{Channels: channels})), "input", func(r Record) error {
		formatRecord(output, channels, r)
		return nil
	})
	for _, line := range []string{"Tag,Value,StatusCode", "wind,1,0", "wind,2,192", "wind,3,0", "wind,4,192"} {
		expect.NoError(t, stream.Push(line, time.Time{}), stream.EndLookAhead())
	}
	expect.Equal(t, "the output", output.String(), "arrival wind=1\n"+
		`skipped: input, line 3: the field "StatusCode" has a code of OPC DA, in which 0 is bad, but its earlier `+
		"values with 0 have been taken as good; set good_quality\n"+
		"arrival wind=2\narrival wind=sensor_fault\narrival wind=4\n")
}
