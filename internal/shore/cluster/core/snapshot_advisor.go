package core

// SnapshotAdvisor is a StateMachine that can put off the periodic snapshots, unless Options.SnapshotInterval is set.
type SnapshotAdvisor interface {
	// IsSnapshotWorthwhile compares the cost of applying the entries since the last snapshot again with that of a new
	// one. It can run concurrently with any other method, and must not block.
	IsSnapshotWorthwhile() bool
}

func (s *snapshotter) isWorthwhile() bool {
	advisor, isAdvisor := s.replica.applier.machine.(SnapshotAdvisor)
	return !isAdvisor || s.replica.node.options.SnapshotInterval != defaultSnapshotInterval ||
		advisor.IsSnapshotWorthwhile()
}
