package spool

import (
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool/spoolpb"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// appendMessage appends a record whose body is formatVersion and message.
func appendMessage(dst []byte, kind byte, message proto.Message) []byte {
	// The messages have no string or required field, so each is valid.
	record, _ := proto.MarshalOptions{}.MarshalAppend(append(beginRecord(dst, kind), formatVersion), message)
	return finishRecord(record, len(dst))
}

// parseMessage reads the body of a record that appendMessage has written.
func parseMessage(body []byte, message proto.Message) error {
	if len(body) == 0 {
		return errors.New("the record has no spool version")
	} else if body[0] != formatVersion {
		return fmt.Errorf("spool version %d is not supported: this build reads versions %d to %d", body[0],
			oldestFormatVersion, formatVersion)
	}
	return proto.Unmarshal(body[1:], message)
}

func (l *rowLog) appendHeader(dst []byte) []byte {
	return appendMessage(dst, kindHeader, &spoolpb.Header{
		File: l.encodeFileInfo(l.getActiveFile()), Schema: l.getActiveFile().schema.Append(nil),
		PreviousExtents: encodeExtents(l.previousExtents),
	})
}

func (l *rowLog) encodeFileInfo(f *file) *spoolpb.FileInfo {
	var lists []*spoolpb.RunList
	for _, list := range f.earlierLists {
		lists = append(lists, &spoolpb.RunList{FirstIndex: list.FirstIndex, SchemaHash: list.SchemaHash[:]})
	}
	return &spoolpb.FileInfo{
		EarlierLists:   lists,
		InstallationId: l.installationID, Scope: f.scope, ListStart: f.listStart, CreatedAtNs: uint64(f.createdAt),
		Run: &spoolpb.Run{
			Id: uint64(f.run.ID), ParentId: uint64(f.run.ParentID), Number: f.run.Number, FirstIndex: f.run.FirstIndex,
			IsParentInterrupted: f.run.ParentEnd != protocol.RunClosed, PowerLossEpoch: uint64(f.run.powerLossEpoch),
		},
	}
}

func decodeFileInfo(info *spoolpb.FileInfo) fileInfo {
	stored := info.GetRun()
	decoded := fileInfo{
		scope: info.GetScope(), listStart: info.GetListStart(), createdAt: decodeUptime(info.GetCreatedAtNs()),
		run: run{powerLossEpoch: protocol.Epoch(stored.GetPowerLossEpoch()), Run: protocol.Run{
			ID: protocol.RunID(stored.GetId()), ParentID: protocol.RunID(stored.GetParentId()),
			Number: stored.GetNumber(), FirstIndex: stored.GetFirstIndex(),
		}},
	}
	for _, list := range info.GetEarlierLists() {
		earlier := protocol.RunList{FirstIndex: list.GetFirstIndex()}
		copy(earlier.SchemaHash[:], list.GetSchemaHash())
		decoded.earlierLists = append(decoded.earlierLists, earlier)
	}
	if stored.GetIsParentInterrupted() {
		decoded.run.ParentEnd = protocol.RunInterrupted
	}
	return decoded
}

func decodeUptime(nanoseconds uint64) time.Duration {
	return time.Duration(min(nanoseconds, math.MaxInt64/2))
}

func (s *Spool) appendProgress(dst []byte) []byte {
	records := appendMessage(dst, kindProgress, &spoolpb.Progress{
		File: s.log.encodeFileInfo(s.log.getActiveFile()), EndIndex: s.log.endIndex, UptimeNs: uint64(s.log.uptime),
		Extents: encodeExtents(s.log.getActiveFile().extents), EvictedExtents: encodeExtents(s.log.evictedExtents),
		Ledger: s.encodeLedger(&s.log), Shifts: encodeShifts(s.shifts.recent),
		LiveLimitMs: s.live.limitMs, EarlierEpochsLiveMs: s.live.earlierEpochsMs,
		DisputedRows: encodeIndexes(s.disputedRows), HostBootId: s.options.HostBootID,
		Era: uint32(s.leads.era), EraStart: s.leads.startIndex,
	})
	s.progressSize = len(records) - len(dst)
	return records
}

// applyProgress restores all of progress but what it says of its own file.
func (s *Spool) applyProgress(progress *spoolpb.Progress) {
	s.log.endIndex, s.log.uptime = min(progress.GetEndIndex(), maxRowIndex), decodeUptime(progress.GetUptimeNs())
	s.log.evictedExtents = decodeExtents(progress.GetEvictedExtents())
	s.deliveryLedger = decodeLedger(progress.GetLedger(), s.log.endIndex)
	s.shifts.recent = decodeShifts(progress.GetShifts())
	s.live = liveTimes{
		newestMs: progress.GetLiveLimitMs(), limitMs: progress.GetLiveLimitMs(),
		earlierEpochsMs: progress.GetEarlierEpochsLiveMs(),
	}
	s.leads = eraRows{clock.Era(progress.GetEra()), progress.GetEraStart()}
	s.disputedRows = decodeIndexes(progress.GetDisputedRows(), maxRowIndex, maxListLength)
}

func (d *deliveryLedger) encodeLedger(log *rowLog) *spoolpb.Ledger {
	ledger := &spoolpb.Ledger{
		Epoch: uint64(d.epoch), LostExtents: encodeExtents(d.lostExtents), LostRowCount: d.losses.totalCount,
		RefillStart: d.refilledRows.Start, RefillEnd: d.refilledRows.End, AcceptedRunNumber: d.acceptedRunNumber,
		RestartTimesMs: d.restartTimesMs,
	}
	for _, pending := range d.pending {
		ledger.Pending = append(ledger.Pending, &spoolpb.IndexSet{Bounds: encodeIndexes(pending)})
	}
	for _, lost := range d.lostTimes {
		ledger.LostTimes = append(ledger.LostTimes, &spoolpb.TimeRange{FromMs: lost.FromMs, ToMs: lost.ToMs})
	}
	for _, f := range d.evictedRuns {
		ledger.EvictedRuns = append(ledger.EvictedRuns,
			&spoolpb.EvictedRun{File: log.encodeFileInfo(f), SchemaHash: f.schemaHash[:]})
	}
	return ledger
}

func decodeLedger(ledger *spoolpb.Ledger, endIndex uint64) deliveryLedger {
	d := deliveryLedger{
		epoch: protocol.Epoch(ledger.GetEpoch()), lostExtents: decodeExtents(ledger.GetLostExtents()),
		refilledRows:      rangeset.Range{Start: ledger.GetRefillStart(), End: ledger.GetRefillEnd()},
		acceptedRunNumber: ledger.GetAcceptedRunNumber(), restartTimesMs: ledger.GetRestartTimesMs(),
		losses: lossCounter{totalCount: ledger.GetLostRowCount()},
	}
	for lane, pending := range ledger.GetPending()[:min(len(ledger.GetPending()), schema.PriorityCount)] {
		d.pending[lane] = decodeIndexes(pending.GetBounds(), endIndex, maxPendingRangeCount)
	}
	for index := range d.lostExtents {
		d.lostExtents[index].IsLost = true
	}
	d.lostExtents = joinExtents(d.lostExtents, maxListLength, anyJoinCost)
	for _, lost := range ledger.GetLostTimes() {
		d.lostTimes = append(d.lostTimes, protocol.LostRange{FromMs: lost.GetFromMs(), ToMs: lost.GetToMs()})
	}
	for _, stored := range ledger.GetEvictedRuns() {
		f := &file{fileInfo: decodeFileInfo(stored.GetFile())}
		copy(f.schemaHash[:], stored.GetSchemaHash())
		d.addEvictedRun(f)
	}
	d.losses.hasEarlierLoss = d.HasUnreportedLosses()
	return d
}

func encodeIndexes(set rangeset.Set) (bounds []uint64) {
	for _, indexes := range set {
		bounds = append(bounds, indexes.Start, indexes.End)
	}
	return bounds
}

func decodeIndexes(bounds []uint64, maxEnd uint64, maxLength int) (set rangeset.Set) {
	for ; len(bounds) >= 2; bounds = bounds[2:] {
		set.Add(rangeset.Range{Start: bounds[0], End: min(bounds[1], maxEnd)})
	}
	set.LimitLength(maxLength)
	return set
}

func encodeExtents(list []extent) (encoded []*spoolpb.Extent) {
	for index := range list {
		e := &list[index]
		lengths := make([]uint64, schema.PriorityCount)
		for lane := range lengths {
			lengths[lane] = e.GetLaneRows(schema.Priority(lane)).Count()
		}
		encoded = append(encoded, &spoolpb.Extent{
			Start: e.Start, LaneLengths: lengths, MinMs: e.MinMs, DurationMs: e.MaxMs - e.MinMs,
			Channels: encodeIndexes(e.Channels), IsRefused: e.IsRefused, IsUncertain: e.IsUncertain,
			IsProvisional: e.isProvisional, IsUnordered: e.isUnordered, RowCount: e.rowCount, RunNumber: e.runNumber,
			ListStart: e.listStart, IsEstimated: e.IsEstimated, EmptyRows: encodeIndexes(e.emptyRows),
			SparseChannels: encodeIndexes(e.sparseChannels),
		})
	}
	return encoded
}

func decodeExtents(encoded []*spoolpb.Extent) (list []extent) {
	for _, stored := range encoded {
		e := extent{
			Extent: protocol.Extent{
				Start: min(stored.GetStart(), maxRowIndex),
				MinMs: stored.GetMinMs(), MaxMs: stored.GetMinMs() + stored.GetDurationMs(),
				Channels:  decodeIndexes(stored.GetChannels(), schema.MaxChannelCount, protocol.MaxChannelRangeCount),
				IsRefused: stored.GetIsRefused(), IsUncertain: stored.GetIsUncertain(),
				IsEstimated: stored.GetIsEstimated(),
			},
			runNumber: stored.GetRunNumber(), listStart: stored.GetListStart(), rowCount: stored.GetRowCount(),
			isProvisional: stored.GetIsProvisional(), isUnordered: stored.GetIsUnordered(),
			sparseChannels: decodeIndexes(stored.GetSparseChannels(), schema.MaxChannelCount,
				protocol.MaxChannelRangeCount),
		}
		// A longer list would be widened.
		if bounds := stored.GetEmptyRows(); len(bounds) <= 2*maxEmptyRangeCount {
			e.emptyRows = decodeIndexes(bounds, maxRowIndex, maxEmptyRangeCount)
		}
		for lane, length := range stored.GetLaneLengths() {
			if lane < len(e.Ends) && length > 0 {
				e.Ends[lane] = e.Start + min(length, maxRowIndex)
			}
		}
		list = append(list, e)
	}
	return list
}

func encodeShifts(shifts []timeShift) (encoded []*spoolpb.TimeShift) {
	for _, shift := range shifts {
		stored := &spoolpb.TimeShift{EndIndex: shift.endIndex, ShiftMs: shift.shiftMs, IsEstimate: shift.isEstimate}
		if shift != newTimeShift(shift.endIndex, shift.shiftMs, shift.isEstimate) {
			stored.FromMs, stored.ToMs = new(shift.fromMs), new(shift.toMs)
		}
		encoded = append(encoded, stored)
	}
	return encoded
}

func decodeShifts(encoded []*spoolpb.TimeShift) (shifts []timeShift) {
	for _, stored := range encoded {
		shift := newTimeShift(stored.GetEndIndex(), stored.GetShiftMs(), stored.GetIsEstimate())
		if stored.FromMs != nil {
			shift.fromMs, shift.toMs = stored.GetFromMs(), stored.GetToMs()
		}
		shifts = append(shifts, shift)
	}
	return shifts
}
