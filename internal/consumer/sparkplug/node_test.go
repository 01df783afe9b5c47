package sparkplug

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// fixture connects an edgeNode to a testHost without a broker.
type fixture struct {
	*testHost
	cluster   *apitest.Cluster
	publisher sitePublisher
	// updateMutex delays the subscription's updates while a test holds it.
	updateMutex sync.Mutex
}

// listSlowChannels returns channels that stay fresh until a test advances cluster time.
func listSlowChannels() []schema.Channel {
	channels := apitest.ListChannels()
	for index := range channels {
		channels[index].Interval = time.Hour
	}
	return channels
}

func startFixture(t *testing.T, isNewestOnly bool) *fixture {
	t.Parallel()
	return startPublisherFixture(t, apitest.New(t), isNewestOnly, func(*sitePublisher) {})
}

// startPublisherFixture calls configure before the first update.
func startPublisherFixture(
	t *testing.T, cluster *apitest.Cluster, isNewestOnly bool, configure func(*sitePublisher),
) *fixture {
	f := &fixture{testHost: newTestHost(t), cluster: cluster}
	f.publisher.options = &Options{Patterns: []string{"*/*/*"}}
	node := &f.publisher.node
	subscription := f.cluster.NewClient(apitest.ReadToken).NewSubscription("*/*/*")
	*node = edgeNode{group: "group", site: apitest.Site, subscription: subscription, isNewestOnly: isNewestOnly}
	node.hasBackfill, node.startedAt, node.hostStartTimeout = !isNewestOnly, time.Now(), DefaultHostStartTimeout
	node.logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	node.startSession(0, f.testHost)
	configure(&f.publisher)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		_ = subscription.Run(t.Context(), func(update *client.Update) error {
			f.updateMutex.Lock()
			defer f.updateMutex.Unlock()
			f.publisher.updateNode(func() { node.applyUpdate(update) })
			return nil
		})
	})
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			f.publisher.updateNode(func() {
				if node.broker != nil {
					node.refresh()
				}
			})
		}
	})
	return f
}

func (f *fixture) addDevice(name string, channels []schema.Channel) *apitest.Device {
	device := f.cluster.AddDevice(apitest.Site, name, channels...)
	device.Write(apitest.Readings{"counter": uint64(1), "code": int64(1)})
	f.waitForTag(escapeID(name)+"/counter", "1 ±0 192")
	return device
}

func TestMetricsCarryHeldAndDisputed(t *testing.T) {
	f := startFixture(t, false)
	device := f.addDevice("wtg1", listSlowChannels())
	for _, step := range []struct {
		quality  schema.Quality
		value    schema.Value
		expected string
	}{{schema.Held, 7, "7 ±0 192"}, {schema.DisputeMark, 500, "null ±0 0"}, {schema.Good, 2, "2 ±0 192"}} {
		device.Write(apitest.Readings{"code": schema.QualifiedValue{Quality: step.quality, Value: step.value}})
		code := f.waitForTag("wtg1/code", step.expected)
		expect.Equal(t, "Held and Disputed", [2]bool{code.isHeld, code.isDisputed},
			[2]bool{step.quality == schema.Held, step.quality == schema.DisputeMark})
	}
}

func TestMetricsCarryValueAsOfBoundAndQuality(t *testing.T) {
	f := startFixture(t, false)
	device := f.addDevice("wtg1", listSlowChannels())
	f.waitForTag("wtg1/speed", "null ±0.02 500")

	asOfMs := device.Write(apitest.Readings{
		"speed": 12.345, "counter": uint64(math.MaxUint64), "code": int64(math.MinInt64), "exact": 0.1,
	})
	f.waitForTag("wtg1/counter", "18446744073709551615 ±0 192")
	f.waitForTag("wtg1/code", "-9223372036854775808 ±0 192")
	f.waitForTag("wtg1/exact", "0.1 ±0 192")
	speed := f.waitForTag("wtg1/speed", "±0.02 192")
	if math.Abs(math.Float64frombits(speed.value.Bits)-12.345) > speed.bound || speed.value.TimestampMs != asOfMs ||
		speed.unit != "rpm" {
		t.Errorf("speed is %+v, expected 12.345 rpm at %d", speed, asOfMs)
	}

	for _, step := range []struct {
		level    uint8
		reading  float64
		expected string
	}{{2, 20, "±0.08 192"}, {2, math.NaN(), "null ±0.02 0"}, {1, 30, "±0.04 192"}, {0, 30, "±0.02 192"}} {
		device.Parameters[schema.High].Level = step.level
		device.Write(apitest.Readings{"speed": step.reading})
		f.waitForTag("wtg1/speed", step.expected)
	}
}

