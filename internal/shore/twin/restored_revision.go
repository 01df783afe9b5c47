package twin

// GetRestoredRevision returns the revision of the backup that the site was restored from, until the site has committed
// a successor of it. Otherwise it returns 0.
func (s *Site) GetRestoredRevision() uint64 {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.policy.stored == nil {
		return 0
	}
	return s.policy.stored.Restored.Revision
}
