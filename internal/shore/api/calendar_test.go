package api_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const calendarInterval = 7 * time.Minute

// recordDays gives the devices three days of samples, whose values are their indexes, and returns the first time.
func recordDays(c *apitest.Cluster, siteName string, names ...string) time.Time {
	const count = int64(72 * time.Hour / calendarInterval)
	var devices []*apitest.Device
	for _, name := range names {
		devices = append(devices, c.AddDevice(siteName, name,
			schema.Channel{Name: "a", Interval: calendarInterval},
			schema.Channel{Name: "b", Interval: calendarInterval}))
	}
	start := time.UnixMilli(c.NowMs() + 1000)
	c.Advance(73 * time.Hour)
	for _, device := range devices {
		var input twin.Input
		for index := range count {
			input.Messages = append(input.Messages, device.EncodeRow(
				start.UnixMilli()+index*calendarInterval.Milliseconds(), readings{"a": float64(index), "b": 1.0})...)
		}
		c.Commit(siteName, input)
	}
	return start
}

func TestWindowsOfATimeZoneHaveItsSamples(t *testing.T) {
	c := apitest.New(t)
	start, reader := recordDays(c, site, "wtg1"), c.NewClient(apitest.ReadToken)
	// The windows of the last two divide rollups.
	for _, zone := range []string{"+08:00", "America/St_Johns", "Asia/Kathmandu", "-00:01"} {
		for _, length := range []time.Duration{10 * time.Minute, time.Hour, 24 * time.Hour} {
			local := start.In(expect.Must(table.ParseTimezone(zone)))
			from := time.Date(local.Year(), local.Month(), local.Day()+1, 0, 0, 0, 0, local.Location())
			series := expect.Must(reader.QueryWindows(t.Context(), client.WindowQuery{
				Query:  client.Query{Patterns: []string{"fenmark/wtg1/a"}, From: from, To: from.Add(24 * time.Hour)},
				Length: length, Timezone: zone,
			}))
			windows := series[0].Windows
			expect.Equal(t, "the first start", windows[0].From.AsTime().UnixMilli(), from.UnixMilli())
			for _, window := range windows {
				// The value at a time is the index of the last sample, whose integral is a sum of whole steps.
				integrate := func(end *timestamppb.Timestamp) float64 {
					steps := float64(end.AsTime().Sub(start)) / float64(calendarInterval)
					return math.Floor(steps) * (steps - (math.Floor(steps)+1)/2) * float64(calendarInterval)
				}
				mean := (integrate(window.To) - integrate(window.From)) /
					float64(window.To.AsTime().Sub(window.From.AsTime()))
				if math.Abs(window.Mean.GetValue()-mean) > 1e-6 || window.Completeness != 1 {
					t.Fatalf("in %s, %v is not complete with the mean %v", zone, window, mean)
				}
			}
		}
	}
}

// describeWindows omits the allowance for rounding, which depends on how the samples were grouped.
func describeWindows(allSeries []*apiv1.WindowSeries) (lines []string) {
	for _, series := range allSeries {
		for _, w := range series.Windows {
			lines = append(lines, fmt.Sprint(series.Stream, w.From.AsTime().UnixMilli(), w.To.AsTime().UnixMilli(),
				w.GoodCount, w.Mean.GetValue(), w.Mean.GetBound() < 1e-9, w.Maximum.GetValue(), w.Completeness))
		}
		p := series.Packed
		for index, fromMs := 0, p.GetFromMs(); index < len(p.GetLengthsMs()); index++ {
			lines = append(lines, fmt.Sprint(series.Stream, fromMs, fromMs+p.LengthsMs[index], p.GoodCounts[index],
				p.Means[index], p.MeanBounds[index] < 1e-9, p.Maximums[index], p.Completeness[index]))
			fromMs += p.LengthsMs[index]
		}
	}
	return slices.Sorted(slices.Values(lines))
}

func TestPagesOfWindowsEqualOneReply(t *testing.T) {
	c := apitest.NewFleet(t, 3, map[string][]int{site: {0, 1, 2}, "south": {1, 2}})
	start := recordDays(c, site, "wtg1", "wtg2", "wtg3")
	recordDays(c, "south", "wtg1")
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	for _, whole := range []*apiv1.GetWindowsRequest{
		{Months: 1, Timezone: "Asia/Kathmandu"},
		{Length: durationpb.New(8 * time.Hour), Origin: timestamppb.New(start)},
		{Length: durationpb.New(time.Hour)}, {Length: durationpb.New(45 * time.Minute)},
	} {
		whole.Streams, whole.From = []string{"*/*/*"}, timestamppb.New(start.Add(time.Hour))
		whole.To = timestamppb.New(start.Add(80 * time.Hour))
		expected := describeWindows(expect.Must(stub.GetWindows(ctx, whole)).Series)
		for _, size := range []uint32{1, 45, 400} {
			request := proto.CloneOf(whole)
			request.PageSize, request.Packed = size, size == 45
			var allSeries []*apiv1.WindowSeries
			var shares []float64
			for len(shares) == 0 || request.PageToken != "" {
				page := expect.Must(stub.GetWindows(ctx, request))
				if count := len(describeWindows(page.Series)); count > max(int(size), 2) {
					t.Fatalf("a page of size %d has %d windows", size, count)
				}
				allSeries, shares = append(allSeries, page.Series...), append(shares, page.Progress)
				request.PageToken = page.NextPageToken
			}
			expect.Equal(t, fmt.Sprint("the windows of ", request), describeWindows(allSeries), expected)
			expect.Equal(t, "whether the progress rises to 1", slices.IsSorted(shares) && shares[len(shares)-1] == 1,
				true)
		}
	}
}

func TestInvalidWindowRequestsAreNamed(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	for expected, request := range map[string]*apiv1.GetWindowsRequest{
		"is not a time zone":  {Timezone: "Europe/Berlinn"},
		"differ between":      {Timezone: "Local"},
		"either a length":     {Months: 1, Length: durationpb.New(time.Hour)},
		"on day 31":           {Months: 1, Origin: &timestamppb.Timestamp{Seconds: 30 * 86400}},
		"set page_size":       {Length: durationpb.New(time.Millisecond)},
		"page_size is 300000": {PageSize: 300_000},
		"malformed":           {PageToken: "x"},
	} {
		request.Streams, request.From = []string{"fenmark/*/*"}, timestamppb.New(time.UnixMilli(c.NowMs()-3_600_000))
		_, err := stub.GetWindows(ctx, request)
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: %v, expected %q", request, err, expected)
		}
	}
}
