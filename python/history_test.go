//go:build interop

package python_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// installWheel builds the package's wheel, and returns the directory into which it has installed that.
func installWheel(t *testing.T) string {
	source, wheels, target := t.TempDir(), t.TempDir(), t.TempDir()
	expect.NoError(t, os.CopyFS(source, os.DirFS(".")))
	for _, arguments := range [][]string{
		{"wheel", "--no-build-isolation", "--wheel-dir", wheels, source},
		{"install", "--find-links", wheels, "--target", target, "twinsync"},
	} {
		command := peertest.NewCommand(t, "bin/python",
			append(append([]string{"-m", "pip"}, arguments...), "--no-index")...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("pip %s: %v\n%s", arguments[0], err, output)
		}
	}
	expect.Must(os.Stat(filepath.Join(target, "twinsync", "py.typed")))
	return target
}

func TestInstalledWheelReadsHistoryAsDataFrames(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "x", Unit: "kW", Interval: time.Second},
		schema.Channel{Name: "count", Kind: schema.Uint, Interval: time.Second})
	startMs := device.Write(apitest.Readings{"x": 2.0, "count": uint64(math.MaxUint64)})
	c.Advance(time.Minute)
	device.Write(apitest.Readings{"x": 4.0, "count": uint64(7)})
	c.Advance(time.Hour)
	p := startInterpreter(t, filepath.Join(peertest.GetDirectory(t), "conda", "bin", "python"), installWheel(t),
		c.ListURLs())
	c.Nodes[0].Stop()
	p.expect(fmt.Sprintf(`(start := datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=%d))`, startMs), "+00:00")
	p.expect(`setattr(twinsync.client, "PAGE_SIZE", 1)`, "None")
	p.expect(`(frame := twins.read_history("*/*/*", start=start, end=start + timedelta(seconds=61))).time[0] == start`,
		"True")
	p.expect(`list(frame.quality)`, "['good', 'gap_no_data', 'good', 'good', 'gap_no_data', 'good']")
	p.expect(`list(frame.value), list(frame.int_value[:3])`,
		"([nan, nan, 7.0, 2.0, nan, 4.0], [18446744073709551615, None, 7])")
	p.expect(`frame.gap_end[1] == frame.time[2]`, "True")
	p.expect(`len(windows := twins.read_windows("*/*/x", start=start, end=start + timedelta(minutes=40), `+
		`timezone="Asia/Kolkata"))`, "5")
	p.expect(`windows.minimum.min(), windows.maximum.max(), windows.good_count.sum()`,
		"(np.float64(2.0), np.float64(4.0), np.int64(2))")
	p.expect(`windows.iloc[-1][["mean", "minimum", "increase", "standard_deviation", "completeness"]].tolist()`,
		"[np.float64(nan), np.float64(nan), np.float64(nan), np.float64(nan), np.float64(0.0)]")
	p.expect(`windows.start[0]`, "+05:30")
	p.expect(`len(twins.read_windows("*/*/x", start=start, end=start + timedelta(seconds=1), months=1))`, "1")
	p.expect(`twins.read_history("*/*/x", start=datetime(2027, 1, 1))`, "no time zone")
}

// cutStreams makes the stream of the first node end silently after two messages, and that of the second fail after one.
const cutStreams = `exec("import itertools\n` +
	`def cut(node, count, error):\n` +
	` read = node.read_finite_stream\n` +
	` def read_cut(*arguments):\n` +
	`  yield from itertools.islice((message for message in read(*arguments) if message['chunks']), count)\n` +
	`  if error: raise error\n` +
	` node.read_finite_stream = read_cut\n` +
	`cut(twins._pool.nodes[0], 2, None); cut(twins._pool.nodes[1], 1, OSError())\n` +
	`twins._pool.list_nodes = twins._pool.nodes.copy", globals())`

func TestHistoryResumesOnAnotherNodeAndReportsAnUnavailableSite(t *testing.T) {
	c := apitest.NewFleet(t, 3, map[string][]int{apitest.Site: {0, 1, 2}, "holm": {0, 1, 2}})
	channels := []schema.Channel{{Name: "x", Interval: time.Hour}, {Name: "n", Kind: schema.Int, Interval: time.Hour}}
	startMs := c.NowMs()
	for _, name := range []string{"wtg1", "wtg2", "wtg3"} {
		c.AddDevice(apitest.Site, name, channels...).Write(apitest.Readings{"x": math.NaN(), "n": int64(-3)})
	}
	c.AddDevice("holm", "wtg1", channels...).Write(apitest.Readings{"x": 1.0, "n": int64(math.MinInt64)})
	c.Advance(time.Minute)
	p := startInterpreter(t, filepath.Join(peertest.GetDirectory(t), "conda", "bin", "python"), ".", c.ListURLs())
	read := fmt.Sprintf(`twins.read_history("*/*/*", start=datetime.fromtimestamp(%d, UTC))`, startMs/1000)
	p.expect(`list((samples := (frame := `+read+`)[frame.gap_end.isna()]).quality[:2])`, "['good', 'sensor_fault']")
	p.expect(`list(samples.value[4:]), list(samples.int_value[4:])`,
		"([-3.0, nan, nan, 1.0], [-3, None, -9223372036854775808, None])")
	p.expect(cutStreams, "None")
	p.expect(read+`.equals(frame)`, "True")

	for _, node := range c.Nodes {
		node.SetMode("holm", apitest.Isolated)
	}
	p.expect(read, "PartialError")
	p.expect(`error.result.stream.nunique(), list(error.reasons)`, "(6, ['holm'])")
}

func TestHistoryOfSitesWithUnusualNames(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{"a": {0}, "a 2": {0}, "Rødsand": {0}})
	for index, site := range []string{"Rødsand", "a", "a 2"} {
		c.AddDevice(site, "wtg1", slowChannel).Write(apitest.Readings{"x": float64(index)})
	}
	c.Advance(time.Second)
	p := startInterpreter(t, filepath.Join(peertest.GetDirectory(t), "conda", "bin", "python"), ".", c.ListURLs())
	p.expect(`len(frame := twins.read_history("*/*/x", start=datetime.now(UTC) - timedelta(hours=1))`+
		`.dropna(subset="value"))`, "3")
	p.expect(`list(zip(frame.stream, frame.value))`,
		"[('Rødsand/wtg1/x', 0.0), ('a 2/wtg1/x', 2.0), ('a/wtg1/x', 1.0)]")
}
