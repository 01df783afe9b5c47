//go:build interop

package source_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// loggedChange is a line of the server's log, and a command of the servers in testdata.
type loggedChange struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	TimeMs int64   `json:"timeMs"`
}

// recoveryFixture is a site whose device reads a server through a relay.
type recoveryFixture struct {
	*testSite
	server   *peertest.Server
	relay    *peertest.Relay
	node     *source.Node
	stopNode func()
	// log holds each tag's changes, and has the value 0 for the time before them.
	log map[string][]loggedChange
	// stopChanges is set by startChanges.
	stopChanges func()
}

// startRecovery creates the tags c0, c1 and so on, and returns when the twin has their values.
func startRecovery(t *testing.T, settings config.Source, server *peertest.Server, tagCount int) *recoveryFixture {
	f := &recoveryFixture{testSite: startSite(t, ""), server: server, log: map[string][]loggedChange{}}
	f.relay = peertest.StartRelay(t, strings.TrimPrefix(settings.URL, "opc.tcp://"))
	settings.URL = "opc.tcp://" + f.relay.Address
	list := "channel,bound,max_bound,priority,type\n"
	for index := range tagCount {
		list += fmt.Sprintf("c%d,0,0,normal,float\n", index)
	}
	f.changeTags(tagCount, 0)
	var device config.Device
	path := filepath.Join(f.deviceDirectory, "config.yaml")
	expect.NoError(t, config.Load(path, &device), os.WriteFile(device.Channels, []byte(list), 0o600))
	device.Source = settings
	expect.NoError(t, config.Save(path, &device))
	f.restartNode()
	f.waitForLastValues()
	return f
}

func (f *recoveryFixture) restartNode() {
	f.node = source.NewNode(filepath.Join(f.deviceDirectory, "config.yaml"), nil, slog.New(slog.NewTextHandler(f, nil)))
	f.stopNode = startUntilStopped(f.t, func(ctx context.Context) {
		if err := f.node.Run(ctx); err != nil {
			f.t.Errorf("Run = %v", err)
		}
	})
}

