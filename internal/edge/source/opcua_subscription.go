package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/ops/config"
)

const (
	// maxItemsPerRequest applies unless the server has a lower limit.
	maxItemsPerRequest = 100
	// itemRetryInterval spaces the attempts to monitor the nodes that the server lacks or refuses.
	itemRetryInterval = 3 * time.Second
	// adaptationInterval spaces the updates of the channels' periods and intervals.
	adaptationInterval = time.Second
)

// opcuaSubscription sends the requests of one subscription.
type opcuaSubscription struct {
	*opcuaAdapter
	client *opcua.Client
	id     uint32
	state  *subscriptionState
	// batchSize is the number of monitored items in one request.
	batchSize int
}

// runSubscription returns when the session fails or the server stops running.
func (a *opcuaAdapter) runSubscription(ctx context.Context, client *opcua.Client, writer *rowWriter) error {
	limit, _, err := readServerInteger(ctx, client,
		id.Server_ServerCapabilities_OperationLimits_MaxMonitoredItemsPerCall)
	if err != nil {
		return err
	}
	interval := assembler.GetPublishingInterval(a.settings.Interval)
	created, err := sendRequest[*ua.CreateSubscriptionResponse](ctx, client, &ua.CreateSubscriptionRequest{
		RequestedPublishingInterval: float64(interval.Milliseconds()), PublishingEnabled: true,
		RequestedMaxKeepAliveCount: 1, RequestedLifetimeCount: uint32(opcuaLifetime/interval) + 10,
	})
	if err != nil {
		return fmt.Errorf("create a subscription: %w", err)
	}
	s := &opcuaSubscription{
		opcuaAdapter: a, client: client, id: created.SubscriptionID, batchSize: maxItemsPerRequest,
		state: newSubscriptionState(created, writer, a.settings.Timestamps == config.TimestampsSource),
	}
	s.state.replacesOldTimes = a.settings.Timestamps == config.TimestampsServer
	defer writer.noteStampings()
	defer s.state.scans.drain()
	if holdTime := time.Duration(s.state.clock.maxHoldMs) * time.Millisecond; holdTime > a.maxHoldTime {
		a.maxHoldTime = holdTime
		return fmt.Errorf("the server publishes only every %v, which needs a session with a longer timeout", holdTime)
	}
	if limit > 0 { // 0 means no limit.
		s.batchSize = min(s.batchSize, limit)
	}
	if err := s.monitorItems(ctx); err != nil {
		return err
	}
	writer.reportConnected()
	if err = s.receiveNotifications(ctx); errors.Is(err, errNotRunning) {
		request := &ua.DeleteSubscriptionsRequest{SubscriptionIDs: []uint32{s.id}}
		if _, deleteErr := sendRequest[*ua.DeleteSubscriptionsResponse](ctx, client, request); deleteErr != nil {
			return fmt.Errorf("delete the subscription: %w", deleteErr)
		}
	}
	return err
}

func (s *opcuaSubscription) receiveNotifications(ctx context.Context) error {
	sink, request := s.state.writer.sink, &ua.PublishRequest{}
	readContext, stopReader := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stopReader()
	var readers []*valueReader
	for group := range readGroupCount + 1 {
		reader := newValueReader(s.client, len(s.nodes), s.settings.Interval, group == readGroupCount)
		reader.group, readers = group, append(readers, reader)
		reading.Go(func() { reader.run(readContext, sink.Now) })
	}
	var adaptedAt time.Time
	for retryAt := time.Now().Add(itemRetryInterval); ; {
		sentMs := sink.Now().UnixMilli()
		response, err := sendRequest[*ua.PublishResponse](ctx, s.client, request)
		if err != nil {
			return fmt.Errorf("wait for a notification: %w", err)
		}
		arrivedMs := sink.Now().UnixMilli()
		s.checkUnits(ctx, response.NotificationMessage)
		for _, reader := range readers {
			if err := s.state.handleRead(reader.takeResult(s.state)); err != nil {
				return err
			}
		}
		if time.Since(adaptedAt) >= adaptationInterval {
			s.state.adaptChannels()
			adaptedAt = time.Now()
		}
		if err := s.state.handlePublish(sentMs, arrivedMs, response); err != nil {
			return err
		}
		request = &ua.PublishRequest{}
		if message := response.NotificationMessage; len(message.NotificationData) > 0 &&
			slices.Contains(response.AvailableSequenceNumbers, message.SequenceNumber) {
			request.SubscriptionAcknowledgements = []*ua.SubscriptionAcknowledgement{
				{SubscriptionID: s.id, SequenceNumber: message.SequenceNumber},
			}
		}
		if time.Now().After(retryAt) {
			if err := s.monitorItems(ctx); err != nil {
				return err
			}
			retryAt = time.Now().Add(itemRetryInterval)
		}
		if err := s.adjustSampling(ctx); err != nil {
			return fmt.Errorf("modify monitored items: %w", err)
		}
	}
}

