package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// opcuaLifetime is how long the server keeps the session and subscription of a vanished client.
	opcuaLifetime = 30 * time.Second
	// stateRetryDelay spaces the reads of the state of a server that is not running.
	stateRetryDelay = 500 * time.Millisecond
)

// errNotRunning is wrapped if the server's own state says that its values are not current.
var errNotRunning = errors.New("the server is not running")

// opcuaAdapter subscribes to one node per channel. It sends the Publish requests itself, because
// the library's subscription hides the keep-alives that confirm unchanged values.
type opcuaAdapter struct {
	settings  config.Source
	url       string
	password  string
	directory string
	nodes     []opcuaNode
	// maxHoldTime is how long the server may take to answer a Publish request. It can revise it upward.
	maxHoldTime time.Duration
}

// opcuaNode is a node ID whose namespace can be a URI, which each session resolves anew.
type opcuaNode struct {
	namespaceURI string
	identifier   string
}

func newOPCUAAdapter(s *Source, options Options, address *url.URL) (*opcuaAdapter, error) {
	password, err := readPassword(options.Settings)
	if err != nil {
		return nil, err
	}
	a := &opcuaAdapter{
		settings:    options.Settings,
		url:         address.String(),
		password:    password,
		directory:   filepath.Join(options.DataDirectory, "opcua"),
		maxHoldTime: max(3*options.Settings.Interval, time.Second),
	}
	s.canRepeat = a.settings.Timestamps == config.TimestampsSource
	s.setMinInterval(getConfirmationInterval(a.settings.Interval, a.settings.Interval, 1))
	if s.tags, err = newTagStates(options); err != nil {
		return nil, err
	}
	for index := range options.Channels {
		row := &options.Channels[index]
		node, err := parseOPCUANode(cmp.Or(row.GetField("address"), "ns=1;s="+row.Name))
		if err != nil {
			return nil, row.NewError("address", err)
		}
		a.nodes = append(a.nodes, node)
	}
	return a, nil
}

// The text form of a node ID percent-encodes these characters of a namespace URI.
var (
	uriEscaper   = strings.NewReplacer("%", "%25", ";", "%3B")
	uriUnescaper = strings.NewReplacer("%25", "%", "%3B", ";", "%3b", ";")
)

