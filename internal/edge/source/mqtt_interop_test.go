//go:build interop

package source

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func StartOpenBroker(t *testing.T, settings string) (port string, server *peertest.Server) {
	port = peertest.ReservePort(t)
	text := fmt.Sprintf("user root\nallow_anonymous true\nlog_type error\nlistener %s 127.0.0.1\n%s", port, settings)
	return port, peertest.StartServer(t, port, "sbin/mosquitto", "-c", peertest.WriteFile(t, text))
}

func publishMessage(t *testing.T, port, topic, payload string, flags ...string) {
	t.Helper()
	flags = append(flags, "-h", "127.0.0.1", "-p", port, "-q", "1", "-t", topic, "-m", payload)
	expect.NoError(t, peertest.NewCommand(t, "bin/mosquitto_pub", flags...).Run())
}

func startMQTTSource(t *testing.T, port string, settings config.Source, channels string) *Recorder {
	settings.URL = "mqtt://127.0.0.1:" + port + "/plant/#"
	r, _ := startSource(t, Options{Settings: settings}, channels)
	r.waitForLog(t, "connected to the source", 1)
	return r
}

func TestMQTTBurstIsStampedOnArrival(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "max_queued_messages 0")
	const topicCount, roundCount = 120, 40
	channels := ",topic"
	for index := range topicCount {
		channels += fmt.Sprintf("\nc%d,0,0,low,plant/%[1]d", index)
	}
	r := startMQTTSource(t, port, config.Source{}, channels)
	publisher := connectPublisher(t, port)
	for round := range roundCount {
		for index := range topicCount {
			publisher.Publish(fmt.Sprint("plant/", index), []byte(strconv.Itoa(round)))
		}
	}
	publisher.Flush()
	sentMs, name := time.Now().UnixMilli(), fmt.Sprint("c", topicCount-1)
	r.waitForValue(t, name, strconv.Itoa(roundCount-1))
	// One millisecond for each message would be 4.8 s.
	if samples := r.getSamples(name); len(samples) != roundCount || samples[roundCount-1].timeMs > sentMs+2000 {
		t.Errorf("the samples that were sent by %d are %v", sentMs, samples)
	}
}

func TestMQTTMessageThatWasDelayedNeedsATimestamp(t *testing.T) {
	t.Parallel()
	brokerPort, _ := StartOpenBroker(t, "")
	// The bridge holds the messages of its own clients back while it is stopped.
	port, server := StartOpenBroker(t, "connection up\naddress 127.0.0.1:"+brokerPort+"\ntopic plant/# in 0\n")
	r := startMQTTSource(t, port, config.Source{}, "\na,0,0,low\nb,0,0,low")
	r.WaitUntil(t, "the bridge", func() bool {
		publishMessage(t, brokerPort, "plant/data", `{"a": 1}`)
		return r.getLatest("a").text == "1"
	})
	expect.NoError(t, server.Signal(syscall.SIGSTOP))
	publishMessage(t, brokerPort, "plant/data", `{"a": 2}`)
	publishMessage(t, brokerPort, "plant/data", `{"b": 2, "time": 1799323200}`)
	time.Sleep(2 * maxMessageDelay)
	expect.NoError(t, server.Signal(syscall.SIGCONT))
	r.waitForValue(t, "b", "2")
	expect.Equal(t, "a", r.getLatest("a").text, "1")
}

func TestMQTTRetainedMessageFromABridgeIsNoFreshReading(t *testing.T) {
	t.Parallel()
	remotePort, _ := StartOpenBroker(t, "")
	port, _ := StartOpenBroker(t, "")
	const channels = ",topic\na,0,0,low,plant/a\nb,0,0,low,plant/b"
	checked := startMQTTSource(t, port, config.Source{}, channels)
	live := startMQTTSource(t, port, config.Source{Retained: config.RetainedLive}, channels)
	publishMessage(t, remotePort, "plant/a", "7", "-r")
	StartOpenBroker(t, fmt.Sprintf("connection in\naddress 127.0.0.1:%s\ntopic plant/# in 0\n"+
		"connection out\naddress 127.0.0.1:%s\ntopic plant/# out 0\n", remotePort, port))
	live.waitForValue(t, "a", "7")
	checked.waitForLog(t, "source.retained", 1)
	checked.checkSamples(t, "a")

	// A publisher that retains every message is current from its second one on.
	count := 0
	checked.WaitUntil(t, "a retained message that follows another", func() bool {
		count++
		publishMessage(t, port, "plant/b", strconv.Itoa(count), "-r")
		return checked.getLatest("b").text != ""
	})
}

