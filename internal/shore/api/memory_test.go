package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// callWithBudget calls a new server with 1 MiB of memory in front of node's replicas.
func callWithBudget(node *apitest.Node, method, body string) *httptest.ResponseRecorder {
	server := api.New(api.Options{Backend: node, Tokens: apitest.ListTokens(), MemoryBytes: 1 << 20})
	request := httptest.NewRequest(http.MethodPost, "/twinsync.v1.TwinService/"+method, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+apitest.ReadToken)
	reply := httptest.NewRecorder()
	server.ServeHTTP(reply, request)
	return reply
}

func TestMemoryIsChargedByTheRealStreamCount(t *testing.T) {
	c := apitest.NewFleet(t, 2, map[string][]int{"small": {0}, "large": {0}})
	c.AddDevice("small", "a")
	for index := range 400 {
		c.AddDevice("large", fmt.Sprint("d", index))
	}
	// The second node forwards.
	for _, node := range c.Nodes {
		expect.Equal(t, "status of the small site",
			callWithBudget(node, "GetValues", `{"streams": ["small/*/*"]}`).Code, http.StatusOK)
		expect.Equal(t, "status of 11 devices", callWithBudget(node, "GetValues", `{"streams": ["large/d39*/*"]}`).Code,
			http.StatusOK)
		reply := callWithBudget(node, "GetValues", `{"streams": ["large/*/*"]}`)
		if reply.Code != http.StatusTooManyRequests || !strings.Contains(reply.Body.String(), "raise api_memory_mib") {
			t.Errorf("the large site gives status %d and %.200s", reply.Code, reply.Body)
		}
	}
}

func TestRequestBodyIsCharged(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a")
	body := `{"streams": ["fenmark/a/speed"]}` + strings.Repeat(" ", 100_000)
	for _, method := range []string{"GetValues", "Subscribe"} {
		if reply := callWithBudget(c.Nodes[0], method, body); reply.Code != http.StatusTooManyRequests {
			t.Errorf("%s gives status %d and %.200s", method, reply.Code, reply.Body)
		}
	}
}
