package device_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func TestDeviceRefusesARevokedGatewayEvenWithAnOlderConfiguration(t *testing.T) {
	site := newSite(t)
	gateway, path := site.gateways[0].credential, site.getPath("config.yaml")
	expect.NoError(t, os.WriteFile(site.getPath("channels.csv"),
		[]byte("channel,unit,bound,max_bound,priority\nspeed,rpm,1,1,high\n"), 0o600))
	for _, revoked := range [][]string{{gateway.Serial}, nil} {
		listener := expect.Must(tls.Listen("tcp", "127.0.0.1:0", gateway.NewTLSConfig(pki.Name{Role: pki.RoleDevice})))
		expect.NoError(t, config.Save(path, &config.Device{
			Credential: "wtg0001.pem", DataDirectory: "data", Gateways: []string{listener.Addr().String()},
			Channels: "channels.csv", Revoked: revoked,
		}))
		d := expect.Must(device.Open(expect.Must(device.LoadConfig(path))))
		connection := expect.Must(listener.Accept()).(*tls.Conn)
		err := connection.HandshakeContext(t.Context())
		expect.NoError(t, connection.NetConn().Close(), listener.Close(), d.Close())
		expect.Equal(t, "the handshake's error", fmt.Sprint(err), "remote error: tls: bad certificate")
	}
}

// blockingLog holds the report of unsaved revocations until it is closed.
type blockingLog chan struct{}

func (l blockingLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("revocations")) {
		l <- struct{}{}
		<-l
	}
	return len(line), nil
}

func TestOpenDoesNotWaitForTheRecordOfRevocations(t *testing.T) {
	site := newSite(t)
	// The temporary file's name is too long, so the write fails, and its report stands in for a slow sync.
	credentialName, path := strings.Repeat("c", 240), site.getPath("config.yaml")
	expect.NoError(t, os.Rename(site.getPath("wtg0001.pem"), site.getPath(credentialName)),
		os.WriteFile(site.getPath("channels.csv"), []byte("channel,bound,max_bound,priority\nspeed,1,1,high\n"), 0o600),
		config.Save(path, &config.Device{
			Credential: credentialName, DataDirectory: "data", Channels: "channels.csv", Revoked: []string{"01"},
			Gateways: []string{"127.0.0.1:" + peertest.ReservePort(t)},
		}))
	settings, log, opened := expect.Must(device.LoadConfig(path)), make(blockingLog), make(chan *device.Device, 1)
	settings.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	go func() { opened <- expect.Must(device.Open(settings)) }()
	expect.Receive(t, log)
	d := expect.Receive(t, opened)
	close(log)
	expect.NoError(t, d.Close())
}
