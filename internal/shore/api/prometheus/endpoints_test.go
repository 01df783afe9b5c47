package prometheus_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEndpointsFollowThePrometheusAPI(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 3)
	const truncated = " [results truncated due to limit]"
	const noSeries = `{"resultType":"vector","result":[]}`
	for _, test := range []struct{ request, expected string }{
		{"query?query=1&time=1.8e9", `{"result":[1800000000,"1"],"resultType":"scalar"}`},
		{"query?query=up", noSeries},
		{"query?query=twinsync_value{device='a/b'}", noSeries},
		{"query?query=count(twinsync_value)&lookback_delta=5s&time=" + formatTime(startMs+5000), noSeries},
		{"query?query=1&time=yesterday", `400 bad_data: invalid parameter "time"`},
		{"query?query=1&time=1.8e12", `400 bad_data: invalid parameter "time"`},
		{"query?query=1&timeout=soon", `400 bad_data: invalid parameter "timeout"`},
		{"query?query=1&limit=-1", `400 bad_data: invalid parameter "limit"`},
		{"query?query=sum(", `400 bad_data: invalid parameter "query"`},
		{"query?query=-{channel='power'}&time=" + formatTime(startMs), "422 execution: vector cannot contain"},
		{"query?query=count_over_time(vector(1)[40d:1s])&timeout=1ms", "503 timeout: query timed out"},
		{"query?query=max_over_time(twinsync_value[30d:1ms])", "422 execution: a subquery has 2592000000 steps"},
		{"query_range?query=vector(1e6)&start=0&end=1e6&step=1w",
			`{"resultType":"matrix","result":[{"metric":{},"values":[[0,"1000000"],[604800,"1000000"]]}]}`},
		{"query_range?query=1&start=0&end=1&step=0", `400 bad_data: invalid parameter "step"`},
		{"query_range?query=1&start=0&end=11001&step=1", `400 bad_data: invalid parameter "end"`},
		{"label/device/values?limit=2", `["wtg0","wtg1"]` + truncated},
		{"label/device/values?limit=3", `["wtg0","wtg1","wtg2"]`},
		{"labels?match[]=up", `[]`},
		{"labels?start=-292273086-05-16T16:47:06Z", `["__name__","channel","device","site"]`},
		{"series", `400 bad_data: invalid parameter "match[]"`},
		{"series?match[]=twinsync_value&limit=1",
			`[{"__name__":"twinsync_value","channel":"power","device":"wtg0","site":"fenmark"}]` + truncated},
		{"metadata?metric=up", `{}`},
		{"format_query?query=1-  1", `"1 - 1"`},
		{"rules", `{"groups":[]}`},
	} {
		request, expected := test.request, test.expected
		path, parameters, _ := strings.Cut(request, "?")
		result := post(t, c.Nodes[0], apitest.ReadToken, path, expect.Must(url.ParseQuery(parameters)))
		actual := string(result.Data)
		if len(result.Warnings) > 0 {
			actual += fmt.Sprint(" ", result.Warnings)
		}
		if result.status != http.StatusOK {
			actual = fmt.Sprintf("%d %s: %s", result.status, result.ErrorType, result.Error)
			actual = actual[:min(len(actual), len(expected))]
		}
		expect.Equal(t, request, actual, expected)
	}
	limited := post(t, c.Nodes[0], apitest.ReadToken, "query",
		url.Values{"query": {"twinsync_value"}, "time": {formatTime(startMs)}, "limit": {"2"}})
	expect.Equal(t, "series with a limit", len(limited.listSeries(t)), 2)
	expect.Equal(t, "warnings with a limit", fmt.Sprint(" ", limited.Warnings), truncated)
}

func TestBuildInformationNamesTheEngineRelease(t *testing.T) {
	var information struct{ Version string }
	result := post(t, apitest.New(t).Nodes[0], apitest.ReadToken, "status/buildinfo", nil)
	expect.NoError(t, json.Unmarshal(result.Data, &information))
	// Release 3.16.0 is the module's version v0.316.0.
	requirement := "github.com/prometheus/prometheus v0." + strings.Replace(information.Version, ".", "", 1)
	if !strings.Contains(string(expect.Must(os.ReadFile("../../../../go.mod"))), requirement) {
		t.Errorf("the version is %q, but go.mod lacks %q", information.Version, requirement)
	}
}

func TestQueryThatExhaustsMemoryEndsOnlyItsWorker(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	// The engine allocates tens of gigabytes for the steps before it counts a sample.
	result := post(t, c.Nodes[0], apitest.ReadToken, "query",
		url.Values{"query": {"count_over_time(vector(1)[60d:1ms])"}})
	expect.Equal(t, "error", result.Error,
		"the query needs more than 512 MiB of memory; select fewer streams, a shorter range or a longer step")
	expect.Equal(t, "status", result.status, http.StatusUnprocessableEntity)
	expect.Equal(t, "the next query", queryAt(t, c, "vector(7)", 0), "7")
}

func TestStalledClientsHoldNoWorker(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	// A reply of 8 MB exceeds the sockets' buffers.
	form := url.Values{"query": {`label_join(label_replace(vector(1), "a", "` + strings.Repeat("x", 8000) +
		`", "", ""), "b", ""` + strings.Repeat(`, "a"`, 1000) + `)`}}.Encode()
	for _, sentSize := range []int{len(form), len(form), len(form), 1, 1, 1} {
		connection := expect.Must(net.Dial("tcp", strings.TrimPrefix(c.Nodes[0].URL, "http://")))
		t.Cleanup(func() { expect.NoError(t, connection.Close()) })
		expect.Must(fmt.Fprintf(connection, "POST /api/v1/query HTTP/1.1\r\nHost: twin\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s",
			apitest.ReadToken, len(form), form[:sentSize]))
		if sentSize == len(form) {
			statusLine := make([]byte, len("HTTP/1.1 200"))
			expect.Must(io.ReadFull(connection, statusLine))
			expect.Equal(t, "status line", string(statusLine), "HTTP/1.1 200")
		}
	}
	expect.Equal(t, "another query", queryAt(t, c, "vector(7)", 0), "7")
}

func TestQueryGetsARebuildingSiteFromItsPeer(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{apitest.Site: {0, 1}, "holm": {0, 1}})
	var timeMs int64
	for _, name := range []string{apitest.Site, "holm"} {
		timeMs = c.AddDevice(name, "wtg1").Write(apitest.Readings{"speed": 1.0})
	}
	c.Nodes[0].SetMode("holm", apitest.Rebuilding)
	for expression, expected := range map[string]string{
		`count_over_time(twinsync_value{channel="speed"}[1h])`: "1 1",
		`count(twinsync_value{site="holm",channel="speed"})`:   "1",
	} {
		expect.Equal(t, expression, queryAt(t, c, expression, timeMs), expected)
	}
}
