package record

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.yaml.in/yaml/v4"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func parseChannels(t testing.TB, text string) []Channel {
	t.Helper()
	rows, err := table.ParseChannelRows(strings.NewReader(text), "channels.csv")
	expect.NoError(t, err)
	channels, err := ParseChannels(rows)
	expect.NoError(t, err)
	return channels
}

// formatRecord prints a line for each run of samples with one time.
func formatRecord(output *strings.Builder, channels []Channel, r Record) {
	if r.Err != nil {
		fmt.Fprintln(output, "skipped:", r.Err)
	}
	for index, sample := range r.Samples {
		if index == 0 || sample.Time != r.Samples[index-1].Time {
			output.WriteString([]string{
				ArrivalTime: "arrival", UnixTime: time.UnixMilli(sample.Time.Ms).UTC().Format(time.RFC3339Nano),
				ElapsedTime: fmt.Sprint(sample.Time.Ms, "ms"),
			}[sample.Time.Kind])
		}
		scaled := channels[sample.Channel].Scale(sample.Reading)
		text := scaled.Quality.String()
		if scaled.Quality == schema.Good && scaled.Number.IsFinite() {
			text = scaled.Number.String()
		} else if scaled.Quality == schema.Good {
			text = schema.SensorFault.String()
		}
		fmt.Fprintf(output, " %s=%s", channels[sample.Channel].Name, text)
		if index+1 == len(r.Samples) || sample.Time != r.Samples[index+1].Time {
			output.WriteString("\n")
		}
	}
}

// TestScenarios runs the files in testdata. The command "channels" sets the channel list. "read" reads its
// input as a stream, "trace" as a trace's file, and "message" as one payload. Their arguments are Format
// settings, "arrival", and "propose", which prints and applies the proposed mapping. The input can start with a line
// that sets the mapping. In it, \t is a tab and a line of "." is empty.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var channels []Channel
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "channels" {
				channels = parseChannels(t, data.Input)
				return ""
			}
			channels := slices.Clone(channels) // Reading changes them.
			var output strings.Builder
			var arrival time.Time
			options := Options{
				Channels: channels, IsTrace: data.Cmd == "trace",
				Ignore: func(description string) { fmt.Fprintln(&output, "ignored:", description) },
			}
			if !data.HasArg("timezone") {
				options.Format.Timezone = "UTC"
			}
			for _, argument := range data.CmdArgs {
				value := strings.Join(argument.Vals, ",")
				switch argument.Key {
				case "arrival":
					arrival = expect.Must(time.Parse(time.RFC3339, value))
					continue
				case "propose":
					continue
				case "good_quality":
					value = "[" + value + "]"
				case "filter":
					value = "{" + strings.Join(argument.Vals, ": ") + "}"
				}
				expect.NoError(t, yaml.Load([]byte(argument.Key+": "+value), &options.Format, yaml.WithKnownFields()))
			}
			input := strings.NewReplacer(`\t`, "\t", "\n.\n", "\n\n").Replace(data.Input)
			if first, rest, _ := strings.Cut(input, "\n"); strings.HasPrefix(first, "mapping: ") {
				expect.NoError(t, yaml.Load([]byte(first), &options.Format), options.Format.Validate(""))
				input = rest
			}
			if data.HasArg("propose") {
				mapping := expect.Must(ProposeMapping(strings.NewReader(input), "input", options.Format))
				text := fmt.Sprint("mapping: ", mapping)
				expect.NoError(t, yaml.Load([]byte(text), &options.Format), options.Format.Validate(""))
				fmt.Fprintln(&output, text)
			}
			decoder := expect.Must(NewDecoder(options))
			emit := func(r Record) error {
				formatRecord(&output, channels, r)
				return nil
			}
			if data.Cmd == "message" {
				for _, r := range decoder.DecodeMessage("topic", []byte(input), arrival, true) {
					formatRecord(&output, channels, r)
				}
			} else if err := NewStream(decoder, "input", emit).ReadAll(strings.NewReader(input), arrival); err != nil {
				fmt.Fprintln(&output, "error:", err)
			}
			return output.String()
		})
	})
}

const windChannel = "channel,bound,max_bound,priority,address\nwind,1,1,high,Wind °\n"

func TestWindows1252HeaderNeedsItsSetting(t *testing.T) {
	for encoding, expected := range map[string]string{"": "set encoding to windows-1252", "windows-1252": "wind=7.5"} {
		channels, output := parseChannels(t, windChannel), &strings.Builder{}
		decoder := expect.Must(NewDecoder(Options{Format: table.Format{Encoding: encoding}, Channels: channels}))
		fmt.Fprint(output, NewStream(decoder, "input", func(r Record) error {
			formatRecord(output, channels, r)
			return nil
		}).ReadAll(strings.NewReader("Wind \xb0\r\n7.5\r\n"), time.Time{}))
		if !strings.Contains(output.String(), expected) {
			t.Errorf("with the encoding %q the result is %q, expected %q", encoding, output, expected)
		}
	}
}

func FuzzStream(f *testing.F) {
	for _, path := range expect.Must(filepath.Glob("testdata/*.txt")) {
		for scenario := range strings.SplitSeq(string(expect.Must(os.ReadFile(path))), "\n\n") {
			_, input, _ := strings.Cut(strings.Split(scenario, "\n----")[0], "read\n")
			f.Add(input, false)
		}
	}
	channels := parseChannels(f, "channel,unit,bound,max_bound,priority\nwind,m/s,1,1,high\npower,,0,0,low")
	f.Fuzz(func(t *testing.T, text string, isTrace bool) {
		decoder := expect.Must(NewDecoder(Options{Channels: channels, IsTrace: isTrace}))
		_ = NewStream(decoder, "fuzz", func(r Record) error {
			for _, sample := range r.Samples {
				if sample.Quality == schema.Absent || isTrace && sample.Time.Kind == ArrivalTime || r.Err != nil {
					t.Fatalf("emitted %+v", r)
				}
			}
			return nil
		}).ReadAll(strings.NewReader(text), time.Time{})
		decoder.DecodeMessage("fuzz", []byte(text), time.Time{}, true)
	})
}

func BenchmarkWideTable(b *testing.B) {
	list := "channel,bound,max_bound,priority\n"
	header := "time"
	row := "2027-01-07 12:00:00.1"
	for index := range 80 {
		list += fmt.Sprintf("c%d,1,1,low\n", index)
		header, row = fmt.Sprint(header, ",c", index), fmt.Sprint(row, ",", index, ".081")
	}
	decoder := expect.Must(NewDecoder(Options{Channels: parseChannels(b, list)}))
	stream := NewStream(decoder, "input", func(r Record) error { return r.Err })
	expect.NoError(b, stream.Push(header, time.Time{}))
	for b.Loop() {
		expect.NoError(b, stream.Push(row, time.Time{}))
	}
}

func BenchmarkWideJSON(b *testing.B) {
	list, document := "channel,bound,max_bound,priority\n", `{"time": "2027-01-07T12:00:00.1Z"`
	for index := range 80 {
		list += fmt.Sprintf("c%d,1,1,low\n", index)
		document += fmt.Sprintf(`, "c%d": %[1]d.081`, index)
	}
	decoder := expect.Must(NewDecoder(Options{Channels: parseChannels(b, list)}))
	stream := NewStream(decoder, "input", func(r Record) error { return r.Err })
	for b.Loop() {
		expect.NoError(b, stream.Push(document+"}", time.Time{}))
	}
}
