package uaclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

// reclaimRoom follows the refusal of the pending ones among items, which are in order of priority. It deletes the
// items that the client does not know, and then those that a pending one precedes. It returns those that lack room.
func (c *Client) reclaimRoom(ctx context.Context, items, pending []*Item) ([]*Item, error) {
	hasDeleted, err := c.deleteUnknownItems(ctx)
	if err == nil && hasDeleted {
		pending, err = c.monitorItems(ctx, pending)
	}
	// Only the first call evicts, so that a node which the server refuses interrupts no other again and again.
	if err != nil || c.hasSetItems {
		return pending, err
	}
	evicted, index := map[string]*Item{}, len(items)-1
	for _, item := range slices.Clone(pending) {
		for index >= 0 && items[index].IsPolled() {
			index--
		}
		if slices.Index(items, item) < index {
			evicted[items[index].Node.String()], items[index] = items[index], &Item{Node: items[index].Node}
			pending = append(pending, items[index])
		}
	}
	if len(evicted) == 0 {
		return pending, nil
	}
	c.lossCount++ // Their queues can hold samples.
	if err := c.deleteItems(ctx, evicted); err != nil {
		return nil, err
	}
	defer c.saveSession(false)
	return c.monitorItems(ctx, pending)
}

// deleteUnknownItems deletes those whose creation has had no response, or was not saved before a crash. It finds none
// on a server without the method GetMonitoredItems (OPC 10000-5, section 9.1).
func (c *Client) deleteUnknownItems(ctx context.Context) (hasDeleted bool, _ error) {
	unknown := map[string]*Item{}
	for _, s := range c.session.Subscriptions {
		response, err := send[*ua.CallResponse](ctx, c, &ua.CallRequest{MethodsToCall: []*ua.CallMethodRequest{{
			ObjectID: ua.NewNumericNodeID(0, id.Server), MethodID: ua.NewNumericNodeID(0, id.Server_GetMonitoredItems),
			InputArguments: []*ua.Variant{ua.MustVariant(s.ID)},
		}}})
		if err != nil && !isRefusal(err) {
			return false, fmt.Errorf("list the monitored items: %w", err)
		} else if err != nil || len(response.Results) != 1 || len(response.Results[0].OutputArguments) != 2 {
			continue
		}
		itemIDs, _ := response.Results[0].OutputArguments[0].Value().([]uint32)
		handles, _ := response.Results[0].OutputArguments[1].Value().([]uint32)
		for index := range min(len(itemIDs), len(handles)) {
			if item := c.session.Items[handles[index]]; item == nil || item.SubscriptionID != s.ID ||
				item.ID != itemIDs[index] {
				unknown[fmt.Sprint(s.ID, " ", itemIDs[index])] = &Item{SubscriptionID: s.ID, ID: itemIDs[index]}
			}
		}
	}
	return len(unknown) > 0, c.deleteItems(ctx, unknown)
}
