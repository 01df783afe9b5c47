package prometheus_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

type series struct {
	Metric map[string]string
	Value  []any
	Values [][2]any
}

type reply struct {
	status   int
	Error    string
	Warnings []string
	Data     json.RawMessage
}

func post(t testing.TB, node *apitest.Node, token, path string, form url.Values) (result reply) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/api/v1/"+path,
		strings.NewReader(form.Encode()))
	expect.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	expect.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	expect.NoError(t, err)
	expect.NoError(t, response.Body.Close())
	expect.NoError(t, json.Unmarshal(body, &result))
	result.status = response.StatusCode
	return result
}

func (r reply) listSeries(t testing.TB) []series {
	t.Helper()
	var data struct{ Result []series }
	if r.status != http.StatusOK || json.Unmarshal(r.Data, &data) != nil {
		t.Fatalf("status %d, error %q, data %s", r.status, r.Error, r.Data)
	}
	return data.Result
}

func formatTime(timeMs int64) string { return fmt.Sprintf("%d.%03d", timeMs/1000, timeMs%1000) }

// queryAt returns the numbers of an instant query, joined by spaces.
func queryAt(t *testing.T, c *apitest.Cluster, expression string, timeMs int64) string {
	t.Helper()
	var numbers []string
	form := url.Values{"query": {expression}, "time": {formatTime(timeMs)}}
	for _, s := range post(t, c.Nodes[0], apitest.ReadToken, "query", form).listSeries(t) {
		numbers = append(numbers, s.Value[1].(string))
	}
	return strings.Join(numbers, " ")
}

func queryRange(t testing.TB, c *apitest.Cluster, expression string, fromMs, toMs int64, step string) reply {
	t.Helper()
	return post(t, c.Nodes[0], apitest.ReadToken, "query_range",
		url.Values{"query": {expression}, "start": {formatTime(fromMs)}, "end": {formatTime(toMs)}, "step": {step}})
}

func TestNoValueAcrossAGapAFaultOrStaleness(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(apitest.Site, "wtg1")
	var timesMs []int64
	for index, reading := range []float64{1, 2, math.NaN(), 4, 5, 6} {
		if index == 4 {
			c.Advance(time.Minute)
		}
		timesMs = append(timesMs, device.Write(apitest.Readings{"exact": reading, "counter": uint64(1<<60 + 1)}))
	}
	const exact = `twinsync_value{channel="exact"}`
	for name, test := range map[string]struct {
		expression string
		timeMs     int64
		expected   string
	}{
		"before the first sample": {exact, timesMs[0] - 1, ""},
		"at a sample":             {exact, timesMs[0], "1"},
		"between samples":         {exact, timesMs[1] + 50, "2"},
		"at a sensor fault":       {exact, timesMs[2], ""},
		"in a gap":                {exact, timesMs[3] + 1000, ""},
		"after a gap":             {exact, timesMs[4], "5"},
		"live":                    {exact, timesMs[5] + 5000, "6"},
		"once it will be stale":   {exact, timesMs[5] + 11_000, ""},
		"range without faults":    {"sum_over_time(" + exact + "[1h])", timesMs[5], "18"},
		"rounded integer":         {`twinsync_bound{channel="counter"}`, timesMs[5], "256"},
		"unknown device":          {`twinsync_value{device="wtg9"}`, timesMs[5], ""},
		"unknown metric":          {`up`, timesMs[5], ""},
	} {
		expect.Equal(t, name, queryAt(t, c, test.expression, test.timeMs), test.expected)
	}
	c.RunIdle(20 * time.Second)
	expect.Equal(t, "a stale value", queryAt(t, c, exact, c.NowMs()), "")
}

func TestUnitsDoNotMix(t *testing.T) {
	c := apitest.New(t)
	channel := schema.Channel{Name: "power", Unit: "kW", Interval: apitest.Interval}
	device := c.AddDevice(apitest.Site, "wtg1", channel)
	firstMs := device.Write(apitest.Readings{"power": 3000.0})
	channel.Unit = "MW"
	device.Restart([]schema.Channel{channel})
	secondMs := device.Write(apitest.Readings{"power": 3.0})
	expect.Equal(t, "before", queryAt(t, c, `twinsync_value{unit="kW"}`, firstMs), "3000")
	expect.Equal(t, "after", queryAt(t, c, `twinsync_value`, secondMs), "3")
}

