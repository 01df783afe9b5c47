package source

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestProbeShowsWhatIsReadIgnoredAndMissingAndStoresNothing(t *testing.T) {
	directory := t.TempDir()
	for name, text := range map[string]string{
		"config.yaml": "credential: none\ndata_dir: data\ngateways: ['127.0.0.1:1']\nchannels: channels.csv\n" +
			"channels_encoding: windows-1252\nsource: {timezone: Europe/Berlin, date_order: dmy}\n",
		"channels.csv": "channel,unit,bound,max_bound,priority,address,Scale factor,Notes\n" +
			"oil,\xb0C,0,0,low,Oil temp,0.1,gearbox\nwind,m/s,1,1,high\n",
	} {
		expect.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	input := strings.NewReader("Date/Time,Oil temp,Wnd\n07/01/2027 13:00,250,7\n07/01/2027 13:10,253,8\n")
	report, err := Probe(t.Context(), filepath.Join(directory, "config.yaml"), input, slog.New(slog.DiscardHandler))
	var output strings.Builder
	expect.NoError(t, err, report.Print(&output))
	expected := regexp.MustCompile(
		`(?m)^oil +Oil temp +253 +25.3 +°C +float +good +2027-01-07T12:10:00.000Z +\S+s +every 10m0s +2/2 +-
wind +wind +- +- +m/s +float +not_found .*
Ignored: column "Notes" of the channel list
Ignored: column "Wnd"$`)
	if !expected.MatchString(output.String()) {
		t.Errorf("the report is\n%s", &output)
	}
	expect.Equal(t, "the verdict", report.Check().Error(), "1 of 2 channels had no good value")
	expect.Equal(t, "the number of files", len(expect.Must(os.ReadDir(directory))), 2)
}

func TestProbeReportsRepeatedTimestamps(t *testing.T) {
	input := NewInput(strings.NewReader("time,unit_code,power\n1799323200,1,0\n1799323200,2,850\n"))
	s, r := newSource(t, Options{Input: input}, "\npower,1,1,low")
	report := s.startProbe()
	expect.Equal(t, "the result of Run", s.Run(t.Context(), r), io.EOF)
	if problem := report.Channels[0].Problem; !strings.Contains(problem, "set filter") {
		t.Errorf("the problem is %q, expected a request for a filter", problem)
	}
}

func TestProbeProposesOneMappingForAllDocuments(t *testing.T) {
	directory := t.TempDir()
	for name, text := range map[string]string{
		"config.yaml":  "credential: none\ndata_dir: data\ngateways: ['127.0.0.1:1']\nchannels: channels.csv\n",
		"channels.csv": "channel,bound,max_bound,priority\nwind,1,1,high\nmode,0,0,low\n",
	} {
		expect.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	input := strings.NewReader(`{"node": "t1", "ts": 1799323200, "wind": 7, "mode": "on"}` + "\n" +
		`{"node": "t1", "ts": 1799323201, "error": "timeout"}`)
	report, err := Probe(t.Context(), filepath.Join(directory, "config.yaml"), input, slog.New(slog.DiscardHandler))
	var output strings.Builder
	expect.NoError(t, err, report.Print(&output))
	if !strings.Contains(output.String(), "mapping: {time: ['ts'], fault: ['error'], identity: ['node']}\n") {
		t.Errorf("the report is\n%s", &output)
	}
}