func startUntilStopped(t *testing.T, run func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func (f *recoveryFixture) changeTags(tagCount int, value float64) {
	var changes []loggedChange
	for index, nowMs := 0, time.Now().UnixMilli(); index < tagCount; index++ {
		change := loggedChange{fmt.Sprint("c", index), value, nowMs}
		changes, f.log[change.Name] = append(changes, change), append(f.log[change.Name], change)
	}
	_ = json.NewEncoder(f.server.Input).Encode(changes)
}

// startChanges changes c0 to c9 every 100 ms, and c10 every 1.3 s. The other tags are constant.
func (f *recoveryFixture) startChanges() {
	f.stopChanges = startUntilStopped(f.t, func(ctx context.Context) {
		for count := 1; clock.Sleep(ctx, 100*time.Millisecond); count++ {
			f.changeTags(10+max(1-count%13, 0), float64(count))
		}
	})
	time.Sleep(time.Second)
}

// disrupt runs fault, and waits until the device has been connected again for a second.
func (f *recoveryFixture) disrupt(fault func()) {
	count := strings.Count(f.GetLog(), "connected to the source")
	fault()
	f.WaitUntil(f.t, "a connection", func() bool {
		return strings.Count(f.GetLog(), "connected to the source") > count
	})
	time.Sleep(time.Second)
}

// breakConnection loses the responses in flight, and runs during while the server cannot be reached.
func (f *recoveryFixture) breakConnection(during func()) {
	f.disrupt(func() {
		f.relay.SetMode(peertest.DropResponses)
		time.Sleep(300 * time.Millisecond)
		f.relay.SetMode(peertest.Refuse)
		during()
		time.Sleep(2 * time.Second)
		f.relay.SetMode(peertest.Forward)
	})
}

func (f *recoveryFixture) reload() { expect.NoError(f.t, f.node.Reload(f.t.Context())) }

func (f *recoveryFixture) reloadSource() {
	f.changeTimeout()
	f.reload()
}

func (f *recoveryFixture) waitForLastValues() {
	f.WaitUntil(f.t, "each tag's last value, fresh", func() bool {
		values, err := f.reader.GetValues(f.t.Context(), "plant/wtg1/*")
		return err == nil && len(values) == len(f.log) && !slices.ContainsFunc(values, func(v client.Value) bool {
			log := f.log[filepath.Base(v.Stream)]
			return v.Quality != schema.Good || v.IsStale() || v.GetFloat() != log[len(log)-1].Value
		})
	})
}

// compareHistory counts the changes that history lacks, and its samples that differ from the log at their time. The
// device's timeline may differ from this process's clock by clock.Tolerance.
func (f *recoveryFixture) compareHistory() (changeCount, missingCount, wrongCount int) {
	toleranceMs, samples := clock.Tolerance.Milliseconds(), map[string][]client.HistorySample{}
	query := client.Query{Patterns: []string{"plant/wtg1/*"}, From: time.UnixMilli(f.log["c0"][0].TimeMs)}
	expect.NoError(f.t, f.reader.ReadHistory(f.t.Context(), query, func(series *client.Series) error {
		samples[series.Channel] = append(samples[series.Channel], series.Samples...)
		return nil
	}))
	for name, log := range f.log {
		counts := map[float64]int{}
		for _, sample := range samples[name] {
			index := slices.IndexFunc(log, func(change loggedChange) bool {
				return change.Value == sample.Number.Float()
			})
			switch timeMs := sample.TimeMs; {
			case sample.Quality != schema.Good:
			case index < 0 || timeMs < log[index].TimeMs-toleranceMs ||
				index+1 < len(log) && timeMs > log[index+1].TimeMs+toleranceMs:
				wrongCount++
			case !sample.IsHeld && timeMs <= log[index].TimeMs+toleranceMs:
				if counts[log[index].Value]++; counts[log[index].Value] > 1 {
					wrongCount++
				}
			}
		}
		for _, change := range log[1:] {
			if changeCount++; counts[change.Value] == 0 {
				missingCount++
			}
		}
	}
	return changeCount, missingCount, wrongCount
}

func (f *recoveryFixture) checkHistoryEqualsLog() {
	f.t.Helper()
	f.waitForLastValues()
	var changeCount, missingCount, wrongCount int
	expect.WaitUntil(f.t, func() bool {
		changeCount, missingCount, wrongCount = f.compareHistory()
		return missingCount == 0
	}, func() string {
		return fmt.Sprintf("%d of %d changes are missing:\n%s", missingCount, changeCount, f.GetLog())
	})
	f.t.Logf("history has all %d changes", changeCount)
	if wrongCount > 0 || strings.Contains(f.GetLog(), "loss_count") {
		f.t.Errorf("%d samples differ from the log, or a loss was counted:\n%s", wrongCount, f.GetLog())
	}
}

// runFaults breaks the connection, reloads the device with and without one, and restarts it.
func (f *recoveryFixture) runFaults() {
	f.breakConnection(func() {})
	f.reload()
	f.disrupt(f.reloadSource)
	f.breakConnection(f.reload)
	f.breakConnection(f.reloadSource)
	f.disrupt(func() {
		f.stopNode()
		time.Sleep(2 * time.Second)
		f.restartNode()
	})
}

func TestHistoryEqualsTheLogOfNodeOPCUAWithOneSession(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t,
		`{"capabilities": {"maxSessions": 1, "maxMonitoredItemsPerSubscription": 5}}`)
	f := startRecovery(t, options.Settings, server, 12)
	f.startChanges()
	f.runFaults()
	f.stopChanges()
	f.checkHistoryEqualsLog()
}

func TestHistoryEqualsTheLogOfAServerWhoseUnitsAreSlowToRead(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, "{}")
	fmt.Fprintln(server.Input, `{"name": "c0", "value": 0, "unit": "kilowatt", "unitReadDelayMs": 400}`)
	f := startRecovery(t, options.Settings, server, 12)
	list := "channel,bound,max_bound,priority,type,unit\n"
	for index := range 12 {
		list += fmt.Sprintf("c%d,0,0,normal,float,kW\n", index)
	}
	expect.NoError(t, os.WriteFile(filepath.Join(f.deviceDirectory, "channels.csv"), []byte(list), 0o600))
	f.disrupt(f.reload)
	f.startChanges()
	f.runFaults()
	f.stopChanges()
	f.checkHistoryEqualsLog()
}

