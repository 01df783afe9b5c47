//go:build interop

package source_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// fullDiskOutage exceeds the time for which a device keeps unsaved live frames.
const fullDiskOutage = 13 * time.Second

// mosquittoWindow is its default limit on unacknowledged messages.
const mosquittoWindow = 20

// mountSmallDisk gives the device a data directory of its own file system, and returns a function that fills it.
func (s *testSite) mountSmallDisk() (fill func()) {
	directory := filepath.Join(s.deviceDirectory, "data")
	expect.NoError(s.t, os.MkdirAll(directory, 0o700))
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=8m"); errors.Is(err, unix.EPERM) {
		s.t.Skip("mounting a small disk needs root")
	} else {
		expect.NoError(s.t, err)
	}
	s.t.Cleanup(func() { expect.NoError(s.t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return func() {
		err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 8<<20), 0o600)
		expect.Equal(s.t, "whether the disk is full", errors.Is(err, unix.ENOSPC), true)
	}
}

func TestMQTTMessagesInTransitSurviveAFullDiskAndAnOutage(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed ", isKilled), func(t *testing.T) {
			t.Parallel()
			port, _ := source.StartOpenBroker(t, "max_queued_messages 0")
			site := startSite(t, "mqtt://127.0.0.1:"+port+"/data")
			fillDisk, gateway := site.mountSmallDisk(), site.relayGateway()
			var kill func()
			site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
			reader, writer := io.Pipe()
			start, count, stop := time.Now(), 0, make(chan struct{})
			var publisher sync.WaitGroup
			publisher.Go(func() { publishLines(t, port, reader) })
			publisher.Go(func() {
				for !isClosed(stop) {
					count++
					time.Sleep(time.Until(start.Add(time.Duration(count) * 10 * time.Millisecond)))
					fmt.Fprint(writer, formatSpeed(start, count))
				}
				_ = writer.Close()
			})
			waitForSpeed := func(speed float64) {
				site.waitForTwin("rotor_speed", func(v *client.Value) bool { return v.GetFloat() > speed })
			}
			waitForSpeed(100)
			fillDisk()
			site.WaitUntil(t, "a refused row", func() bool { return strings.Contains(site.GetLog(), "no space left") })
			gateway.SetMode(peertest.DropAll)
			if time.Sleep(fullDiskOutage); isKilled {
				kill()
				site.startDeviceProcess()
			}
			gateway.SetMode(peertest.Refuse)
			gateway.SetMode(peertest.Forward)
			close(stop)
			publisher.Wait()
			site.WaitUntil(t, "every message", func() bool {
				return len(slices.Compact(site.listSpeeds(start))) == count
			})
			// After a kill no disk knows which of the unacknowledged messages shore has saved.
			if repeatCount := len(site.listSpeeds(start)) - count; repeatCount > 0 && !isKilled ||
				repeatCount > mosquittoWindow {
				t.Errorf("history has %d messages twice", repeatCount)
			}

			query := client.Query{
				Patterns: []string{"plant/wtg1/rotor_speed"}, From: start.Add(10 * time.Millisecond),
				To: start.Add(time.Duration(count) * 10 * time.Millisecond),
			}
			expect.NoError(t, site.reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
				for _, gap := range series.Gaps {
					// A kill destroys the only record of which rows the broker has repeated.
					if !isKilled || !gap.GetUncertain() {
						t.Errorf("history has every message, and the gap %+v", gap)
					}
				}
				t.Logf("%d gaps", len(series.Gaps))
				return nil
			}))
		})
	}
}
