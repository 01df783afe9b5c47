package uaclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	// OverflowBits marks a value before which others of its item were lost.
	OverflowBits ua.StatusCode = 0x0000_0480
	// maxRoundDuration is how long Receive collects a backlog before it returns a part of it.
	maxRoundDuration = time.Second
)

// Change is one value of an item.
type Change struct {
	Item  *Item
	Value *ua.DataValue
	// IsRepeat means that an earlier connection or process may have delivered the value.
	IsRepeat bool
	// PolledAt precedes the Read of a polled item's value, on the clock of Options.Now. Otherwise it is zero.
	PolledAt time.Time
	// Unit, which was read from unitProperty, and types are the metadata that applies to Value.
	Unit         Unit
	unitProperty *ua.NodeID
	types        *typeCache
	// announcedBits holds the metadataBits that Value came with.
	announcedBits ua.StatusCode
	// isUnchecked means that it is in valueChecks.unchecked, where ordinal numbers it.
	isUnchecked bool
	ordinal     uint64
	// hash becomes Item.LastHash.
	hash uint64
	// followsLoss means that a message before it was lost, and endsBadStatus that the previous value was not good.
	followsLoss, endsBadStatus bool
}

// Message is one notification message or keep-alive.
type Message struct {
	// SentAt and ArrivedAt enclose the exchange, on the clock of Options.Now.
	SentAt, ArrivedAt time.Time
	// QueueDelay is the time from the end of its round until Receive has returned it.
	QueueDelay time.Duration
	// SendTime is the server's timestamp of the response, and PublishTime that of the message. Either can be zero.
	SendTime, PublishTime time.Time
	Changes               []Change
	// IsComplete means that every change which the server had noticed by PublishTime has been delivered, except those
	// that wait for a slow check.
	IsComplete bool
	// IsDeferred means that it has such changes of a message that Receive has returned, with that message's times.
	IsDeferred bool
	// IsNew means that no earlier connection or process has had a change of it, unless that is a repeat.
	IsNew bool
}

// receiver is the state of Receive.
type receiver struct {
	messages         []*Message
	acknowledgements []*ua.SubscriptionAcknowledgement
	lossCount        uint64
	// valuePoll is nil unless one is in progress or its result is waiting. pollAt is when the next is due.
	valuePoll *poll
	pollAt    time.Time
	// The second of metadataChecks is for the items whose checks are slow.
	metadataChecks [2]metadataCheck
	// capacityRetryAt is when polled items may be offered to the server again.
	capacityRetryAt time.Time
	valueChecks
	roundQueue
}

// TakeLossCount returns the number of lost messages, queue overflows and lost subscriptions since the last call.
func (c *Client) TakeLossCount() (count uint64) {
	count, c.lossCount = c.lossCount, 0
	return count
}

// Receive waits for one round, in which each subscription reports. It returns the changes whose metadata is
// confirmed, in order. They are valid also with an error, after which the caller has to connect anew. The server
// keeps them until they are committed.
func (c *Client) Receive(ctx context.Context) (messages []*Message, err error) {
	if err = ctx.Err(); err == nil {
		sequences := c.getNextSequences()
		early := c.startEarlyCheck(ctx)
		err = c.collectRound(ctx)
		c.queueRound(sequences)
		c.adoptEarlyCheck(early)
	}
	isLast := err != nil || ctx.Err() != nil
	c.advanceChecks(ctx, isLast)
	messages = c.releaseMessages(isLast)
	for _, message := range messages {
		for _, change := range message.Changes {
			change.Item.LastHash = change.hash
			if hasCode(change.Value.Status, ua.StatusBadNodeIDUnknown, ua.StatusBadNodeIDInvalid) {
				change.Item.IsOrphaned = true
			}
		}
	}
	return messages, err
}

// collectRound sets c.messages, also with an error.
func (c *Client) collectRound(ctx context.Context) error {
	// A request in flight is completed, because a server need not support Republish.
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(closeTimeout, cancel) })()
	c.messages = nil
	hasPollResult := c.valuePoll.isDone()
	c.startValuePoll(ctx)
	var doneChecks []*metadataCheck
	for index := range c.metadataChecks {
		if check := &c.metadataChecks[index]; check.isDone() {
			doneChecks = append(doneChecks, check)
		} else {
			c.startMetadataCheck(ctx, check, index > 0)
		}
	}
	first, err := c.receiveRound(requestContext)
	if c.describeChanges(requestContext); first == nil {
		return err
	}
	last := c.messages[len(c.messages)-1]
	for _, check := range doneChecks {
		c.finishMetadataCheck(check)
	}
	if hasPollResult && c.valuePoll != nil { // A loss in this round has discarded it otherwise.
		err = c.finishValuePoll(last)
	}
	if first != last {
		c.messages = append(c.messages, &Message{
			SentAt: first.SentAt, ArrivedAt: first.ArrivedAt, SendTime: first.SendTime, PublishTime: first.PublishTime,
		})
	}
	c.messages[len(c.messages)-1].IsComplete = true
	return err
}

