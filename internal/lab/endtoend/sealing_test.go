//go:build faults

package endtoend_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// listSealedFiles returns the paths of a twin's files whose names start with prefix.
func (s *site) listSealedFiles(twin, prefix string) []string {
	return expect.Must(filepath.Glob(s.getPath(twin, "data", "sealed", siteName, prefix+"*.sst")))
}

// waitForSealedFile waits until each twin has a file with prefix, and the same one.
func (s *site) waitForSealedFile(prefix string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		for _, path := range s.listSealedFiles("twin-1", prefix) {
			name := filepath.Base(path)
			if !slices.ContainsFunc(s.plan.Twins, func(twin deploy.Twin) bool {
				return len(s.listSealedFiles(twin.Name, strings.TrimSuffix(name, ".sst"))) == 0
			}) {
				return nil
			}
		}
		return fmt.Errorf("the twins share no file %s*.sst", prefix)
	})
}

// expectWindow requires that each twin has one window of all readings, which are a second apart from s.start.
func (s *site) expectWindow(stream string, readings []reading) {
	s.t.Helper()
	var sum float64
	for _, written := range readings {
		sum += written.value
	}
	query := client.Query{Patterns: []string{stream}, From: s.start, To: s.start.Add(time.Second)}
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
		window := expect.Must(s.newClient(twin).GetWindows(s.t.Context(), query, 10*time.Minute))[0].Windows[0]
		expect.Equal(s.t, "good count on "+twin.Name, int(window.GoodCount), len(readings))
		// Each reading holds for a second, except the last.
		if mean := sum / float64(len(readings)); math.Abs(window.Mean.Value-mean) > window.Mean.Bound+0.2 {
			s.t.Fatalf("%s has the mean %v, expected %v", twin.Name, window.Mean, mean)
		}
	}
}

func TestSealedHistoryIsRepairedCopiedAndRestored(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.plan.PartitionLength = 2 * time.Second
	s := startSite(planned, deploy.DeviceGroup{})
	s.start = s.start.Truncate(10 * time.Minute)
	const stream = deviceNode + "/speed"
	device := s.startProducer(deviceNode, "speed")
	for index := range 500 {
		device.writeRow(s.start.Add(time.Duration(index)*time.Second), float64(index*index%1601)/16)
	}
	readings := device.finish()
	// The next start of the device closes the spans of the first.
	device = s.startProducer(deviceNode, "speed")
	device.writeRow(time.Now(), 1)
	all := append(device.finish(), readings...)
	s.waitForSealedFile("r-")
	directory := filepath.Join(t.TempDir(), "shore") + "/"
	// Frames are sealed once a snapshot covers them. A backup takes one at once.
	waitUntil(t, func() (err error) {
		for _, twin := range s.plan.Twins {
			if len(s.listSealedFiles(twin.Name, "f-")) == 0 {
				s.runOperatorCommand("backup", twin.Name, directory)
				err = fmt.Errorf("%s has sealed no frames", twin.Name)
			}
		}
		return err
	})
	s.waitForSealedFile("f-")
	s.runOperatorCommand("backup", "twin-2", directory)
	expectAll := func() {
		t.Helper()
		s.expectHistory(stream, all)
		s.expectWindow(stream, readings)
	}
	expectAll()

	for _, path := range s.listSealedFiles("twin-2", "") {
		s.requireSuccess(os.Remove(path))
	}
	s.destroyTwins("twin-3")
	s.startTwin("twin-3")
	s.waitForSealedFile("f-")
	s.waitForSealedFile("r-")
	expectAll()

	s.destroyTwins("twin-1", "twin-2", "twin-3")
	s.runOperatorCommand("restore", "twin-1", directory)
	s.startTwins()
	expectAll()
}
