//go:build interop

package source_test

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func TestOPCUAValuesReachTheTwinWithinTheirBounds(t *testing.T) {
	t.Parallel()
	port := peertest.ReservePort(t)
	server := source.StartOPCUAServer(t, port, t.TempDir())
	site := startSite(t, "opc.tcp://127.0.0.1:"+port)
	site.startNode(nil)
	// The server computes the speed from the source timestamp. The first value, and a confirmation
	// while the server stalls, repeat an earlier speed, so a few samples may differ from the formula.
	matchingTimes, otherTimes := map[int64]bool{}, map[int64]bool{}
	site.waitForTwin("rotor_speed", func(v *client.Value) bool {
		if asOfMs := v.AsOf.UnixMilli(); math.Abs(v.GetFloat()-11-math.Sin(float64(asOfMs)/5000)) <= v.Bound {
			matchingTimes[asOfMs] = true
		} else if v.Quality == schema.Good {
			otherTimes[asOfMs] = true
		}
		return len(matchingTimes) == 30
	})
	if len(otherTimes) > 10 {
		t.Errorf("%d samples are not within their bound of the speed at their as-of time", len(otherTimes))
	}
	t.Logf("%d samples repeat an earlier speed", len(otherTimes))
	site.waitForTwin("gearbox_oil_temperature", func(v *client.Value) bool {
		return math.Abs(v.GetFloat()-61.4) <= v.Bound && v.GetAge() < time.Second
	})
	server.Kill()
	site.waitForTwin("rotor_speed", (*client.Value).IsStale)
}

func TestLateChangeDisputesHistoryAndIsCounted(t *testing.T) {
	t.Parallel()
	const stream = "plant/wtg1/gearbox_oil_temperature"
	port := peertest.ReservePort(t)
	server := source.StartOPCUAServer(t, port, t.TempDir())
	site := startSite(t, "opc.tcp://127.0.0.1:"+port)
	site.startNode(nil)
	site.waitForTwin("gearbox_oil_temperature", func(v *client.Value) bool { return v.Quality == schema.Good })
	changedAt := time.Now().Truncate(time.Millisecond)
	site.waitForTwin("gearbox_oil_temperature", func(v *client.Value) bool {
		return v.AsOf.Sub(changedAt) > 300*time.Millisecond
	})
	fmt.Fprintf(server.Input, `{"name": "gearbox_oil_temperature", "value": 80, "time": %d}`+"\n",
		changedAt.UnixMilli())
	query := client.Query{Patterns: []string{stream}, From: changedAt}
	site.WaitUntil(t, "a history in which only the new value is good", func() bool {
		var values []float64
		disputedCount := 0
		expect.NoError(t, site.reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
			for _, sample := range series.Samples {
				if sample.Quality == client.Good {
					values = append(values, sample.Number.Float())
				} else if sample.IsHeld && sample.Quality == client.Disputed && sample.Number.Float() < 79 {
					disputedCount++
				}
			}
			return nil
		}))
		return disputedCount > 0 && len(values) > 1 && slices.Min(values) > 79
	})
	site.WaitUntil(t, "the count in fleet health", func() bool {
		return expect.Must(site.reader.GetFleetHealth(t.Context(), "plant")).Devices[0].CorrectedSamples > 0
	})
	if strings.Contains(site.GetLog(), "history only") {
		t.Errorf("a late change counts as a refused timestamp:\n%s", site.GetLog())
	}
}

func TestRetainedMessageLeavesOneSample(t *testing.T) {
	t.Parallel()
	port, start := peertest.ReservePort(t), time.Now().Add(-time.Hour)
	configPath := peertest.WriteFile(t, fmt.Sprintf("user root\nallow_anonymous true\nlistener %s 127.0.0.1\n", port))
	broker := peertest.StartServer(t, port, "sbin/mosquitto", "-c", configPath)
	site := startSite(t, "mqtt://127.0.0.1:"+port+"/data")
	publish := func(speed int, flags ...string) {
		payload := fmt.Sprintf(`{"time": %d, "rotor_speed": %v}`, start.UnixMilli()+int64(speed), float64(speed)*1.013)
		expect.NoError(t,
			peertest.NewCommand(t, "bin/mosquitto_pub",
				append(flags, "-h", "127.0.0.1", "-p", port, "-q", "1", "-t", "data", "-m", payload)...).Run())
	}
	var expected []int
	publishNext := func(connectionCount int, flags ...string) {
		site.WaitUntil(t, "a connection", func() bool {
			return strings.Count(site.GetLog(), "connected to the source") == connectionCount
		})
		expected = append(expected, len(expected)+1)
		publish(len(expected), flags...)
		site.waitForTwin("rotor_speed", func(v *client.Value) bool {
			return int(math.Round(v.GetFloat())) == len(expected)
		})
	}
	node, result := site.startNode(strings.NewReader(""))
	publishNext(1)
	publishNext(1, "-r")
	expect.NoError(t, node.Reload(t.Context()))
	site.changeTimeout()
	expect.NoError(t, node.Reload(t.Context()))
	publishNext(2)
	broker.Kill()
	peertest.StartServer(t, port, "sbin/mosquitto", "-c", configPath)
	publish(2, "-r")
	publishNext(3)

	// With an empty standard input as its source, the node ends once everything is saved.
	var settings config.Device
	settingsPath := filepath.Join(site.deviceDirectory, "config.yaml")
	expect.NoError(t, config.Load(settingsPath, &settings))
	settings.Source = config.Source{}
	expect.NoError(t, config.Save(settingsPath, &settings), node.Reload(t.Context()), <-result)
	expect.Equal(t, "speeds", site.listSpeeds(start), expected)
}

func TestReplacedOPCUATimestampIsMarkedAsEstimated(t *testing.T) {
	t.Parallel()
	const name = "gearbox_oil_temperature"
	port, start := peertest.ReservePort(t), time.Now()
	server := source.StartOPCUAServer(t, port, t.TempDir())
	site := startSite(t, "opc.tcp://127.0.0.1:"+port)
	site.startNode(nil)
	listMarks := func(value float64) (marks []bool) {
		query := client.Query{Patterns: []string{"plant/wtg1/" + name}, From: start}
		expect.NoError(t, site.reader.ReadHistory(t.Context(), query, func(series *client.Series) error {
			for _, sample := range series.Samples {
				if math.Abs(sample.Number.Float()-value) < 2 {
					marks = append(marks, sample.IsTimeEstimated)
				}
			}
			return nil
		}))
		return slices.Compact(marks)
	}
	site.waitForTwin(name, func(v *client.Value) bool { return v.Quality == schema.Good })
	site.WaitUntil(t, "unmarked samples", func() bool { return slices.Equal(listMarks(61.4), []bool{false}) })
	fmt.Fprintf(server.Input, `{"name": %q, "value": 80, "time": %d}`+"\n", name, start.Add(time.Hour).UnixMilli())
	site.WaitUntil(t, "a marked change, and then unmarked held samples", func() bool {
		return slices.Equal(listMarks(80), []bool{true, false})
	})
}
