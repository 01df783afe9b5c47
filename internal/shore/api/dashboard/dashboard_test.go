package dashboard_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/dashboard"
)

func TestHandlerServesEmbeddedFilesUnderThePolicy(t *testing.T) {
	for _, c := range []struct {
		demoURL, path     string
		status            int
		contentType, text string
	}{
		{"", "/", http.StatusOK, "text/html", "<title>twinsync</title>"},
		{"", "/static/main.js", http.StatusOK, "text/javascript", "import "},
		{"", "/static/third_party/uplot/LICENSE", http.StatusOK, "text/plain", "MIT"},
		{"", "/static/third_party/preact/preact.mjs", http.StatusOK, "text/javascript", "export{"},
		{"", "/settings.json", http.StatusOK, "application/json", `{"demoUrl":""}`},
		{"http://127.0.0.1:1", "/settings.json", http.StatusOK, "application/json", `{"demoUrl":"http://127.0.0.1:1"}`},
		{"", "/dashboard.go", http.StatusNotFound, "text/plain", "not found"},
	} {
		response := httptest.NewRecorder()
		dashboard.NewHandler(c.demoURL).ServeHTTP(response, httptest.NewRequest(http.MethodGet, c.path, nil))
		if contentType := response.Header().Get("Content-Type"); response.Code != c.status ||
			!strings.HasPrefix(contentType, c.contentType) ||
			!strings.Contains(response.Body.String(), c.text) {
			t.Errorf("GET %s = %d, %s, %.80q; expected %d, %s and %q", c.path, response.Code, contentType,
				response.Body, c.status, c.contentType, c.text)
		}
		if policy := response.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy,
			"default-src 'none'") || strings.Contains(policy, "unsafe") {
			t.Errorf("GET %s has the policy %q, expected a strict one", c.path, policy)
		}
	}
}
