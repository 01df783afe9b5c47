package uaclient

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRequestIsHalvedAfterEachSizeCodeAndOneHugeOperationLowersNoLimit(t *testing.T) {
	for _, code := range sizeCodes {
		limit, requestCount := &batchLimit{stated: 64}, 0
		sendOperations := func(sizes ...int) []int {
			requestCount = 0
			return expect.Must(sendBatches(limit, sizes, func(batch []int) ([]int, error) {
				if requestCount++; len(batch)*slices.Max(batch) > 20 {
					return nil, code
				}
				return batch, nil
			}, func(ua.StatusCode) int { return -1 }))
		}
		expect.Equal(t, "the results", sendOperations(1, 99, 1, 2), []int{1, -1, 1, 2})
		expect.Equal(t, "the limit", limit.getCount(), 64)
		for _, expectedCount := range []int{6, 4} {
			expect.Equal(t, "the number of results", len(sendOperations(slices.Repeat([]int{1}, 64)...)), 64)
			expect.Equal(t, "the number of requests", requestCount, expectedCount)
		}
	}
}

// newStructureClient knows a structure with a union, a matrix and an optional field, whose encoding is ns=1;i=1.
func newStructureClient() *Client {
	newField := func(name string, dataType *ua.NodeID, rank int32) *ua.StructureField {
		return &ua.StructureField{Name: name, DataType: dataType, ValueRank: rank, IsOptional: name == "Option"}
	}
	byteType, union := ua.NewNumericNodeID(0, id.Byte), ua.NewNumericNodeID(1, 2)
	c := New(Options{})
	c.types.Load().types = map[string]dataType{
		"ns=1;i=1": {definition: &ua.StructureDefinition{
			StructureType: ua.StructureTypeStructureWithOptionalFields,
			Fields: []*ua.StructureField{
				newField("Choice", union, -1), newField("Option", byteType, -1), newField("Grid.X", byteType, 2),
			},
		}},
		union.String(): {definition: &ua.StructureDefinition{
			StructureType: ua.StructureTypeUnion,
			Fields:        []*ua.StructureField{newField("A", byteType, -1), newField("B", byteType, 1)},
		}},
	}
	return c
}

func decodeStructure(t *testing.T, body []byte) ([]Member, error) {
	var object ua.ExtensionObject
	expect.Must(object.Decode(append([]byte{1, 1, 1, 0, 1, byte(len(body)), 0, 0, 0}, body...)))
	return newStructureClient().Decode(t.Context(), &object)
}

var structureBody = []byte{
	0, 0, 0, 0, // Option is absent.
	2, 0, 0, 0, 2, 0, 0, 0, 7, 8, // Choice is B.
	2, 0, 0, 0, 2, 0, 0, 0, 1, 0, 0, 0, 5, 6, // Grid.X has 2 x 1 elements.
}

func TestStructureIsDecodedByItsDefinitionOrRefused(t *testing.T) {
	expect.Equal(t, "the members", fmt.Sprint(expect.Must(decodeStructure(t, structureBody))),
		"[{Choice.B[0] 7} {Choice.B[1] 8} {Grid_X[0][0] 5} {Grid_X[1][0] 6}]")
	for size := range len(structureBody) + 2 {
		if _, err := decodeStructure(t, append(slices.Clone(structureBody), 0)[:size]); size != len(structureBody) {
			expect.Equal(t, fmt.Sprintf("whether a body of %d bytes is refused", size), err != nil, true)
		}
	}
}

func FuzzStructure(f *testing.F) {
	f.Add(structureBody)
	f.Fuzz(func(t *testing.T, body []byte) {
		if members, _ := decodeStructure(t, body[:min(len(body), 255)]); len(members) > len(body) {
			t.Errorf("%d bytes have %d members", len(body), len(members))
		}
	})
}

// newSubscribedClient has one item, with handle 1 and a queue of 2 values, whose next message is 5.
func newSubscribedClient(options Options) (*Client, *subscription, *Item) {
	c, s := New(options), &subscription{ID: 1, NextSequence: 5}
	item := &Item{Node: ua.NewStringNodeID(1, "a"), SubscriptionID: 1, Handle: 1, QueueSize: 2}
	c.session.Token, c.session.Subscriptions, c.session.Items[1] = ua.NewByteStringNodeID(0,
		[]byte{1}), []*subscription{s}, item
	return c, s, item
}

// addValues adds a message with a value at each of timesS, and returns which of them have OverflowBits.
func addValues(t *testing.T, c *Client, sequence uint32, timesS ...int64) (hasOverflow []bool) {
	changes, message := &ua.DataChangeNotification{}, &Message{}
	for _, timeS := range timesS {
		changes.MonitoredItems = append(changes.MonitoredItems,
			&ua.MonitoredItemNotification{ClientHandle: 1, Value: &ua.DataValue{SourceTimestamp: time.Unix(timeS, 0)}})
	}
	s := c.session.Subscriptions[0]
	expect.NoError(t, c.recoverMessages(t.Context(), s, sequence, nil), c.addMessage(s, message,
		&ua.NotificationMessage{SequenceNumber: sequence, NotificationData: []*ua.ExtensionObject{{Value: changes}}}))
	return mapSlice(message.Changes, func(change Change) bool { return change.Value.Status == OverflowBits })
}

func TestLostMessagesAreCountedAndMarkTheNextValue(t *testing.T) {
	c, _, _ := newSubscribedClient(Options{})
	expect.Equal(t, "the marks of message 5", addValues(t, c, 5, 1), []bool{false})
	expect.Equal(t, "the marks of its duplicate", addValues(t, c, 5, 1), []bool{})
	expect.Equal(t, "the marks of message 8", addValues(t, c, 8, 2, 3), []bool{true, false})
	expect.Equal(t, "the number of losses", c.TakeLossCount(), 2)
}

