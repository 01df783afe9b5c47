//go:build faults || browser

package endtoend_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const (
	siteName    = "north"
	gatewayNode = siteName + "/gateway-1"
	deviceNode  = siteName + "/pump"
	speedStream = deviceNode + "/speed"
	// channelList is the device's channel list unless a test replaces it.
	channelList = "channel,unit,bound,max_bound,priority\nspeed,rpm,0.5,2,high\n"
)

// site is a shore with one gateway and the configuration of one device, which reads standard input.
type site struct {
	*shore
	client *client.Client
	// start precedes every timestamp that a test writes.
	start time.Time
}

func newSite(t *testing.T, group deploy.DeviceGroup) *site {
	t.Helper()
	return startSite(planShore(t), group)
}

// startSite adds the site to planned, and starts its twins and its gateway.
func startSite(planned *shore, group deploy.DeviceGroup) *site {
	t := planned.t
	t.Helper()
	s := &site{shore: planned, start: time.Now().Add(-time.Hour).Truncate(time.Second)}
	group.Names, group.Channels = []string{filepath.Base(deviceNode)}, "channels.csv"
	channelsPath := filepath.Join(t.TempDir(), group.Channels)
	s.requireSuccess(os.WriteFile(channelsPath, []byte(channelList), 0o600))
	s.planSite(siteName)
	s.plan.Sites[0].Devices = []deploy.DeviceGroup{group}
	s.plan.Sites[0].Gateways[0].Port = peertest.ReservePortNumber(t)
	s.create(map[string]string{group.Channels: channelsPath})
	s.startNode("gateway", gatewayNode, nil)
	s.client = s.newClient(s.plan.Twins...)
	return s
}

// runCommand runs a reading command of the CLI as the administrator and returns all its output.
func (s *site) runCommand(arguments ...string) string {
	var urls []string
	for _, twin := range s.plan.Twins {
		urls = append(urls, twin.GetNode().GetAPIURL())
	}
	command := newCommand(s.t, arguments...)
	command.Env = append(command.Env, "TWINSYNC_API="+strings.Join(urls, ","),
		"TWINSYNC_TOKEN_FILE="+s.getPath("admin.token"))
	output, _ := command.CombinedOutput() // `status` fails while a site is down, and its output says so.
	return string(output)
}

func (s *site) waitForStatus(expected string) {
	s.t.Helper()
	waitUntil(s.t, func() error { return findText(s.runCommand("status"), expected) })
}

func (s *site) waitForLog(node, expected string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		log, err := os.ReadFile(s.getPath(node, "log"))
		return errors.Join(err, findText(string(log), expected))
	})
}

func findText(text, expected string) error {
	if !strings.Contains(text, expected) {
		return fmt.Errorf("expected %q in:\n%s", expected, text)
	}
	return nil
}

// waitUntilFresh waits for a value of stream that is newer than the call, and logs how long that took.
func (s *site) waitUntilFresh(stream, event string) client.Value {
	s.t.Helper()
	start := time.Now()
	var values []client.Value
	waitUntil(s.t, func() (err error) {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		if values, err = s.client.GetValues(ctx, stream); err == nil &&
			(values[0].IsStale() || values[0].AsOf.Before(start)) {
			err = fmt.Errorf("%s is {%v}, expected a fresh value from after %v", stream, values[0].GetProto(), start)
		}
		return err
	})
	s.t.Logf("%s was fresh %v after %s", stream, time.Since(start).Round(100*time.Millisecond), event)
	return values[0]
}

// waitForExit returns the result of a process that ends by itself.
func (s *shore) waitForExit(node string) error {
	command := s.processes[node]
	delete(s.processes, node)
	timer := time.AfterFunc(time.Minute, func() { _ = command.Process.Signal(syscall.SIGKILL) })
	defer timer.Stop()
	return command.Wait()
}

func (s *site) readHistory(
	connection *client.Client, stream string,
) (samples []client.HistorySample, gaps []*apiv1.Gap) {
	s.t.Helper()
	query := client.Query{Patterns: []string{stream}, From: s.start, To: time.Now().Add(time.Hour)}
	s.requireSuccess(connection.ReadHistory(s.t.Context(), query, func(series *client.Series) error {
		samples, gaps = append(samples, series.Samples...), append(gaps, series.Gaps...)
		return nil
	}))
	return samples, gaps
}

// expectHistory requires that every twin's history of stream has one sample per reading.
func (s *site) expectHistory(stream string, readings []reading) {
	s.t.Helper()
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
		samples, _ := s.readHistory(s.newClient(twin), stream)
		if missing := listMissing(samples, readings); len(missing) > 0 || len(samples) != len(readings) {
			s.t.Fatalf("%s holds %d samples of %s for %d readings, and lacks %v", twin.Name, len(samples), stream,
				len(readings), missing)
		}
	}
}

// listMissing returns the readings that no sample describes.
func listMissing(samples []client.HistorySample, readings []reading) []reading {
	samplesByTime := map[int64][]client.HistorySample{}
	for _, sample := range samples {
		samplesByTime[sample.TimeMs] = append(samplesByTime[sample.TimeMs], sample)
	}
	return slices.DeleteFunc(slices.Clone(readings), func(written reading) bool {
		return slices.ContainsFunc(samplesByTime[written.timeMs], func(sample client.HistorySample) bool {
			return sample.Quality == client.Good && math.Abs(sample.Number.Float()-written.value) <= sample.Bound
		})
	})
}

// expectFailure requires that a node exits by itself with an error, and that its log gives reason.
func (s *site) expectFailure(node, reason string) {
	s.t.Helper()
	start := time.Now()
	if exit, isExit := errors.AsType[*exec.ExitError](s.waitForExit(node)); !isExit || exit.ExitCode() != 1 {
		s.t.Fatalf("%s ended with %v, expected exit status 1", node, exit)
	}
	s.t.Logf("%s exited after %v", node, time.Since(start).Round(100*time.Millisecond))
	s.waitForLog(node, reason)
}
