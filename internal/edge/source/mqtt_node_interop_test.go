//go:build interop

package source_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const deviceConfigVariable = "TWINSYNC_TEST_DEVICE_CONFIG"

// TestDeviceProcess is the child of startDeviceProcess. It reloads for each line of its input.
func TestDeviceProcess(t *testing.T) {
	path := os.Getenv(deviceConfigVariable)
	if path == "" {
		t.Skip("it runs only as a child process")
	}
	node := source.NewNode(path, nil, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			_ = node.Reload(t.Context()) // The parent waits for the connection that follows.
		}
		os.Exit(1)
	}()
	expect.NoError(t, node.Run(t.Context()))
}

func (s *testSite) startDeviceProcess() (reload, kill func()) {
	command := exec.Command(os.Args[0], "-test.run=^TestDeviceProcess$")
	command.Env = append(os.Environ(), deviceConfigVariable+"="+filepath.Join(s.deviceDirectory, "config.yaml"))
	command.Stderr = s
	input := expect.Must(command.StdinPipe())
	expect.NoError(s.t, command.Start())
	kill = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	s.t.Cleanup(kill)
	return func() { fmt.Fprintln(input) }, kill
}

// waitForConnection runs action, and waits until the source has connected once more.
func (s *testSite) waitForConnection(action func()) {
	count := strings.Count(s.GetLog(), "connected to the source")
	action()
	s.WaitUntil(s.t, "a connection", func() bool {
		return strings.Count(s.GetLog(), "connected to the source") > count
	})
}

func (s *testSite) editSource(edit func(*config.Source)) {
	var settings config.Device
	path := filepath.Join(s.deviceDirectory, "config.yaml")
	expect.NoError(s.t, config.Load(path, &settings))
	edit(&settings.Source)
	expect.NoError(s.t, config.Save(path, &settings))
}

// changeTimeout makes the next reload connect again, which one with unchanged settings does not.
func (s *testSite) changeTimeout() {
	s.editSource(func(s *config.Source) { s.Timeout = cmp.Or(s.Timeout, 5*time.Second) + time.Millisecond })
}

// waitForSpeeds expects each speed from 1 to count exactly once, for as long as history keeps growing.
func (s *testSite) waitForSpeeds(start time.Time, count int) {
	s.t.Helper()
	var speeds []int
	for len(speeds) < count {
		previousCount := len(speeds)
		s.WaitUntil(s.t, fmt.Sprintf("more than %d of %d speeds", previousCount, count), func() bool {
			time.Sleep(time.Second)
			speeds = s.listSpeeds(start)
			return len(speeds) > previousCount
		})
	}
	for index, speed := range speeds {
		if speed != index+1 || index >= count {
			s.t.Fatalf("of %d speeds in history, the one at index %d is %d", len(speeds), index, speed)
		}
	}
}

func publishLines(t *testing.T, port string, lines io.Reader) {
	command := peertest.NewCommand(t, "bin/mosquitto_pub", "-h", "127.0.0.1", "-p", port, "-q", "1", "-t", "data", "-l")
	command.Stdin = lines
	if err := command.Run(); err != nil {
		t.Errorf("mosquitto_pub: %v", err)
	}
}

func formatSpeed(start time.Time, speed int) string {
	return fmt.Sprintf(`{"time": %d, "rotor_speed": %d}`+"\n", start.UnixMilli()+10*int64(speed), speed)
}

func TestMQTTHistoryEqualsThePublishedMessagesUnderFaults(t *testing.T) {
	for _, version := range []string{"5", "3.1.1"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			brokerPort, _ := source.StartOpenBroker(t, "max_queued_messages 0")
			relay := peertest.StartRelay(t, "127.0.0.1:"+brokerPort)
			_, port, _ := net.SplitHostPort(relay.Address)
			breakConnections := func() {
				for _, mode := range []peertest.RelayMode{peertest.DropResponses, peertest.Refuse, peertest.Forward} {
					relay.SetMode(mode)
					time.Sleep(100 * time.Millisecond)
				}
			}
			if version == "3.1.1" {
				port = source.StartVersion311Proxy(t, port)
			}
			site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/data"), time.Now().Add(-time.Hour)
			var reload, kill func()
			site.waitForConnection(func() { reload, kill = site.startDeviceProcess() })
			reader, writer := io.Pipe()
			count, stop := 0, make(chan struct{})
			var publisher sync.WaitGroup
			publisher.Go(func() { publishLines(t, brokerPort, reader) })
			publisher.Go(func() {
				for ; !isClosed(stop); time.Sleep(2 * time.Millisecond) {
					if count++; count%100 == 0 {
						fmt.Fprintf(writer, `{"invalid": %d`+"\n", count)
					}
					fmt.Fprint(writer, formatSpeed(start, count))
				}
				_ = writer.Close()
			})
			restart := func() {
				kill()
				reload, kill = site.startDeviceProcess()
			}
			reloadSource := func() {
				site.changeTimeout()
				reload()
			}
			for range 3 {
				for _, fault := range []func(){breakConnections, restart, reloadSource} {
					time.Sleep(500 * time.Millisecond)
					site.waitForConnection(fault)
				}
				reload()
			}
			close(stop)
			publisher.Wait()
			site.waitForSpeeds(start, count)
			expect.Equal(t, "whether the version is "+version,
				strings.Contains(site.GetLog(), "mqtt_version="+version), true)
		})
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestMQTTBacklogSurvivesAKill(t *testing.T) {
	t.Parallel()
	const count, batchCount = 180_000, 20_000
	port, _ := source.StartOpenBroker(t, "max_queued_messages 0")
	site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/data"), time.Now().Add(-time.Hour)
	site.editSource(func(s *config.Source) { s.TimeField = "time" })
	var kill func()
	site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
	kill()
	for first := 1; first <= count; first += batchCount {
		var lines bytes.Buffer
		for speed := first; speed < first+batchCount; speed++ {
			lines.WriteString(formatSpeed(start, speed))
		}
		publishLines(t, port, &lines)
	}
	site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
	time.Sleep(500 * time.Millisecond)
	kill()
	site.startDeviceProcess()
	site.waitForSpeeds(start, count)
	if strings.Contains(site.GetLog(), "the source disconnected") {
		t.Errorf("the backlog has ended a connection:\n%s", site.GetLog())
	}
}

