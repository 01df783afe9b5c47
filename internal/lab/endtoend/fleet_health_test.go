//go:build faults

package endtoend_test

import (
	"fmt"
	"net"
	"regexp"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
)

func TestFleetHealthFollowsADeviceAndItsGateway(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.waitForStatus("0 connected, 0 disconnected, 1 never connected; 1 with problems")
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitForStatus("1 connected, 0 disconnected, 0 never connected; 0 with problems")
	row := regexp.MustCompile(`north/pump +connected +\S+ +\d\S+ +1 [0-9a-f]{8} +0s +0% +0 +0 +[1-9]\d+ +0 +0\n`)
	waitUntil(t, func() error {
		if output := s.runCommand("status", "--devices"); !row.MatchString(output) {
			return fmt.Errorf("expected %s in:\n%s", row, output)
		}
		return nil
	})

	p.stopStream()
	p.writeRow(time.Now().Add(-config.DefaultRetention-time.Hour), 1)
	s.waitForLog(deviceNode, "older than the site's retention")
	s.waitForStatus("no data on speed")
	p.finish()
	s.waitForStatus("0 connected, 1 disconnected")
	s.requireSuccess(s.processes[gatewayNode].Process.Kill())
	s.waitForStatus("NOT REPORTING")
}

func TestFleetHealthShowsASourceError(t *testing.T) {
	t.Parallel()
	// The test's own listener ends every connection at once.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	s := newSite(t, deploy.DeviceGroup{Source: config.Source{URL: "mqtt://" + listener.Addr().String(), Topic: "pump"}})
	s.startNode("device", deviceNode, nil)
	s.waitForStatus("source error: ")
}
