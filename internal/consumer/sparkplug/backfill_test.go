package sparkplug

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// commitCodes commits one row for each index from first to last, with the index as its code.
func commitCodes(cluster *apitest.Cluster, device *apitest.Device, originMs, first, last int64) {
	var input twin.Input
	for index := first; index <= last; index++ {
		input.Messages = append(input.Messages,
			device.EncodeRow(originMs+100*index, apitest.Readings{"code": index})...)
	}
	cluster.Commit(apitest.Site, input)
}

// expectHistoricalCodes waits for the samples from first to last, and fails if the host has any others.
func (h *testHost) expectHistoricalCodes(originMs, first, last int64) {
	h.t.Helper()
	h.waitUntil("the historical samples", func() bool { return len(h.historical) > int(last-first) })
	time.Sleep(3 * backfillPollInterval)
	var actual, expected string
	h.withLock(func() {
		for _, sample := range h.historical {
			actual += fmt.Sprintln(sample.name, sample.value.TimestampMs-originMs, sample.value.Bits, sample.quality)
		}
		h.historical = nil
	})
	for index := first; index <= last; index++ {
		expected += fmt.Sprintln("code", 100*index, index, qualityGood)
	}
	expect.Equal(h.t, "the historical samples", actual, expected)
}

func (f *fixture) startBackfiller(t *testing.T) {
	b := newBackfiller(&f.publisher, f.cluster.NewClient(apitest.ReadToken), DefaultBackfillRate)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { b.run(t.Context()) })
}

// backfillCodes commits the rows of commitCodes as the backfill segment with number.
func backfillCodes(cluster *apitest.Cluster, device *apitest.Device, number uint32, originMs, first, last int64) {
	rows := schema.RowTable{Width: 1}
	for index := first; index <= last; index++ {
		qualities, values := rows.AppendRow(originMs + 100*index)
		qualities[0], values[0] = schema.Good, schema.Value(index)
	}
	cluster.Commit(apitest.Site,
		twin.Input{Messages: []protocol.Message{device.EncodeBackfill(number, schema.High, &rows)}})
}

var codeChannel = schema.Channel{Name: "code", Kind: schema.Int, Interval: time.Hour, IsCounter: true}

// writeAroundGap delivers the codes 0 to 9 and 800 to 809 live, and returns the time of code 0.
func writeAroundGap(h *testHost, cluster *apitest.Cluster, device *apitest.Device, skip schema.Skip) (originMs int64) {
	originMs = cluster.NowMs()
	cluster.Advance(time.Second)
	commitCodes(cluster, device, originMs, 0, 0)
	h.waitForTag("wtg1/code", "0 ±0 192")
	commitCodes(cluster, device, originMs, 1, 9)
	h.waitForTag("wtg1/code", "9 ±0 192")
	if skip == schema.SkipShedding {
		device.SetParameters(schema.High, schema.Parameters{Shed: true})
	}
	cluster.RunIdle(81 * time.Second)
	device.Parameters[schema.High] = schema.Parameters{Skip: skip}
	commitCodes(cluster, device, originMs, 800, 800)
	device.Parameters[schema.High] = schema.Parameters{}
	h.waitForTag("wtg1/code", "800 ±0 192")
	commitCodes(cluster, device, originMs, 801, 809)
	h.waitForTag("wtg1/code", "809 ±0 192")
	return originMs
}

func TestSkippedSamplesAreBackfilledOnceAndInOrder(t *testing.T) {
	for name, skip := range map[string]schema.Skip{"outage": schema.SkipInterruption, "shedding": schema.SkipShedding} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, false)
			f.withLock(func() { f.maxPayloadSize = 1000 })
			f.startBackfiller(t)
			device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
			originMs := writeAroundGap(f.testHost, f.cluster, device, skip)

			// The first window ends with code 609. The second waits for its last three samples.
			backfillCodes(f.cluster, device, 10, originMs, 10, 796)
			f.expectHistoricalCodes(originMs, 10, 609)
			backfillCodes(f.cluster, device, 11, originMs, 797, 800)
			f.expectHistoricalCodes(originMs, 610, 799)
			f.waitForTag("wtg1/code", "809 ±0 192")
		})
	}
}

