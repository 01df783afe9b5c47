package prometheus_test

import (
	"math"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStatisticOfACircularChannelIsRightOrRefused(t *testing.T) {
	c := apitest.New(t)
	channels := []schema.Channel{
		{Name: "wind", Unit: "deg"}, {Name: "pitch", Unit: "deg"}, {Name: "power"},
		{Name: "twist", Unit: "deg", Period: schema.NotPeriodic},
	}
	first, second := c.AddDevice(apitest.Site, "wtg1", channels...), c.AddDevice(apitest.Site, "wtg2", channels...)
	var nowMs int64
	for _, wind := range []float64{350, 10} {
		second.Write(apitest.Readings{"wind": 360 - wind, "pitch": 4.0, "power": 0.0, "twist": 0.0})
		nowMs = first.Write(apitest.Readings{"wind": wind, "pitch": wind / 10, "power": 10 * wind, "twist": wind})
	}
	expand := strings.NewReplacer(
		"WIND", `twinsync_value{channel="wind"}`, "ONE", `twinsync_value{channel="wind", device="wtg1"}`).Replace
	for _, query := range []string{
		"avg(WIND)", "sum by (site) (WIND) / 2", "stddev without (device) (WIND)", "quantile(0.5, WIND)",
		"avg_over_time(ONE[1m])", "quantile_over_time(0.5, ONE[1m])", "delta(ONE[1m])", "deriv(ONE[1m])",
		`avg_over_time({__name__=~".*value", device="wtg1"}[1m])`,
		"avg_over_time((ONE + 5)[1s:1ms])", "avg(rad(WIND))",
		"avg(WIND * pi() / 180)", "avg(last_over_time(WIND[1m]))", "last_over_time(avg(WIND)[1m:50ms])",
		`avg(WIND and on (device) twinsync_value{channel="power"})`, "avg(sum by (device) (WIND))", "avg(abs(WIND))",
		"avg(WIND * (pi() / 180))", "avg(WIND / (360 / 16))", "avg(WIND / (8 + 8))", "avg(-WIND)",
		"avg(sum_over_time(WIND[1ms:1ms]) / count_over_time(WIND[1ms:1ms]))",
		"avg_over_time(vector(scalar(ONE))[1s:1ms])",
		`sum(WIND * on (device) (twinsync_value{channel="pitch"} > bool 0) / 100)`,
		"avg_over_time((scalar(ONE) * vector(time()))[1s:1ms])",
	} {
		result := queryRange(t, c, expand(query), nowMs, nowMs, "1")
		if result.status != http.StatusUnprocessableEntity || !strings.Contains(result.Error, "atan2") {
			t.Errorf("%s gives status %d, error %q and %s; expected a refusal", query, result.status, result.Error,
				result.Data)
		}
	}
	for _, test := range []struct {
		query    string
		expected float64
	}{
		{`avg_over_time(twinsync_value{channel="pitch", device="wtg1"}[1m])`, 18},
		{`avg_over_time(twinsync_value{channel=~"pitch|power", device="wtg1"}[1m]) > 100`, 1800},
		{`avg_over_time(twinsync_value{channel="twist", device="wtg1"}[1m])`, 180},
		{`avg(twinsync_bound{channel="wind"})`, 0},
		{"sum(avg by (device) (WIND) > bool 180)", 1},
		{"max(WIND)", 350},
		{`avg(sum_over_time(twinsync_value{channel="pitch"}[1m]) * 20)`, 440},
		{"avg((WIND + 180) % 360)", 180},
		{"deg(avg(sin(rad(WIND))) atan2 avg(cos(rad(WIND))))", 0},
		// The first reading holds for nearly all of the time.
		{"deg(avg_over_time(sin(rad(ONE))[1s:1ms]) atan2 avg_over_time(cos(rad(ONE))[1s:1ms]))", -10},
	} {
		query, expected := test.query, test.expected
		actual := expect.Must(strconv.ParseFloat(queryAt(t, c, expand(query), nowMs), 64))
		if math.Abs(actual-expected) > 0.5 {
			t.Errorf("%s is %v, expected %v", query, actual, expected)
		}
	}
}

func TestStatisticOfDifferentCodesIsRefused(t *testing.T) {
	c := apitest.New(t)
	channel := schema.Channel{Name: "state", States: "Stopped=0;Running=2;Fault=4"}
	first, second := c.AddDevice(apitest.Site, "wtg1", channel), c.AddDevice(apitest.Site, "wtg2", channel)
	var nowMs int64
	for _, state := range []float64{0, 4} {
		second.Write(apitest.Readings{"state": 0.0})
		nowMs = first.Write(apitest.Readings{"state": state})
	}
	expand := strings.NewReplacer("STATE", `twinsync_value{channel="state"}`).Replace
	for _, query := range []string{
		"avg(STATE)", "sum(STATE)", "stddev(STATE)", "avg_over_time(STATE[1m])", "rate(STATE[1m])",
	} {
		result := queryRange(t, c, expand(query), nowMs, nowMs, "1")
		if result.status != http.StatusUnprocessableEntity || !strings.Contains(result.Error, "codes") {
			t.Errorf("%s gives status %d, error %q and %s; expected a refusal", query, result.status, result.Error,
				result.Data)
		}
	}
	for query, expected := range map[string]string{
		"avg(STATE == bool 4)": "0.5", "max(STATE)": "4", "sum(changes(STATE[1m]))": "1", "count(STATE == 0)": "1",
	} {
		expect.Equal(t, query, queryAt(t, c, expand(query), nowMs), expected)
	}
}
