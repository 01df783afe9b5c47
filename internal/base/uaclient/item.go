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
	// The requested queue holds the samples of Lifetime, within these limits.
	minQueueSize, maxQueueSize = 100, 1000
	// capacityRetryInterval spaces the attempts to monitor the items that are polled.
	capacityRetryInterval = time.Minute
)

var (
	// filterCodes say that a server does not take the timestamp trigger for an item.
	filterCodes = []ua.StatusCode{
		ua.StatusBadMonitoredItemFilterUnsupported, ua.StatusBadMonitoredItemFilterInvalid,
		ua.StatusBadFilterNotAllowed,
	}
	// capacityCodes say that a subscription or the server has no room for an item.
	capacityCodes = []ua.StatusCode{
		ua.StatusBadTooManyMonitoredItems, ua.StatusBadOutOfMemory, ua.StatusBadResourceUnavailable,
	}
)

// Item delivers the values of one node: as a monitored item, or by polling if the server has no room for that.
type Item struct {
	Node *ua.NodeID
	// SubscriptionID is 0 for a polled item. ID is the server's.
	SubscriptionID, ID, Handle uint32
	// SamplingMs and QueueSize are the server's revisions.
	SamplingMs float64
	QueueSize  uint32
	// HasNoFilter means that the server has refused to report a new timestamp as a change.
	HasNoFilter bool
	// LastHash identifies the source timestamp and the content of the last delivered value, and receivedHash those of
	// the last received one.
	LastHash, receivedHash uint64
	// IsOrphaned means that the node was deleted. A new node with the same ID needs a new item.
	IsOrphaned bool
	// LastUnit is the last unit that was known, or nil.
	LastUnit *Unit `json:",omitempty"`
	// IgnoresUnit is set by a caller that needs no confirmation of each value's unit.
	IgnoresUnit bool `json:"-"`
	// HasHighPriority is set by the caller, and means that a further round trip can make its values stale.
	HasHighPriority bool `json:"-"`
	// Refusal is not good if the server has refused the item, which then delivers nothing.
	Refusal ua.StatusCode `json:"-"`

	// needsRead means that the caller may lack the current value, and hasLoss that it lacks earlier ones.
	needsRead, hasLoss bool
	// isResumed means that the item was monitored before the present connection.
	isResumed bool
	// queuedCount counts the notifications since the last reconnection.
	queuedCount uint32
	// hasDelivered means that Receive has returned a value, and isGood that the last one has a good status.
	hasDelivered, isGood bool
	metadata             metadata
	itemCheck
}

// IsPolled reports whether the item is read once per ScanInterval.
func (i *Item) IsPolled() bool { return i.SubscriptionID == 0 }

// GetBacklog returns how far before the present connection the item's queued values can reach.
func (i *Item) GetBacklog() time.Duration {
	if i.isResumed {
		return Lifetime
	}
	return 0
}

// HasItems reports whether the server still has the items of an earlier connection.
func (c *Client) HasItems() bool { return len(c.session.Items) > 0 }

// NeedsItems reports whether SetItems is due, to offer the polled items to the server again.
func (c *Client) NeedsItems() bool {
	return time.Now().After(c.capacityRetryAt) &&
		slices.ContainsFunc(slices.Collect(maps.Values(c.session.Items)), (*Item).IsPolled)
}

// SetItems returns an Item for each of nodes, which are distinct, and deletes all others. An item that works is kept.
// The earlier nodes are the first to get the server's room.
func (c *Client) SetItems(ctx context.Context, nodes []*ua.NodeID) ([]*Item, error) {
	unused := map[string]*Item{}
	for _, item := range c.session.Items {
		unused[item.Node.String()] = item
	}
	items, hasRoom := make([]*Item, len(nodes)), time.Now().After(c.capacityRetryAt)
	var pending []*Item
	for index, node := range nodes {
		if item := unused[node.String()]; item != nil && !item.IsOrphaned {
			items[index] = item
			if delete(unused, node.String()); !item.IsPolled() || !hasRoom {
				continue
			}
		} else {
			items[index] = &Item{Node: node}
		}
		pending = append(pending, items[index])
	}
	count, subscriptionCount := len(c.session.Items), len(c.session.Subscriptions)
	defer func() {
		if c.recordMetadata() || len(unused) > 0 || count != len(c.session.Items) ||
			subscriptionCount != len(c.session.Subscriptions) {
			c.saveSession(false)
		}
	}()
	if err := c.deleteItems(ctx, unused); err != nil {
		return nil, err
	}
	pending, err := c.monitorItems(ctx, pending)
	if err == nil && len(pending) > 0 && hasRoom {
		pending, err = c.reclaimRoom(ctx, items, pending)
	}
	if err != nil {
		return nil, err
	}
	if len(pending) > 0 && hasRoom {
		c.capacityRetryAt = time.Now().Add(capacityRetryInterval)
		c.options.Logger.Warn("the server has no room for further monitored items, so these nodes are polled",
			"node_count", len(pending), "interval", c.options.ScanInterval.String())
	}
	for _, item := range pending {
		item.SamplingMs = float64(c.options.ScanInterval.Milliseconds())
		c.session.Items[c.assignHandle(item)] = item
	}
	for index, item := range items {
		item.priority = index
	}
	if err := c.readFirstMetadata(ctx, items); err != nil {
		return nil, fmt.Errorf("read the nodes' units: %w", err)
	}
	c.hasSetItems = true
	return items, nil
}

