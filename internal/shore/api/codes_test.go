package api_test

import (
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var stateChannel = schema.Channel{Name: "x", Interval: time.Minute, States: "Stopped=0;Running=2;Fault=4"}

func TestWindowOfACodeHasNoMean(t *testing.T) {
	l := newTimeline(t, stateChannel)
	l.write(0, readings{"x": 0.0})
	l.write(minuteMs, readings{"x": 4.0})
	l.advanceTo(2 * minuteMs)
	for _, length := range []time.Duration{150 * time.Second, 10 * time.Minute} {
		window := l.readWindows(0, 1, length)[0].Windows[0]
		if window.Mean != nil || window.MeanStatus != apiv1.MeanStatus_MEAN_STATUS_CODE || window.Maximum.Value != 4 {
			t.Errorf("the window of %v is %v, expected extremes and no mean", length, window)
		}
	}
}

func TestAggregateOfCodesHasNoSumOrMean(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "a", stateChannel).Write(readings{"x": 0.0})
	c.AddDevice(site, "b", stateChannel).Write(readings{"x": 4.0})
	aggregate := expect.Must(c.NewClient(apitest.ReadToken).GetAggregate(t.Context(), "fenmark/*/x"))
	if aggregate.Sum != nil || aggregate.Mean != nil || aggregate.MeanStatus != apiv1.MeanStatus_MEAN_STATUS_CODE ||
		aggregate.Maximum.Value != 4 {
		t.Errorf("the aggregate is %v, expected extremes and no sum or mean", aggregate)
	}
}
