package source

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTruncatedLineDoesNotBlockAnOpenPipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		t.Cleanup(func() { _ = writer.Close() })
		r, _ := startSource(t, Options{Input: NewInput(reader)}, "\nspeed,1,1,low")
		startMs := time.Now().UnixMilli()
		fmt.Fprint(writer, "note,speed\n\"gust, \n")
		var expected []sample
		for index := range int64(8) {
			time.Sleep(time.Second)
			fmt.Fprintf(writer, "calm,%d\n", index)
			expected = append(expected, sample{startMs + 1000*(index+1), fmt.Sprint(index)})
		}
		synctest.Wait()
		r.checkSamples(t, "speed", expected...)
	})
}

func TestPlaceholderTimeIsSkipped(t *testing.T) {
	for _, text := range []string{"9999-12-31T23:59:59.9999999-05:00", "9999-12-31T23:59:59.9999999Z"} {
		r, input, err := readInput(t, "time,speed\n"+text+",5\n2027-01-07T12:00:00Z,1\n")
		r.checkSamples(t, "speed", sample{noonMs, "1"})
		expect.Equal(t, "the skipped line count", input.GetSkippedCount(), 1)
		if !errors.Is(err, io.EOF) || !strings.Contains(r.GetLog(), "is not before the year 9999") {
			t.Errorf("%s: Run = %v; log:\n%s", text, err, r.GetLog())
		}
	}
}

func TestLookAheadEndsOnAnIdlePipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		t.Cleanup(func() { _ = writer.Close() })
		r, _ := startSource(t, Options{Input: NewInput(reader)}, "\nspeed,1,1,low")
		startMs := time.Now().UnixMilli()
		fmt.Fprint(writer, "note,speed\ncalm,1.250\n")
		time.Sleep(lookAheadTimeout)
		synctest.Wait()
		r.checkSamples(t, "speed", sample{startMs, "1.25"})
	})
}

func TestUnterminatedLastCellIsNeverGood(t *testing.T) {
	for _, test := range []struct {
		text, expected string
		skippedCount   int
	}{
		{"speed\n1500\n150\n", "150", 0},
		{`{"speed": 150}`, "150", 0},
		{"speed\n1500\n\"150\"", "150", 0},
		{"speed,note\n1500,a\n150,b", "150", 0},
		{"speed,status\n1500,Good\n150,Ba", "1500", 1},
		{"speed\n1500\n150", "1500", 1},
		{"speed,power\n1500,1\n150,2", "150", 1},
		{"speed,time\n1500,2027-01-07 12:00\n150,2027-01-07 12:0", "1500", 1},
		{"{\"speed\": 1500}\n{\"speed\": 150", "1500", 1},
	} {
		for _, size := range []int{len(test.text), 4096, 4097} {
			input := NewInput(strings.NewReader(strings.Repeat("\n", size-len(test.text)) + test.text))
			s, r := newSource(t, Options{Input: input}, "\nspeed,1,1,low\npower,1,1,low")
			expect.Equal(t, "the result of Run", s.Run(t.Context(), r), io.EOF)
			expect.Equal(t, "the last value of "+test.text, r.getLatest("speed").text, test.expected)
			expect.Equal(t, "the skipped line count", input.GetSkippedCount(), test.skippedCount)
			expect.Equal(t, "whether the last cell is taken", r.getLatest("power").text == "2", false)
		}
	}
}

func TestTruncatedJSONLineDoesNotHoldTheNextOnAnIdlePipe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		t.Cleanup(func() { _ = writer.Close() })
		r, _ := startSource(t, Options{Input: NewInput(reader)}, "\nspeed,1,1,low")
		fmt.Fprint(writer, "{\"speed\": 1}\n{\"pitch\": [\n{\"speed\": 2}\n")
		time.Sleep(ambiguityTimeout + time.Second)
		expect.Equal(t, "the last value", r.getLatest("speed").text, "2")
	})
}

func TestScaledChannelKeepsItsSourceUnitAfterRestart(t *testing.T) {
	for _, layout := range []string{`{"power": {"unit": "%s", "value": 1500}}`, "power\n%s\n1500\n"} {
		directory := t.TempDir()
		for _, run := range []struct{ unit, scale, expected string }{
			{"W", "0.001", "1.5"}, {"kW", "0.001", ""}, {"MW", "1000", "1.5e+06"},
		} {
			options := Options{Input: NewInput(strings.NewReader(fmt.Sprintf(layout, run.unit)))}
			options.Settings.Mapping = table.Mapping{table.RoleValue: {"*.value"}, table.RoleUnit: {"*.unit"}}
			s, r := newSource(t, options, ",unit,scale\npower,1,1,low,kW,"+run.scale)
			expect.NoError(t, s.loadAdaptations(directory))
			err := s.Run(t.Context(), r)
			expect.Equal(t, "the value in "+run.unit, r.getLatest("power").text, run.expected)
			expect.Equal(t, "whether the unit is refused",
				strings.Contains(err.Error()+r.GetLog(), "has changed from"), run.expected == "")
		}
	}
}
