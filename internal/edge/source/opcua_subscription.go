package source

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// The fields of an OPC UA status code.
const (
	severityMask ua.StatusCode = 0xC000_0000
	subCodeMask  ua.StatusCode = 0xFFFF_0000
	overflowBits ua.StatusCode = 0x0000_0480
)

// noDataCodes say that the server has no value, and not that the sensor has failed.
var noDataCodes = []ua.StatusCode{
	ua.StatusBadNoData, ua.StatusBadWaitingForInitialData, ua.StatusBadNoCommunication, ua.StatusBadNotConnected,
	ua.StatusBadCommunicationError, ua.StatusBadOutOfService, ua.StatusBadNodeIDUnknown, ua.StatusBadNotReadable,
	ua.StatusBadUserAccessDenied, ua.StatusUncertainNoCommunicationLastUsableValue, ua.StatusUncertainInitialValue,
}

// monitoredItem is the state of one channel in a subscription.
type monitoredItem struct {
	isMonitored bool
	// latest is Absent until the first notification.
	latest reading
	// writtenMs is the time of the channel's last sample. Each sample must be later.
	writtenMs int64
	// marginMs is the time that a change can take from its source timestamp to a publish.
	marginMs int64
}

type timedReading struct {
	timeMs       int64
	channelIndex int
	reading
}

// subscriptionState turns the responses of one subscription into rows. A server reports only
// changes, so each response, a keep-alive too, also confirms the values that it does not mention.
type subscriptionState struct {
	writer               *rowWriter
	items                []monitoredItem
	publishingIntervalMs int64
	nextSequence         uint32
	clock                serverClock
}

func newSubscriptionState(created *ua.CreateSubscriptionResponse, writer *rowWriter) *subscriptionState {
	intervalMs := int64(created.RevisedPublishingInterval)
	return &subscriptionState{
		writer: writer, items: make([]monitoredItem, len(writer.channels)), publishingIntervalMs: intervalMs, nextSequence: 1,
		clock: serverClock{maxHoldMs: intervalMs * int64(created.RevisedMaxKeepAliveCount)},
	}
}

// startItem records that the server samples a channel from startMs on. The first notification can
// carry a much older source timestamp, and is written at startMs then.
func (s *subscriptionState) startItem(channelIndex int, startMs, samplingIntervalMs int64) {
	item := &s.items[channelIndex]
	*item = monitoredItem{isMonitored: true, writtenMs: max(item.writtenMs, startMs-1), marginMs: samplingIntervalMs + s.publishingIntervalMs}
}

func (s *subscriptionState) refuseItem(channelIndex int, err error) {
	s.items[channelIndex].latest = reading{quality: schema.NoData, problem: err}
}

// handlePublish takes the response, which has just arrived, to a request that was sent at sentMs.
func (s *subscriptionState) handlePublish(sentMs int64, response *ua.PublishResponse) error {
	message := response.NotificationMessage
	notifications, err := s.listNotifications(message)
	if err != nil {
		return err
	}
	// A message can wait in the server before it is sent. node-opcua's keep-alives have no publish time.
	sendTime, publishTime := cmp.Or(response.ResponseHeader.Timestamp, message.PublishTime), cmp.Or(message.PublishTime, response.ResponseHeader.Timestamp)
	if sendTime.IsZero() {
		return errors.New("the server sent a response without a timestamp")
	}
	offsetMs := s.clock.updateOffset(sentMs, sendTime.UnixMilli(), s.writer.sink.Now().UnixMilli())
	publishMs := min(publishTime.UnixMilli(), sendTime.UnixMilli()) + offsetMs
	var readings []timedReading
	for _, notification := range notifications {
		if notification == nil || notification.Value == nil || notification.ClientHandle >= uint32(len(s.items)) {
			return errors.New("the server sent a notification for an unknown item")
		}
		index, value := int(notification.ClientHandle), notification.Value
		if value.Status&overflowBits == overflowBits {
			s.writer.warn(recordWarning, "the server dropped samples", errors.New("queue overflow"), "channel", s.writer.channels[index].Name)
		}
		item := &s.items[index]
		timestamp := cmp.Or(value.SourceTimestamp, value.ServerTimestamp, publishTime)
		item.latest, item.writtenMs = convertDataValue(value), max(item.writtenMs+1, min(timestamp.UnixMilli()+offsetMs, publishMs))
		readings = append(readings, timedReading{item.writtenMs, index, item.latest})
	}
	for index := range s.items {
		item := &s.items[index]
		if confirmedMs := publishMs - item.marginMs; !response.MoreNotifications && item.latest.quality != schema.Absent && confirmedMs > item.writtenMs {
			item.writtenMs = confirmedMs
			readings = append(readings, timedReading{confirmedMs, index, item.latest})
		}
	}
	return s.writeReadings(readings)
}

// listNotifications fails on a gap in the sequence, after which no value could be confirmed.
// A keep-alive has no data and carries the next sequence number.
func (s *subscriptionState) listNotifications(message *ua.NotificationMessage) ([]*ua.MonitoredItemNotification, error) {
	if message == nil {
		return nil, errors.New("the server sent a response without a notification message")
	}
	if message.SequenceNumber != s.nextSequence {
		return nil, fmt.Errorf("the server sent notification message %d, expected %d", message.SequenceNumber, s.nextSequence)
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

// writeReadings writes one row per distinct time. A channel's times are distinct.
func (s *subscriptionState) writeReadings(readings []timedReading) error {
	slices.SortFunc(readings, func(a, b timedReading) int { return cmp.Compare(a.timeMs, b.timeMs) })
	for position, r := range readings {
		s.writer.setReading(r.channelIndex, r.reading)
		if position+1 == len(readings) || readings[position+1].timeMs != r.timeMs {
			if err := s.writer.writeMeasuredRow(r.timeMs); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertDataValue gives a number only for a Good status: an Uncertain value has no known bound.
func convertDataValue(value *ua.DataValue) reading {
	switch {
	case slices.Contains(noDataCodes, value.Status&subCodeMask):
		return reading{quality: schema.NoData, problem: value.Status & subCodeMask}
	case value.Status&severityMask != ua.StatusGood:
		return reading{quality: schema.SensorFault, problem: value.Status & subCodeMask}
	case value.Value == nil || value.Value.Value() == nil:
		return reading{quality: schema.NoData}
	}
	switch scalar := reflect.ValueOf(value.Value.Value()); {
	case scalar.CanInt():
		return newReading(table.NewInt(scalar.Int()), nil)
	case scalar.CanUint():
		return newReading(table.NewUint(scalar.Uint()), nil)
	case scalar.CanFloat():
		return newReading(table.NewFloat(scalar.Float()), nil)
	case scalar.Kind() == reflect.Bool:
		return newReading(table.ParsePlainNumber(fmt.Sprint(scalar)))
	default:
		return newReading(table.Number{}, fmt.Errorf("the node holds a %v, not a number or a Boolean", scalar.Type()))
	}
}
