package source_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/gateway"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// testSite is a deployment whose replicas and gateway run in the test's process. Its device is plant/wtg1.
type testSite struct {
	*source.Recorder
	t               *testing.T
	deviceDirectory string
	reader          *client.Client
}

func startSite(t *testing.T, sourceURL string) *testSite { return startSiteAtRate(t, sourceURL, 4000) }

func startSiteAtRate(t *testing.T, sourceURL string, linkKbps int) *testSite {
	directory := filepath.Join(t.TempDir(), "deployment")
	group := deploy.DeviceGroup{
		Names: []string{"wtg1"}, Channels: "channels.csv", Source: config.Source{URL: sourceURL},
	}
	reserveAddress := func() string { return "127.0.0.1:" + peertest.ReservePort(t) }
	twinAddresses := []string{reserveAddress(), reserveAddress(), reserveAddress()}
	plan := deploy.NewPlan(deploy.Site{
		Name: "plant", LinkKbps: linkKbps, Devices: []deploy.DeviceGroup{group},
	}, twinAddresses, []string{reserveAddress()})
	_, err := deploy.Create(directory, plan, map[string]string{
		group.Channels: "../../../examples/opcua-server/channels.csv",
	})
	expect.NoError(t, err)
	site := &testSite{Recorder: &source.Recorder{}, t: t, deviceDirectory: filepath.Join(directory, "plant", "wtg1")}
	logger := slog.New(slog.NewTextHandler(site, nil))
	for _, twin := range plan.Twins {
		var settings config.Twin
		expect.NoError(t, config.Load(filepath.Join(directory, twin.Name, "config.yaml"), &settings))
		node, err := shore.Start(settings, logger)
		expect.NoError(t, err)
		t.Cleanup(func() { _ = node.Close() })
	}
	var settings config.Gateway
	expect.NoError(t, config.Load(filepath.Join(directory, "plant", "gateway-1", "config.yaml"), &settings))
	credential, err := pki.Load(settings.Credential)
	expect.NoError(t, err)
	node, err := gateway.Start(gateway.Options{Config: settings, Credential: credential, Logger: logger})
	expect.NoError(t, err)
	t.Cleanup(func() { _ = node.Close() })

	token, err := os.ReadFile(filepath.Join(directory, "read.token"))
	expect.NoError(t, err)
	site.reader, err = client.New(client.Options{
		URLs: []string{"http://" + twinAddresses[0]}, Token: strings.TrimSpace(string(token)),
	})
	expect.NoError(t, err)
	return site
}

// startNode returns the device's node and a channel that receives the result of its Run.
func (s *testSite) startNode(input io.Reader) (*source.Node, <-chan error) {
	node := source.NewNode(filepath.Join(s.deviceDirectory, "config.yaml"), input,
		slog.New(slog.NewTextHandler(s, nil)))
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	result := make(chan error, 1)
	go func() {
		defer close(result)
		result <- node.Run(ctx)
	}()
	s.t.Cleanup(func() {
		cancel()
		if err := <-result; err != nil {
			s.t.Errorf("Run = %v", err)
		}
	})
	return node, result
}

func (s *testSite) waitForTwin(channel string, condition func(*client.Value) bool) {
	s.t.Helper()
	s.WaitUntil(s.t, "the twin of "+channel, func() bool {
		values, err := s.reader.GetValues(s.t.Context(), "plant/wtg1/"+channel)
		return err == nil && condition(&values[0])
	})
}

