package api_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// getJSONValues returns the values of one device by channel.
func getJSONValues(t *testing.T, node *apitest.Node) map[string]map[string]any {
	t.Helper()
	values := map[string]map[string]any{}
	for _, value := range postJSON(t, node, apitest.ReadToken, "GetValues",
		`{"streams": ["fenmark/wtg1/*"]}`)["values"].([]any) {
		fields := value.(map[string]any)
		values[strings.TrimPrefix(fields["stream"].(string), "fenmark/wtg1/")] = fields
	}
	return values
}

func TestValuesAsJSON(t *testing.T) {
	c := apitest.New(t)
	timeMs := c.AddDevice(site, "wtg1").Write(readings{
		"speed": 12.08, "power": math.NaN(), "counter": uint64(math.MaxUint64), "code": int64(-7), "exact": 0.0,
	})
	values := getJSONValues(t, c.Nodes[0])

	speed := values["speed"]
	asOf, err := time.Parse(time.RFC3339, speed["asOf"].(string))
	expect.NoError(t, err)
	_, err = time.ParseDuration(speed["age"].(string))
	expect.NoError(t, err)
	if math.Abs(speed["value"].(float64)-12.08) > speed["bound"].(float64) || asOf.UnixMilli() != timeMs {
		t.Errorf("speed is %v, expected 12.08 at %d", speed, timeMs)
	}
	for channel, expected := range map[string]map[string]any{
		"speed": {
			"bound": 0.02, "nominalBound": 0.02, "stale": false, "quality": "QUALITY_GOOD", "intValue": nil,
		},
		"exact":   {"value": 0.0, "bound": 0.0, "nominalBound": 0.0},
		"counter": {"intValue": "18446744073709551615", "value": nil},
		"code":    {"intValue": "-7", "value": nil},
		"power":   {"quality": "QUALITY_SENSOR_FAULT", "value": nil, "intValue": nil, "stale": false},
		"temperature": {
			"quality": "QUALITY_NO_DATA", "value": nil, "asOf": nil, "age": nil, "stale": true, "unit": "°C",
		},
	} {
		for field, value := range expected {
			expect.Equal(t, channel+"."+field, values[channel][field], value)
		}
	}
}

func TestP1ExtremeValuesStayWithinBoundInJSON(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	for _, reading := range []float64{1e308, 0, -math.MaxFloat64, 5e-324, math.Copysign(0, -1), 1e17 + 16, 0.1 + 0.2} {
		device.Write(readings{"speed": reading, "exact": reading})
		values := getJSONValues(t, c.Nodes[0])
		expect.Equal(t, "bits of exact", math.Float64bits(values["exact"]["value"].(float64)),
			math.Float64bits(reading))
		if speed := values["speed"]; !(math.Abs(speed["value"].(float64)-reading) <= speed["bound"].(float64)) {
			t.Errorf("speed is %v, expected %v within the bound", speed, reading)
		}
	}
}

func TestP2StalenessFollowsEachChannel(t *testing.T) {
	c := apitest.New(t)
	channels := append(apitest.ListChannels(), schema.Channel{
		Name: "slow", Priority: schema.High, Interval: time.Minute,
	})
	device := c.AddDevice(site, "wtg1", channels...)
	expectStale := func(expected ...string) {
		t.Helper()
		values := getJSONValues(t, c.Nodes[0])
		maps.DeleteFunc(values, func(_ string, value map[string]any) bool { return value["stale"] == false })
		expect.Equal(t, "stale channels", slices.Sorted(maps.Keys(values)), expected)
	}
	device.Write(readings{
		"speed": 1.0, "power": 1.0, "counter": uint64(1), "code": int64(1), "exact": 1.0, "temperature": 1.0,
		"slow": 1.0,
	})
	c.Advance(2 * time.Second)
	device.Write(readings{"speed": 1.0, "counter": uint64(1)})
	expectStale("power")
	if age, _ := time.ParseDuration(
		getJSONValues(t, c.Nodes[0])["power"]["age"].(string)); age < 2100*time.Millisecond {
		t.Errorf("age is %v, expected at least 2.1s", age)
	}
	device.SetParameters(schema.Low, schema.Parameters{Shed: true})
	expectStale("power", "temperature")
	c.Advance(10 * time.Second)
	expectStale("code", "counter", "exact", "power", "speed", "temperature")
}

