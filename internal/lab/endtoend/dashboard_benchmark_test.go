//go:build browser

package endtoend_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/runfile"
)

// waitForFarmPaint resolves to the time from navigation to the first frame that shows the turbines.
const waitForFarmPaint = `new Promise((resolve) => {
	const check = () =>
		requestAnimationFrame(document.querySelector(".tile") ? () => resolve(performance.now()) : check);
	check();
})`

// BenchmarkDashboardsInStorm passes storms over 600 turbines, alternately without dashboards and
// with 20, and reports high lag at the twin. Run it with -benchtime 1x; it takes 6 minutes.
func BenchmarkDashboardsInStorm(b *testing.B) {
	run, browser := startDemoUntilCleanup(b), startBrowser(b)
	for _, pageCount := range []int{0, 20, 0, 20, 0, 20} {
		b.Run(fmt.Sprintf("dashboards=%d", pageCount), func(b *testing.B) {
			start := time.Now()
			startStorm(browser, b, run)
			var paintsMs, farmPaintsMs []float64
			for index := range pageCount {
				p := openPage(browser, b,
					fmt.Sprintf("%s&device=wtg%04d", getDashboardURL(run, index%len(run.API)), 1+index*30))
				farmPaintsMs = append(farmPaintsMs, evaluate[float64](p, waitForFarmPaint))
				paintsMs = append(paintsMs,
					evaluate[float64](p, `performance.getEntriesByName("first-contentful-paint")[0].startTime`))
			}
			time.Sleep(time.Until(start.Add(20 * time.Second)))
			reportQuantiles(b, "lag", sampleHighLags(b, run, 25*time.Second), 50, 99, 100)
			reportQuantiles(b, "first-paint", paintsMs, 50, 100)
			reportQuantiles(b, "farm-paint", farmPaintsMs, 50, 100)
			time.Sleep(time.Until(start.Add(55 * time.Second))) // The storm has passed by then.
			b.ReportMetric(0, "ns/op")
		})
	}
}

// startStorm presses the button in a page that it closes again.
func startStorm(browser context.Context, b *testing.B, run *runfile.Run) {
	ctx, closePage := context.WithCancel(browser)
	defer closePage()
	p := openPage(ctx, b, getDashboardURL(run, 0))
	p.waitForText("#states li:first-child", `[1-9]\d* Fresh`)
	p.click("[name=storm]")
	p.waitForText("[name=storm]", `Storm \d+ s`)
}

// sampleHighLags returns every turbine's high lag in milliseconds, read about four times a second.
func sampleHighLags(b *testing.B, run *runfile.Run, duration time.Duration) (lagsMs []float64) {
	reader, err := client.New(client.Options{URLs: run.API, Token: run.Token})
	if err != nil {
		b.Fatal(err)
	}
	// The interval is no multiple of a sample or frame interval, so that it samples every phase.
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(237 * time.Millisecond) {
		devices, err := reader.GetOverview(b.Context(), run.Site)
		if err != nil {
			b.Fatal(err)
		}
		for _, device := range devices {
			lagsMs = append(lagsMs, float64(device.HighLag.AsDuration().Milliseconds()))
		}
	}
	return lagsMs
}

func reportQuantiles(b *testing.B, name string, valuesMs []float64, percents ...int) {
	slices.Sort(valuesMs)
	if len(valuesMs) > 0 {
		for _, percent := range percents {
			b.ReportMetric(valuesMs[(len(valuesMs)-1)*percent/100], fmt.Sprintf("%s-p%d-ms", name, percent))
		}
	}
}
