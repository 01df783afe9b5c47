//go:build interop

package sparkplug

import (
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func loadBroker(t testing.TB, m *peertest.Mosquitto) mqtt.Broker {
	settings := BrokerSettings{
		URL: "mqtts://127.0.0.1:" + m.Port, Username: m.Username, PasswordFile: m.PasswordPath,
		CAFile: m.CertificatePath,
	}
	broker, err := settings.Load()
	expect.NoError(t, err)
	return broker
}

// subscribeToGroup passes every message of the group "twinsync" to receive.
func subscribeToGroup(t testing.TB, broker mqtt.Broker, receive func(topic string, data []byte)) *paho.Client {
	socket, err := broker.Dial(t.Context())
	expect.NoError(t, err)
	handle := func(received paho.PublishReceived) (bool, error) {
		packet := received.Packet
		if packet.Retain || (packet.QoS != 0 && !strings.Contains(packet.Topic, NodeDeath)) {
			t.Errorf("%s has QoS %d and retain %v", packet.Topic, packet.QoS, packet.Retain)
		}
		receive(packet.Topic, packet.Payload)
		return true, nil
	}
	connected := paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(socket), OnPublishReceived: []func(paho.PublishReceived) (bool, error){handle},
	})
	_, err = connected.Connect(t.Context(), &paho.Connect{
		CleanStart: true, Username: broker.Username, UsernameFlag: true, Password: []byte(broker.Password),
		PasswordFlag: true,
	})
	expect.NoError(t, err)
	t.Cleanup(func() { _ = connected.Disconnect(&paho.Disconnect{}) })
	_, err = connected.Subscribe(t.Context(),
		&paho.Subscribe{
			Subscriptions: []paho.SubscribeOptions{{Topic: "spBv1.0/twinsync/#", QoS: 1, RetainAsPublished: true}},
		})
	expect.NoError(t, err)
	return connected
}

// brokerFixture is a cluster with one device, Mosquitto, and a host that records every payload.
type brokerFixture struct {
	*testHost
	mosquitto *peertest.Mosquitto
	server    *peertest.Server
	client    *paho.Client
	cluster   *apitest.Cluster
	device    *apitest.Device
	payloads  [][]byte
}

func startBrokerFixture(t *testing.T) *brokerFixture {
	t.Parallel()
	f := &brokerFixture{mosquitto: peertest.ConfigureMosquitto(t), cluster: apitest.New(t)}
	f.device = f.cluster.AddDevice(apitest.Site, "wtg+1\uFFFF", listSlowChannels()...)
	f.device.Write(apitest.Readings{"counter": uint64(1), "temperature": 20.0})
	f.startBroker(t)
	return f
}

const counterTag = "wtg%2B1%EF%BF%BF/counter"

func (f *brokerFixture) startBroker(t *testing.T) {
	host := newTestHost(t)
	f.server, f.testHost = f.mosquitto.Start(t), host
	f.client = subscribeToGroup(t, loadBroker(t, f.mosquitto), func(topic string, data []byte) {
		host.withLock(func() { f.payloads = append(f.payloads, data) })
		host.receive(topic, data)
	})
}

func (f *brokerFixture) startPublisher(primaryHost string) (stop func()) {
	options := Options{
		Client:       f.cluster.NewClient(apitest.ReadToken),
		Patterns:     []string{"*/*/*"},
		Broker:       loadBroker(f.t, f.mosquitto),
		Group:        "twinsync",
		PrimaryHost:  primaryHost,
		BackfillRate: DefaultBackfillRate,
		Logger:       slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = Run(ctx, options) })
	f.t.Cleanup(running.Wait)
	return func() { cancel(); running.Wait() }
}

func (f *brokerFixture) publish(topic string, data []byte, isRetained bool) {
	_, err := f.client.Publish(f.t.Context(), &paho.Publish{Topic: topic, Payload: data, Retain: isRetained})
	expect.NoError(f.t, err)
}

func (f *brokerFixture) publishState(isOnline bool, timestampMs int) {
	f.publish("spBv1.0/STATE/scada", fmt.Appendf(nil, `{"online":%v,"timestamp":%d}`, isOnline, timestampMs), true)
}

