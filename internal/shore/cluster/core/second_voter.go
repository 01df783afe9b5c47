package core

import (
	"slices"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// The only voter after a restore or a forced recovery cannot tell whether its disk is old, and another node has joined
// it and saved entries since. So one node, which is chosen before the first start, must both answer and join first.

// ChooseSecondVoters makes that choice for each log of the stopped node called name that lacks one. It prefers a node
// that can start at once, because it is the first replica of no site and so restores none. configured is the node's
// Options.Topology.
func ChooseSecondVoters(disk *storage.Disk, name string, configured topology.Topology) error {
	chosen, err := chooseTopology(configured, disk.Topology)
	if err != nil {
		return err
	}
	resolved := chosen.WithoutCatalog().Resolve().WithCatalog()
	restoresNoSite := func(node string) bool {
		return !slices.ContainsFunc(resolved.Sites, func(site topology.Site) bool { return site.Replicas[0] == node })
	}
	for _, log := range disk.GetLogs() {
		if !slices.Equal(log.Snapshot.Membership.Voters, []uint64{log.MemberID}) || log.GetSecondVoter() != "" {
			continue
		}
		site, _ := resolved.FindStoredSite(log.Site)
		others := slices.DeleteFunc(slices.Clone(site.Replicas), func(other string) bool { return other == name })
		if len(others) > 0 {
			log.SetSecondVoter(others[max(slices.IndexFunc(others, restoresNoSite), 0)])
		}
	}
	return nil
}

// mayBeSecondVoter reports whether the node called name can be the first to join this replica, the only voter. If the
// chosen node has lost its part in the site, any replica can, and so all must answer.
func (r *replica) mayBeSecondVoter(name string) bool {
	names, chosen := r.getReplicaNames(), r.log.GetSecondVoter()
	return name != r.node.options.Name && slices.Contains(names, name) &&
		(name == chosen || !slices.Contains(names, chosen))
}
