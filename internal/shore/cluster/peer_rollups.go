package cluster

import (
	"context"
	"errors"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/store"
)

// ListPeerReplicas returns the sealed files of the site's other replicas that answer. ctx also limits their ReadPart.
func (g *Group) ListPeerReplicas(ctx context.Context) (replicas []store.PeerReplica) {
	n, topology, limiter := g.node, g.node.GetTopology(), newFetchLimiter()
	planned, _ := topology.FindStoredSite(g.site)
	for _, name := range planned.Replicas {
		peer, found := topology.FindNode(name)
		if !found || name == n.options.Name {
			continue
		}
		ask := func(request []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, partTimeout)
			defer cancel()
			answer, err := parseAnswer(n.ask(ctx, peer, request))
			return answer, errors.Join(err, limiter.WaitN(ctx, min(len(answer), limiter.Burst())))
		}
		encoding, err := ask(wire.AppendString([]byte{requestManifest}, g.site))
		manifest, parseErr := store.ParsePeerManifest(encoding)
		if errors.Join(err, parseErr) == nil {
			replicas = append(replicas, store.PeerReplica{
				PeerManifest: manifest,
				ReadPart: func(name string, offset int64) ([]byte, error) {
					return ask(appendPartRequest(g.site, name, offset))
				},
			})
		}
	}
	return replicas
}
