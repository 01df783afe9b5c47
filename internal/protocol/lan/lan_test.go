package lan

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func listMessages() []Message {
	return []Message{
		&Hello{
			Incarnation:      1 << 63,
			ChannelCounts:    [3]uint32{12, 0, 300},
			AllowsDecimation: [3]bool{true, false, true},
			Steps:            [3]Step{{Level: 2, Decimated: true}, 2: {Level: 7, Shed: true}},
		},
		&Report{Lanes: [3]LaneReport{{IsEmpty: true}, 2: {
			KeyframeSize:  70,
			Age:           9 * time.Second,
			SourceDelay:   time.Second,
			RowRate:       0.25,
			FrameOverhead: 3,
			DecimatedSize: 20.5,
			TopLevel:      1,
			Levels:        [8]LevelCost{{Rate: 100, Backlog: 900}, {Rate: 60.5, Backlog: 500}},
		}}},
		&Frame{
			Class: ClassBackfill, Segment: 70000, Sequence: 1 << 40, RowCount: 5,
			Payload: bytes.Repeat([]byte{7}, 5000),
		},
		&Close{Segment: 9},
		&Ping{SentMs: 70_000},
		&Status{BackfillPending: 1, SpoolLost: 2, TimestampsRefused: 3},
		&LinkAnswer{LinkUp: true, DeviceCount: 2, SaveDelay: 650 * time.Millisecond, IsDisturbed: true, LinkRank: 1},
		&LinkAnswer{HasPassedTrial: true},
		&LinkAnswer{IsFaster: true},
		&LinkQuery{HasLateFrames: true},
		&LinkQuery{IsStarved: true},
		&Heartbeat{
			ClusterTimeLowerMs: 1_800_000_000_000, UncertaintyMs: 620, LinkUp: true, LinkRank: 2, BackfillCredit: 4000,
			DeviceCount: 600, DeviceTimeMs: 70_150, InputAge: 80 * time.Millisecond,
			Allocations: [3]Allocation{2: {
				Step: Step{Level: 4, Shed: true}, Reason: schema.ReasonOverload, Decision: 65535,
				MaxInterval: 9 * time.Second, WaitsForRequest: true, RequestedSpan: 4 * time.Second,
			}},
			Saved: []Saved{{Segment: 1, NextSequence: 300}},
		},
		&Reject{Segment: 4},
		&Directive{Payload: []byte{1, 2}},
		&Refuse{Reason: "name is in use"},
	}
}

func TestReaderReturnsEveryMessage(t *testing.T) {
	var stream []byte
	for _, message := range listMessages() {
		stream = Append(stream, message)
	}
	reader := NewReader(iotest.OneByteReader(bytes.NewReader(stream)))
	for _, expected := range listMessages() {
		if actual, err := reader.Read(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Read() = %+v, %v; expected %+v", actual, err, expected)
		}
	}
	if _, err := reader.Read(); !errors.Is(err, io.EOF) {
		t.Fatalf("Read() at the end = %v, expected io.EOF", err)
	}
}

func TestReaderNamesTheCauseOfBadInput(t *testing.T) {
	for cause, stream := range map[string][]byte{
		"exceeds the limit": {255, 255, 255, 255},
		"unexpected EOF":    {9, 0, 0, 0, kindClose},
		"kind 99":           {1, 0, 0, 0, 99},
		"version 2":         {2, 0, 0, 0, kindHello, 2},
		"trailing":          {3, 0, 0, 0, kindClose, 1, 1},
	} {
		if _, err := NewReader(bytes.NewReader(stream)).Read(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Read(%v) = %v, expected an error containing %q", stream, err, cause)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range listMessages() {
		f.Add(Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, _, err := new(Decoder).Decode(data)
		if err != nil {
			return
		}
		again, _, err := new(Decoder).Decode(Append(nil, message))
		if err != nil || !reflect.DeepEqual(message, again) {
			t.Fatalf("%+v was decoded again as %+v, %v", message, again, err)
		}
	})
}
