package source

import (
	"strings"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/ops/config"
)

// scriptedServer publishes to a subscription of channel "a", which is sampled and published every
// 100 ms. Times are in milliseconds after noonMs, and the server's clock is wrong by clockErrorMs.
type scriptedServer struct {
	*Recorder
	t            *testing.T
	state        *subscriptionState
	clockErrorMs int64
}

func newScriptedServer(t *testing.T, clockErrorMs int64) *scriptedServer {
	s, r := newSource(t, Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1"}}, "\na,1,1,low")
	state := newSubscriptionState(&ua.CreateSubscriptionResponse{
		RevisedPublishingInterval: 100, RevisedMaxKeepAliveCount: 10,
	}, newRowWriter(s, r))
	state.startItem(0, noonMs, &ua.MonitoredItemCreateResult{RevisedSamplingInterval: 100})
	r.fixedNow = time.UnixMilli(noonMs)
	return &scriptedServer{r, t, state, clockErrorMs}
}

// publish delivers a response that was sent at sentMs, with pairs of source time and value.
func (s *scriptedServer) publish(sentMs, receivedMs int64, hasMore bool, changes ...[2]int64) {
	s.t.Helper()
	requestMs := s.fixedNow.UnixMilli()
	s.fixedNow = time.UnixMilli(noonMs + receivedMs)
	message := &ua.NotificationMessage{
		SequenceNumber: s.state.nextSequence, PublishTime: time.UnixMilli(noonMs + sentMs + s.clockErrorMs),
	}
	for _, change := range changes {
		value := &ua.DataValue{
			Value: ua.MustVariant(change[1]), SourceTimestamp: time.UnixMilli(noonMs + change[0] + s.clockErrorMs),
		}
		notification := &ua.DataChangeNotification{MonitoredItems: []*ua.MonitoredItemNotification{{Value: value}}}
		message.NotificationData = append(message.NotificationData, ua.NewExtensionObject(notification))
	}
	if err := s.state.handlePublish(requestMs, noonMs+receivedMs,
		&ua.PublishResponse{
			ResponseHeader: &ua.ResponseHeader{}, NotificationMessage: message, MoreNotifications: hasMore,
		}); err != nil {
		s.t.Fatal(err)
	}
}

func TestKeepAlivesConfirmAValueWhateverTheServerClockShows(t *testing.T) {
	const tenYearsMs = 315_576_000_000
	for _, clockErrorMs := range []int64{0, 30_000, -30_000, tenYearsMs, -tenYearsMs} {
		s := newScriptedServer(t, clockErrorMs)
		s.publish(50, 50, false)
		s.publish(100, 100, false, [2]int64{-86_400_000, 1})
		s.publish(500, 500, false)
		s.publish(600, 600, false, [2]int64{420, 2}, [2]int64{530, 3})
		s.publish(900, 900, false)
		s.checkSamples(t, "a", sample{noonMs, "1"}, sample{noonMs + 300, "1"}, sample{noonMs + 420, "2"},
			sample{noonMs + 530, "3"}, sample{noonMs + 700, "3"})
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
	s.checkSamples(t, "a", sample{noonMs + 10, "1"}, sample{noonMs + 150, "2"}, sample{noonMs + 60_050, "3"},
		sample{noonMs + 60_150, "4"})
}

func TestSourceTimestampsAreKeptInOrderAndOutOfTheFuture(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(1000, 1002, true, [2]int64{10, 1})
	s.publish(1000, 1003, false)
	s.publish(1100, 1102, true, [2]int64{700, 2}, [2]int64{9000, 3})
	s.checkSamples(t, "a", sample{noonMs + 10, "1"}, sample{noonMs + 800, "1"}, sample{noonMs + 801, "2"},
		sample{noonMs + 1100, "3"})
}

func TestLostNotificationEndsTheSession(t *testing.T) {
	s := newScriptedServer(t, 0)
	s.publish(100, 100, false, [2]int64{10, 1})
	err := s.state.handlePublish(noonMs, noonMs,
		&ua.PublishResponse{NotificationMessage: &ua.NotificationMessage{SequenceNumber: 3, PublishTime: time.Now()}})
	s.checkSamples(t, "a", sample{noonMs + 10, "1"})
	if err == nil ||
		!strings.Contains(err.Error(), "message 3, expected 2") {
		t.Errorf("error = %v", err)
	}
}

func TestWeakerEndpointIsNeverSelected(t *testing.T) {
	endpoints := []*ua.EndpointDescription{
		{SecurityMode: ua.MessageSecurityModeNone, SecurityPolicyURI: ua.SecurityPolicyURINone},
		{SecurityMode: ua.MessageSecurityModeSign, SecurityPolicyURI: ua.SecurityPolicyURIBasic256Sha256},
		{SecurityMode: ua.MessageSecurityModeSignAndEncrypt, SecurityPolicyURI: ua.SecurityPolicyURIBasic128Rsa15},
	}
	if endpoint, err := selectEndpoint(endpoints, config.SecuritySignAndEncrypt); err == nil {
		t.Errorf("selected %v with %s", endpoint.SecurityMode, endpoint.SecurityPolicyURI)
	}
}
