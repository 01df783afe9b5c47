package gateway

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
)

// linkSettleTime exceeds the time in which a gateway notices an outage.
const linkSettleTime = 5 * time.Second

// reloadableKeys are the settings that applySettings changes.
var reloadableKeys = []string{
	"replicas", "revoked", "link_kbps", "links", "lag_limits", "batch_rows", "backfill_speed",
}

// startFollower applies the revisions that the Core delivers, until the gateway closes.
func (g *Gateway) startFollower(started config.Gateway) {
	installationID, err := g.credential.LoadInstallationID()
	if err != nil {
		g.logger.Warn("a rotation will not recognize this gateway's machine", "error", err)
	}
	g.follower = config.NewFollower(started, config.FollowerOptions[config.Gateway]{
		Apply: func(next config.Gateway) ([]string, error) {
			if err := g.refreshCredential(); err != nil {
				return nil, err
			}
			g.applySettings(next)
			return config.ListRestartKeys(started, next, reloadableKeys...), nil
		},
		Probe:   g.probeReplicas,
		Confirm: g.confirmLinks,
		Revoke: func(serials []string) {
			if err := g.refreshCredential(); err != nil {
				g.logger.Warn("keeping the credential in use", "error", err)
			}
			g.revoke(serials)
		},
		Report: func(state protocol.RevisionState, inUse *revision.Revision) {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			state.InstallationID = installationID
			g.core.SetOwnRevision(state, inUse)
		},
		Logger: g.logger,
	})
	g.workers.Go(func() { g.follower.Run(g.ctx, g.deliveries) })
}

// Reload applies settings, which the gateway's directory has given.
func (g *Gateway) Reload(settings config.Gateway) error { return g.follower.Reload(settings) }

// refreshCredential takes over the credential on disk. With a new certificate it replaces each session before it
// returns, so that the revocation of the former one ends none.
func (g *Gateway) refreshCredential() error {
	hasChanged, err := g.credential.Refresh()
	if !hasChanged {
		return err
	}
	g.mutex.Lock()
	sessions := slices.DeleteFunc(slices.Clone(g.replicas), func(s *replicaSession) bool { return s == nil })
	for _, session := range sessions {
		session.isOutdated = session.connection != nil
	}
	g.mutex.Unlock()
	isRenewing := func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return slices.ContainsFunc(sessions, func(session *replicaSession) bool {
			return session.isOutdated && !g.core.IsReplicaSilent(clock.Now(), session.index)
		})
	}
	for deadline := clock.Now() + dialTimeout; isRenewing() && clock.Now() < deadline; {
		if !clock.Sleep(g.ctx, redialCheckInterval/4) {
			break
		}
	}
	return nil
}

// probeReplicas fails unless the gateway reaches a twin over a link of next.
func (g *Gateway) probeReplicas(next config.Gateway) error {
	routes := listRoutes(config.ResolveLinks(next.LinkKbps, next.Links), next.Replicas)
	g.mutex.Lock()
	keepsSession := slices.ContainsFunc(g.replicas, func(session *replicaSession) bool {
		// A renamed link keeps its sessions.
		isKept := func(item route) bool {
			return item.dscp == session.route.dscp &&
				item.Endpoint == session.route.Endpoint
		}
		return session != nil && session.connection != nil && slices.ContainsFunc(routes, isKept) &&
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

// confirmLinks fails if next has changed the links, and the gateway is then cut off. A handshake does not show that of
// a budget, for example.
func (g *Gateway) confirmLinks(previous, next config.Gateway) error {
	if previous.LinkKbps == next.LinkKbps && reflect.DeepEqual(previous.Links, next.Links) {
		return nil
	}
	clock.Sleep(g.ctx, linkSettleTime)
	for deadline := clock.Now() + dialTimeout; !g.isLinkUp(); {
		if clock.Now() > deadline || !clock.Sleep(g.ctx, redialCheckInterval) {
			return errors.New("it has lost its connection to shore with those links")
		}
	}
	return nil
}
