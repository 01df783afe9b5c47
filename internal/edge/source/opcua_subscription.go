package source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// itemRetryInterval spaces the attempts to monitor the nodes that the server lacks or refuses.
	itemRetryInterval = 3 * time.Second
	// adaptationInterval spaces the updates of the channels' periods and intervals.
	adaptationInterval = time.Second
)

// opcuaSubscription passes the client's messages to state. It lasts while the server keeps the client's subscriptions.
type opcuaSubscription struct {
	*opcuaAdapter
	state *subscriptionState
	// channelsByItem has several channels for a node whose members they select.
	channelsByItem map[*uaclient.Item][]int
	// variables holds the last value of each such node.
	variables map[*uaclient.Item]uaclient.Change
	// withheld holds the channels that have a change which waits for a check.
	withheld map[int]bool
	// hasRepeatedSampling means that the server has each item's requestedInterval in this connection.
	hasRepeatedSampling bool
}

// runSubscription returns when the connection fails or the server stops running.
func (a *opcuaAdapter) runSubscription(ctx context.Context, writer *rowWriter) error {
	if a.reportLosses(writer) || a.subscription == nil || !a.client.HasItems() {
		a.subscription = &opcuaSubscription{opcuaAdapter: a, variables: map[*uaclient.Item]uaclient.Change{}}
	}
	s := a.subscription
	s.hasRepeatedSampling = false
	if err := s.monitorItems(ctx, writer); err != nil {
		return err
	}
	defer writer.noteStampings()
	defer s.setWithheld(nil)
	defer s.commitAll(ctx)
	writer.reportConnected()
	readContext, stopReader := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stopReader()
	var readers []*valueReader
	for group := range readGroupCount + 1 {
		reader := newValueReader(a, len(s.tags), s.settings.Interval, group == readGroupCount)
		reader.group, readers = group, append(readers, reader)
		reading.Go(func() { reader.run(readContext, writer.sink.Now) })
	}
	var adaptedAt time.Time
	var commit opcuaCommit
	for retryAt := time.Now().Add(itemRetryInterval); ; {
		messages, receiveErr := s.client.Receive(ctx)
		for _, reader := range readers {
			receiveErr = cmp.Or(s.state.handleRead(reader.takeResult(s.state)), receiveErr)
		}
		s.setWithheld(s.client.ListWaitingItems())
		if time.Since(adaptedAt) >= adaptationInterval {
			s.state.adaptChannels()
			adaptedAt = time.Now()
		}
		if err := s.handleMessages(ctx, messages); err != nil || receiveErr != nil {
			return cmp.Or(err, receiveErr)
		}
		s.advanceCommit(ctx, &commit)
		if a.reportLosses(writer); time.Now().After(retryAt) {
			if err := s.monitorItems(ctx, writer); err != nil {
				return err
			}
			retryAt = time.Now().Add(itemRetryInterval)
		}
		if err := s.adjustSampling(ctx); err != nil {
			return err
		}
	}
}

func (a *opcuaAdapter) reportLosses(writer *rowWriter) (hasLoss bool) {
	count := a.client.TakeLossCount()
	if count > 0 {
		writer.sink.AddSourceLosses(count)
		writer.warn(lossWarning, "the server has dropped notifications or a subscription, which leaves a gap", nil,
			"loss_count", count)
	}
	return count > 0
}

// setWithheld keeps scans and computed channels from holding the former values of the result of ListWaitingItems. It
// repeats that in each round, because a change of the channel list resets it.
func (s *opcuaSubscription) setWithheld(items map[*uaclient.Item]bool) {
	previous, sink := s.withheld, s.state.writer.sink
	s.withheld = map[int]bool{}
	for item, isDeferred := range items {
		for _, channel := range s.channelsByItem[item] {
			if isDeferred { // The messages that pass it are no evidence for the former value.
				s.state.scans.measured.RevokeReads(channel)
			}
			s.withheld[channel] = true
			sink.SetWithheld(channel, true)
		}
	}
	for channel := range previous {
		if !s.withheld[channel] {
			sink.SetWithheld(channel, false)
		}
	}
}

