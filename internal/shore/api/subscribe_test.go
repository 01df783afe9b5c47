package api_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// subscribe returns a stream of the channel temperature, and its first message.
func subscribe(
	t *testing.T, node *apitest.Node, cursors ...[]byte,
) (*connect.ServerStreamForClient[apiv1.SubscribeResponse], *apiv1.SubscribeResponse) {
	t.Helper()
	ctx, stub := node.NewStub(apitest.ReadToken)
	stream, err := stub.Subscribe(ctx,
		&apiv1.SubscribeRequest{Streams: []string{"fenmark/*/temperature"}, Cursors: cursors})
	expect.NoError(t, err)
	return stream, receiveUntil(t, stream, func(*apiv1.SubscribeResponse) bool { return true })
}

// describeMessage lists a message's announcements and the bounds of its values, in order.
func describeMessage(message *apiv1.SubscribeResponse) (lines []string) {
	for _, announcement := range message.Announcements {
		line := announcement.Kind.String()
		for _, change := range announcement.Changes {
			line += fmt.Sprint(" ", change.OldBound, " ", change.NewBound)
		}
		lines = append(lines, line)
	}
	for _, value := range message.Values {
		lines = append(lines, fmt.Sprint("value ", value.Bound))
	}
	return lines
}

func TestP5AnnouncementsStayBetweenTheirValues(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	_, first := subscribe(t, c.Nodes[0])
	for _, level := range []uint8{0, 2, 2, 0} {
		device.Parameters[schema.Low].Level, device.Parameters[schema.High].Level = level, level
		device.Write(readings{"temperature": 60.0, "speed": 1.0})
	}
	// All four entries are waiting when the subscription resumes, so it could coalesce them.
	stream, message := subscribe(t, c.Nodes[1], first.Progress.Cursor)
	lines := describeMessage(message)
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool {
		lines = append(lines, describeMessage(message)...)
		return len(lines) >= 6
	})
	expect.Equal(t, "messages", lines, []string{
		"value 0.1", "ANNOUNCEMENT_KIND_WIDEN 0.1 0.4", "value 0.4", "value 0.4", "ANNOUNCEMENT_KIND_NARROW 0.4 0.1",
		"value 0.1",
	})
}

func TestP5SnapshotRestatesAnnouncements(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	device.Parameters[schema.Low].Level = 1
	device.Write(readings{"temperature": 60.0})
	device.SetParameters(schema.Low, schema.Parameters{Level: 1, Shed: true})
	_, message := subscribe(t, c.Nodes[0])
	expect.Equal(t, "snapshot", describeMessage(message), []string{
		"ANNOUNCEMENT_KIND_WIDEN 0.1 0.2", "ANNOUNCEMENT_KIND_SHED", "value 0.2",
	})
	expect.Equal(t, "stale flag", message.Values[0].Stale, true)
}

func TestCursorThatNoLongerAppliesGetsSnapshotAndMissedRange(t *testing.T) {
	c, other := apitest.New(t), apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	_, first := subscribe(t, c.Nodes[0])
	for range 3 {
		device.Write(readings{"temperature": 60.0})
		c.RunIdle(10 * time.Second)
	}
	// other has a different log that reaches the cursor's index.
	other.Advance(time.Hour)
	other.AddDevice(site, "wtg1")
	for _, node := range []*apitest.Node{c.Nodes[1], other.Nodes[0]} {
		_, message := subscribe(t, node, first.Progress.Cursor)
		progress := message.Progress
		expect.Equal(t, "snapshot flag", progress.Snapshot, true)
		expect.Equal(t, "missed range", []uint64{
			progress.Missed.GetAfterIndex(), progress.Missed.GetThroughIndex(),
		}, []uint64{first.Progress.Index, progress.Index})
	}

	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	for text, cursor := range map[string][]byte{
		"other arguments": first.Progress.Cursor, "malformed": first.Progress.Cursor[:5],
	} {
		err := receiveError(stub.Subscribe(ctx,
			&apiv1.SubscribeRequest{Streams: []string{"fenmark/*/*"}, Cursors: [][]byte{cursor}}))
		apitest.ExpectError(t, err, connect.CodeInvalidArgument, text)
	}
}

