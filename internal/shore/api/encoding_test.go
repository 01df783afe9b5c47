package api

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

func TestValuesEncodeAsProtojsonDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timeMs := rapid.Int64Range(time.Time{}.UnixMilli(), 4e12)
		builder := valueBuilder{site: &site{name: "site", lagLimits: schema.DefaultLagLimits()}, nowMs: timeMs.Draw(t, "now")}
		response := &apiv1.GetValuesResponse{}
		for range rapid.IntRange(0, 3).Draw(t, "count") {
			channel := &schema.Channel{
				Name: rapid.String().Draw(t, "name"), Unit: rapid.String().Draw(t, "unit"), Bound: rapid.Float64Min(0).Draw(t, "nominal bound"),
				Priority: schema.Priority(rapid.IntRange(0, 2).Draw(t, "priority")), Kind: schema.Kind(rapid.IntRange(0, 2).Draw(t, "kind")),
				Interval: time.Duration(rapid.Int64Range(0, 1e12).Draw(t, "interval")),
			}
			response.Values = append(response.Values, builder.build(&liveValue{device: &twin.Device{Name: "device"}, channel: channel, Value: twin.Value{
				Value: schema.FloatValue(rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64).Draw(t, "value")), Bound: rapid.Float64Range(0, 1e300).Draw(t, "bound"),
				AsOfMs: timeMs.Draw(t, "as-of"), OriginMs: timeMs.Draw(t, "origin"),
				Quality: schema.Quality(rapid.IntRange(0, 3).Draw(t, "quality")), Shed: rapid.Bool().Draw(t, "shed"),
			}}))
		}
		expectProtojson(t, response)
	})
}

func TestHistoryEncodesAsProtojsonDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timeMs, count := rapid.Int64Range(time.Time{}.UnixMilli(), 4e12), rapid.IntRange(0, 2)
		response := &apiv1.GetHistoryResponse{NextPageToken: rapid.String().Draw(t, "token")}
		for range count.Draw(t, "series count") {
			series := &apiv1.Series{Stream: rapid.String().Draw(t, "stream"), Unit: rapid.String().Draw(t, "unit")}
			for range count.Draw(t, "element count") {
				series.Gaps = append(series.Gaps, convertGap(history.Gap{FromMs: timeMs.Draw(t, "from"), ToMs: timeMs.Draw(t, "to"), Reason: history.GapLost}))
				series.Samples = append(series.Samples, convertSample(&history.Sample{
					TimeMs: timeMs.Draw(t, "time"), Value: schema.FloatValue(rapid.Float64Range(-1e308, 1e308).Draw(t, "value")),
					Bound: rapid.Float64Range(0, 1e300).Draw(t, "bound"), Quality: schema.Good + schema.Quality(count.Draw(t, "quality")), Kind: schema.Kind(count.Draw(t, "kind")),
				}))
			}
			response.Series = append(response.Series, series)
		}
		expectProtojson(t, response)
	})
}

func expectProtojson(t *rapid.T, message proto.Message) {
	decode := func(text []byte, err error) (tree any) {
		if err != nil || json.Unmarshal(text, &tree) != nil {
			t.Fatalf("%s is not JSON: %v", text, err)
		}
		return tree
	}
	actual, expected := decode(jsonCodec("json").Marshal(message)), decode(protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message))
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("JSON is %v, expected %v", actual, expected)
	}
}

// The conversions between enumerations are arithmetic, so their orders must agree.
func TestEnumerationsAgree(t *testing.T) {
	for actual, expected := range map[any]any{
		convertPriority(schema.Low):                             apiv1.Priority_PRIORITY_LOW,
		convertKind(schema.Uint):                                apiv1.Kind_KIND_UINT,
		apiv1.Quality(schema.NoData):                            apiv1.Quality_QUALITY_NO_DATA,
		apiv1.Reason(schema.ReasonCount - 1):                    apiv1.Reason(len(apiv1.Reason_name) - 1),
		apiv1.Reason(schema.ReasonCapacityDrop):                 apiv1.Reason_REASON_CAPACITY_DROP,
		apiv1.AnnouncementKind(twin.Reconfigure) + 1:            apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_RECONFIGURE,
		apiv1.LeaseState(twin.LeaseRevoked) + 1:                 apiv1.LeaseState_LEASE_STATE_REVOKED,
		convertGap(history.Gap{Reason: history.GapLost}).Reason: apiv1.GapReason_GAP_REASON_LOST,
	} {
		if actual != expected {
			t.Errorf("conversion gives %v, expected %v", actual, expected)
		}
	}
}

func FuzzParseCursor(f *testing.F) {
	f.Add((&cursor{site: "site", position: position{7, 1e12}, state: []byte{0, 3, 2}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseCursor(data, 0); err == nil {
			if again, err := parseCursor(parsed.encode(), 0); err != nil || !reflect.DeepEqual(again, parsed) {
				t.Fatalf("cursor %+v parses again as %+v, %v", parsed, again, err)
			}
		}
	})
}

func FuzzParsePageToken(f *testing.F) {
	f.Add((&pageToken{site: "site", device: "device", channel: "channel", timeMs: -1, endMs: 1e12, sequence: 3}).encode())
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parsePageToken(text); err == nil {
			if again, err := parsePageToken(parsed.encode()); err != nil || again != parsed {
				t.Fatalf("token %+v parses again as %+v, %v", parsed, again, err)
			}
		}
	})
}
