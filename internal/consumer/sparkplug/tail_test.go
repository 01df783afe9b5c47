package sparkplug

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *outageFixture) renameChannel(name string) {
	f.device.Restart([]schema.Channel{{Name: name, Kind: schema.Int, Interval: time.Hour}})
}

// encodeLateCode returns the backfill of a code 1, which follows code 0.
func (f *outageFixture) encodeLateCode() twin.Input {
	rows := schema.RowTable{Width: 1}
	qualities, values := rows.AppendRow(f.cluster.NowMs())
	qualities[0], values[0] = schema.Good, 1
	return twin.Input{Messages: []protocol.Message{f.device.EncodeBackfill(10, schema.High, &rows)}}
}

func (f *outageFixture) waitForLateCode(metricName string) {
	f.t.Helper()
	f.waitUntil("code 1 in "+metricName, func() bool {
		for _, sample := range f.historical {
			if sample.name == metricName && sample.value.Bits == 1 {
				return true
			}
		}
		return false
	})
}

func TestRemovedChannelOfAStaleDeviceIsBackfilled(t *testing.T) {
	f := startOutageFixture(t)
	f.cluster.Commit(apitest.Site, f.encodeLateCode())
	f.renameChannel("status")
	f.waitForLateCode("Former/code/int")
}

func TestChannelThatWasNeverLiveIsBackfilled(t *testing.T) {
	for lastName, metricName := range map[string]string{"second": "second", "third": "Former/second/int"} {
		t.Run(lastName, func(t *testing.T) {
			f := startOutageFixture(t)
			f.renameChannel("second")
			f.cluster.Commit(apitest.Site, f.encodeLateCode())
			f.renameChannel(lastName)
			f.waitForLateCode(metricName)
		})
	}
}

func TestRangeThatARestoreHasDiscardedWaitsForItsRefill(t *testing.T) {
	f := &outageFixture{fixture: startFixture(t, false)}
	restored := apitest.New(t)
	f.originMs = min(f.cluster.NowMs(), restored.NowMs())
	for _, cluster := range []*apitest.Cluster{restored, f.cluster} {
		cluster.Commit(apitest.Site, twin.Input{Epoch: 0xa})
		f.device = cluster.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "code", Kind: schema.Int})
		cluster.Advance(time.Minute)
		commitCodes(cluster, f.device, f.originMs, 0, 0)
	}
	restored.Commit(apitest.Site, twin.Input{Epoch: 0xb, IsRollback: true})
	f.waitForSample(f.originMs)
	f.commitCodes(1, 100)
	node := &f.publisher.node
	f.publisher.updateNode(func() {
		node.applyUpdate(&client.Update{EpochChanged: true})
		node.devices[0].metrics[0].missed = []missedRange{{f.originMs, f.originMs + 10_000}}
	})

	b := newBackfiller(&f.publisher, restored.NewClient(apitest.ReadToken), DefaultBackfillRate)
	expect.Must(b.publishRound(t.Context()))
	var missed []missedRange
	f.publisher.updateNode(func() { missed = slices.Clone(node.devices[0].metrics[0].missed) })
	expect.Equal(t, "the range is still missed", len(missed) > 0 && missed[0].afterMs == f.originMs, true)
}

func TestSilentChannelOfAFreshDeviceIsBackfilled(t *testing.T) {
	for priority, laneWidth := range map[schema.Priority]int{schema.High: 2, schema.Low: 1} {
		t.Run(priority.String(), func(t *testing.T) {
			countChannel := schema.Channel{Name: "count", Kind: schema.Int, Priority: priority, Interval: time.Hour}
			f := startOutageFixture(t, countChannel)
			f.waitForSample(f.device.Write(apitest.Readings{"count": int64(6)}))
			f.cluster.Advance(time.Second)
			rows := schema.RowTable{Width: laneWidth}
			qualities, values := rows.AppendRow(f.cluster.NowMs())
			for column := range laneWidth {
				qualities[column], values[column] = schema.Good, 1
			}
			late := twin.Input{Messages: []protocol.Message{f.device.EncodeBackfill(10, schema.High, &rows)}}
			f.cluster.Advance(time.Second)
			// The mutex keeps the publisher from seeing the device between its two starts.
			f.publisher.updateNode(func() {
				f.publisher.node.bornAt = time.Time{}
				f.cluster.Commit(apitest.Site, late)
				f.device.Restart([]schema.Channel{countChannel, codeChannel})
				f.device.Parameters[priority].Skip = schema.SkipInterruption
				f.device.Write(apitest.Readings{"count": int64(7)})
			})
			f.waitForLateCode("code")
		})
	}
}

func TestTailsFollowThePresentLabels(t *testing.T) {
	f := startFixture(t, false)
	f.addDevice("wtg1", listSlowChannels())
	f.publisher.options = &Options{Patterns: []string{"*/*{owner=A}/code", "*/wtg1/counter"}}
	b := newBackfiller(&f.publisher, f.cluster.NewClient(apitest.ReadToken), DefaultBackfillRate)
	d := &device{source: &client.Device{Site: apitest.Site, Name: "wtg1"}}
	for owner, expected := range map[string][]string{"A": {"code", "counter"}, "B": {"counter"}} {
		f.cluster.SetLabels(map[string]label.Set{apitest.Site + "/wtg1": {"owner": owner}})
		names := expect.Must(b.listChannels(t.Context(), d, true))
		expect.Equal(t, "channels of owner "+owner, slices.Sorted(slices.Values(names)), expected)
	}
	d.removed = map[string]*coverage{"code": {}}
	names := expect.Must(b.listChannels(t.Context(), d, false))
	expect.Equal(t, "channels after its removal", slices.Sorted(slices.Values(names)), []string{"code", "counter"})
}

func TestRestartBackfillsADeviceThatHasLeftThePlan(t *testing.T) {
	f := startOutageFixture(t)
	f.publisher.options = &Options{StateDirectory: t.TempDir(), Patterns: []string{"*/*/*"}}
	f.advanceCheckpoints(time.Minute)
	expect.NoError(t, f.publisher.saveState())
	f.cluster.Commit(apitest.Site, f.encodeLateCode())
	f.cluster.AddDevice(apitest.Site, "wtg2", codeChannel)
	f.cluster.CommitConfig(apitest.Site, twin.SiteConfig{Revision: 1, RemovedDevices: []string{"wtg1"}})
	f.cluster.Advance(time.Second)
	restarted := &outageFixture{fixture: startPublisherFixture(t, f.cluster, false, func(p *sitePublisher) {
		p.options = f.publisher.options
		expect.NoError(t, p.loadState())
	})}
	restarted.startBackfiller(t)
	restarted.waitForLateCode("Former/code/int")
}

func TestHistoryAheadOfTheSubscriptionIsNoTail(t *testing.T) {
	f := startFixture(t, false)
	device := f.cluster.AddDevice(apitest.Site, "wtg1", codeChannel)
	originMs := f.cluster.NowMs()
	f.cluster.Advance(time.Second)
	commitCodes(f.cluster, device, originMs, 0, 0)
	f.waitForTag("wtg1/code", "0 ±0 192")
	f.publisher.updateNode(func() { f.publisher.node.devices[0].state = oversized })
	b := newBackfiller(&f.publisher, f.cluster.NewClient(apitest.ReadToken), DefaultBackfillRate)

	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	commitCodes(f.cluster, device, originMs, 1, 9)
	d := f.publisher.node.devices[0]
	expect.NoError(t, b.findTail(t.Context(), d, true))
	f.publisher.updateNode(func() { expect.Equal(t, "seenMs", d.metrics[0].seenMs, originMs) })
}
