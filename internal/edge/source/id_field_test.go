package source

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestMQTTChannelKeepsItsMachineAfterARestart(t *testing.T) {
	for _, format := range []string{`{"time": %d, "turbine": %d, "wind": %d}`, "time,id,wind\n%d,%d,%d"} {
		directory, settings := t.TempDir(), config.Source{Topic: "park"}
		b := startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
		deliver := func(timeMs int64, machine, wind int) {
			b.deliver("park", fmt.Sprintf(format, noonMs+timeMs, machine, wind))
		}
		for timeMs := int64(0); timeMs < 3000; timeMs += 1000 {
			deliver(timeMs, 1, 7)
			deliver(timeMs, 2, 99)
		}
		expect.Equal(t, "whether machine 2 has a sample", b.hasSample("wind", "99"), false)
		b = startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
		deliver(3000, 2, 99)
		deliver(3000, 1, 8)
		b.checkSamples(t, "wind", sample{noonMs + 3000, "8"})
	}
}

func TestMQTTMachineIsSavedAfterAFailedWrite(t *testing.T) {
	directory, settings := t.TempDir(), config.Source{Topic: "park"}
	b, path := startScriptedBroker(t, directory, settings, "\nwind,0,0,high"), filepath.Join(directory, originsName)
	expect.NoError(t, os.Mkdir(path, 0o700))
	b.deliver("park", formatWind(0, `"turbine": 1, "wind": 7`))
	expect.NoError(t, os.Remove(path))
	b.WaitUntil(t, originsName, func() bool {
		b.commit()
		_, err := os.Stat(path)
		return err == nil
	})
}

// readOnUpgradedDevice returns the speeds of rows, which are a second, an id and a speed, as JSON and as a table.
func readOnUpgradedDevice(t *testing.T, rows ...[3]int) (results []string) {
	for header, format := range map[string]string{
		"": `{"time": %d, "id": %d, "speed": %d}`, "time,id,speed\n": "%d,%d,%d",
	} {
		text, speeds := header, []string{}
		for _, row := range rows {
			text += fmt.Sprintf(format+"\n", noonMs/1000+row[0], row[1], row[2])
		}
		s, r := newSource(t, Options{Input: NewInput(strings.NewReader(text)), ignoresPossibleRoles: true},
			inputChannels)
		expect.Equal(t, "the error", s.Run(t.Context(), r), io.EOF)
		for _, stored := range r.getSamples("speed") {
			speeds = append(speeds, stored.text)
		}
		results = append(results, strings.Join(speeds, " "))
	}
	return results
}

func TestUpgradedDeviceSkipsAMachineWhoseIDSharesTwoTimesWithAnother(t *testing.T) {
	expect.Equal(t, "the speeds", readOnUpgradedDevice(t,
		[3]int{0, 1, 10}, [3]int{0, 2, 90}, [3]int{1, 1, 11}, [3]int{1, 2, 91}, [3]int{2, 2, 92}, [3]int{2, 1, 12}),
		[]string{"10 90 11 12", "10 90 11 12"})
}

func TestUpgradedDeviceKeepsTheReadingsOfACounterThatWraps(t *testing.T) {
	expect.Equal(t, "the speeds with a period of 3", readOnUpgradedDevice(t,
		[3]int{0, 1, 1}, [3]int{0, 2, 2}, [3]int{1, 3, 3}, [3]int{1, 1, 4}, [3]int{2, 2, 5}, [3]int{2, 3, 6}),
		[]string{"1 2 3 4 5 6", "1 2 3 4 5 6"})
	expect.Equal(t, "the speeds", readOnUpgradedDevice(t,
		[3]int{0, 1, 1}, [3]int{0, 2, 2}, [3]int{1, 3, 3}, [3]int{1, 4, 4}, [3]int{2, 1, 5}, [3]int{2, 2, 6}),
		[]string{"1 2 3 4 5 6", "1 2 3 4 5 6"})
}

func TestLongExportWithRowNumbersIsRead(t *testing.T) {
	var text strings.Builder
	text.WriteString("id,time,speed\n")
	const rowCount = 12_000
	for row := range rowCount {
		fmt.Fprintf(&text, "%d,%d,1\n", row%10_000, noonMs/1000+row)
	}
	r, _, err := readInput(t, text.String())
	expect.Equal(t, "the error", err, io.EOF)
	expect.Equal(t, "the number of samples", len(r.getSamples("speed")), rowCount)
}

func TestRowsOfOneTimeWaitForTheNextTimeOrAreSkippedAtAStop(t *testing.T) {
	for nextRow, expected := range map[string]int{"3,1799323210,3\n": 3, "": 1} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			input := NewInput(reader)
			r, stop := startSource(t, Options{Input: input}, inputChannels)
			fmt.Fprint(writer, "id,time,speed\n1,1799323200,1\n2,1799323200,2\n")
			time.Sleep(2 * ambiguityTimeout)
			fmt.Fprint(writer, nextRow)
			time.Sleep(time.Second)
			stop()
			expect.NoError(t, writer.Close())
			expect.Equal(t, "the number of samples", len(r.getSamples("speed")), expected)
			expect.Equal(t, "whether a row was skipped", input.GetSkippedCount() > 0, nextRow == "")
		})
	}
}

func TestMessagesCanRestartTheirRowNumbers(t *testing.T) {
	for _, idsByMessage := range [][][]int{
		{{1}, {1, 2, 3}, {1}, {1}, {1, 2}}, {{0, 1}, {0}, {0, 1}}, {{1}, {2}, {3}, {1}, {2}, {1}, {1}, {2}, {3}},
	} {
		b, rowCount := startScriptedBroker(t, t.TempDir(), config.Source{Topic: "t1"}, "\nwind,0,0,high"), 0
		for _, ids := range idsByMessage {
			payload := "id,time,wind"
			for _, id := range ids {
				rowCount++
				payload += fmt.Sprintf("\n%d,%d,7", id, noonMs+1000*int64(rowCount))
			}
			b.deliver("t1", payload)
		}
		expect.Equal(t, fmt.Sprint("the number of samples of ", idsByMessage), len(b.getSamples("wind")), rowCount)
	}
}
