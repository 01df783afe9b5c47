//go:build faults

package endtoend_test

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The commands of 23608a3 use its Go client, which knows neither flag.
func TestReleasedClientSeesHeldAsGoodAndDisputedAsNoData(t *testing.T) {
	t.Parallel()
	released, c := buildRelease(t, "23608a3"), apitest.New(t)
	device := c.AddDevice(apitest.Site, "a", schema.Channel{Name: "i", Kind: schema.Int, Interval: time.Hour})
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), released, append(arguments, apitest.Site+"/a/i")...)
		command.Env = append(os.Environ(), "TWINSYNC_API="+c.Nodes[0].URL, "TWINSYNC_TOKEN="+apitest.ReadToken)
		command.Stderr = t.Output()
		return command
	}
	held := apitest.Readings{"i": schema.QualifiedValue{Quality: schema.Held, Value: 7}}
	firstMs := device.Write(held)
	watch := newCommand("watch", "--json")
	watched := bufio.NewReader(expect.Must(watch.StdoutPipe()))
	expect.NoError(t, watch.Start())
	t.Cleanup(func() { _ = watch.Wait() }) // The end of the test's context kills it.
	expectValue := func(expected string) {
		t.Helper()
		line, err := watched.ReadString('\n')
		expect.NoError(t, err)
		for _, output := range []string{line, string(expect.Must(newCommand("get", "--json").Output()))} {
			if !regexp.MustCompile(expected).MatchString(output) {
				t.Errorf("the output %s does not match %s", output, expected)
			}
		}
	}
	const good = `(?s)"intValue":\s*"7".*QUALITY_GOOD`
	expectValue(good)
	disputedMs := device.Write(held)
	expectValue(good)
	markMs := c.NowMs() + 1
	mark := schema.QualifiedValue{Quality: schema.DisputeMark, Value: schema.Value(markMs - disputedMs)}
	c.Commit(apitest.Site, twin.Input{Messages: device.EncodeRow(markMs, apitest.Readings{"i": mark})})
	expectValue(`QUALITY_NO_DATA`)

	formatTime := func(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }
	exported, err := newCommand("history", "--from", formatTime(firstMs), "--to", formatTime(markMs+1),
		"--format", "csv").Output()
	expect.NoError(t, err)
	var samples []string
	for line := range strings.Lines(string(exported)) {
		cells := strings.Split(line, ",")
		samples = append(samples, cells[2]+" "+cells[5])
	}
	expect.Equal(t, "the exported samples", samples, []string{"value quality", "7 good", " no_data", " no_data"})
}