// StartVersion311Proxy refuses MQTT 5 as section 3.1.2.2 of MQTT 3.1.1 demands, and forwards all else.
func StartVersion311Proxy(t *testing.T, brokerPort string) string {
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	serve := func(client net.Conn) {
		defer func() { _ = client.Close() }()
		const levelIndex = 8
		start := make([]byte, levelIndex+1)
		if _, err := io.ReadFull(client, start); err != nil || start[levelIndex] != 4 {
			_, _ = client.Write([]byte{0x20, 2, 0, 1})
			return
		}
		if broker, err := net.Dial("tcp", "127.0.0.1:"+brokerPort); err == nil {
			defer func() { _ = broker.Close() }()
			go func() { _, _ = io.Copy(client, broker) }()
			_, _ = io.Copy(broker, io.MultiReader(strings.NewReader(string(start)), client))
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

func TestMQTT311BrokerAndBarePayloads(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	publishMessage(t, port, "plant/old", "9", "-r")
	r := startMQTTSource(t, StartVersion311Proxy(t, port), config.Source{},
		",topic\na,0,0,low,plant/a\nold,0,0,low,plant/old")
	r.waitForLog(t, "mqtt_version=3.1.1", 1)
	for _, step := range [][2]string{
		{"12.5", "12.5"}, {"nan", "sensor_fault"}, {"ON", "1"}, {"offline", "sensor_fault"},
	} {
		publishMessage(t, port, "plant/a", step[0])
		r.waitForValue(t, "a", step[1])
	}
	r.checkSamples(t, "old")

	command := peertest.NewCommand(t, "bin/mosquitto_pub", "-h", "127.0.0.1", "-p", port, "-t", "plant/a", "-s")
	command.Stdin = strings.NewReader(strings.Repeat("1", 2*maxMessageSize))
	expect.NoError(t, command.Run())
	r.waitForLog(t, "more than 1 MiB", 1)
	publishMessage(t, port, "plant/a", "3")
	r.waitForValue(t, "a", "3")
}

func TestMQTTBrokerThatRequiresAClientCertificate(t *testing.T) {
	t.Parallel()
	files := peertest.ConfigureMosquitto(t)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "wtg1"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	clientPath := peertest.WriteFile(t, string(slices.Concat(
		pem.EncodeToMemory(&pem.Block{
			Type:  "CERTIFICATE",
			Bytes: expect.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)),
		}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: expect.Must(x509.MarshalPKCS8PrivateKey(key))}))))
	port, _ := StartOpenBroker(t, fmt.Sprintf("certfile %s\nkeyfile %s\ncafile %s\nrequire_certificate true\n",
		files.CertificatePath, files.KeyPath, clientPath))
	for path, expected := range map[string]string{"": "cannot connect", clientPath: "connected to the source"} {
		r, _ := startSource(t, Options{Settings: config.Source{
			URL: "mqtts://127.0.0.1:" + port + "/a", ServerCertificate: files.CertificatePath, ClientCertificate: path,
		}}, "\na,0,0,low")
		r.waitForLog(t, expected, 1)
	}
}

func TestDiscoverMQTT(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	for topic, payload := range map[string]string{
		"plant/a": "12.5", "plant/b": `{"value": 3, "ts": 1799323200}`, "plant/status": "online",
		"plant/c": `{"node": "t1", "ts": 1799323200, "tags": [{"name": "wind", "value": 7, "unit": "m/s"}]}`,
	} {
		publishMessage(t, port, topic, payload, "-r")
	}
	settings := config.Source{URL: "mqtt://127.0.0.1:" + port + "/plant/#"}
	expect.NoError(t, settings.Complete(""))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	mapping, tags, err := DiscoverMQTT(ctx, settings, slog.New(slog.DiscardHandler))
	expect.NoError(t, err)
	expect.Equal(t, "the mapping", mapping.String(),
		"{tag: ['tags.name'], value: ['value', 'tags.value'], time: ['ts', 'arrival'], unit: ['tags.unit'], "+
			"identity: ['node']}")
	expect.Equal(t, "the tags", fmt.Sprint(tags),
		"[{{  } plant/a map[]} {{  } plant/b map[]} {{wind wind m/s} plant/c map[node:[t1]]}]")
}

