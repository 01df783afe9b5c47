package spool

import (
	"cmp"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/protocol"
)

// maxRestartCount limits progress.restartTimesMs, progress.sentOnly and progress.unsynced.
const maxRestartCount = 8

// keptBootCount is the number of leading progress.earlierBoots that no later start displaces. They include the newest
// start of which shore can have rows, without which it assumes a rollback.
const keptBootCount = protocol.MaxEarlierBootCount / 2

// ListRestartTimes returns the protocol.Restart.FirstMs that earlier releases have recorded.
func (s *Spool) ListRestartTimes() []int64 { return s.restartTimesMs }

// GetCleanFromCount returns the CleanFromCount of a protocol.Register.
func (s *Spool) GetCleanFromCount() uint64 { return s.cleanFromCount }

// startBoot counts this start. isClosed means that the previous one closed the spool.
func (s *Spool) startBoot(isClosed bool) {
	if s.boot.Count != 0 && (!s.isUnregistered || len(s.earlierBoots) < protocol.MaxEarlierBootCount) {
		s.earlierBoots = append(s.earlierBoots, s.boot)
	}
	if len(s.earlierBoots) > protocol.MaxEarlierBootCount {
		s.earlierBoots = slices.Delete(s.earlierBoots, keptBootCount, keptBootCount+1)
	}
	s.identity.BootCount++
	random := s.options.InstallationID
	s.boot = protocol.Boot{Count: s.identity.BootCount, Nonce: max(uint32(random^random>>32), 1)}
	s.isUnregistered = true
	if !isClosed {
		s.cleanFromCount, s.run.hasUnrecordedRestart = s.boot.Count, true
	}
}

// RelistEarlierBoots must precede StartEpoch. It lists the last starts up to newestCount, that of the newest one that
// the epoch knows, or else the oldest. The epoch need not know the start that was accepted last. 0 changes nothing.
func (s *Spool) RelistEarlierBoots(newestCount uint64) {
	var boots []protocol.Boot
	for _, f := range s.files {
		if f.bootNonce != 0 && f.bootCount < s.boot.Count && (f.bootCount <= newestCount || len(boots) == 0) {
			boots = append(boots, protocol.Boot{Count: f.bootCount, Nonce: f.bootNonce})
		}
	}
	if boots = slices.Compact(boots); len(boots) > 0 && newestCount != 0 {
		s.earlierBoots = boots[max(len(boots)-keptBootCount, 0):]
	}
}

// DescribeBoots returns the BootNonce and the EarlierBoots of a protocol.Register.
func (s *Spool) DescribeBoots() (nonce uint32, earlier []protocol.Boot) {
	return s.boot.Nonce, s.earlierBoots
}

// RecordRegistration must precede each protocol.Register, which shore can accept after this start has ended.
func (s *Spool) RecordRegistration() error {
	if !s.isUnregistered {
		return nil
	}
	s.isUnregistered = false
	return s.writeProgress()
}

// GetStartTimes returns the StartTimes of a protocol.Register.
func (s *Spool) GetStartTimes() (times protocol.StartTimes) {
	firstPending := s.GetFirstPending()
	for _, f := range s.files {
		if f.bootCount < s.identity.BootCount && f.rows.End > firstPending {
			times.EarlierRowsLastMs = max(times.EarlierRowsLastMs, f.lastTimeMs)
		}
	}
	if !s.run.hasProvisionalRows {
		times.FirstRowMs = s.run.firstTimeMs
	}
	return times
}

// recordPowerLoss notes that the previous run can have sent rows that did not reach the disk, if its host stopped
// with it. Only shore knows whether it did, and says so when it accepts a later start.
func (s *Spool) recordPowerLoss(isClosed bool) {
	previousID := s.hostBootID
	s.hostBootID = s.options.HostBootID
	if isClosed || previousID == 0 || s.hostBootID == 0 || previousID == s.hostBootID {
		return
	}
	// A run that was cut off from shore at its last row has sent no later one.
	if s.liveLimitMs <= s.previousTimeMs {
		return
	}
	s.unsynced = appendOrJoin(s.unsynced, protocol.LostRange{
		FromMs: cmp.Or(s.previousTimeMs, s.liveLimitMs-1) + 1, ToMs: s.liveLimitMs,
		Start: protocol.RowPosition{BootCount: s.identity.BootCount, Index: s.endIndex},
		End:   protocol.RowPosition{BootCount: s.identity.BootCount, Index: s.endIndex + 1},
	})
}

// appendOrJoin appends lost, and joins the two oldest ranges beyond maxRestartCount. The intact rows between those
// read as lost until they are saved.
func appendOrJoin(list []protocol.LostRange, lost protocol.LostRange) []protocol.LostRange {
	if len(list) >= maxRestartCount {
		joinLostRange(&list[1], list[0])
		list = list[1:]
	}
	return append(list, lost)
}

// RecordAcceptance follows shore's acceptance of this start. It reports the rows of earlier starts that shore has
// received and the spool lacks. A live frame leaves before its rows are synced, so only shore knows of them.
func (s *Spool) RecordAcceptance(received protocol.ReceivedEnd) {
	if len(s.earlierBoots) > 0 || len(s.unsynced) > 0 {
		// Until a file records this start, the next one lists the same starts, by which shore recognizes it.
		if s.unsynced = nil; s.writer != nil {
			s.earlierBoots = nil
		}
		// Frames follow at once, so later starts must list this one even after a kill. The next sync repeats a failure.
		defer func() { _ = s.writeProgress() }()
	}
	next := slices.IndexFunc(s.files, func(f *file) bool {
		return f.bootCount > received.BootCount || f.bootCount == s.identity.BootCount
	})
	// The rows are this start's own if the late registration of an earlier one has replaced it for a while.
	if received.Index <= s.files[next].rows.Start || received.BootCount == s.identity.BootCount {
		return
	}
	lost := protocol.LostRange{
		FromMs: s.files[next].previousTimeMs + 1, ToMs: received.NewestMs, End: received.RowPosition,
		Start: protocol.RowPosition{BootCount: received.BootCount, Index: s.files[next].rows.Start},
	}
	if next == 0 || s.files[next-1].bootCount != received.BootCount || received.Index == protocol.AbandonedIndex {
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
		s.sentOnly = appendOrJoin(s.sentOnly, lost)
		// Shore has them in one lane, and the others can have lagged.
		s.addLostRange(lost)
	}
}

// ReadHostBootID returns the Options.HostBootID of this host, or 0 on a system other than Linux.
func ReadHostBootID() uint32 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // The checksum of no bytes is 0.
	return crc32.Checksum(id, checksumTable)
}

// ReadHostUptime returns the Options.HostUptime of this host.
func ReadHostUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // It fails only for an unknown clock.
	return time.Duration(uptime.Nano())
}
