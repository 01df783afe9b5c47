package spool

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const maxPendingRangeCount = 256

// deliveryLedger records what shore has yet to learn: the pending rows and the losses. It does no I/O.
type deliveryLedger struct {
	// epoch is the one to which all other fields refer.
	epoch protocol.Epoch
	// pending holds, per lane, a superset of the rows that are not saved at nominal bounds. deliveredRows holds the
	// arguments of MarkDelivered among them.
	pending, deliveredRows [schema.PriorityCount]rangeset.Set
	// laneEnds holds, per lane, the index after this run's last row that has a sample in it, or 0. laneStarts holds
	// the index of the first.
	laneEnds, laneStarts [schema.PriorityCount]uint64
	// refilledRows holds the rows that StartEpoch made pending. It explains a missing row.
	refilledRows rangeset.Range
	// acceptedRunNumber is that of the newest run that shore is known to have accepted, or 0.
	acceptedRunNumber uint64
	// evictedRuns holds a file without rows for each run from acceptedRunNumber on whose files are all deleted.
	evictedRuns []*file
	// checkpoint is the last result of GetCheckpoint.
	checkpoint protocol.Checkpoint
	// lostExtents and lostTimes hold the losses that shore has not saved. lostTimes is from format versions 2 to 5.
	lostExtents []extent
	lostTimes   []protocol.LostRange
	// restartTimesMs is the result of ListRestartTimes.
	restartTimesMs []int64
	losses         lossCounter
	// isModified means that the next sync has to write a progress record.
	isModified bool
}

// lossCounter describes losses to the device's caller.
type lossCounter struct {
	// totalCount counts the lost rows since the spool was created, and recentCount those since Open.
	totalCount, recentCount uint64
	// lastCause is returned by TakeLossError if isUntaken.
	lastCause error
	isUntaken bool
	// hasEarlierLoss means that Open found losses that shore had not saved.
	hasEarlierLoss bool
}

// GetEpoch returns the epoch in which the rows that are not pending are saved, or 0 if there is none yet.
func (d *deliveryLedger) GetEpoch() protocol.Epoch { return d.epoch }

// markPending bridges the rows from fileStart on that have no sample in the lane, so that a slow lane's backlog is one
// range per file.
func (d *deliveryLedger) markPending(lane int, index, fileStart uint64) {
	added, pending := rangeset.Range{Start: index, End: index + 1}, &d.pending[lane]
	if previous := d.laneEnds[lane]; previous > fileStart && pending.Contains(previous-1) {
		added.Start = previous
	}
	pending.Add(added)
	pending.LimitLength(maxPendingRangeCount)
	if d.laneEnds[lane] == 0 {
		d.laneStarts[lane] = index
	}
	d.laneEnds[lane] = added.End
}

// markAllLanesPending adds rows to every lane.
func (d *deliveryLedger) markAllLanesPending(rows rangeset.Range) {
	for lane := range d.pending {
		d.pending[lane].Add(rows)
		d.pending[lane].LimitLength(maxPendingRangeCount)
	}
}

// ListLaneStarts returns, per lane, the index of this run's first row that has a sample in it, or an earlier one.
func (d *deliveryLedger) ListLaneStarts() []uint64 { return d.laneStarts[:] }

// GetPending returns the rows of a lane that are not known to be saved at nominal bounds. The
// result is valid until the next change of the spool.
func (d *deliveryLedger) GetPending(lane schema.Priority) rangeset.Set { return d.pending[lane] }

func (d *deliveryLedger) hasPending(rows rangeset.Range) bool {
	return slices.ContainsFunc(d.pending[:], func(pending rangeset.Set) bool { return pending.CountWithin(rows) > 0 })
}

// findFirstPending returns the lowest index that is pending in any lane, or endIndex.
func (d *deliveryLedger) findFirstPending(endIndex uint64) uint64 {
	for _, pending := range d.pending {
		if len(pending) > 0 {
			endIndex = min(endIndex, pending[0].Start)
		}
	}
	return endIndex
}

// isRefilling reports whether rows that StartEpoch made pending still are. Shore had confirmed them, and later rows
// wait behind them, so no pending row expires meanwhile.
func (d *deliveryLedger) isRefilling() bool { return d.hasPending(d.refilledRows) }

// MarkSaved records that a lane's samples in rows are saved at nominal bounds. The next sync
// persists it; after a crash before that, the rows are pending again.
func (d *deliveryLedger) MarkSaved(lane schema.Priority, rows rangeset.Range) {
	d.pending[lane].Remove(rows)
	d.deliveredRows[lane].Remove(rows)
	d.pending[lane].LimitLength(maxPendingRangeCount)
	d.isModified = true
}

// MarkDelivered records that history has a lane's samples in rows at nominal bounds, although backfill has to repeat
// them. Their loss is then reported to shore, but not counted.
func (d *deliveryLedger) MarkDelivered(lane schema.Priority, rows rangeset.Range) {
	d.deliveredRows[lane].Add(rows)
}