func TestCursorOfVersion3GetsASnapshotWithMissed(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	_, first := subscribe(t, c.Nodes[0])
	// The lag limits followed the version, the epoch, the site and the request's hash.
	offset := 1 + 8 + 1 + len(site) + 8
	cursor := append([]byte{3}, first.Progress.Cursor[1:offset]...)
	for _, limit := range schema.DefaultLagLimits() {
		cursor = binary.AppendVarint(cursor, int64(limit))
	}
	_, message := subscribe(t, c.Nodes[0], append(cursor, first.Progress.Cursor[offset:]...))
	expect.Equal(t, "snapshot flag", message.Progress.Snapshot, true)
	expect.Equal(t, "start of the missed range", message.Progress.Missed.GetAfterIndex(), first.Progress.Index)
}

func TestHeartbeatsNeedAQuorum(t *testing.T) {
	c := apitest.New(t)
	stream, _ := subscribe(t, c.Nodes[0])
	for range 3 {
		expect.Equal(t, "Receive", stream.Receive(), true)
	}
	c.Nodes[0].SetMode(site, apitest.Frozen)
	apitest.ExpectError(t, receiveError(stream, nil), connect.CodeUnavailable, "no quorum")
}

func TestShutdownEndsSubscriptionsAsUnavailable(t *testing.T) {
	c := apitest.New(t)
	stream, _ := subscribe(t, c.Nodes[0])
	expect.NoError(t, c.Nodes[0].Server.Shutdown(t.Context()))
	apitest.ExpectError(t, receiveError(stream, nil), connect.CodeUnavailable, "shutting down")
}

func TestSubscriberThatStopsReadingDelaysNoOneAndLearnsWhatItMissed(t *testing.T) {
	c := apitest.New(t)
	channels, row := make([]schema.Channel, schema.MaxChannelCount), readings{}
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprint("c", index)}
		row[channels[index].Name] = 1.0
	}
	device := c.AddDevice(site, "wtg1", channels...)
	c.Nodes[1].SetMode(site, apitest.Lagging)
	c.Nodes[2].SetMode(site, apitest.Lagging)
	open := func(pattern string) *connect.ServerStreamForClient[apiv1.SubscribeResponse] {
		ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
		stream, err := stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{pattern}})
		expect.NoError(t, err)
		expect.Equal(t, "first Receive", stream.Receive(), true)
		return stream
	}
	stalled, active := open("fenmark/*/*"), open("fenmark/*/c0")
	// 60 rows take 20 MB, far more than the socket buffers, and span more time than the ring.
	for range 60 {
		c.Advance(2 * time.Second)
		timeMs := device.Write(row)
		message := receiveUntil(t, active, func(message *apiv1.SubscribeResponse) bool {
			return len(message.Values) > 0
		})
		if message.Progress.Snapshot || message.Values[0].AsOf.AsTime().UnixMilli() != timeMs {
			t.Fatalf("the active subscriber received %v, expected the sample at %d", message, timeMs)
		}
	}
	lastIndex := stalled.Msg().Progress.Index
	message := receiveUntil(t, stalled, func(message *apiv1.SubscribeResponse) bool {
		if message.Progress.Missed == nil {
			lastIndex = message.Progress.Index
		}
		return message.Progress.Missed != nil
	})
	expect.Equal(t, "start of the missed range", message.Progress.Missed.AfterIndex, lastIndex)
	expect.Equal(t, "value count of the snapshot", len(message.Values), len(channels))
}

func TestUnpackedValueExpiresWhenItsLimitIsShortened(t *testing.T) {
	c := apitest.New(t)
	slow := schema.Channel{Name: "slow", Priority: schema.Low, Interval: 10 * time.Minute}
	kept := schema.Channel{Name: "kept", Priority: schema.Low, Interval: 10 * time.Minute}
	device := c.AddDevice(site, "wtg1", slow, kept)
	device.Write(readings{"slow": 1.0, "kept": 1.0})
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	stream := expect.Must(stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"fenmark/*/*"}}))
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool { return message.Progress.Snapshot })
	slow.Priority, slow.Interval = schema.High, time.Second
	device.Restart([]schema.Channel{slow, kept})
	device.Write(readings{"kept": 2.0})
	var expired []string
	receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool {
		expired = append(expired, message.ExpiredStreams...)
		return len(message.Values) > 0
	})
	expect.Equal(t, "expired streams", expired, []string{"fenmark/wtg1/slow"})
}
