// Package client reads twins through the twinsync.v1 API.
//
// A Client fails over between nodes by itself, and ages every value on this process's monotonic
// clock, so a value turns stale even when no node answers. Errors from a node carry a code that
// connect.CodeOf returns. A stream pattern is site/device/channel, and * matches within a segment.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"twinsync.example/twinsync/api"
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// DefaultTimeout limits a call that is not a stream, unless Options.Timeout is set.
const DefaultTimeout = 30 * time.Second

// Options configures a Client.
type Options struct {
	// URLs holds the nodes' base URLs, the preferred one first, unless another is nearer by over 10 ms.
	// Off loopback they must be https.
	URLs  []string
	Token string
	// TLSConfig verifies the nodes' certificates. Nil selects the system's roots.
	TLSConfig *tls.Config
	Timeout   time.Duration
	// Linearizable makes each GetValues wait for a quorum even between distant zones, so that it also returns what
	// other clients have seen.
	Linearizable bool
	// Unverified reads a twin's last values, history and alarms even without a quorum. Every value is stale, and can be
	// older than one that was returned before. Every other call fails. Use a separate Client for that.
	Unverified bool
}

// Client is safe for concurrent use.
type Client struct {
	options   Options
	header    http.Header
	transport failover.Transport
	// pool holds all configured nodes.
	pool        *failover.Pool
	routes      routeCache
	pointQueues pointQueues
	roundTrips  failover.RoundTrips
	session     failover.Session
}

// New validates options. It opens no connection.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("no API URL is configured")
	}
	for _, text := range options.URLs {
		if err := validateURL(text); err != nil {
			return nil, err
		}
	}
	options.URLs, options.Timeout = slices.Clone(options.URLs), cmp.Or(options.Timeout, DefaultTimeout)
	c := &Client{
		options:     options,
		header:      http.Header{"Authorization": {"Bearer " + options.Token}},
		transport:   failover.NewTransport(options.TLSConfig),
		pointQueues: pointQueues{byKey: map[queueKey][]*pointBatch{}},
	}
	if options.Unverified {
		c.header.Set(api.UnverifiedHeader, "true")
	}
	c.pool = failover.NewPool(c.transport, options.URLs)
	c.pool.RoundTrips = &c.roundTrips
	return c, nil
}

func validateURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("API URL %q is malformed; expected https://host:port", text)
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme == "http" && !address.IsLoopback() && parsed.Hostname() != "localhost" {
		return fmt.Errorf("API URL %q would send the token unencrypted; off loopback, use https", text)
	}
	return nil
}

// Close closes idle connections. Calls in progress end with their contexts.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// restrictToSites returns a context whose requests carry the token and concern only sites.
func (c *Client) restrictToSites(ctx context.Context, sites ...string) context.Context {
	header := c.header.Clone()
	header.Set(api.SiteHeader, api.FormatSiteHeader(sites...))
	return failover.WithHeader(ctx, header)
}

// callWithDelay is send for a reply that shows the state of the selected sites without their positions.
func callWithDelay[Request, Response any](
	ctx context.Context, c *Client, hedgeDelay time.Duration, method failover.Method[Request, Response],
	request *Request, selections ...string,
) (*Response, error) {
	defer c.session.Invalidate(listSelectedSites(selections)...)
	return send(ctx, c, hedgeDelay, method, request, selections...)
}

// send sends request to the nodes that findPool returns for selections.
func send[Request, Response any](
	ctx context.Context, c *Client, hedgeDelay time.Duration, method failover.Method[Request, Response],
	request *Request, selections ...string,
) (*Response, error) {
	callCtx, cancel := context.WithTimeout(failover.WithHeader(ctx, c.header), c.options.Timeout)
	defer cancel()
	response, err := failover.Call(callCtx, c.findPool(selections), hedgeDelay, method, request)
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return response, err
}

func call[Request, Response any](
	ctx context.Context, c *Client, method failover.Method[Request, Response], request *Request, selections ...string,
) (*Response, error) {
	return callWithDelay(ctx, c, failover.SilenceTimeout, method, request, selections...)
}

// PartialError means that a result which spans sites lacks some of them. The call that returns
// it also returns the rest of the result.
type PartialError struct {
	Sites []*apiv1.SiteError
}

func (e *PartialError) Error() string {
	return fmt.Sprintf("the result lacks %d site(s); site %q is unavailable: %s", len(e.Sites), e.Sites[0].GetSite(),
		e.Sites[0].GetReason())
}

// getError returns e, or nil if it names no site.
func (e *PartialError) getError() error {
	if len(e.Sites) == 0 {
		return nil
	}
	return e
}

// checkComplete returns err, or else a PartialError if response lacks a site.
func checkComplete(response interface{ GetUnavailableSites() []*apiv1.SiteError }, err error) error {
	if sites := response.GetUnavailableSites(); len(sites) > 0 {
		return &PartialError{Sites: sites}
	}
	return err
}

// ListSites returns the sites that the token may read.
func (c *Client) ListSites(ctx context.Context) ([]*apiv1.Site, error) {
	response, err := send(ctx, c, failover.SilenceTimeout, failover.Stub.ListSites, &apiv1.ListSitesRequest{})
	return response.GetSites(), err
}

// ListLabels returns the labels of the planned devices that patterns select, or of all if there is no pattern.
func (c *Client) ListLabels(ctx context.Context, patterns ...string) ([]*apiv1.DeviceLabels, error) {
	response, err := send(ctx, c, failover.SilenceTimeout, failover.Stub.ListLabels,
		&apiv1.ListLabelsRequest{Streams: patterns})
	return response.GetDevices(), err
}

// GetStatus returns one replica's state for each site that matches site; "" matches all.
// To see one particular replica, use a Client with only its URL.
func (c *Client) GetStatus(ctx context.Context, site string) ([]*apiv1.SiteStatus, error) {
	response, err := send(ctx, c, failover.SilenceTimeout, failover.Stub.GetStatus,
		&apiv1.GetStatusRequest{Site: site}, site)
	return response.GetSites(), checkComplete(response, err)
}

// GetOverview returns each device's stream counts by state, for the sites that match site. Its durations
// include the reply's delay. If FreshFor is 0, more streams than StaleCount can be stale.
func (c *Client) GetOverview(ctx context.Context, site string) ([]*apiv1.DeviceOverview, error) {
	sentAt := clock.GetElapsed()
	response, err := call(ctx, c, failover.Stub.GetOverview, &apiv1.GetOverviewRequest{Site: site}, site)
	for _, device := range response.GetDevices() {
		addDelay(sentAt, &device.MaxAge, &device.FreshFor)
		addDelay(sentAt, &device.HighLag, &device.HighFreshFor)
	}
	return response.GetDevices(), checkComplete(response, err)
}

// addDelay adds the time since sentAt to a reply's age, and subtracts it from freshFor. Absent fields stay so.
func addDelay(sentAt time.Duration, age, freshFor **durationpb.Duration) {
	delay := clock.GetElapsed() - sentAt
	delay += clock.GetDriftMargin(delay)
	if *age != nil {
		*age = durationpb.New(clock.RoundAge((*age).AsDuration() + delay))
	}
	if *freshFor != nil {
		*freshFor = durationpb.New(max((*freshFor).AsDuration()-delay, 0))
	}
}
