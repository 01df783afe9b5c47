package api_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	publicapi "twinsync.example/twinsync/api"
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEveryMethodNeedsAToken(t *testing.T) {
	node := apitest.New(t).Nodes[0]
	methods := apiv1.File_twinsync_v1_service_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		for _, authorization := range []string{
			"", "Bearer ", "Bearer wrong", "Basic " + apitest.AdminToken,
			"Bearer " + config.HashSecret(apitest.AdminToken),
		} {
			url := node.URL + "/twinsync.v1.TwinService/" + string(methods.Get(index).Name())
			status, _ := sendRequest(t, http.MethodPost, url, "{}", "Authorization", authorization)
			expect.Equal(t, url+" with "+authorization, status, http.StatusUnauthorized)
		}
	}
}

func TestCommandsNeedTheControlRole(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1")
	const guard = `{"streams": ["fenmark/wtg1/speed"], "threshold": 1}`
	for method, body := range map[string]string{
		"AddGuard": guard, "RemoveGuard": guard, "ReleaseLease": `{"id": "fenmark/x"}`,
		"RequestLease": `{"streams": ["fenmark/wtg1/speed"], "bound": 0.01, "duration": "1s"}`,
	} {
		expect.Equal(t, method, postJSON(t, c.Nodes[0], apitest.ReadToken, method, body)["code"],
			any("permission_denied"))
	}
	expect.Equal(t, "reply", postJSON(t, c.Nodes[0], apitest.ControlToken, "AddGuard", guard),
		map[string]any{"streamCount": 1.0})
}

func TestScopedTokenSeesOnlyItsSites(t *testing.T) {
	c := newFleet(t)
	for _, node := range c.Nodes {
		ctx, stub := node.NewStub(apitest.ScopedToken)
		for _, other := range []string{"holm", "unknown"} {
			_, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{other + "/*/*"}})
			apitest.ExpectError(t, err, connect.CodePermissionDenied, other)
			_, err = stub.ReleaseLease(ctx, &apiv1.ReleaseLeaseRequest{Id: other + "/x"})
			apitest.ExpectError(t, err, connect.CodePermissionDenied, other)
		}
		values, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{"*/*/speed"}})
		expect.NoError(t, err)
		expect.Equal(t, "streams", listStreams(values.Values), []string{"fenmark/wtg1/speed"})
		sites, err := stub.ListSites(ctx, &apiv1.ListSitesRequest{})
		expect.NoError(t, err)
		expect.Equal(t, "site count", len(sites.Sites), 1)

		ctx = failover.WithHeader(ctx, http.Header{
			"Authorization": {"Bearer " + apitest.ScopedToken}, publicapi.SiteHeader: {"holm"},
			"Twinsync-Forwarded": {"1"},
		})
		_, err = stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{"*/*/*"}})
		apitest.ExpectError(t, err, connect.CodeNotFound, "holm")
	}
}

func TestRemovedTokenEndsItsStreams(t *testing.T) {
	node := newFleet(t).Nodes[0]
	ctx, stub := node.NewStub(apitest.ReadToken)
	stream, err := stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/*"}})
	expect.NoError(t, err)
	expect.Equal(t, "first Receive", stream.Receive(), true)
	node.Server.SetAccounts(apitest.ListTokens()[1:], nil)
	apitest.ExpectError(t, receiveError(stream, nil), connect.CodeUnauthenticated, "not valid")
}

// disguisedListener is a loopback listener that reports an unspecified address.
type disguisedListener struct{ net.Listener }

func (disguisedListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func TestAPIOffLoopbackRequiresTLS(t *testing.T) {
	options := api.Options{Backend: apitest.New(t).Nodes[0], Tokens: apitest.ListTokens()}
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		expect.NoError(t, err)
		return listener
	}
	apitest.ExpectError(t, api.New(options).Serve(disguisedListener{listen()}, nil), connect.CodeUnknown,
		"requires TLS")

	authority, _, err := pki.NewAuthority()
	expect.NoError(t, err)
	text, err := authority.Issue(pki.Name{Role: pki.RoleTwin, Node: "twin-1"}, "127.0.0.1")
	expect.NoError(t, err)
	credential, err := pki.Parse(text)
	expect.NoError(t, err)
	s := api.New(options)
	listener := listen()
	served := make(chan error, 1)
	go func() {
		served <- s.Serve(disguisedListener{listener},
			&tls.Config{Certificates: []tls.Certificate{credential.Certificate}})
	}()
	for roots, isTrusted := range map[*x509.CertPool]bool{credential.Roots: true, x509.NewCertPool(): false} {
		reader, err := client.New(client.Options{
			URLs: []string{"https://" + listener.Addr().String()}, Token: apitest.ReadToken,
			TLSConfig: &tls.Config{RootCAs: roots},
		})
		expect.NoError(t, err)
		_, err = reader.ListSites(t.Context())
		reader.Close()
		expect.Equal(t, "success", err == nil, isTrusted)
	}
	expect.NoError(t, s.Shutdown(context.Background()))
	expect.NoError(t, <-served)
}

func TestUnreadLargeRepliesYieldTheirMemory(t *testing.T) {
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "holm": {0}})
	c.AddDevice("holm", "wtg1")
	channels := make([]schema.Channel, schema.MaxChannelCount)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprintf("%0128d", index), Unit: strings.Repeat("u", 104)}
	}
	for index := range 8 {
		c.AddDevice(site, fmt.Sprintf("%0128d", index), channels...)
	}
	expect.Equal(t, "an abort for a small read or another site",
		readBehindUnreadReplies(t, c, "fenmark/*/"+channels[0].Name, "holm/*/*"), false)
	expect.Equal(t, "an abort for a large read", readBehindUnreadReplies(t, c, "fenmark/*/*"), true)
}

// readBehindUnreadReplies reads patterns while unread replies hold nearly all of the token's memory for the site.
func readBehindUnreadReplies(t *testing.T, c *apitest.Cluster, patterns ...string) (hasAborted bool) {
	// Each reply takes 18 MB, far more than the socket buffers, and nobody reads it.
	// It is charged 32 MiB, of a limit of 341.
	var unread []io.ReadCloser
	for range 10 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			c.Nodes[0].URL+twinsyncv1connect.TwinServiceGetValuesProcedure,
			strings.NewReader(`{"streams": ["fenmark/*/*"]}`))
		expect.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+apitest.ReadToken)
		// The kernel has enlarged the buffer of a connection that was drained before, so it could take a whole reply.
		request.Close = true
		response, err := http.DefaultClient.Do(request) //nolint:bodyclose // It is closed below.
		expect.NoError(t, err)
		unread = append(unread, response.Body)
	}
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	for _, pattern := range patterns {
		_, err := stub.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{pattern}})
		expect.NoError(t, err)
	}
	for _, body := range unread {
		_, err := io.Copy(io.Discard, body)
		hasAborted = hasAborted || err != nil
		expect.NoError(t, body.Close())
	}
	return hasAborted
}
