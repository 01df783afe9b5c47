package shore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/sitemetrics"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
)

const (
	// peerStateTimeout covers a TLS handshake between zones.
	peerStateTimeout = time.Second
	// publishTimeout covers an election, and the upload of the largest revision.
	publishTimeout = 20 * time.Second
)

// rolloutService implements RolloutService, behind the API's check of the caller's role.
type rolloutService struct{ node *Node }

// getConfirmedCatalog returns the node's replica of the catalog once that is up to date.
func (s rolloutService) getConfirmedCatalog(ctx context.Context) (*cluster.Group, error) {
	group := s.node.Cluster.GetCatalog()
	if group == nil {
		return nil, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("%s %s", s.node.credential.Node, topology.NoCatalogReplica))
	}
	if err := group.Barrier(ctx); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return group, nil
}

// askTwins returns the state of each of twins, or nil for one that does not answer in time.
func (s rolloutService) askTwins(ctx context.Context, twins []config.Node) []*protocol.RevisionState {
	ctx, cancel := context.WithTimeout(ctx, peerStateTimeout)
	defer cancel()
	states := make([]*protocol.RevisionState, len(twins))
	var requests sync.WaitGroup
	for index, twin := range twins {
		requests.Go(func() {
			if twin.Name == s.node.credential.Node {
				states[index] = new(s.node.follower.GetState())
			} else if state, _, err := s.node.askPeer(ctx, twin, stateOnly); err == nil {
				states[index] = &state
			}
		})
	}
	requests.Wait()
	return states
}

func (s rolloutService) GetRollout(ctx context.Context, _ *apiv1.GetRolloutRequest) (*apiv1.GetRolloutResponse, error) {
	response := &apiv1.GetRolloutResponse{}
	barrierContext, cancel := context.WithTimeout(ctx, peerStateTimeout)
	defer cancel()
	if group, err := s.getConfirmedCatalog(barrierContext); err != nil {
		response.CatalogError = errors.Unwrap(err).Error()
	} else {
		for _, entry := range getCatalog(group).Journal {
			response.Journal = append(response.Journal, convertRolloutEntry(entry))
		}
	}
	twins := s.node.Cluster.GetTopology().Nodes
	states := s.askTwins(ctx, twins)
	response.Revision = s.node.getCatalogState().GetHead().Number
	for _, state := range states {
		if state != nil {
			response.Revision = max(response.Revision, state.Number)
		}
	}
	for index, state := range states {
		twin := &apiv1.TwinRevision{Twin: twins[index].Name, Reachable: state != nil, Difference: "does not answer"}
		if state != nil {
			twin.Revision, twin.Difference = state.Number, state.DescribeDifference(response.Revision)
			twin.NeedsAction, twin.Rotation = state.NeedsAction(response.Revision), live.DescribeRotation(*state)
		}
		response.Twins = append(response.Twins, twin)
	}
	return response, nil
}

func convertRolloutEntry(entry catalog.Entry) *apiv1.RolloutEntry {
	return &apiv1.RolloutEntry{
		Revision: entry.Number, Plan: entry.Plan, Time: timestamppb.New(time.UnixMilli(entry.TimeMs)),
		Author: entry.Author, DeliveredBy: entry.DeliveredBy, Devices: entry.Devices, Undo: entry.IsUndo,
		OverwrittenRevision: entry.OverwrittenNumber,
	}
}

func (s rolloutService) GetRevision(
	ctx context.Context, _ *apiv1.GetRevisionRequest,
) (*apiv1.GetRevisionResponse, error) {
	group, err := s.getConfirmedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	state := getCatalog(group)
	if inUse := s.node.follower.GetRevision(); inUse.GetNumber() > state.GetHead().Number {
		return &apiv1.GetRevisionResponse{Revision: inUse.Encode()}, nil
	}
	return &apiv1.GetRevisionResponse{Revision: state.Revision}, nil
}

func (s rolloutService) PublishRevision(
	ctx context.Context, request *apiv1.PublishRevisionRequest,
) (*apiv1.PublishRevisionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	offered, topology, err := s.parseRevision(request.Revision)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	group, err := s.getConfirmedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.node.getRevisionView().CheckOrder(offered); err != nil {
		return nil, connect.NewError(connect.CodeAborted, err)
	}
	if err := s.probeTwins(ctx, topology); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	// The journal takes no revision after a higher one.
	if s.node.follower.GetRevision().GetNumber() < offered.Number {
		s.node.uploadOwnRevision(ctx, group)
	}
	tokenName := api.GetTokenName(ctx)
	switch err := uploadRevision(ctx, group, catalog.NewUpload(offered, "token "+tokenName, false)); {
	case errors.Is(err, catalog.ErrRefused):
		return nil, connect.NewError(connect.CodeAborted, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("the catalog has not confirmed revision %d, which may still come into force: %w",
				offered.Number, err))
	}
	s.node.logger.Info("revision published", "revision", offered.Number, "author", offered.Author, "token", tokenName)
	return &apiv1.PublishRevisionResponse{}, nil
}

// parseRevision verifies a whole revision, and returns it with its topology.
func (s rolloutService) parseRevision(data []byte) (*revision.Revision, config.Topology, error) {
	var settings config.Twin
	offered, err := revision.Parse(data, s.node.credential)
	if err == nil {
		_, err = offered.ListSites(s.node.credential)
	}
	if err == nil {
		err = config.DecodePart(offered, offered.Settings, &settings)
	}
	return offered, settings.Topology, err
}

// probeTwins fails if next moves a twin that answers to an address at which it does not. The twins would lose each
// other, and with that the means to undo it.
func (s rolloutService) probeTwins(ctx context.Context, next config.Topology) error {
	for _, present := range s.node.Cluster.GetTopology().Nodes {
		moved, found := next.FindNode(present.Name)
		if !found || moved.PeerAddress == present.PeerAddress {
			continue
		}
		canReach := func(twin config.Node) bool {
			ctx, cancel := context.WithTimeout(ctx, peerStateTimeout)
			defer cancel()
			_, _, err := s.node.askPeer(ctx, twin, stateOnly)
			return err == nil
		}
		if canReach(present) && !canReach(moved) {
			return fmt.Errorf("%s answers at %s and not at %s; stop it first, or install its directory and restart it",
				present.Name, present.PeerAddress, moved.PeerAddress)
		}
	}
	return nil
}

func (n *Node) registerRevisionMetric() {
	n.api.GetMetricsRegisterer().MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: sitemetrics.Prefix + "twin_differs_from_plan",
		Help: "Whether this twin runs other settings than those of the newest revision that it knows of.",
	}, func() float64 {
		number := max(n.getCatalogState().GetHead().Number, n.follower.GetState().Number)
		if number > 0 && n.follower.GetState().DescribeDifference(max(number, n.Cluster.GetNewestGeneration())) != "" {
			return 1
		}
		return 0
	}))
}
