//go:build browser

package endtoend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// waitForCentreChannel scrolls the list of channels to a share of its height, and resolves to the number in the name of
// the channel at its centre, once that has a row.
const waitForCentreChannel = `new Promise((resolve) => {
	const list = document.querySelector("#channel-table").parentElement;
	const check = () => {
		list.scrollTop = %v * list.scrollHeight - list.clientHeight / 2;
		const {top, bottom} = list.getBoundingClientRect(), centre = (top + bottom) / 2;
		const row = [...document.querySelectorAll("#channels tr")].find((row) =>
			row.getBoundingClientRect().top <= centre + 1 && row.getBoundingClientRect().bottom >= centre - 1);
		row ? resolve(Number(row.innerText.match(/\d+/)[0])) : setTimeout(check, 50);
	};
	check();
})`

func TestDashboardRendersOnlyTheChannelsAroundTheViewport(t *testing.T) {
	c, channels := apitest.New(t), make([]schema.Channel, 1000)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprintf("tag%03d", index), Interval: time.Hour}
	}
	c.AddDevice(apitest.Site, "a", channels...).Write(apitest.Readings{"tag000": 1.0})
	p := openPage(startBrowser(t), t, serveDashboard(t, c)+"&device=a")
	for _, width := range []int64{1366, 1024} {
		p.runActions(chromedp.EmulateViewport(width, 768))
		p.waitForText("#channel-count", "1,?000 channels")
		for _, expected := range []int{500, 990, 10} {
			index := evaluate[int](p, fmt.Sprintf(waitForCentreChannel, float64(expected)/1000))
			expect.Equal(t, fmt.Sprintf("channel %d is near %d at width %d", index, expected, width),
				index > expected-100 && index < expected+100, true)
		}
		expect.Equal(t, "row count", evaluate[int](p, `document.querySelectorAll("#channels tr").length`), 120)
	}
	p.typeText("#channel-search", "tag999")
	p.waitForText("#channels td:first-child", "tag999")
}
