package api_test

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const testResolution = 50 * time.Millisecond

func TestLiveValueStatesItsTimeResolution(t *testing.T) {
	c := apitest.New(t)
	exact := schema.Channel{Name: "x", Interval: time.Hour}
	coarse := exact
	coarse.TimeResolution = testResolution
	device := c.AddDevice(site, "a", coarse)
	expectValue := func(step, expected string) {
		t.Helper()
		reply := postJSON(t, c.Nodes[0], apitest.ReadToken, "GetValues", `{"streams": ["fenmark/a/x"]}`)
		message := reply["values"].([]any)[0].(map[string]any)
		value := expect.Must(c.NewClient(apitest.ReadToken).GetValues(t.Context(), "fenmark/a/x"))[0]
		expect.Equal(t, step, fmt.Sprintf("%v %v, %v %v", message["value"], message["timeResolution"],
			value.GetFloat(), value.TimeResolution), expected)
	}
	device.Write(readings{"x": 1.0})
	expectValue("with a resolution", "1 0.050s, 1 50ms")
	device.Restart([]schema.Channel{exact})
	expectValue("a coarse sample under an exact channel list", "<nil> <nil>, NaN 0s")
	device.Write(readings{"x": 2.0})
	expectValue("exact", "2 <nil>, 2 0s")
	device.Restart([]schema.Channel{exact, {Name: "y"}})
	expectValue("an exact sample under another exact list", "2 <nil>, 2 0s")
	device.Restart([]schema.Channel{coarse})
	device.Write(readings{"x": 3.0})
	device.Restart([]schema.Channel{{Name: "y"}})
	device.Restart([]schema.Channel{exact})
	expectValue("a coarse sample of a channel that returns", "<nil> <nil>, NaN 0s")
}

func TestSampleKeepsItsTimeResolution(t *testing.T) {
	l := newTimeline(t, schema.Channel{Interval: time.Second, TimeResolution: testResolution})
	l.write(0, readings{"x": 1.0})
	l.device.Restart([]schema.Channel{{Name: "x", Interval: time.Second}})
	l.write(10_000, readings{"x": 2.0})
	l.advanceTo(minuteMs)
	expected, query := []string{"1 50ms", "2 0s"}, l.newQuery("a/x", 0, minuteMs)

	var streamed []string
	expect.NoError(t, l.cluster.NewClient(apitest.ReadToken).ReadHistory(t.Context(), query,
		func(series *client.Series) error {
			for _, sample := range series.Samples {
				streamed = append(streamed, fmt.Sprint(sample.Number.Float(), " ", series.TimeResolution))
			}
			return nil
		}))
	expect.Equal(t, "StreamHistory", streamed, expected)

	var paged []string
	reply := postJSON(t, l.cluster.Nodes[0], apitest.ReadToken, "GetHistory",
		fmt.Sprintf(`{"streams": ["fenmark/a/x"], "from": %q}`, query.From.UTC().Format(time.RFC3339Nano)))
	for _, element := range reply["series"].([]any) {
		series := element.(map[string]any)
		paged = append(paged, fmt.Sprint(len(series["samples"].([]any)), " ", series["timeResolution"]))
	}
	expect.Equal(t, "GetHistory", paged, []string{"1 0.050s", "1 <nil>"})

	for _, length := range windowLengths {
		var means []string
		for _, series := range l.readWindows(0, minuteMs, length) {
			means = append(means,
				fmt.Sprint(series.Windows[0].Mean.GetValue(), " ", series.TimeResolution.AsDuration()))
		}
		expect.Equal(t, "means", means, expected)
	}
}
