package sparkplug

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyASiteThatNoRunHasSeenIsBackfilledFromTheFirstStart(t *testing.T) {
	options := &Options{StateDirectory: t.TempDir(), Patterns: []string{"*/*/*"}}
	firstStart, restart := time.Unix(1000, 0), time.Unix(2000, 0)
	first := readKnownSites(options)
	first.addSite("without a file", firstStart)
	publisher := &sitePublisher{options: options, sites: first}
	publisher.node.site, publisher.node.startedAt = "north", first.addSite("north", firstStart)
	expect.NoError(t, publisher.saveState())

	for site, expected := range map[string]time.Time{"added": firstStart, "without a file": restart} {
		expect.Equal(t, "the start of "+site, readKnownSites(options).addSite(site, restart).Unix(), expected.Unix())
	}
	options.Patterns = []string{"*/*/power"}
	expect.Equal(t, "the start with other patterns", readKnownSites(options).addSite("added", restart), restart)
}
