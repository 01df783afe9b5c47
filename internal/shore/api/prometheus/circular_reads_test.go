package prometheus_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/api/prometheus/engine"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stepObserver calls afterSteps after each complete reply of GetSteps.
type stepObserver struct{ afterSteps func() }

func (o stepObserver) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && path.Base(request.URL.Path) == "GetSteps" {
		body := expect.Must(io.ReadAll(response.Body))
		err, response.Body = response.Body.Close(), io.NopCloser(bytes.NewReader(body))
		o.afterSteps()
	}
	return response, err
}

func TestSpanCheckJudgesTheValuesThatTheStatisticHasCombined(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	channel := schema.Channel{Name: "direction", Unit: "deg", Interval: time.Hour}
	c.AddDevice(apitest.Site, "steady", channel).Write(apitest.Readings{"direction": 2.0})
	swinging := c.AddDevice(apitest.Site, "swinging", channel)
	timeMs := swinging.Write(apitest.Readings{"direction": 358.0})
	c.Advance(time.Second)
	handler := engine.NewHandler(stepObserver{sync.OnceFunc(func() {
		c.Commit(apitest.Site, twin.Input{Messages: swinging.EncodeRow(timeMs+100, apitest.Readings{"direction": 2.0})})
	})}, c.Nodes[0].URL)
	form := url.Values{"query": {"avg(twinsync_value)"}, "time": {formatTime(timeMs + 500)}}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/query?"+form.Encode(), nil)
	request.Header.Set("Authorization", "Bearer "+apitest.ReadToken)
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	expect.Contains(t, recorder.Body.String(), "the channel is circular")
}