func (c *Client) assignHandle(item *Item) uint32 {
	for item.Handle == 0 || c.session.Items[item.Handle] != nil && c.session.Items[item.Handle] != item {
		item.Handle = rand.Uint32()
	}
	return item.Handle
}

// deleteItems ignores the status of each deletion, because Receive drops the values of an item that it does not know.
func (c *Client) deleteItems(ctx context.Context, items map[string]*Item) error {
	ids := map[uint32][]uint32{}
	for _, item := range items {
		if delete(c.session.Items, item.Handle); !item.IsPolled() {
			ids[item.SubscriptionID] = append(ids[item.SubscriptionID], item.ID)
		}
	}
	for subscriptionID, itemIDs := range ids {
		_, err := sendBatches(&c.limits.monitor, itemIDs, func(batch []uint32) ([]ua.StatusCode, error) {
			_, err := send[*ua.DeleteMonitoredItemsResponse](ctx, c,
				&ua.DeleteMonitoredItemsRequest{SubscriptionID: subscriptionID, MonitoredItemIDs: batch})
			return make([]ua.StatusCode, len(batch)), err
		}, func(status ua.StatusCode) ua.StatusCode { return status })
		if err != nil {
			return fmt.Errorf("delete monitored items: %w", err)
		}
	}
	return nil
}

// monitorItems fills one subscription after the other, and returns the items for which the server has no room.
func (c *Client) monitorItems(ctx context.Context, pending []*Item) (_ []*Item, err error) {
	counts, totalCount := map[uint32]int{}, 0
	for _, item := range c.session.Items {
		if !item.IsPolled() {
			counts[item.SubscriptionID]++
			totalCount++
		}
	}
	for index := 0; len(pending) > 0 && totalCount < c.limits.itemCount; index++ {
		if index == len(c.session.Subscriptions) {
			if s, err := c.createSubscription(ctx); s == nil {
				return pending, err
			}
		}
		s, isFull := c.session.Subscriptions[index], false
		for !isFull {
			room := min(c.limits.itemsPerSubscription-counts[s.ID], c.limits.itemCount-totalCount,
				c.limits.monitor.getCount(), len(pending))
			if room <= 0 {
				break
			}
			retries, createdCount, isRefused, err := c.createItems(ctx, s, pending[:room])
			if err != nil {
				return nil, fmt.Errorf("create monitored items: %w", err)
			}
			pending, isFull, totalCount = append(retries, pending[room:]...), isRefused, totalCount+createdCount
			counts[s.ID] += createdCount
		}
		if isFull && counts[s.ID] == 0 { // The limit is that of the session or the server.
			c.forgetSubscriptions(s)
			return pending, c.deleteSubscription(ctx, s.ID)
		}
	}
	return pending, nil
}

// getItemParameters asks for a notification with each new timestamp, which tells a constant value from a late one.
func (c *Client) getItemParameters(item *Item, samplingInterval time.Duration) *ua.MonitoringParameters {
	parameters := &ua.MonitoringParameters{
		ClientHandle: c.assignHandle(item), SamplingInterval: float64(samplingInterval) / float64(time.Millisecond),
		QueueSize: uint32(min(max(Lifetime/c.options.ScanInterval, minQueueSize), maxQueueSize)), DiscardOldest: true,
	}
	if !item.HasNoFilter {
		parameters.Filter =
			ua.NewExtensionObject(&ua.DataChangeFilter{Trigger: ua.DataChangeTriggerStatusValueTimestamp})
	}
	return parameters
}

