package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDirectionNearNorthKeepsItsConvention(t *testing.T) {
	c := apitest.New(t)
	from, reader := time.UnixMilli(c.NowMs()), c.NewClient(apitest.ReadToken)
	channel := schema.Channel{Name: "direction", Unit: "deg", Period: 360}
	first := c.AddDevice(site, "wtg1", channel)
	// The second is how a reading of 0.1 can be decoded.
	for _, reading := range []float64{354, -0.2, 354} {
		first.Write(readings{"direction": reading})
	}
	c.AddDevice(site, "wtg2", channel).Write(readings{"direction": -0.2})
	series := expect.Must(reader.GetWindows(t.Context(),
		client.Query{Patterns: []string{"fenmark/wtg1/*"}, From: from}, time.Hour))
	aggregate := expect.Must(reader.GetAggregate(t.Context(), "fenmark/*/*"))
	if means := []float64{series[0].Windows[0].Mean.Value, aggregate.Mean.Value}; slices.Min(means) < 354 {
		t.Errorf("means of the window and the aggregate are %v, expected 354 to 360", means)
	}
}

func TestMonthlyWindowsOfAWholeDevice(t *testing.T) {
	c := apitest.New(t)
	channels := make([]schema.Channel, 80)
	for index := range channels {
		channels[index].Name = fmt.Sprint("c", index)
	}
	timeMs := c.AddDevice(site, "wtg1", channels...).Write(readings{"c79": 1.0})
	const month = 30 * 24 * time.Hour
	series, err := c.NewClient(apitest.ReadToken).GetWindows(t.Context(),
		client.Query{Patterns: []string{"fenmark/wtg1/*"}, From: time.UnixMilli(timeMs).Add(-month)}, month)
	expect.NoError(t, err)
	expect.Equal(t, "last stream and its sample count", []any{series[79].Stream, series[79].Windows[1].GoodCount},
		[]any{"fenmark/wtg1/c79", uint64(1)})
}