func TestMQTTQueuedMessageWithoutATimestampIsNoSample(t *testing.T) {
	t.Parallel()
	port, _ := source.StartOpenBroker(t, "queue_qos0_messages true")
	site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/data"), time.Now().Add(-time.Hour)
	var kill func()
	site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
	kill()
	publishLines(t, port, strings.NewReader(`{"rotor_speed": 0}`+"\n"+formatSpeed(start, 1)))
	site.waitForConnection(func() { site.startDeviceProcess() })
	publishLines(t, port, strings.NewReader(`{"rotor_speed": 2}`+"\n"))
	site.waitForSpeeds(start, 2)
}

func TestMQTTMessagesAreReadAgainOnceTheyHaveAMapping(t *testing.T) {
	t.Parallel()
	port, _ := source.StartOpenBroker(t, "")
	site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/farm/+"), time.Now().Add(-time.Hour)
	publish := func(topic, members string, flags ...string) {
		flags = append(flags, "-h", "127.0.0.1", "-p", port, "-q", "1", "-t", topic, "-m", "{"+members+"}")
		expect.NoError(t, peertest.NewCommand(t, "bin/mosquitto_pub", flags...).Run())
	}
	waitForLosses := func(count uint64) {
		site.WaitUntil(t, "the count in fleet health", func() bool {
			health, err := site.reader.GetFleetHealth(t.Context(), "plant")
			return err == nil && len(health.Devices) > 0 && health.Devices[0].SourceLosses == count
		})
	}
	var reload, kill func()
	site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
	publish("farm/t1", fmt.Sprintf(`"node": "t1", "ts": %d, "rotor_speed": 1`, start.UnixMilli()+1), "-r")
	publish("farm/t1", `"node": "t1", "rotor_speed": 2`)
	publishedAt := time.Now()
	waitForLosses(2)
	time.Sleep(time.Second) // A message without a timestamp is in no session, so it needs its sync.
	kill()
	site.waitForConnection(func() { reload, kill = site.startDeviceProcess() })
	site.editSource(func(s *config.Source) { s.Mapping = table.Mapping{table.RoleIdentity: {"node"}} })
	site.waitForConnection(reload)
	site.waitForSpeeds(start, 2)
	query := client.Query{Patterns: []string{"plant/wtg1/rotor_speed"}, From: start}
	expect.NoError(t, site.reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
		for _, sample := range series.Samples {
			if sample.Number.Float() > 1.5 && time.UnixMilli(sample.TimeMs).Sub(publishedAt).Abs() > time.Second {
				t.Errorf("the message of %v has the time %d", publishedAt, sample.TimeMs)
			}
		}
		return nil
	}))
	site.WaitUntil(t, "the removal of the files", func() bool {
		return len(expect.Must(os.ReadDir(filepath.Join(site.deviceDirectory, "data", "dead-letters")))) == 0
	})

	// After a restart, another topic or machine does not become the channel's by coming first.
	publish("farm/t1", `"node": "t1"`, "-r")
	kill()
	site.waitForConnection(func() { site.startDeviceProcess() })
	publish("farm/t2", `"node": "t1", "rotor_speed": 0`)
	publish("farm/t1", `"node": "t2", "rotor_speed": 0`)
	publish("farm/t1", `"node": "t1", "rotor_speed": 3`)
	site.waitForSpeeds(start, 3)
	waitForLosses(2)
}

func TestMQTTProbeLeavesTheSessionOfTheDevice(t *testing.T) {
	t.Parallel()
	port, _ := source.StartOpenBroker(t, "")
	site, start := startSite(t, "mqtt://127.0.0.1:"+port+"/data"), time.Now().Add(-time.Hour)
	site.editSource(func(s *config.Source) { s.ClientID = "wtg1" })
	var kill func()
	site.waitForConnection(func() { _, kill = site.startDeviceProcess() })
	kill()
	publishLines(t, port, strings.NewReader(formatSpeed(start, 1)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	report := expect.Must(source.Probe(ctx, filepath.Join(site.deviceDirectory, "config.yaml"), nil,
		slog.New(slog.DiscardHandler)))
	expect.Equal(t, "whether the probe has a sample",
		slices.ContainsFunc(report.Channels, func(c source.ChannelReport) bool { return c.SampleCount > 0 }), false)
	site.startDeviceProcess()
	site.waitForSpeeds(start, 1)
}
