package api_test

import (
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestForwardedStreamPrefersAReplicaThatHoldsItsCursor(t *testing.T) {
	// The forwarding node chooses its first replica at random.
	for holder := range 6 {
		c := apitest.NewFleet(t, 4, map[string][]int{site: {0, 1, 2}})
		device := c.AddDevice(site, "a")
		request := &apiv1.SubscribeRequest{Streams: []string{"fenmark/a/speed"}}
		ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
		stream := expect.Must(stub.Subscribe(ctx, request))
		expect.Equal(t, "has a snapshot", stream.Receive(), true)
		request.Cursors = [][]byte{stream.Msg().Progress.Cursor}
		device.Write(readings{"speed": 14.0})
		for index, node := range c.Nodes[:3] {
			if index != holder%3 {
				node.RestoreSnapshot(site)
			}
		}
		ctx, stub = c.Nodes[3].NewStub(apitest.ReadToken)
		stream = expect.Must(stub.Subscribe(ctx, request))
		expect.Equal(t, "has a message", stream.Receive(), true)
		expect.Equal(t, "has Missed", stream.Msg().Progress.Missed != nil, false)
	}
}
