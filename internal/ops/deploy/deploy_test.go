package deploy

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const channelList = "channel,unit,bound,max_bound,priority\nrotor_speed,rpm,0.02,0.08,high\n"

func createDeployment(t *testing.T, channels string) (string, error) {
	directory, list := filepath.Join(t.TempDir(), "deployment"), filepath.Join(t.TempDir(), "tags.csv")
	expect.NoError(t, os.WriteFile(list, []byte(channels), 0o600))
	group := DeviceGroup{
		Names: []string{"wtg1", " wtg2"}, Channels: "channels.csv",
		Source: config.Source{URL: "opc.tcp://{device}:4840"},
	}
	plan := NewPlan(Site{
		Name: "fenmark", LinkKbps: 4000, Devices: []DeviceGroup{group},
	}, []string{"a", "a", "127.0.0.1:9000"}, []string{"g1", "g2"})
	_, err := Create(directory, plan, map[string]string{"channels.csv": list})
	return directory, err
}

func editFile(t *testing.T, path, old, replacement string) {
	text, err := os.ReadFile(path)
	expect.NoError(t, err)
	if !strings.Contains(string(text), old) {
		t.Fatalf("%s lacks %q:\n%s", path, old, text)
	}
	expect.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(text), old, replacement, 1)), 0o600))
}

func TestCreateWritesConfigurationsThatNodesLoadAndKeepsSecretsPrivate(t *testing.T) {
	directory, err := createDeployment(t, channelList)
	expect.NoError(t, err)
	var twin config.Twin
	var gateway config.Gateway
	var device config.Device
	expect.NoError(t, config.Load(filepath.Join(directory, "twin-3/config.yaml"), &twin))
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark/gateway-1/config.yaml"), &gateway))
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark/wtg2/config.yaml"), &device))
	secret, err := os.ReadFile(filepath.Join(directory, "read.token"))
	expect.NoError(t, err)
	if twin.Listen.API != "127.0.0.1:9000" ||
		twin.Tokens[0].SHA256 != config.HashSecret(strings.TrimSpace(string(secret))) {
		t.Errorf("twin = %+v", twin)
	}
	if gateway.Replicas[1].Address != "a:7412" || device.Source.URL != "opc.tcp://wtg2:4840" {
		t.Errorf("gateway = %+v, device = %+v", gateway, device)
	}
	expect.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
	if result, err := Apply(directory, nil); err != nil || len(result.Changed) > 0 {
		t.Errorf("unchanged plan: result = %+v, err = %v", result, err)
	}
}

func TestCreateWritesNothingForAnInvalidChannelList(t *testing.T) {
	directory, err := createDeployment(t, channelList+"pitch,deg,wide,1,high\n")
	if err == nil || !strings.Contains(err.Error(), "tags.csv") || !strings.Contains(err.Error(), "wide") {
		t.Errorf("err = %v", err)
	}
	if _, err := os.Stat(directory); !os.IsNotExist(err) {
		t.Errorf("directory exists: %v", err)
	}
}

func TestCreateRefusesAnAddressThatTheSourceCannotRead(t *testing.T) {
	_, err := createDeployment(t, "channel,bound,max_bound,priority,address\nrotor_speed,0.02,0.08,high,40001\n")
	if err == nil || !strings.Contains(err.Error(), `tags.csv, line 2, field "address"`) {
		t.Errorf("err = %v", err)
	}
}

func TestApplyRevokesReplacedAndRemovedNodes(t *testing.T) {
	directory, err := createDeployment(t, channelList)
	expect.NoError(t, err)
	load := func(node string) *pki.Credential {
		credential, err := pki.Load(filepath.Join(directory, node, credentialName))
		expect.NoError(t, err)
		return credential
	}
	replaced, removed := load("fenmark/wtg1"), load("fenmark/wtg2")
	editFile(t, filepath.Join(directory, PlanName), "wtg2", "wtg3")
	_, err = Apply(directory, []string{"fenmark/wtg1"})
	expect.NoError(t, err)
	var file config.Gateway
	expect.NoError(t, config.Load(filepath.Join(directory, "fenmark/gateway-2/config.yaml"), &file))
	gateway := load("fenmark/gateway-2")
	gateway.SetRevoked(file.Revoked)
	for credential, accepted := range map[*pki.Credential]bool{
		replaced: false, removed: false, load("fenmark/wtg1"): true, load("fenmark/wtg3"): true,
	} {
		if _, err := gateway.Verify(credential.Certificate.Certificate,
			pki.Name{Role: pki.RoleDevice}); (err == nil) != accepted {
			t.Errorf("%v: err = %v; expected accepted = %v", credential.Name, err, accepted)
		}
	}
	if _, err := Apply(directory, []string{"wtg1"}); err == nil {
		t.Error("revoking an unknown node succeeded")
	}
}

