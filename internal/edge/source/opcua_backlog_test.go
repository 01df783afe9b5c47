package source

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startScriptedList is newScriptedServer for channels, whose first is "a".
func startScriptedList(t *testing.T, resolution time.Duration, channels string) *scriptedServer {
	source, r := newSource(t,
		Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1", TimeResolution: resolution}}, channels)
	s := &scriptedServer{Recorder: r, t: t, writer: newRowWriter(source, r)}
	s.subscribe(0)
	return s
}

func TestOldValueOfALateNodeIsNoMeasurement(t *testing.T) {
	const hourMs = 3_600_000
	for name, deliverLate := range map[string]func(s *scriptedServer){
		"a missing node": func(s *scriptedServer) {
			s.state.refuseItem(0, errors.New("unknown"))
			s.keepAlive(100, 2900)
			s.state.startItem(0, noonMs+2950, &uaclient.Item{QueueSize: 100})
		},
		"a deleted node": func(s *scriptedServer) {
			s.keepAlive(100, 2800)
			s.publishStatus(2900, ua.StatusBadNodeIDUnknown)
			s.state.startItem(0, noonMs+2950, &uaclient.Item{QueueSize: 100})
		},
		"a node without initial data": func(s *scriptedServer) {
			s.publishStatus(100, ua.StatusBadWaitingForInitialData)
			s.keepAlive(200, 2900)
		},
	} {
		for _, mode := range []string{"cyclic", "on_change"} {
			s := startScriptedList(t, 0, ",mode\na,1,1,high,"+mode)
			deliverLate(s)
			s.publish(3000, 3000, false, [2]int64{-hourMs, 7})
			s.keepAlive(3100, 12_000)
			for _, stored := range s.getSamples("a") {
				if stored.text == "7" && (mode == "cyclic" || !s.isHeld(0, stored)) {
					t.Errorf("%s in the mode %s has the sample %v", name, mode, stored)
				}
			}
			expect.Equal(t, "whether the value of "+name+" is held", s.getLatest("a").text == "7", mode == "on_change")
		}
	}
}

func TestBacklogThatComesItemByItemIsWrittenScanByScan(t *testing.T) {
	s := startScriptedList(t, 0, ",mode\na,1,1,high,cyclic\nb,1,1,high,cyclic")
	s.state.startItem(1, noonMs, &uaclient.Item{QueueSize: 100})
	s.onScan = func(scan *assembler.Scan) {
		if slices.Contains(scan.Qualities, schema.Absent) {
			t.Errorf("the scan at %v has the qualities %v", scan.Times, scan.Qualities)
		}
	}
	s.fixedNow = time.UnixMilli(noonMs + 3000)
	for handle := range uint32(2) {
		var notifications []*ua.MonitoredItemNotification
		for timeMs := int64(100); timeMs < 3000; timeMs += 100 {
			notifications = append(notifications, &ua.MonitoredItemNotification{ClientHandle: handle,
				Value: &ua.DataValue{Value: ua.MustVariant(timeMs), SourceTimestamp: time.UnixMilli(noonMs + timeMs)}})
		}
		expect.NoError(t, s.state.handlePublish(&uaclient.Message{
			SentAt: s.fixedNow, ArrivedAt: s.fixedNow, PublishTime: s.fixedNow, IsComplete: handle == 1,
		}, notifications))
	}
	expect.Equal(t, "the number of samples", len(s.getSamples("b")), 29)
}

func (s spooledSink) ListEarlierTimes(
	_ int, timeMs int64, tolerance time.Duration, quality schema.Quality, value schema.Value,
) (timesMs []int64) {
	for _, stored := range s.earlier {
		if quality == schema.Good &&
			(spooledSink{earlier: []sample{stored}}).HasEarlierSample(0, timeMs, tolerance, schema.Good, value) {
			timesMs = append(timesMs, stored.timeMs)
		}
	}
	return timesMs
}

func TestRepublishedChangeIsSkippedWhereverTheResolutionHasMovedIt(t *testing.T) {
	for _, moveMs := range []int64{-50, -20, 0, 20, 50} {
		for changeMs := int64(1000); changeMs < 1100; changeMs += 7 {
			s := startScriptedList(t, 50*time.Millisecond, ",mode\na,1,1,high,on_change")
			s.writer.sink = spooledSink{s.Recorder, []sample{{noonMs + 500, "1"}, {noonMs + changeMs + moveMs, "2"}}}
			s.subscribe(3000)
			s.state.items[0].startMs = noonMs
			s.publish(3010, 3010, false, [2]int64{500, 1}, [2]int64{changeMs, 2}, [2]int64{1900, 3})
			s.state.scans.drain()
			samples := slices.DeleteFunc(s.getSamples("a"), func(stored sample) bool { return s.isHeld(0, stored) })
			if len(samples) != 1 || samples[0].text != "3" {
				t.Fatalf("after a change at %d ms, moved by %d ms, the samples are %v", changeMs, moveMs, samples)
			}
		}
	}
}

func TestStallCountsAsALossOnlyIfChangesAreMissing(t *testing.T) {
	for firstMs, expected := range map[int64]uint64{3100: 0, 5000: 1} {
		s := newScriptedServer(t, 0)
		s.publishTimestamps(100, 3000, 0)
		var queued [][2]int64
		for timeMs := firstMs; timeMs <= 5000; timeMs += 100 {
			queued = append(queued, [2]int64{timeMs, timeMs})
		}
		s.publish(5000, 5000, false, queued...)
		s.publishTimestamps(5100, 6000, 0)
		expect.Equal(t, "the number of losses", s.lossCount.Load(), expected)
	}
}

func (s spooledSink) GetNewestTimeMs(int) int64 { return s.earlier[len(s.earlier)-1].timeMs }

// listChangesAfterARestart delivers the changes that a server has queued, to a device whose spool has earlier.
func listChangesAfterARestart(t *testing.T, resolution time.Duration, earlier sample, changes ...[2]int64) []sample {
	s := startScriptedList(t, resolution, ",mode\na,1,1,high,on_change")
	s.writer.sink = spooledSink{s.Recorder, []sample{earlier}}
	s.subscribe(3000)
	s.state.items[0].startMs = noonMs
	s.publish(3010, 3010, false, changes...)
	s.state.scans.drain()
	return slices.DeleteFunc(s.getSamples("a"), func(stored sample) bool { return s.isHeld(0, stored) })
}

func TestReturnToAnEarlierValueIsNoRepeat(t *testing.T) {
	for _, resolution := range []time.Duration{0, 50 * time.Millisecond} {
		changes := listChangesAfterARestart(t, resolution, sample{noonMs + 1000, "1"},
			[2]int64{1034, 0}, [2]int64{1044, 1})
		expect.Equal(t, "the number of changes", len(changes), 2)
	}
}

func TestResolutionMovesNoChangeBeforeAnEarlierSessionsSample(t *testing.T) {
	earlier := sample{noonMs + 1079, "2"}
	changes := listChangesAfterARestart(t, 50*time.Millisecond, earlier, [2]int64{1040, 3})
	expect.Equal(t, "whether the change follows the earlier one", changes[0].timeMs > earlier.timeMs, true)
}

func TestRepublishedPulseIsSkippedWhole(t *testing.T) {
	s := startScriptedList(t, 50*time.Millisecond, ",mode\na,1,1,high,on_change")
	s.writer.sink = spooledSink{s.Recorder, []sample{{noonMs + 960, "1"}, {noonMs + 980, "0"}, {noonMs + 1000, "1"}}}
	s.subscribe(3000)
	s.state.items[0].startMs = noonMs
	s.publish(3010, 3010, false, [2]int64{1000, 1}, [2]int64{1013, 0}, [2]int64{1035, 1})
	s.state.scans.drain()
	changes := slices.DeleteFunc(s.getSamples("a"), func(stored sample) bool { return s.isHeld(0, stored) })
	expect.Equal(t, "the number of changes", len(changes), 0)
}

// The spool has a pulse of 1.
func TestChangeBackToARecentValueAfterACrashIsNoRepeat(t *testing.T) {
	for name, test := range map[string]struct {
		changes       [][2]int64
		expectedCount int
	}{
		"another pulse":   {[][2]int64{{1055, 1}, {1900, 0}}, 2},
		"a lasting value": {[][2]int64{{1055, 1}}, 1},
		"a repeat":        {[][2]int64{{1000, 1}, {1020, 0}, {1900, 1}}, 1},
	} {
		for _, resolution := range []time.Duration{0, 50 * time.Millisecond} {
			s := startScriptedList(t, resolution, ",mode\na,1,1,high,on_change")
			s.writer.sink = spooledSink{s.Recorder, []sample{{noonMs + 1000, "1"}, {noonMs + 1020, "0"}}}
			s.subscribe(3000)
			s.state.items[0].startMs = noonMs
			s.publish(3010, 3010, false, test.changes...)
			s.state.scans.drain()
			changes := slices.DeleteFunc(s.getSamples("a"), func(stored sample) bool { return s.isHeld(0, stored) })
			expect.Equal(t, fmt.Sprint("the number of changes after ", name, " with the resolution ", resolution),
				len(changes), test.expectedCount)
		}
	}
}
