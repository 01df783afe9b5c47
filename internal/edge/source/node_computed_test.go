package source_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestComputedChannelUsesTheExactReadingsOfASource(t *testing.T) {
	site := startSite(t, "")
	writeList := func(threshold float64) {
		expect.NoError(t, os.WriteFile(filepath.Join(site.deviceDirectory, "channels.csv"), fmt.Appendf(nil,
			"channel,bound,max_bound,priority,states,expression\n"+
				"idle,0,0,high,,state != 'Running' and wind > %v\n"+
				"wind,5,5,low\nstate,0,0,normal,Stopped=0;Running=1\n", threshold), 0o600))
	}
	writeList(5)
	reader, writer := io.Pipe()
	node, result := site.startNode(reader)
	expectIdle := func(line string, quality schema.Quality, number float64) {
		t.Helper()
		fmt.Fprintln(writer, line)
		site.waitForTwin("idle", func(v *client.Value) bool {
			return v.Quality == quality && (quality != schema.Good || v.GetFloat() == number && v.Bound == 0)
		})
	}
	expectIdle(`{"state": "Stopped", "wind": 4.99}`, schema.Good, 0)
	expectIdle(`{"state": "Stopped", "wind": 5.01}`, schema.Good, 1)
	expectIdle(`{"state": "Stopped", "wind": "NaN"}`, schema.SensorFault, 0)
	expectIdle(`{"state": "Running", "wind": "NaN"}`, schema.Good, 0)
	// The fraction changes the type of state.
	expectIdle(`{"state": 0.5, "wind": 6}`, schema.Good, 1)
	writeList(7)
	expect.NoError(t, node.Reload(t.Context()))
	expectIdle(`{"state": 0, "wind": 6}`, schema.Good, 0)
	expect.NoError(t, writer.Close(), <-result)
}