func (f *brokerFixture) requestRebirth() {
	request := payload.Metric{Name: "Node Control/Rebirth", Value: payload.Value{Type: payload.Boolean, Bits: 1}}
	f.publish("spBv1.0/twinsync/NCMD/fenmark", payload.Append(nil, 1, request.Append(nil), payload.NoSequence), false)
}

func TestLifeCycleWithMosquittoAndIndependentDecoder(t *testing.T) {
	f := startBrokerFixture(t)
	stop := f.startPublisher("")
	f.waitForTag(counterTag, "1 ±0 192")
	f.device.Parameters[0].Level = 1
	f.device.Write(apitest.Readings{
		"speed": 12.3, "power": math.NaN(), "counter": uint64(math.MaxUint64), "code": int64(-5), "exact": 0.1,
	})
	f.waitForTag(counterTag, "18446744073709551615 ±0 192")

	f.publish("spBv1.0/twinsync/NCMD/fenmark", []byte("\xff not a payload"), false)
	f.requestRebirth()
	f.waitForMessages(DeviceBirth, 2)
	stop()
	f.waitForTag(counterTag, "±0 500")
	// The second NDEATH is the will.
	f.waitForMessages(NodeDeath, 2)
	expect.Equal(t, "the number of NBIRTH messages", f.messageCounts[NodeBirth], 2)
	compareWithSparkplugPayload(t, f.payloads)
}

// compareWithSparkplugPayload checks that the npm package decodes what the testHost saw.
func compareWithSparkplugPayload(t *testing.T, payloads [][]byte) {
	var input, expected strings.Builder
	for _, data := range payloads {
		decoded, err := payload.Decode(data)
		if err != nil {
			continue // This is the test's own malformed command.
		}
		fmt.Fprintln(&input, base64.StdEncoding.EncodeToString(data))
		fmt.Fprintln(&expected, decoded.TimestampMs, decoded.Sequence)
		for _, m := range decoded.Metrics {
			fmt.Fprintf(&expected, "%s %d %d %s", m.Name, m.Alias, m.TimestampMs, formatTypedValue(m))
			for _, property := range m.Properties {
				fmt.Fprintf(&expected, " %s=%s", property.Key, formatTypedValue(payload.Metric{Value: property.Value}))
			}
			if m.IsHistorical {
				fmt.Fprint(&expected, " historical")
			}
			fmt.Fprintln(&expected)
		}
	}
	command := peertest.NewCommand(t, "node", "testdata/decode.js")
	command.Stdin, command.Stderr = strings.NewReader(input.String()), os.Stderr
	output, err := command.Output()
	expect.NoError(t, err)
	expect.Equal(t, "the output of sparkplug-payload", string(output), expected.String())
}

func formatTypedValue(m payload.Metric) string {
	switch m.Type {
	case payload.Int32:
		return fmt.Sprint("Int32:", m.Bits)
	case payload.Boolean:
		return fmt.Sprint("Boolean:", m.Bits != 0)
	case payload.String:
		return "String:" + m.Text
	}
	return map[payload.DataType]string{
		payload.Int64: "Int64:", payload.UInt64: "UInt64:", payload.Double: "Double:",
	}[m.Type] + formatValue(&m)
}

func TestBrokersMaximumPacketSizeIsKept(t *testing.T) {
	t.Parallel()
	f := &brokerFixture{mosquitto: peertest.ConfigureMosquitto(t), cluster: apitest.New(t)}
	settings := append(expect.Must(os.ReadFile(f.mosquitto.ConfigPath)), "max_packet_size 1000\n"...)
	expect.NoError(t, os.WriteFile(f.mosquitto.ConfigPath, settings, 0o600))
	device := f.cluster.AddDevice(apitest.Site, "wtg1", listSlowChannels()...)
	device.Write(apitest.Readings{"code": int64(0)})
	f.startBroker(t)
	f.startPublisher("")
	f.waitForTag("wtg1/code", "0 ±0 192")
	f.cluster.Advance(time.Second)
	var input twin.Input
	for index := range int64(300) {
		row := device.EncodeRow(f.cluster.NowMs()-500+index, apitest.Readings{"code": index + 1})
		input.Messages = append(input.Messages, row...)
	}
	f.cluster.Commit(apitest.Site, input)
	f.waitForTag("wtg1/code", "300 ±0 192")
	f.waitUntil("no rebirth", func() bool { return f.messageCounts[NodeBirth] == 1 && f.messageCounts[DeviceData] > 1 })
}

