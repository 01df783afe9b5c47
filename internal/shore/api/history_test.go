package api_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// writeHistory gives two devices 20 rows each, with an outage and a widened stretch.
func writeHistory(c *apitest.Cluster) (from, to time.Time) {
	from = time.UnixMilli(c.NowMs())
	devices := []*apitest.Device{c.AddDevice(site, "wtg1"), c.AddDevice(site, "wtg2")}
	for index := range 20 {
		if index == 10 {
			c.Advance(time.Minute)
		}
		for _, device := range devices {
			device.Parameters[schema.High].Level = uint8(index / 5 % 2)
			device.Write(readings{
				"speed": float64(index), "power": math.NaN(), "counter": 1<<63 + uint64(index), "exact": float64(index),
			})
		}
	}
	c.Advance(time.Millisecond)
	return from, time.UnixMilli(c.NowMs())
}

// readPages returns each stream's samples, as text, and its gaps.
func readPages(
	t *testing.T, node *apitest.Node, request *apiv1.GetHistoryRequest,
) (map[string][]string, map[string][]*apiv1.Gap) {
	ctx, stub := node.NewStub(apitest.ReadToken)
	samples, gaps := map[string][]string{}, map[string][]*apiv1.Gap{}
	for {
		page, err := stub.GetHistory(ctx, request)
		expect.NoError(t, err)
		size := 0
		for _, series := range page.Series {
			for _, sample := range series.Samples {
				number := sample.GetIntValue()
				if number == "" {
					number = fmt.Sprint(sample.GetValue())
				}
				samples[series.Stream] = append(samples[series.Stream],
					fmt.Sprint(sample.Time.AsTime().UnixMilli(), " ", number, " ", sample.Bound, int(sample.Quality)))
			}
			gaps[series.Stream] = append(gaps[series.Stream], series.Gaps...)
			size = size + len(series.Samples) + len(series.Gaps)
		}
		if request.PageSize > 0 && size > int(request.PageSize) {
			t.Fatalf("a page has %d elements, expected at most %d", size, request.PageSize)
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return samples, gaps
		}
	}
}

func TestP3PagesAndWindowsHoldEveryReadingOfOneTimestamp(t *testing.T) {
	c := apitest.New(t)
	device := c.AddDevice(site, "wtg1")
	var expected []string
	for range 2 {
		timeMs := device.Write(readings{"exact": 0.0})
		for number := range 5 {
			c.Commit(site, twin.Input{Messages: device.EncodeRow(timeMs, readings{"exact": float64(number)})})
			expected = append(expected, fmt.Sprint(timeMs, " ", number, " 0 1"))
		}
	}
	c.Advance(time.Millisecond)
	query := client.Query{
		Patterns: []string{"fenmark/wtg1/exact"}, From: time.UnixMilli(c.NowMs()).Add(-time.Hour),
		To: time.UnixMilli(c.NowMs()),
	}
	for pageSize := range uint32(7) {
		samples, _ := readPages(t, c.Nodes[0],
			&apiv1.GetHistoryRequest{Streams: query.Patterns, From: timestamppb.New(query.From), PageSize: pageSize})
		expect.Equal(t, fmt.Sprint("samples with page size ", pageSize), samples[query.Patterns[0]], expected)
	}
	for _, length := range []time.Duration{time.Minute, 10 * time.Minute} {
		series, err := c.NewClient(apitest.ReadToken).GetWindows(t.Context(), query, length)
		expect.NoError(t, err)
		count, sum := uint64(0), 0.0
		for _, window := range series[0].Windows {
			count, sum = count+window.GoodCount, sum+float64(window.GoodCount)*window.GetMean().GetValue()
		}
		expect.Equal(t, fmt.Sprint("count and sum of windows of ", length), fmt.Sprint(count, sum), "10 20")
	}
}