func TestMetricsOfADecimatedLaneSaySo(t *testing.T) {
	f := startFixture(t, false)
	device := f.addDevice("wtg1", listSlowChannels())
	for index, isDecimated := range []bool{true, true, false} {
		device.Parameters[schema.High].Decimated = isDecimated
		device.Write(apitest.Readings{"counter": uint64(2 + index)})
		counter := f.waitForTag("wtg1/counter", string(rune('2'+index))+" ±0 192")
		expect.Equal(t, "the Decimated property", counter.isDecimated, isDecimated)
	}
	device.SetParameters(schema.High, schema.Parameters{Decimated: true})
	f.waitUntil("the property without a new sample", func() bool { return f.tags["wtg1/counter"].isDecimated })
}

func TestEveryChangeIsPublishedUnlessNewestOnly(t *testing.T) {
	for name, expected := range map[string][]string{"default": {"2", "3", "4"}, "newest only": {"4"}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, name == "newest only")
			device := f.addDevice("wtg1", listSlowChannels())
			var actual []string
			f.withLock(func() { f.visit = func(g *tag) { actual = append(actual, formatValue(&g.value)) } })
			f.cluster.Advance(time.Second)
			var input twin.Input
			for index, code := range []int64{1, 2, 2, 3, 4} {
				input.Messages = append(input.Messages,
					device.EncodeRow(f.cluster.NowMs()-500+int64(100*index), apitest.Readings{"code": code})...)
			}
			f.cluster.Commit(apitest.Site, input)
			f.waitForTag("wtg1/code", "4 ±0 192")
			expect.Equal(t, "the published codes", actual, expected)
		})
	}
}

func TestStalenessBecomesQualityAndThenDeath(t *testing.T) {
	f := startFixture(t, false)
	device := f.addDevice("wtg1", listSlowChannels())
	device.SetParameters(schema.High, schema.Parameters{Shed: true})
	f.waitForTag("wtg1/counter", "1 ±0 500")
	device.SetParameters(schema.High, schema.Parameters{})
	device.Write(apitest.Readings{"counter": uint64(1)})
	f.waitForTag("wtg1/counter", "1 ±0 192")

	f.cluster.Advance(40 * time.Minute)
	device.Write(apitest.Readings{"counter": uint64(2)})
	f.cluster.Advance(40 * time.Minute)
	f.waitForTag("wtg1/code", "1 ±0 500")
	f.waitForTag("wtg1/counter", "2 ±0 192")

	f.cluster.Advance(40 * time.Minute)
	f.waitForMessages(DeviceDeath, 1)
	device.Write(apitest.Readings{"counter": uint64(3)})
	f.waitForTag("wtg1/counter", "3 ±0 192")
	f.waitForTag("wtg1/code", "1 ±0 500")
}

func TestLosingEveryReplicaMakesEveryMetricStale(t *testing.T) {
	f := startFixture(t, false)
	f.addDevice("wtg1", listSlowChannels())
	for _, node := range f.cluster.Nodes {
		node.SetMode(apitest.Site, apitest.Frozen)
	}
	f.waitForMessages(DeviceDeath, 1)
	f.waitForTag("wtg1/counter", "1 ±0 500")
	for _, node := range f.cluster.Nodes {
		node.SetMode(apitest.Site, apitest.Healthy)
	}
	f.waitForTag("wtg1/counter", "1 ±0 192")
}

func TestChangedChannelListCausesRebirth(t *testing.T) {
	f := startFixture(t, false)
	f.addDevice("other", listSlowChannels())
	device := f.addDevice("a+b#c%", listSlowChannels())
	// The stalled publisher receives the last row of the old list and the new list in one update.
	f.publisher.updateNode(func() {
		f.publisher.node.bornAt = time.Time{}
		time.Sleep(250 * time.Millisecond)
		device.Write(apitest.Readings{"exact": 7.0})
		device.Restart([]schema.Channel{{Name: "added", Interval: time.Hour}, listSlowChannels()[4]})
		device.Write(apitest.Readings{"added": 5.0})
	})
	f.waitForTag("a%2Bb%23c%25/added", "5 ±0 192")
	f.waitForTag("a%2Bb%23c%25/counter", "1 ±0 500")
	f.waitForMessages(NodeBirth, 2)
	f.waitForTag("other/counter", "1 ±0 192")
}

