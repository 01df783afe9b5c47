package demo

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
)

func TestControlNeedsToken(t *testing.T) {
	handler := requireToken("secret", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for header, expected := range map[string]int{
		"": http.StatusUnauthorized, "Bearer other": http.StatusUnauthorized, "Bearer secret": http.StatusOK,
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/actions/storm", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", header)
		handler.ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("header %q gives status %d, expected %d", header, response.Code, expected)
		}
	}
}

func TestReadingsContinueAndEndAtPresent(t *testing.T) {
	w, err := workload.Open(workload.Options{DeviceCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	const startMs = 1_000_000
	source := newReadingSource("fenmark", w, time.UnixMilli(startMs))
	stream := "fenmark/wtg0002/" + w.Devices[1].Channels[0].Name
	read := func(fromMs, nowMs int64) []any {
		reply, err := source.read(url.Values{"stream": {stream}, "from_ms": {fmt.Sprint(fromMs)}},
			time.UnixMilli(nowMs))
		if err != nil {
			t.Fatal(err)
		}
		return reply.Values
	}
	parts := slices.Concat(read(0, startMs+999), read(startMs+1000, startMs+1999))
	if whole := read(startMs, startMs+1999); len(whole) != 20 || !reflect.DeepEqual(parts, whole) {
		t.Errorf("two reads give %v and one read %v, expected the same 20 readings", parts, whole)
	}
	for _, query := range []url.Values{
		{"stream": {"fenmark/wtg0003/x"}, "from_ms": {"0"}}, {"stream": {stream}, "from_ms": {"soon"}},
	} {
		if _, err := source.read(query, time.UnixMilli(startMs)); err == nil {
			t.Errorf("query %v was accepted", query)
		}
	}
}

func TestRainFadeWorsensEveryLink(t *testing.T) {
	for _, before := range []linkemu.Conditions{
		{RateKbps: 4000, LossPercent: 1}, {RateKbps: 400}, {RateKbps: 100, LossPercent: 1},
		{RateKbps: 9, LossPercent: 20},
	} {
		event, _ := createFaultEvent("rain_fade", before)
		after, err := before.Merge(event.Link)
		if err != nil || after.RateKbps > before.RateKbps/2 || after.LossPercent < before.LossPercent {
			t.Errorf("a fade turns %+v into %+v, error %v; expected half the rate and no less loss", before, after, err)
		}
	}
}
