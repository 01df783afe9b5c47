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
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
)

const (
	// revisionRetryInterval is the time until a revision that the node has refused, or no peer has had, is tried again.
	revisionRetryInterval = 2 * time.Second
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
			sites, _ = inUse.ListSites(n.credential) // checkRevision has passed.
		}
		return sites
	})})
}

// checkRevision fails if the node could not give every gateway and device its part of settings' revision.
func (n *Node) checkRevision(settings *config.Twin) (err error) {
	if inUse := settings.GetRevision(); inUse != nil {
		_, err = inUse.ListSites(n.credential)
	}
	return err
}

// answerPeer returns the node's state, and its revision if that is above the requested number.
func (n *Node) answerPeer(request []byte) ([]byte, error) {
	reader, served := wire.NewReader(request), n.served.Load()
	answer := served.state.Append(nil)
	if served.inUse.GetNumber() > reader.ReadUvarint() {
		answer = append(answer, served.inUse.Encode()...)
	}
	return answer, reader.Err()
}

// askPeer is the other end of answerPeer.
func (n *Node) askPeer(
	ctx context.Context, peer config.Node, afterNumber uint64,
) (_ protocol.RevisionState, encoded []byte, _ error) {
	answer, err := n.Cluster.Ask(ctx, peer, binary.AppendUvarint(nil, afterNumber))
	if err != nil {
		return protocol.RevisionState{}, nil, err
	}
	reader := wire.NewReader(answer)
	return protocol.ReadRevisionState(reader), reader.ReadRest(), reader.Err()
}

// revoke is config.FollowerOptions.Revoke.
func (n *Node) revoke(serials []string) {
	saveRevoked := n.credential.AddRevoked(serials, n.logger)
	defer saveRevoked()
	settings := n.inForce.Load()
	n.api.SetAccounts(n.selectValidTokens(settings.Tokens), settings.OIDC)
	_, refreshErr := n.credential.Refresh()
	certificate, err := n.loadAPICredential(settings.APICertificate)
	if err = errors.Join(refreshErr, err); err != nil {
		n.logger.Warn("keeping the credential in use", "error", err)
		return
	}
	n.setAPICredential(certificate)
}

// followRevisions keeps the node on the highest revision of the catalog and of its peers, until ctx ends. The latter
// serves a twin without a replica of the catalog, and any twin while the catalog has no quorum.
func (n *Node) followRevisions(ctx context.Context) {
	var triedNumber uint64
	var retryTime time.Duration
	for clock.Sleep(ctx, directoryInterval) {
		n.awaitsRevision() // Without a request too, the gate must open before the next rollout.
		state := n.getCatalogState()
		number := max(state.GetHead().Number, n.Cluster.GetNewestGeneration())
		inForce := n.inForce.Load()
		isBehind := state.GetHead().Number > inForce.GetRevision().GetNumber() || number > inForce.Topology.Generation
		if !isBehind || number == triedNumber && clock.Now() < retryTime {
			continue
		}
		if state.GetHead().Number == number {
			_ = n.follower.Deliver(state.Revision) // It has logged and reported the error.
		} else {
			n.copyFromPeers(ctx)
		}
		triedNumber, retryTime = number, clock.Now()+revisionRetryInterval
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
		group, inUse := n.Cluster.GetCatalog(), n.follower.GetRevision()
		if group == nil || inUse.GetNumber() <= getCatalog(group).GetHead().Number || !group.Status().IsLeader {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, revisionCopyTimeout)
		// After the barrier the state has a revision that was published through another twin.
		if group.Barrier(attempt) == nil {
			_ = uploadRevision(attempt, group, catalog.NewUpload(inUse, "a twin's directory", true)) // It is repeated.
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

// errUploadRefused marks the error of an upload that can never come into force.
var errUploadRefused = errors.New("the catalog refuses the revision")

// uploadRevision proposes upload chunk by chunk, until it is in the journal or ctx ends.
func uploadRevision(ctx context.Context, group *cluster.Group, upload *catalog.Upload) error {
	for {
		state := getCatalog(group)
		command, err := upload.GetNextCommand(state)
		if err != nil {
			return fmt.Errorf("%w: %w", errUploadRefused, err)
		} else if command == nil {
			return nil
		}
		group.Propose(command)
		for deadline := clock.Now() + revisionRetryInterval; getCatalog(group) == state && clock.Now() < deadline; {
			if !clock.Sleep(ctx, uploadPollInterval) {
				return ctx.Err()
			}
		}
	}
}
