package source

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFirstValueOfASessionDisputesTheSamplesThatItContradicts(t *testing.T) {
	for first, expected := range map[[2]int64]string{
		{10, 1}: "1", {2000, 1}: "1", {2000, 2}: "disputed", {7000, 2}: "1",
	} {
		s := newScriptedServer(t, 0)
		s.publish(100, 100, false, [2]int64{10, 1})
		s.keepAlive(200, 5000)
		s.subscribe(6000) // This session ends before it has a value.
		s.subscribe(8000)
		s.publish(8100, 8100, false, first)
		s.checkContains(1910, "1")
		s.checkContains(2010, expected)
		s.checkContains(4010, expected)
	}
}

// The server answers each Read from its last poll, whose time is the server timestamp. The source changes at 9500 ms.
func TestValueIsHeldOnlyUpToTheLastPollOfTheServer(t *testing.T) {
	for pollMs, expectedMs := range map[int64]int64{3000: 9000, 100: 11_400, 1_000_000: 11_400} {
		s := newScriptedServer(t, 0)
		s.publish(100, 100, false, [2]int64{0, 1})
		for timeMs := int64(200); timeMs < 12_000; timeMs += 100 {
			value := *s.state.items[0].latest
			value.ServerTimestamp = time.UnixMilli(noonMs + timeMs/pollMs*pollMs)
			s.state.items[0].latest = &value
			s.keepAlive(timeMs, timeMs)
		}
		expect.Equal(t, "the latest sample", s.getLatest("a"), sample{noonMs + expectedMs, "1"})
	}
}

func TestSlowReadIsIsolated(t *testing.T) {
	const slowChannel = 37
	s := newScriptedServer(t, 0)
	s.state.items = make([]monitoredItem, 500)
	readGroups := func(timeMs int64, isSlow func(channels []int) bool) (groups [readGroupCount][]int) {
		for channel, item := range s.state.items {
			groups[item.readGroup] = append(groups[item.readGroup], channel)
		}
		for group, channels := range groups {
			result := &readResult{sentMs: noonMs + timeMs, group: group, channels: channels}
			if len(channels) > 0 && isSlow(channels) {
				result.duration = 3 * time.Second
			}
			s.state.regroupReads(result)
		}
		return groups
	}
	var groups [readGroupCount][]int
	for timeMs := int64(0); timeMs < 300_000; timeMs += 3000 {
		groups = readGroups(timeMs, func(channels []int) bool { return slices.Contains(channels, slowChannel) })
		if timeMs >= 30_000 {
			expect.Equal(t, "the slow group", groups[s.state.items[slowChannel].readGroup], []int{slowChannel})
		}
	}
	expect.Equal(t, "the size of the first group", len(groups[0]), 499)
	for timeMs := int64(300_000); timeMs < 400_000; timeMs += 3000 {
		groups = readGroups(timeMs, func([]int) bool { return true })
	}
	if count := len(slices.DeleteFunc(groups[:], func(g []int) bool { return g == nil })); count > maxSlowGroupCount+2 {
		t.Errorf("a server that is always slow gets %d requests at once", count)
	}
}

func TestConstantIsHeldSoonAfterTheServerWaitedForInitialData(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publishStatus(100, ua.StatusBadWaitingForInitialData)
	s.publish(200, 200, false, [2]int64{-86_400_000, 1})
	s.keepAlive(300, 1500)
	expect.Equal(t, "the latest value", s.getLatest("a").text, "1")
}

func TestLateChangeDisputesTheHeldSamplesOfAnEarlierRun(t *testing.T) {
	directory := t.TempDir()
	first := startScriptedDevice(t, directory, "low")
	first.publish(100, 100, false, [2]int64{10, 1})
	first.keepAlive(200, 5000)
	s := startScriptedDevice(t, directory, "low")
	s.samples, s.heldSamples = first.samples, first.heldSamples
	s.subscribe(8000)
	s.publish(8100, 8100, false, [2]int64{2000, 2})
	s.checkContains(1910, "1")
	s.checkContains(2000, "2")
	s.checkContains(4010, "disputed")
}

// A counter rises every 100 ms, and is polled every 300 ms. No Read returns one of its values twice.
func TestPolledValueIsNotHeldUntilTheNextPoll(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.state.setSampling(0, 100, 100)
	for timeMs := int64(300); timeMs <= 6000; timeMs += 50 {
		s.fixedNow = time.UnixMilli(noonMs + timeMs)
		if polledMs := timeMs - 50; polledMs%300 == 0 {
			s.state.items[0].observePoll(time.UnixMilli(noonMs + polledMs))
			s.publish(timeMs, timeMs, false, [2]int64{polledMs, polledMs / 100})
		} else {
			expect.NoError(t, s.state.handlePublish(&uaclient.Message{
				SentAt: s.fixedNow, ArrivedAt: s.fixedNow, PublishTime: s.fixedNow, IsComplete: true,
			}, nil))
		}
	}
	samples := s.getSamples("a")
	expect.Equal(t, "whether the polls have samples", len(samples) >= 15, true)
	for _, found := range samples {
		expect.Equal(t, "the value", found, sample{found.timeMs, fmt.Sprint((found.timeMs - noonMs) / 100)})
	}
}
