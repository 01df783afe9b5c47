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