func TestDisputedSamplesAreSentAgainAsBad(t *testing.T) {
	for name, test := range map[string]struct {
		isMarkLive bool
		changeMs   int64
	}{"live mark": {true, 150}, "backfilled mark": {false, 150}, "change at a held sample's time": {true, 200}} {
		t.Run(name, func(t *testing.T) {
			isMarkLive, markValue := test.isMarkLive, schema.Value(301-test.changeMs)
			f := startFixture(t, false)
			f.startBackfiller(t)
			device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
			originMs := f.cluster.NowMs()
			f.cluster.Advance(time.Second)
			commitCode := func(offsetMs int64, quality schema.Quality, value schema.Value) {
				code := apitest.Readings{"code": schema.QualifiedValue{Quality: quality, Value: value}}
				f.cluster.Commit(apitest.Site, twin.Input{Messages: device.EncodeRow(originMs+offsetMs, code)})
			}
			commitCodes(f.cluster, device, originMs, 0, 0)
			f.waitForTag("wtg1/code", "0 ±0 192")
			for _, offsetMs := range []int64{100, 200, 300} {
				commitCode(offsetMs, schema.Held, 0)
			}
			expected := map[int64]uint64{200: qualityBad, 300: qualityBad}
			if isMarkLive {
				commitCode(301, schema.DisputeMark, markValue)
			} else {
				device.Parameters[schema.High].Skip, expected[301] = schema.SkipInterruption, qualityBad
			}
			commitCode(400, schema.Good, 4)
			f.waitForTag("wtg1/code", "4 ±0 192")
			if !isMarkLive {
				rows := schema.RowTable{
					Width: 1, Times: []int64{originMs + 301, originMs + 400}, Values: []schema.Value{markValue, 4},
					Qualities: []schema.Quality{schema.DisputeMark, schema.Good},
				}
				f.cluster.Commit(apitest.Site,
					twin.Input{Messages: []protocol.Message{device.EncodeBackfill(10, schema.High, &rows)}})
			}
			f.waitUntil("the historical samples", func() bool { return len(f.historical) >= len(expected) })
			time.Sleep(2 * backfillPollInterval)
			f.withLock(func() {
				actual := map[int64]uint64{}
				for _, sample := range f.historical {
					actual[sample.value.TimestampMs-originMs] = sample.quality
				}
				expect.Equal(t, "the qualities by time", actual, expected)
				expect.Equal(t, "the sample count", len(f.historical), len(expected))
				f.historical = nil
			})

			// The changes that have caused the dispute reach shore last.
			for index, changeMs := range []int64{test.changeMs, 250} {
				change := schema.RowTable{
					Width: 1, Times: []int64{originMs + changeMs}, Values: []schema.Value{4},
					Qualities: []schema.Quality{schema.Good},
				}
				frame := device.EncodeBackfill(uint32(11+index), schema.High, &change)
				f.cluster.Commit(apitest.Site, twin.Input{Messages: []protocol.Message{frame}})
				f.waitUntil("the late change", func() bool { return len(f.historical) > index })
				f.withLock(func() {
					expect.Equal(t, "the time of the change", f.historical[index].value.TimestampMs-originMs, changeMs)
					expect.Equal(t, "the sample count", len(f.historical), index+1)
				})
			}
		})
	}
}

func TestDisputeDuringAReadOfHistoryStaysMissed(t *testing.T) {
	c := coverage{missed: []missedRange{{10, 20}, {30, 40}}}
	c.addDispute(5, 12)
	expect.Equal(t, "the missed ranges", c.missed, []missedRange{{4, 20}, {30, 40}})
	c.removeMissed(34)
	expect.Equal(t, "the missed ranges", c.missed, []missedRange{{4, 13}, {34, 40}})
}

func TestPauseOfTheSourceDelaysNoBackfill(t *testing.T) {
	f := startFixture(t, false)
	f.startBackfiller(t)
	device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
	originMs := writeAroundGap(f.testHost, f.cluster, device, schema.SkipInterruption)
	backfillCodes(f.cluster, device, 10, originMs, 790, 800)
	f.expectHistoricalCodes(originMs, 790, 799)
}

func TestDecimatedSamplesAreBackfilled(t *testing.T) {
	f := startFixture(t, false)
	f.startBackfiller(t)
	device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
	originMs := f.cluster.NowMs()
	f.cluster.Advance(5 * time.Second)
	commitCodes(f.cluster, device, originMs, 0, 0)
	f.waitForTag("wtg1/code", "0 ±0 192")
	device.Parameters[schema.High].Decimated = true
	commitCodes(f.cluster, device, originMs, 10, 10)
	f.waitForTag("wtg1/code", "10 ±0 192")
	time.Sleep(2 * backfillPollInterval) // The first query finds a pending gap.
	backfillCodes(f.cluster, device, 10, originMs, 1, 10)
	f.expectHistoricalCodes(originMs, 1, 9)
}

