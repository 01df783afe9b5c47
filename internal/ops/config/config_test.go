package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const gatewayText = `credential: credential.pem
listen: :7400
link_kbps: 4000
lag_limits: {low: 1m}
replicas:
  - {name: twin-1, address: "shore:7402"}
`

func loadText(t *testing.T, text string, file File) (string, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return filepath.Dir(path), Load(path, file)
}

func TestLoadResolvesPathsAndDefaults(t *testing.T) {
	for _, text := range []string{gatewayText, "\ufeff" + strings.ReplaceAll(gatewayText, "\n", "\r\n")} {
		var gateway Gateway
		directory, err := loadText(t, text, &gateway)
		if err != nil {
			t.Fatal(err)
		}
		expected := schema.LagLimits{2 * time.Second, 10 * time.Second, time.Minute}
		if gateway.Credential != filepath.Join(directory, "credential.pem") || gateway.LagLimits.Resolve() != expected {
			t.Errorf("gateway = %+v", gateway)
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		"line 7":             gatewayText + "link_kpbs: 1\n",
		"link_kbps is 0":     strings.Replace(gatewayText, "4000", "0", 1),
		"expected host:port": strings.Replace(gatewayText, "shore:7402", "shore", 1),
		"lag_limits.low":     strings.Replace(gatewayText, "1m", "1s", 1),
	} {
		if _, err := loadText(t, text, &Gateway{}); err == nil || !strings.Contains(err.Error(), expected) ||
			!strings.Contains(err.Error(), "config.yaml") {
			t.Errorf("err = %v; expected %q", err, expected)
		}
	}
}

func TestTopologyNeedsThreeDistinctKnownReplicas(t *testing.T) {
	var topology Topology
	for _, name := range []string{"a", "b", "c"} {
		topology.Nodes = append(topology.Nodes, Node{
			Name: name, PeerAddress: name + ":1", LinkAddress: name + ":2", APIAddress: name + ":3",
		})
	}
	for replicas, valid := range map[string]bool{"a b c": true, "a b": false, "a b b": false, "a b d": false} {
		topology.Sites = []Site{{Name: "fenmark", Replicas: strings.Fields(replicas)}}
		if err := topology.Validate(); (err == nil) != valid {
			t.Errorf("replicas %q: err = %v", replicas, err)
		}
	}
}
