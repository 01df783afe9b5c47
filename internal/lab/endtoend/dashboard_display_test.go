//go:build browser

package endtoend_test

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/shore/api/dashboard"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startWideNumberDemo runs the devices wtg1 and wtg10 with long numbers and an alarm code.
func startWideNumberDemo(t *testing.T) *runfile.Run {
	t.Helper()
	rows := "time,energy_total,tower_moment,alarm\n"
	for row := range 3000 {
		rows += fmt.Sprintf("%.1f,%d.5,%d,%d\n", float64(row)/10, 1234567000+row*7, 31000+row%20*50, row/20%2*520)
	}
	trace := t.TempDir()
	expect.NoError(t, os.Mkdir(filepath.Join(trace, "devices"), 0o700))
	for name, content := range map[string]string{
		"channels.csv": "channel,unit,bound,max_bound,priority\n" +
			"energy_total,W,0.5,0.5,high\ntower_moment,kNm,400,400,high\nalarm,,0,0,high\n",
		"scenario.json": `{"link": {"delay_ms": 20}}`, "devices/wtg1.csv": rows, "devices/wtg10.csv": rows,
	} {
		expect.NoError(t, os.WriteFile(filepath.Join(trace, name), []byte(content), 0o600))
	}
	return startDemoUntilCleanup(t, "--trace", trace)
}

// listCutNumbers returns each text with a digit of which an ancestor hides a part, or in which a
// line ends inside a number.
const listCutNumbers = `[...document.querySelectorAll("#dashboard *")].flatMap((element) => {
	const texts = [...element.childNodes].filter((node) => node.nodeType === Node.TEXT_NODE && /\d/.test(node.data));
	return !element.checkVisibility() ? [] : texts.filter((text) => {
		const range = new Range();
		for (const {0: number, index} of text.data.matchAll(/\d[\d.,]*/g)) {
			range.setStart(text, index);
			range.setEnd(text, index + number.length);
			if (new Set([...range.getClientRects()].map(({top}) => top)).size > 1) {
				return true;
			}
		}
		range.selectNode(text);
		const {left, right} = range.getBoundingClientRect();
		for (let parent = element; parent; parent = parent.parentElement) {
			const box = parent.getBoundingClientRect(), clips = getComputedStyle(parent).overflowX !== "visible";
			if ((clips || parent.matches(".panel")) && right > left && (left < box.left - 1 || right > box.right + 1)) {
				return true;
			}
		}
		return false;
	}).map((text) => text.data);
})`

// recordCutLabels collects the labels that a canvas draws past its left edge.
const recordCutLabels = `window.labels = {all: new Set(), cut: new Set()};
const fillText = CanvasRenderingContext2D.prototype.fillText;
CanvasRenderingContext2D.prototype.fillText = function (text, x, ...rest) {
	labels.all.add(text);
	if (this.textAlign === "right" && this.measureText(text).width > x) {
		labels.cut.add(text);
	}
	fillText.call(this, text, x, ...rest);
}, true`

// pointAtChart moves the mouse near the end of the value plot, where it has samples.
func (p *page) pointAtChart() {
	p.t.Helper()
	p.waitForElement("#value-plot .u-over")
	evaluate[bool](p, `((area) => {
		const {right, top} = area.getBoundingClientRect();
		area.dispatchEvent(new MouseEvent("mouseenter"));
		return area.dispatchEvent(new MouseEvent("mousemove", {clientX: right - 25, clientY: top + 20}));
	})(document.querySelector("#value-plot .u-over"))`)
}

