package uaclient

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"
)

const (
	// minValueSize covers the notification of a number with both timestamps.
	minValueSize = 64
	// maxSilentResumptionCount is the number of connections without a message after which a subscription is replaced.
	maxSilentResumptionCount = 3
)

// subscription is one subscription on the server.
type subscription struct {
	ID uint32
	// Key is random, because a server that has restarted uses an ID again. It is 0 in an earlier release's session.
	Key uint64
	// crashSequence is that of sequenceFile until the first message after a crash, and otherwise 0.
	crashSequence uint32
	// NextSequence is that of the first message that has not been delivered, or 0 if that is unknown.
	NextSequence uint32 `json:"-"`
	// CommittedSequence is the same for the first message that the caller may still need again.
	CommittedSequence uint32
	// PublishingMs and KeepAliveCount are the server's revisions.
	PublishingMs   float64
	KeepAliveCount uint32
	// valueSize is the Client.valueSize for which the server has its parameters.
	valueSize             int64
	silentResumptionCount int
	heardAt               time.Time
	// isResumed holds from a reconnection until the queues have been drained.
	isResumed bool
	// lastMessage is the last of the current round, or nil unless that has left the server's queues empty.
	lastMessage *Message
}

// GetPublishing returns the longest publishing interval and keep-alive count that the server has granted.
func (c *Client) GetPublishing() (intervalMs float64, keepAliveCount uint32) {
	if len(c.session.Subscriptions) == 0 {
		return float64(c.options.PublishingInterval.Milliseconds()), 1
	}
	for _, s := range c.session.Subscriptions {
		intervalMs, keepAliveCount = max(intervalMs, s.PublishingMs), max(keepAliveCount, s.KeepAliveCount, 1)
	}
	return intervalMs, keepAliveCount
}

func (c *Client) getPublishTimeout() time.Duration {
	intervalMs, keepAliveCount := c.GetPublishing()
	return c.options.Timeout + time.Duration(intervalMs*float64(keepAliveCount+1))*time.Millisecond
}

// observeSize raises valueSize to cover value.
func (c *Client) observeSize(value *ua.DataValue) {
	if value.Value == nil || value.Value.Type() <= ua.TypeIDDouble && value.Value.ArrayLength() == 0 {
		return
	}
	encoded, _ := value.Encode() // It has been decoded, so it can be encoded.
	for size := c.valueSize.Load(); size < int64(len(encoded)); size = c.valueSize.Load() {
		c.valueSize.CompareAndSwap(size, 2*size)
	}
}

// getParameters keeps a notification message within half of the connection's limit.
func (c *Client) getParameters(s *subscription) *ua.ModifySubscriptionRequest {
	s.valueSize = c.valueSize.Load()
	return &ua.ModifySubscriptionRequest{
		SubscriptionID: s.ID, RequestedPublishingInterval: float64(c.options.PublishingInterval.Milliseconds()),
		RequestedMaxKeepAliveCount: 1, RequestedLifetimeCount: uint32(Lifetime/c.options.PublishingInterval) + 10,
		MaxNotificationsPerPublish: uint32(max(int64(c.maxMessageSize)/2/s.valueSize, 1)),
	}
}

// createSubscription returns nil if the server grants no further subscription.
func (c *Client) createSubscription(ctx context.Context) (*subscription, error) {
	if len(c.session.Subscriptions) >= c.limits.subscriptionCount {
		return nil, nil
	}
	s := &subscription{Key: rand.Uint64(), NextSequence: 1, CommittedSequence: 1, heardAt: time.Now()}
	p := c.getParameters(s)
	response, err := send[*ua.CreateSubscriptionResponse](ctx, c, &ua.CreateSubscriptionRequest{
		RequestedPublishingInterval: p.RequestedPublishingInterval, RequestedLifetimeCount: p.RequestedLifetimeCount,
		RequestedMaxKeepAliveCount: p.RequestedMaxKeepAliveCount, PublishingEnabled: true,
		MaxNotificationsPerPublish: p.MaxNotificationsPerPublish,
	})
	if hasCode(err, ua.StatusBadTooManySubscriptions, ua.StatusBadServiceUnsupported) ||
		hasCode(err, capacityCodes...) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("create a subscription: %w", err)
	}
	s.ID, s.PublishingMs = response.SubscriptionID, response.RevisedPublishingInterval
	s.KeepAliveCount, c.session.Subscriptions = response.RevisedMaxKeepAliveCount, append(c.session.Subscriptions, s)
	return s, nil
}

