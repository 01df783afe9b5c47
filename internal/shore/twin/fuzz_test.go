package twin

import (
	"bytes"
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// FuzzApply passes arbitrary bytes as a control message, a frame and a command.
func FuzzApply(f *testing.F) {
	device := newTestDevice(f, "a", newTestChannels())
	command := Command{
		RequestID: "r", IssuedMs: startMs, Operation: RequestLease, Streams: []Stream{speedStream}, Bound: 0.01,
		Duration: time.Minute,
	}
	f.Add(command.Append(nil))
	f.Add(device.register.Append(nil))
	f.Add(device.encodeLoss(startMs, startMs+1000).Payload)
	f.Add((&protocol.LostRange{FromMs: math.MinInt64, ToMs: math.MaxInt64}).Append(nil))
	f.Add(device.startSegment(schema.High, false).encodeTimes(startMs, 1).Payload)
	f.Fuzz(func(t *testing.T, data []byte) {
		site := newFixture(t, Options{Parallelism: 1})
		site.addDevice("a")
		site.reportCapacity(true)
		input := Input{Commands: [][]byte{data}}
		for number := range uint32(2) {
			input.Messages = append(input.Messages, protocol.Message{
				Segment: protocol.SegmentID{Device: "a", Incarnation: 1, Number: 1 - number}, Payload: data,
			})
		}
		site.applyInput(input)
		site.readHistory("a", "speed", math.MinInt64, math.MaxInt64)
		snapshot := site.takeSnapshot()
		site.restoreSnapshot(snapshot)
		expect.Equal(t, "snapshot after a restore", site.takeSnapshot(), snapshot)
	})
}

// FuzzRestore expects a failed Restore to leave the state unchanged.
func FuzzRestore(f *testing.F) {
	source := newFixture(f, Options{})
	source.runLive(source.addDevice("a").startSegment(schema.High, false), 1000)
	source.reportCapacity(true)
	source.execute(&Command{
		Operation: RequestLease, Streams: []Stream{speedStream}, Bound: 0.01, Duration: time.Minute,
	})
	snapshot := source.takeSnapshot()
	for length := 0; length < len(snapshot); length += 97 {
		f.Add(snapshot[:length])
	}
	f.Add(snapshot)
	f.Fuzz(func(t *testing.T, data []byte) {
		site := New("site", source.store, Options{})
		if err := site.Restore(bytes.NewReader(data)); err != nil {
			expect.Equal(t, "status", site.GetStatus(), Status{})
		}
	})
}