func TestFullQueueAfterAReconnectionCountsAsAnOverflow(t *testing.T) {
	for _, expected := range [][]bool{{false}, {true, false}} {
		c, s, _ := newSubscribedClient(Options{})
		s.isResumed = true
		expect.Equal(t, "the marks", addValues(t, c, 5, []int64{1, 2}[:len(expected)]...), expected)
		expect.Equal(t, "the number of losses", c.TakeLossCount(), uint64(len(expected)-1))
	}
}

func TestSavedSessionHasItsSequenceOnlyAfterAStopAndAppliesOnlyToItsURL(t *testing.T) {
	for isFinal, expected := range map[bool]uint32{true: 5, false: 0} {
		options := Options{URL: "a", Directory: t.TempDir(), KeepsSession: true, Logger: slog.New(slog.DiscardHandler)}
		c, _, item := newSubscribedClient(options)
		c.PrepareCommit().Finish()
		addValues(t, c, 5, 1)
		c.saveSession(isFinal)
		loaded := New(options).session
		expect.Equal(t, "the token", loaded.Token.String(), c.session.Token.String())
		expect.Equal(t, "the node", loaded.Items[1].Node.String(), item.Node.String())
		expect.Equal(t, "NextSequence", loaded.Subscriptions[0].NextSequence, expected)
		options.URL = "b"
		expect.Equal(t, "HasItems at another URL", New(options).HasItems(), false)
	}
}

func TestOnlyAnEqualValueWithItsTimestampIsARepeat(t *testing.T) {
	var message Message
	var item Item
	var repeats []bool
	for _, number := range []int64{1, 1, 2} {
		message.addChange(&item, &ua.DataValue{Value: ua.MustVariant(number), SourceTimestamp: time.Unix(1, 0)}, false)
		repeats = append(repeats, message.Changes[len(repeats)].IsRepeat)
	}
	expect.Equal(t, "IsRepeat", repeats, []bool{false, true, false})
}

func TestMessagesThatTheServerHasDroppedAfterACrashAreCounted(t *testing.T) {
	for firstSequence, expected := range map[uint32]uint64{5: 0, 7: 1} {
		options := Options{URL: "a", Directory: t.TempDir(), KeepsSession: true, Logger: slog.New(slog.DiscardHandler)}
		c, s, _ := newSubscribedClient(options)
		s.Key = 1
		c.saveSession(false)
		expect.NoError(t, c.PrepareCommit().Save())
		c = New(options)
		addValues(t, c, firstSequence, 1)
		expect.Equal(t, "the number of losses", c.TakeLossCount(), expected)
	}
}

func TestUncheckedChangeDelaysOnlyItsOwnItemAndTheCommitWhenTheConnectionEnds(t *testing.T) {
	c, s, slow := newSubscribedClient(Options{})
	s.CommittedSequence = s.NextSequence
	value, other := &ua.DataValue{Value: ua.MustVariant(1.0)}, &Item{}
	c.messages = []*Message{{Changes: []Change{
		{Item: slow, Value: value, unitProperty: slow.Node}, {Item: other, Value: value},
		{Item: slow, Value: &ua.DataValue{Status: ua.StatusBadSensorFailure}},
	}}}
	c.queueRound(c.getNextSequences())
	s.NextSequence++
	listItems := func(messages []*Message) []*Item {
		return mapSlice(messages[0].Changes, func(change Change) *Item { return change.Item })
	}
	expect.Equal(t, "whether only the other item passes",
		slices.Equal(listItems(c.releaseMessages(true)), []*Item{other}), true)
	expect.Equal(t, "whether there is a commit", c.PrepareCommit() != nil, false)
	c.applyCheck(&valueCheck{poll: &poll{}, lastOrdinal: c.lastOrdinal}, slow, Unit{})
	expect.Equal(t, "whether both of its changes follow",
		slices.Equal(listItems(c.releaseMessages(false)), []*Item{slow, slow}), true)
	expect.Equal(t, "whether there is a commit then", c.PrepareCommit() != nil, true)
}

func TestEarlyCheckCoversOnlyARoundThatHasArrivedWithinARoundTripOfItsStart(t *testing.T) {
	for age, expected := range map[time.Duration]bool{-time.Hour: false, time.Minute: true, 2 * time.Hour: false} {
		c, _, item := newSubscribedClient(Options{})
		c.minReadDuration.Store(int64(time.Hour))
		c.messages = []*Message{{Changes: []Change{
			{Item: item, Value: &ua.DataValue{Value: ua.MustVariant(1.0)}, unitProperty: item.Node},
		}}}
		c.queueRound(nil)
		item.metadata.property = item.Node
		check := &valueCheck{poll: &poll{metadataRead: newMetadataRead([]*Item{item})}, startedAt: time.Now().Add(-age)}
		check.start(t.Context(), func(context.Context, *poll) error { return nil })
		c.adoptEarlyCheck(check)
		expect.Equal(t, fmt.Sprint("whether a check of the age ", age, " counts"), item.requestedOrdinal == 1, expected)
	}
}

func TestEarlyCheckReadsOnlyItemsThatHaveJustChanged(t *testing.T) {
	c, _, item := newSubscribedClient(Options{PublishingInterval: time.Hour})
	c.minReadDuration.Store(int64(time.Hour))
	item.metadata.property = item.Node
	expect.Equal(t, "whether an idle item is read", c.startEarlyCheck(t.Context()) != nil, false)
}
