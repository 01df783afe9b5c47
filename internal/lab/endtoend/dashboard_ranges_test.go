//go:build browser

package endtoend_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// writeDayBetweenStorms writes a row every 5 s. From start to end wind is 10, and before and after it is 40.
// Neither time is on the edge of a stored window. energy rises, but rests for whole windows of each length.
func writeDayBetweenStorms(t *testing.T) longHistory {
	const interval = 5 * time.Second
	c := newSingleNodeCluster(t)
	device := c.AddDevice(apitest.Site, "a", schema.Channel{Name: "wind", Interval: interval},
		schema.Channel{Name: "energy", Kind: schema.Uint, IsCounter: true, Interval: interval})
	now := time.UnixMilli(c.NowMs()).UTC().Truncate(time.Hour).Add(time.Hour)
	h := longHistory{start: now.Add(13*time.Minute + 45*time.Second)}
	h.end = h.start.Add(day)
	energy := uint64(31_886_000)
	for row := 0; now.Before(h.end.Add(10 * time.Minute)); row, now = row+1, now.Add(interval) {
		c.Advance(now.Sub(time.UnixMilli(c.NowMs())))
		if row%61 > 6 && row%2500 > 300 {
			energy += 3
		}
		readings := apitest.Readings{"wind": 10.0, "energy": energy}
		if now.Before(h.start) || !now.Before(h.end) {
			readings["wind"] = 40.0
		}
		c.Commit(apitest.Site, twin.Input{Messages: device.EncodeRow(now.UnixMilli(), readings)})
	}
	h.url = serveDashboard(t, c)
	return h
}

// listLowestPixels returns, for each pixel column inside the value plot, the lowest row with a part of the line or
// the band.
const listLowestPixels = `((canvas) => [...Array(Math.floor(canvas.width * 0.7)).keys()].map((x) => {
	const {data} = canvas.getContext("2d").getImageData(canvas.width * 0.2 + x, 0, 1, canvas.height);
	return Math.floor(data.findLastIndex((red, index) => index % 4 === 0 && data[index + 2] - red > 60) / 4);
}))(document.querySelector("#value-plot canvas"))`

// countOpaqueColumns counts those of the same columns in which the line has most of its colour.
const countOpaqueColumns = `((canvas) => [...Array(Math.floor(canvas.width * 0.7)).keys()].filter((x) => {
	const {data} = canvas.getContext("2d").getImageData(canvas.width * 0.2 + x, 0, 1, canvas.height);
	return data.some((red, index) => index % 4 === 0 && data[index + 2] - red > 100 && data[index + 3] > 160);
}).length)(document.querySelector("#value-plot canvas"))`

func TestDashboardShowsExactlyItsRange(t *testing.T) {
	t.Parallel()
	h, browser := writeDayBetweenStorms(t), startBrowser(t)

	for _, length := range []time.Duration{time.Hour, day} {
		t.Run(fmt.Sprint("a counter rises under the right times over ", length), func(t *testing.T) {
			p := openPage(browser, t, h.getURL(h.end, length)+"&channel=energy")
			p.waitForText("#legend-band", "Range per .*")
			p.expectContinuousLine()
			rows := evaluate[[]int](p, listLowestPixels)
			expect.Equal(t, "columns with a visible line", evaluate[int](p, countOpaqueColumns), len(rows))
			for column := 1; column < len(rows); column++ {
				if highest := slices.Min(rows[:column]); rows[column] > highest+1 {
					t.Fatalf("the line drops from pixel row %d to %d in column %d", highest, rows[column], column)
				}
			}
			p.expectAlignedPlots()
		})
	}

	t.Run("a plot without values keeps its axis", func(t *testing.T) {
		p := openPage(browser, t, h.getURL(h.start.Add(-day), time.Hour))
		p.waitForText("#legend-band", "Mean and range per .*")
		p.expectAlignedPlots()
	})

	t.Run("a day between two storms has no part of them", func(t *testing.T) {
		p := openPage(browser, t, h.getURL(h.end, day)+"&view=trend&trend=a/wind")
		nextTime := h.start
		for _, line := range p.exportTrend()[1:] {
			fields := strings.Split(line, ",")
			expect.Equal(t, "start of "+line, expect.Must(time.Parse(time.RFC3339, fields[2])), nextTime)
			expect.Equal(t, "maximum of "+line, fields[8], "10")
			nextTime = expect.Must(time.Parse(time.RFC3339, fields[3]))
		}
		expect.Equal(t, "end of the last window", nextTime, h.end)
		p.sendMouseEvent("mousemove", "#trend-plots", 0.999, 0)
		p.waitForText("#trend-legend output", ".* max 10")
	})

	t.Run("a live export accounts for its end", func(t *testing.T) {
		p := openPage(browser, t, h.url+"&view=trend&trend=a/wind")
		lines := p.exportTrend()
		if last := lines[len(lines)-1]; !regexp.MustCompile(`Z,,,,(not received yet|no data)$`).MatchString(last) {
			t.Errorf("the last line is %s, expected a gap", last)
		}
	})
}

// expectAlignedPlots checks that the time axis under the bound plot is also that of the value plot.
func (p *page) expectAlignedPlots() {
	p.t.Helper()
	waitUntil(p.t, func() error {
		if offsets := evaluate[[]int](p, `[...document.querySelectorAll("#value-plot .u-over, #bound-plot .u-over")]
			.map(({offsetLeft}) => offsetLeft)`); offsets[0] != offsets[1] || offsets[0] == 0 {
			return fmt.Errorf("the plots start at the pixels %v, expected both after an axis of one width", offsets)
		}
		return nil
	})
}