// handleMessages decodes all messages before it passes on any, so that no request interrupts a backlog.
func (s *opcuaSubscription) handleMessages(ctx context.Context, messages []*uaclient.Message) error {
	notifications := make([][]*ua.MonitoredItemNotification, len(messages))
	for position, message := range messages {
		for _, change := range message.Changes {
			notifications[position] = s.appendNotifications(ctx, notifications[position], change)
		}
	}
	for position, message := range messages {
		for _, change := range message.Changes {
			for _, channel := range s.channelsByItem[change.Item] {
				s.state.items[channel].observePoll(change.PolledAt)
			}
		}
		if err := s.state.handlePublish(message, notifications[position]); err != nil {
			return err
		}
	}
	return nil
}

// monitorItems gives each channel a working item. The channels of the highest priority get the server's room first.
func (s *opcuaSubscription) monitorItems(ctx context.Context, writer *rowWriter) error {
	if s.state != nil && !s.client.NeedsItems() &&
		!slices.ContainsFunc(s.state.items, func(item monitoredItem) bool { return item.state != monitored }) {
		return nil
	}
	namespaces, err := s.client.ReadNamespaces(ctx)
	if err != nil {
		return err
	}
	var nodes, structuredNodes []*ua.NodeID
	channelsByNode, refusals := map[string][]int{}, map[int]error{}
	for priority := range schema.PriorityCount {
		for index, tag := range s.tags {
			if writer.channels[index].Priority != schema.Priority(priority) {
				continue
			}
			node, err := tag.address.Resolve(namespaces)
			if err != nil {
				refusals[index] = err
				continue
			}
			if channelsByNode[node.String()] == nil {
				if nodes = append(nodes, node); tag.member != "" && s.state == nil {
					structuredNodes = append(structuredNodes, node)
				}
			}
			channelsByNode[node.String()] = append(channelsByNode[node.String()], index)
		}
	}
	// The client learns the sizes and definitions of these before their first notification.
	values, err := s.client.ReadValues(ctx, structuredNodes)
	for _, value := range values {
		_, _ = s.client.Decode(ctx, uaclient.GetValue(value)) // Each notification reports the error again.
	}
	if err != nil {
		return err
	}
	startMs := writer.sink.Now().UnixMilli()
	items, err := s.client.SetItems(ctx, nodes)
	if err != nil {
		return err
	}
	if s.state == nil {
		publishingMs, keepAliveCount := s.client.GetPublishing()
		s.state = newSubscriptionState(publishingMs, keepAliveCount, writer,
			s.settings.Timestamps == config.TimestampsSource)
		s.state.replacesOldTimes = s.settings.Timestamps == config.TimestampsServer
	}
	previous := s.channelsByItem
	s.channelsByItem = map[*uaclient.Item][]int{}
	for _, item := range items {
		item.IgnoresUnit = !slices.ContainsFunc(channelsByNode[item.Node.String()],
			func(index int) bool { return writer.channels[index].NeedsUnitCheck() })
		item.HasHighPriority = writer.channels[channelsByNode[item.Node.String()][0]].Priority == schema.High
		for _, index := range channelsByNode[item.Node.String()] {
			if item.Refusal != ua.StatusGood {
				refusals[index] = fmt.Errorf("monitor %v: %w", item.Node, item.Refusal)
			} else if s.channelsByItem[item] = append(s.channelsByItem[item], index); previous[item] == nil {
				s.state.startItem(index, startMs-item.GetBacklog().Milliseconds(), item)
			}
		}
	}
	maps.DeleteFunc(s.variables, func(item *uaclient.Item, _ uaclient.Change) bool {
		return s.channelsByItem[item] == nil
	})
	for index, err := range refusals {
		s.state.refuseItem(index, err)
	}
	return nil
}
