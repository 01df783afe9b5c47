package linkemu

import (
	"log/slog"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"
)

func startEchoRelay(t *testing.T, conditions Conditions) *Relay {
	t.Helper()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		buffer := make([]byte, 100)
		for size, client, err := server.ReadFrom(buffer); err == nil; size, client, err = server.ReadFrom(buffer) {
			_, _ = server.WriteTo(buffer[:size], client)
		}
	}()
	t.Cleanup(func() { _ = server.Close() })
	route := Route{Listen: "127.0.0.1:0", Target: server.LocalAddr().String()}
	routes := []Route{route, route}
	relay, err := StartRelay(Config{Routes: routes, ControlAddress: "127.0.0.1:0", Link: conditions}, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = relay.Close() })
	return relay
}

// exchangeDatagram sends message from a new port and checks the echo.
func exchangeDatagram(t *testing.T, address, message string) {
	t.Helper()
	client, err := net.Dial("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	_ = client.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = client.Write([]byte(message))
	buffer := make([]byte, 100)
	if size, err := client.Read(buffer); err != nil || string(buffer[:size]) != message {
		t.Fatalf("echo of %q = %q, %v", message, buffer[:size], err)
	}
}

func TestRelayCountsAllRoutesAndServesClientsThatRedial(t *testing.T) {
	relay := startEchoRelay(t, Conditions{RateKbps: 4000})
	const clientCount = 2*defaultMaxSessionCount + 10
	for index := range clientCount {
		exchangeDatagram(t, relay.GetListenAddress(index%2), strconv.Itoa(1000+index))
	}
	status, err := Client{relay.GetControlAddress()}.GetStatus(t.Context(), 0)
	if expected := int64(clientCount * (4 + HeaderSize)); err != nil || status.Uplink.DeliveredBytes != expected ||
		status.Downlink.OfferedBytes != expected {
		t.Fatalf("status = %+v, %v; expected %d bytes each way", status, err, expected)
	}
}

func TestControlChangesOnlyTheNamedConditions(t *testing.T) {
	relay := startEchoRelay(t, Conditions{RateKbps: 4000})
	client := Client{relay.GetControlAddress()}
	status, err := client.ChangeConditions(t.Context(), []byte(`{"delay_ms": 50}`))
	if expected := (Conditions{RateKbps: 4000, DelayMs: 50}); err != nil || status.Link != expected {
		t.Fatalf("conditions = %+v, %v; expected %+v", status.Link, err, expected)
	}
	start := time.Now()
	exchangeDatagram(t, relay.GetListenAddress(0), "x")
	if time.Since(start) < 100*time.Millisecond {
		t.Errorf("the round trip took %v, less than twice the delay", time.Since(start))
	}
	if err := client.SetConditions(t.Context(), Conditions{}); err == nil ||
		!strings.Contains(err.Error(), "rate_kbps") {
		t.Errorf("a rate of 0 gave %v", err)
	}
}

func TestControlRefusesToListenOffLoopback(t *testing.T) {
	config := Config{
		Routes: []Route{
			{Listen: "127.0.0.1:0", Target: startEchoRelay(t, DefaultConditions()).GetListenAddress(0)},
		},
		ControlAddress: ":0", Link: DefaultConditions(),
	}
	if _, err := StartRelay(config, slog.Default()); err == nil || !strings.Contains(err.Error(), "loopback") {
		t.Fatalf("StartRelay = %v", err)
	}
}
