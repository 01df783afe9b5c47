package source

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
		r, input, err := readInput(t, "time,speed\n"+text+",5\n2027-01-07T12:00:00Z,1")
		r.checkSamples(t, "speed", sample{noonMs, "1"})
		expect.Equal(t, "the skipped line count", input.GetSkippedCount(), 1)
		if !errors.Is(err, io.EOF) || !strings.Contains(r.GetLog(), "is not before the year 9999") {
			t.Errorf("%s: Run = %v; log:\n%s", text, err, r.GetLog())
		}
	}
}

func TestIndexedAddressKeepsItsTagAfterRestart(t *testing.T) {
	directory := t.TempDir()
	for _, tags := range []string{"", `{"id": "Generator.speed", "v": 1500}, `} {
		text := `{"time": 1799323200, "values": [` + tags + `{"id": "Rotor.speed", "v": 12}]}`
		s, r := newSource(t, Options{Input: NewInput(strings.NewReader(text))}, ",address\nspeed,1,1,low,values.0.v")
		expect.NoError(t, s.loadAdaptations(directory))
		expect.Equal(t, "the result of Run", s.Run(t.Context(), r), io.EOF)
		r.checkSamples(t, "speed", sample{noonMs, "12"})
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

func TestLastLineOfAKilledWriterIsSkipped(t *testing.T) {
	for _, test := range []struct {
		text, expected string
		pause          time.Duration
		skippedCount   int
	}{
		{"speed\n1500\n150", "150", 0, 0},
		{"speed\n1500\n150\n", "150", 3 * time.Second, 0},
		{`{"speed": 150}`, "150", 3 * time.Second, 0},
		{"speed\n1500\n150", "1500", 3 * time.Second, 1},
		{strings.Repeat("\n", writeBlockSize-14) + "speed\n1500\n150", "1500", 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			go func() {
				fmt.Fprint(writer, test.text)
				time.Sleep(test.pause)
				_ = writer.Close()
			}()
			input := NewInput(reader)
			s, r := newSource(t, Options{Input: input}, "\nspeed,1,1,low")
			expect.Equal(t, "the result of Run", s.Run(t.Context(), r), io.EOF)
			expect.Equal(t, "the last value", r.getLatest("speed").text, test.expected)
			expect.Equal(t, "the skipped line count", input.GetSkippedCount(), test.skippedCount)
		})
	}
}

func TestScaledChannelKeepsItsSourceUnitAfterRestart(t *testing.T) {
	for _, layout := range []string{`{"power": {"unit": "%s", "value": 1500}}`, "power\n%s\n1500\n"} {
		directory := t.TempDir()
		for _, run := range []struct{ unit, scale, expected string }{
			{"W", "0.001", "1.5"}, {"kW", "0.001", ""}, {"MW", "1000", "1.5e+06"},
		} {
			s, r := newSource(t, Options{Input: NewInput(strings.NewReader(fmt.Sprintf(layout, run.unit)))},
				",unit,scale\npower,1,1,low,kW,"+run.scale)
			expect.NoError(t, s.loadAdaptations(directory))
			err := s.Run(t.Context(), r)
			expect.Equal(t, "the value in "+run.unit, r.getLatest("power").text, run.expected)
			expect.Equal(t, "whether the unit is refused",
				strings.Contains(err.Error()+r.GetLog(), "has changed from"), run.expected == "")
		}
	}
}
