package twin

import (
	"testing"
	"time"
)

func TestSnapshotIsWorthwhileLaterForSlowerStreams(t *testing.T) {
	for _, test := range []struct {
		workload   string
		run        func(*farm)
		minS, maxS int
	}{
		{"storm", func(f *farm) { f.run(time.Second, 10) }, 4, 7},
		{"tags-200", func(f *farm) { f.recordScans(time.Second) }, 60, 120},
		{"tags-1000", func(f *farm) { f.nowMs += 1000; f.save() }, 299, 301},
	} {
		t.Run(test.workload, func(t *testing.T) {
			f := newWorkloadFarm(t, test.workload, 30, Options{})
			restart := func() { f.restoreSnapshot(f.takeSnapshot()) }
			for _, reset := range []func(){func() { f.takeSnapshot() }, restart} {
				reset()
				seconds := 0
				for ; !f.site.IsSnapshotWorthwhile() && seconds <= test.maxS; seconds++ {
					test.run(f)
				}
				if seconds < test.minS || seconds > test.maxS {
					t.Errorf("a snapshot was worthwhile after %d s; expected %d to %d", seconds, test.minS, test.maxS)
				}
			}
		})
	}
}
