package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// isReady reports whether every replica on this node is a ready voter that can serve a read now, so that another node
// may be stopped or emptied, and its gateways are connected and not stalled.
func (s *Server) isReady(ctx context.Context) bool {
	var group errgroup.Group
	sites := s.listLocalSites()
	for _, local := range sites {
		group.Go(func() error { return local.WaitForQuorum(ctx) })
	}
	isUnready := func(local *live.Site) bool { return !local.Replica.GetStatus().GetReady() }
	return group.Wait() == nil && !slices.ContainsFunc(sites, isUnready) &&
		len(s.backend.ListUnreadyRemovedSites()) == 0 && (s.isConnected == nil || s.isConnected())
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