func TestTokensAndScopesApply(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{apitest.Site: {0}, "holm": {1}})
	c.AddDevice(apitest.Site, "wtg1").Write(apitest.Readings{"exact": 1.0})
	timeMs := c.AddDevice("holm", "wtg2").Write(apitest.Readings{"exact": 2.0})
	expect.Equal(t, "both sites", queryAt(t, c, `sum(twinsync_value{device=~"wtg1|wtg2"})`, timeMs), "3")
	sites := post(t, c.Nodes[0], apitest.ScopedToken, "label/site/values", nil)
	expect.Equal(t, "sites in scope", string(sites.Data), `["fenmark"]`)
	otherSite := url.Values{"query": {`twinsync_value{site="holm"}`}}
	for token, expected := range map[string]int{apitest.ScopedToken: 403, "wrong": 401, apitest.ReadToken: 200} {
		expect.Equal(t, token, post(t, c.Nodes[0], token, "query", otherSite).status, expected)
	}
	badQuery := post(t, c.Nodes[0], apitest.ReadToken, "query", url.Values{"query": {"sum("}})
	expect.Equal(t, "a syntax error", badQuery.status, http.StatusBadRequest)
}

// writeDay gives each device a reading per minute for a day: 10, apart from a spike to 99 in minute
// 305 and no reading in minutes 605 to 607. It returns the day's start, a multiple of 10 minutes.
func writeDay(c *apitest.Cluster, deviceCount int) (startMs int64) {
	channel := schema.Channel{Name: "power", Interval: time.Minute, Priority: schema.High}
	var devices []*apitest.Device
	for index := range deviceCount {
		devices = append(devices, c.AddDevice(apitest.Site, fmt.Sprint("wtg", index), channel))
	}
	startMs = (c.NowMs()/600_000 + 1) * 600_000
	for hour := range int64(24) {
		rows := schema.RowTable{Width: 1}
		for minute := 60 * hour; minute < 60*(hour+1); minute++ {
			if minute >= 605 && minute <= 607 {
				continue
			}
			qualities, values := rows.AppendRow(startMs + minute*60_000)
			qualities[0], values[0] = schema.Good, schema.FloatValue(10)
			if minute == 305 {
				values[0] = schema.FloatValue(99)
			}
		}
		c.Advance(time.Duration(startMs+(hour+1)*3_600_000-c.NowMs()) * time.Millisecond)
		var input twin.Input
		for _, device := range devices {
			input.Messages = append(input.Messages, device.EncodeFrame(schema.High, &rows))
		}
		c.Commit(apitest.Site, input)
	}
	return startMs
}

func TestLongRangesComeFromRollupsAndKeepTheirBound(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 1)
	readMinutes := func(expression string) map[int64]float64 {
		result := queryRange(t, c, expression, startMs, startMs+23*3_600_000, "60")
		expect.Equal(t, "warnings", len(result.Warnings), 1)
		numbers := map[int64]float64{}
		for _, pair := range result.listSeries(t)[0].Values {
			number, err := strconv.ParseFloat(pair[1].(string), 64)
			expect.NoError(t, err)
			numbers[(int64(pair[0].(float64))*1000-startMs)/60_000] = number
		}
		return numbers
	}
	values, bounds := readMinutes("twinsync_value"), readMinutes("twinsync_bound")
	expect.Equal(t, "minutes with a value", len(values), 23*60+1-10)
	for minute, value := range values {
		reading := 10.0
		if minute == 305 {
			reading = 99
		}
		if math.Abs(value-reading) > bounds[minute] || minute/10 == 60 || minute/10 != 30 && bounds[minute] > 1e-9 {
			t.Errorf("minute %d has %v ± %v, but the reading is %v", minute, value, bounds[minute], reading)
		}
	}
	maxima := readMinutes("max_over_time(twinsync_value[1m])")
	expect.Equal(t, "maxima", fmt.Sprint(maxima[290], maxima[305], maxima[320]), "10 99 10")
	refused := queryRange(t, c, "rate(twinsync_value[1h])", startMs, startMs+23*3_600_000, "60")
	expect.Equal(t, "a function that rollups cannot serve", refused.status, http.StatusBadRequest)
}

func TestGrafanaDashboardQueriesReturnData(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 3)
	text, err := os.ReadFile("../../../../deploy/grafana/trends.json")
	expect.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	expect.NoError(t, json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$site", "fenmark", "$device", "(wtg0|wtg2)", "$channel", "power",
		"$__interval", "1m")
	expect.Equal(t, "panels", len(dashboard.Panels), 2)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			for _, hourCount := range []int64{1, 20} {
				result := queryRange(t, c, variables.Replace(target.Expr), startMs, startMs+hourCount*3_600_000, "1m")
				expect.Equal(t, target.Expr, len(result.listSeries(t)), 2)
			}
		}
	}
}

// BenchmarkDayOfOneChannel reads a day of 600 devices, from a store in memory.
func BenchmarkDayOfOneChannel(b *testing.B) {
	c := apitest.NewFleet(b, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 600)
	for _, step := range []string{"10m", "2m"} {
		for _, expression := range []string{"twinsync_value", "max_over_time(twinsync_value[" + step + "])"} {
			b.Run(step+"/"+expression, func(b *testing.B) {
				for b.Loop() {
					expect.Equal(b, "status", queryRange(b, c, expression, startMs, startMs+86_400_000, step).status,
						200)
				}
			})
		}
	}
}
