package twin

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The file holds a snapshot and a Store of version 1, as that release wrote them. The channel has an
// interval of 10 minutes. By minute, it has 4000 kW at 0, 0 at 1, 1000 at 10, 2000 at 12 (backfilled,
// with a rebuilt rollup), 3000 at 20, and 3 MW at 25 (in the snapshot's summary).
func TestUnweightedRollupsAreRebuilt(t *testing.T) {
	var stored struct {
		Snapshot []byte
		Store    [][2][]byte
	}
	expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile("testdata/unweighted_rollups.json")), &stored))
	for _, isMaintained := range []bool{false, true} {
		f := newSealingFixture(t, vfs.NewMem(), Options{PartitionLength: time.Minute})
		for _, pair := range stored.Store {
			expect.NoError(t, f.store.DB.Set(pair[0], pair[1], nil))
		}
		f.restoreSnapshot(stored.Snapshot)
		f.index, f.nowMs = f.site.index, f.site.timeMs
		f.advance(hourMs)
		f.restoreSnapshot(f.takeSnapshot())
		if isMaintained {
			expect.NoError(t, f.site.SealHistory(t.Context()))
			expect.Equal(t, "keys of released rollups", f.countKeys("r"), 0)
			// Without frames, only the sealed rollups can give the means.
			expect.NoError(t, f.store.DB.DeleteRange(f.store.NewKey('f'), f.store.NewKey('g'), nil))
		}
		query := history.Query{Device: "a", Channels: []string{"power"}, FromMs: startMs, ToMs: startMs + hourMs/2}
		var means []string
		for _, series := range expect.Must(f.site.ReadWindows(t.Context(), query,
			calendar.Grid{Length: history.RollupLength})) {
			for _, window := range series.Windows {
				means = append(means,
					fmt.Sprintf("%.6g %s %v", window.Mean.Value, series.Definition.Unit, window.Completeness))
			}
		}
		expected := []string{"400 kW 1", "1800 kW 1", "3000 kW 0.5", "0 MW 0", "0 MW 0", "3 MW 0.5"}
		expect.Equal(t, "means and completeness", means, expected)
	}
}