// receiveRound returns the earliest of the subscriptions' last messages, or nil if one of them has more to send.
func (c *Client) receiveRound(ctx context.Context) (first *Message, err error) {
	if len(c.session.Subscriptions) == 0 {
		return c.receiveServerTime(ctx)
	}
	isPending := func(s *subscription) bool { return s.lastMessage == nil }
	for startedAt := time.Now(); slices.ContainsFunc(c.session.Subscriptions, isPending) || len(c.messages) == 0; {
		if time.Since(startedAt) > maxRoundDuration {
			return nil, nil
		}
		if err := c.publish(ctx); err != nil {
			return nil, err
		}
		for _, s := range c.session.Subscriptions {
			if silence := time.Since(s.heardAt); silence > c.getPublishTimeout()+maxRoundDuration {
				return nil, fmt.Errorf("subscription %d has been silent for %v", s.ID, silence)
			}
		}
	}
	for _, s := range c.session.Subscriptions {
		if first == nil || s.lastMessage.ArrivedAt.Before(first.ArrivedAt) {
			first = s.lastMessage
		}
		s.lastMessage = nil
	}
	return first, nil
}

// receiveServerTime stands in for the keep-alive of a server that grants no subscription.
func (c *Client) receiveServerTime(ctx context.Context) (*Message, error) {
	clock.Sleep(ctx, c.options.PublishingInterval)
	sentAt := c.options.Now()
	response, err := c.sendRead(ctx, ua.AttributeIDValue, ua.NewNumericNodeID(0, id.Server_ServerStatus_State))
	if err != nil {
		return nil, fmt.Errorf("read the server's state: %w", err)
	}
	c.messages = []*Message{{SentAt: sentAt, ArrivedAt: c.options.Now(), SendTime: response.ResponseHeader.Timestamp}}
	return c.messages[0], nil
}

// publish sends one Publish request, and adds its message after those that it shows to be missing.
func (c *Client) publish(ctx context.Context) error {
	if err := c.updateMessageLimits(ctx); err != nil {
		return err
	}
	message := &Message{SentAt: c.options.Now(), IsNew: !c.session.followsCrash}
	response, err := send[*ua.PublishResponse](ctx, c,
		&ua.PublishRequest{SubscriptionAcknowledgements: c.acknowledgements})
	c.acknowledgements, message.ArrivedAt = nil, c.options.Now()
	if isTooLarge(err) {
		c.valueSize.Store(min(2*c.valueSize.Load(), int64(c.maxMessageSize)))
	} else if hasCode(err, ua.StatusBadNoSubscription) {
		c.forgetSubscriptions(c.session.Subscriptions...)
	}
	if err != nil {
		return fmt.Errorf("wait for a notification: %w", err)
	}
	index := slices.IndexFunc(c.session.Subscriptions, func(s *subscription) bool {
		return s.ID == response.SubscriptionID
	})
	if index < 0 {
		return c.deleteSubscription(ctx, response.SubscriptionID)
	}
	s, sequence := c.session.Subscriptions[index], response.NotificationMessage.SequenceNumber
	if err := c.recoverMessages(ctx, s, sequence, response.AvailableSequenceNumbers); err != nil {
		return err
	}
	s.heardAt, s.silentResumptionCount, s.lastMessage = time.Now(), 0, nil
	message.SendTime = response.ResponseHeader.Timestamp
	if err := c.addMessage(s, message, response.NotificationMessage); err != nil {
		return err
	}
	if !response.MoreNotifications {
		s.lastMessage, s.isResumed = message, false
	}
	for _, available := range response.AvailableSequenceNumbers {
		if s.CommittedSequence != 0 && isBefore(available, s.CommittedSequence) &&
			len(c.acknowledgements) < c.limits.monitor.getCount() {
			c.acknowledgements = append(c.acknowledgements,
				&ua.SubscriptionAcknowledgement{SubscriptionID: s.ID, SequenceNumber: available})
		}
	}
	return nil
}

// updateMessageLimits tells the server of a valueSize that has grown.
func (c *Client) updateMessageLimits(ctx context.Context) error {
	for _, s := range c.session.Subscriptions {
		if s.valueSize == c.valueSize.Load() {
			continue
		}
		if err := c.modifySubscription(ctx, s); err != nil {
			return err
		} else if !slices.Contains(c.session.Subscriptions, s) {
			return ua.StatusBadSubscriptionIDInvalid
		}
	}
	return nil
}

// isBefore compares sequence numbers, which wrap.
func isBefore(a, b uint32) bool { return int32(a-b) < 0 }

