//go:build browser

package endtoend_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// writeTenHertz writes duration of the channel x. getReading returns false for a time without a row.
func writeTenHertz(t *testing.T, duration time.Duration, getReading func(time.Duration) (float64, bool)) longHistory {
	c := newSingleNodeCluster(t)
	device := c.AddDevice(apitest.Site, "a", schema.Channel{Name: "x", Interval: apitest.Interval})
	h := longHistory{start: time.UnixMilli(c.NowMs()).UTC().Truncate(time.Hour).Add(time.Hour)}
	h.end, h.url = h.start.Add(duration), serveDashboard(t, c)
	c.Advance(2*time.Hour + duration)
	for offset := time.Duration(0); offset < duration; offset += apitest.Interval {
		if reading, isSampled := getReading(offset); isSampled {
			row := device.EncodeRow(h.start.Add(offset).UnixMilli(), apitest.Readings{"x": reading})
			c.Commit(apitest.Site, twin.Input{Messages: row})
		}
	}
	return h
}

// exportGaps returns the gap rows of a range of x, with their times as offsets from h.start.
func (h *longHistory) exportGaps(browser context.Context, t *testing.T, from, to time.Duration) (gaps []string) {
	t.Helper()
	getOffset := func(text string) time.Duration { return expect.Must(time.Parse(time.RFC3339, text)).Sub(h.start) }
	p := openPage(browser, t, h.getURL(h.start.Add(to), to-from)+"&view=trend&trend=a/x")
	for _, line := range p.exportTrend()[1:] {
		if fields := strings.Split(line, ","); fields[len(fields)-1] != "" {
			gaps = append(gaps, fmt.Sprint(getOffset(fields[2]), getOffset(fields[3]), " ", fields[len(fields)-1]))
		}
	}
	return gaps
}

func TestDashboardExportsASensorFaultAtEveryRange(t *testing.T) {
	t.Parallel()
	h := writeTenHertz(t, 9*time.Minute, func(offset time.Duration) (float64, bool) {
		if offset >= 51*time.Second && offset < 8*time.Minute {
			return math.NaN(), true
		}
		return 1, true
	})
	browser := startBrowser(t)
	expect.Equal(t, "gaps of an hour", h.exportGaps(browser, t, 0, time.Hour),
		[]string{"50s 1m0s some bad samples", "1m0s 8m0s sensor fault", "9m0s 1h0m0s not received yet"})
	expect.Equal(t, "gaps of an hour that ends in the fault", h.exportGaps(browser, t, -55*time.Minute, 5*time.Minute),
		[]string{"-55m0s 0s no data", "50s 1m0s some bad samples", "1m0s 5m0s sensor fault"})
	expect.Equal(t, "gaps of a minute in a gap", h.exportGaps(browser, t, 10*time.Minute, 11*time.Minute),
		[]string{"10m0s 11m0s not received yet"})
}

// replaceReplies makes the page receive convert(text) in place of the text of each reply to method.
func (p *page) replaceReplies(method, convert string) {
	p.t.Helper()
	evaluate[bool](p, fmt.Sprintf(`((send, convert) => (window.fetch = async (url, options) => {
		const response = await send(url, options);
		return url.endsWith(%q) ? new Response(convert(await response.text()), response) : response;
	}))(fetch, %s), true`, method, convert))
}

func TestDashboardExportsHistorysReasonForEveryGap(t *testing.T) {
	t.Parallel()
	h := writeTenHertz(t, time.Hour, func(offset time.Duration) (float64, bool) {
		return 1, offset%(5*time.Minute) < 10*time.Second
	})
	p := openPage(startBrowser(t), t, h.getURL(h.end, time.Hour)+"&view=trend&trend=a/x")
	p.replaceReplies("GetHistory", `(text) => text.replaceAll("GAP_REASON_NO_DATA", "GAP_REASON_PENDING")`)
	text := strings.Join(p.exportTrend(), "\n")
	expect.Equal(t, "pending and other gaps", []int{strings.Count(text, "pending"), strings.Count(text, "no data")},
		[]int{12, 0})
}

func TestDashboardExportsSamplesInTransitAsNotReceived(t *testing.T) {
	t.Parallel()
	c := newSingleNodeCluster(t)
	device := c.AddDevice(apitest.Site, "a", schema.Channel{Name: "x", Priority: schema.Low, Interval: time.Second})
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&view=trend&trend=a/x")
	evaluate[bool](p, freezeClocks)
	c.Advance(2 * day)
	timeMs := device.Write(apitest.Readings{"x": 1.0})
	c.Advance(3 * time.Second)
	p.waitForText("#clock", time.UnixMilli(timeMs).UTC().Format(time.DateOnly)+".*")
	if lines := p.exportTrend(); !strings.HasSuffix(lines[len(lines)-1], "not received yet") ||
		!strings.Contains(lines[len(lines)-2], "good") {
		t.Errorf("the export is %q, expected it to end with the sample and a gap that is not received yet", lines)
	}
}

func TestDashboardLabelsShortRangesAndHugeValues(t *testing.T) {
	t.Parallel()
	h := writeTenHertz(t, 5*time.Second, func(offset time.Duration) (float64, bool) {
		if offset == time.Second {
			return math.MaxFloat32, true
		}
		return 1, true
	})
	p := openPage(startBrowser(t), t, h.getURL(h.end, 5*time.Second)+"&view=health&trend=a/x")
	evaluate[bool](p, `window.labels = new Set(),
		CanvasRenderingContext2D.prototype.fillText = (text) => labels.add(text), true`)
	p.waitForText("#health-count", "1 turbine")
	p.typeText(`#views button[value="trend"]`, "\r")
	waitUntil(t, func() error {
		labels, halfSecond := evaluate[[]string](p, "[...labels]"), h.start.Format(time.TimeOnly)+".500"
		if !slices.Contains(labels, halfSecond) || !slices.Contains(labels, "2e+38") {
			return fmt.Errorf("the labels are %q, expected %s and 2e+38", labels, halfSecond)
		}
		return nil
	})
}
