package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func setOutdated(_ int, options *api.Options) {
	options.MayBeOutdated = func(string) bool { return true }
}

func TestOutdatedNodeRefusesNothingThatALaterRevisionCanAllow(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, otherSite: {0}}, setOutdated)
	c.AddDevice(site, "wtg1").Write(readings{"speed": 1.0})
	for _, test := range []struct{ token, pattern string }{
		{"added", site + "/*/speed"}, {apitest.ReadToken, "added/*/speed"}, {apitest.ReadToken, "a*/*/speed"},
		{apitest.ScopedToken, "added/*/speed"},
	} {
		_, err := c.NewClient(test.token).GetValues(t.Context(), test.pattern)
		apitest.ExpectError(t, err, connect.CodeUnavailable, "not in this twin's revision")
	}
	expect.Must(c.NewClient(apitest.ReadToken).GetValues(t.Context(), site+"/*/speed"))
}

func TestOutdatedNodeAloneRemovesNoSiteOfAStream(t *testing.T) {
	f := newSharedFleet(t, func(index int, options *api.Options) {
		if index == 1 {
			setOutdated(index, options)
		}
	})
	log := subscribeToFleet(t, f)
	log.waitForSites("0 ", nil)
	outdatedTokens := apitest.ListTokens()
	for index := range sharedSiteCount - 1 {
		outdatedTokens[0].Sites = append(outdatedTokens[0].Sites, getSharedSite(index))
	}
	f.Nodes[1].Server.SetAccounts(outdatedTokens, nil)
	f.Nodes[2].Stop()
	f.Nodes[0].Stop()
	log.waitForSites("0 unavailable ", nil)
}
