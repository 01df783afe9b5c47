package uaclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

const (
	// maxHeaderSize covers what a message has beside the fields of its request.
	maxHeaderSize = 256
	// A request has at most this many operations, whatever the server allows.
	maxNodesPerRead, maxOperationsPerRequest = 500, 100
	// refusalMemory is how long a limit applies that the server has signalled, which may have been under load.
	refusalMemory = 10 * time.Minute
)

// sizeCodes say that a smaller request may succeed.
var sizeCodes = []ua.StatusCode{
	ua.StatusBadTooManyOperations, ua.StatusBadRequestTooLarge, ua.StatusBadResponseTooLarge,
	ua.StatusBadEncodingLimitsExceeded, ua.StatusBadTCPMessageTooLarge, ua.StatusBadOutOfMemory,
}

// IsGood reports whether status has the severity Good.
func IsGood(status ua.StatusCode) bool { return status>>30 == 0 }

// GetValue returns nil unless value is good and not null.
func GetValue(value *ua.DataValue) any {
	if !IsGood(value.Status) || value.Value == nil {
		return nil
	}
	return value.Value.Value()
}

// hasCode reports whether err is one of codes, whatever its information bits are.
func hasCode(err error, codes ...ua.StatusCode) bool {
	status, isStatus := errors.AsType[ua.StatusCode](err)
	return isStatus && slices.Contains(codes, status&0xFFFF_0000)
}

// isBusy reports whether an operation with status may succeed if it is repeated at once.
func isBusy(status ua.StatusCode) bool {
	return hasCode(status, busyCodes...) || hasCode(status, ua.StatusBadTimeout)
}

// isTooLarge includes gopcua's refusals of a response, which have no sentinel.
func isTooLarge(err error) bool {
	return hasCode(err, sizeCodes...) ||
		err != nil &&
			(strings.Contains(err.Error(), "message too large") || strings.Contains(err.Error(), "too many chunk"))
}

// batchLimit is the number of operations in one request of a service.
type batchLimit struct {
	mutex sync.Mutex
	// signalled applies from signalledAt on, for refusalMemory.
	stated, signalled int
	signalledAt       time.Time
}

func (l *batchLimit) getCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.signalledAt) < refusalMemory {
		return min(l.signalled, max(l.stated, 1))
	}
	return max(l.stated, 1)
}

func (l *batchLimit) setSignalled(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.signalled, l.signalledAt = count, time.Now()
}

// serverLimits holds the limits of OPC 10000-5, "ServerCapabilitiesType" and "OperationLimitsType".
type serverLimits struct {
	read, browse, translate, monitor                   batchLimit
	subscriptionCount, itemCount, itemsPerSubscription int
}

// readLimits reads MaxNodesPerRead first, which is 1 until then.
func (c *Client) readLimits(ctx context.Context) error {
	l := &c.limits
	type limit struct {
		node    uint32
		target  *int
		maximum int
	}
	for _, limits := range [][]limit{
		{{id.Server_ServerCapabilities_OperationLimits_MaxNodesPerRead, &l.read.stated, maxNodesPerRead}},
		{
			{id.Server_ServerCapabilities_OperationLimits_MaxNodesPerBrowse, &l.browse.stated, maxOperationsPerRequest},
			{
				id.Server_ServerCapabilities_OperationLimits_MaxNodesPerTranslateBrowsePathsToNodeIDs,
				&l.translate.stated, maxOperationsPerRequest,
			},
			{
				id.Server_ServerCapabilities_OperationLimits_MaxMonitoredItemsPerCall,
				&l.monitor.stated, maxOperationsPerRequest,
			},
			{id.Server_ServerCapabilities_MaxSubscriptionsPerSession, &l.subscriptionCount, math.MaxInt32},
			{id.Server_ServerCapabilities_MaxMonitoredItems, &l.itemCount, math.MaxInt32},
			{id.Server_ServerCapabilities_MaxMonitoredItemsPerSubscription, &l.itemsPerSubscription, math.MaxInt32},
		},
	} {
		values, err := c.Read(ctx, ua.AttributeIDValue,
			mapSlice(limits, func(l limit) *ua.NodeID { return ua.NewNumericNodeID(0, l.node) }))
		if err != nil {
			return err
		}
		for index, value := range values {
			stated, _ := GetValue(value).(uint32) // 0 means no limit.
			*limits[index].target = int(min(cmp.Or(stated, math.MaxUint32), uint32(limits[index].maximum)))
		}
	}
	return nil
}

