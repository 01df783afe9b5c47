package prometheus_test

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLastSampleOfASlowChannelEndsAtItsStaleLimit(t *testing.T) {
	c := apitest.New(t)
	timeMs := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "power", Interval: 10 * time.Minute}).
		Write(apitest.Readings{"power": 500.0})
	c.Advance(12 * time.Minute)
	for expression, expected := range map[string]string{"sum(twinsync_value)": "500", "count(twinsync_value)": "1"} {
		expect.Equal(t, expression+" while fresh", queryAt(t, c, expression, timeMs+600_000), expected)
		expect.Equal(t, expression+" while stale", queryAt(t, c, expression, timeMs+601_000), "")
	}
}

func TestPlainSelectorShowsTheLastReadingOfTheNewestTimestamp(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "breaker", Interval: 10 * time.Minute},
		schema.Channel{Name: "other", Interval: 10 * time.Minute})
	timeMs := device.Write(apitest.Readings{"breaker": 1.0, "other": 7.0})
	for _, test := range []struct {
		reading  float64
		expected string
	}{{0, "0 7"}, {math.NaN(), "0 7"}, {2, "2 7"}} {
		c.Commit(apitest.Site,
			twin.Input{Messages: device.EncodeRow(timeMs, apitest.Readings{"breaker": test.reading})})
		expect.Equal(t, "values", queryAt(t, c, "twinsync_value", timeMs+1000), test.expected)
	}
}

func TestSiteHeaderRestrictsAQuery(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}, "holm": {0}})
	c.AddDevice(apitest.Site, "wtg1")
	c.AddDevice("holm", "wtg1")
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/label/site/values", nil)
	request.Header = http.Header{"Authorization": {"Bearer " + apitest.ReadToken}, "Twinsync-Site": {"holm"}}
	recorder := httptest.NewRecorder()
	c.Nodes[0].Server.ServeHTTP(recorder, request)
	var result reply
	expect.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &result))
	expect.Equal(t, "sites", string(result.Data), `["holm"]`)
}
