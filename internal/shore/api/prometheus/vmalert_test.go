//go:build interop

package prometheus_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestVmalertEvaluatesTheComparisonWithNeighbours(t *testing.T) {
	c := newFeederCluster(t)
	node := expect.Must(url.Parse(c.Nodes[0].URL))
	// The cluster's time is not the wall clock's, at which vmalert asks.
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(node)
		query := r.Out.URL.Query()
		query.Set("time", formatTime(c.NowMs()))
		r.Out.URL.RawQuery = query.Encode()
	}})
	defer proxy.Close()
	type alert struct{ Annotations map[string]string }
	posts := make(chan []alert, 100)
	notifier := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []alert
		if json.NewDecoder(r.Body).Decode(&alerts) == nil && len(alerts) > 0 {
			posts <- alerts
		}
	}))
	defer notifier.Close()
	rules := string(expect.Must(os.ReadFile("../../../../deploy/prometheus/neighbours.yml")))
	rulesPath, tokenPath := filepath.Join(t.TempDir(), "rules.yml"), filepath.Join(t.TempDir(), "read.token")
	expect.NoError(t, os.WriteFile(rulesPath, []byte(strings.Replace(rules, "interval: 1m", "interval: 1s", 1)), 0o600),
		os.WriteFile(tokenPath, []byte(apitest.ReadToken+"\n"), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	command := exec.CommandContext(ctx, "vmalert", "-rule="+rulesPath, "-datasource.url="+proxy.URL,
		"-datasource.bearerTokenFile="+tokenPath, "-notifier.url="+notifier.URL, "-httpListenAddr=127.0.0.1:0")
	command.Stderr = t.Output()
	expect.NoError(t, command.Start())
	defer func() { cancel(); _ = command.Wait() }()
	select {
	case alerts := <-posts:
		expect.Equal(t, "alerts", alerts,
			[]alert{{map[string]string{"summary": "wtg2 is 11.0 K above the median of feeder A"}}})
	case <-ctx.Done():
		t.Fatal("vmalert posted no alert")
	}
}
