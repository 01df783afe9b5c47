package prometheus_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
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
	status          int
	ErrorType       string
	Error           string
	Warnings, Infos []string
	Data            json.RawMessage
}

func postRaw(t testing.TB, node *apitest.Node, token, path string, form url.Values) (status int, body []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/api/v1/"+path,
		strings.NewReader(form.Encode()))
	expect.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	expect.NoError(t, err)
	body, err = io.ReadAll(response.Body)
	expect.NoError(t, err)
	expect.NoError(t, response.Body.Close())
	return response.StatusCode, body
}

func post(t testing.TB, node *apitest.Node, token, path string, form url.Values) (result reply) {
	t.Helper()
	status, body := postRaw(t, node, token, path, form)
	expect.NoError(t, json.Unmarshal(body, &result))
	result.status = status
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
		"before the first sample":    {exact, timesMs[0] - 1, ""},
		"at a sample":                {exact, timesMs[0], "1"},
		"between samples":            {exact, timesMs[1] + 50, "2"},
		"at a sensor fault":          {exact, timesMs[2], ""},
		"in a gap":                   {exact, timesMs[3] + 1000, ""},
		"after a gap":                {exact, timesMs[4], "5"},
		"live":                       {exact, timesMs[5] + 5000, "6"},
		"with a clock that is ahead": {exact, timesMs[5] + 11_000, "6"},
		"far in the future":          {exact, timesMs[5] + 600_000, ""},
		"range without faults":       {"sum_over_time(" + exact + "[1h])", timesMs[5], "18"},
		"rounded integer":            {`twinsync_bound{channel="counter"}`, timesMs[5], "128"},
		"unknown device":             {`twinsync_value{device="wtg9"}`, timesMs[5], ""},
		"unknown metric":             {`up`, timesMs[5], ""},
	} {
		expect.Equal(t, name, queryAt(t, c, test.expression, test.timeMs), test.expected)
	}
	c.RunIdle(20 * time.Second)
	expect.Equal(t, "a stale value", queryAt(t, c, exact, c.NowMs()), "")
	expect.Equal(t, "a stale value, with a clock that is ahead", queryAt(t, c, exact, c.NowMs()+2000), "")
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
	startMs = getNextWindowStart(c)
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

func TestLongRangesGiveTheSamplesThemselves(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 1)
	readMinutes := func(expression string) map[int64]string {
		result := queryRange(t, c, expression, startMs, startMs+23*3_600_000, "60")
		expect.Equal(t, "warnings", result.Warnings, nil)
		numbers := map[int64]string{}
		for _, pair := range result.listSeries(t)[0].Values {
			numbers[(int64(pair[0].(float64))*1000-startMs)/60_000] = pair[1].(string)
		}
		return numbers
	}
	for _, expression := range []string{"twinsync_value", "max_over_time(twinsync_value[1m])"} {
		values := readMinutes(expression)
		expect.Equal(t, "minutes with a value", len(values), 23*60+1-3)
		expect.Equal(t, expression, []string{values[304], values[305], values[306], values[604], values[605]},
			[]string{"10", "99", "10", "10", ""})
	}
	endMs := startMs + 24*3_600_000
	expect.Equal(t, "peak", queryAt(t, c, "max_over_time(sum(twinsync_value)[1d:10s])", endMs), "99")
	expect.Equal(t, "median", queryAt(t, c, "quantile_over_time(0.5, twinsync_value[1d])", endMs), "10")
}

func TestCountWithAStoppedDeviceAndASlowChannel(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	c.AddDevice(apitest.Site, "stopped").Write(apitest.Readings{"exact": 1.0})
	c.RunIdle(20 * time.Second)
	var channels []schema.Channel
	readings := apitest.Readings{}
	for index := range 1000 {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("c", index), Interval: time.Hour})
		readings[channels[index].Name] = 1.0
	}
	device := c.AddDevice(apitest.Site, "slow", channels...)
	device.Write(readings)
	c.Advance(time.Minute)
	timeMs := device.Write(readings)
	for _, offsetMs := range []int64{-1000, 0, 2000} {
		for _, expression := range []string{"count(twinsync_value)", "sum(twinsync_value)"} {
			expect.Equal(t, fmt.Sprint(expression, offsetMs), queryAt(t, c, expression, timeMs+offsetMs), "1000")
		}
	}
	result := post(t, c.Nodes[0], apitest.ReadToken, "query", url.Values{"query": {"count(twinsync_value)"}})
	expect.Equal(t, "count without a time", result.listSeries(t)[0].Value[1], "1000")
	result = post(t, c.Nodes[0], apitest.ReadToken, "query",
		url.Values{"query": {`sum(twinsync_value{channel=~"exact|c1"})`}})
	expect.Equal(t, "infos", result.Infos,
		[]string{"PromQL info: an aggregation leaves out the steps without a value of fenmark/stopped/exact"})
}