func TestHistoryIsTheSameInEveryForm(t *testing.T) {
	c := apitest.New(t)
	from, to := writeHistory(c)
	c.Advance(time.Minute) // Otherwise the time after the last sample becomes a gap between two reads.
	samples, gaps := map[string][]string{}, map[string][]*apiv1.Gap{}
	expect.NoError(t,
		c.NewClient(apitest.ReadToken).ReadHistory(t.Context(),
			client.Query{Patterns: []string{"fenmark/*/*"}, From: from, To: to}, func(series *client.Series) error {
				stream := site + "/" + series.Device + "/" + series.Channel
				for _, sample := range series.Samples {
					index := len(samples[stream])
					if series.Channel == "speed" &&
						(math.Abs(sample.Number.Float()-float64(index)) > sample.Bound ||
							sample.Bound != 0.02*float64(1+index/5%2)) {
						t.Errorf("sample %d of speed is %+v", index, sample)
					}
					samples[stream] = append(samples[stream],
						fmt.Sprint(sample.TimeMs, " ", sample.Number.Format(series.Kind), " ", sample.Bound,
							int(sample.Quality)))
				}
				gaps[stream] = append(gaps[stream], series.Gaps...)
				return nil
			}))
	expect.Equal(t, "sample count of counter", len(samples["fenmark/wtg2/counter"]), 20)
	hasOutage := func(gaps []*apiv1.Gap) bool {
		return slices.ContainsFunc(gaps, func(gap *apiv1.Gap) bool {
			return gap.To.AsTime().Sub(gap.From.AsTime()) > 59*time.Second
		})
	}
	for _, size := range []uint32{0, 1, 7, 10, 50} {
		pagedSamples, pagedGaps := readPages(t, c.Nodes[0], &apiv1.GetHistoryRequest{
			Streams: []string{"fenmark/*/*"}, From: timestamppb.New(from), To: timestamppb.New(to), PageSize: size,
		})
		expect.Equal(t, fmt.Sprint("samples in pages of ", size), pagedSamples, samples)
		for stream := range gaps {
			if !hasOutage(gaps[stream]) || fmt.Sprint(pagedGaps[stream]) != fmt.Sprint(gaps[stream]) {
				t.Errorf("gaps of %s in pages of %d are %v, expected %v with the outage", stream, size,
					pagedGaps[stream], gaps[stream])
			}
		}
	}
}

func TestHistoryOfARemovedChannelRemainsReadable(t *testing.T) {
	c := apitest.New(t)
	from, device := timestamppb.Now(), c.AddDevice(site, "wtg1")
	device.Write(readings{"speed": 5.0})
	device.Restart(apitest.ListChannels()[1:])
	c.Advance(time.Millisecond)
	samples, _ := readPages(t, c.Nodes[0],
		&apiv1.GetHistoryRequest{Streams: []string{"fenmark/wtg1/speed"}, From: from})
	expect.Equal(t, "sample count", len(samples["fenmark/wtg1/speed"]), 1)
}

func TestWindowsCarryBounds(t *testing.T) {
	c := apitest.New(t)
	from, to := writeHistory(c)
	allSeries, err := c.NewClient(apitest.ReadToken).GetWindows(t.Context(), client.Query{
		Patterns: []string{"fenmark/*/speed"}, From: from, To: to,
	}, 30*time.Second)
	expect.NoError(t, err)
	expect.Equal(t, "series count", len(allSeries), 2)
	first := 0.0
	for _, window := range allSeries[0].Windows {
		if window.GoodCount == 0 {
			expect.Equal(t, "mean of an empty window", window.Mean, nil)
			continue
		}
		last := first + float64(window.GoodCount) - 1
		for estimate, expected := range map[*apiv1.Estimate]float64{
			window.Minimum: first, window.Maximum: last, window.Mean: (first + last) / 2,
		} {
			if math.Abs(estimate.Value-expected) > estimate.Bound || estimate.Bound > 0.041 {
				t.Errorf("estimate is %v, expected %v", estimate, expected)
			}
		}
		first = last + 1
	}
	expect.Equal(t, "sample count", first, 20)
}

func TestAnnouncementPagesCoverTheLogInBothDirections(t *testing.T) {
	c := apitest.New(t)
	writeHistory(c)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	listSequences := func(request *apiv1.ListAnnouncementsRequest) (sequences []uint64) {
		for {
			page, err := stub.ListAnnouncements(ctx, request)
			expect.NoError(t, err)
			for _, announcement := range page.Announcements {
				sequences = append(sequences, announcement.Sequence)
			}
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				return sequences
			}
		}
	}
	expect.Equal(t, "oldest first", listSequences(&apiv1.ListAnnouncementsRequest{PageSize: 2}),
		[]uint64{1, 2, 3, 4, 5, 6})
	expect.Equal(t, "newest first", listSequences(&apiv1.ListAnnouncementsRequest{PageSize: 4, NewestFirst: true}),
		[]uint64{6, 5, 4, 3, 2, 1})
	expect.Equal(t, "one device",
		listSequences(&apiv1.ListAnnouncementsRequest{PageSize: 1, Streams: []string{"*/wtg2/speed"}}),
		[]uint64{2, 4, 6})
	expect.Equal(t, "another lane",
		listSequences(&apiv1.ListAnnouncementsRequest{Streams: []string{"*/*/temperature"}}), nil)
}
