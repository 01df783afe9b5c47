package source

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// scriptedServer publishes to a subscription of channel "a", which reports every change and publishes
// at least every 100 ms. Times are in milliseconds after noonMs, and the server's clock is wrong by clockErrorMs.
type scriptedServer struct {
	*Recorder
	t            *testing.T
	writer       *rowWriter
	state        *subscriptionState
	clockErrorMs int64
}

func newScriptedServer(t *testing.T, clockErrorMs int64) *scriptedServer {
	s := startScriptedDevice(t, t.TempDir(), "low")
	s.clockErrorMs = clockErrorMs
	return s
}

// startScriptedDevice starts a run with the adaptations in directory.
func startScriptedDevice(t *testing.T, directory, priority string) *scriptedServer {
	source, r := newSource(t, Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1"}}, "\na,1,1,"+priority)
	expect.NoError(t, source.loadAdaptations(directory))
	r.channels = source.ListChannels()
	s := &scriptedServer{Recorder: r, t: t, writer: newRowWriter(source, r)}
	s.subscribe(0)
	return s
}

func (s *scriptedServer) subscribe(timeMs int64) {
	s.fixedNow = time.UnixMilli(noonMs + timeMs)
	s.state = newSubscriptionState(50, 2, s.writer, false)
	s.state.startItem(0, noonMs+timeMs, &uaclient.Item{QueueSize: 100})
}

// publish delivers a response that was sent at sentMs, with pairs of source time and value. Without any, a read has
// confirmed the previous value.
func (s *scriptedServer) publish(sentMs, receivedMs int64, hasMore bool, changes ...[2]int64) {
	s.t.Helper()
	requestMs := s.fixedNow.UnixMilli()
	s.fixedNow = time.UnixMilli(noonMs + receivedMs)
	message := &uaclient.Message{
		SentAt: time.UnixMilli(requestMs), ArrivedAt: s.fixedNow, IsComplete: !hasMore,
		PublishTime: time.UnixMilli(noonMs + sentMs + s.clockErrorMs),
	}
	var notifications []*ua.MonitoredItemNotification
	for _, change := range changes {
		value := &ua.DataValue{
			Value: ua.MustVariant(change[1]), SourceTimestamp: time.UnixMilli(noonMs + change[0] + s.clockErrorMs),
		}
		notifications = append(notifications, &ua.MonitoredItemNotification{Value: value})
	}
	if latest := s.state.items[0].latest; latest != nil && len(changes) == 0 {
		read := readResult{sentMs: noonMs + sentMs, channels: []int{0}, values: []*ua.DataValue{latest}}
		expect.NoError(s.t, s.state.handleRead(&read))
	}
	s.state.adaptChannels()
	if err := s.state.handlePublish(message, notifications); err != nil {
		s.t.Fatal(err)
	}
}

// keepAlive publishes nothing every 100 ms from fromMs to toMs.
func (s *scriptedServer) keepAlive(fromMs, toMs int64) {
	s.t.Helper()
	for timeMs := fromMs; timeMs <= toMs; timeMs += 100 {
		s.publish(timeMs, timeMs, false)
	}
}

func TestKeepAlivesConfirmAValueWhateverTheServerClockShows(t *testing.T) {
	const tenYearsMs = 315_576_000_000
	for _, clockErrorMs := range []int64{0, 30_000, -30_000, tenYearsMs, -tenYearsMs} {
		s := newScriptedServer(t, clockErrorMs)
		s.publish(50, 50, false)
		s.publish(100, 100, false, [2]int64{-86_400_000, 1})
		s.keepAlive(200, 400)
		s.publish(500, 500, false, [2]int64{320, 2}, [2]int64{430, 3})
		s.keepAlive(600, 1100)
		s.checkSamples(t, "a", sample{noonMs + 100, "1"}, sample{noonMs + 200, "1"}, sample{noonMs + 320, "2"},
			sample{noonMs + 430, "3"}, sample{noonMs + 530, "3"})
	}
}

func TestTimestampsStayExactWhileTheClocksMayAgree(t *testing.T) {
	// The response's own timestamp is ahead, as rounding or a second clock in the server makes it, or it was delayed.
	for _, transitMs := range []int64{-18, -1, 0, 400} {
		s := newScriptedServer(t, 0)
		s.publish(100, 100+transitMs, false, [2]int64{10, 1})
		s.publish(600, 600+transitMs, false, [2]int64{150, 2})
		s.checkSamples(t, "a", sample{noonMs + 10, "1"}, sample{noonMs + 150, "2"})
	}
}

func TestNotificationThatRepeatsItsTimestampIsNoSample(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1}, [2]int64{10, 1})
	s.publish(200, 200, false, [2]int64{10, 1}, [2]int64{110, 1})
	s.checkSamples(t, "a", sample{noonMs + 10, "1"}, sample{noonMs + 110, "1"})
}

func TestLateChangeDisputesTheValuesThatWereConfirmed(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1})
	s.keepAlive(200, 900)
	s.publish(1000, 1000, false, [2]int64{150, 2})
	s.checkSamples(t, "a", sample{noonMs + 10, "1"}, sample{noonMs + 110, "1"}, sample{noonMs + 150, "2"},
		sample{noonMs + 210, "disputed"}, sample{noonMs + 310, "disputed"}, sample{noonMs + 311, "disputed"})
}

