package spool

import (
	"slices"

	"twinsync.example/twinsync/internal/protocol"
)

// maxRestartCount limits progress.restartTimesMs and progress.sentOnly.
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

// startBoot counts this start.
func (s *Spool) startBoot() {
	if s.boot.Count != 0 {
		s.earlierBoots = append(s.earlierBoots[max(len(s.earlierBoots)+1-protocol.MaxEarlierBootCount, 0):], s.boot)
	}
	s.identity.BootCount++
	random := s.options.InstallationID
	s.boot = protocol.Boot{Count: s.identity.BootCount, Nonce: max(uint32(random^random>>32), 1)}
}

// DescribeBoots returns the BootNonce and the EarlierBoots of a protocol.Register.
func (s *Spool) DescribeBoots() (nonce uint32, earlier []protocol.Boot) {
	return s.boot.Nonce, s.earlierBoots
}

// RecordAcceptance follows shore's acceptance of this start. It notes the rows of earlier starts that shore has
// received and the spool lacks. A live frame leaves before its rows are synced, so only shore knows of them.
func (s *Spool) RecordAcceptance(received protocol.ReceivedEnd) {
	if len(s.earlierBoots) > 0 {
		s.earlierBoots, s.progressChanged = nil, true
	}
	next := slices.IndexFunc(s.files, func(f *file) bool {
		return f.bootCount > received.BootCount || f.bootCount == s.identity.BootCount
	})
	if received.Index <= s.files[next].rows.Start {
		return
	}
	lost := protocol.LostRange{
		FromMs: s.files[next].previousTimeMs + 1, ToMs: received.NewestMs, End: received.RowPosition,
		Start: protocol.RowPosition{BootCount: received.BootCount, Index: s.files[next].rows.Start},
	}
	if next == 0 || s.files[next-1].bootCount != received.BootCount {
		// The disk was rolled back to before that run, or has lost all of its files.
		lost.Start, lost.End = protocol.RowPosition{}, s.locateRow(s.files[next].rows.Start)
		if next > 0 {
			lost.Start = protocol.RowPosition{BootCount: s.files[next-1].bootCount, Index: s.files[next].rows.Start}
		}
	}
	if s.files[next].previousTimeMs == 0 {
		lost.FromMs = 0
	}
	if !slices.ContainsFunc(s.sentOnly, func(other protocol.LostRange) bool { return other.End == lost.End }) {
		s.sentOnly = append(s.sentOnly[max(len(s.sentOnly)+1-maxRestartCount, 0):], lost)
		s.progressChanged = true
	}
}
