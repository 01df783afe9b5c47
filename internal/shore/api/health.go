package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
)

// runBarriers returns the result of a barrier on each of sites.
func runBarriers(ctx context.Context, sites []*live.Site) []error {
	results := make([]error, len(sites))
	var group sync.WaitGroup
	for index, local := range sites {
		group.Go(func() { results[index] = local.ConfirmQuorum(ctx) })
	}
	group.Wait()
	return results
}

// isReady reports whether the next twin may be stopped or emptied: every replica on this node is a ready voter that
// can serve a read now, and no site depends on a single twin.
func (s *Server) isReady(ctx context.Context) bool {
	sites := s.listLocalSites()
	isUnready := func(local *live.Site) bool { return !local.Replica.GetStatus().GetReady() }
	return !slices.ContainsFunc(sites, isUnready) && len(s.backend.ListUnreadyRemovedSites()) == 0 &&
		errors.Join(runBarriers(ctx, sites)...) == nil && (s.toleratesStop == nil || s.toleratesStop())
}

// isServing reports whether clients should use this node: it answers for one of its sites, and refuses none that a peer
// serves. A site that is down everywhere must not take all nodes out of a load balancer.
func (s *Server) isServing(ctx context.Context) bool {
	sites := s.listLocalSites()
	if len(sites) == 0 {
		return s.canForward(ctx)
	}
	// Load balancers ask often. One barrier shows that the node reaches its peers, and so that its other replicas know
	// whether they are ready.
	isUnready := func(local *live.Site) bool { return !local.Replica.MayReadLocally() }
	if len(sites) > 1 && !slices.ContainsFunc(sites, isUnready) && sites[0].ConfirmQuorum(ctx) == nil {
		return true
	}
	results := runBarriers(ctx, sites)
	isAnswered := func(err error) bool { return err == nil || errors.Is(err, live.ErrUsePeer) }
	return slices.ContainsFunc(results, isAnswered) && !errors.Is(errors.Join(results...), live.ErrPeerReady)
}

// canForward reports whether this node reaches the API of any node that holds a site. It asks for /healthz, because
// two nodes without replicas could ask each other for /servingz without end.
func (s *Server) canForward(ctx context.Context) bool {
	var urls []string
	for _, placement := range s.backend.ListSites() {
		urls = append(urls, placement.URLs...)
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	ctx, cancel := context.WithTimeout(ctx, live.BarrierTimeout)
	defer cancel()
	results := make(chan bool, len(urls))
	for _, url := range urls {
		go func() { results <- s.isPeerHealthy(ctx, url) }()
	}
	for range urls {
		if <-results {
			return true
		}
	}
	return len(urls) == 0
}

func (s *Server) isPeerHealthy(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := s.transport.Load().Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// newCheckHandler needs no token, so failureText names no site.
func newCheckHandler(check func(context.Context) bool, failureText string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !check(r.Context()) {
			http.Error(w, failureText+"; see twinsync status", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// healthChecker reports isServing through the gRPC health protocol.
type healthChecker struct {
	server *Server
}

func (h healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != twinsyncv1connect.TwinServiceName {
		return nil, apierror.New(connect.CodeNotFound, "service %.200q is unknown", request.Service)
	}
	if !h.server.isServing(ctx) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