// recoverMessages republishes the available messages before sequence that have not been delivered.
func (c *Client) recoverMessages(ctx context.Context, s *subscription, sequence uint32, available []uint32) error {
	slices.SortFunc(available, func(a, b uint32) int { return int(int32(a - b)) })
	for _, missing := range available {
		if !isBefore(missing, sequence) || s.NextSequence != 0 && isBefore(missing, s.NextSequence) {
			continue
		}
		message := &Message{SentAt: c.options.Now()}
		c.skipMessages(s, missing)
		response, err := send[*ua.RepublishResponse](ctx, c,
			&ua.RepublishRequest{SubscriptionID: s.ID, RetransmitSequenceNumber: missing})
		message.ArrivedAt = c.options.Now()
		switch {
		// asyncua answers with an empty message if it has none.
		case isRefusal(err), isTooLarge(err), err == nil && len(response.NotificationMessage.NotificationData) == 0:
			c.skipMessages(s, max(missing+1, 1))
		case err != nil:
			return fmt.Errorf("republish message %d: %w", missing, err)
		default:
			message.SendTime = response.ResponseHeader.Timestamp
			if err := c.addMessage(s, message, response.NotificationMessage); err != nil {
				return err
			}
		}
	}
	c.skipMessages(s, sequence)
	return nil
}

// skipMessages gives up the messages before sequence, which can have had a change of any item of s.
func (c *Client) skipMessages(s *subscription, sequence uint32) {
	c.countCrashLoss(s, sequence)
	if s.NextSequence != 0 && !isBefore(s.NextSequence, sequence) {
		return
	}
	if s.NextSequence != 0 {
		c.lossCount += uint64(sequence - s.NextSequence)
		for _, item := range c.session.Items {
			if item.SubscriptionID == s.ID {
				item.needsRead, item.hasLoss = true, true
			}
		}
		stopPoll(&c.valuePoll) // Its values may precede the loss.
	}
	s.NextSequence = sequence
}

// addMessage appends message with the changes of notifications. A keep-alive has none, and the next sequence number.
func (c *Client) addMessage(s *subscription, message *Message, notifications *ua.NotificationMessage) error {
	message.PublishTime, c.messages = notifications.PublishTime, append(c.messages, message)
	if len(notifications.NotificationData) == 0 || isBefore(notifications.SequenceNumber, s.NextSequence) {
		return nil
	}
	s.NextSequence = max(notifications.SequenceNumber+1, 1)
	for _, data := range notifications.NotificationData {
		switch value := cmp.Or(data, &ua.ExtensionObject{}).Value.(type) {
		case *ua.DataChangeNotification:
			for _, notification := range value.MonitoredItems {
				if item := c.session.Items[notification.ClientHandle]; item != nil && item.SubscriptionID == s.ID {
					c.addNotification(s, message, item, notification.Value)
				}
			}
		case *ua.StatusChangeNotification:
			if !IsGood(value.Status) { // A transfer leaves a good one, which was meant for the previous session.
				c.forgetSubscriptions(s)
				return fmt.Errorf("the server ended the subscription: %w", value.Status)
			}
		default:
			c.forgetSubscriptions(s)
			return errors.New("the server sent a notification that is no data change")
		}
	}
	return nil
}

// addNotification treats a queue that was full after a reconnection as one that has overflowed. A queue of one value
// never sets the overflow bit (OPC 10000-4, "Queue parameters"), and asyncua's never do.
func (c *Client) addNotification(s *subscription, message *Message, item *Item, value *ua.DataValue) {
	c.observeSize(value)
	if value.Status&OverflowBits == OverflowBits {
		c.lossCount++
	}
	message.addChange(item, value, false)
	if item.queuedCount++; !s.isResumed || item.queuedCount != item.QueueSize {
		return
	}
	for _, earlier := range c.messages {
		index := slices.IndexFunc(earlier.Changes, func(change Change) bool { return change.Item == item })
		if index >= 0 {
			if first := earlier.Changes[index]; first.Value.Status&OverflowBits != OverflowBits && !first.IsRepeat {
				first.Value.Status |= OverflowBits
				c.lossCount++
			}
			return
		}
	}
}

func (m *Message) addChange(item *Item, value *ua.DataValue, isRead bool) {
	content := ua.DataValue{Value: value.Value, SourceTimestamp: value.SourceTimestamp}
	content.UpdateMask()
	encoded, _ := content.Encode() // It has been decoded, so it can be encoded.
	hash := xxhash.Sum64(encoded)
	isSame := !value.SourceTimestamp.IsZero() && hash == item.receivedHash
	if item.hasLoss && !isSame {
		value.Status |= OverflowBits
	}
	isRepeat := isRead || isSame && item.queuedCount == 0
	m.Changes = append(m.Changes, Change{
		Item: item, Value: value, IsRepeat: isRepeat, Unit: item.metadata.Unit, types: item.metadata.types,
		unitProperty: item.metadata.property, followsLoss: item.hasLoss,
		endsBadStatus: IsGood(value.Status) && !item.isGood, hash: hash,
	})
	item.receivedHash, item.needsRead, item.hasLoss, item.isGood = hash, false, false, IsGood(value.Status)
}
