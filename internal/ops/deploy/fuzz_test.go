package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// FuzzLoad reads its input as a plan and as each node's configuration.
func FuzzLoad(f *testing.F) {
	f.Add("credential: c.pem\nlisten: :7400\nlink_kbps: 4000\nlag_limits: {low: 1m}\n" +
		"replicas: [{name: twin-1, address: 'shore:7402'}]\n")
	f.Add("twins: [{name: twin-1, host: shore, port: 7401}]\ntokens: [{name: read, role: read}]\nretention: 30d\n" +
		"sites:\n- name: a\n  link_kbps: 400\n  gateways: [{name: g, host: sea, port: 7400}]\n" +
		"  devices: [{names: [t1], channels: channels.csv, source: {url: 'opc.tcp://{device}:4840'}}]\n")
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "config.yaml")
		expect.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		for _, file := range []config.File{&Plan{}, &config.Twin{}, &config.Gateway{}, &config.Device{}} {
			if err := config.Load(path, file); err != nil && !strings.Contains(err.Error(), path) {
				t.Errorf("the error %q does not name the file", err)
			}
		}
	})
}