func TestBoundedCounterDoesNotFallWithoutAReset(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	channel := schema.Channel{Name: "energy", Bound: 0.5, MaxBound: 8, Interval: 10 * time.Second, IsCounter: true}
	device, startMs := c.AddDevice(apitest.Site, "wtg1", channel), getNextWindowStart(c)
	// The counter rises by 333 in each hour, and restarts from 0 in the middle of the second.
	var readings []float64
	energy := 500_000.0
	for row := range 721 {
		if row == 540 {
			energy = 0
		}
		readings = append(readings, energy)
		if row%60 < 30 {
			energy += 1.85
		}
	}
	c.Advance(3 * time.Hour)
	for row, reading := range readings {
		c.Commit(apitest.Site, twin.Input{
			Messages: device.EncodeRow(startMs+int64(row)*10_000, apitest.Readings{"energy": reading}),
		})
	}
	saved := readHistory(t, c)[0].Samples
	isAscending := slices.IsSortedFunc(saved[:540], func(a, b *apiv1.Sample) int {
		return cmp.Compare(a.GetValue(), b.GetValue())
	})
	expect.Equal(t, "the saved values ascend", isAscending, false)

	for expression, expected := range map[string]float64{
		"increase(twinsync_value[1h] offset 1h)":                           333,
		"increase(twinsync_value[2h])":                                     666,
		"increase(twinsync_value[7195s])":                                  666,
		"7200 * rate(sum(twinsync_value)[2h:10s])":                         666,
		"increase(max_over_time(twinsync_value[10s])[2h:10s])":             666,
		"100 * resets(twinsync_value[2h])":                                 100,
		"100 * max_over_time(irate(twinsync_value[1m])[2h:10s]) < bool 40": 1,
		"min_over_time(delta(twinsync_value[20s])[1h:10s] offset 1h)":      0,
	} {
		actual := expect.Must(strconv.ParseFloat(queryAt(t, c, expression, startMs+7_200_000), 64))
		if math.Abs(actual-expected) > 0.02*expected {
			t.Errorf("%s is %v, expected %v", expression, actual, expected)
		}
	}
	readNumbers := func(metric string) (numbers []float64) {
		for _, pair := range queryRange(t, c, metric, startMs, startMs+7_200_000, "10").listSeries(t)[0].Values {
			numbers = append(numbers, expect.Must(strconv.ParseFloat(pair[1].(string), 64)))
		}
		return numbers
	}
	values, bounds := readNumbers("twinsync_value"), readNumbers("twinsync_bound")
	for row, reading := range readings {
		if math.Abs(values[row]-reading) > bounds[row] || row%540 > 0 && values[row] < values[row-1] {
			t.Errorf("row %d has %v ± %v after %v, and the reading %v",
				row, values[row], bounds[row], values[max(row-1, 0)], reading)
		}
	}
}

func TestWarningNamesAStreamWithPendingReadings(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	device := c.AddDevice(apitest.Site, "wtg1")
	firstMs := device.Write(apitest.Readings{"speed": 12.0})
	device.Parameters[schema.High] = schema.Parameters{Decimated: true, Reason: schema.ReasonCapacityDrop}
	c.Advance(time.Second)
	lastMs := device.Write(apitest.Readings{"speed": 12.0})
	for _, function := range []string{"avg_over_time", "stddev_over_time"} {
		expression := function + `(twinsync_value{channel="speed"}[1m])`
		expect.Equal(t, expression, queryRange(t, c, expression, lastMs, lastMs, "1").Warnings,
			[]string{"readings are pending, lost or expired, and so left out, in fenmark/wtg1/speed"})
		expect.Equal(t, "before the skip", queryRange(t, c, expression, firstMs, firstMs, "1").Warnings, nil)
	}
}

func TestGrafanaDashboardDrawsEachStepAtItsTime(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 3)
	var dashboard struct {
		Panels []struct {
			FieldConfig struct {
				Defaults struct {
					Custom struct{ LineInterpolation string }
				}
			}
			Targets []struct{ Expr string }
		}
	}
	expect.NoError(t, json.Unmarshal(expect.Must(os.ReadFile("../../../../deploy/grafana/trends.json")), &dashboard))
	expect.Equal(t, "panels", len(dashboard.Panels), 2)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			// A range function's point describes the step that ends at its time, and a sample holds after its time.
			expected := "stepAfter"
			if strings.Contains(target.Expr, "[$__interval]") {
				expected = "stepBefore"
			}
			expect.Equal(t, target.Expr, panel.FieldConfig.Defaults.Custom.LineInterpolation, expected)
			for _, step := range []string{"1m", "10m"} {
				variables := strings.NewReplacer("$site", "fenmark", "$device", "(wtg0|wtg2)", "$channel", "power",
					"$__interval", step)
				result := queryRange(t, c, variables.Replace(target.Expr), startMs, startMs+20*3_600_000, step)
				expect.Equal(t, target.Expr, len(result.listSeries(t)), 2)
			}
		}
	}
}

func getNextWindowStart(c *apitest.Cluster) int64 { return (c.NowMs()/600_000 + 1) * 600_000 }
