package source

import (
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// a changes in each scan, and b in every 13th. The round with a change of b waits for the next one.
func TestWaitForACheckChangesNoHeldSample(t *testing.T) {
	const roundMs = 170
	listSamples := func(hasChecks bool) []sample {
		s := startScriptedList(t, 0, ",mode\na,1,1,high,cyclic\nb,1,1,high,on_change")
		for channel := range 2 {
			s.state.startItem(channel, noonMs, &uaclient.Item{QueueSize: 100, SamplingMs: 50})
		}
		for scanMs, arrivedMs := int64(100), int64(roundMs); arrivedMs < 10_000; arrivedMs += roundMs {
			message := &uaclient.Message{
				SentAt: time.UnixMilli(noonMs + arrivedMs - roundMs), ArrivedAt: time.UnixMilli(noonMs + arrivedMs),
				PublishTime: time.UnixMilli(noonMs + arrivedMs - roundMs/2), IsComplete: true,
			}
			var notifications []*ua.MonitoredItemNotification
			for ; scanMs < arrivedMs-roundMs/2; scanMs += 100 {
				value := &ua.DataValue{Value: ua.MustVariant(scanMs), SourceTimestamp: time.UnixMilli(noonMs + scanMs)}
				notifications = append(notifications, &ua.MonitoredItemNotification{Value: value})
				if scanMs%1300 == 100 {
					notifications = append(notifications, &ua.MonitoredItemNotification{ClientHandle: 1, Value: value})
					if hasChecks {
						message.QueueDelay = roundMs * time.Millisecond
					}
				}
			}
			s.fixedNow = message.ArrivedAt.Add(message.QueueDelay)
			read := &readResult{sentMs: message.SentAt.UnixMilli(), roundTrip: roundMs * time.Millisecond}
			if latest := s.state.items[1].latest; latest != nil {
				read.channels, read.values = []int{1}, []*ua.DataValue{latest}
			}
			expect.NoError(t, s.state.handleRead(read), s.state.handlePublish(message, notifications))
		}
		return s.getSamples("b")
	}
	expected := listSamples(false)
	expect.Equal(t, "whether b is held in most scans", len(expected) > 80, true)
	expect.Equal(t, "the samples of b", listSamples(true), expected)
}

// A Read has confirmed the value up to 1000 ms, and the assembler has yet to hold it that far.
func TestDeferredChangeEndsTheHeldSamplesOfItsTag(t *testing.T) {
	for _, isDeferred := range []bool{false, true} {
		s, item := newScriptedServer(t, 0), &uaclient.Item{}
		s.publish(100, 100, false, [2]int64{10, 1})
		s.keepAlive(200, 1000)
		earlier := s.getSamples("a")
		subscription := &opcuaSubscription{state: s.state, channelsByItem: map[*uaclient.Item][]int{item: {0}}}
		subscription.setWithheld(map[*uaclient.Item]bool{item: isDeferred})
		for timeMs := int64(1100); timeMs <= 2000; timeMs += 100 {
			sentAt := s.fixedNow
			s.fixedNow = time.UnixMilli(noonMs + timeMs)
			expect.NoError(t, s.state.handlePublish(&uaclient.Message{
				SentAt: sentAt, ArrivedAt: s.fixedNow, PublishTime: s.fixedNow, IsComplete: true,
			}, nil))
		}
		expect.Equal(t, "whether the samples have ended", slices.Equal(s.getSamples("a"), earlier), isDeferred)
	}
}
