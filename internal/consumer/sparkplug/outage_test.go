package sparkplug

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// outageFixture has a device whose code 0, at originMs, has reached the host.
type outageFixture struct {
	*fixture
	device   *apitest.Device
	originMs int64
}

func startOutageFixture(t *testing.T, otherChannels ...schema.Channel) *outageFixture {
	f := &outageFixture{fixture: startFixture(t, false)}
	// Only advanceCheckpoints takes a checkpoint.
	f.publisher.updateNode(func() {
		f.publisher.node.detectionTime, f.publisher.node.checkpointAt = time.Minute, time.Now().Add(time.Hour)
	})
	f.startBackfiller(t)
	f.device = f.cluster.AddDevice(apitest.Site, "wtg1", append(otherChannels, codeChannel)...)
	f.originMs = f.cluster.NowMs()
	f.cluster.Advance(5 * time.Second)
	f.commitCodes(0, 0)
	f.waitForTag("wtg1/code", "0 ±0 192")
	return f
}

// waitForDevice waits until isMet holds for the publisher's first device.
func (f *fixture) waitForDevice(description string, isMet func(*device) bool) {
	f.t.Helper()
	for deadline, isDone := time.Now().Add(expect.Timeout), false; !isDone; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting for %s", description)
		}
		f.publisher.updateNode(func() {
			isDone = len(f.publisher.node.devices) > 0 && isMet(f.publisher.node.devices[0])
		})
	}
}

func (f *fixture) waitForSample(timeMs int64) {
	f.t.Helper()
	f.waitForDevice("a sample at the publisher", func(d *device) bool {
		return slices.ContainsFunc(d.metrics, func(m metric) bool { return m.seenMs == timeMs })
	})
}

func (f *outageFixture) commitCodes(first, last int64) {
	f.t.Helper()
	commitCodes(f.cluster, f.device, f.originMs, first, last)
	f.waitForSample(f.originMs + 100*last)
}

func (f *fixture) disconnectHost() { f.publisher.updateNode(f.publisher.node.endSession) }

func (f *fixture) connectHost() {
	f.publisher.updateNode(func() {
		f.publisher.node.startSession(0, f.testHost)
		f.publisher.node.bornAt = time.Time{}
	})
}

// advanceCheckpoints replaces every checkpoint, at steps of interval.
func (f *fixture) advanceCheckpoints(interval time.Duration) {
	f.publisher.updateNode(func() {
		for range checkpointCount {
			f.publisher.node.takeCheckpoints(f.publisher.node.checkpointAt.Add(interval))
		}
	})
}

func (f *fixture) applyHostState(host primaryHost, isRetained bool) {
	f.publisher.updateNode(func() { f.publisher.node.applyHostState(host, isRetained, f.publisher.node.checkpointAt) })
}

func TestSamplesBeforeTheFirstBirthAreBackfilled(t *testing.T) {
	f := &outageFixture{fixture: startFixture(t, false)}
	f.disconnectHost()
	f.startBackfiller(t)
	f.device, f.originMs = f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel), f.cluster.NowMs()
	f.cluster.Advance(5 * time.Second)
	f.commitCodes(0, 0)
	f.commitCodes(1, 20)
	f.connectHost()
	f.expectHistoricalCodes(f.originMs, 0, 19)
}

func TestSamplesBetweenTheStartAndTheFirstSnapshotAreBackfilled(t *testing.T) {
	f := startOutageFixture(t)
	f.commitCodes(1, 20)
	late := startPublisherFixture(t, f.cluster, false, func(p *sitePublisher) {
		p.node.startedAt = time.Now().Add(-time.Hour)
	})
	late.startBackfiller(t)
	late.expectHistoricalCodes(f.originMs, 0, 19)
}

func TestStaleDeviceIsBornForItsBackfill(t *testing.T) {
	f := startOutageFixture(t)
	f.disconnectHost()
	f.commitCodes(1, 20)
	f.cluster.Advance(3 * time.Hour)
	f.waitForDevice("staleness", func(d *device) bool { return !f.publisher.node.refreshDevice(d) })
	f.withLock(func() {
		f.visitBirth = func(born *tag) { f.require(born.quality == qualityStale, "the birth is stale") }
	})
	f.connectHost()
	f.expectHistoricalCodes(f.originMs, 0, 20)
	f.waitForMessages(DeviceDeath, 1)
}

