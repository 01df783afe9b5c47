package endtoend_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// TestBenchRunsAFleet has enough sites for shared hosts, and more twins than one site has replicas.
func TestBenchRunsAFleet(t *testing.T) {
	t.Parallel()
	sites := []string{fmt.Sprintf(`{"name": "recorded", "trace": %q, "devices": 4, "link": {"delay_ms": 20}}`,
		writeTrace(t, "{}"))}
	for index := range 9 {
		sites = append(sites, fmt.Sprintf(`{"name": "site%d", "devices": %d, "tags": 20, "link": {"delay_ms": 20}}`,
			index, 1+index%2))
	}
	directory := t.TempDir()
	expect.NoError(t, os.WriteFile(filepath.Join(directory, "fleet.json"), []byte(`{"duration_s": 12,
		"twins": [{"name": "a1", "zone": "a"}, {"name": "a2", "zone": "a"}, {"name": "b1", "zone": "b"},
			{"name": "c1", "zone": "c"}],
		"zone_round_trip_ms": 4, "readers": {"subscribers": 3, "point_reads_per_s": 50},
		"sites": [`+strings.Join(sites, ",")+`], "events": [
			{"at_s": 2, "action": "link_down", "site": "site0", "for_s": 5},
			{"at_s": 2, "action": "link_down", "site": "site1", "for_s": 5},
			{"at_s": 3, "action": "kill", "site": "site2", "target": "gateway:all", "for_s": 6},
			{"at_s": 4, "action": "kill", "target": "zone:a", "for_s": 4},
			{"at_s": 5, "action": "link_down", "site": "site8"}]}`), 0o600))
	result := runBench(t, "--fleet", directory, "--sites", "9")
	if len(result.Sites) != 9 || result.Devices != 16 || len(result.Twins) != 4 || result.Elections == 0 {
		t.Errorf("the result has %d sites, %d devices, %d twins and %d elections", len(result.Sites), result.Devices,
			len(result.Twins), result.Elections)
	}
	for name, site := range result.Sites {
		if site.Priorities.High.LiveFraction == 0 || site.Priorities.High.LagMsMax == 0 {
			t.Errorf("no subscriber measured %s: %+v", name, site)
		}
	}
	if cut, blind := result.Sites["site1"], result.Sites["site2"]; cut.Priorities.High.LagMsMax < 4000 ||
		blind.BlindMsMax < 2000 || result.BlindMsMax < blind.BlindMsMax {
		t.Errorf("the site without a link is %+v, and the one without gateways %+v", cut, blind)
	}
	if event := result.Phases[1].Event; event != "link_down at 2 sites" {
		t.Errorf("the first fault is %q", event)
	}
	// The gateways of site2 have their own processes.
	if gateways := result.Resources["gateway"]; gateways.Processes != 3 || result.Requests["point_read"].Answered == 0 {
		t.Errorf("the gateways used %+v, and the requests are %+v", gateways, result.Requests)
	}
}
