package suggest

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/export"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// writeRecording writes text as the only device of a trace, and returns the trace's directory.
func writeRecording(t *testing.T, text string) string {
	directory := t.TempDir()
	expect.NoError(t, os.Mkdir(filepath.Join(directory, "devices"), 0o700))
	expect.NoError(t, os.WriteFile(filepath.Join(directory, "devices", "wtg1.csv"), []byte(text), 0o600))
	return directory
}

func suggestFor(t *testing.T, directory string, options Options) (*Suggestion, error) {
	recordings, err := Read([]string{directory})
	if err != nil {
		return nil, err
	}
	return Run(t.Context(), recordings, options)
}

func describeChannels(s *Suggestion) (text string) {
	for _, c := range s.Channels {
		text += fmt.Sprintln(c.Name, c.Unit, c.Bound, c.Kind, c.IsCounter)
	}
	return text
}

var fastLink = Options{LinkKbps: 1e6, DeviceCount: 1}

// simulateRecording returns 120 s of a sine with noise of 0.1, a sine in steps of 0.5, a code and a counter.
func simulateRecording() string {
	text, random := "time,wind (m/s),temperature [°C],state,starts,spare\n", rand.New(rand.NewPCG(1, 2))
	for index := range 1200 {
		wave := 10 * math.Sin(float64(index)/100)
		text += fmt.Sprintf("%.1f,%.4f,%.1f,%d,%d,0\n",
			float64(index)/10, wave+0.1*random.NormFloat64(), math.Round(2*wave)/2, index/200%3, index/10)
	}
	return text
}

func TestBoundsFollowNoiseAndResolution(t *testing.T) {
	s, err := suggestFor(t, writeRecording(t, simulateRecording()), fastLink)
	expect.NoError(t, err)
	if wind := &s.Channels[0]; math.Abs(wind.Bound-0.1) < 0.015 {
		wind.Bound = 0.1
	}
	expect.Equal(t, "the channels", describeChannels(s),
		"wind m/s 0.1 0 false\ntemperature °C 0.25 0 false\nstate  0 1 false\nstarts  0 1 true\nspare  0 0 false\n")
}

func TestListFitsLinkAndReadsItsRecording(t *testing.T) {
	directory := writeRecording(t, simulateRecording())
	options := Options{LinkKbps: 1e6, DeviceCount: 600, High: []string{"w*"}}
	options.LinkKbps = 0.95 * expect.Must(suggestFor(t, directory, options)).PeakKbps / usableLinkShare
	s, err := suggestFor(t, directory, options)
	expect.NoError(t, err)
	if wind := s.Channels[0]; wind.Bound < 0.12 || wind.Priority != schema.High {
		t.Errorf("wind is %+v; expected a high channel with a bound above its noise", wind)
	}
	var list bytes.Buffer
	expect.NoError(t, s.WriteCSV(&list))
	expect.NoError(t, os.WriteFile(filepath.Join(directory, "channels.csv"), list.Bytes(), 0o600))
	w := expect.Must(workload.Open(workload.Options{TraceDirectory: directory}))
	defer func() { expect.NoError(t, w.Close()) }()
	report, err := eval.Run(t.Context(), w, eval.Options{FrameIntervals: eval.DefaultFrameIntervals()})
	expect.NoError(t, err)
	expect.Equal(t, "the number of readings", report.ReadingCount, 5*1200)
	if kbps := 600 * report.Nominal.SustainedKbps; kbps > s.BudgetKbps {
		t.Errorf("eval measures %v kbps, above the budget of %v", kbps, s.BudgetKbps)
	}
	costs := expect.Must(MeasureCosts(t.Context(), w))
	if costs[0].DoublingSaving <= 0 || costs[1].DoublingSaving <= 0 || costs[len(costs)-1].Name != "spare" {
		t.Errorf("the costs are %+v; expected the two bounded channels first, and spare last", costs)
	}
}

func TestListHoldsNoFormulaAndKeepsItsNames(t *testing.T) {
	directory := writeRecording(t, strings.Replace(simulateRecording(), "wind (m/s)", "=cmd|x (@SUM)", 1))
	s := expect.Must(suggestFor(t, directory, fastLink))
	var list bytes.Buffer
	expect.NoError(t, s.WriteCSV(&list))
	for _, cell := range slices.Concat(expect.Must(csv.NewReader(bytes.NewReader(list.Bytes())).ReadAll())...) {
		if strings.IndexAny(cell, "=+-@") == 0 {
			t.Errorf("the cell %q is a formula", cell)
		}
	}
	expect.NoError(t, os.WriteFile(filepath.Join(directory, "channels.csv"), list.Bytes(), 0o600))
	w := expect.Must(workload.Open(workload.Options{TraceDirectory: directory}))
	defer func() { expect.NoError(t, w.Close()) }()
	channel := w.Devices[0].Channels[0]
	expect.Equal(t, "name and unit", channel.Name+" "+channel.Unit, "=cmd|x @SUM")
}

