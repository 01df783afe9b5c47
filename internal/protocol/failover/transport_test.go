package failover

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

func TestAbandonedCallsKeepTheirConnection(t *testing.T) {
	var connectionCount atomic.Int32
	cancels := make(chan context.CancelFunc, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		(<-cancels)()
		<-request.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	transport := NewTransport(server.Client().Transport.(*http.Transport).TLSClientConfig)
	defer transport.CloseIdleConnections()
	pool := NewPool(transport, []string{server.URL})
	for range 5 {
		ctx, cancel := context.WithCancel(t.Context())
		cancels <- cancel
		if _, err := Call(ctx, pool, QueryTimeout, Stub.GetValues, &apiv1.GetValuesRequest{}); err == nil {
			t.Fatal("an abandoned call returned no error")
		}
	}
	if count := connectionCount.Load(); count != 1 {
		t.Errorf("5 abandoned calls opened %d connections, expected 1", count)
	}
}