func TestDiscoverMQTTFindsTheMachinesOfAnIDColumn(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	publishMessage(t, port, "park",
		"time,id,wind\n1799323200,1,7\n1799323200,2,8\n1799323201,1,7\n1799323201,2,8", "-r")
	settings := config.Source{URL: "mqtt://127.0.0.1:" + port + "/park"}
	expect.NoError(t, settings.Complete(""))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, tags, err := DiscoverMQTT(ctx, settings, slog.New(slog.DiscardHandler))
	expect.NoError(t, err)
	expect.Equal(t, "the tags", fmt.Sprint(tags), "[{{wind wind } park map[id:[1 2]]}]")
}

func TestDiscoverMQTTNamesTextsAndFurtherTimes(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	publishMessage(t, port, "park/t1", `{"ts": 1799323200, "user_ts": 1799323100, "state": "Running", "wind": 7}`, "-r")
	publishMessage(t, port, "park/mode", "Manual", "-r")
	settings := config.Source{URL: "mqtt://127.0.0.1:" + port + "/park/#"}
	expect.NoError(t, settings.Complete(""))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var log strings.Builder
	_, _, err := DiscoverMQTT(ctx, settings, slog.New(slog.NewTextHandler(&log, nil)))
	expect.NoError(t, err)
	expect.Contains(t, log.String(), "fields=[user_ts] chosen=[ts]")
	expect.Contains(t, log.String(), `names="[state park/mode]"`)
}

func TestMQTTSessionThatTheBrokerHasLostIsCounted(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	s, r := newSource(t, Options{Settings: config.Source{URL: "mqtt://127.0.0.1:" + port + "/park"}}, "\nwind,0,0,high")
	s.deviceID, s.directory = "wtg1", t.TempDir()
	runSource(t, s, r)
	r.waitForLog(t, "connected to the source", 1)
	expect.Equal(t, "whether the first session is a loss", strings.Contains(r.GetLog(), "no longer has"), false)
	// A clean connection with the same ID deletes the session.
	publishMessage(t, port, "other", "1", "-i", s.adapter.(*mqttAdapter).getPersistentClientID())
	r.waitForLog(t, "no longer has the device's session", 1)
}

// syncSink is a Recorder whose disk syncs only if isWorking.
type syncSink struct {
	*Recorder
	isWorking bool
}

func (s syncSink) WaitUntilDurable(ctx context.Context) error {
	if !s.isWorking {
		<-ctx.Done()
	}
	return ctx.Err()
}

// startPersistentSource runs a source as a device does, until the returned function is called.
func startPersistentSource(t *testing.T, port, channels string, isWorking bool) (*Recorder, func()) {
	s, r := newSource(t, Options{Settings: config.Source{URL: "mqtt://127.0.0.1:" + port + "/plant/#"}}, channels)
	s.deviceID, s.directory = "wtg1", t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- s.Run(ctx, syncSink{r, isWorking}) }()
	r.waitForLog(t, "connected to the source", 1)
	return r, func() {
		cancel()
		expect.NoError(t, <-result)
	}
}

func TestMQTTMessageIsAcknowledgedOnlyAfterItsSync(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	for run, expected := range [][]sample{
		{{noonMs, "0"}}, {{noonMs, "0"}, {noonMs + 1, "1"}}, {{noonMs + 2, "2"}},
	} {
		r, stop := startPersistentSource(t, port, "\na,0,0,low", run > 0)
		publishMessage(t, port, "plant/a", fmt.Sprintf(`{"time": %d, "a": %d}`, noonMs+run, run))
		r.waitForValue(t, "a", strconv.Itoa(run))
		stop()
		r.checkSamples(t, "a", expected...)
	}
}

