package api_test

import (
	"bufio"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStreamWithPlainJSONAnswersInLines(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a")
	device.Write(readings{"speed": 1.0})
	request := expect.Must(http.NewRequestWithContext(t.Context(), http.MethodPost,
		c.Nodes[0].URL+"/twinsync.v1.TwinService/WatchCondition", strings.NewReader(`{"condition": "speed > 5"}`)))
	request.Header = http.Header{"Authorization": {"Bearer " + apitest.ReadToken}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	expect.NoError(t, err)
	defer func() { expect.NoError(t, response.Body.Close()) }()
	expect.Equal(t, "content type", response.Header.Get("Content-Type"), "application/x-ndjson")
	lines := bufio.NewScanner(response.Body)
	readUntil := func(expected string) {
		t.Helper()
		for lines.Scan() {
			if !json.Valid(lines.Bytes()) {
				t.Fatalf("the line %q is not JSON", lines.Text())
			}
			if strings.Contains(lines.Text(), expected) {
				return
			}
		}
		t.Fatalf("the stream ended without %s, with the error %v", expected, lines.Err())
	}
	readUntil(`"events"`)
	device.Write(readings{"speed": 9.0})
	readUntil("TRUTH_TRUE")
	c.Nodes[0].SetMode(site, apitest.Isolated)
	readUntil(`{"error":{"code":"unavailable","message":"site \"fenmark\": no quorum"}}`)
}

func TestRefusalOfPlainJSONHasAStatusAndAMessage(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	for _, test := range []struct {
		method, contentType, body string
		expectedStatus            int
		expectedText              string
	}{
		{"Subscribe", "", `{"streams": ["fenmark/b/*"]}`, http.StatusNotFound, `no device \"b\"`},
		{"Subscribe", "text/plain;charset=UTF-8", `{"stream": []}`, http.StatusBadRequest, `unknown field \"stream\"`},
		{"Subscribe", "", strings.Repeat(" ", 1<<20+1), http.StatusTooManyRequests, "larger than 1048576 bytes"},
		{"Subscribe", "application/proto", "", http.StatusUnsupportedMediaType, "send application/json"},
		{"GetValues", "application/connect+json", "", http.StatusUnsupportedMediaType, "send application/json"},
		{"GetValues", "text/csv", "", http.StatusUnsupportedMediaType, "send application/json"},
	} {
		status, text := sendRequest(t, http.MethodPost, c.Nodes[0].URL+"/twinsync.v1.TwinService/"+test.method,
			test.body,
			"Authorization", "Bearer "+apitest.ReadToken, "Content-Type", test.contentType)
		if status != test.expectedStatus || !strings.Contains(text, test.expectedText) {
			t.Errorf("%s with %q: status %d and %s; expected %d and %q", test.method, test.contentType, status, text,
				test.expectedStatus, test.expectedText)
		}
	}
}
