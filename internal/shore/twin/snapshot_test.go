package twin

import (
	"bytes"
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSnapshotIsUnaffectedByLaterEntries(t *testing.T) {
	for name, change := range map[string]func(*fixture, *testDevice, *testSegment){
		"frames": func(f *fixture, _ *testDevice, segment *testSegment) { f.runLive(segment, 1000) },
		"a new segment": func(f *fixture, device *testDevice, _ *testSegment) {
			f.runLive(device.startSegment(schema.High, false), 1000)
		},
		"a repair": func(f *fixture, _ *testDevice, segment *testSegment) {
			expect.NoError(f.t, f.site.InjectDivergence("a"))
			f.runLive(segment, 1000)
		},
		"another snapshot": func(f *fixture, _ *testDevice, segment *testSegment) {
			expect.Must(f.site.Snapshot())
			f.runLive(segment, 1000)
		},
	} {
		for _, isConcurrent := range []bool{false, true} {
			f := newFixture(t, Options{})
			device := f.addDevice("a")
			segment := device.startSegment(schema.High, false)
			f.runLive(segment, 5000)
			expected := f.takeSnapshot()
			f.restoreSnapshot(expected)
			write, result := expect.Must(f.site.Snapshot()), make(chan error)
			var actual bytes.Buffer
			if !isConcurrent {
				change(f, device, segment)
			}
			go func() { result <- write(&actual) }()
			if isConcurrent {
				change(f, device, segment)
			}
			expect.NoError(t, <-result)
			if !bytes.Equal(actual.Bytes(), expected) {
				t.Errorf("%s changed a captured snapshot (concurrent: %v)", name, isConcurrent)
			}
		}
	}
}

func TestRestoreRebuildsTheDecodersOfSeveralBatches(t *testing.T) {
	f := newFixture(t, Options{Parallelism: 4})
	for index := range 2*maxBatchDecoderCount + 1 {
		f.runLive(f.addDevice(fmt.Sprint("d", index)).startSegment(schema.High, false), 100*int64(1+index%5))
	}
	expected := f.takeSnapshot()
	f.restoreSnapshot(expected)
	expect.Equal(t, "the restored state equals the snapshot", bytes.Equal(f.takeSnapshot(), expected), true)
}