func parseOPCUANode(text string) (opcuaNode, error) {
	node := opcuaNode{identifier: text}
	if rest, found := strings.CutPrefix(text, "nsu="); found {
		node.namespaceURI, node.identifier, _ = strings.Cut(rest, ";")
		node.namespaceURI = uriUnescaper.Replace(node.namespaceURI)
	}
	if _, err := node.resolve([]string{node.namespaceURI}); err != nil || !strings.Contains(node.identifier, "=") {
		return node, fmt.Errorf("%q is not a node ID such as ns=2;s=Rotor.Speed or nsu=URI;i=1001", text)
	}
	return node, nil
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

func (a *opcuaAdapter) connect(ctx context.Context, logger *slog.Logger) (*opcua.Client, error) {
	options := []opcua.Option{
		opcua.AutoReconnect(false), opcua.ApplicationName("twinsync"),
		opcua.SessionTimeout(opcuaLifetime + 2*a.maxHoldTime),
		opcua.DialTimeout(a.settings.Timeout), opcua.RequestTimeout(a.settings.Timeout + a.maxHoldTime),
	}
	endpoints, err := opcua.GetEndpoints(ctx, a.url, options...)
	if err != nil {
		return nil, fmt.Errorf("get the endpoints: %w", err)
	}
	endpoint, err := selectEndpoint(endpoints, a.settings.Security)
	if err != nil {
		return nil, err
	}
	securityOptions, err := a.listSecurityOptions(endpoint, logger)
	if err != nil {
		return nil, err
	}
	// The endpoint's own URL is not used: servers often advertise a host name that only they can resolve.
	client, err := opcua.NewClient(a.url, append(options, securityOptions...)...)
	if err == nil {
		err = client.Connect(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("open a session (check the user, and that the server trusts %s): %w",
			filepath.Join(a.directory, clientCertificateFile), err)
	}
	return client, nil
}

func closeClient(ctx context.Context, client *opcua.Client) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = client.Close(ctx)
}

// runSession keeps the session while the server is suspended, and subscribes anew when it runs again.
func (a *opcuaAdapter) runSession(ctx context.Context, writer *rowWriter) error {
	client, err := a.connect(ctx, writer.logger)
	if err != nil {
		return err
	}
	defer closeClient(ctx, client)
	for {
		err := checkServerState(ctx, client)
		if err == nil {
			err = a.runSubscription(ctx, client, writer)
		}
		if !errors.Is(err, errNotRunning) {
			return err
		}
		writer.warn(connectWarning, "the source's streams go stale until it runs again", err)
		writer.setSourceError(err)
		if !clock.Sleep(ctx, stateRetryDelay) {
			return nil
		}
	}
}

func checkServerState(ctx context.Context, client *opcua.Client) error {
	values, err := readAttributes(ctx, client, ua.NewNumericNodeID(0, id.Server_ServerStatus_State),
		ua.AttributeIDValue)
	if err != nil {
		return fmt.Errorf("read the server's state: %w", err)
	}
	return checkStateValue(values[0])
}

// checkStateValue accepts a server that does not expose its state.
func checkStateValue(value *ua.DataValue) error {
	reading := convertDataValue(value, &record.Channel{}, &table.NumberFormat{})
	state := ua.ServerState(reading.Number.Float())
	if reading.Quality == schema.Good && state != ua.ServerStateRunning {
		return fmt.Errorf("%w: its state is %v", errNotRunning, state)
	}
	return nil
}

// readServerInteger reads a variable of the standard Server object.
func readServerInteger(ctx context.Context, client *opcua.Client, node uint32) (value int, isKnown bool, err error) {
	values, err := readAttributes(ctx, client, ua.NewNumericNodeID(0, node), ua.AttributeIDValue)
	if err != nil {
		return 0, false, fmt.Errorf("read %s: %w", id.Name(node), err)
	}
	reading := convertDataValue(values[0], &record.Channel{}, &table.NumberFormat{})
	return int(reading.Number.Float()), reading.Quality == schema.Good, nil
}

// readAttributes returns one value for each of attributes.
func readAttributes(
	ctx context.Context, client *opcua.Client, node *ua.NodeID, attributes ...ua.AttributeID,
) ([]*ua.DataValue, error) {
	var nodes []*ua.ReadValueID
	for _, attribute := range attributes {
		nodes = append(nodes, newReadValueID(node, attribute))
	}
	return readNodes(ctx, client, nodes)
}

func newReadValueID(node *ua.NodeID, attribute ua.AttributeID) *ua.ReadValueID {
	return &ua.ReadValueID{NodeID: node, AttributeID: attribute, DataEncoding: &ua.QualifiedName{}}
}

// readNodes returns one value for each of nodes. Its MaxAge of 0 excludes the server's cache.
func readNodes(ctx context.Context, client *opcua.Client, nodes []*ua.ReadValueID) ([]*ua.DataValue, error) {
	request := &ua.ReadRequest{MaxAge: 0, TimestampsToReturn: ua.TimestampsToReturnBoth, NodesToRead: nodes}
	response, err := sendRequest[*ua.ReadResponse](ctx, client, request)
	if err != nil {
		return nil, err
	}
	if len(response.Results) != len(nodes) || slices.Contains(response.Results, nil) {
		return nil, fmt.Errorf("the server returned %d results for %d attributes", len(response.Results), len(nodes))
	}
	return response.Results, nil
}

func sendRequest[Response ua.Response](
	ctx context.Context, client *opcua.Client, request ua.Request,
) (Response, error) {
	var result Response
	err := client.Send(ctx, request, newResponseHandler(&result))
	return result, err
}

// newResponseHandler returns a function that stores a response of the expected type in result.
func newResponseHandler[Response ua.Response](result *Response) func(ua.Response) error {
	return func(response ua.Response) error {
		expected, isExpected := response.(Response)
		if !isExpected {
			return fmt.Errorf("the server answered with %T", response)
		}
		*result = expected
		return nil
	}
}
