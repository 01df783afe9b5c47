//go:build browser

package endtoend_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/api/dashboard"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDashboardClockRunsOnWithoutLogEntries(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	expected := time.UnixMilli(c.NowMs()).UTC().Add(6 * time.Second).Format(time.DateTime)
	p, previous := openPage(startBrowser(t), t, serveDashboard(t, c)), ""
	waitUntil(t, func() error {
		text := evaluate[string](p, `document.querySelector("#clock")?.textContent ?? ""`)
		if text < previous {
			t.Errorf("the clock has stepped from %s to %s", previous, text)
		}
		if previous = text; text < expected {
			return fmt.Errorf("the clock shows %q, expected %s", text, expected)
		}
		return nil
	})
}

func TestDashboardStaysLiveWhileHistoryIsSlow(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 12)
	var blockedCount atomic.Int32
	routes := http.NewServeMux()
	routes.Handle("/", dashboard.NewHandler(""))
	routes.Handle("/twinsync.v1.TwinService/", s.cluster.Nodes[0].Server)
	routes.HandleFunc("/twinsync.v1.TwinService/ListSites", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"sites": [{"name": "fenmark", "urls": []}]}`)
	})
	routes.HandleFunc("/twinsync.v1.TwinService/GetHistory", func(http.ResponseWriter, *http.Request) {
		blockedCount.Add(1)
		<-t.Context().Done()
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	address := server.URL + "/#view=health&token=" + apitest.ReadToken
	for index := range 12 {
		address += fmt.Sprint("&trend=a/c", index)
	}
	p := openPage(startBrowser(t), t, address)
	p.waitForText("#health-count", "1 turbine")
	evaluate[bool](p, `AbortSignal.timeout = () => new AbortController().signal, true`)
	p.typeText(`#views button[value="trend"]`, "\r")
	expect.WaitUntil(t, func() bool { return blockedCount.Load() >= 3 },
		func() string { return "fewer than 3 reads of history have arrived" })
	s.raiseAlarms("trip")
	p.waitForText("#unacknowledged-count", "1")
}

func TestDashboardFollowsARestartedDemo(t *testing.T) {
	run := startDemoUntilCleanup(t, "--devices", "3", "--workload", "storm-offsets", "--delivery", "on-change",
		"--time-resolution", "50ms")
	p := openPage(startBrowser(t), t, getDashboardURL(run, 0)+"&channel=rotor_speed")
	t.Run("rounded times have true readings", func(t *testing.T) {
		(&page{t, p.ctx}).waitForText("#legend-truth", `True reading: all [1-9]\d+ samples in the band`)
	})
	t.Run("a sign-in reads the settings again", func(t *testing.T) {
		p, paths := &page{t, p.ctx}, make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			select {
			case paths <- r.URL.Path:
			default:
			}
		}))
		defer server.Close()
		p.replaceReplies("settings.json", fmt.Sprintf(`() => JSON.stringify({demoUrl: %q})`, server.URL))
		p.signInAgain(run.Token)
		expect.Equal(t, "path at the new URL", expect.Receive(t, paths), "/readings")
	})
	t.Run("a stopped gateway stays listed", func(t *testing.T) {
		p := &page{t, p.ctx}
		gateway := run.Processes[slices.IndexFunc(run.Processes, func(process runfile.Process) bool {
			return process.Name == "gateway-2"
		})]
		p.typeText(`#views button[value="health"]`, "\r")
		p.waitForText("#gateways span", `gateway-1\|gateway-2`)
		sendSignal(t, syscall.SIGSTOP, gateway)
		defer sendSignal(t, syscall.SIGCONT, gateway)
		p.waitForText("#gateways span", `gateway-1\|gateway-2 is not reporting`)
	})
}