// createItems returns the items that are to be tried again: without their filter, or elsewhere if isFull.
func (c *Client) createItems(
	ctx context.Context, s *subscription, items []*Item,
) (retries []*Item, createdCount int, isFull bool, err error) {
	refuse := func(status ua.StatusCode) *ua.MonitoredItemCreateResult {
		return &ua.MonitoredItemCreateResult{StatusCode: status}
	}
	results, err := sendBatches(&c.limits.monitor, items, func(batch []*Item) ([]*ua.MonitoredItemCreateResult, error) {
		response, err := send[*ua.CreateMonitoredItemsResponse](ctx, c, &ua.CreateMonitoredItemsRequest{
			SubscriptionID: s.ID, TimestampsToReturn: ua.TimestampsToReturnBoth,
			ItemsToCreate: mapSlice(batch, func(item *Item) *ua.MonitoredItemCreateRequest {
				return &ua.MonitoredItemCreateRequest{
					ItemToMonitor:       newReadValueID(item.Node, ua.AttributeIDValue),
					MonitoringMode:      ua.MonitoringModeReporting,
					RequestedParameters: c.getItemParameters(item, 0),
				}
			}),
		})
		if hasCode(err, capacityCodes...) {
			return slices.Repeat([]*ua.MonitoredItemCreateResult{refuse(ua.StatusBadTooManyMonitoredItems)},
				len(batch)), nil
		} else if err != nil {
			return nil, err
		}
		for index, result := range response.Results[:min(len(response.Results), len(batch))] {
			if item := batch[index]; IsGood(result.StatusCode) {
				if other := c.session.Items[item.Handle]; other != nil && other != item {
					return nil, fmt.Errorf("two items have drawn the handle %d", item.Handle)
				}
				item.SubscriptionID, item.ID, c.session.Items[item.Handle] = s.ID, result.MonitoredItemID, item
				item.SamplingMs, item.QueueSize = result.RevisedSamplingInterval, result.RevisedQueueSize
			}
		}
		return response.Results, nil
	}, refuse)
	for index, result := range results {
		switch item, status := items[index], result.StatusCode; {
		case IsGood(status):
			createdCount++
		case hasCode(status, capacityCodes...):
			retries, isFull = append(retries, item), true
		case hasCode(status, filterCodes...) && !item.HasNoFilter:
			retries, item.HasNoFilter = append(retries, item), true
		case c.session.Items[item.Handle] != item: // A polled item stays as it is.
			item.Refusal = status
		}
	}
	return retries, createdCount, isFull, err
}

// SetSampling requests a sampling interval for each item, where 0 is the fastest. A refused item stays as it is.
func (c *Client) SetSampling(ctx context.Context, intervals map[*Item]time.Duration) error {
	bySubscription := map[uint32][]*Item{}
	for item := range intervals {
		if !item.IsPolled() {
			bySubscription[item.SubscriptionID] = append(bySubscription[item.SubscriptionID], item)
		}
	}
	for subscriptionID, items := range bySubscription {
		results, err := sendBatches(&c.limits.monitor, items,
			func(batch []*Item) ([]*ua.MonitoredItemModifyResult, error) {
				response, err := send[*ua.ModifyMonitoredItemsResponse](ctx, c, &ua.ModifyMonitoredItemsRequest{
					SubscriptionID: subscriptionID, TimestampsToReturn: ua.TimestampsToReturnBoth,
					ItemsToModify: mapSlice(batch, func(item *Item) *ua.MonitoredItemModifyRequest {
						return &ua.MonitoredItemModifyRequest{
							MonitoredItemID: item.ID, RequestedParameters: c.getItemParameters(item, intervals[item]),
						}
					}),
				})
				if err != nil {
					return nil, err
				}
				return response.Results, nil
			}, func(status ua.StatusCode) *ua.MonitoredItemModifyResult {
				return &ua.MonitoredItemModifyResult{StatusCode: status}
			})
		for index, result := range results {
			if IsGood(result.StatusCode) {
				items[index].SamplingMs, items[index].QueueSize =
					result.RevisedSamplingInterval, result.RevisedQueueSize
			}
		}
		if err != nil && !hasCode(err, ua.StatusBadServiceUnsupported) {
			return fmt.Errorf("modify monitored items: %w", err)
		}
	}
	return nil
}
