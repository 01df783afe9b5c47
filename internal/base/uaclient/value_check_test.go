package uaclient

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uasc"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// connectToBatchServer returns a client whose server answers the Reads only when concurrentCount are outstanding, and
// the number of nodes in each Read. Each node has a unit's property without a name.
func connectToBatchServer(t *testing.T, concurrentCount int) (*Client, <-chan int) {
	listener, sizes := expect.Must(uacp.Listen(t.Context(), "opc.tcp://127.0.0.1:0", nil)), make(chan int, 100)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		conn := expect.Must(listener.Accept(t.Context()))
		defer func() { _ = conn.Close() }()
		channel := expect.Must(
			uasc.NewServerSecureChannel("", conn, opcua.DefaultClientConfig(), make(chan error, 1), 1, 1, 1))
		header := &ua.ResponseHeader{ServiceDiagnostics: &ua.DiagnosticInfo{}, AdditionalHeader: &ua.ExtensionObject{
			TypeID: ua.NewTwoByteExpandedNodeID(0),
		}}
		responses := map[uint32]*ua.ReadResponse{}
		for message := channel.Receive(t.Context()); message.Err == nil; message = channel.Receive(t.Context()) {
			switch request := message.Request().(type) {
			case *ua.TranslateBrowsePathsToNodeIDsRequest:
				target := &ua.BrowsePathTarget{TargetID: ua.NewTwoByteExpandedNodeID(1)}
				_ = channel.SendResponseWithContext(t.Context(), message.RequestID,
					&ua.TranslateBrowsePathsToNodeIDsResponse{ResponseHeader: header, Results: slices.Repeat(
						[]*ua.BrowsePathResult{{Targets: []*ua.BrowsePathTarget{target}}}, len(request.BrowsePaths))})
			case *ua.ReadRequest:
				sizes <- len(request.NodesToRead)
				responses[message.RequestID] = &ua.ReadResponse{
					ResponseHeader: header, Results: slices.Repeat([]*ua.DataValue{{}}, len(request.NodesToRead)),
				}
			}
			if len(responses) == concurrentCount {
				for requestID, response := range responses {
					_ = channel.SendResponseWithContext(t.Context(), requestID, response)
				}
				clear(responses)
			}
		}
	}()
	c := New(Options{URL: "opc.tcp://" + listener.Addr().String(), Timeout: time.Minute})
	t.Cleanup(c.closeChannel)
	expect.NoError(t, c.dial(t.Context()))
	expect.NoError(t, c.openSecureChannel(t.Context(), opcua.DefaultClientConfig()))
	return c, sizes
}

func TestCheckSendsTheReadsOfItsUnitsAtOnce(t *testing.T) {
	c, sizes := connectToBatchServer(t, maxUnitRequestCount)
	c.limits.read.stated = 50
	units := slices.Repeat([]nodeUnit{{Unit: unknownUnit, property: ua.NewTwoByteNodeID(1)}}, 152)
	check := &valueCheck{poll: &poll{metadataRead: metadataRead{units: units}}}
	expect.NoError(t, c.runValueCheck(t.Context(), check, nil), check.unitErr)
	expect.Equal(t, "the number of Reads", len(sizes), 4)
	expect.Equal(t, "whether a unit is unread", slices.ContainsFunc(units, nodeUnit.IsPending), false)
}

func TestPeriodicReadOfUnitsHasSmallResponses(t *testing.T) {
	c, sizes := connectToBatchServer(t, 1)
	c.limits.read.stated, c.limits.translate.stated = maxNodesPerRead, maxOperationsPerRequest
	read := newMetadataRead(
		slices.Repeat([]*Item{{Node: ua.NewTwoByteNodeID(1), metadata: metadata{types: new(typeCache)}}}, 250))
	expect.NoError(t, c.runMetadataRead(t.Context(), &read))
	expect.Equal(t, "the number of units", len(read.units), 250)
	expect.Equal(t, "the size of the first Read", <-sizes, maxOperationsPerRequest)
}

// queueChanges queues a round with a change of each of items.
func queueChanges(c *Client, items ...*Item) {
	c.messages = []*Message{{Changes: mapSlice(items, func(item *Item) Change {
		value := &ua.DataValue{Value: ua.MustVariant(1.0)}
		return Change{Item: item, Value: value, unitProperty: ua.NewTwoByteNodeID(1)}
	})}}
	c.queueRound(nil)
}

func TestItemWaitsFromTheArrivalOfItsChangeUntilItsRelease(t *testing.T) {
	c, _, item := newSubscribedClient(Options{})
	queueChanges(c, item)
	expect.Equal(t, "the items in a waiting round", c.ListWaitingItems(), map[*Item]bool{item: false})
	c.rounds[0].queuedAt = time.Now().Add(-time.Hour)
	expect.Equal(t, "whether the round states its wait", c.releaseMessages(false)[0].QueueDelay >= time.Hour, true)
	expect.Equal(t, "the items after that round", c.ListWaitingItems(), map[*Item]bool{item: true})
	c.applyCheck(&valueCheck{poll: &poll{}, lastOrdinal: c.lastOrdinal}, item, Unit{})
	c.releaseMessages(false)
	expect.Equal(t, "the items after the check", c.ListWaitingItems(), map[*Item]bool{})
}

func TestEarlyCheckReadsAnIdleItemOfHighPriorityOnlyOnADistantServer(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{200 * time.Millisecond: false, time.Second: true} {
		c, _, item := newSubscribedClient(Options{PublishingInterval: time.Hour})
		c.minReadDuration.Store(int64(roundTrip))
		item.metadata.property, item.HasHighPriority = item.Node, true
		check := c.startEarlyCheck(t.Context())
		expect.Equal(t, fmt.Sprint("whether it is read at ", roundTrip), check != nil, expected)
	}
}

// On a server that is 0.7 s away, the round trip of the other node's check makes the high value stale.
func TestConfirmedValueOfHighPriorityAwaitsNoOtherCheck(t *testing.T) {
	c, _, high := newSubscribedClient(Options{})
	c.minReadDuration.Store(int64(time.Hour))
	high.HasHighPriority = true
	queueChanges(c, high, &Item{})
	c.applyCheck(&valueCheck{poll: &poll{}, lastOrdinal: c.lastOrdinal}, high, Unit{})
	expect.Failure(t, len(c.releaseMessages(false)) == 0, "the whole round waits")
}
