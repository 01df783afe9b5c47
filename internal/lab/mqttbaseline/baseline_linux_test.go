//go:build interop

package mqttbaseline

import (
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

var (
	workloadName     = flag.String("workload", "normal", "built-in workload; its events are ignored")
	deviceCount      = flag.Int("devices", 6, "number of devices")
	duration         = flag.Duration("duration", 3*time.Second, "length of the run")
	seed             = flag.Uint64("seed", 1, "seed of the farm and the link")
	linkKbps         = flag.Float64("link-kbps", 4000, "rate of the link")
	lossPercent      = flag.Float64("loss-percent", 1, "packet loss in each direction")
	highConnections  = flag.Int("high-connections", 100, "TCP connections for the high channels")
	otherConnections = flag.Int("other-connections", 4, "TCP connections for the other channels")
	highInterval     = flag.Duration("high-interval", 500*time.Millisecond,
		"time between a device's messages with high channels")
	otherInterval = flag.Duration("other-interval", 4*time.Second,
		"time between a device's messages with other channels")
	isCompressed      = flag.Bool("compress", false, "compress each payload with DEFLATE")
	congestionControl = flag.String("congestion-control", "cubic", "the kernel's TCP congestion control")
	drainTimeout      = flag.Duration("drain-timeout", 20*time.Second,
		"time after the run in which queued messages may arrive")
	allowsBacklog = flag.Bool("allow-backlog", false, "pass even if messages are still queued after -drain-timeout")
)

const (
	brokerPort   = 1883
	setupTimeout = 2 * time.Minute
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startBroker runs Mosquitto on shore, and subscribes through a Unix socket.
func startBroker(t *testing.T, shore *namespace) *host {
	socketPath := filepath.Join(t.TempDir(), "socket")
	command := peertest.NewCommand(t, "sbin/mosquitto", "-c", peertest.WriteFile(t, fmt.Sprintf(
		"user root\nallow_anonymous true\nlog_type error\nmax_queued_messages 0\nlistener %d %s\nlistener 0 %s\n",
		brokerPort, shoreAddress, socketPath)))
	command.Stderr = os.Stderr
	requireSuccess(t, shore.run(command.Start))
	t.Cleanup(func() { _ = command.Wait() })
	h := &host{nextSequences: map[string]int{}, newestMs: map[string]int64{}}
	var socket net.Conn
	var err error
	h.waitUntil(setupTimeout, func() bool { socket, err = net.Dial("unix", socketPath); return err == nil })
	requireSuccess(t, err)
	config := paho.ClientConfig{
		Conn:              packets.NewThreadSafeConn(socket),
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){h.receive},
	}
	client := paho.NewClient(config)
	_, err = client.Connect(t.Context(), &paho.Connect{CleanStart: true})
	requireSuccess(t, err)
	_, err = client.Subscribe(t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "#"}}})
	requireSuccess(t, err)
	return h
}

func listEdgeNodes(t *testing.T, w *workload.Workload, prefix string, count int, interval time.Duration) []*edgeNode {
	nodes := make([]*edgeNode, min(count, len(w.Devices)))
	for index := range nodes {
		nodes[index] = &edgeNode{name: fmt.Sprint(prefix, index), isHigh: prefix == highPrefix, interval: interval}
	}
	for index := range w.Devices {
		requireSuccess(t, nodes[index%len(nodes)].addDevice(w, index))
	}
	return nodes
}

// startSession publishes the births on a connection without TLS, pings or a will, so that only data is counted.
func (e *edgeNode) startSession(t *testing.T, site *namespace) error {
	socket, err := site.dial(netip.AddrPortFrom(netip.MustParseAddr(shoreAddress), brokerPort))
	if err != nil {
		return err
	}
	t.Cleanup(func() { _ = socket.Close() })
	e.socket = packets.NewThreadSafeConn(socket)
	client := paho.NewClient(paho.ClientConfig{Conn: e.socket, PacketTimeout: setupTimeout})
	if _, err = client.Connect(t.Context(), &paho.Connect{ClientID: e.name, CleanStart: true}); err != nil {
		return err
	}
	return e.publishBirths()
}