func TestNodeReloadsItsChannelsAndSavesAllInput(t *testing.T) {
	site := startSite(t, "")
	reader, writer := io.Pipe()
	node, result := site.startNode(reader)
	fmt.Fprintln(writer, `{"rotor_speed": 12, "added": 1}`)
	site.waitForTwin("rotor_speed", func(v *client.Value) bool {
		return v.GetFloat() >= 12-v.Bound && v.GetFloat() <= 12+v.Bound
	})

	channelsPath := filepath.Join(site.deviceDirectory, "channels.csv")
	expect.NoError(t, os.WriteFile(channelsPath, []byte("channel,bound,max_bound,priority\nadded,0,0,urgent\n"), 0o600))
	if err := node.Reload(t.Context()); err == nil || !strings.Contains(err.Error(), `line 2, field "priority"`) {
		t.Fatalf("Reload of an invalid list = %v", err)
	}
	fmt.Fprintln(writer, `{"yaw_brake_state": 3}`)
	site.waitForTwin("yaw_brake_state", func(v *client.Value) bool { return v.Number == 3 })

	expect.NoError(t, os.WriteFile(channelsPath, []byte("channel,bound,max_bound,priority\nadded,0,0,high\n"), 0o600))
	expect.NoError(t, node.Reload(t.Context()))
	fmt.Fprint(writer, "{\"added\": 9007199254740993}\n{broken\n")
	expect.NoError(t, writer.Close())
	if err := <-result; err == nil || err.Error() != "skipped 1 invalid lines of standard input" {
		t.Fatalf("Run = %v; log:\n%s", err, site.GetLog())
	}
	site.waitForTwin("added", func(v *client.Value) bool { return v.Number == 9007199254740993 })
}

// listSpeeds returns the history of rotor_speed from start on, rounded to integers and sorted.
func (s *testSite) listSpeeds(start time.Time) (speeds []int) {
	s.t.Helper()
	query := client.Query{Patterns: []string{"plant/wtg1/rotor_speed"}, From: start}
	err := s.reader.ReadHistory(s.t.Context(), query, func(series *client.Series) error {
		for _, sample := range series.Samples {
			speeds = append(speeds, int(math.Round(sample.Number.Float())))
		}
		return nil
	})
	if connect.CodeOf(err) != connect.CodeNotFound { // a device that has not registered yet has no speeds
		expect.NoError(s.t, err)
	}
	slices.Sort(speeds)
	return speeds
}

func TestInputThatStartsOverLeavesOneSamplePerReading(t *testing.T) {
	site, start := startSite(t, ""), time.Now().Add(-time.Hour).Truncate(time.Second)
	input, expected := "time,rotor_speed\n", []int(nil)
	addRow := func(row int) {
		speed := len(expected)
		value := float64(speed) + math.Sin(float64(speed*speed))/3
		input += fmt.Sprintf("%d,%v\n", start.UnixMilli()+100*int64(row), value)
		expected = append(expected, speed)
	}
	for row := range 2000 {
		addRow(row)
	}
	for run := range 3 {
		_, result := site.startNode(strings.NewReader(input))
		expect.NoError(t, <-result)
		speeds := site.listSpeeds(start)
		expect.Equal(t, fmt.Sprint("sample count after run ", run), len(speeds), len(expected))
		expect.Equal(t, "speeds", speeds, expected)
		// The next run lacks the first rows, and adds a new row and another reading with an old timestamp.
		input = "time,rotor_speed\n" + strings.SplitN(input, "\n", 100)[99]
		addRow(2000 + run)
		addRow(1000)
	}
}

func TestEachRunEndsWithItsRowAsTheLiveValue(t *testing.T) {
	t.Parallel()
	site := startSite(t, "")
	for run := range 4 {
		row := fmt.Sprintf("rotor_speed,gearbox_oil_temperature,yaw_brake_state\n%d,%[1]d,%[1]d\n", 10*run)
		_, result := site.startNode(strings.NewReader(row))
		expect.NoError(t, <-result)
		for _, channel := range []string{"rotor_speed", "gearbox_oil_temperature", "yaw_brake_state"} {
			value := expect.Must(site.reader.GetValues(t.Context(), "plant/wtg1/"+channel))[0]
			if value.Quality != client.Good || math.Abs(value.GetFloat()-float64(10*run)) > value.Bound {
				t.Errorf("after run %d, %s is %v with the quality %v", run, channel, value.GetFloat(), value.Quality)
			}
		}
	}
}

func TestInputThatEndsBeforeTheDeviceConnectsWarnsOfFutureRows(t *testing.T) {
	t.Parallel()
	site := startSite(t, "")
	_, result := site.startNode(strings.NewReader(fmt.Sprintf("time,rotor_speed\n%d,7\n", time.Now().Unix()+1e8)))
	expect.NoError(t, <-result)
	if !strings.Contains(site.GetLog(), "ahead of cluster time") {
		t.Errorf("no warning in the log:\n%s", site.GetLog())
	}
}

