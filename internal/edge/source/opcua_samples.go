package source

import (
	"cmp"
	"errors"
	"reflect"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

const slowClockAdvice = "if the source's clock is behind, correct it or set source.timestamps to server"

// itemState says whether the server samples a channel.
type itemState uint8

const (
	// unmonitored has no monitored item on the server.
	unmonitored itemState = iota
	monitored
	// orphaned has a monitored item whose node was deleted. A new node with the same ID needs a new item.
	orphaned
)

// monitoredItem is the state of one channel in a subscription.
type monitoredItem struct {
	state itemState
	node  *ua.NodeID
	// grantedInterval is the channel interval that the server's sampling and publishing intervals need, or 0.
	grantedInterval time.Duration
	// isMember means that the channel has a part of its node's value.
	isMember bool
	// latest is the last notification, or nil before the first.
	latest *ua.DataValue
	// lastGood is the last notification with a Good status, or nil.
	lastGood *ua.DataValue
	// backward is set while latest is out of order.
	backward *backwardValue
	// hasFailedRead means that the last Read has returned a status that is not good.
	hasFailedRead bool
	// readGroup selects the request that reads the item, unless hasFailedRead.
	readGroup int
	// pollTime is the server timestamp of the last Read, which has advanced pollCount times without a notification.
	pollTime  time.Time
	pollCount int
	// polledAt and formerPolledAt are the uaclient.Change.PolledAt of the last two values.
	polledAt, formerPolledAt time.Time
	// unitErr says why unit, the node's last one, is not the channel's. lastUnitErr is the last such error.
	unit                 uaclient.Unit
	unitErr, lastUnitErr error
	itemClock
	itemRate
}

// subscriptionState turns the responses of one subscription into scans. A server reports only changes, so each
// response, a keep-alive too, is evidence for the values that it does not mention (OPC 10000-4, section 5.13.1).
type subscriptionState struct {
	writer             *rowWriter
	scans              *scanWriter
	items              []monitoredItem
	publishingInterval time.Duration
	keepAliveCount     int
	clock              serverClock
	// publishMs is the time of the last complete response, on the sink's clock.
	publishMs int64
	// incompleteSinceMs is the arrival of the first response since then, or 0.
	incompleteSinceMs int64
	// stallEndMs and stallMs describe the last time for which the server has kept a request too long, until it has
	// counted as a loss.
	stallEndMs, stallMs int64
	// slowReadsMs holds the start of each read group's last slow Read, and isSlow whether its last Read was one.
	slowReadsMs [readGroupCount]int64
	isSlow      [readGroupCount]bool
	// roundTrip is the last readResult.roundTrip.
	roundTrip time.Duration
	// changes is yet to be added to scans.
	changes []change
	// trustsSourceTime writes changes at their source timestamps, whatever those are, and confirms nothing.
	trustsSourceTime bool
	// replacesOldTimes is that of publishTimes.
	replacesOldTimes bool
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func newSubscriptionState(
	publishingMs float64, keepAliveCount uint32, writer *rowWriter, trustsSourceTime bool,
) *subscriptionState {
	s := &subscriptionState{
		writer:             writer,
		items:              make([]monitoredItem, len(writer.channels)),
		publishingInterval: max(convertMilliseconds(publishingMs), time.Millisecond),
		keepAliveCount:     max(int(keepAliveCount), 1),
		trustsSourceTime:   trustsSourceTime,
	}
	holdTime := s.publishingInterval * time.Duration(s.keepAliveCount)
	s.clock.maxHoldMs, s.scans = holdTime.Milliseconds(), newScanWriter(writer, holdTime)
	s.scans.setServerClock(&s.clock)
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

// startItem records that the server monitors a channel from startMs on.
func (s *subscriptionState) startItem(channelIndex int, startMs int64, source *uaclient.Item) {
	item := &s.items[channelIndex]
	item.state, item.latest, item.startMs, item.startsWithRepeat = monitored, nil, startMs, false
	item.node, item.itemRate = source.Node, itemRate{}
	s.setSampling(channelIndex, source.SamplingMs, source.QueueSize)
}

// setSampling takes the parameters that the server has granted to an item.
func (s *subscriptionState) setSampling(channelIndex int, intervalMs float64, queueSize uint32) {
	item := &s.items[channelIndex]
	item.samplingInterval = convertMilliseconds(intervalMs)
	interval := item.samplingInterval
	if queueSize == 1 { // The server overwrites a sample that is not published yet, and sets no overflow bit.
		interval = max(interval, s.publishingInterval)
	}
	item.samplingMs = interval.Milliseconds()
	s.scans.measured.SetSamplingInterval(channelIndex, interval)
	item.grantedInterval = 0
	if interval = getConfirmationInterval(interval, s.publishingInterval, s.keepAliveCount); interval >= time.Second {
		item.grantedInterval = interval
	}
}

// refuseItem makes a channel NoData until the server accepts it.
func (s *subscriptionState) refuseItem(channelIndex int, err error) {
	if item := &s.items[channelIndex]; item.lastMs == 0 && !s.trustsSourceTime {
		item.lastMs = s.writer.sink.Now().UnixMilli()
		s.changes = append(s.changes, change{isInitial: true, Sample: record.Sample{
			Channel: channelIndex, Reading: record.Reading{Quality: schema.NoData, Problem: err},
			Time: record.Time{Ms: item.lastMs},
		}})
	}
}

// handlePublish takes the times of message, and its changes as notifications whose handles are channel indexes.
func (s *subscriptionState) handlePublish(
	message *uaclient.Message, notifications []*ua.MonitoredItemNotification,
) error {
	sentMs, arrivedMs := message.SentAt.UnixMilli(), message.ArrivedAt.UnixMilli()
	// A message can wait in the server before it is sent. node-opcua's keep-alives have no publish time.
	sendTime := cmp.Or(message.SendTime, message.PublishTime)
	if sendTime.IsZero() {
		return errors.New("the server sent a response without a timestamp")
	}
	sendMs := s.clock.convertTime(sendTime, arrivedMs)
	if !message.IsDeferred || !s.clock.isMeasured { // An old exchange would undo a later step of the clock.
		sendMs = sendTime.UnixMilli() + s.clock.updateOffset(sentMs, sendTime.UnixMilli(), arrivedMs)
	}
	publishMs := min(s.clock.convertTime(cmp.Or(message.PublishTime, sendTime), sendMs), sendMs)
	newest := make(map[uint32]*ua.DataValue, len(notifications))
	for _, notification := range notifications {
		newest[notification.ClientHandle] = notification.Value
	}
	if publishMs < s.scans.startMs { // It is republished, and an earlier process has had it without a wait.
		s.publishMs = publishMs
	}
	stallMs := sendMs - sentMs - s.clock.maxHoldMs - s.roundTrip.Milliseconds()
	if stallMs > assembler.MaxMargin.Milliseconds() {
		s.stallEndMs, s.stallMs = sendMs, stallMs
	}
	times := publishTimes{
		clock: &s.clock, previousMs: s.publishMs, publishMs: publishMs, arrivedMs: arrivedMs,
		replacesOldTimes: s.replacesOldTimes, isNew: message.IsNew,
		isOverdue: publishMs-s.publishMs > s.clock.maxHoldMs+(s.roundTrip+assembler.MaxMargin).Milliseconds(),
	}
	for _, notification := range notifications {
		s.addNotification(int(notification.ClientHandle), notification.Value, newest[notification.ClientHandle], times)
	}
	s.settleBackwardValues()
	s.scans.receivedMs = max(s.scans.receivedMs, s.writer.sink.Now().Add(-message.QueueDelay).UnixMilli())
	s.scans.isRoundIncomplete = !message.IsComplete
	s.scans.addChanges(s.changes)
	if s.changes = s.changes[:0]; message.IsComplete {
		s.publishMs = publishMs
		s.scans.measured.SetRequestTime(sentMs)
		s.scans.measured.Confirm(publishMs)
		s.incompleteSinceMs = 0
		return s.scans.writeScans()
	}
	if s.incompleteSinceMs = cmp.Or(s.incompleteSinceMs, arrivedMs); arrivedMs-s.incompleteSinceMs < maxLatenessMs {
		return s.writer.sinkError // A server sends its queues item by item, so each scan can still lack some tags.
	}
	return s.scans.writeScans()
}

func (i *monitoredItem) observePoll(polledAt time.Time) {
	i.formerPolledAt, i.polledAt = i.polledAt, polledAt
}

// addNotification appends value to s.changes. newest is the item's last value in the same response.
func (s *subscriptionState) addNotification(channelIndex int, value, newest *ua.DataValue, times publishTimes) {
	item, channel := &s.items[channelIndex], &s.writer.channels[channelIndex]
	previous := item.latest
	// With the timestamp trigger, node-opcua reports every sample, also one that it has reported before.
	if previous != nil && isSameDataValue(previous, value) {
		return
	}
	if item.pollTime = (time.Time{}); item.pollCount < minPollCount {
		item.pollCount = 0
	}
	c := change{Sample: record.Sample{Channel: channelIndex}, isNew: times.isNew}
	c.isFirstOfMember = item.isMember && previous == nil
	c.Reading = convertDataValue(value, channel, &s.writer.tags.numbers[channelIndex])
	if value.Status&subCodeMask == unitMismatchStatus {
		c.Problem = cmp.Or(item.lastUnitErr, c.Problem)
	}
	if hasFloatType(value) {
		s.writer.widenKind(channelIndex, schema.Float)
	}
	if s.writer.probe != nil && previous != nil && !value.SourceTimestamp.IsZero() {
		s.writer.probe.setSkew(channelIndex, value.SourceTimestamp.UnixMilli()-times.arrivedMs)
	}
	code := value.Status & subCodeMask
	if item.state == monitored && (code == ua.StatusBadNodeIDUnknown || code == ua.StatusBadNodeIDInvalid) {
		item.state = orphaned
	}
	s.settleSupersededValue(channelIndex, value, times)
	lastGood := item.lastGood
	s.noteGoodValue(&c, value, times)
	var skewMs int64
	switch timestamp := getTimestamp(value); {
	case s.trustsSourceTime && timestamp.Unix() > 0:
		c.Time = record.Time{Kind: record.UnixTime, Ms: timestamp.UnixMilli()}
	case previous == nil:
		skewMs = s.setFirstTime(&c, value, newest, times)
	case !s.trustsSourceTime && !s.replacesOldTimes && item.isRestored(previous, value, times):
		item.latest, item.goodTimestamp = value, timestamp
		item.deferRestoredValue(c.Reading, lastGood != nil && !reflect.DeepEqual(lastGood.Value, value.Value), times)
		c.isDeferred = true
		s.changes = append(s.changes, c)
		return
	default:
		c.Time.Ms, c.uncertaintyMs, skewMs = item.findChangeTime(previous, value, newest, times)
	}
	if skewMs != 0 || c.uncertaintyMs == assembler.Never {
		// The mark outlasts the change, because each start and end of it costs a frame and a write to the spool.
		s.writer.estimatedEndMs = times.publishMs + maxLatenessMs
	}
	if previous != nil && !item.formerPolledAt.IsZero() { // Polls of a distant server are several scans apart.
		c.uncertaintyMs = max(c.uncertaintyMs, c.Time.Ms-item.formerPolledAt.UnixMilli()-item.samplingMs*3/2)
	}
	if value.Status&overflowBits == overflowBits {
		c.uncertaintyMs = assembler.Never
		s.writer.warn(recordWarning, "the server's queue overflowed and dropped samples", nil, "channel", channel.Name)
	}
	if skewMs != 0 {
		s.writer.warn(clockWarning, "a source timestamp disagrees with the server's clock, which is used instead; "+
			"if the server passes on old values, set source.timestamps to source", nil,
			"channel", channel.Name, "skew", (time.Duration(skewMs) * time.Millisecond).String())
	} else if delay := time.Duration(times.previousMs-item.samplingMs-c.Time.Ms) * time.Millisecond; previous != nil &&
		!s.trustsSourceTime && delay > assembler.MaxMargin {
		s.writer.warn(delayWarning, "a change is late, which counts toward its age; "+slowClockAdvice,
			nil, "channel", channel.Name, "delay", delay.String())
	}
	c.endsHeldValue = getTimestamp(value).After(item.goodTimestamp)
	if item.latest = value; hasGoodStatus(value) {
		item.goodTimestamp = getTimestamp(value)
	} else if previous != nil && hasGoodStatus(previous) {
		// A server notices a failure only after a timeout, so the status is no evidence for the value before it.
		item.failedMs, c.uncertaintyMs = c.Time.Ms, assembler.Never
	} else if previous == nil && code == ua.StatusBadWaitingForInitialData { // That is no failure of unknown length.
		item.failedMs = times.publishMs
	}
	if previous != nil && !s.trustsSourceTime && c.Time.Ms < item.lastMs {
		s.addBackwardSample(c, times.publishMs)
		return
	}
	s.countStallLoss(item, c.Time.Ms)
	item.countChange(c.Time.Ms)
	item.backward, s.changes = nil, append(s.changes, c)
}