func TestSparkplugOverTheLink(t *testing.T) {
	w, err := workload.Open(workload.Options{
		Name: *workloadName, DeviceCount: *deviceCount, Duration: *duration, Seed: *seed,
	})
	requireSuccess(t, err)
	site, shore := newNamespace(t, siteAddress, shoreAddress), newNamespace(t, shoreAddress, siteAddress)
	conditions := linkemu.DefaultConditions()
	conditions.RateKbps, conditions.LossPercent = *linkKbps, *lossPercent
	requireSuccess(t, conditions.Validate())
	uplink := startPath(t, linkemu.Uplink, conditions, site, shore)
	downlink := startPath(t, linkemu.Downlink, conditions, shore, site)
	h := startBroker(t, shore)

	nodes := append(listEdgeNodes(t, w, highPrefix, *highConnections, *highInterval),
		listEdgeNodes(t, w, otherPrefix, *otherConnections, *otherInterval)...)
	var publishers errgroup.Group
	for _, node := range nodes {
		publishers.Go(func() error { return node.startSession(t, site) })
	}
	requireSuccess(t, publishers.Wait())
	if !h.waitUntil(setupTimeout, func() bool { return h.birthCount == int64(2*len(w.Devices)) }) {
		t.Fatal("timeout while waiting for the births")
	}

	start := time.Now()
	for _, node := range nodes {
		publishers.Go(func() error { return node.run(start) })
	}
	lags := h.measureLag(start, start.Add(*duration), check.SampleIntervalMs*time.Millisecond)
	t.Logf("lag of high channels: %v", lags[highPrefix])
	t.Logf("lag of other channels: %v", lags[otherPrefix])
	up, down := uplink.getCounters(start), downlink.getCounters(start)
	t.Logf("offered during the run, from the IP header: uplink mean %.0f kbps, peak %.0f kbps over 10 s and %.0f "+
		"kbps over 1 s; downlink mean %.0f kbps",
		getBitCount(up)/duration.Seconds()/1000, up.GetPeakKbps(10*time.Second), up.GetPeakKbps(time.Second),
		getBitCount(down)/duration.Seconds()/1000)
	t.Logf("uplink packets: %d offered, %d lost, %d overflowed the queue", up.OfferedPackets, up.LostPackets,
		up.OverflowPackets)

	sent, isComplete := drainNodes(t, h, nodes, &publishers)
	if isComplete {
		getRate := func(bitCount float64) float64 { return bitCount / float64(sent.readingCount) }
		t.Logf("%d readings, %.1f%% reported; bits per reading: payload %.2f, uplink %.2f, downlink %.2f",
			sent.readingCount,
			getRate(100*float64(h.metricCount)), getRate(8*float64(sent.payloadSize)),
			getRate(getBitCount(uplink.getCounters(start))), getRate(getBitCount(downlink.getCounters(start))))
	} else if !*allowsBacklog {
		t.Errorf("messages are still queued %v after the run", *drainTimeout)
	}
	if !h.waitUntil(0, func() bool { return h.badCount == 0 && h.metricCount > 0 }) {
		t.Error("the host received no metric, a malformed payload or a gap in seq")
	}
}

// drainNodes waits until the host has every message or -drain-timeout passes, and returns the nodes' totals.
func drainNodes(
	t *testing.T, h *host, nodes []*edgeNode, publishers *errgroup.Group,
) (total edgeNode, isComplete bool) {
	deadline := time.Now().Add(*drainTimeout)
	for _, node := range nodes {
		requireSuccess(t, node.socket.SetWriteDeadline(deadline))
	}
	if err := publishers.Wait(); os.IsTimeout(err) {
		return total, false
	} else if err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes {
		total.messageCount += node.messageCount
		total.readingCount += node.readingCount
		total.payloadSize += node.payloadSize
	}
	return total, h.waitUntil(time.Until(deadline), func() bool { return h.dataCount == total.messageCount })
}

func getBitCount(counters linkemu.Counters) (bitCount float64) {
	for _, size := range counters.Intervals {
		bitCount += 8 * float64(size)
	}
	return bitCount
}