func TestSamplesAfterTheLastLiveOneAreBackfilled(t *testing.T) {
	f := startOutageFixture(t)
	backfillCodes(f.cluster, f.device, 10, f.originMs, 1, 20)
	f.cluster.Advance(3 * time.Hour)
	backfillCodes(f.cluster, f.device, 11, f.originMs, 21, 30)
	f.expectHistoricalCodes(f.originMs, 1, 30)
}

func TestSamplesOfAnEarlierChannelListAreBackfilled(t *testing.T) {
	for name, test := range map[string]struct {
		channel  schema.Channel
		reading  any
		expected string
	}{
		"float":   {schema.Channel{Name: "code"}, 0.5, "code"},
		"uint":    {schema.Channel{Name: "code", Kind: schema.Uint}, uint64(7), "Former/code/int"},
		"unit":    {schema.Channel{Name: "code", Kind: schema.Int, Unit: "kW"}, int64(7), "Former/code/int"},
		"renamed": {schema.Channel{Name: "status", Kind: schema.Int}, int64(7), "Former/code/int"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startOutageFixture(t)
			f.disconnectHost()
			f.commitCodes(1, 2)
			test.channel.Interval = time.Hour
			f.device.Restart([]schema.Channel{test.channel})
			f.waitForSample(f.device.Write(apitest.Readings{test.channel.Name: test.reading}))
			f.connectHost()
			var actual []string
			f.waitUntil("three historical samples", func() bool {
				actual = nil
				for _, sample := range f.historical {
					actual = append(actual, sample.name+" "+formatValue(&sample.value))
					f.require(sample.value.Type == f.tags["wtg1/"+sample.name].value.Type, "a metric keeps its type")
				}
				return len(actual) >= 3
			})
			expect.Equal(t, "the historical samples", actual,
				[]string{test.expected + " 0", test.expected + " 1", test.expected + " 2"})
		})
	}
}

func TestRangeOfAYearDoesNotBlockBackfill(t *testing.T) {
	f := &outageFixture{fixture: startFixture(t, false)}
	f.disconnectHost()
	f.device, f.originMs = f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel), f.cluster.NowMs()
	f.cluster.Advance(20 * time.Minute)
	f.commitCodes(0, 0)
	for first := int64(1); first < maxLongWindowSampleCount+1000; first += 1000 {
		f.commitCodes(first, first+999)
	}
	f.publisher.updateNode(func() { f.publisher.node.devices[0].metrics[0].deliveredMs -= 365 * 86_400_000 })
	f.connectHost()
	b := newBackfiller(&f.publisher, f.cluster.NewClient(apitest.ReadToken), DefaultBackfillRate)
	for roundCount := 0; len(b.listDevices()) > 0; roundCount++ {
		// As in run, a failed query is repeated after backfillPollInterval.
		if hasProgress, err := b.publishRound(t.Context()); roundCount == 200 {
			t.Fatalf("backfill is incomplete after %d rounds; the last error is %v", roundCount, err)
		} else if !hasProgress {
			time.Sleep(backfillPollInterval)
		}
	}
	f.expectHistoricalCodes(f.originMs, 0, maxLongWindowSampleCount+999)
}

func TestPendingGapDoesNotBlockOtherChannels(t *testing.T) {
	f := startOutageFixture(t, schema.Channel{Name: "oil", Priority: schema.Low, Interval: time.Hour})
	f.disconnectHost()
	f.commitCodes(1, 20)
	f.waitForSample(f.device.Write(apitest.Readings{"oil": 1.0}))
	f.cluster.Advance(10 * time.Second)
	f.device.Parameters[schema.Low].Skip = schema.SkipInterruption
	f.waitForSample(f.device.Write(apitest.Readings{"oil": 2.0}))
	f.connectHost()
	f.expectHistoricalCodes(f.originMs, 0, 19)
}

func TestRetainedStateDoesNotConfirmDelivery(t *testing.T) {
	for name, test := range map[string]struct {
		isRetained, hasWill bool
		checkpointInterval  time.Duration
		expectedFirst       int64
	}{
		"retained":           {true, false, time.Minute, 1},
		"live":               {false, false, time.Minute, 11},
		"retained with will": {true, true, time.Minute, 11},
		"retained, expired":  {true, false, DefaultHostStartTimeout, 11},
	} {
		t.Run(name, func(t *testing.T) {
			f := startOutageFixture(t)
			f.advanceCheckpoints(time.Minute)
			f.applyHostState(primaryHost{true, 100}, test.isRetained)
			f.commitCodes(1, 10)
			f.advanceCheckpoints(test.checkpointInterval)
			f.commitCodes(11, 20)
			if test.hasWill {
				f.applyHostState(primaryHost{false, 100}, false)
			}
			f.applyHostState(primaryHost{true, 200}, false)
			f.expectHistoricalCodes(f.originMs, test.expectedFirst, 19)
		})
	}
}