func TestHistoryEqualsTheLogOfAsyncua(t *testing.T) {
	options, server := source.StartAsyncua(t)
	f := startRecovery(t, options.Settings, server, 12)
	f.startChanges()
	f.runFaults()
	f.stopChanges()
	f.checkHistoryEqualsLog()
}

func TestSubscriptionIsTransferredFromAClosedSession(t *testing.T) {
	options, server := source.StartLimitedOPCUAServer(t, "{}")
	options.Settings.Security = config.SecuritySignAndEncrypt
	f := startRecovery(t, options.Settings, server, 12)
	f.startChanges()
	f.breakConnection(func() {})
	f.breakConnection(func() { fmt.Fprintln(server.Input, `{"closeSessions": true}`) })
	f.stopChanges()
	f.checkHistoryEqualsLog()
}

func TestUnrecoverableChangesAreAGapAndAreCounted(t *testing.T) {
	// Without security, the server refuses to transfer an anonymous subscription.
	for _, closesSession := range []bool{false, true} {
		t.Run(fmt.Sprint("closesSession=", closesSession), func(t *testing.T) {
			options, server := source.StartLimitedOPCUAServer(t, "{}")
			f := startRecovery(t, options.Settings, server, 12)
			f.disrupt(func() {
				fmt.Fprintln(server.Input, `{"losesNextMessage": true}`)
				f.changeTags(11, 1)
				time.Sleep(300 * time.Millisecond)
				f.relay.SetMode(peertest.Refuse)
				fmt.Fprintf(server.Input, `{"closeSessions": %v}`+"\n", closesSession)
				time.Sleep(time.Second)
				f.changeTags(5, 2)
				f.relay.SetMode(peertest.Forward)
			})
			f.waitForLastValues()
			f.WaitUntil(t, "the count in fleet health", func() bool {
				return expect.Must(f.reader.GetFleetHealth(t.Context(), "plant")).Devices[0].SourceLosses > 0
			})
			_, missingCount, wrongCount := f.compareHistory()
			expect.Equal(t, "whether a change is missing", missingCount > 0, true)
			expect.Equal(t, "the number of wrong samples", wrongCount, 0)
		})
	}
}

func TestDeviceWith2000TagsRunsOnASmallPLC(t *testing.T) {
	for _, isUnstated := range []bool{false, true} {
		t.Run(fmt.Sprint("isUnstated=", isUnstated), func(t *testing.T) {
			options, server := source.StartLimitedOPCUAServer(t, fmt.Sprintf(`{"isUnstated": %v, "capabilities": {
				"maxSessions": 1, "maxSubscriptionsPerSession": 5, "maxMonitoredItems": 1000,
				"maxMonitoredItemsPerSubscription": 250, "operationLimits": {"maxNodesPerRead": 100,
				"maxMonitoredItemsPerCall": 25, "maxNodesPerTranslateBrowsePathsToNodeIds": 10}},
				"transport": {"receiveBufferSize": 8192, "sendBufferSize": 8192,
					"maxMessageSize": 16384, "maxChunkCount": 2}}`,
				isUnstated))
			options.Settings.Interval = time.Second
			f := startRecovery(t, options.Settings, server, 2000)
			for value := range 3 {
				f.changeTags(2000, float64(value+1))
				f.waitForLastValues()
			}
			expect.Equal(t, "the number of connections", strings.Count(f.GetLog(), "connected to the source"), 1)
			expect.Equal(t, "whether 1,000 nodes are polled", strings.Contains(f.GetLog(), "node_count=1000"), true)
			f.checkHistoryEqualsLog()
		})
	}
}

