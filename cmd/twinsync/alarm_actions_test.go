package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/apitest"
)

func TestAlarmCommandsWorkAFloodAndSummarizeIt(t *testing.T) {
	c, first := startReadCluster(t)
	second := c.AddDevice(apitest.Site, "wtg2")
	expectOutput := func(command, expected string) {
		t.Helper()
		var output strings.Builder
		err := runReadCommand(t.Context(), &output, strings.Fields(command)...)
		if text := fmt.Sprint(output.String(), err); !regexp.MustCompile(expected).MatchString(text) {
			t.Errorf("%s gave %q, expected a match of %q", command, text, expected)
		}
	}
	expectOutput("alarm rule set hot temperature>50 --severity low", "Saved")
	expectOutput("alarm rule set boiling temperature>90 --severity critical", "Saved")
	// The raises have the sequences 3, 4 and 5.
	first.Write(apitest.Readings{"temperature": 95.0})
	second.Write(apitest.Readings{"temperature": 60.0})
	expectOutput("alarm ack fenmark/*/* --severity low", "a filter needs .* --through")
	expectOutput("alarm shelve fenmark/*/* --severity low --through 4", `Changed 1 alarm\(s\)\. 1 were raised later`)
	expectOutput("alarm out-of-service fenmark/wtg2/* --comment blade", `Changed 1 device`)
	expectOutput("alarm list",
		`(?s)unacknowledged +boiling.*out_of_service .*wtg2/.*shelved .*# fenmark/wtg2 is out .*control: blade`)
	expectOutput("sites", `fenmark +2 +2 +1 +- +1 +1 +critical boiling fenmark/wtg1/temperature`)
	expectOutput("alarm return-to-service fenmark/*/*", `Changed 1 device`)
	expectOutput("alarm journal --kind removed-from-service --severity low",
		`^\d+ .*wtg2/temperature .*: blade\n<nil>$`)
	expectOutput("alarm summary", `(?s)2 +raised +low.*1 +shelved +low +control.*1 +boiling +critical`)
}
