package spool

// maxRestartCount limits progress.restartTimesMs.
const maxRestartCount = 8

// ListRestartTimes returns the times of the first rows of the last runs that found the spool new or not closed.
// Rows of unknown number can be missing before each.
func (s *Spool) ListRestartTimes() []int64 { return s.restartTimesMs }

// recordRestart notes the final time of this run's first row.
func (s *Spool) recordRestart(firstMs int64) {
	if s.run.hasUnrecordedRestart {
		s.run.hasUnrecordedRestart = false
		s.restartTimesMs = append(s.restartTimesMs[max(len(s.restartTimesMs)+1-maxRestartCount, 0):], firstMs)
		s.progressChanged = true
	}
}