func TestSearchForALateChangeContinuesAfterARestart(t *testing.T) {
	f := startFixture(t, false)
	f.publisher.options = &Options{StateDirectory: t.TempDir(), Patterns: []string{"*/*/*"}}
	device, originMs := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel), f.cluster.NowMs()
	f.cluster.Advance(time.Second)
	commitCodes(f.cluster, device, originMs, 0, 0)
	f.waitForTag("wtg1/code", "0 ±0 192")
	for index, code := range []schema.QualifiedValue{
		{Quality: schema.Held}, {Quality: schema.DisputeMark, Value: 250}, {Quality: schema.Good, Value: 4},
	} {
		row := device.EncodeRow(originMs+200+100*int64(index), apitest.Readings{"code": code})
		f.cluster.Commit(apitest.Site, twin.Input{Messages: row})
	}
	f.waitForTag("wtg1/code", "4 ±0 192")
	f.publisher.updateNode(func() { // The host has had everything so far.
		c := f.publisher.node.devices[0].findCoverage("code")
		c.missed = nil
		c.startAfter(c.seenMs)
	})
	expect.NoError(t, f.publisher.saveState())
	restarted := startPublisherFixture(t, f.cluster, false, func(p *sitePublisher) {
		p.options = f.publisher.options
		expect.NoError(t, p.loadState())
	})
	restarted.startBackfiller(t)
	restarted.waitUntil("the disputed sample", func() bool { return len(restarted.historical) > 0 })
	change := schema.RowTable{
		Width: 1, Times: []int64{originMs + 50}, Values: []schema.Value{4}, Qualities: []schema.Quality{schema.Good},
	}
	f.cluster.Commit(apitest.Site,
		twin.Input{Messages: []protocol.Message{device.EncodeBackfill(11, schema.High, &change)}})
	restarted.waitUntil("the late change", func() bool {
		return restarted.historical[len(restarted.historical)-1].value.TimestampMs == originMs+50
	})
}

func TestBackfillContinuesAfterARestart(t *testing.T) {
	for isRetained, expectedFirst := range map[bool]int64{false: 6, true: 1} {
		t.Run(fmt.Sprint("retained=", isRetained), func(t *testing.T) {
			f := startOutageFixture(t)
			f.publisher.options = &Options{StateDirectory: t.TempDir(), Patterns: []string{"*/*/*"}}
			f.advanceCheckpoints(time.Minute)
			f.applyHostState(primaryHost{true, 100}, isRetained)
			f.commitCodes(1, 5)
			f.advanceCheckpoints(time.Minute)
			f.commitCodes(6, 10)
			expect.NoError(t, f.publisher.saveState())
			f.commitCodes(11, 20)

			restarted := startPublisherFixture(t, f.cluster, false, func(p *sitePublisher) {
				p.options = f.publisher.options
				expect.NoError(t, p.loadState())
				// A run in which no replica answers must keep the file's contents.
				expect.NoError(t, p.saveState())
				expect.NoError(t, p.loadState())
				p.node.applyHostState(primaryHost{true, 200}, true, time.Now())
			})
			restarted.startBackfiller(t)
			restarted.expectHistoricalCodes(f.originMs, expectedFirst, 19)
		})
	}
}

func TestInvalidStateFileIsRefused(t *testing.T) {
	p := sitePublisher{options: &Options{StateDirectory: t.TempDir()}}
	for _, contents := range []string{"", `{"version":2}`} {
		expect.NoError(t, os.WriteFile(p.getStatePath(), []byte(contents), 0o600))
		if err := p.loadState(); err == nil || !strings.Contains(err.Error(), p.getStatePath()) {
			t.Errorf("contents %q: error is %v, expected one with the path", contents, err)
		}
	}
}

func TestLastSampleBeforeAChangeOfUnitIsBackfilled(t *testing.T) {
	// The other channel keeps the device fresh.
	other := schema.Channel{Name: "count", Kind: schema.Int, Priority: schema.Low, Interval: time.Hour}
	f := startOutageFixture(t, other)
	f.disconnectHost()
	f.commitCodes(1, 1)
	f.device.Restart([]schema.Channel{other, {Name: "code", Kind: schema.Int, Unit: "kW", Interval: time.Hour}})
	f.waitForSample(f.device.Write(apitest.Readings{"count": int64(6)}))
	f.connectHost()
	f.waitForLateCode("Former/code/int")
}
