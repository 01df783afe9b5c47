package sparkplug

import (
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyASiteThatNoRunHasSeenIsBackfilledFromTheFirstStart(t *testing.T) {
	options := &Options{StateDirectory: t.TempDir(), Patterns: []string{"*/*/*"}}
	firstStart, restart := time.Unix(1000, 0), time.Unix(2000, 0)
	first := readKnownSites(options, nil)
	first.addSite("without a file", firstStart)
	publisher := &sitePublisher{options: options, sites: first}
	publisher.node.site, publisher.node.startedAt = "north", first.addSite("north", firstStart)
	expect.NoError(t, publisher.saveState())

	for site, expected := range map[string]time.Time{"added": firstStart, "without a file": restart} {
		known := readKnownSites(options, nil)
		expect.Equal(t, "the start of "+site, known.addSite(site, restart).Unix(), expected.Unix())
	}
	for ownSite, expected := range map[string]time.Time{"north": firstStart, "of another token": restart} {
		known := readKnownSites(options, []*apiv1.Site{{Name: ownSite}, {Name: "added"}})
		expect.Equal(t, "the start beside "+ownSite, known.addSite("added", restart).Unix(), expected.Unix())
	}
	options.Patterns = []string{"*/*/power"}
	expect.Equal(t, "the start with other patterns", readKnownSites(options, nil).addSite("added", restart), restart)
}