// modifySubscription also finds out whether the server still has s. Any other refusal leaves s as it is.
func (c *Client) modifySubscription(ctx context.Context, s *subscription) error {
	switch response, err := send[*ua.ModifySubscriptionResponse](ctx, c, c.getParameters(s)); {
	case err == nil:
		s.PublishingMs, s.KeepAliveCount = response.RevisedPublishingInterval, response.RevisedMaxKeepAliveCount
	case hasCode(err, ua.StatusBadSubscriptionIDInvalid):
		c.forgetSubscriptions(s)
	case !isRefusal(err):
		return fmt.Errorf("modify a subscription: %w", err)
	}
	return nil
}

// forgetSubscriptions counts a loss for each of subscriptions that has items. Receive deletes one that still exists.
func (c *Client) forgetSubscriptions(subscriptions ...*subscription) {
	for _, s := range slices.Clone(subscriptions) {
		count := len(c.session.Items)
		maps.DeleteFunc(c.session.Items, func(_ uint32, item *Item) bool { return item.SubscriptionID == s.ID })
		if len(c.session.Items) < count {
			c.lossCount++
		}
		c.session.Subscriptions = slices.DeleteFunc(c.session.Subscriptions,
			func(other *subscription) bool { return other == s })
	}
}

// deleteSubscription ignores a refusal, after which Receive tries again if the subscription exists.
func (c *Client) deleteSubscription(ctx context.Context, subscriptionID uint32) error {
	_, err := send[*ua.DeleteSubscriptionsResponse](ctx, c,
		&ua.DeleteSubscriptionsRequest{SubscriptionIDs: []uint32{subscriptionID}})
	if err != nil && !isRefusal(err) {
		return fmt.Errorf("delete a subscription: %w", err)
	}
	return nil
}

// Unsubscribe deletes every subscription and item.
func (c *Client) Unsubscribe(ctx context.Context) error {
	subscriptions := c.session.Subscriptions
	c.stopPolls()
	c.dropRounds()
	c.session.Subscriptions, c.capacityRetryAt = nil, time.Time{}
	clear(c.session.Items)
	for _, s := range subscriptions {
		if err := c.deleteSubscription(ctx, s.ID); err != nil {
			return err
		}
	}
	return nil
}

// resumeSubscriptions follows the activation of a session.
func (c *Client) resumeSubscriptions(ctx context.Context) error {
	for _, s := range slices.Clone(c.session.Subscriptions) {
		isUsable := s.silentResumptionCount < maxSilentResumptionCount
		if c.session.needsTransfer && isUsable {
			response, err := send[*ua.TransferSubscriptionsResponse](ctx, c,
				&ua.TransferSubscriptionsRequest{SubscriptionIDs: []uint32{s.ID}})
			if err != nil && !isRefusal(err) {
				return fmt.Errorf("transfer a subscription: %w", err)
			}
			// A transfer whose response was lost has left nothing to do.
			isUsable = err == nil && len(response.Results) == 1 &&
				(IsGood(response.Results[0].StatusCode) ||
					hasCode(response.Results[0].StatusCode, ua.StatusBadNothingToDo))
		}
		if !isUsable {
			c.forgetSubscriptions(s)
			if c.session.needsTransfer {
				continue
			}
			if err := c.deleteSubscription(ctx, s.ID); err != nil {
				return err
			}
		} else if err := c.modifySubscription(ctx, s); err != nil {
			return err
		}
		s.silentResumptionCount++
		s.heardAt, s.isResumed, s.lastMessage = time.Now(), true, nil
	}
	for _, item := range c.session.Items {
		item.needsRead, item.queuedCount, item.hasLoss = true, 0, item.hasLoss || item.IsPolled()
		item.isResumed = !item.IsPolled()
	}
	c.session.needsTransfer, c.capacityRetryAt, c.acknowledgements = false, time.Time{}, nil
	c.metadataChecks = [len(c.metadataChecks)]metadataCheck{}
	return nil
}
