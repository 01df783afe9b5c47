package shore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
)

const (
	// revisionCopyTimeout limits the copy of a revision from a peer.
	revisionCopyTimeout = 10 * time.Second
	// uploadPollInterval is how often a proposer looks for its last command in the catalog.
	uploadPollInterval = 10 * time.Millisecond
	// stateOnly is the request to a peer that no revision exceeds.
	stateOnly = math.MaxUint64
)

// servedRevision is the revision in force, as peers and gateways get it.
type servedRevision struct {
	state protocol.RevisionState
	// inUse is nil if the node runs on its file alone.
	inUse *revision.Revision
	// getSites returns each site's part of inUse.
	getSites func() map[string]*revision.Revision
}

func (n *Node) setServedRevision(state protocol.RevisionState, inUse *revision.Revision) {
	n.served.Store(&servedRevision{state, inUse, sync.OnceValue(func() (sites map[string]*revision.Revision) {
		if inUse != nil {
			sites, _ = inUse.ListSites(n.credential.GetTrustWithRetired()) // checkRevision has passed.
		}
		return sites
	})})
}

// checkRevision fails if the node could not give every gateway and device its part of settings' revision.
func (n *Node) checkRevision(settings *config.Twin) (err error) {
	if inUse := settings.GetRevision(); inUse != nil {
		_, err = inUse.ListSites(n.credential.GetTrustWithRetired())
	}
	return err
}

// The first byte of a request to a peer.
const (
	requestRevision = iota + 1
	requestUsage
	requestWitness
)

func (n *Node) answerPeer(request []byte) ([]byte, error) {
	if n.directory.Load() == nil {
		return nil, errors.New("the twin is starting")
	}
	reader := wire.NewReader(request)
	switch kind := reader.ReadUint8(); kind {
	case requestRevision:
		return n.answerRevision(reader)
	case requestUsage:
		return n.controller.answerUsage()
	case requestWitness:
		return n.answerWitness()
	default:
		return nil, fmt.Errorf("the twin answers no request of kind %d", kind)
	}
}

// answerRevision returns the node's state, and its newest revision if that is above the requested number.
func (n *Node) answerRevision(reader *wire.Reader) ([]byte, error) {
	return append(n.served.Load().state.Append(nil), n.encodeNewestRevision(reader.ReadUvarint())...), reader.Err()
}

// askPeer is the other end of answerRevision.
func (n *Node) askPeer(
	ctx context.Context, peer config.Node, afterNumber uint64,
) (_ protocol.RevisionState, encoded []byte, _ error) {
	answer, err := n.Cluster.Ask(ctx, peer, binary.AppendUvarint([]byte{requestRevision}, afterNumber))
	if err != nil {
		return protocol.RevisionState{}, nil, err
	}
	reader := wire.NewReader(answer)
	return protocol.ReadRevisionState(reader), reader.ReadRest(), reader.Err()
}

// confirmAccounts skips provisional settings, since the record of ended sessions is irreversible.
func (n *Node) confirmAccounts(settings *config.Twin) {
	if !settings.IsProvisional() {
		n.api.SetRevision(settings.GetRevision().GetNumber())
		n.api.RecordEndedSessions(account.Settings{OIDC: settings.OIDC, Revision: settings.GetRevision()})
	}
}

// revoke is config.FollowerOptions.Revoke.
func (n *Node) revoke(serials []string) {
	saveRevoked := n.credential.AddRevoked(serials, n.logger)
	defer saveRevoked()
	settings := n.inForce.Load()
	accounts := n.selectAccounts(settings)
	n.api.SetAccounts(n.selectValidTokens(accounts.Tokens), accounts.OIDC)
	_, refreshErr := n.credential.Refresh()
	certificate, err := n.loadAPICredential(settings.APICertificate)
	if err = errors.Join(refreshErr, err); err != nil {
		n.logger.Warn("keeping the credential in use", "error", err)
		return
	}
	n.setAPICredential(certificate)
}

func (n *Node) getRevisionView() catalog.TwinView {
	return catalog.TwinView{
		Catalog: n.getCatalogState(), InUse: n.follower.GetRevision(), Generation: n.inForce.Load().Topology.Generation,
		NewestGeneration: n.Cluster.GetNewestGeneration(),
	}
}

// followRevisions runs a catalog.Fetcher until ctx ends.
func (n *Node) followRevisions(ctx context.Context) {
	var fetcher catalog.Fetcher
	for clock.Sleep(ctx, directoryInterval) {
		n.updateNewestRevision()
		n.startGate.lacksRestoredRevision.Store(n.lacksRestoredRevision())
		n.awaitsRevision() // Without a request too, the gate must open before the next rollout.
		if n.isProvisional() && n.installed.settings.Load() != nil {
			continue // The revision in force can have addresses that the installed one has replaced.
		}
		switch view := n.getRevisionView(); fetcher.ChooseSource(clock.Now(), view) {
		case catalog.SourceNone:
			continue
		case catalog.SourceCatalog:
			_ = n.follower.Deliver(view.Catalog.Revision) // It has logged and reported the error.
		case catalog.SourcePeers:
			n.copyFromPeers(ctx)
		}
		fetcher.EndAttempt(clock.Now())
	}
}

// copyFromPeers delivers the first revision that a peer has above the node's own. It asks all at once, because some
// can be down.
func (n *Node) copyFromPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, revisionCopyTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, peer := range n.Cluster.GetTopology().Nodes {
		requests.Go(func() {
			if _, encoded, _ := n.askPeer(ctx, peer, n.follower.GetRevision().GetNumber()); len(encoded) > 0 {
				cancel()
				_ = n.follower.Deliver(encoded) // It has logged and reported the error.
			}
		})
	}
	requests.Wait()
}

// journalOwnRevision brings a revision that has come with a twin's directory into the catalog, while the node
// leads that.
func (n *Node) journalOwnRevision(ctx context.Context) {
	for clock.Sleep(ctx, directoryInterval) {
		group := n.Cluster.GetCatalog()
		if group == nil || !n.getRevisionView().IsAheadOfCatalog() || !group.GetSummary().IsLeader {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, revisionCopyTimeout)
		if group.Barrier(attempt) == nil {
			n.uploadOwnRevision(attempt, group)
		}
		cancel()
	}
}

func getCatalog(group *cluster.Group) *catalog.State {
	return group.StateMachine().(*catalog.Machine).GetState()
}

// getCatalogState returns an empty state if the node has no replica. It can be outdated.
func (n *Node) getCatalogState() *catalog.State {
	if group := n.Cluster.GetCatalog(); group != nil {
		return getCatalog(group)
	}
	return &catalog.State{}
}

// uploadRevision runs a catalog.Uploader until it is done or ctx ends.
func uploadRevision(ctx context.Context, group *cluster.Group, upload *catalog.Upload) error {
	for uploader := (catalog.Uploader{Upload: upload}); ; {
		command, isDone, err := uploader.Poll(clock.Now(), getCatalog(group))
		if isDone || err != nil {
			return err
		} else if command != nil {
			group.Propose(command)
		}
		if !clock.Sleep(ctx, uploadPollInterval) {
			return ctx.Err()
		}
	}
}

// uploadOwnRevision follows a barrier of group, the catalog. It does nothing unless the node's revision is newer.
func (n *Node) uploadOwnRevision(ctx context.Context, group *cluster.Group) {
	if view := n.getRevisionView(); view.IsAheadOfCatalog() {
		_ = uploadRevision(ctx, group, view.NewOwnUpload()) // It is repeated.
	}
}
