package api

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

func (s *Server) getSiteURLs(site string) []string {
	for _, placement := range s.backend.ListSites() {
		if placement.Site == site {
			return placement.URLs
		}
	}
	return nil
}

// SetForwardTLS sets how later forwarded requests verify the other nodes' API certificates.
func (s *Server) SetForwardTLS(tlsConfig *tls.Config) {
	transport := failover.NewTransport(tlsConfig)
	if previous := s.transport.Swap(&transport); previous != nil {
		previous.CloseIdleConnections()
	}
}

// forwarder holds the connections to one site's nodes, and remembers which of them answers.
type forwarder struct {
	urls      []string
	transport *failover.Transport
	pool      *failover.Pool
}

// prepareForward returns the nodes that host t's site and the context for requests to them.
func (s *Server) prepareForward(ctx context.Context, t *selection.Target) (context.Context, *failover.Pool, error) {
	c, urls := getCaller(ctx), s.getSiteURLs(t.Site)
	if c.isForwarded || len(urls) == 0 {
		return nil, nil, apierror.New(connect.CodeUnavailable, "this node has no replica of site %q", t.Site)
	}
	cached, _ := s.forwarders.Load(t.Site)
	f, _ := cached.(*forwarder)
	transport := s.transport.Load()
	if f == nil || f.transport != transport || !slices.Equal(f.urls, urls) {
		first := rand.IntN(len(urls))
		client := chargingClient{next: transport, site: t.Site}
		f = &forwarder{
			urls: urls, transport: transport, pool: failover.NewPool(client, slices.Concat(urls[first:], urls[:first])),
		}
		s.forwarders.Store(t.Site, f)
	}
	return failover.WithHeader(ctx, http.Header{
		"Authorization": {c.authorization}, publicapi.SiteHeader: {t.Site}, forwardedHeader: {"1"},
	}), f.pool, nil
}
