package record

import (
	"strings"
	"testing"
	"time"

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

func TestResumeKeepsTagOfIndexedAddress(t *testing.T) {
	const speed = "speed,1,1,high,,values.0.v"
	actual := readAcrossResume(t, []string{speed, "wind,1,1,high\n" + speed}, []string{
		`{"values": [{"id": "Rotor.speed", "v": 12}]}`,
		`{"values": [{"id": "Generator.speed", "v": 1500}, {"id": "Rotor.speed", "v": 13}]}`,
	})
	expect.Equal(t, "the samples", actual, "arrival speed=12\narrival speed=13\n")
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
		{"gearbox", `{"oil": "57,5"}`}, {"hydraulics", `{"pressure": "1.250"}`}, {"gearbox", `{"oil": "57,125"}`},
	} {
		for _, r := range decoder.DecodeMessage(message[0], []byte(message[1]), time.Time{}, false) {
			formatRecord(&output, channels, r)
		}
	}
	expect.Equal(t, "the samples", output.String(), "arrival oil=57.5\narrival pressure=1.25\narrival oil=57.125\n")
}