func TestSourceThatStaysLateKeepsItsTimestamps(t *testing.T) {
	s := newScriptedServer(t, 0)
	for timeMs := int64(100); timeMs <= 6000; timeMs += 100 {
		s.publish(timeMs, timeMs, false, [2]int64{timeMs - 2000, timeMs})
	}
	expect.Equal(t, "the latest sample", s.getLatest("a"), sample{noonMs + 4000, "6000"})
}

func TestRareChangesThatAreLateKeepTheirTimestamps(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1})
	for _, timeMs := range []int64{10_000, 20_000} {
		s.keepAlive(timeMs-9800, timeMs)
		s.publish(timeMs+100, timeMs+100, false, [2]int64{timeMs - 2001, timeMs})
		expected := sample{noonMs + timeMs - 2001, fmt.Sprint(timeMs)}
		if !slices.Contains(s.getSamples("a"), expected) {
			t.Errorf("%v is not among the samples", expected)
		}
	}
}

func TestSamplingIntervalFollowsTheGrantAndTheRate(t *testing.T) {
	const interval = 100 * time.Millisecond
	for _, test := range []struct{ sampling, change, expected time.Duration }{
		{0, interval, 0}, {interval / 2, interval, 0}, {time.Millisecond, interval, interval / 4},
		{interval, interval, interval / 4}, {0, interval / 10, interval},
	} {
		rate := itemRate{samplingInterval: test.sampling}
		for index := range int64(2 * rateSampleCount) {
			rate.countChange(index * test.change.Milliseconds())
		}
		expect.Equal(t, fmt.Sprintf("the interval for %+v", test), rate.chooseSamplingInterval(interval), test.expected)
	}
}

func TestThrottledSamplingReturns(t *testing.T) {
	for _, test := range []struct {
		silence, expected time.Duration
		changeCount       int64
	}{{0, time.Second, 2 * rateSampleCount}, {2 * time.Second, 0, 0}, {0, 0, maxThrottledCount}} {
		rate := itemRate{requestedInterval: time.Second, samplingInterval: time.Second}
		for index := range test.changeCount {
			rate.countChange(1000 * index)
		}
		rate.updateRequest(time.Second, test.silence)
		expect.Equal(t, fmt.Sprintf("the interval for %+v", test), rate.requestedInterval, test.expected)
	}
}

func TestDelayedResponseIsNotTakenForAClockStep(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1})
	s.publish(200, 60_000, true, [2]int64{150, 2})
	s.clockErrorMs = -60_000
	s.publish(60_100, 60_100, true, [2]int64{60_050, 3})
	s.clockErrorMs = 60_000
	s.publish(60_200, 60_200, true, [2]int64{60_150, 4})
	s.publish(60_200, 60_200, false)
	s.checkSamples(t, "a", sample{noonMs + 10, "1"}, sample{noonMs + 150, "2"}, sample{noonMs + 60_050, "3"},
		sample{noonMs + 60_150, "4"})
}

func TestSourceTimestampsAreKeptInOrderAndOutOfTheFuture(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(1000, 1002, true, [2]int64{900, 1})
	s.publish(1100, 1102, true, [2]int64{899, 2}, [2]int64{9000, 3})
	s.publish(1100, 1102, false)
	s.checkSamples(t, "a", sample{noonMs + 900, "1"}, sample{noonMs + 901, "2"}, sample{noonMs + 1100, "3"})
}

func TestSourceUnitOutlastsARestartButNotANewScale(t *testing.T) {
	directory := t.TempDir()
	for _, run := range []struct {
		scale, unit string
		isAccepted  bool
	}{{"0.001", "W", true}, {"0.001", "MW", false}, {"1000", "MW", true}, {"1000", "W", false}} {
		source, _ := newSource(t, Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1"}},
			",unit,scale\na,1,1,low,kW,"+run.scale)
		expect.NoError(t, source.loadAdaptations(directory))
		expect.Equal(t, fmt.Sprintf("%+v", run), source.channels[0].CheckUnit(run.unit) == nil, run.isAccepted)
		expect.NoError(t, source.saveAdaptations(directory, source.listed))
	}
}

func TestSourceUnitOutlastsARename(t *testing.T) {
	directory := t.TempDir()
	for _, run := range []struct {
		name, node, unit string
		isAccepted       bool
	}{{"a", "p", "W", true}, {"b", "p", "kW", false}, {"c", "p", "W", true}, {"d", "q", "kW", true}} {
		source, _ := newSource(t, Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1"}},
			",unit,scale,address\n"+run.name+",1,1,low,kW,0.001,ns=1;s="+run.node)
		expect.NoError(t, source.loadAdaptations(directory))
		expect.Equal(t, fmt.Sprintf("%+v", run), source.channels[0].CheckUnit(run.unit) == nil, run.isAccepted)
		expect.NoError(t, source.saveAdaptations(directory, source.listed))
	}
}