func mapSlice[From, To any](values []From, convert func(From) To) []To {
	results := make([]To, len(values))
	for index, value := range values {
		results[index] = convert(value)
	}
	return results
}

// send refuses a request that exceeds the stated size, for which a server would close the connection.
func send[Response ua.Response](ctx context.Context, c *Client, request ua.Request) (result Response, err error) {
	request.SetHeader(&ua.RequestHeader{AuthenticationToken: ua.NewTwoByteNodeID(0)})
	encoded, err := ua.Encode(request)
	if err != nil {
		return result, err
	}
	limit := min(uint32(c.maxMessageSize), cmp.Or(c.session.MaxRequestSize, math.MaxUint32))
	if uint32(len(encoded)+maxHeaderSize) > limit {
		return result, fmt.Errorf("a request of %d bytes exceeds the server's limit of %d: %w", len(encoded), limit,
			ua.StatusBadRequestTooLarge)
	}
	timeout := c.options.Timeout
	if _, isPublish := request.(*ua.PublishRequest); isPublish {
		timeout = c.getPublishTimeout()
	}
	err = c.channel.SendRequestWithTimeout(ctx, request, c.session.Token, timeout, func(response ua.Response) error {
		var isExpected bool
		if result, isExpected = response.(Response); !isExpected {
			return fmt.Errorf("the server answered %T with %T", request, response)
		}
		return nil
	})
	return result, err
}

// sendBatches returns one result for each operation, or after an error those so far. It halves a request that is too
// large. If one operation alone is, refuse gives its result, and the limit stays as it was.
func sendBatches[Operation, Result any](
	limit *batchLimit, operations []Operation, sendBatch func([]Operation) ([]Result, error),
	refuse func(ua.StatusCode) Result,
) (results []Result, err error) {
	firstCount := limit.getCount()
	count := firstCount
	defer func() {
		if count < firstCount {
			limit.setSignalled(count)
		}
	}()
	for len(results) < len(operations) {
		batch := operations[len(results):min(len(results)+count, len(operations))]
		switch part, err := sendBatch(batch); {
		case isTooLarge(err) && len(batch) > 1:
			count = (len(batch) + 1) / 2
		case isTooLarge(err):
			count, results = firstCount, append(results, refuse(ua.StatusBadEncodingLimitsExceeded))
		case err != nil:
			return results, err
		case len(part) != len(batch):
			return results, fmt.Errorf("the server returned %d results for %d operations", len(part), len(batch))
		default:
			results = append(results, part...)
		}
	}
	return results, nil
}

func newReadValueID(node *ua.NodeID, attribute ua.AttributeID) *ua.ReadValueID {
	return &ua.ReadValueID{NodeID: node, AttributeID: attribute, DataEncoding: &ua.QualifiedName{}}
}

// Read returns attribute of each node. Its MaxAge of 0 excludes the server's cache.
func (c *Client) Read(ctx context.Context, attribute ua.AttributeID, nodes []*ua.NodeID) ([]*ua.DataValue, error) {
	return sendBatches(&c.limits.read, nodes, func(batch []*ua.NodeID) ([]*ua.DataValue, error) {
		startedAt := time.Now()
		response, err := c.sendRead(ctx, attribute, batch...)
		if err != nil {
			return nil, err
		}
		c.observeRead(startedAt)
		return response.Results, nil
	}, func(status ua.StatusCode) *ua.DataValue { return &ua.DataValue{Status: status} })
}