func TestSpellingsGiveOneList(t *testing.T) {
	for name, text := range map[string]string{
		"plain": "time,wind (m/s)\n0,1.5\n1,2.5\n2,3.5\n",
		"spreadsheet": "\ufeffExport\r\n\r\nZeit;wind [m/s];Turbine\r\n13.01.2027 10:00:00;1,5;A\r\n" +
			"13.01.2027 10:00:01;2,5;A\r\n13.01.2027 10:00:02;3,5;A\r\n",
		"unit row": "Time\twind\n(s)\t(m/s)\n0\t1.5\n1\t2.5\n2\t3.5\n",
		"long":     "tag,timestamp,value\nwind (m/s),2,3.5\nwind (m/s),1,2.5\nwind (m/s),0,1.5\n",
		"text":     "time,wind (m/s),wind (m/s) Quality,note\n0,1.5,Good,a\n1,2.5,Good,b\n2,3.5,Good,c\n3,9.1,Bad,d\n",
	} {
		s, err := suggestFor(t, writeRecording(t, text), fastLink)
		if err != nil || describeChannels(s) != "wind m/s 0.5 0 false\n" {
			t.Errorf("%s: the result is %+v, and the error %v", name, s, err)
		}
	}
}

func TestExportsKeepUnitsAndExactChannels(t *testing.T) {
	cluster := apitest.New(t)
	device, from := cluster.AddDevice(apitest.Site, "wtg1"), time.UnixMilli(cluster.NowMs())
	for index := range int64(50) {
		device.Write(apitest.Readings{"speed": 12 + float64(index)/100, "code": index * index % 17})
	}
	device.Write(apitest.Readings{"code": schema.QualifiedValue{Quality: schema.Held, Value: 4}})
	for _, format := range []string{"csv", "wide-csv"} {
		var output strings.Builder
		expect.NoError(t, export.Write(t.Context(), cluster.NewClient(apitest.ReadToken),
			client.Query{Patterns: []string{"*/*/speed", "*/*/code"}, From: from}, export.Options{Format: format},
			&output,
			func(float64, int64) {}))
		for _, mark := range []string{"", "\ufeff"} {
			s, err := suggestFor(t, writeRecording(t, mark+strings.TrimPrefix(output.String(), "\ufeff")), fastLink)
			expect.NoError(t, err)
			for _, line := range []string{"speed rpm 0.02 0 false\n", "code  0 1 false\n"} {
				if actual := describeChannels(s); len(s.Channels) != 2 || !strings.Contains(actual, line) {
					t.Errorf("%s with the mark %q gives %q; expected %q", format, mark, actual, line)
				}
			}
		}
	}
}

func TestExactExportOfANoisyChannelGetsABound(t *testing.T) {
	text := "stream,time,value,bound,unit,quality\n"
	for index := range 200 {
		timeText := time.UnixMilli(int64(index) * 100).UTC().Format(time.RFC3339Nano)
		text += fmt.Sprintf("s/d/wind,%s,%v,0,m/s,good\ns/d/power,%[1]s,%[3]d,0,kW,good\n"+
			"s/d/brake,%[1]s,%[4]d,0,,good\n",
			timeText, 9+float64(index*index%31)/100, 3000+index*index%97, index/100)
	}
	s, err := suggestFor(t, writeRecording(t, text), fastLink)
	expect.NoError(t, err)
	for _, channel := range s.Channels {
		expect.Equal(t, "whether "+channel.Name+" is exact", channel.Bound == 0, channel.Name == "brake")
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	for _, test := range []struct {
		text     string
		options  Options
		expected string
	}{
		{"a,b\n1,2\n", fastLink, "no CSV header with a time column"},
		{"time,a\n", fastLink, "hold no numbers"},
		{"time,a (m),a (s)\n0,1,2\n", fastLink, `has the units "m" and "s"`},
		{"stream,time,value,bound,unit,quality\ns/d/c,noon,1,0,,good\n", fastLink, "line 2"},
		{"time,a\n0,1\n", Options{LinkKbps: 1, DeviceCount: 1, High: []string{"b"}}, "matches no recorded channel"},
		{"time,a\n0,1\n", Options{DeviceCount: 1}, "must be positive"},
		{simulateRecording(), Options{LinkKbps: 1, DeviceCount: 600}, "600 devices need a link of"},
	} {
		_, err := suggestFor(t, writeRecording(t, test.text), test.options)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v; expected %q", err, test.expected)
		}
	}
}

