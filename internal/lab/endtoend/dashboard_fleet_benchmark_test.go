//go:build browser

package endtoend_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"github.com/prometheus/procfs"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// observeFrames resolves to the intervals between the frames of 8 s, during which it scrolls the lists, and to the
// durations of the page's requests by method.
const observeFrames = `new Promise((resolve) => {
	const samples = {frame: []}, startMs = performance.now();
	new PerformanceObserver((list) => list.getEntries().forEach(({name, duration}) =>
		(samples[name.split("/").at(-1)] ??= []).push(duration))).observe({type: "resource"});
	const addFrame = (lastMs) => requestAnimationFrame(() => {
		const nowMs = performance.now();
		samples.frame.push(nowMs - lastMs);
		document.querySelectorAll(".stable").forEach((list) => (list.scrollTop = (nowMs - startMs) / 4));
		nowMs - startMs < 8000 ? addFrame(nowMs) : resolve(samples);
	});
	addFrame(startMs);
})`

// measureTwinCores returns the cores that all twins use while operatorCount clients make the Fleet view's requests.
func measureTwinCores(b *testing.B, run *runfile.Run, operatorCount int) float64 {
	const secondCount = 8
	getCPUSeconds := func() (seconds float64) {
		for _, twin := range listTwins(run) {
			seconds += expect.Must(expect.Must(procfs.NewProc(twin.PID)).Stat()).CPUTime()
		}
		return seconds
	}
	start, startSeconds := time.Now(), getCPUSeconds()
	var operators sync.WaitGroup
	for index := range operatorCount {
		stub := twinsyncv1connect.NewTwinServiceClient(http.DefaultClient, run.API[index%len(run.API)],
			connect.WithProtoJSON())
		operators.Go(func() {
			for second := range secondCount {
				offset := time.Duration(second*operatorCount+index) * time.Second / time.Duration(operatorCount)
				time.Sleep(time.Until(start.Add(offset)))
				header := http.Header{"Authorization": {"Bearer " + run.Token}}
				newContext := func() context.Context {
					ctx, call := connect.NewClientContext(b.Context())
					maps.Copy(call.RequestHeader(), header)
					return ctx
				}
				_, overviewErr := stub.GetFleetOverview(newContext(), &apiv1.GetFleetOverviewRequest{})
				_, listErr := stub.ListAlarms(newContext(),
					&apiv1.ListAlarmsRequest{Streams: []string{"*/*/*"}, Limit: 500, TotalLimit: 500})
				if err := errors.Join(overviewErr, listErr); err != nil {
					b.Error(err)
				}
			}
		})
	}
	time.Sleep(secondCount * time.Second)
	operators.Wait()
	return (getCPUSeconds() - startSeconds) / time.Since(start).Seconds()
}

// BenchmarkFleetDashboard shows 300 sites of real processes with 5,100 active alarms, and then acknowledges those. Run
// it with -benchtime 1x.
func BenchmarkFleetDashboard(b *testing.B) {
	const siteCount, ruleCount = 300, 17
	var sites []string
	for index := range siteCount {
		sites = append(sites, fmt.Sprintf(`{"name": "site%03d", "devices": 1, "tags": 20}`, index))
	}
	run := startDemoUntilCleanup(b, "--fleet", writeFleet(b, `{"sites": [`+strings.Join(sites, ",")+`]}`))
	twins := expect.Must(client.New(client.Options{URLs: run.API, Token: run.Token}))
	defer twins.Close()
	for index := range siteCount {
		var rules []*apiv1.AlarmRule
		for _, value := range expect.Must(twins.GetValues(b.Context(),
			fmt.Sprintf("site%03d/*/*", index)))[:ruleCount] {
			rules = append(rules, &apiv1.AlarmRule{
				Name: fmt.Sprint("rule", len(rules)), Condition: value.Stream + " > -1e9",
				Severity: apiv1.Severity(1 + len(rules)%3),
			})
		}
		expect.Must(twins.SetAlarmRules(b.Context(), "", rules...))
	}
	for _, operatorCount := range []int{0, 20} {
		b.ReportMetric(measureTwinCores(b, run, operatorCount), fmt.Sprintf("twin-cores-%d-operators", operatorCount))
	}
	p := openPage(startBrowser(b), b, getDashboardURL(run, 0))
	p.runActions(chromedp.EmulateViewport(1366, 768))
	p.waitForText("#active-alarms", "5,1\\d\\d")
	for _, view := range []string{"fleet", "journal", "alarms"} {
		p.click(fmt.Sprintf("#views [value=%q]", view))
		p.waitForElement(".stable tbody[id] tr")
		for name, durationsMs := range evaluate[map[string][]float64](p, observeFrames) {
			reportQuantiles(b, view+"-"+name, durationsMs, 50, 99, 100)
		}
	}
	p.click(`#bulk-actions [value="ACKNOWLEDGE"]`)
	p.waitForText("#draft-title", "Acknowledge 5,1\\d\\d alarms")
	p.confirmDraft("flood")
	start := time.Now()
	p.waitForText("#draft, #alarm-notices span", "")
	b.ReportMetric(time.Since(start).Seconds(), "acknowledge-s")
	b.ReportMetric(0, "ns/op")
}
