package source_test

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func TestLinesKeepTheirArrivalTimesWhileTheDeviceRestarts(t *testing.T) {
	t.Parallel()
	site := startSite(t, "")
	var settings config.Device
	settingsPath := filepath.Join(site.deviceDirectory, "config.yaml")
	expect.NoError(t, config.Load(settingsPath, &settings))
	disconnected := settings
	disconnected.Gateways = []string{"127.0.0.1:" + peertest.ReservePort(t)}
	expect.NoError(t, config.Save(settingsPath, &disconnected))

	reader, writer := io.Pipe()
	start := time.Now()
	node, result := site.startNode(reader)
	// The fraction restarts the device, which first waits for shore until its timeout. The invalid line is logged once
	// that has ended. A write returns when its line was read.
	for _, line := range []string{`1}`, `2.5}`, `invalid`, `3}`, `4}`, `5}`, `6}`} {
		fmt.Fprintln(writer, `{"yaw_brake_state": `+line)
	}
	expect.Equal(t, "the lines have waited for the restart", strings.Contains(site.GetLog(), "skipping a line"), false)

	site.WaitUntil(t, "the restart", func() bool { return strings.Contains(site.GetLog(), "skipping a line") })
	expect.NoError(t, config.Save(settingsPath, &settings), node.Reload(t.Context()))
	site.waitForStarts(2)
	expect.NoError(t, writer.Close())
	expect.Equal(t, "the result", fmt.Sprint(<-result), "skipped 1 invalid lines of standard input")
	sampleCount := 0
	query := client.Query{Patterns: []string{"plant/wtg1/yaw_brake_state"}, From: start.Add(-time.Minute)}
	expect.NoError(t, site.reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
		sampleCount += len(series.Samples)
		return nil
	}))
	expect.Equal(t, "the number of samples", sampleCount, 6)
}
