package api_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDecimationIsAnnouncedBeforeItsFirstValue(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a")
	lastCompleteMs := device.Write(readings{"speed": 12.0})
	subscribe := func(node int) func() (lines []string) {
		ctx, stub := c.Nodes[node].NewStub(apitest.ReadToken)
		stream, err := stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"fenmark/a/speed"}})
		expect.NoError(t, err)
		return func() (lines []string) {
			receiveUntil(t, stream, func(message *apiv1.SubscribeResponse) bool {
				for _, a := range message.Announcements {
					lines = append(lines, fmt.Sprint(a.Kind, a.Reason, a.EffectiveTime.AsTime().UnixMilli()))
				}
				for _, value := range message.Values {
					lines = append(lines, fmt.Sprint("decimated ", value.Decimated))
				}
				return len(message.Values) > 0
			})
			return lines
		}
	}
	receive := subscribe(0)
	expect.Equal(t, "snapshot", receive(), []string{"decimated false"})

	device.Parameters[schema.High] = schema.Parameters{Decimated: true, Reason: schema.ReasonCapacityDrop}
	device.Write(readings{"speed": 12.0})
	started := []string{
		fmt.Sprint("ANNOUNCEMENT_KIND_DECIMATION_START REASON_CAPACITY_DROP ", lastCompleteMs+1), "decimated true",
	}
	expect.Equal(t, "start", receive(), started)
	c.Nodes[1].RestoreSnapshot(site)
	expect.Equal(t, "snapshot of a restored replica", subscribe(1)(), started)

	device.Parameters[schema.High] = schema.Parameters{Reason: schema.ReasonRecovery}
	endMs := device.Write(readings{"speed": 12.0})
	expect.Equal(t, "end", receive(), []string{
		fmt.Sprint("ANNOUNCEMENT_KIND_DECIMATION_END REASON_RECOVERY ", endMs), "decimated false",
	})
	ctx, stub := c.Nodes[1].NewStub(apitest.ReadToken)
	log, err := stub.ListAnnouncements(ctx, &apiv1.ListAnnouncementsRequest{})
	expect.NoError(t, err)
	expect.Equal(t, "durable announcements", len(log.Announcements), 2)
}

func TestEveryReadOfADecimatedLaneSaysSo(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a")
	device.Parameters[schema.High].Decimated = true
	device.Write(readings{"speed": 14.0, "temperature": 20.0})
	goClient := c.NewClient(apitest.ReadToken)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	for stream, expected := range map[string]bool{"fenmark/a/speed": true, "fenmark/a/temperature": false} {
		response, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{stream}})
		expect.NoError(t, err)
		expect.Equal(t, "GetValues of "+stream, response.Values[0].Decimated, expected)
		values, err := goClient.GetValues(t.Context(), stream)
		expect.NoError(t, err)
		expect.Equal(t, "packed value of "+stream, values[0].GetProto().Decimated, expected)
		aggregate, err := goClient.GetAggregate(t.Context(), stream)
		expect.NoError(t, err)
		expect.Equal(t, "aggregate of "+stream, aggregate.Decimated, expected)
		// One evaluation makes no claim about other readings.
		results, err := goClient.EvaluateCondition(t.Context(), stream+" > 13.2")
		expect.NoError(t, err)
		expect.Equal(t, "truth of "+stream, results[0].Truth, apiv1.Truth_TRUTH_TRUE)
		expect.Equal(t, "compared value of "+stream, results[0].Value.Decimated, expected)
	}
}

func TestWatchIsUndeterminedAcrossAnInterruptionHoweverShort(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a", schema.Channel{Name: "speed", Bound: 0.1, MaxBound: 0.1, Interval: time.Hour})
	device.Write(readings{"speed": 12.0})
	_, progress := watchCondition(t, c, 0)
	device.Parameters[schema.High].Skip = schema.SkipInterruption
	device.Write(readings{"speed": 12.0})
	events, _ := watchCondition(t, c, 1, progress.Cursor)
	expect.Equal(t, "events", events, []string{"a STALE", "a FALSE"})
}

func TestWatchIsUndeterminedAcrossRefusedSamplesOfItsOwnChannel(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "a", schema.Channel{Name: "speed", Bound: 0.1, MaxBound: 0.1, Interval: time.Hour},
		schema.Channel{Name: "wind", Bound: 0.1, MaxBound: 0.1, Interval: time.Hour})
	parameters := &device.Parameters[schema.High]
	parameters.Rows.IsStated, parameters.Omissions.IsStated = true, true
	device.Write(readings{"speed": 12.0})
	_, progress := watchCondition(t, c, 0)
	for column := range uint64(2) {
		parameters.Omissions.Channels = rangeset.Set{{Start: column, End: column + 1}}
		device.Write(readings{"speed": 12.0, "wind": 9.0})
	}
	events, _ := watchCondition(t, c, 1, progress.Cursor)
	expect.Equal(t, "events", events, []string{"a STALE", "a FALSE"})
}

func TestWatchOnADecimatedLaneNeedsAGuardForItsThreshold(t *testing.T) {
	decimated := func(guards ...float64) (parameters schema.Parameters) {
		parameters.Decimated = true
		if len(guards) > 0 {
			parameters.Overrides = []schema.Override{{Guards: guards}}
		}
		return parameters
	}
	c := apitest.New(t)
	bounded := c.AddDevice(site, "a", schema.Channel{Name: "speed", Bound: 0.1, MaxBound: 0.1, Interval: time.Hour})
	exact := c.AddDevice(site, "b", schema.Channel{Name: "speed", Kind: schema.Int, Interval: time.Hour})
	counter := c.AddDevice(site, "c",
		schema.Channel{Name: "speed", Kind: schema.Int, IsCounter: true, Interval: time.Hour})
	bounded.Write(readings{"speed": 12.0})
	exact.Write(readings{"speed": int64(12)})
	counter.Write(readings{"speed": int64(12)})
	_, progress := watchCondition(t, c, 0)
	for index, step := range []struct {
		action   func()
		expected []string
	}{
		{func() { bounded.SetParameters(schema.High, decimated()) }, []string{"a DECIMATED"}},
		{func() { bounded.Write(readings{"speed": math.NaN()}) }, []string{"a BAD_QUALITY"}},
		{func() { bounded.Write(readings{"speed": 14.0}) }, []string{"a DECIMATED"}},
		{func() { bounded.SetParameters(schema.High, decimated(13.3)) }, nil},
		{func() { bounded.SetParameters(schema.High, decimated(13.2, 13.3)) }, []string{"a TRUE"}},
		{func() { bounded.Write(readings{"speed": 12.0}) }, []string{"a FALSE"}},
		{func() { bounded.SetParameters(schema.High, decimated()) }, []string{"a DECIMATED"}},
		{func() { bounded.SetParameters(schema.High, schema.Parameters{}) }, []string{"a FALSE"}},
		{func() { exact.SetParameters(schema.High, decimated()) }, nil},
		{func() { counter.SetParameters(schema.High, decimated()) }, []string{"c DECIMATED"}},
		{func() { counter.SetParameters(schema.High, decimated(13.2)) }, []string{"c FALSE"}},
	} {
		step.action()
		var events []string
		events, progress = watchCondition(t, c, index%3, progress.Cursor)
		expect.Equal(t, fmt.Sprint("events of step ", index), events, step.expected)
	}
}
