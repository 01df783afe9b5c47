package source

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/ops/config"
)

const (
	// opcuaQueueSize is the number of samples per item that the server keeps between two publishes.
	opcuaQueueSize = 100
	// maxItemsPerRequest is below the operation limits of small servers.
	maxItemsPerRequest = 100
	// itemRetryInterval spaces the attempts to monitor the nodes that the server refused.
	itemRetryInterval = 10 * time.Second
	// opcuaLifetime is how long the server keeps the session and subscription of a vanished client.
	opcuaLifetime = 30 * time.Second
)

// opcuaAdapter subscribes to one node per channel. It sends the Publish requests itself, because
// the library's subscription hides the keep-alives that confirm unchanged values.
type opcuaAdapter struct {
	settings  config.Source
	url       string
	password  string
	directory string
	nodes     []opcuaNode
}

// opcuaNode is a node ID whose namespace can be a URI, which each session resolves anew.
type opcuaNode struct {
	namespaceURI string
	identifier   string
}

func newOPCUAAdapter(options Options, address *url.URL) (*opcuaAdapter, error) {
	password, err := readPassword(options.Settings)
	if err != nil {
		return nil, err
	}
	a := &opcuaAdapter{settings: options.Settings, url: address.String(), password: password, directory: filepath.Join(options.DataDirectory, "opcua")}
	for index := range options.Channels {
		row := &options.Channels[index]
		node := opcuaNode{identifier: getAddress(row)}
		if row.GetField("address") == "" {
			node.identifier = "ns=1;s=" + row.Name
		} else if rest, found := strings.CutPrefix(node.identifier, "nsu="); found {
			node.namespaceURI, node.identifier, _ = strings.Cut(rest, ";")
		}
		if _, err := node.resolve([]string{node.namespaceURI}); err != nil || !strings.Contains(node.identifier, "=") {
			return nil, row.NewError("address", fmt.Errorf("%q is not a node ID such as ns=2;s=Rotor.Speed or nsu=URI;i=1001", getAddress(row)))
		}
		a.nodes = append(a.nodes, node)
	}
	return a, nil
}

// resolve returns the node's ID on a server with the given namespace array.
func (n opcuaNode) resolve(namespaces []string) (*ua.NodeID, error) {
	if n.namespaceURI == "" {
		return ua.ParseNodeID(n.identifier)
	}
	index := slices.Index(namespaces, n.namespaceURI)
	if index < 0 {
		return nil, fmt.Errorf("the server has no namespace %q", n.namespaceURI)
	}
	return ua.ParseNodeID(fmt.Sprintf("ns=%d;%s", index, n.identifier))
}