func TestDashboardShowsWhatWasAskedForInFull(t *testing.T) {
	run, browser := startWideNumberDemo(t), startBrowser(t)
	url := getDashboardURL(run, 0) + "&power=energy_total"

	t.Run("no number is cut at 1280 px", func(t *testing.T) {
		p := openPage(browser, t, url+"&channel=tower_moment")
		p.runActions(chromedp.EmulateViewport(1280, 800))
		p.waitForText("#legend-truth", `True reading: all \d\d+ samples in the band`)
		p.pointAtChart()
		p.waitForText("#chart-cursor", `.* 3\d{4} ± 4[01]0 kNm`)
		expect.Equal(t, "cut numbers", strings.Join(evaluate[[]string](p, listCutNumbers), "|"), "")
		evaluate[bool](p, recordCutLabels)
		p.click("#channels tr:first-child")
		waitUntil(t, func() error {
			if labels := evaluate[string](p, `[...labels.all].join(" ")`); !strings.Contains(labels, "12345") {
				return fmt.Errorf("the axis has the labels %s", labels)
			}
			return nil
		})
		expect.Equal(t, "cut labels", evaluate[string](p, `[...labels.cut].join(" ")`), "")
	})

	t.Run("a bookmark selects nothing else", func(t *testing.T) {
		openPage(browser, t, url+"&channel=sped").waitForText("#chart-title, #chart-problem",
			`Chart\|wtg1 has no channel "sped"`)
		p := openPage(browser, t, url+"&site=fenmork")
		p.waitForText("#alarm, #chart-title", `You have access to no site "fenmork"\.`)
		p.typeText("#site", "f")
		p.waitForText("#device-count", "2 turbines")
	})

	t.Run("Enter selects what was typed", func(t *testing.T) {
		p := openPage(browser, t, url)
		p.waitForText("#device-count", "2 turbines")
		evaluate[bool](p, `((input) => {
			input.value = "wtg10";
			return input.dispatchEvent(new KeyboardEvent("keydown", {key: "Enter"}));
		})(document.getElementById("device-search"))`)
		p.waitForText("#device-name", "wtg10")
	})
}

// countRampPixels draws the states 0 and 520, and counts the line's pixels in the middle row of the
// plot between them. A step crosses that row only at the second sample.
const countRampPixels = `(async () => {` + createPlots + `
	const samples = [[0, "0"], [90000, "520"], [100000, "520"]].map(([timeMs, intValue]) => (
		{time: new Date(timeMs).toISOString(), intValue, bound: 0, quality: "QUALITY_GOOD"}));
	const series = {...convertSamples(samples, []), truth: [], toMs: 100000, windowMs: 0, isInteger: true};
	plots.draw(series, 0, 100000, []);
	await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
	const canvas = document.querySelector("#value-plot canvas");
	return [[0.15, 0.6], [0.75, 0.25]].map(([start, share]) => {
		const {width, height} = canvas;
		const {data} = canvas.getContext("2d").getImageData(width * start, height / 2, width * share, 1);
		return data.filter((red, index) => index % 4 === 0 && data[index + 2] - red > 100).length;
	});
})()`

func TestDashboardDrawsIntegersAsSteps(t *testing.T) {
	server := httptest.NewServer(dashboard.NewHandler(""))
	defer server.Close()
	counts := evaluate[[2]int](openPage(startBrowser(t), t, server.URL), countRampPixels)
	if counts[0] > 0 || counts[1] == 0 {
		t.Errorf("%d pixels of the line are between the states and %d at the step, expected 0 and some", counts[0],
			counts[1])
	}
}

// countStepPixels draws an integer that is 0 and 520 in turn, with a gap at each change. It counts the line's pixels
// in the middle row of the plot. getImageData distorts the colour of the hatching where that is almost transparent.
const countStepPixels = `(async () => {` + createPlots + `
	const toTime = (ms) => new Date(ms).toISOString(), starts = [...Array(30).keys()].map((index) => index * 3301);
	const samples = starts.flatMap((ms, index) => [ms, ms + 1000].map((timeMs) => (
		{time: toTime(timeMs), intValue: String((index % 2) * 520), bound: 0, quality: "QUALITY_GOOD"})));
	const gaps = starts.map((ms) => ({from: toTime(ms + 1100), to: toTime(ms + 3301), reason: "GAP_REASON_LOST"}));
	const series = {...convertSamples(samples, gaps), truth: [], toMs: 100000, windowMs: 0, isInteger: true};
	plots.draw(series, 0, 100000, []);
	await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
	const canvas = document.querySelector("#value-plot canvas");
	const {data} = canvas.getContext("2d").getImageData(0, canvas.height / 2, canvas.width, 1);
	return data.filter((red, index) => index % 4 === 0 && data[index + 2] - red > 60 && data[index + 3] > 4).length;
})()`

func TestDashboardDrawsNoStepAtTheEndOfAGap(t *testing.T) {
	server := httptest.NewServer(dashboard.NewHandler(""))
	defer server.Close()
	p := openPage(startBrowser(t), t, server.URL)
	expect.Equal(t, "pixels between the states", evaluate[int](p, countStepPixels), 0)
}
