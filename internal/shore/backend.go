package shore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/twin"
)

// directory is an immutable view of where sites are, so that a request takes no lock to find one.
type directory struct {
	topology   config.Topology
	placements []api.Placement
	groups     map[string]*cluster.Group
	// removedGroups holds the replicas of removed sites, also those that are moving away.
	removedGroups []*cluster.Group
	// hasMovingReplica means that groups depends on the readiness of a replica.
	hasMovingReplica bool
}

// newDirectory leaves out a replica that has moved and can no longer serve. It is deleted only
// later, and requests for its site must be forwarded meanwhile.
func newDirectory(nodeName string, topology config.Topology, groups []*cluster.Group) *directory {
	result := &directory{topology: topology, groups: map[string]*cluster.Group{}}
	stored, indexes := topology.ListStoredSites(), map[string]int{}
	for index, site := range stored {
		indexes[site.Name] = index
	}
	for _, group := range groups {
		index, isStored := indexes[group.Site()]
		isPlanned := isStored && index < len(topology.Sites)
		isPlaced := isStored && slices.Contains(stored[index].Replicas, nodeName)
		result.hasMovingReplica = result.hasMovingReplica || isPlanned && !isPlaced
		if isPlanned && (isPlaced || group.GetSummary().Ready) {
			result.groups[group.Site()] = group
		} else if isStored && !isPlanned {
			result.removedGroups = append(result.removedGroups, group)
		}
	}
	for _, site := range topology.Sites {
		placement := api.Placement{Site: site.Name}
		for _, name := range site.Replicas {
			node, _ := topology.FindNode(name)
			placement.URLs = append(placement.URLs, node.GetAPIURL())
		}
		result.placements = append(result.placements, placement)
	}
	slices.SortFunc(result.placements, func(a, b api.Placement) int { return cmp.Compare(a.Site, b.Site) })
	return result
}

func getMachine(group *cluster.Group) *Machine { return group.StateMachine().(*Machine) }

// ListSites implements server.Backend.
func (n *Node) ListSites() []api.Placement { return n.directory.Load().placements }

// ListUnreadyRemovedSites implements server.Backend.
func (n *Node) ListUnreadyRemovedSites() (sites []*apiv1.SiteError) {
	current := n.directory.Load()
	for _, group := range current.removedGroups {
		site, _ := current.topology.FindStoredSite(group.Site())
		if !slices.Contains(site.Replicas, n.credential.Node) {
			sites = append(sites, &apiv1.SiteError{Site: group.Site(), Reason: fmt.Sprintf(
				"the site is removed, and replica %s is still moving to another twin", n.credential.Node)})
		} else if status := group.Status(); !status.Ready {
			sites = append(sites, &apiv1.SiteError{Site: group.Site(), Reason: fmt.Sprintf(
				"the site is removed, and its copy on %s is not ready: %s", n.credential.Node, status.Reason)})
		}
	}
	return sites
}

// GetReplica implements server.Backend.
func (n *Node) GetReplica(site string) (api.Replica, bool) {
	group, found := n.directory.Load().groups[site]
	return apiReplica{Group: group, node: n}, found
}

func (n *Node) findLinkSite(site string) (dtls.Site, bool) {
	group, found := n.directory.Load().groups[site]
	return linkSite{group, n}, found
}

// apiReplica adapts a group to server.Replica.
type apiReplica struct {
	*cluster.Group
	node *Node
}

func (r apiReplica) GetTwin() *twin.Site { return getMachine(r.Group).Twin }

func (r apiReplica) NowMs() (int64, bool) { return r.GetMaxTimeMs() }

func (r apiReplica) Barrier(ctx context.Context) error { return markForwarding(r.Group.Barrier(ctx)) }

func (r apiReplica) ConfirmQuorum(ctx context.Context) error {
	return markForwarding(r.Group.ConfirmQuorum(ctx))
}

// markForwarding adds to a barrier's error whether a peer can take the request.
func markForwarding(err error) error {
	if errors.Is(err, cluster.ErrDiskSlow) || errors.Is(err, cluster.ErrCutOff) {
		return fmt.Errorf("%w; %w", err, live.ErrUsePeer)
	}
	if errors.Is(err, cluster.ErrPeerReady) {
		return fmt.Errorf("%w; %w", err, live.ErrPeerReady)
	}
	return err
}

func (r apiReplica) Propose(command []byte) error {
	r.Group.Propose(WrapTwinCommand(command))
	return nil
}

func (r apiReplica) GetStatus() *apiv1.ReplicaStatus {
	status := r.Status()
	result := &apiv1.ReplicaStatus{
		Node:          r.node.credential.Node,
		Role:          status.Role,
		Leader:        status.Leader,
		Ready:         status.Ready,
		Reason:        status.Reason,
		Term:          status.Term,
		CommitIndex:   status.CommitIndex,
		AppliedIndex:  status.AppliedIndex,
		VerifiedIndex: status.VerifiedIndex,
		OutvotedCount: status.OutvotedCount,
	}
	if status.Era != 0 {
		nowMs, _ := r.Group.NowMs()
		result.ClockOffset = durationpb.New(time.Duration(r.node.Clock.NowMs()-nowMs) * time.Millisecond)
	}
	redundancy := r.node.Cluster.GetRedundancy(r.Site())
	result.MissingTwins = redundancy.MissingTwins
	for _, path := range redundancy.BrokenPaths {
		result.BrokenPaths = append(result.BrokenPaths, &apiv1.BrokenPath{Source: path.Source, Twin: path.Twin})
	}
	result.StalledGateways = listNodeNames(r.node.link.ListStalledGateways(r.Site()))
	result.IncompatibleGateways = listNodeNames(r.node.link.ListIncompatibleGateways(r.Site()))
	result.Capabilities = describeCapabilities(r.Group)
	for _, member := range status.Members {
		result.Members = append(result.Members, &apiv1.Member{Node: member.Node, Learner: member.Learner})
	}
	return result
}

func listNodeNames(gateways []pki.Name) (names []string) {
	for _, gateway := range gateways {
		names = append(names, gateway.Node)
	}
	return names
}

// linkSite adapts a group to transport.Site.
type linkSite struct {
	group *cluster.Group
	node  *Node
}

func (s linkSite) Propose(command []byte) {
	if !s.node.awaitsConfig(s.group) {
		s.node.load.proposeByPriority(command, func(part []byte) { s.group.Propose(WrapLinkCommand(part)) })
	}
}

// emptyDemux is that of a replica without data. It never changes.
var emptyDemux = receive.NewDemux()

func (s linkSite) GetDemux() *receive.Demux {
	if !s.group.GetSummary().HasAgreedState {
		return emptyDemux
	}
	return getMachine(s.group).Demux
}

func (s linkSite) GetState() link.ReplicaState {
	timeMs, era, isTimeValid := s.group.GetEraTime()
	summary := s.group.GetSummary()
	status := cluster.Status{Ready: summary.Ready, IsLeader: summary.IsLeader, Era: era}
	state := GetLinkState(status, timeMs, isTimeValid)
	state.Ready = state.Ready && !s.node.awaitsConfig(s.group)
	return state
}