func TestP4ReadsPassTheBarrier(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	c.Nodes[1].SetMode(site, apitest.Lagging)
	c.Nodes[2].SetMode(site, apitest.Isolated)
	timeMs := device.Write(readings{"speed": 1.0})
	values, err := c.NewClient(apitest.ReadToken, c.Nodes[1].URL).GetValues(t.Context(), "fenmark/wtg1/speed")
	expect.NoError(t, err)
	expect.Equal(t, "as-of time", values[0].AsOf.UnixMilli(), timeMs)

	const query = `{"streams": ["fenmark/*/speed"], "from": "2020-01-01T00:00:00Z"}`
	for method, body := range map[string]string{
		"GetValues":         `{"streams": ["fenmark/*/*"]}`,
		"GetSnapshot":       `{"streams": ["fenmark/*/*"]}`,
		"GetAggregate":      `{"streams": ["fenmark/*/speed"]}`,
		"GetHistory":        query,
		"GetWindows":        query,
		"EvaluateCondition": `{"condition": "speed > 1"}`,
		"GetOverview":       "",
		"ListAnnouncements": "",
		"ListDecisions":     "",
		"ListGuards":        "",
		"ListLeases":        "",
	} {
		reply := postJSON(t, c.Nodes[2], apitest.ReadToken, method, body)
		expect.Equal(t, method, reply, map[string]any{"code": "unavailable", "message": `site "fenmark": no quorum`})
	}
}

func TestPatternsSelectEachStreamOnce(t *testing.T) {
	c := apitest.New(t)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	response, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{"fenmark/*/*"}})
	expect.NoError(t, err)
	expect.Equal(t, "value count of an empty site", len(response.Values), 0)
	for _, name := range []string{"wtg2", "mast", "wtg1"} {
		c.AddDevice(site, name)
	}
	response, err = stub.GetValues(ctx,
		&apiv1.GetValuesRequest{Streams: []string{"fenmark/wtg2/power", "*/wtg*/*e*r", "fenmark/mast/speed"}})
	expect.NoError(t, err)
	var names []string
	for _, value := range response.Values {
		names = append(names, strings.TrimPrefix(value.Stream, "fenmark/"))
	}
	expect.Equal(t, "streams", names, []string{
		"mast/speed", "wtg1/power", "wtg1/counter", "wtg2/power", "wtg2/counter",
	})
}

