package workload

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	exampleTrace  = "../../../examples/trace"
	traceChannels = "channel,unit,bound,max_bound,priority\nspeed,rpm,0.02,0.08,high\n" +
		"state,,0,0,low\ncount,,0,0,low\nratio,,0,0,low\n"
)

// writeTrace creates a trace from pairs of path and content. It has traceChannels by default.
func writeTrace(t testing.TB, files ...string) string {
	t.Helper()
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "devices"), 0o700); err != nil {
		t.Fatal(err)
	}
	for pair := range slices.Chunk(append([]string{"channels.csv", traceChannels}, files...), 2) {
		if err := os.WriteFile(filepath.Join(directory, pair[0]), []byte(pair[1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// formatRows prints a device's rows, separated by "|".
func formatRows(t *testing.T, w *Workload, deviceIndex int) string {
	t.Helper()
	rows := readRows(t, w, deviceIndex, 0)
	var text strings.Builder
	for rowIndex, timeMs := range rows.Times {
		fmt.Fprint(&text, "|", timeMs)
		qualities, values := rows.Row(rowIndex)
		for index, channel := range w.Devices[deviceIndex].Channels {
			if qualities[index] != schema.Good {
				fmt.Fprint(&text, " ", qualities[index])
			} else {
				fmt.Fprint(&text, " ",
					[]any{values[index].Float(), int64(values[index]), uint64(values[index])}[channel.Kind])
			}
		}
	}
	return strings.TrimPrefix(text.String(), "|")
}

func TestTraceKeepsEveryKindOfCell(t *testing.T) {
	directory := writeTrace(t,
		"devices/a.csv",
		"time,ratio,Speed,state,count,notes\n0.0,1,12.081,-1,18446744073709551615,x\n"+
			"0.1,,NaN,2.0,0\n0.2,2,-Inf,,9007199254740993,\n",
		"devices/b.csv", "time;ratio\n1,5;0,25\n", "devices/~$a.csv", "lock file")
	cacheDirectory := t.TempDir()
	for range 2 {
		w := openWorkload(t, Options{TraceDirectory: directory, CacheDirectory: cacheDirectory})
		for index, expected := range []string{
			"0 12.081 -1 18446744073709551615 1|100 sensor_fault 2 0 absent|200 sensor_fault absent 9007199254740993 2",
			"1500 0.25",
		} {
			if actual := formatRows(t, w, index); actual != expected {
				t.Errorf("device %d = %q, expected %q", index, actual, expected)
			}
		}
		if channels := w.Devices[0].Channels; channels[0].Interval != 100*time.Millisecond ||
			channels[3].Interval != 200*time.Millisecond {
			t.Errorf("channels = %v, expected intervals of 100 ms and 200 ms", channels)
		}
	}
	if entries, _ := os.ReadDir(cacheDirectory); len(entries) != 1 {
		t.Errorf("the cache directory holds %v, expected one file", entries)
	}
}

func TestDatesCountFromTheEarliestRowOfAnyFile(t *testing.T) {
	w := openWorkload(t, Options{TraceDirectory: writeTrace(t,
		"devices/a.csv", "Export\n\nTimestamp;state\n2027-01-07 13:00:01,5+01:00;1\n", "devices/b.csv",
		"time,state\n2027-01-07T12:00:00Z,2\n")})
	if a, b := formatRows(t, w, 0), formatRows(t, w, 1); a != "1500 1" || b != "0 2" {
		t.Errorf("rows = %q and %q", a, b)
	}
}

func TestExportsGiveTheirReadings(t *testing.T) {
	for _, test := range []struct{ text, format, expected string }{
		{"Output of a test run\n\nTime\tspeed\n(s)\t(rpm)\n0.0\t7.5E+00\n0.1\t7.6E+00\n", "", "0 7.5|100 7.6"},
		{
			"# Export\n#\n# Date and time,Speed (rpm)\n2027-01-07 12:10:00,8.25\n2027-01-07 12:00:00,7.5", "",
			"0 7.5|600000 8.25",
		},
		{"time,speed\n46394.00000000,7\n46394.00694444,NA\n", "", "0 7|600000 no_data"},
		{"time,speed\n600.5,7\n601,Bad\n", "", "500 7|1000 sensor_fault"},
		{
			"Tag;Time [ms];Value\nstate;0;1\nstate;500;2\nspeed;500;1.250\n", "decimal_mark: comma",
			"0 absent 1|500 1250 2",
		},
	} {
		files := []string{"devices/a.csv", test.text, formatName, cmp.Or(test.format, "{}")}
		if actual := formatRows(t, openWorkload(t, Options{TraceDirectory: writeTrace(t, files...)}),
			0); actual != test.expected {
			t.Errorf("%q = %q, expected %q", test.text, actual, test.expected)
		}
	}
}

func TestRunStartsAtTheFirstRowUnlessTheScenarioCoversTheTimeBefore(t *testing.T) {
	for scenario, expected := range map[string]string{"{}": "10 10m0s", `{"duration_s": 700}`: "700 0s"} {
		w := openWorkload(t, Options{
			TraceDirectory: writeTrace(t, "devices/a.csv", "time,speed\n600,1\n605,2", "scenario.json", scenario),
		})
		if actual := fmt.Sprint(float64(w.Scenario.DurationS), " ", w.TraceOffset); actual != expected {
			t.Errorf("with %s the duration and offset are %s, expected %s", scenario, actual, expected)
		}
	}
}

func TestExtraDevicesReplayReflectedAtOtherOffsetsAndGains(t *testing.T) {
	w := openWorkload(t, Options{DeviceCount: 2, Duration: 9 * time.Second,
		TraceDirectory: writeTrace(t, "devices/a.csv", "time,speed,state\n0,10,1\n1,10,2\n3,10,3\n4,10,4\n")})
	if actual, expected := formatRows(t, w, 0),
		"0 10 1|1000 10 2|3000 10 3|4000 10 4|5000 10 3|7000 10 2|8000 10 1"; actual != expected {
		t.Errorf("the original = %q, expected %q", actual, expected)
	}
	speed := readRows(t, w, 1, 0).Values[0].Float()
	expected := strings.ReplaceAll("0 S 3|1000 S 4|2000 S 3|4000 S 2|5000 S 1|6000 S 2|8000 S 3", "S",
		fmt.Sprint(speed))
	if actual := formatRows(t, w, 1); actual != expected || speed == 10 || math.Abs(speed-10) > 1 ||
		w.Devices[1].Name != "a-2" {
		t.Errorf("the copy %s = %q, expected %q with a gain", w.Devices[1].Name, actual, expected)
	}
}

func TestRestartedTraceDeviceContinuesItsReadings(t *testing.T) {
	for _, deviceCount := range []int{2, 7} {
		w := openWorkload(t, Options{TraceDirectory: exampleTrace, DeviceCount: deviceCount, Duration: 2 * time.Minute})
		for _, fromMs := range []int64{1, 200, 12_345, 19_800, 77_000, 1e9} {
			checkSkipTo(t, w, deviceCount-1, fromMs)
		}
	}
}

func TestIntervalIgnoresOutagesAndCoversJitter(t *testing.T) {
	var estimator intervalEstimator
	for _, timeMs := range []int64{0, 990, 2000, 3000, 250_000, 251_000} {
		estimator.addSample(timeMs)
	}
	if actual := estimator.estimateInterval(); actual != 1010*time.Millisecond {
		t.Errorf("interval = %v, expected 1.01s", actual)
	}
}

func TestBadTracesNameTheCause(t *testing.T) {
	const device, scenario = "devices/a.csv", "scenario.json"
	for _, test := range [][3]string{
		{
			device, "time,speed\n0,1\n0,2",
			`a.csv, lines 2 and 3: the channel "speed" has two values for one millisecond`,
		},
		{device, "time,speed\n0,1\nnoon,2", `a.csv, line 3, field "time": "noon" is not a date`},
		{
			device, "time,speed\n46394.5,1",
			"set time_format to spreadsheet or seconds (settings go in the trace's format.yaml)",
		},
		{formatName, "timezone: Mars", `timezone: "Mars" is not a time zone`},
		{device, "time,speed\n01/02/2027 10:00,1", "set date_order"},
		{
			device, "time,state\n0,-1\n1,18446744073709551615",
			`line 3, field "state": 18446744073709551615 does not fit`,
		},
		{"devices/b.csv", "time,speed\n1799323200,1", "device a has seconds from the start and device b has dates"},
		{device, "time,sped\n0,1", "names no channel"},
		{device, "time,speed,speed\n0,1,1", `the channel "speed" twice`},
		{device, "time,speed\n", "no rows"},
		{scenario, "{\n\"duration_s\": 1,\n}", "scenario.json: line 3"},
		{scenario, `{"duration": 1}`, `unknown field "duration"`},
		{scenario, `{"link": {"loss_percent": 101}}`, "link: loss_percent 101"},
		{scenario, `{"events": [{"action": "explode"}]}`, `events[0]: action "explode"`},
		{scenario, `{"events": [{"action": "kill", "target": "device:b"}]}`, `target "device:b"`},
		{scenario, `{"events": [{"action": "kill", "target": "gateway", "for_s": -1}]}`, "for_s is -1"},
		{scenario, `{"events": [{"action": "isolate", "target": "devices:50"}]}`, "isolate needs a replica"},
		{scenario, `{"events": [{"action": "set_link", "link": {"rate": 1}}]}`, `unknown field "rate"`},
	} {
		_, err := Open(Options{TraceDirectory: writeTrace(t, device, "time,speed\n0,1", test[0], test[1])})
		if err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%q: error = %v, expected %q", test[1], err, test[2])
		}
	}
}

func TestOverlappingLinkEventsEndIndependently(t *testing.T) {
	w := openWorkload(t,
		Options{TraceDirectory: writeTrace(t, "devices/a.csv", "time,speed\n0,1", "scenario.json",
			"\ufeff"+`{"events": [
		{"at_s": 2, "action": "set_link", "link": {"loss_percent": 5}},
		{"at_s": 1, "action": "set_link", "link": {"rate_kbps": 800}, "for_s": 2},
		{"at_s": 2, "action": "link_down", "direction": "down", "for_s": 2}]}`)})
	for second, expected := range []string{
		"4000 1 false false", "800 1 false false", "800 5 false true", "4000 5 false true", "4000 5 false false",
	} {
		link := w.Scenario.GetLinkAt(time.Duration(second) * time.Second)
		if actual := fmt.Sprint(link.RateKbps, link.LossPercent, link.UplinkDown,
			link.DownlinkDown); actual != expected {
			t.Errorf("at %d s the link is %q, expected %q", second, actual, expected)
		}
	}
}

func TestPercentageSelectsEvenlySpacedDevices(t *testing.T) {
	event := Event{Target: "devices:25"}
	if actual := event.SelectDevices(make([]Device, 12)); !slices.Equal(actual, []int{0, 4, 8}) {
		t.Errorf("indexes = %v", actual)
	}
}

func FuzzScenario(f *testing.F) {
	f.Add(
		[]byte(
			`{"link": {"rate_kbps": 9}, 
		"events": [{"at_s": 1, "action": "set_link", "link": {"delay_ms": 2}, "for_s": 3}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		scenario := newDefaultScenario()
		if decodeJSON(data, &scenario) != nil || scenario.validate([]Device{{Name: "a"}}) != nil {
			return
		}
		for _, event := range scenario.Events {
			if err := scenario.GetLinkAt(event.AtS.Duration()).Validate(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzTrace(f *testing.F) {
	f.Add("time,speed,state\n0,1.5,1\n0.5,NaN,\n")
	f.Fuzz(func(t *testing.T, text string) {
		w, err := Open(Options{
			TraceDirectory: writeTrace(t, "devices/a.csv", text), DeviceCount: 3, Duration: time.Second,
		})
		if err != nil {
			return
		}
		defer func() { _ = w.Close() }()
		if times := readRows(t, w, 2, 0).Times; !slices.IsSorted(times) {
			t.Fatalf("times = %v", times)
		}
	})
}