// A constant makes each scan wait for its evidence, so every kill finds changes that are in no row yet.
func TestKilledDeviceLosesAndRepeatsNoChange(t *testing.T) {
	for name, startServer := range map[string]func(*testing.T) (source.Options, *peertest.Server){
		"asyncua": source.StartAsyncua,
		"node-opcua": func(t *testing.T) (source.Options, *peertest.Server) {
			return source.StartLimitedOPCUAServer(t, "{}")
		},
	} {
		t.Run(name, func(t *testing.T) {
			options, server := startServer(t)
			f := startRecovery(t, options.Settings, server, 12)
			f.startChanges()
			kill := f.stopNode
			gateway := f.relayGateway()
			for count := range 9 {
				f.disrupt(func() {
					kill()
					if gateway.SetMode(peertest.Forward); count/3 == 1 { // These processes never learn cluster time.
						gateway.SetMode(peertest.Refuse)
					}
					_, kill = f.startDeviceProcess()
				})
			}
			f.stopChanges()
			f.checkHistoryEqualsLog()
			expect.Equal(t, "whether a sample is disputed", strings.Contains(f.GetLog(), "now disputed"), false)
		})
	}
}

// relayGateway puts a relay between the gateway and each device that starts later.
func (s *testSite) relayGateway() *peertest.Relay {
	var settings config.Device
	path := filepath.Join(s.deviceDirectory, "config.yaml")
	expect.NoError(s.t, config.Load(path, &settings))
	relay := peertest.StartRelay(s.t, settings.Gateways[0])
	settings.Gateways = []string{relay.Address}
	expect.NoError(s.t, config.Save(path, &settings))
	return relay
}

func TestLateChangeDisputesHistoryAcrossAnOutageAndARestart(t *testing.T) {
	for _, test := range []struct{ hasOutage, isKilled bool }{{true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			options, server := source.StartAsyncua(t)
			f := startRecovery(t, options.Settings, server, 1)
			gateway, kill := f.relayGateway(), f.stopNode
			restart := func() {
				kill()
				_, kill = f.startDeviceProcess()
			}
			f.disrupt(restart)
			change := loggedChange{"c0", 7, time.Now().UnixMilli()}
			f.waitForTwin("c0", func(v *client.Value) bool { return v.AsOf.UnixMilli() > change.TimeMs+300 })
			if test.hasOutage {
				gateway.SetMode(peertest.Refuse)
			}
			if time.Sleep(time.Second); test.isKilled {
				kill()
			}
			expect.NoError(t, json.NewEncoder(server.Input).Encode([]loggedChange{change}))
			if time.Sleep(time.Second); test.isKilled {
				f.disrupt(restart)
			}
			f.disrupt(restart)
			gateway.SetMode(peertest.Forward)
			expected := []string{"good 0", "good 7", "disputed 0", "good 7"}
			expect.WaitUntil(t, func() bool { return slices.Equal(f.listRuns(), expected) },
				func() string { return fmt.Sprintf("history is %q, expected %q", f.listRuns(), expected) })
		})
	}
}

func TestEditedChannelKeepsItsHeldHistory(t *testing.T) {
	options, server := source.StartAsyncua(t)
	f := startRecovery(t, options.Settings, server, 1)
	time.Sleep(time.Second)
	list := "channel,bound,max_bound,priority,type,offset\nc0,0,0,normal,float,5\n"
	expect.NoError(t, os.WriteFile(filepath.Join(f.deviceDirectory, "channels.csv"), []byte(list), 0o600))
	f.disrupt(f.reload)
	f.waitForTwin("c0", func(v *client.Value) bool { return v.GetFloat() == 5 })
	expect.Equal(t, "history", f.listRuns(), []string{"good 0", "good 5"})
}

// listRuns returns the quality and the number of each run of equal samples of c0, apart from a dispute's end.
func (f *recoveryFixture) listRuns() (runs []string) {
	query := client.Query{Patterns: []string{"plant/wtg1/c0"}, From: time.UnixMilli(f.log["c0"][0].TimeMs)}
	expect.NoError(f.t, f.reader.ReadHistory(f.t.Context(), query, func(series *client.Series) error {
		for _, sample := range series.Samples {
			if _, endsDispute := sample.GetDisputeStartMs(); !endsDispute {
				runs = append(runs, fmt.Sprint(sample.Quality, " ", sample.Number.Float()))
			}
		}
		return nil
	}))
	return slices.Compact(runs)
}
