package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

// itemState says whether the server samples a channel.
type itemState uint8

const (
	// unmonitored has no monitored item on the server.
	unmonitored itemState = iota
	monitored
	// orphaned has a monitored item whose node was deleted. A new node with the same ID needs a new item.
	orphaned
)

// monitoredItem is the state of one channel in a subscription. Its times are on the sink's clock.
type monitoredItem struct {
	state itemState
	// id is the server's ID of the item, unless state is unmonitored.
	id uint32
	// latest is Absent until the first notification.
	latest record.Reading
	// writtenMs is the time of the channel's last sample. Each sample must be later.
	writtenMs int64
	// reportedMs is the time up to which the server has reported every change.
	reportedMs int64
	// marginMs is the time that a change can take from its source timestamp to a publish.
	marginMs int64
	// sourceOffsetMs moves the timestamps of a source with a clock of its own to the sink's clock. It is the
	// least difference that was seen between a publish and the newest timestamp in it.
	sourceOffsetMs int64
}

type timedReading struct {
	timeMs       int64
	channelIndex int
	record.Reading
}

// subscriptionState turns the responses of one subscription into rows. A server reports only
// changes, so each response, a keep-alive too, also confirms the values that it does not mention.
type subscriptionState struct {
	writer             *rowWriter
	items              []monitoredItem
	publishingInterval time.Duration
	keepAliveCount     int
	nextSequence       uint32
	clock              serverClock
	// trustsSourceTime writes changes at their source timestamps, whatever those are, and confirms nothing.
	trustsSourceTime bool
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func newSubscriptionState(created *ua.CreateSubscriptionResponse, writer *rowWriter) *subscriptionState {
	s := &subscriptionState{
		writer:             writer,
		items:              make([]monitoredItem, len(writer.channels)),
		nextSequence:       1,
		publishingInterval: convertMilliseconds(created.RevisedPublishingInterval),
		keepAliveCount:     int(created.RevisedMaxKeepAliveCount),
	}
	s.clock.maxHoldMs = s.publishingInterval.Milliseconds() * int64(s.keepAliveCount)
	return s
}

// getConfirmationInterval returns the channel interval that keeps a constant value fresh: its age when it
// is confirmed, plus the time until the next confirmation. Below a second, the lag limit covers that.
func getConfirmationInterval(samplingInterval, publishingInterval time.Duration, keepAliveCount int) time.Duration {
	interval := samplingInterval + publishingInterval*time.Duration(1+max(keepAliveCount, 1))
	if interval < time.Second {
		return samplingInterval
	}
	return interval
}

// startItem records that the server samples a channel from startMs on. The first notification can
// carry a much older source timestamp, and is written at startMs then.
func (s *subscriptionState) startItem(channelIndex int, startMs int64, result *ua.MonitoredItemCreateResult) {
	samplingInterval, item := convertMilliseconds(result.RevisedSamplingInterval), &s.items[channelIndex]
	*item = monitoredItem{
		state:      monitored,
		id:         result.MonitoredItemID,
		writtenMs:  max(item.writtenMs, startMs-1),
		reportedMs: startMs - 1,
		marginMs:   (samplingInterval + s.publishingInterval).Milliseconds(),
	}
	if interval := getConfirmationInterval(samplingInterval, s.publishingInterval,
		s.keepAliveCount); interval >= time.Second {
		s.writer.raiseInterval(channelIndex, interval)
	}
}

func (s *subscriptionState) refuseItem(channelIndex int, err error) {
	s.items[channelIndex].latest = record.Reading{Quality: schema.NoData, Problem: err}
}

// handlePublish takes the response to a request that was sent at sentMs and answered at arrivedMs.
func (s *subscriptionState) handlePublish(sentMs, arrivedMs int64, response *ua.PublishResponse) error {
	message := response.NotificationMessage
	notifications, err := s.listNotifications(message)
	if err != nil {
		return err
	}
	// A message can wait in the server before it is sent. node-opcua's keep-alives have no publish time.
	sendTime := cmp.Or(response.ResponseHeader.Timestamp, message.PublishTime)
	if sendTime.IsZero() {
		return errors.New("the server sent a response without a timestamp")
	}
	offsetMs := s.clock.updateOffset(sentMs, sendTime.UnixMilli(), arrivedMs)
	publishMs := min(cmp.Or(message.PublishTime, sendTime).UnixMilli(), sendTime.UnixMilli()) + offsetMs
	changes := make([][]*ua.DataValue, len(s.items))
	for _, notification := range notifications {
		if notification == nil || notification.Value == nil || notification.ClientHandle >= uint32(len(s.items)) {
			return errors.New("the server sent a notification for an unknown item")
		}
		changes[notification.ClientHandle] = append(changes[notification.ClientHandle], notification.Value)
	}
	var readings []timedReading
	for index := range s.items {
		item := &s.items[index]
		for _, value := range changes[index] {
			newest := changes[index][len(changes[index])-1]
			timeMs := s.findChangeTime(index, value, newest, offsetMs, publishMs)
			s.applyChange(index, value, arrivedMs)
			readings = append(readings, timedReading{timeMs, index, item.latest})
		}
		if response.MoreNotifications || item.latest.Quality == schema.Absent {
			continue
		}
		item.reportedMs = max(item.reportedMs, publishMs-item.marginMs)
		if item.reportedMs > item.writtenMs && !s.trustsSourceTime {
			item.writtenMs = item.reportedMs
			readings = append(readings, timedReading{item.writtenMs, index, item.latest})
		}
	}
	return s.writeReadings(readings)
}

func (s *subscriptionState) applyChange(channelIndex int, value *ua.DataValue, arrivedMs int64) {
	item, channel := &s.items[channelIndex], &s.writer.channels[channelIndex]
	if value.Status&overflowBits == overflowBits {
		s.writer.warn(recordWarning, "the server's queue overflowed and dropped samples", nil, "channel", channel.Name)
	}
	if hasFloatType(value) {
		s.writer.widenKind(channelIndex, schema.Float)
	}
	if s.writer.probe != nil && item.latest.Quality != schema.Absent && !value.SourceTimestamp.IsZero() {
		s.writer.probe.setSkew(channelIndex, value.SourceTimestamp.UnixMilli()-arrivedMs)
	}
	item.latest = convertDataValue(value, channel)
	code := value.Status & subCodeMask
	if item.state == monitored && (code == ua.StatusBadNodeIDUnknown || code == ua.StatusBadNodeIDInvalid) {
		item.state = orphaned
	}
}

// findChangeTime returns the time of a change and advances writtenMs to it. newest is the item's last
// change in the same response.
//
// A change that is published now happened after reportedMs. A timestamp outside that range comes from
// another clock than the server's (OPC 10000-4, section 7.11.3), and would date the value to a time at
// which the server exposed another one.
func (s *subscriptionState) findChangeTime(
	channelIndex int, value, newest *ua.DataValue, offsetMs, publishMs int64,
) int64 {
	const roundingMs = 2
	item, timeMs := &s.items[channelIndex], publishMs
	isPlausible := func(timeMs int64) bool { return timeMs > item.reportedMs && timeMs <= publishMs+roundingMs }
	timestamp := cmp.Or(value.SourceTimestamp, value.ServerTimestamp)
	sourceMs, serverMs := timestamp.UnixMilli()+offsetMs, value.ServerTimestamp.UnixMilli()+offsetMs
	switch isFirst := item.latest.Quality == schema.Absent; {
	case timestamp.IsZero():
	case s.trustsSourceTime && timestamp.Unix() > 0:
		return timestamp.UnixMilli()
	case isPlausible(sourceMs), isFirst && value == newest && sourceMs <= publishMs:
		timeMs = sourceMs
	default:
		s.writer.warn(clockWarning, "a source timestamp disagrees with the server's clock, which is used instead; "+
			"if the server passes on old values, set source.timestamps to source", nil,
			"channel", s.writer.channels[channelIndex].Name, "skew",
			convertMilliseconds(float64(sourceMs-publishMs)).String())
		newestMs := cmp.Or(newest.SourceTimestamp, timestamp).UnixMilli()
		if !isPlausible(newestMs + item.sourceOffsetMs) {
			item.sourceOffsetMs = publishMs - newestMs
		}
		timeMs = timestamp.UnixMilli() + item.sourceOffsetMs
		if isPlausible(serverMs) {
			timeMs = serverMs
		}
	}
	item.writtenMs = max(item.writtenMs+1, min(timeMs, publishMs))
	return item.writtenMs
}

// listNotifications fails on a gap in the sequence, after which no value could be confirmed.
// A keep-alive has no data and carries the next sequence number.
func (s *subscriptionState) listNotifications(
	message *ua.NotificationMessage,
) ([]*ua.MonitoredItemNotification, error) {
	if message == nil {
		return nil, errors.New("the server sent a response without a notification message")
	}
	if message.SequenceNumber != s.nextSequence {
		return nil, fmt.Errorf("the server sent notification message %d, expected %d", message.SequenceNumber,
			s.nextSequence)
	}
	if len(message.NotificationData) > 0 {
		s.nextSequence = max(1, s.nextSequence+1) // The sequence wraps to 1.
	}
	var notifications []*ua.MonitoredItemNotification
	for _, data := range message.NotificationData {
		switch value := cmp.Or(data, &ua.ExtensionObject{}).Value.(type) {
		case *ua.DataChangeNotification:
			notifications = append(notifications, value.MonitoredItems...)
		case *ua.StatusChangeNotification:
			return nil, fmt.Errorf("the server ended the subscription: %w", value.Status)
		default:
			return nil, fmt.Errorf("the server sent a notification of type %T", value)
		}
	}
	return notifications, nil
}

// writeReadings writes one row per distinct time, and another where a channel repeats a time.
func (s *subscriptionState) writeReadings(readings []timedReading) error {
	slices.SortStableFunc(readings, func(a, b timedReading) int { return cmp.Compare(a.timeMs, b.timeMs) })
	for position, r := range readings {
		s.writer.readings[r.channelIndex] = r.Reading
		if rest := readings[position+1:]; len(rest) > 0 && rest[0].timeMs == r.timeMs &&
			rest[0].channelIndex != r.channelIndex {
			continue
		}
		if err := s.writer.writeRow(r.timeMs, s.trustsSourceTime); err != nil {
			return err
		}
	}
	return nil
}
