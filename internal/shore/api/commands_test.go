package api_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRequestIDBelongsToOneCommandOfOneToken(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	const original = `{"streams": ["fenmark/*/speed"], "threshold": 13.2, "requestId": "1"}`
	expect.Equal(t, "first reply", postJSON(t, c.Nodes[0], apitest.ControlToken, "AddGuard", original)["streamCount"],
		any(1.0))
	c.AddDevice(site, "b")
	expect.Equal(t, "repeated reply",
		postJSON(t, c.Nodes[1], apitest.ControlToken, "AddGuard", original)["streamCount"], any(1.0))
	for _, reuse := range [][2]string{
		{"AddGuard", strings.Replace(original, "13.2", "13.3", 1)},
		{"AddGuard", strings.Replace(original, "speed", "power", 1)},
		{"RemoveGuard", original},
		{"ReleaseLease", `{"id": "fenmark/x", "requestId": "1"}`},
	} {
		reply := postJSON(t, c.Nodes[2], apitest.ControlToken, reuse[0], reuse[1])
		expect.Equal(t, "code of "+reuse[0]+reuse[1], reply["code"], any("already_exists"))
	}
	postJSON(t, c.Nodes[0], apitest.AdminToken, "AddGuard",
		`{"streams": ["fenmark/*/power"], "threshold": 3000, "requestId": "1"}`)
	guards := expect.Must(c.NewClient(apitest.ReadToken).ListGuards(t.Context(), "fenmark/*/*"))
	expect.Equal(t, "guard count", len(guards), 3)
}

func TestCommandIsLoggedWithItsArgumentsWhateverItsHeaders(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	for _, test := range []struct {
		forwarded, method, body string
		expected                map[string]any
	}{
		{
			"", "AddGuard", `{"streams": ["fenmark/*/speed"], "threshold": 1}`,
			map[string]any{"msg": "command applied", "threshold": 1.0},
		},
		{"1", "RemoveGuard", `{"streams": ["fenmark/*/speed"], "threshold": 1}`, map[string]any{
			"msg": "command applied", "token": "control", "streams": []any{"fenmark/*/speed"}, "stream_count": 1.0,
		}},
		{"1", "RequestLease", `{"streams": ["fenmark/a/speed"], "bound": 99, "duration": "60s"}`, map[string]any{
			"msg": "command failed", "bound": 99.0, "duration": "1m0s",
		}},
	} {
		var log bytes.Buffer
		server := api.New(api.Options{
			Backend: c.Nodes[0], Tokens: apitest.ListTokens(), Logger: slog.New(slog.NewJSONHandler(&log, nil)),
		})
		request := httptest.NewRequest(http.MethodPost, "/twinsync.v1.TwinService/"+test.method,
			strings.NewReader(test.body))
		request.Header = http.Header{
			"Authorization": {"Bearer " + apitest.ControlToken}, "Twinsync-Forwarded": {test.forwarded},
		}
		server.ServeHTTP(httptest.NewRecorder(), request)
		var line map[string]any
		expect.NoError(t, json.Unmarshal(log.Bytes(), &line))
		for key, expected := range test.expected {
			expect.Equal(t, key+" of "+test.method, line[key], expected)
		}
	}
}