// markLost removes rows from every lane, and queues the pending parts of extents, which describe them. It returns the
// number of rows that any lane has not delivered.
func (d *deliveryLedger) markLost(rows rangeset.Range, extents []extent, cause error) (rowCount uint64) {
	for _, whole := range extents {
		if part, exists := whole.cut(rows, &d.pending); exists {
			part.IsLost = true
			d.lostExtents = append(d.lostExtents, part)
		}
	}
	d.lostExtents, d.isModified = compactExtents(d.lostExtents, maxListLength), true
	var undelivered rangeset.Set
	for lane := range d.pending {
		lost := slices.Clone(d.pending[lane])
		for _, delivered := range d.deliveredRows[lane] {
			lost.Remove(delivered)
		}
		for _, pending := range lost {
			undelivered.Add(pending)
		}
		d.MarkSaved(schema.Priority(lane), rows)
	}
	if rowCount = undelivered.CountWithin(rows); rowCount > 0 {
		d.losses.totalCount += rowCount
		d.losses.recentCount += rowCount
		d.losses.lastCause, d.losses.isUntaken = cause, true
	}
	return rowCount
}

// ListUnreportedLosses returns the lost extents that ConfirmLosses has not been called for.
func (d *deliveryLedger) ListUnreportedLosses() (list []protocol.Extent) {
	for index := range d.lostExtents {
		list = d.lostExtents[index].appendLoss(list)
	}
	return list
}

// ListLostTimes returns such losses without indexes. The result is valid until the next change of the spool.
func (d *deliveryLedger) ListLostTimes() []protocol.LostRange { return d.lostTimes }

// ListRestartTimes returns the protocol.Restart.FirstMs that format version 3 has recorded.
func (d *deliveryLedger) ListRestartTimes() []int64 { return d.restartTimesMs }

// HasUnreportedLosses reports whether shore has yet to save the report of any loss.
func (d *deliveryLedger) HasUnreportedLosses() bool { return len(d.lostExtents)+len(d.lostTimes) > 0 }

// HasUnreportedLoss reports whether such a loss overlaps or touches rows.
func (d *deliveryLedger) HasUnreportedLoss(rows rangeset.Range) bool {
	return slices.ContainsFunc(d.lostExtents, func(lost extent) bool {
		return lost.GetRows().End >= rows.Start && lost.Start <= rows.End
	})
}

// HasManyUnreportedLosses reports whether a Reader should wait. Further losses would soon have to be joined, with the
// intact rows between them.
func (d *deliveryLedger) HasManyUnreportedLosses() bool { return len(d.lostExtents) >= maxListLength/2 }

// ConfirmLosses records that shore has saved the lost ones among extents, and times. A loss that has grown since it was
// stated stays unreported.
func (d *deliveryLedger) ConfirmLosses(extents []protocol.Extent, times []protocol.LostRange) {
	d.lostExtents = slices.DeleteFunc(d.lostExtents, func(lost extent) bool {
		// One statement has all parts of a loss.
		stated := lost.appendLoss(nil)[0]
		return slices.ContainsFunc(extents, func(saved protocol.Extent) bool {
			return reflect.DeepEqual(saved, stated)
		})
	})
	d.lostTimes = slices.DeleteFunc(d.lostTimes, func(lost protocol.LostRange) bool {
		return slices.Contains(times, lost)
	})
	d.isModified = true
}

// IsSettledBefore reports whether shore has saved each row below endIndex, or the report of its loss.
func (d *deliveryLedger) IsSettledBefore(endIndex uint64) bool {
	return d.findFirstPending(endIndex) >= endIndex && !d.HasUnreportedLoss(rangeset.Range{End: endIndex})
}

// GetLostRowCount returns the number of unsaved rows that the spool has lost since it was created.
func (d *deliveryLedger) GetLostRowCount() uint64 { return d.losses.totalCount }

// GetLossSinceOpen returns the number of unsaved rows that were lost since Open, and an error that wraps the last
// cause: ErrFull, ErrWrite or ErrDamaged. Losses that an earlier start left unreported give an error without a count.
func (d *deliveryLedger) GetLossSinceOpen() (rowCount uint64, err error) {
	if d.losses.recentCount > 0 {
		err = fmt.Errorf("%d rows were lost: %w", d.losses.recentCount, d.losses.lastCause)
	} else if d.losses.hasEarlierLoss {
		err = errors.New("rows were lost from the spool before this start")
	}
	return d.losses.recentCount, err
}

// TakeLossError describes, once, a loss that no call has returned: one that Open, a Reader or
// StartEpoch found.
func (d *deliveryLedger) TakeLossError() error {
	if !d.losses.isUntaken {
		return nil
	}
	d.losses.isUntaken = false
	return fmt.Errorf("rows were lost: %w", d.losses.lastCause)
}
