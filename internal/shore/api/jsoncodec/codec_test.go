package jsoncodec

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
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

func TestValuesEncodeAsProtojsonDoes(t *testing.T) {
	site := &live.Site{Name: "site", Twin: twin.New("site", store.Store{}, twin.Options{})}
	rapid.Check(t, func(t *rapid.T) {
		timeMs := rapid.Int64Range(time.Time{}.UnixMilli(), 4e12)
		builder := live.ValueBuilder{
			Site: site, NowMs: timeMs.Draw(t, "now"),
		}
		response := &apiv1.GetValuesResponse{}
		for range rapid.IntRange(0, 3).Draw(t, "count") {
			channel := &schema.Channel{
				Name:     rapid.String().Draw(t, "name"),
				Unit:     rapid.String().Draw(t, "unit"),
				Bound:    rapid.Float64Min(0).Draw(t, "nominal bound"),
				Priority: schema.Priority(rapid.IntRange(0, 2).Draw(t, "priority")),
				Kind:     schema.Kind(rapid.IntRange(0, 2).Draw(t, "kind")),
				Interval: time.Duration(rapid.Int64Range(0, 1e12).Draw(t, "interval")),
			}
			response.Values = append(response.Values,
				builder.Build(&live.StreamValue{Device: &twin.Device{Name: "device"}, Channel: channel,
					Value: twin.Value{
						Value: schema.FloatValue(rapid.Float64Range(-math.MaxFloat64, math.MaxFloat64).Draw(t,
							"value")),
						Bound:  rapid.Float64Range(0, 1e300).Draw(t, "bound"),
						AsOfMs: timeMs.Draw(t, "as-of"), OriginMs: timeMs.Draw(t, "origin"),
						Quality:   schema.Quality(rapid.IntRange(0, 3).Draw(t, "quality")),
						Shed:      rapid.Bool().Draw(t, "shed"),
						Decimated: rapid.Bool().Draw(t, "decimated"),
					}}))
		}
		expectProtojson(t, response)
		expectProtojson(t, &apiv1.SubscribeResponse{
			Progress: &apiv1.Progress{Site: rapid.String().Draw(t, "site")}, Values: response.Values,
			ExpiredStreams: []string{`"values":[]`},
		})
	})
}

func TestHistoryEncodesAsProtojsonDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timeMs, count := rapid.Int64Range(time.Time{}.UnixMilli(), 4e12), rapid.IntRange(0, 2)
		response := &apiv1.GetHistoryResponse{NextPageToken: rapid.String().Draw(t, "token")}
		for range count.Draw(t, "series count") {
			series := &apiv1.Series{Stream: rapid.String().Draw(t, "stream"), Unit: rapid.String().Draw(t, "unit")}
			for range count.Draw(t, "element count") {
				series.Gaps = append(series.Gaps,
					convert.Gap(history.Gap{
						FromMs: timeMs.Draw(t, "from"), ToMs: timeMs.Draw(t, "to"), Reason: history.GapLost,
					}))
				series.Samples = append(series.Samples, convert.Sample(&history.Sample{
					TimeMs:  timeMs.Draw(t, "time"),
					Value:   schema.FloatValue(rapid.Float64Range(-1e308, 1e308).Draw(t, "value")),
					Bound:   rapid.Float64Range(0, 1e300).Draw(t, "bound"),
					Quality: schema.Good + schema.Quality(count.Draw(t, "quality")),
					Kind:    schema.Kind(count.Draw(t, "kind")),

					IsTimeEstimated: rapid.Bool().Draw(t, "estimated"),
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
	actual := decode(Codec("json").Marshal(message))
	expected := decode(protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message))
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("JSON is %v, expected %v", actual, expected)
	}
}
