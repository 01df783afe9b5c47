//go:build interop

package source_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// startProbe runs a probe of the device's configuration until it has logged text.
func (s *testSite) startProbe(text string) (stop func()) {
	count := strings.Count(s.GetLog(), text)
	stop = startUntilStopped(s.t, func(ctx context.Context) {
		_, _ = source.Probe(ctx, filepath.Join(s.deviceDirectory, "config.yaml"), nil,
			slog.New(slog.NewTextHandler(s, nil)))
	})
	s.WaitUntil(s.t, "the probe", func() bool { return strings.Count(s.GetLog(), text) > count })
	return stop
}

func publishSpeeds(t *testing.T, port string, start time.Time, first, last int) {
	var lines bytes.Buffer
	for speed := first; speed <= last; speed++ {
		lines.WriteString(formatSpeed(start, speed))
	}
	publishLines(t, port, &lines)
}

func TestMQTTBrokerThatBindsTheClientIDKeepsItsQueue(t *testing.T) {
	for _, version := range []string{"5", "3.1.1"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			port := peertest.ReservePort(t)
			publisherPort, _ := source.StartOpenBroker(t, "listener "+port+" 127.0.0.1\nuse_username_as_clientid true")
			if version == "3.1.1" {
				port = source.StartVersion311Proxy(t, port)
			}
			site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/data"), time.Now().Add(-time.Hour)
			site.editSource(func(s *config.Source) { s.Username = "wtg1" })
			var kill func()
			site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
			publishSpeeds(t, publisherPort, start, 1, 5)
			site.waitForSpeeds(start, 5)
			kill()
			publishSpeeds(t, publisherPort, start, 6, 10)
			site.startProbe("use another username")()
			site.startDeviceProcess()
			site.waitForSpeeds(start, 10)
		})
	}
}

func TestMQTTSharedSubscriptionHasNoOtherMember(t *testing.T) {
	t.Parallel()
	port, _ := source.StartOpenBroker(t, "")
	site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/data"), time.Now().Add(-time.Hour)
	site.editSource(func(s *config.Source) {
		s.URL, s.Topic, s.TimeField = "mqtt://127.0.0.1:"+port, "$share/group/data", "time"
	})
	site.waitForConnection(func() { site.startDeviceProcess() })
	site.startProbe("connected to the source")
	publishSpeeds(t, port, start, 1, 30)
	site.waitForSpeeds(start, 30)
}

func TestMQTTFormerFilterDoesNotFillTheQueue(t *testing.T) {
	t.Parallel()
	port, _ := source.StartOpenBroker(t, "max_queued_messages 20")
	site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/former"), time.Now().Add(-time.Hour)
	for _, topic := range []string{"former", "data"} {
		site.editSource(func(s *config.Source) { s.URL, s.ClientID, s.Topic = "mqtt://127.0.0.1:"+port, "wtg1", topic })
		var stop func()
		site.waitForConnection(func() {
			node := source.NewNode(filepath.Join(site.deviceDirectory, "config.yaml"), nil,
				slog.New(slog.NewTextHandler(site, nil)))
			stop = startUntilStopped(t, func(ctx context.Context) { _ = node.Run(ctx) })
		})
		stop()
	}
	expect.NoError(t, peertest.NewCommand(t, "bin/mosquitto_pub", "-h", "127.0.0.1", "-p", port, "-q", "1",
		"-t", "former", "-m", "1", "--repeat", "30").Run())
	publishSpeeds(t, port, start, 1, 5)
	site.startDeviceProcess()
	site.waitForSpeeds(start, 5)
}

func TestMQTTProbeLeavesTheOnlyConnectionOfABoundDevice(t *testing.T) {
	t.Parallel()
	port, _ := source.StartOpenBroker(t, "use_username_as_clientid true")
	site := startSite(t, "mqtt://127.0.0.1:"+port+"/data")
	site.editSource(func(s *config.Source) { s.Username, s.TimeFormat = "wtg1", table.TimeArrival })
	site.waitForConnection(func() { site.startDeviceProcess() })
	site.WaitUntil(t, "the device's state", func() bool {
		_, err := os.Stat(filepath.Join(site.deviceDirectory, "data", "mqtt-origins.json"))
		return err == nil
	})
	site.startProbe("use another username")()
	expect.Equal(t, "the number of connections", strings.Count(site.GetLog(), "connected to the source"), 1)
}
