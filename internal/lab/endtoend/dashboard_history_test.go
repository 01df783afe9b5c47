//go:build browser

package endtoend_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	day             = 24 * time.Hour
	historyInterval = 30 * time.Second
)

// longHistory is a twin that has run beyond its retention on a virtual clock.
type longHistory struct {
	url string
	// start is the time of the first row. Device a's spool lost the six hours from lossStart on.
	start, lossStart, end time.Time
}

// writeLongHistory writes a row every 30 s for the first two days and the last eight. The flow of device a
// alternates between 10 and 20, and that of b between 110 and 120.
func writeLongHistory(t *testing.T) longHistory {
	c := newSingleNodeCluster(t)
	channels := []schema.Channel{
		{Name: "coolant_flow", Unit: "l/min", Priority: schema.High, Interval: historyInterval},
		{Name: "current", Unit: "A", Priority: schema.Low, Interval: historyInterval},
	}
	devices := []*apitest.Device{
		c.AddDevice(apitest.Site, "a", channels...), c.AddDevice(apitest.Site, "b", channels...),
	}
	h := longHistory{start: time.UnixMilli(c.NowMs()).UTC().Truncate(time.Second)}
	h.end = h.start.Add(config.DefaultRetention + day)
	h.lossStart = h.end.Add(-4 * day)
	lossEnd := h.lossStart.Add(6 * time.Hour)
	for row, now := 0, h.start; !now.After(h.end); row, now = row+1, now.Add(historyInterval) {
		c.Advance(now.Sub(time.UnixMilli(c.NowMs())))
		var input twin.Input
		for index, device := range devices {
			isLost := index == 0 && !now.Before(h.lossStart) && now.Before(lossEnd)
			if !isLost && (now.Sub(h.start) < 2*day || h.end.Sub(now) < 8*day) {
				readings := apitest.Readings{"coolant_flow": float64(100*index + 10 + row%2*10), "current": 5.0}
				input.Messages = append(input.Messages, device.EncodeRow(now.UnixMilli(), readings)...)
			}
		}
		c.Commit(apitest.Site, input)
	}
	lost := protocol.LostRange{FromMs: h.lossStart.UnixMilli(), ToMs: lossEnd.UnixMilli() - 1}
	c.Commit(apitest.Site, twin.Input{Messages: []protocol.Message{{
		Segment:  protocol.SegmentID{Device: "a", Incarnation: 1, Number: protocol.ControlSegment},
		Sequence: 2, Payload: lost.Append(nil),
	}}})
	// Readings expire only once their rollups are sealed.
	c.SealRollups()
	c.Advance(time.Minute)
	h.url = serveDashboard(t, c)
	return h
}

func (h *longHistory) getURL(end time.Time, length time.Duration) string {
	return fmt.Sprintf("%s&end=%s&range=%d", h.url, end.Format(time.RFC3339), length.Milliseconds())
}

// sendMouseEvent sends an event to the first plot in container, offset pixels after a share of its width.
func (p *page) sendMouseEvent(kind, container string, share float64, offset int) {
	p.t.Helper()
	p.waitForElement(container + " .u-over")
	evaluate[bool](p, fmt.Sprintf(`((area) => {
		const {left, top, width} = area.getBoundingClientRect();
		area.dispatchEvent(new MouseEvent("mouseenter"));
		return area.dispatchEvent(new MouseEvent(%q,
			{clientX: left + %v * width + %d, clientY: top + 20, movementX: 1, bubbles: true}));
	})(document.querySelector("%s .u-over"))`, kind, share, offset, container))
}

func (p *page) expectReadout(share float64, pattern string) {
	p.t.Helper()
	p.waitForText("#chart-title", "a / coolant_flow")
	p.sendMouseEvent("mousemove", "#value-plot", share, 0)
	p.waitForText("#chart-cursor", `\S+ \S+ `+pattern)
}

// expectContinuousLine waits until every pixel column of most of the value plot has a part of the line.
func (p *page) expectContinuousLine() {
	p.t.Helper()
	p.waitForElement("#value-plot canvas")
	waitUntil(p.t, func() error {
		if count := evaluate[int](p, `((canvas) => [...Array(Math.floor(canvas.width * 0.7)).keys()].filter((x) => {
			const {data} = canvas.getContext("2d").getImageData(canvas.width * 0.2 + x, 0, 1, canvas.height);
			return !data.some((red, index) => index % 4 === 0 && data[index + 2] - red > 100);
		}).length)(document.querySelector("#value-plot canvas"))`); count > 0 {
			return fmt.Errorf("%d pixel columns have no line", count)
		}
		return nil
	})
}

// exportTrend returns the lines of the trend's export, without a download.
func (p *page) exportTrend() []string {
	p.t.Helper()
	p.waitForText("#trend-export", "Export CSV")
	evaluate[bool](p, `window.exported = new Promise((resolve, reject) => {
		const problem = document.querySelector("#trend-problem");
		new MutationObserver(() => problem.textContent && reject(new Error(problem.textContent)))
			.observe(problem, {childList: true, characterData: true, subtree: true});
		URL.createObjectURL = (blob) => (resolve(blob.text()), "");
	});
	HTMLAnchorElement.prototype.click = () => {}, true`)
	evaluate[bool](p, `document.querySelector("#trend-export").click(), true`)
	return strings.Split(strings.TrimSpace(evaluate[string](p, "exported")), "\r\n")
}