func TestRowOfReplacedDeviceIsDropped(t *testing.T) {
	host := newTestHost(t)
	node := edgeNode{subscribed: []*device{{source: &client.Device{}}}, broker: host}
	node.applyUpdate(&client.Update{Rows: []client.Row{{Device: &client.Device{}}}})
	expect.Equal(t, "the number of message types", len(host.messageCounts), 0)
}

func TestMessagesFitThePacketSizeAndAnOversizedDeviceIsLeftOut(t *testing.T) {
	f := startFixture(t, false)
	f.publisher.updateNode(func() { f.maxPayloadSize = 1000 })
	wide := listSlowChannels()
	for index := range 20 {
		wide = append(wide, schema.Channel{Name: fmt.Sprint("extra", index), Interval: time.Hour})
	}
	f.cluster.AddDevice(apitest.Site, "wide", wide...).Write(apitest.Readings{"counter": uint64(1)})
	device, changeCount := f.addDevice("narrow", listSlowChannels()), 0
	f.withLock(func() { f.visit = func(*tag) { changeCount++ } })
	f.cluster.Advance(time.Second)
	var input twin.Input
	for index := range int64(200) {
		row := device.EncodeRow(f.cluster.NowMs()-500+index,
			apitest.Readings{"code": index + 2, "counter": uint64(index + 2)})
		input.Messages = append(input.Messages, row...)
	}
	f.cluster.Commit(apitest.Site, input)
	f.waitUntil("400 changes", func() bool { return changeCount == 400 })
	f.waitUntil("one birth of each kind", func() bool {
		return f.messageCounts[NodeBirth]+f.messageCounts[DeviceBirth] == 2
	})
}

func TestHeartbeatContinuesWithoutData(t *testing.T) {
	f := startFixture(t, false)
	first := f.waitForTag("/Heartbeat", "192")
	f.waitUntil("a later heartbeat", func() bool { return f.tags["/Heartbeat"].value.Bits > first.value.Bits })
}

func TestSequenceWraps(t *testing.T) {
	f := startFixture(t, false)
	device := f.addDevice("wtg1", listSlowChannels())
	f.publisher.updateNode(func() { f.publisher.node.sequence, f.sequence = 255, 255 })
	device.Write(apitest.Readings{"code": int64(2)})
	f.waitForTag("wtg1/code", "2 ±0 192")
	device.Write(apitest.Readings{"code": int64(3)})
	f.waitForTag("wtg1/code", "3 ±0 192")
}

func TestPrimaryHostIgnoresEarlierSessions(t *testing.T) {
	var host primaryHost
	var states []bool
	for _, message := range []string{
		`{"online":true,"timestamp":5}`, `{"online":false,"timestamp":4}`, `OFFLINE`, `{"online":false}`,
		`{"online":false,"timestamp":5}`,
	} {
		if err := host.applyState([]byte(message)); (err == nil) != strings.Contains(message, "timestamp") {
			t.Errorf("%s: error is %v", message, err)
		}
		states = append(states, host.isOnline)
	}
	if expected := []bool{true, true, true, true, false}; !slices.Equal(states, expected) {
		t.Errorf("states are %v, expected %v", states, expected)
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for expected, settings := range map[string]BrokerSettings{
		"expected mqtts://":  {URL: "127.0.0.1:1883"},
		"hold credentials":   {URL: "mqtt://user:secret@127.0.0.1"},
		"insecure-password":  {URL: "mqtt://127.0.0.1", PasswordFile: "node_test.go"},
		"has no TLS":         {URL: "mqtt://127.0.0.1", CAFile: "ca.pem"},
		"no PEM certificate": {URL: "mqtts://127.0.0.1", CAFile: "node_test.go"},
		"client certificate": {URL: "mqtts://127.0.0.1", KeyFile: "missing"},
		"password":           {URL: "mqtts://127.0.0.1", PasswordFile: "missing"},
	} {
		if _, err := settings.Load(); err == nil || !strings.Contains(err.Error(), expected) ||
			strings.Contains(err.Error(), "secret") {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	for expected, options := range map[string]Options{
		"group ID": {Group: "a/b"}, "primary host ID": {Group: "a", PrimaryHost: "#"},
	} {
		if err := Run(context.Background(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
