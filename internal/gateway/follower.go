package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
)

// reloadableKeys are the settings that applySettings changes.
var reloadableKeys = []string{
	"replicas", "revoked", "link_kbps", "links", "lag_limits", "batch_rows", "backfill_speed",
}

// startFollower applies the revisions that the Core delivers, until the gateway closes.
func (g *Gateway) startFollower(started config.Gateway) {
	g.follower = config.NewFollower(started, config.FollowerOptions[config.Gateway]{
		Apply: func(next config.Gateway) ([]string, error) {
			g.applySettings(next)
			return config.ListRestartKeys(started, next, g.credential, next.Credential, reloadableKeys...), nil
		},
		Probe:  g.probeReplicas,
		Revoke: g.revoke,
		Report: func(state protocol.RevisionState, inUse *revision.Revision) {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.core.SetOwnRevision(state, inUse)
		},
		Logger: g.logger,
	})
	g.workers.Go(func() { g.follower.Run(g.ctx, g.deliveries) })
}

// Reload applies settings, which the gateway's directory has given.
func (g *Gateway) Reload(settings config.Gateway) error { return g.follower.Reload(settings) }

// probeReplicas fails unless the gateway reaches a twin over a link of next.
func (g *Gateway) probeReplicas(next config.Gateway) error {
	routes := listRoutes(config.ResolveLinks(next.LinkKbps, next.Links), next.Replicas)
	g.mutex.Lock()
	keepsSession := slices.ContainsFunc(g.replicas, func(session *replicaSession) bool {
		return session != nil && session.connection != nil && slices.Contains(routes, session.route) &&
			!g.core.IsReplicaSilent(clock.Now(), session.index)
	})
	g.mutex.Unlock()
	if keepsSession {
		return nil
	}
	ctx, cancel := context.WithTimeout(g.ctx, dialTimeout)
	defer cancel()
	problems := make([]error, len(routes))
	var dials sync.WaitGroup
	for index, item := range routes {
		dials.Go(func() {
			g.mutex.Lock()
			options := g.getDialOptions(item)
			g.mutex.Unlock()
			connection, err := dtls.Dial(ctx, item.Endpoint, g.credential, options)
			if problems[index] = err; err == nil {
				connection.Close()
				cancel()
			}
		})
	}
	if dials.Wait(); slices.Contains(problems, nil) {
		return nil
	}
	return fmt.Errorf("it would reach no twin: %w", errors.Join(problems...))
}