func TestEveryInputOfADeviceGivesOneList(t *testing.T) {
	rows := "2027-01-07 10:00:00-07:00,1.5\n2027-01-07 10:00:01-07:00,2.5\n2027-01-07 10:00:02-07:00,3.5\n"
	document := strings.NewReplacer("TIME", "17993232").Replace
	for name, text := range map[string]string{
		"unnamed time": ",wind\n" + rows,
		"unusual name": "Export,\n\nmeasured_on,wind\n" + rows,
		"a bad record": "time,wind\n" + rows + "2027-01-07 25:61:00,9\n",
		"JSON Lines":   document(`{"time":TIME00,"wind":1.5}` + "\n" + `{"time":TIME01,"wind":2.5,"note":"a"}`),
		"tags in JSON": document(`{"ts":TIME00,"tag":"wind","value":1.5}` + "\n" +
			`{"ts":TIME01,"tag":"wind","value":2.5}`),
	} {
		s, err := suggestFor(t, writeRecording(t, text), fastLink)
		if err != nil || describeChannels(s) != "wind  0.5 0 false\n" {
			t.Errorf("%s: the result is %+v, and the error %v", name, s, err)
		}
	}
}

func TestEverythingLeftOutIsNamed(t *testing.T) {
	directory := writeRecording(t, "time,wind,note\n0,1.5,a\n1,2.5,b\n1,2.5,c\n2,broken,d\n3x,4,e\nTotal,6.5,\n")
	expect.NoError(t, os.WriteFile(filepath.Join(directory, "devices", "wtg2.xlsx"), nil, 0o600))
	warnings := strings.Join(expect.Must(Read([]string{directory})).Warnings, "\n")
	for _, expected := range []string{
		"wtg2.xlsx", `channel "note"`, `1 samples of "wind" that repeat`, "broken", "1 of 5 records", "Total",
	} {
		if !strings.Contains(warnings, expected) {
			t.Errorf("the warnings lack %q:\n%s", expected, warnings)
		}
	}
}

func TestDropoutsAndFaultValuesChangeNoBound(t *testing.T) {
	for _, test := range []struct {
		column      string
		getValue    func(row int) float64
		isExact     bool
		intruder    float64
		faultValues string
	}{
		{"energy (kWh)", func(row int) float64 { return float64(2_000_000 + 100*row + row*37%41) }, true, 0, ""},
		{"new meter (kWh)", func(row int) float64 { return float64(100 + 100*row + row*37%41) }, true, 0, ""},
		{"daily yield (kWh)", func(row int) float64 { return float64(row % 144 * 7) }, true, 65535, "65535"},
		{"energy (MWh)", func(row int) float64 { return 5 + float64(row)/8 }, false, 0, ""},
		{"voltage (V)", func(row int) float64 { return 690.25 + float64(row%100)/2 }, false, 0, ""},
		{"sun (W/m2)", func(row int) float64 { return 500.5 + 500*math.Sin(float64(row)/20) }, false, -999, "-999"},
		{"status_word", func(row int) float64 { return float64(row * row % 251) }, true, 65535, ""},
	} {
		var lists [2]*Suggestion
		for index := range lists {
			text := "time," + test.column + "\n"
			for row := range 2000 {
				value := test.getValue(row)
				if index == 1 && row%100 == 50 {
					value = test.intruder
				}
				text += fmt.Sprintf("%d,%.3f\n", 600*row, value)
			}
			lists[index] = expect.Must(suggestFor(t, writeRecording(t, text), fastLink))
		}
		clean, actual := lists[0].Channels[0], lists[1].Channels[0]
		if (actual.Bound == 0) != test.isExact || actual.IsCounter != clean.IsCounter ||
			math.Abs(actual.Bound-clean.Bound) > clean.Bound/10 ||
			math.Abs(actual.MaxBound-clean.MaxBound) > clean.MaxBound/10 {
			t.Errorf("with %v, the channel is %+v; without, %+v", test.intruder, actual, clean)
		}
		expect.Equal(t, "fault values of "+test.column, strings.Join(lists[1].profiles[0].faultValues, "|"),
			test.faultValues)
	}
}