func TestErrorsNameTheCause(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	const from = `"from": "2020-01-01T00:00:00Z"`
	for _, test := range []struct {
		method, body string
		code         connect.Code
		text         string
	}{
		{"GetValues", `{}`, connect.CodeInvalidArgument, "streams is empty"},
		{"GetValues", `{"stream": []}`, connect.CodeInvalidArgument, `unknown field "stream"`},
		{"GetValues", `{"streams": [`, connect.CodeInvalidArgument, "unexpected EOF"},
		{"GetValues", `{"streams": ["fenmark/wtg1"]}`, connect.CodeInvalidArgument, "three segments"},
		{"GetValues", `{"streams": ["fenmark//speed"]}`, connect.CodeInvalidArgument, "device segment"},
		{"GetValues", `{"streams": ["fenmarc/*/*"]}`, connect.CodeNotFound, `no site matches "fenmarc"`},
		{"GetValues", `{"streams": ["fenmark/wtg2/*"]}`, connect.CodeNotFound, `no device "wtg2"`},
		{"GetValues", `{"streams": ["fenmark/wgt*/*"]}`, connect.CodeNotFound, `no device matches "wgt*"`},
		{
			"GetValues", `{"streams": ["fenmark/*/speed", "*/*/sped"]}`, connect.CodeNotFound,
			`no channel matches "sped"`,
		},
		{
			"GetValues", `{"streams": [` + strings.Repeat(`"a/b/c",`, 10_000) + `"a/b/c"]}`,
			connect.CodeInvalidArgument, "the limit is 10000",
		},
		{
			"GetValues", `{"streams": [` + strings.Repeat(`"a/*/c",`, 256) + `"a/*/c"]}`, connect.CodeInvalidArgument,
			"the limit is 256",
		},
		{
			"GetValues", `{"streams": ["` + strings.Repeat("a", 1<<20) + `"]}`, connect.CodeResourceExhausted,
			"larger than configured max",
		},
		{"GetHistory", `{"streams": ["fenmark/wtg1/speed"]}`, connect.CodeInvalidArgument, "from is required"},
		{"GetHistory", `{"streams": ["fenmark/wtg1/sped"], ` + from + `}`, connect.CodeNotFound, "fenmark/wtg1/sped"},
		{
			"GetHistory", `{"streams": ["*/*/*"], "to": "2019-01-01T00:00:00Z", ` + from + `}`,
			connect.CodeInvalidArgument, "must be before",
		},
		{
			"GetHistory", `{"streams": ["*/*/*"], "pageSize": 200001, ` + from + `}`, connect.CodeInvalidArgument,
			"page_size is 200001",
		},
		{
			"GetHistory", `{"streams": ["*/*/*"], "pageToken": "AQ", ` + from + `}`, connect.CodeInvalidArgument,
			"page_token is malformed",
		},
		{"GetWindows", `{"streams": ["*/*/*"], ` + from + `}`, connect.CodeInvalidArgument, "exceed the limit"},
		{
			"GetWindows", `{"streams": ["*/*/*"], "length": "-1s", ` + from + `}`, connect.CodeInvalidArgument,
			"length -1s",
		},
		{"EvaluateCondition", `{"condition": "speed = 3"}`, connect.CodeInvalidArgument, "one of > >="},
		{"GetAggregate", `{"streams": ["fenmark/wtg1/*"]}`, connect.CodeInvalidArgument, `units "rpm" and "°C"`},
		{"AddGuard", `{"streams": ["fenmark/wtg1/speed"]}`, connect.CodeInvalidArgument, "threshold is required"},
		{
			"AddGuard", `{"streams": ["fenmark/wtg1/speed"], "threshold": "NaN"}`, connect.CodeInvalidArgument,
			"threshold",
		},
		{"RequestLease", `{"streams": ["fenmark/wtg1/speed"], "bound": 0.01}`, connect.CodeInvalidArgument, "duration"},
		{"ReleaseLease", `{"id": "fenmark/unknown"}`, connect.CodeNotFound, "unknown"},
	} {
		reply := postJSON(t, c.Nodes[0], apitest.AdminToken, test.method, test.body)
		if reply["code"] != test.code.String() || !strings.Contains(fmt.Sprint(reply["message"]), test.text) {
			t.Errorf("%s %.80s: reply is %v, expected %v with %q", test.method, test.body, reply, test.code, test.text)
		}
	}
}

func TestOverviewCountsStreamsByState(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	device.Parameters[schema.Low].Level = 1
	device.Write(readings{"speed": 1.0, "power": math.Inf(1), "code": int64(1), "exact": 1.0, "temperature": 1.0})
	overviews, err := c.NewClient(apitest.ReadToken).GetOverview(t.Context(), "")
	expect.NoError(t, err)
	o := overviews[0]
	expect.Equal(t, "fresh, widened, bad and stale counts",
		[]uint32{o.FreshCount, o.WidenedCount, o.BadCount, o.StaleCount}, []uint32{3, 1, 1, 1})
	expect.Equal(t, "presence of high_lag", o.HighLag != nil, true)
	expect.Equal(t, "fresh_for with a stale stream", o.FreshFor.AsDuration(), 0)

	device.Write(readings{"speed": 1.0, "power": 1.0, "counter": uint64(1)})
	overviews, err = c.NewClient(apitest.ReadToken).GetOverview(t.Context(), "")
	expect.NoError(t, err)
	limit := overviews[0].HighFreshFor.AsDuration() + overviews[0].HighLag.AsDuration()
	expect.Equal(t, "high_fresh_for plus high_lag", limit.Truncate(10*time.Millisecond),
		schema.DefaultLagLimits()[schema.High])
}