// monitorItems creates a monitored item for each channel that has no working one. Its handle is the
// channel's index.
func (s *opcuaSubscription) monitorItems(ctx context.Context) error {
	if !slices.ContainsFunc(s.state.items, func(item monitoredItem) bool { return item.state != monitored }) {
		return nil
	}
	// A server can register a namespace at any time, as a PLC does when its program starts.
	namespaces, err := s.client.NamespaceArray(ctx)
	if err != nil {
		return fmt.Errorf("read the namespaces: %w", err)
	}
	if err := s.deleteOrphanedItems(ctx); err != nil {
		return fmt.Errorf("delete monitored items: %w", err)
	}
	var requests []*ua.MonitoredItemCreateRequest
	for index, node := range s.nodes {
		if s.state.items[index].state == monitored {
			continue
		}
		nodeID, err := node.resolve(namespaces)
		if err != nil {
			s.state.refuseItem(index, err)
			continue
		}
		request := opcua.NewMonitoredItemCreateRequestWithDefaults(nodeID, ua.AttributeIDValue, uint32(index))
		request.RequestedParameters = s.getParameters(index, 0)
		requests = append(requests, request)
	}
	for len(requests) > 0 {
		count := min(s.batchSize, len(requests))
		switch retries, err := s.createItems(ctx, requests[:count]); {
		case errors.Is(err, ua.StatusBadTooManyOperations) && count > 1:
			s.batchSize = count / 2 // The server has a limit that it does not expose.
		case err != nil:
			return fmt.Errorf("create monitored items: %w", err)
		default:
			requests = append(requests[count:], retries...)
		}
	}
	return nil
}

func (s *opcuaSubscription) deleteOrphanedItems(ctx context.Context) error {
	var ids []uint32
	for index := range s.state.items {
		if item := &s.state.items[index]; item.state == orphaned {
			item.state, ids = unmonitored, append(ids, item.id)
		}
	}
	for batch := range slices.Chunk(ids, s.batchSize) {
		request := &ua.DeleteMonitoredItemsRequest{SubscriptionID: s.id, MonitoredItemIDs: batch}
		if _, err := sendRequest[*ua.DeleteMonitoredItemsResponse](ctx, s.client, request); err != nil {
			return err
		}
	}
	return nil
}

// createItems returns the requests that are to be sent again without their filter.
func (s *opcuaSubscription) createItems(
	ctx context.Context, batch []*ua.MonitoredItemCreateRequest,
) (retries []*ua.MonitoredItemCreateRequest, err error) {
	startMs := s.state.writer.sink.Now().UnixMilli()
	response, err := sendRequest[*ua.CreateMonitoredItemsResponse](ctx, s.client, &ua.CreateMonitoredItemsRequest{
		SubscriptionID: s.id, TimestampsToReturn: ua.TimestampsToReturnBoth, ItemsToCreate: batch,
	})
	if err != nil {
		return nil, err
	}
	if len(response.Results) != len(batch) || slices.Contains(response.Results, nil) {
		return nil, fmt.Errorf("the server returned %d results for %d items", len(response.Results), len(batch))
	}
	for position, result := range response.Results {
		request := batch[position]
		index := int(request.RequestedParameters.ClientHandle)
		switch item := &s.state.items[index]; {
		case result.StatusCode&severityMask == ua.StatusGood:
			item.node = request.ItemToMonitor.NodeID
			s.state.startItem(index, startMs, result)
		case slices.Contains(filterCodes, result.StatusCode&subCodeMask) && !item.hasNoFilter:
			item.hasNoFilter = true
			request.RequestedParameters, retries = s.getParameters(index, 0), append(retries, request)
		default:
			s.state.refuseItem(index, fmt.Errorf("monitor %v: %w", request.ItemToMonitor.NodeID, result.StatusCode))
		}
	}
	return retries, nil
}
