package console_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/console"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStatusOfAFleetIsASummaryAndWhatNeedsAttention(t *testing.T) {
	hosts := map[string][]int{}
	for index := range 40 {
		hosts[fmt.Sprintf("site%02d", index)] = []int{0, 1, 2}
	}
	c := apitest.NewFleet(t, 3, hosts)
	printStatus := func(site string) (string, error) {
		var output strings.Builder
		printer := console.NewPrinter(&output, false)
		err := printer.PrintStatus(t.Context(), client.Options{URLs: c.ListURLs(), Token: apitest.ReadToken}, site)
		expect.NoError(t, printer.Flush())
		return regexp.MustCompile(" +").ReplaceAllString(output.String(), " "), err
	}
	expect.Equal(t, "status", expect.Must(printStatus("")), `40 sites, 40 of them serving: 0 devices, 0 streams
 twin twin-1 40 of 40 replicas ready, leads 0
 twin twin-2 40 of 40 replicas ready, leads 0
 twin twin-3 40 of 40 replicas ready, leads 0
 devices 0 connected, 0 disconnected, 0 never connected; 0 with problems
nothing needs attention
`)

	device := c.AddDevice("site09", "wtg1", schema.Channel{Name: "a", Bound: 1, MaxBound: 4, Priority: schema.Low})
	device.Parameters[schema.Low] = schema.Parameters{Level: 1, Reason: schema.ReasonOverload}
	device.Write(apitest.Readings{"a": 1.0})
	for site := range hosts {
		c.Nodes[2].SetMode(site, apitest.Isolated)
	}
	for _, node := range c.Nodes {
		node.SetMode("site20", apitest.Isolated)
	}
	output, err := printStatus("")
	expect.Equal(t, "error", fmt.Sprint(err), "no replica is ready for: site20")
	_, findings, _ := strings.Cut(output, "details\n")
	expect.Equal(t, "findings", findings, ` site20 NO READY REPLICA (site20: no quorum)
 site20 NOT READY on twin-1 (site20: no quorum)
 site20 NOT READY on twin-2 (site20: no quorum)
 site00, site01, site02, site03, site04 and 35 more NOT READY on twin-3 (site00: no quorum)
 site09 low lanes are widened
`)
	if output := expect.Must(printStatus("site09")); !strings.HasPrefix(output, "site site09: 1 devices") {
		t.Errorf("the status of one site is %q, expected its details", output)
	}
}
