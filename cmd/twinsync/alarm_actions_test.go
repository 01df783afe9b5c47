package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/api/apitest"
)

// checkCommandOutput matches the output and the error of command against the regular expression expected.
func checkCommandOutput(t *testing.T, command, expected string) {
	t.Helper()
	var output strings.Builder
	err := runReadCommand(t.Context(), &output, strings.Fields(command)...)
	if text := fmt.Sprint(output.String(), err); !regexp.MustCompile(expected).MatchString(text) {
		t.Errorf("%s gave %q, expected a match of %q", command, text, expected)
	}
}

func TestAlarmCommandsWorkAFloodAndSummarizeIt(t *testing.T) {
	c, first := startReadCluster(t)
	second := c.AddDevice(apitest.Site, "wtg2")
	checkCommandOutput(t, "alarm rule set hot temperature>50 --severity low", "Saved")
	checkCommandOutput(t, "alarm rule set boiling temperature>90 --severity critical", "Saved")
	// The raises have the sequences 3, 4 and 5.
	first.Write(apitest.Readings{"temperature": 95.0})
	second.Write(apitest.Readings{"temperature": 60.0})
	checkCommandOutput(t, "alarm ack fenmark/*/* --severity low", "a filter needs .* --through")
	checkCommandOutput(t, "alarm shelve fenmark/*/* --severity low --through 4",
		`Changed 1 alarm\(s\)\. 1 were raised later`)
	checkCommandOutput(t, "alarm out-of-service fenmark/wtg2/* --comment blade", `Changed 1 device`)
	checkCommandOutput(t, "alarm list",
		`(?s)unacknowledged +boiling.*out_of_service .*wtg2/.*shelved .*# fenmark/wtg2 is out .*control: blade`)
	checkCommandOutput(t, "sites", `fenmark +2 +2 +1 +- +1 +1 +critical boiling fenmark/wtg1/temperature`)
	checkCommandOutput(t, "alarm return-to-service fenmark/*/*", `Changed 1 device`)
	checkCommandOutput(t, "alarm journal --kind removed-from-service --severity low",
		`^\d+ .*wtg2/temperature .*: blade\n<nil>$`)
	checkCommandOutput(t, "alarm summary", `(?s)2 +raised +low.*1 +shelved +low +control.*1 +boiling +critical`)
}

func TestFilteredActionSparesBuiltInAlarmsThatItsPatternsDoNotCover(t *testing.T) {
	c, device := startReadCluster(t)
	checkCommandOutput(t, "alarm rule set hot temperature>50", "Saved")
	device.Write(apitest.Readings{"temperature": 95.0})
	c.RunIdle(10 * time.Second)
	checkCommandOutput(t, "alarm list", `(?s)link.*hot`)
	checkCommandOutput(t,
		"alarm shelve fenmark/wtg1/temperature fenmark/wtg1/* --severity medium,critical --through 99",
		`Changed 1 alarm`)
	checkCommandOutput(t, "alarm list --state shelved --severity critical", `^[^/]*$`)
	checkCommandOutput(t, "alarm shelve fenmark/*/* --severity critical --through 99", `Changed 1 alarm`)
}

func TestFilteredActionOnOneChannelSparesTheDeviceAlarm(t *testing.T) {
	c, first := startReadCluster(t)
	second := c.AddDevice(apitest.Site, "wtg2")
	checkCommandOutput(t, "alarm rule set hot temperature>50", "Saved")
	first.Write(apitest.Readings{"temperature": 95.0})
	for range 10 {
		c.Advance(time.Second)
		second.Write(apitest.Readings{"temperature": 20.0})
	}
	const filter = " --severity medium,high --through 99"
	checkCommandOutput(t, "alarm ack fenmark/wtg1/temperature fenmark/wtg2/*"+filter, `Changed 1 alarm`)
	checkCommandOutput(t, "alarm list --state unacknowledged", `device +fenmark/wtg1/\*`)
	checkCommandOutput(t, "alarm ack fenmark/wtg2/temperature fenmark/wtg1/*"+filter, `Changed 1 alarm`)
}

func TestAlarmListHasOneOrderForAllSites(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{"east": {0}, "west": {0}})
	t.Setenv("TWINSYNC_API", c.ListURLs()[0])
	t.Setenv("TWINSYNC_TOKEN", apitest.ControlToken)
	for site, severity := range map[string]string{"east": "low", "west": "critical"} {
		device := c.AddDevice(site, "wtg1")
		checkCommandOutput(t, "alarm rule set hot "+site+"/*/temperature>50 --severity "+severity, "Saved")
		device.Write(apitest.Readings{"temperature": 95.0})
	}
	checkCommandOutput(t, "alarm list", `(?s)west/wtg1.*east/wtg1`)
}