func (c *Client) sendRead(
	ctx context.Context, attribute ua.AttributeID, nodes ...*ua.NodeID,
) (*ua.ReadResponse, error) {
	return send[*ua.ReadResponse](ctx, c, &ua.ReadRequest{
		TimestampsToReturn: ua.TimestampsToReturnBoth,
		NodesToRead: mapSlice(nodes, func(node *ua.NodeID) *ua.ReadValueID {
			return newReadValueID(node, attribute)
		}),
	})
}

// ReadValues reads the values of nodes that are or will be monitored, whose sizes limit a notification message.
func (c *Client) ReadValues(ctx context.Context, nodes []*ua.NodeID) ([]*ua.DataValue, error) {
	values, err := c.Read(ctx, ua.AttributeIDValue, nodes)
	for _, value := range values {
		c.observeSize(value)
	}
	return values, err
}

// ReadVariable reads a standard variable.
func (c *Client) ReadVariable(ctx context.Context, node uint32) (*ua.DataValue, error) {
	values, err := c.Read(ctx, ua.AttributeIDValue, []*ua.NodeID{ua.NewNumericNodeID(0, node)})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", id.Name(node), err)
	}
	return values[0], nil
}

// ReadNamespaces returns the server's namespace array, which can grow at any time.
func (c *Client) ReadNamespaces(ctx context.Context) ([]string, error) {
	value, err := c.ReadVariable(ctx, id.Server_NamespaceArray)
	if err != nil {
		return nil, err
	}
	namespaces, isArray := GetValue(value).([]string)
	if !isArray {
		return nil, fmt.Errorf("the server's NamespaceArray is no array of strings: %w", value.Status)
	}
	return namespaces, nil
}

// Browse returns the references of each node that description selects. A result with a Good status is complete.
func (c *Client) Browse(
	ctx context.Context, description ua.BrowseDescription, nodes ...*ua.NodeID,
) ([]*ua.BrowseResult, error) {
	const maxReferenceSize = 512
	description.IncludeSubtypes, description.ResultMask = true, uint32(ua.BrowseResultMaskAll)
	sendBatch := func(batch []*ua.NodeID) ([]*ua.BrowseResult, error) {
		response, err := send[*ua.BrowseResponse](ctx, c, &ua.BrowseRequest{
			View:                          &ua.ViewDescription{ViewID: ua.NewTwoByteNodeID(0)},
			RequestedMaxReferencesPerNode: uint32(min(c.maxMessageSize/maxReferenceSize+1, 1000)),
			NodesToBrowse: mapSlice(batch, func(node *ua.NodeID) *ua.BrowseDescription {
				description.NodeID = node
				return new(description)
			}),
		})
		if err != nil {
			return nil, err
		}
		for _, result := range response.Results {
			if err := c.continueBrowse(ctx, result); err != nil {
				return nil, err
			}
		}
		return response.Results, nil
	}
	refuse := func(status ua.StatusCode) *ua.BrowseResult { return &ua.BrowseResult{StatusCode: status} }
	results, err := sendBatches(&c.limits.browse, nodes, sendBatch, refuse)
	for index := 0; index < len(results) && err == nil; index++ {
		if hasCode(results[index].StatusCode, ua.StatusBadNoContinuationPoints, ua.StatusBadContinuationPointInvalid) {
			var alone []*ua.BrowseResult // The other nodes of its request have had the continuation points.
			alone, err = sendBatches(&c.limits.browse, nodes[index:index+1], sendBatch, refuse)
			copy(results[index:], alone)
		}
	}
	return results, err
}

func (c *Client) continueBrowse(ctx context.Context, result *ua.BrowseResult) error {
	const maxReferenceCount = 1_000_000
	for IsGood(result.StatusCode) && len(result.ContinuationPoint) > 0 {
		response, err := send[*ua.BrowseNextResponse](ctx, c,
			&ua.BrowseNextRequest{ContinuationPoints: [][]byte{result.ContinuationPoint}})
		if err != nil {
			return err
		} else if len(response.Results) != 1 || len(result.References) > maxReferenceCount {
			return fmt.Errorf("BrowseNext returned %d results after %d references", len(response.Results),
				len(result.References))
		}
		next := response.Results[0]
		next.References = append(result.References, next.References...)
		*result = *next
	}
	return nil
}