func TestDashboardShowsLongHistory(t *testing.T) {
	t.Parallel()
	h, browser := writeLongHistory(t), startBrowser(t)

	t.Run("seven days with a loss", func(t *testing.T) {
		p := openPage(browser, t, h.getURL(h.end, 7*day))
		p.expectReadout(0.1, `mean 1\d\.\d+ ± \S+, min 10, max 20 l/min`)
		p.expectReadout((3+0.125)/7, "lost")
		openPage(browser, t, h.getURL(h.lossStart.Add(time.Hour), time.Minute)).expectReadout(0.5, "lost")
	})

	t.Run("the edge of retention", func(t *testing.T) {
		p := openPage(browser, t, h.getURL(h.start.Add(2*day), 2*day))
		p.expectReadout(0.05, "beyond retention")
		p.expectReadout(0.9, "mean .*")
		openPage(browser, t, h.getURL(h.start.Add(time.Hour), time.Minute)).expectReadout(0.5, "beyond retention")
	})

	t.Run("a slow channel is continuous", func(t *testing.T) {
		p := openPage(browser, t, h.getURL(h.end.Add(-time.Hour), time.Hour))
		p.expectContinuousLine()
		p = openPage(browser, t, h.getURL(h.end.Add(-time.Hour+20*time.Second), 5*time.Second))
		p.expectContinuousLine()
		p.expectReadout(0.5, "10 exact l/min")
		p.waitForText("#chart-cursor", `\S+ \d\d:\d\d:\d\d\.0 .*`)
	})

	t.Run("a typed time and the filters survive a reload", func(t *testing.T) {
		p := openPage(browser, t, h.url)
		p.expectReadout(0.1, "[12]0 .*")
		drag := func(width int) {
			p.sendMouseEvent("mousemove", "#value-plot", 0.2, 0)
			p.sendMouseEvent("mousedown", "#value-plot", 0.2, 0)
			p.sendMouseEvent("mousemove", "#value-plot", 0.2, width)
			p.sendMouseEvent("mouseup", "#value-plot", 0.2, width)
		}
		drag(2)
		expect.Equal(t, "URL after a click", evaluate[string](p, "location.hash"), "")
		drag(200)
		p.waitForText("#time-controls [aria-pressed=true]", "")
		end := h.end.Add(-2 * time.Hour)
		evaluate[bool](p, `document.getElementById("chart-end").select(), true`)
		p.typeText("#chart-end", end.Format(time.TimeOnly)+"\r")
		p.typeText("#channel-search", "low")
		p.typeText("#device-search", "b")
		p.runActions(chromedp.Reload())
		p.waitForText("#device-count, #channels button", `1 of 2 turbines\|current`)
		expect.Equal(t, "end", evaluate[string](p, `document.getElementById("chart-end").value`),
			end.Format(time.DateTime))
		openPage(browser, t, h.url+"&search=A").waitForText("#channels button", "current")
	})

	t.Run("trend", func(t *testing.T) {
		p := openPage(browser, t, h.getURL(h.end, 2*time.Minute)+"&view=trend")
		p.waitForText("#trend-band", "Add streams.*")
		p.typeText("#trend-devices", "a, b")
		p.typeText("#trend-channels", "c*\r")
		p.waitForText("#trend-export, #trend-plots .legend", `Export CSV\|l/min\|A`)
		p.sendMouseEvent("mousemove", "#trend-plots", 0.1, 0)
		p.waitForText("#trend-legend output", `.* 10 exact l/min\|.* 5 exact A\|.* 110 exact l/min\|.* 5 exact A`)
		lines := p.exportTrend()
		expect.Equal(t, "line count", len(lines), 1+4*4)
		firstTime := h.end.Add(-2 * time.Minute).Format("2006-01-02T15:04:05.000Z")
		expect.Equal(t, "first lines", lines[:2], []string{"stream,unit,time,end,value,bound,quality,gap",
			`"a/coolant_flow","l/min",` + firstTime + ",,10,0,good,"})
		p.typeText("#trend-devices", "x\r")
		p.waitForText("#trend-problem", ".*"+regexp.QuoteMeta(`"bx"`)+".*")
	})

	t.Run("small screens", func(t *testing.T) {
		for _, size := range [][2]int64{{390, 844}, {1024, 768}} {
			p := openPage(browser, t, h.url)
			p.runActions(chromedp.EmulateViewport(size[0], size[1]))
			p.waitForText("#farm span, #channels tr:first-child",
				`a\|b\|coolant_flow 10 exact l/min \S+ (s|min) 0 \w+`)
			expect.Equal(t, "cut numbers", strings.Join(evaluate[[]string](p, listCutNumbers), "|"), "")
			expect.Equal(t, "tile height", evaluate[int](p, `document.querySelector(".tile").offsetHeight`), 44)
		}
	})
}
