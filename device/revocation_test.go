package device_test

import (
	"crypto/tls"
	"fmt"
	"os"
	"testing"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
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