func TestAddressHasTheDeviceName(t *testing.T) {
	t.Parallel()
	site := startSite(t, "")
	expect.NoError(t, os.WriteFile(filepath.Join(site.deviceDirectory, "channels.csv"),
		[]byte("channel,bound,max_bound,priority,address\nspeed,0,0,high,{device}.speed\n"), 0o600))
	_, result := site.startNode(strings.NewReader(`{"wtg0": {"speed": 5}, "wtg1": {"speed": 7}}`))
	expect.NoError(t, <-result)
	site.waitForTwin("speed", func(v *client.Value) bool { return v.GetFloat() == 7 })
}

func TestExactChannelWithoutTypeBecomesAFloatAndStaysOne(t *testing.T) {
	t.Parallel()
	site := startSite(t, "")
	for _, input := range []string{"yaw_brake_state\n1\n2.5\n", "yaw_brake_state\n3\n"} {
		_, result := site.startNode(strings.NewReader(input))
		expect.NoError(t, <-result)
		value := expect.Must(site.reader.GetValues(t.Context(), "plant/wtg1/yaw_brake_state"))[0]
		if value.Kind != client.Float || !strings.HasSuffix(input, fmt.Sprintln(value.GetFloat())) {
			t.Errorf("after %q the value is %v of the kind %v", input, value.GetFloat(), value.Kind)
		}
	}
}

func TestChangeOfTypeLosesNoLiveValueAndDoesNotWaitForTheBacklog(t *testing.T) {
	t.Parallel()
	site, list := startSiteAtRate(t, "", 100), "channel,bound,max_bound,priority,type\na,0,0,high,\nrare,0,0,high,\n"
	for index := range 100 {
		list += fmt.Sprintf("noise%d,0,0,low,float\n", index)
	}
	expect.NoError(t, os.WriteFile(filepath.Join(site.deviceDirectory, "channels.csv"), []byte(list), 0o600))
	settings := expect.Must(device.LoadConfig(filepath.Join(site.deviceDirectory, "config.yaml")))
	settings.Gateways = []string{"127.0.0.1:" + peertest.ReservePort(t)}
	offline, start := expect.Must(device.Open(settings)), time.Now()
	for row := range 1000 { // The link needs a minute for these.
		var samples []device.Sample
		for index := range 100 {
			samples = append(samples, device.Float(fmt.Sprint("noise", index), math.Sin(float64(row*row+index))))
		}
		expect.NoError(t, offline.WriteAt(start.Add(time.Duration(row-2000)*time.Second), samples...))
	}
	expect.NoError(t, offline.Close())

	reader, writer := io.Pipe()
	site.startNode(reader)
	fmt.Fprint(writer, "a,rare\n1,\n")
	site.waitForTwin("a", func(v *client.Value) bool { return v.GetFloat() == 1 })
	start = time.Now()
	fmt.Fprint(writer, "2,7\n2.5,\n")
	site.waitForTwin("a", func(v *client.Value) bool { return v.GetFloat() == 2.5 })
	if elapsed := time.Since(start); elapsed >= 15*time.Second {
		t.Errorf("the change of type took %v", elapsed)
	}
	site.waitForTwin("rare", func(v *client.Value) bool { return v.GetFloat() == 7 })
}

func TestChangeOfTypeHoldsNoRowUntilShoreResponds(t *testing.T) {
	t.Parallel()
	site := startSite(t, "")
	configPath := filepath.Join(site.deviceDirectory, "config.yaml")
	text := strings.ReplaceAll(string(expect.Must(os.ReadFile(configPath))),
		expect.Must(device.LoadConfig(configPath)).Gateways[0], "127.0.0.1:"+peertest.ReservePort(t))
	expect.NoError(t, os.WriteFile(configPath, []byte(text), 0o600))
	reader, writer := io.Pipe()
	site.startNode(reader)
	start := time.Now()
	fmt.Fprint(writer, "yaw_brake_state,rotor_speed\n1,1\n2.5,2\n3,4,5,6\n")
	site.WaitUntil(t, "the last line", func() bool { return strings.Contains(site.GetLog(), "skipping a line") })
	if elapsed := time.Since(start); elapsed >= 15*time.Second {
		t.Errorf("the line after the change of type has waited for %v", elapsed)
	}
}
