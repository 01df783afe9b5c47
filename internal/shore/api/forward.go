package api

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// findPlacement returns the element of placements for site, as a slice, or none.
func findPlacement(placements []Placement, site string) []Placement {
	index, found := slices.BinarySearchFunc(placements, site,
		func(placement Placement, site string) int { return strings.Compare(placement.Site, site) })
	if !found {
		return nil
	}
	return placements[index : index+1]
}

func (s *Server) isPlanned(site string) bool {
	return findPlacement(s.backend.ListSites(), site) != nil
}

func (s *Server) getSiteURLs(site string) []string {
	if placements := findPlacement(s.backend.ListSites(), site); placements != nil {
		return placements[0].URLs
	}
	return nil
}

// ForwardServerName is the TLS server name with which a node asks another for its credential, in place of a
// certificate that only clients trust.
const ForwardServerName = "twin.twinsync.invalid"

// forwardTransport sends requests only to twins that credential accepts. Without one, it serves only plain HTTP.
type forwardTransport struct {
	failover.Transport
	credential *pki.Credential
}

// SetForwardCredential makes later forwarded requests use new connections, whose peers credential verifies. Call it
// again after a revocation.
func (s *Server) SetForwardCredential(credential *pki.Credential) {
	tlsConfig := credential.NewTLSConfig(pki.Name{Role: pki.RoleTwin})
	tlsConfig.ServerName = ForwardServerName
	s.transport.Swap(&forwardTransport{failover.NewTransport(tlsConfig), credential}).CloseIdleConnections()
}

// Do implements connect.HTTPClient.
func (t *forwardTransport) Do(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.Do(request)
	if err == nil && response.TLS != nil {
		response.Body = revocableBody{response.Body, t.credential, pki.GetPeer(response.TLS.PeerCertificates[0])}
	}
	return response, err
}

// revocableBody ends an open stream once its peer is revoked.
type revocableBody struct {
	io.ReadCloser
	credential *pki.Credential
	peer       pki.Peer
}

func (b revocableBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.credential.IsRevoked(b.peer) {
		return 0, b.peer.NewRevokedError()
	}
	return count, err
}

// forwarder holds the connections to one site's nodes, and remembers which of them answers.
type forwarder struct {
	urls      []string
	transport *forwardTransport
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
		"Authorization": {c.authorization}, publicapi.SiteHeader: {publicapi.FormatSiteHeader(t.Site)},
		forwardedHeader:            {"1"},
		publicapi.UnverifiedHeader: {strconv.FormatBool(c.isUnverified)},
	}), f.pool, nil
}