func TestPrimaryHostControlsBirths(t *testing.T) {
	f := startBrokerFixture(t)
	f.publishState(true, 10)
	f.startPublisher("scada")
	f.waitForTag(counterTag, "1 ±0 192")

	f.publishState(false, 9)
	f.requestRebirth()
	f.waitForMessages(DeviceBirth, 2)
	f.waitUntil("bdSeq 0", func() bool { return f.birthSequence == 0 && f.messageCounts[NodeDeath] == 0 })

	f.publishState(false, 10)
	f.waitForTag(counterTag, "1 ±0 500")
	f.device.Write(apitest.Readings{"counter": uint64(2)})
	f.publishState(true, 11)
	f.waitForTag(counterTag, "2 ±0 192")
	f.waitUntil("bdSeq 1", func() bool { return f.birthSequence == 1 && f.messageCounts[NodeBirth] == 3 })
}

func TestPublisherOutlivesBrokerFaults(t *testing.T) {
	f := startBrokerFixture(t)
	f.publishState(true, 1)
	f.startPublisher("scada")
	f.waitForTag(counterTag, "1 ±0 192")

	// The restarted broker has no STATE, so the births wait for the new host.
	f.server.Kill()
	f.device.Write(apitest.Readings{"counter": uint64(2)})
	f.startBroker(t)
	f.publishState(true, 2)
	f.waitForTag(counterTag, "2 ±0 192")

	expect.NoError(t, f.server.Signal(syscall.SIGSTOP))
	f.device.Write(apitest.Readings{"counter": uint64(3)})
	time.Sleep(3 * keepAlive)
	expect.NoError(t, f.server.Signal(syscall.SIGCONT))
	f.waitForMessages(NodeBirth, 2)
	f.waitForTag(counterTag, "3 ±0 192")
}

func TestBackfillWithMosquittoAndIndependentDecoder(t *testing.T) {
	t.Parallel()
	f := &brokerFixture{mosquitto: peertest.ConfigureMosquitto(t), cluster: apitest.New(t)}
	settings := append(expect.Must(os.ReadFile(f.mosquitto.ConfigPath)), "max_packet_size 1000\n"...)
	expect.NoError(t, os.WriteFile(f.mosquitto.ConfigPath, settings, 0o600))
	device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
	f.startBroker(t)
	stop := f.startPublisher("")
	originMs := writeAroundGap(f.testHost, f.cluster, device, schema.SkipInterruption)
	backfillCodes(f.cluster, device, 10, originMs, 10, 800)
	f.expectHistoricalCodes(originMs, 10, 799)
	f.waitForTag("wtg1/code", "809 ±0 192")
	stop()
	f.waitForMessages(NodeDeath, 2)
	expect.Equal(t, "the number of NBIRTH messages", f.messageCounts[NodeBirth], 1)
	compareWithSparkplugPayload(t, f.payloads)
}

// The host's will, or its new STATE without one, follows the samples that it has lost.
func TestSamplesBeforeTheHostsStateChangeAreBackfilled(t *testing.T) {
	for _, hasWill := range []bool{true, false} {
		t.Run(fmt.Sprint("will=", hasWill), func(t *testing.T) {
			f := startBrokerFixture(t)
			device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
			f.publishState(true, 100)
			f.startPublisher("scada")
			originMs := f.cluster.NowMs()
			f.cluster.Advance(5 * time.Second)
			commitCodes(f.cluster, device, originMs, 0, 0)
			f.waitForTag("wtg1/code", "0 ±0 192")
			commitCodes(f.cluster, device, originMs, 1, 20)
			f.waitForTag("wtg1/code", "20 ±0 192")
			if hasWill {
				f.publishState(false, 100)
			}
			f.publishState(true, 200)
			f.expectHistoricalCodes(originMs, 0, 19)
		})
	}
}
