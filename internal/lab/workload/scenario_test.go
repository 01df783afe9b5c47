package workload

import (
	"strings"
	"testing"
	"time"
)

func parseScenario(text string) (Scenario, error) {
	scenario := newDefaultScenario()
	if err := decodeJSON([]byte(text), &scenario); err != nil {
		return scenario, err
	}
	return scenario, scenario.validate([]Device{{Name: "wtg0001"}})
}

func TestLinkEventsChangeOnlyTheirTarget(t *testing.T) {
	scenario, err := parseScenario(`{"backup_link": {"rate_kbps": 64}, "events": [
		{"at_s": 1, "action": "link_down", "for_s": 2},
		{"at_s": 2, "action": "set_link", "target": "link:backup", "link": {"delay_ms": 600}}]}`)
	if err != nil {
		t.Fatal(err)
	}
	links := scenario.ListLinksAt(2 * time.Second)
	primary, backup := links[0], links[1]
	if !primary.UplinkDown || primary.DelayMs != 300 {
		t.Errorf("the primary link is %+v; expected it down, with the default delay", primary)
	}
	if backup.UplinkDown || backup.DelayMs != 600 || backup.RateKbps != 64 || backup.LossPercent != 1 {
		t.Errorf("the backup link is %+v; expected it up, with 64 kbps, 600 ms and the default loss", backup)
	}
}

func TestInvalidScenarioNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{"backup_link": {"rate": 64}}`:                                       "backup_link: ",
		`{"events": [{"action": "link_down", "target": "link:backup"}]}`:      "needs backup_link",
		`{"events": [{"action": "link_down", "target": "gateway"}]}`:          "takes the target link:backup",
		`{"events": [{"action": "kill", "target": "zone:d"}]}`:                "none of the twins and zones",
		`{"events": [{"action": "kill", "target": "clients"}]}`:               "is for impair",
		`{"events": [{"action": "slow_disk", "target": "twin:twin-1"}]}`:      "delay_ms is 0",
		`{"events": [{"action": "link_down", "on_s": 1, "off_s": 1}]}`:        "need for_s",
		`{"events": [{"action": "link_down", "on_s": 1, "for_s": 9}]}`:        "off_s is 0",
		`{"events": [{"action": "impair", "target": "gateway", "link": {}}]}`: `peer "" is not`,
		`{"twins": [{"name": "one", "zone": "a"}]}`:                           "the number of twins",
		`{"readers": {"zone": "d"}}`:                                          "no twin's zone",

		`{"events": [{"action": "impair", "target": "gateway", "peer": "clients", "link": {}}]}`: "no packets",
	} {
		if _, err := parseScenario(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v; expected one with %q", text, err, expected)
		}
	}
}