func TestSamplesDuringDisconnectionAreBackfilled(t *testing.T) {
	f := startFixture(t, false)
	f.startBackfiller(t)
	device := f.cluster.AddDevice(apitest.Site, "wtg1", listSlowChannels()...)
	originMs, node := f.cluster.NowMs(), &f.publisher.node
	f.cluster.Advance(5 * time.Second)
	commitCodes(f.cluster, device, originMs, 0, 0)
	f.waitForTag("wtg1/code", "0 ±0 192")
	f.publisher.updateNode(func() { node.devices[0].state = oversized })
	commitCodes(f.cluster, device, originMs, 1, 20)
	for hasArrived := false; !hasArrived; time.Sleep(time.Millisecond) {
		f.publisher.updateNode(func() {
			for _, m := range node.devices[0].metrics {
				hasArrived = hasArrived || m.seenMs == originMs+2000
			}
		})
	}
	f.publisher.updateNode(node.publishBirths)
	f.expectHistoricalCodes(originMs, 1, 19)
}

func TestSampleAfterSkippedOnesIsSentEvenIfUnchanged(t *testing.T) {
	f := startFixture(t, false)
	device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
	originMs := f.cluster.NowMs()
	f.cluster.Advance(5 * time.Second)
	commitCodes(f.cluster, device, originMs, 7, 7)
	f.waitForTag("wtg1/code", "7 ±0 192")
	device.Parameters[schema.High].Skip = schema.SkipInterruption
	commitCodes(f.cluster, device, originMs+1000, 7, 7)
	f.waitUntil("the sample after the skip", func() bool {
		return f.tags["wtg1/code"].value.TimestampMs == originMs+1700
	})
}

func TestBirthAndHistoricalSamplesStateTheirTimeResolution(t *testing.T) {
	f := startFixture(t, false)
	channel := codeChannel
	channel.TimeResolution = 50 * time.Millisecond
	device := f.cluster.AddDevice(apitest.Site, "wtg1", channel)
	originMs := writeAroundGap(f.testHost, f.cluster, device, schema.SkipInterruption)
	expect.Equal(t, "resolution of the birth", f.waitForTag("wtg1/code", "809 ±0 192").timeResolutionMs, uint64(50))
	backfillCodes(f.cluster, device, 10, originMs, 10, 800)
	device.Restart([]schema.Channel{codeChannel})
	commitCodes(f.cluster, device, originMs, 810, 810)
	f.waitForTag("wtg1/code", "810 ±0 192")
	f.startBackfiller(t)
	f.waitUntil("a historical sample", func() bool { return len(f.historical) > 0 })
	f.withLock(func() { expect.Equal(t, "resolution of a sample", f.historical[0].timeResolutionMs, uint64(50)) })
}

func TestMessagesWithinTheDetectionTimeAreRepeatedAfterAnOutage(t *testing.T) {
	f := startFixture(t, false)
	node := &f.publisher.node
	now := time.Now().Add(time.Hour)
	passTime := func(intervalCount int) {
		for range intervalCount {
			now = now.Add(node.detectionTime / (checkpointCount - 1))
			f.publisher.updateNode(func() { node.takeCheckpoints(now) })
		}
	}
	f.publisher.updateNode(func() { node.detectionTime, node.checkpointAt = time.Minute, now })
	f.startBackfiller(t)
	device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
	originMs := writeAroundGap(f.testHost, f.cluster, device, schema.SkipInterruption)
	passTime(1)
	backfillCodes(f.cluster, device, 10, originMs, 790, 800)
	f.expectHistoricalCodes(originMs, 790, 799)
	passTime(checkpointCount - 1)
	f.publisher.updateNode(node.publishRebirth)
	// The oldest checkpoint follows the live samples, and precedes the historical ones.
	f.expectHistoricalCodes(originMs, 790, 799)

	passTime(checkpointCount)
	commitCodes(f.cluster, device, originMs, 810, 815)
	f.waitForTag("wtg1/code", "815 ±0 192")
	passTime(checkpointCount - 1)
	f.publisher.updateNode(func() {
		connection := node.broker
		node.endSession()
		node.startSession(node.birthSequence, connection)
	})
	f.expectHistoricalCodes(originMs, 810, 814)
}
