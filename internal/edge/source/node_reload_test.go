package source_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func TestBadCredentialFileDoesNotEndARunningNode(t *testing.T) {
	site := startSite(t, "")
	expect.NoError(t, os.WriteFile(filepath.Join(site.deviceDirectory, "channels.csv"),
		[]byte("channel,bound,max_bound,priority\nlevel,0,0,high\n"), 0o600))
	reader, writer := io.Pipe()
	node, _ := site.startNode(reader)
	fmt.Fprintln(writer, `{"level": 1}`)
	site.waitForTwin("level", func(v *client.Value) bool { return v.GetFloat() == 1 })

	ofGateway := expect.Must(os.ReadFile(filepath.Join(site.deviceDirectory, "..", "gateway-1", "credential.pem")))
	for _, data := range [][]byte{ofGateway, ofGateway[:100]} {
		expect.NoError(t, os.WriteFile(filepath.Join(site.deviceDirectory, "credential.pem"), data, 0o600))
		if err := node.Reload(t.Context()); err == nil || !strings.Contains(err.Error(), "credential.pem") {
			t.Fatalf("Reload with a credential of %d bytes = %v", len(data), err)
		}
	}
	// The fraction changes the channel's type, which reconfigures the device.
	fmt.Fprintln(writer, `{"level": 1.5}`)
	site.waitForTwin("level", func(v *client.Value) bool { return v.GetFloat() == 1.5 })
}

// blockGateway gives the device an address without a gateway. It returns the configuration's path and former text.
func (s *testSite) blockGateway() (path string, text []byte) {
	path = filepath.Join(s.deviceDirectory, "config.yaml")
	var settings config.Device
	expect.NoError(s.t, config.Load(path, &settings))
	text = expect.Must(os.ReadFile(path))
	unreachable := strings.ReplaceAll(string(text), settings.Gateways[0], "127.0.0.1:"+peertest.ReservePort(s.t))
	expect.NoError(s.t, os.WriteFile(path, []byte(unreachable), 0o600))
	return path, text
}

func TestNodeReloadsAfterItsInputHasEnded(t *testing.T) {
	site, start := startSite(t, ""), time.Now().Add(-time.Minute)
	path, text := site.blockGateway()
	node, result := site.startNode(strings.NewReader("{\"rotor_speed\": 12}\n"))
	site.WaitUntil(t, "the end of the input", func() bool { return strings.Contains(site.GetLog(), "input has ended") })

	expect.NoError(t, os.WriteFile(path, text, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
	defer cancel()
	expect.NoError(t, node.Reload(ctx))
	expect.NoError(t, <-result)
	expect.Equal(t, "saved speeds", fmt.Sprint(site.listSpeeds(start)), "[12]")
	values := expect.Must(site.reader.GetValues(t.Context(), "plant/wtg1/rotor_speed"))
	expect.Equal(t, "quality of the live value", values[0].Quality, client.Good)
}

func TestReloadRefusesAnotherDataDirectoryAndSavesTheRowsOfTheFirst(t *testing.T) {
	site := startSite(t, "")
	path, text := site.blockGateway()
	reader, writer := io.Pipe()
	node, result := site.startNode(reader)
	fmt.Fprint(writer, "{\"rotor_speed\": 12}\n{broken\n")
	site.WaitUntil(t, "the second line", func() bool { return strings.Contains(site.GetLog(), "line 2") })

	directoryPattern := regexp.MustCompile(`(?m)^(data_dir\w*): .*$`)
	expect.NoError(t, os.WriteFile(path, directoryPattern.ReplaceAll(text, []byte("$1: moved")), 0o600))
	if err := node.Reload(t.Context()); err == nil || !strings.Contains(err.Error(), "without a restart") {
		t.Fatalf("Reload = %v, expected a refusal", err)
	}
	expect.NoError(t, os.WriteFile(path, text, 0o600), node.Reload(t.Context()), writer.Close())
	expect.Equal(t, "the result", fmt.Sprint(<-result), "skipped 1 invalid lines of standard input")
	expect.Equal(t, "saved speeds", site.listSpeeds(time.Now().Add(-time.Minute)), []int{12})
}