func TestBoundChangeNeedsNoInstallation(t *testing.T) {
	directory, err := createDeployment(t, channelList)
	expect.NoError(t, err)
	editFile(t, filepath.Join(directory, "channels.csv"), "0.02", "0.01")
	if result, err := Apply(directory, nil); err != nil ||
		len(result.Local) > 0 ||
		!slices.Equal(result.Changed, []string{"fenmark/wtg1", "fenmark/wtg2", "twin-1", "twin-2", "twin-3"}) {
		t.Errorf("result = %+v, err = %v", result, err)
	}
}

func listNames(prefix string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprint(prefix, index)
	}
	return names
}

func TestPlaceReplicasSpreadsEvenlyAndMovesLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		siteNames := listNames("site", rapid.IntRange(1, 40).Draw(t, "sites"))
		nodes := listNames("node", rapid.IntRange(4, 12).Draw(t, "nodes"))
		before := PlaceReplicas(siteNames, listNodes(nodes[1:]), nil)
		after := PlaceReplicas(siteNames, listNodes(nodes), before)
		counts, moveCount := map[string]int{nodes[0]: 0}, 0
		for index, site := range after {
			if len(slices.Compact(slices.Sorted(slices.Values(site.Replicas)))) != config.ReplicaCount {
				t.Fatalf("replicas = %v", site.Replicas)
			}
			for _, node := range site.Replicas {
				counts[node]++
				if !slices.Contains(before[index].Replicas, node) {
					moveCount++
				}
			}
		}
		if loads := slices.Collect(maps.Values(counts)); slices.Max(loads)-slices.Min(loads) > 1 ||
			moveCount != counts[nodes[0]] {
			t.Fatalf("counts = %v, moves = %d", counts, moveCount)
		}
	})
}

func TestPlaceReplicasBalancesLeaders(t *testing.T) {
	for siteCount, nodeCount := range map[int]int{10: 3, 30: 9} {
		counts := map[string]int{}
		for _, site := range PlaceReplicas(listNames("site", siteCount), listNodes(listNames("node", nodeCount)), nil) {
			counts[site.Replicas[0]]++
		}
		if loads := slices.Collect(maps.Values(counts)); len(loads) != nodeCount ||
			slices.Max(loads)-slices.Min(loads) > 1 {
			t.Errorf("%d sites: leader counts = %v", siteCount, counts)
		}
	}
}

func TestReaderSettingsReachTheDeviceAndAreValidated(t *testing.T) {
	directory, err := createDeployment(t, "channel,bound,max_bound,priority,Notes\nwind,1,1,high,mast\n")
	expect.NoError(t, err)
	planPath := filepath.Join(directory, PlanName)
	editFile(t, planPath, "url: opc.tcp://{device}:4840", `{date_order: dmy, filter: {Turbine: "{device}"}}`)
	result, err := Apply(directory, nil)
	var device config.Device
	expect.NoError(t, err, config.Load(filepath.Join(directory, "fenmark/wtg1/config.yaml"), &device))
	expect.Equal(t, "the settings", device.Source.DateOrder+" "+device.Source.Filter["Turbine"], "dmy wtg1")
	if len(result.Warnings) != 1 || !strings.Contains(result.Warnings[0], `ignoring the columns ["Notes"]`) {
		t.Errorf("the warnings are %q, expected one that names the column", result.Warnings)
	}
	editFile(t, planPath, "dmy", "german")
	if _, err := Apply(directory, nil); err == nil || !strings.Contains(err.Error(), `source.date_order is "german"`) {
		t.Errorf("the error is %v, expected it to name the setting", err)
	}
}
