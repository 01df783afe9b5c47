package api

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/shore/api/apierror"
)

// isReady reports whether every replica on this node can serve a read now, and its gateways are connected
// and not stalled.
func (s *Server) isReady(ctx context.Context) bool {
	var group errgroup.Group
	for _, local := range s.listLocalSites() {
		group.Go(func() error { return local.WaitForQuorum(ctx) })
	}
	return group.Wait() == nil && (s.isConnected == nil || s.isConnected())
}

// serveReadiness needs no token, so it names no site.
func (s *Server) serveReadiness(w http.ResponseWriter, r *http.Request) {
	if !s.isReady(r.Context()) {
		http.Error(w, "a replica on this node has no quorum, is catching up, waits for a gateway to reconnect "+
			"or has a stalled link; see twinsync status", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// healthChecker reports readiness through the gRPC health protocol.
type healthChecker struct {
	server *Server
}

func (h healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != twinsyncv1connect.TwinServiceName {
		return nil, apierror.New(connect.CodeNotFound, "service %.200q is unknown", request.Service)
	}
	if !h.server.isReady(ctx) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
