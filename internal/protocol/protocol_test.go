package protocol

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

var testDirective = Directive{
	Revision:    9,
	AsOfFloorMs: 1 << 41, FollowsRollback: true,
	Status: Refused,
	Reason: "name in use",
	Controls: []ChannelControl{
		{Channel: 3, Guards: []float64{-1, 13.2}}, {Channel: 300, LeaseBound: 0.005, LeaseExpiryMs: 1 << 41},
	},
	Epoch:      1 << 63,
	Checkpoint: Checkpoint{InstallationID: 7, TimestampScope: 1 << 31, EndIndex: 300, TimeMs: 1 << 41},
}

func listTestControls(t testing.TB) []Control {
	uploaded, err := schema.New([]schema.Channel{{Name: "rotor_speed", Bound: 0.02, MaxBound: 0.08}})
	if err != nil {
		t.Fatal(err)
	}
	extents := Extents{Rows: rangeset.Range{Start: 7, End: 1 << 40}, List: []Extent{
		{Start: 2, Ends: [...]uint64{5, 0, 3}, MinMs: 1 << 41, MaxMs: 1 << 42, IsLost: true, IsUncertain: true},
		{Start: 3, Ends: [...]uint64{0, 4, 0}, MinMs: 7, MaxMs: 9, IsEstimated: true},
		{
			Start:     9,
			Ends:      [...]uint64{0, 10, 0},
			MinMs:     1,
			MaxMs:     1,
			Channels:  rangeset.Set{{Start: 1, End: 3}},
			IsRefused: true,
		},
	}}
	return []Control{
		&Register{
			CodecVersion: 1, InstallationID: 1 << 63, BootCount: 200, SchemaHash: uploaded.Hash, Epoch: 5,
			Runs: []Run{
				{ID: 1 << 63, Number: 3, Lists: []RunList{{0, schema.Hash{1}}, {40, uploaded.Hash}}},
				{ID: 9, ParentID: 8, Number: 200, FirstIndex: 1 << 40, ParentEnd: RunTruncated},
			},
			Extents: extents,
		},
		&extents,
		&Register{BootCount: 3, LegacyStart: LegacyStart{
			BootNonce: 1 << 31, EarlierBoots: []Boot{{Count: 2, Nonce: 9}}, CleanFromCount: 300,
			StartTimes: StartTimes{EarlierRowsLastMs: 1 << 41, FirstRowMs: 7},
		}},
		&Checkpoint{TimestampScope: 3, EndIndex: 1 << 40, BootCount: 2, TimeMs: 1 << 41},
		&SpoolEnd{End: RowPosition{BootCount: 2, Index: 300}, TimeMs: 1_800_000_000_000},
		&RefusedRows{
			Start: RowPosition{1, 2}, LaneEnds: [schema.PriorityCount]RowPosition{1: {3, 4}}, FromMs: 5, ToMs: 1 << 41,
			SchemaHash: uploaded.Hash, Channels: rangeset.Set{{Start: 1, End: 3}, {Start: 7, End: 8}},
		},
		&LostRange{Start: RowPosition{1, 2}, End: RowPosition{3, 1 << 40}},
		&SchemaUpload{Schema: uploaded}, &LostRange{FromMs: -5, ToMs: 1 << 41},
	}
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, control := range listTestControls(t) {
		if parsed, err := ParseControl(control.Append(nil)); err != nil || !reflect.DeepEqual(parsed, control) {
			t.Errorf("%T: parsed = %+v, err = %v", control, parsed, err)
		}
	}
	if parsed, err := ParseDirective(testDirective.Append(nil)); err != nil ||
		!reflect.DeepEqual(parsed, testDirective) {
		t.Errorf("directive: parsed = %+v, err = %v", parsed, err)
	}
	for _, header := range []SegmentHeader{{Priority: schema.Low},
		{Priority: schema.Normal, Backfill: true, SchemaHash: schema.Hash{1, 2}},
		{Priority: schema.Low, TimestampScope: 1 << 31},
		{
			Priority: schema.Low, Backfill: true, TimestampScope: 1, Era: 2,
			BootCount: 3, BootNonce: 4, CleanFromCount: 2,
		},
		{Backfill: true, SchemaHash: schema.Hash{3}, TimestampScope: 1, BootCount: 300}} {
		if parsed, frame, err := ParseSegmentHeader(append(header.Append(nil), 42)); err != nil || parsed != header ||
			!bytes.Equal(frame, []byte{42}) {
			t.Errorf("header: parsed = %+v, frame = %v, err = %v", parsed, frame, err)
		}
	}
	status := GatewayStatus{
		Forecast: HistoryForecast{CompletionS: 300, LossS: 20},
		Name:     "gateway-1", DeviceCount: 600, CapacityKbps: 4000, NameConflicts: 2, LeasesAllowed: true,
		ModelSavingPercent: 100,
	}
	if parsed := ReadGatewayStatus(wire.NewReader(status.Append(nil))); !reflect.DeepEqual(parsed, status) {
		t.Errorf("status: parsed = %+v", parsed)
	}
}

func TestOtherVersionIsRefused(t *testing.T) {
	payload := listTestControls(t)[0].Append(nil)
	payload[0]++
	if _, err := ParseControl(payload); err == nil || !strings.Contains(err.Error(), "version 6 is not supported") {
		t.Errorf("err = %v", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testDirective.Append(nil))
	for _, control := range listTestControls(f) {
		f.Add(control.Append(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if control, err := ParseControl(payload); err == nil {
			if _, err := ParseControl(control.Append(nil)); err != nil {
				t.Fatalf("accepted control message does not survive encoding: %v", err)
			}
		}
		if directive, err := ParseDirective(payload); err == nil {
			if _, err := ParseDirective(directive.Append(nil)); err != nil {
				t.Fatalf("accepted directive does not survive encoding: %v", err)
			}
		}
		if tags, frame, err := ParseRowTags(payload); err == nil {
			if again, _, _ := ParseRowTags(append(AppendRowTags(nil, tags), frame...)); !slices.Equal(again, tags) {
				t.Errorf("tags %v were parsed again as %v", tags, again)
			}
		}
		if header, _, err := ParseSegmentHeader(payload); err == nil && header.Priority >= schema.PriorityCount {
			t.Fatalf("accepted priority %v", header.Priority)
		}
	})
}
