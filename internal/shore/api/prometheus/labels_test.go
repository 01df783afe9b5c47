package prometheus_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newFeederCluster has the cool feeder A, on which only wtg2 is hot, and the hot feeder B.
func newFeederCluster(t *testing.T) *apitest.Cluster {
	c, labels := apitest.NewFleet(t, 1, map[string][]int{apitest.Site: {0}}), map[string]label.Set{}
	for index, temperature := range []float64{60, 61, 72, 70, 71, 72} {
		name := fmt.Sprint("wtg", index)
		c.AddDevice(apitest.Site, name, schema.Channel{Name: "gearbox_oil_temp", Interval: time.Hour}).
			Write(apitest.Readings{"gearbox_oil_temp": temperature})
		labels[apitest.Site+"/"+name] = label.Set{"feeder": []string{"A", "B"}[index/3]}
	}
	c.SetLabels(labels)
	c.AdvanceWithoutEntry(0)
	return c
}

func TestSeriesHaveThePlansLabels(t *testing.T) {
	c := newFeederCluster(t)
	for expression, expected := range map[string]string{
		`sum(twinsync_value{feeder="A"})`: "193", `max(sum by (feeder) (twinsync_value))`: "213",
		`sum(quantile_over_time(0.5, twinsync_value{feeder!="A"}[1m]))`: "213",
	} {
		expect.Equal(t, expression, queryAt(t, c, expression, c.NowMs()), expected)
	}
	_, body := postRaw(t, c.Nodes[0], apitest.ReadToken, "label/feeder/values", url.Values{})
	expect.Contains(t, string(body), `["A","B"]`)
}
