package prometheus_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEveryRangeFunctionNamesAStreamThatItsAggregationOmits(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}})
	c.AddDevice(apitest.Site, "stopped").Write(apitest.Readings{"exact": 1.0})
	c.RunIdle(20 * time.Second)
	c.AddDevice(apitest.Site, "started").Write(apitest.Readings{"exact": 1.0})
	running := c.AddDevice(apitest.Site, "running")
	running.Write(apitest.Readings{"exact": 1.0})
	timeMs := running.Write(apitest.Readings{"exact": 2.0})
	const both = "fenmark/started/exact, fenmark/stopped/exact"
	for function, omitted := range map[string]string{
		"irate": both, "deriv": both, "rate": both, "changes": "fenmark/stopped/exact",
		"stddev_over_time": "fenmark/stopped/exact",
	} {
		result := post(t, c.Nodes[0], apitest.ReadToken, "query", url.Values{
			"query": {fmt.Sprintf(`sum(%s(twinsync_value{channel="exact"}[5s]))`, function)},
			"time":  {formatTime(timeMs)},
		})
		expect.Contains(t, fmt.Sprint(function, result.Infos), "without a value of "+omitted)
	}
}
