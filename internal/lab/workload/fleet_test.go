package workload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBuiltInFleetHasTheStatedSize(t *testing.T) {
	fleet := expect.Must(OpenFleet(Options{Name: "fleet"}))
	var sizes []int
	for _, site := range fleet.Sites {
		sizes = append(sizes, len(site.Workload.Devices))
	}
	slices.Sort(sizes)
	deviceCount, streamCount := fleet.CountDevices()
	if len(sizes) != 300 || sizes[0] != 1 || sizes[150] != 24 || sizes[299] != 600 || deviceCount != 15_000 ||
		(streamCount+50_000)/100_000 != 37 {
		t.Errorf("the fleet has %d devices and %d streams, in sites of %v", deviceCount, streamCount, sizes)
	}
}

func TestSiteCountKeepsTheFirstSitesAndTheirEvents(t *testing.T) {
	fleet := expect.Must(OpenFleet(Options{Name: "fleet", SiteCount: 5, Duration: time.Minute}))
	events := fleet.Scenario.Events
	if len(fleet.Sites) != 5 || len(events) != 2 || events[0].Site != "site001" || events[0].AtS != 15 {
		t.Fatalf("the fleet has %d sites and the events %+v", len(fleet.Sites), events)
	}
	if stormy := fleet.Sites[2].Workload; len(stormy.Scenario.Events) != 1 ||
		stormy.Scenario.Events[0].AtS.Duration() != stormy.StormPeak {
		t.Errorf("site003 has the events %+v; expected only the zone's, at %v", stormy.Scenario.Events,
			stormy.StormPeak)
	}
}

func openFleetFile(t *testing.T, text string) (*Fleet, error) {
	directory := t.TempDir()
	expect.NoError(t, os.MkdirAll(filepath.Join(directory, "trace", "devices"), 0o700))
	for name, content := range map[string]string{
		"fleet.json": text, "trace/scenario.json": "ignored", "trace/devices/pump.csv": "time,flow\n0,1\n1,2\n",
		"trace/channels.csv": "channel,unit,bound,max_bound,priority\nflow,,0.1,0.1,high\n",
	} {
		expect.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return OpenFleet(Options{FleetDirectory: directory})
}

func TestFleetFileGivesEachSiteItsLinksAndDevices(t *testing.T) {
	fleet := expect.Must(openFleetFile(t, `{"duration_s": 9, "sites": [
		{"name": "north", "trace": "trace", "devices": 4, "link": {"rate_kbps": 256}, "backup_link": {}},
		{"name": "south", "devices": 2, "tags": 30}]}`))
	defer func() { expect.NoError(t, fleet.Close()) }()
	north, south := fleet.Sites[0].Workload, fleet.Sites[1].Workload
	if links := north.Scenario.ListLinksAt(0); len(north.Devices) != 4 || len(links) != 2 || links[0].RateKbps != 256 ||
		links[0].DelayMs != 300 || north.Scenario.DurationS != 9 {
		t.Errorf("north has %d devices and the scenario %+v", len(north.Devices), north.Scenario)
	}
	if len(south.Devices) != 2 || len(south.Devices[0].Channels) != 30 || south.Scenario.BackupLink != nil {
		t.Errorf("south has the devices %v and the scenario %+v", south.Devices, south.Scenario)
	}
}

func TestInvalidFleetFileNamesTheCause(t *testing.T) {
	const site = `{"name": "north", "trace": "trace"}`
	addEvent := func(event string) string { return `{"sites": [` + site + `], "events": [` + event + `]}` }
	for _, test := range [][2]string{
		{`{}`, "the number of sites is 0"},
		{`{"sites": [` + site + `, ` + site + `]}`, `sites[1]: the name "north" is listed twice`},
		{`{"sites": [{"name": "north"}]}`, "needs a trace"},
		{`{"sites": [{"name": "../north", "devices": 1}]}`, `"../north"`},
		{`{"sites": [{"name": "north", "trace": "trace", "tags": 9}]}`, "not for a trace"},
		{`{"sites": [{"name": "north", "trace": "missing"}]}`, "missing"},
		{addEvent(`{"action": "link_down"}`), "needs a site"},
		{addEvent(`{"action": "kill", "target": "replica:active"}`), "needs a site"},
		{addEvent(`{"action": "link_down", "site": "south"}`), `site "south" is not in sites`},
		{addEvent(`{"action": "kill", "site": "north", "target": "device:fan"}`), "a device of this run"},
	} {
		if _, err := openFleetFile(t, test[0]); err == nil || !strings.Contains(err.Error(), test[1]) {
			t.Errorf("%s: the error is %v; expected one with %q", test[0], err, test[1])
		}
	}
}