func TestMQTTMessagesWaitWhileTheirRowsWouldBeLost(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	r, stop := startPersistentSource(t, port, "\na,0,0,low", true)
	defer stop()
	r.isFull.Store(true)
	r.waitForLog(t, "messages wait at the broker", 1)
	publishMessage(t, port, "plant/a", fmt.Sprintf(`{"time": %d, "a": 7}`, noonMs))
	time.Sleep(2 * mqttPingInterval)
	expect.Equal(t, "the sample count on a full disk", len(r.getSamples("a")), 0)
	r.isFull.Store(false)
	r.waitForValue(t, "a", "7")
}

func TestMQTTScanThatExceedsTheBrokersWindowIsComplete(t *testing.T) {
	t.Parallel()
	const topicCount, scanCount = 80, 100
	port, _ := StartOpenBroker(t, "max_inflight_messages 20\nmax_queued_messages 0\nupgrade_outgoing_qos true\n"+
		"set_tcp_nodelay true")
	channels := ",topic"
	for index := range topicCount {
		channels += fmt.Sprintf("\nc%d,0,0,low,plant/%[1]d", index)
	}
	r, stop := startPersistentSource(t, StartVersion311Proxy(t, port), channels, true)
	defer stop()
	publisher, start := connectPublisher(t, port), time.Now()
	for scan := range scanCount {
		for index := range topicCount {
			publisher.Publish(fmt.Sprint("plant/", index),
				fmt.Appendf(nil, `{"ts": %d, "value": %d}`, noonMs+100*scan, scan))
		}
	}
	publisher.Flush()
	name := fmt.Sprint("c", topicCount-1)
	r.waitForValue(t, name, strconv.Itoa(scanCount-1))
	expect.Equal(t, "the sample count", len(r.getSamples(name)), scanCount)
	t.Logf("%.0f messages a second", topicCount*scanCount/time.Since(start).Seconds())
}

func TestMQTTBrokerThatGrantsOnlyQoS0IsReported(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "max_qos 0")
	r, _ := startMQTTDevice(t, config.Source{URL: "mqtt://127.0.0.1:" + port + "/data"})
	r.waitForLog(t, "grants only QoS 0", 1)
}

func TestMQTTBrokerThatClosesOtherClientIDsIsRead(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "")
	listener := expect.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	serve := func(client net.Conn) {
		defer func() { _ = client.Close() }()
		connect, err := packets.ReadPacket(client)
		if err != nil || !strings.HasPrefix(connect.Content.(*packets.Connect).ClientID, "wtg1") {
			return
		}
		if broker, err := net.Dial("tcp", "127.0.0.1:"+port); err == nil {
			defer func() { _ = broker.Close() }()
			_, _ = connect.WriteTo(broker)
			go func() { _, _ = io.Copy(client, broker) }()
			_, _ = io.Copy(broker, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	for _, timeFormat := range []string{"", table.TimeArrival} {
		settings := config.Source{URL: "mqtt://" + listener.Addr().String() + "/data", ClientID: "wtg1", Username: "a"}
		settings.TimeFormat = timeFormat
		r, stop := startMQTTDevice(t, settings)
		r.waitForLog(t, "connected to the source", 1)
		stop()
	}
}

// startMQTTDevice is startSource with the connections of a device instead of a probe's.
func startMQTTDevice(t *testing.T, settings config.Source) (r *Recorder, stop func()) {
	s, r := newSource(t, Options{Settings: settings}, "\na,0,0,low")
	s.deviceID = "wtg1"
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- s.Run(ctx, r) }()
	stop = sync.OnceFunc(func() {
		cancel()
		expect.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return r, stop
}

func TestSinkLearnsOfAnOutageForWhichTheBrokerHasQueuedNothing(t *testing.T) {
	t.Parallel()
	for _, settings := range []config.Source{{}, {Format: table.Format{TimeFormat: table.TimeArrival}}} {
		port, broker := StartOpenBroker(t, "")
		r := startMQTTSource(t, port, settings, "\na,0,0,low")
		broker.Kill()
		peertest.StartServer(t, port, "sbin/mosquitto", "-c",
			peertest.WriteFile(t, "user root\nallow_anonymous true\nlog_type error\nlistener "+port+" 127.0.0.1"))
		r.WaitUntil(t, "a lost sample", func() bool { return r.skippedCount.Load() > 0 })
	}
}
