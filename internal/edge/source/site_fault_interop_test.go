//go:build interop

package source_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const (
	// mappingErrorMs covers the device's measurement of cluster time. The TestScansThrough tests compare exact times.
	mappingErrorMs = 500
	// maxPollDelayMs is how long after a sample's time a Modbus server may have read it.
	maxPollDelayMs = 1100
	faultDuration  = 3 * time.Second
)

// clockPeer is a server whose channel "clock" holds the Unix time, in milliseconds, of its last update.
type clockPeer struct {
	scheme, port string

	mutex  sync.Mutex
	server *peertest.Server
	// send is nil for Modbus, whose server reads its own clock.
	send  func(timeMs int64)
	logMs []int64
}

func (p *clockPeer) start(t *testing.T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch p.scheme {
	case config.SchemeModbus:
		p.server = peertest.StartServer(t, p.port, "bin/python", "testdata/modbus_server.py", p.port)
	case config.SchemeOPCUA:
		p.server = peertest.StartServer(t, p.port, "bin/python", "testdata/opcua_server.py", p.port)
		p.send = func(timeMs int64) {
			fmt.Fprintf(p.server.Input, `[{"name": "clock", "value": %d, "timeMs": %[1]d}]`+"\n", timeMs)
		}
	default:
		p.server = peertest.StartServer(t, p.port, "sbin/mosquitto", "-c",
			peertest.WriteFile(t, "user root\nallow_anonymous true\nlistener "+p.port+" 127.0.0.1\n"))
		publisher := expect.Must((&mqtt.Broker{Address: "127.0.0.1:" + p.port}).Connect(t.Context(), mqtt.Options{
			KeepAlive: time.Minute, PingInterval: time.Second, Timeout: expect.Timeout, Filters: []string{"none"},
			MaxMessageSize: 99,
		}))
		t.Cleanup(publisher.Close)
		p.send = func(timeMs int64) {
			publisher.Publish("data", fmt.Appendf(nil, `{"clock": %d, "time": %[1]d}`, timeMs))
			publisher.Flush()
		}
	}
}

func (p *clockPeer) sendUpdates(ctx context.Context) {
	for clock.Sleep(ctx, 100*time.Millisecond) {
		p.mutex.Lock()
		if timeMs := time.Now().UnixMilli(); p.send != nil {
			p.logMs = append(p.logMs, timeMs)
			p.send(timeMs)
		}
		p.mutex.Unlock()
	}
}

// checkSample expects the server to have had valueMs at timeMs.
func (p *clockPeer) checkSample(t *testing.T, kind string, timeMs, valueMs int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fromMs, toMs, isLogged := valueMs-maxPollDelayMs, valueMs, true
	if p.send != nil {
		var index int
		index, isLogged = slices.BinarySearch(p.logMs, valueMs)
		if fromMs, toMs = valueMs, time.Now().UnixMilli(); index+1 < len(p.logMs) {
			toMs = p.logMs[index+1]
		}
	}
	if !isLogged || timeMs < fromMs-mappingErrorMs || timeMs > toMs+mappingErrorMs {
		t.Errorf("a %s sample has the value %d at %d", kind, valueMs, timeMs)
	}
}

// kill ends the server, and with it the last value in the log.
func (p *clockPeer) kill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.server.Kill()
	p.logMs = append(p.logMs, time.Now().UnixMilli())
}

func TestTwinAgreesWithTheServerUnderFaults(t *testing.T) {
	t.Parallel()
	for scheme, columns := range map[string]string{
		config.SchemeOPCUA:  ",type\nclock,0,0,high,int",
		config.SchemeMQTT:   ",type\nclock,0,0,high,int",
		config.SchemeModbus: ",address,data_type\nclock,0,0,high,holding:200,int64",
	} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			runFaults(t, &clockPeer{scheme: scheme, port: peertest.ReservePort(t)}, columns)
		})
	}
}

func startClockSite(t *testing.T, peer *clockPeer, columns string) *testSite {
	site := startSite(t, "")
	var settings config.Device
	settingsPath := filepath.Join(site.deviceDirectory, "config.yaml")
	expect.NoError(t, config.Load(settingsPath, &settings))
	switch settings.Source = (config.Source{URL: peer.scheme + "://127.0.0.1:" + peer.port}); peer.scheme {
	case config.SchemeOPCUA:
		settings.Source.Security = config.SecurityNone
	case config.SchemeMQTT:
		settings.Source.Topic = "data"
	case config.SchemeModbus:
		settings.Source.UnitID = new(uint8(7))
	}
	expect.NoError(t, config.Save(settingsPath, &settings),
		os.WriteFile(settings.Channels, []byte("channel,bound,max_bound,priority"+columns), 0o600))
	return site
}

// runFaults pauses the server, kills it and reloads the device. It checks the live values meanwhile, and then history.
func runFaults(t *testing.T, peer *clockPeer, columns string) {
	const stream = "plant/wtg1/clock"
	site, start := startClockSite(t, peer, columns), time.Now()
	peer.start(t)
	node, _ := site.startNode(nil)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { peer.sendUpdates(ctx) })
	running.Go(func() {
		for clock.Sleep(ctx, 20*time.Millisecond) {
			if values, err := site.reader.GetValues(ctx, stream); err == nil && values[0].Quality == schema.Good {
				peer.checkSample(t, "live", values[0].AsOf.UnixMilli(), int64(values[0].GetFloat()))
			}
		}
	})
	var endMs int64
	waitForRecovery := func() {
		endMs = time.Now().Add(2 * time.Second).UnixMilli()
		site.waitForTwin("clock", func(v *client.Value) bool {
			return v.Quality == schema.Good && int64(v.GetFloat()) > endMs
		})
	}
	waitForRecovery()
	expect.NoError(t, peer.server.Signal(syscall.SIGSTOP))
	time.Sleep(faultDuration)
	expect.NoError(t, peer.server.Signal(syscall.SIGCONT))
	waitForRecovery()
	peer.kill()
	time.Sleep(faultDuration)
	peer.start(t)
	waitForRecovery()
	site.changeTimeout()
	expect.NoError(t, node.Reload(t.Context()))
	waitForRecovery()

	var samples []client.HistorySample
	site.WaitUntil(t, "the whole history", func() bool {
		samples = nil
		err := site.reader.ReadHistory(t.Context(), client.Query{Patterns: []string{stream}, From: start},
			func(series *client.Series) error {
				samples = append(samples, series.Samples...)
				return nil
			})
		return err == nil && len(samples) > 0 && samples[len(samples)-1].TimeMs > endMs
	})
	for _, sample := range samples {
		if sample.Quality == schema.Good {
			peer.checkSample(t, "saved", sample.TimeMs, int64(sample.Number))
		}
	}
	t.Logf("compared %d saved samples", len(samples))
}