func (a *opcuaAdapter) connect(ctx context.Context, writer *rowWriter) (*opcua.Client, error) {
	// A server answers a Publish request only after up to a few publishing intervals.
	options := []opcua.Option{
		opcua.AutoReconnect(false), opcua.ApplicationName("twinsync"), opcua.SessionTimeout(opcuaLifetime + 6*a.settings.Interval),
		opcua.DialTimeout(a.settings.Timeout), opcua.RequestTimeout(a.settings.Timeout + 3*a.settings.Interval),
	}
	endpoints, err := opcua.GetEndpoints(ctx, a.url, options...)
	if err != nil {
		return nil, fmt.Errorf("get the endpoints: %w", err)
	}
	endpoint, err := selectEndpoint(endpoints, a.settings.Security)
	if err != nil {
		return nil, err
	}
	securityOptions, err := a.listSecurityOptions(endpoint, writer.logger)
	if err != nil {
		return nil, err
	}
	// The endpoint's own URL is not used: servers often advertise a host name that only they can resolve.
	client, err := opcua.NewClient(a.url, append(options, securityOptions...)...)
	if err == nil {
		err = client.Connect(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("open a session (check the user, and that the server trusts %s): %w", filepath.Join(a.directory, clientCertificateFile), err)
	}
	return client, nil
}

func (a *opcuaAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	client, err := a.connect(ctx, writer)
	if err != nil {
		return err
	}
	defer func() {
		closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = client.Close(closeContext)
	}()
	created, err := sendRequest[*ua.CreateSubscriptionResponse](ctx, client, &ua.CreateSubscriptionRequest{
		RequestedPublishingInterval: float64(a.settings.Interval.Milliseconds()), PublishingEnabled: true,
		RequestedMaxKeepAliveCount: 1, RequestedLifetimeCount: uint32(opcuaLifetime/a.settings.Interval) + 10,
	})
	if err != nil {
		return fmt.Errorf("create a subscription: %w", err)
	}
	writer.reportConnected()
	state := newSubscriptionState(created, writer)
	request := &ua.PublishRequest{}
	for lastAttempt := (time.Time{}); ; {
		if time.Since(lastAttempt) >= itemRetryInterval {
			lastAttempt = time.Now()
			if err := a.monitorItems(ctx, client, created.SubscriptionID, state); err != nil {
				return fmt.Errorf("create monitored items: %w", err)
			}
		}
		sentMs := writer.sink.Now().UnixMilli()
		response, err := sendRequest[*ua.PublishResponse](ctx, client, request)
		if err != nil {
			return fmt.Errorf("wait for a notification: %w", err)
		}
		if err := state.handlePublish(sentMs, response); err != nil {
			return err
		}
		request = &ua.PublishRequest{}
		if message := response.NotificationMessage; slices.Contains(response.AvailableSequenceNumbers, message.SequenceNumber) {
			request.SubscriptionAcknowledgements = []*ua.SubscriptionAcknowledgement{{SubscriptionID: response.SubscriptionID, SequenceNumber: message.SequenceNumber}}
		}
	}
}

// monitorItems creates a monitored item for each channel that has none. Its handle is the channel's index.
func (a *opcuaAdapter) monitorItems(ctx context.Context, client *opcua.Client, subscriptionID uint32, state *subscriptionState) error {
	var requests []*ua.MonitoredItemCreateRequest
	for index, node := range a.nodes {
		if state.items[index].isMonitored {
			continue
		}
		nodeID, err := node.resolve(client.Namespaces())
		if err != nil {
			state.refuseItem(index, err)
			continue
		}
		request := opcua.NewMonitoredItemCreateRequestWithDefaults(nodeID, ua.AttributeIDValue, uint32(index))
		request.RequestedParameters.SamplingInterval = float64(a.settings.Interval.Milliseconds())
		request.RequestedParameters.QueueSize = opcuaQueueSize
		requests = append(requests, request)
	}
	for batch := range slices.Chunk(requests, maxItemsPerRequest) {
		startMs := state.writer.sink.Now().UnixMilli()
		response, err := sendRequest[*ua.CreateMonitoredItemsResponse](ctx, client, &ua.CreateMonitoredItemsRequest{
			SubscriptionID: subscriptionID, TimestampsToReturn: ua.TimestampsToReturnBoth, ItemsToCreate: batch,
		})
		if err != nil {
			return err
		}
		if len(response.Results) != len(batch) {
			return fmt.Errorf("the server returned %d results for %d items", len(response.Results), len(batch))
		}
		for position, result := range response.Results {
			index := int(batch[position].RequestedParameters.ClientHandle)
			if result.StatusCode&severityMask == ua.StatusGood {
				state.startItem(index, startMs, int64(result.RevisedSamplingInterval))
			} else {
				state.refuseItem(index, fmt.Errorf("monitor %v: %w", batch[position].ItemToMonitor.NodeID, result.StatusCode))
			}
		}
	}
	return nil
}

func sendRequest[Response ua.Response](ctx context.Context, client *opcua.Client, request ua.Request) (Response, error) {
	var result Response
	err := client.Send(ctx, request, func(response ua.Response) error {
		var isExpected bool
		if result, isExpected = response.(Response); !isExpected {
			return fmt.Errorf("the server answered with %T", response)
		}
		return nil
	})
	return result, err
}
