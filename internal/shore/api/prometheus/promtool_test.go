//go:build interop

package prometheus_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPromtoolReadsTheAPI(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	startMs := writeDay(c, 2)
	node, err := url.Parse(c.Nodes[0].URL)
	expect.NoError(t, err)
	// Not every promtool command can send a header, so a proxy adds the token.
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(node)
		r.Out.Header = http.Header{
			"Authorization": {"Bearer " + apitest.ReadToken}, "Content-Type": r.In.Header["Content-Type"],
		}
	}})
	defer proxy.Close()
	start, end := "--start="+formatTime(startMs), "--end="+formatTime(startMs+86_400_000)
	for expected, arguments := range map[string][]string{
		"{} => 20 @":    {"instant", "--time=" + formatTime(startMs+90_000), proxy.URL, "sum(twinsync_value)"},
		"99 @":          {"range", start, end, "--step=10m", proxy.URL, "max_over_time(twinsync_value[10m])"},
		`device="wtg1"`: {"series", "--match=twinsync_bound", proxy.URL},
		"wtg0\nwtg1":    {"labels", proxy.URL, "device"},
	} {
		output, err := exec.Command("promtool", append([]string{"query"}, arguments...)...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("promtool query %q: %v\n%.500s\nexpected %q", arguments, err, output, expected)
		}
	}
}
