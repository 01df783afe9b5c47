package api

import (
	"context"
	"errors"
	"net/http"

	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/api/subscription"
)

// localSite is a replica on this node, as each kind of request reads it.
type localSite struct {
	*live.Site
	subscriptions *subscription.Site
	queries       *query.Site
}

func (s *Server) findSite(name string) (*localSite, bool) {
	replica, found := s.backend.GetReplica(name)
	if !found {
		s.sites.Delete(name)
		return nil, false
	}
	cached, _ := s.sites.Load(name)
	local, _ := cached.(*localSite)
	if local == nil || local.Twin != replica.GetTwin() {
		reader := live.NewSite(name, replica)
		local = &localSite{
			Site: reader, subscriptions: subscription.NewSite(reader),
			queries: &query.Site{Site: reader, Admission: s.admission},
		}
		s.sites.Store(name, local)
	}
	return local, true
}

type lacksFailoverKey struct{}

// markWithoutFailover marks requests whose client has only this node's URL, as a PromQL worker does.
func markWithoutFailover(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), lacksFailoverKey{}, true)))
	})
}

// shouldForward reports whether a request that the local replica failed with err goes to its peers.
func shouldForward(ctx context.Context, t *selection.Target, err error) bool {
	lacksFailover := t.HasOtherSites || ctx.Value(lacksFailoverKey{}) != nil
	return (errors.Is(err, live.ErrUsePeer) || lacksFailover && errors.Is(err, live.ErrPeerReady)) &&
		!getCaller(ctx).isForwarded
}

// listLocalSites returns the sites that have a replica on this node.
func (s *Server) listLocalSites() []*live.Site {
	var sites []*live.Site
	for _, placement := range s.backend.ListSites() {
		if local, found := s.findSite(placement.Site); found {
			sites = append(sites, local.Site)
		}
	}
	return sites
}
