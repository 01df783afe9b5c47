package api_test

import (
	"testing"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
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

func TestHostThatLacksAGrantEndsNoForwardedStream(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{site: {0}, otherSite: {1}})
	for _, name := range []string{site, otherSite} {
		c.AddDevice(name, "wtg1").Write(readings{"speed": 1.0})
	}
	outdatedTokens := apitest.ListTokens()
	outdatedTokens[0].Sites = []string{site}
	c.Nodes[1].Server.SetAccounts(outdatedTokens, nil)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	stream := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/speed"}}))
	for hasValues := false; !hasValues; {
		if !stream.Receive() {
			t.Fatalf("the stream has ended with %v", stream.Err())
		}
		if progress := stream.Msg().GetProgress(); progress.GetSite() == otherSite {
			c.Nodes[1].Server.SetAccounts(apitest.ListTokens(), nil)
			hasValues = len(stream.Msg().Values) > 0
		}
	}
}
