package twin

import (
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/ledger"
	"twinsync.example/twinsync/internal/shore/twin/legacy"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// legacyRows is the state of a device's rows until it has registered with runs; see package legacy.
type legacyRows struct {
	lanes    [schema.PriorityCount]legacy.Lane
	lineages legacy.Lineages
	// listStart is legacy.Frame.ListStart.
	listStart position.Position
	// refusedRows holds what the owner's spool has stated, for as long as a lane awaits the rows.
	refusedRows []protocol.RefusedRows
}

// migrateLegacyRows moves the device's legacy state to the Store and to its ledger, before request adds its runs. It
// returns the position of index 0 of the former owner's run, or zero if there was none.
func (i *ingester) migrateLegacyRows(device *deviceState, request *registration) (start position.Position) {
	old, owner := device.legacy, &device.owner
	defer func() { device.legacy = nil }()
	if device.info == nil {
		return start
	}
	isSameSpool := request.InstallationID == owner.InstallationID
	i.storeLegacyTimes(device, isSameSpool)
	last := protocol.Run{
		ID: protocol.DeriveRunID(owner.InstallationID, owner.BootCount, owner.BootNonce), Number: owner.BootCount,
		ParentEnd: protocol.RunInterrupted, Lists: []protocol.RunList{{SchemaHash: owner.SchemaHash}},
	}
	var runs []protocol.Run
	for _, listed := range request.Runs {
		// Either side can lack the start's nonce.
		isLast := listed.Number == last.Number && (listed.ID == last.ID || owner.BootNonce == 0 ||
			listed.ID == protocol.DeriveRunID(owner.InstallationID, owner.BootCount, 0))
		if isSameSpool && isLast {
			last = listed
		} else if isSameSpool && listed.Number < last.Number {
			runs, last.FirstIndex = append(runs, listed), listed.FirstIndex
		}
	}
	// An upgraded spool states the first row that it has kept, and can report the loss of earlier ones.
	runs = append(runs, last)
	runs[0].FirstIndex = 0
	for _, listed := range runs {
		start = old.lineages.Locate(owner.lineage, listed.Number, listed.FirstIndex)
		start.Lineage = max(start.Lineage, 1)
		var lanes [schema.PriorityCount]ledger.InheritedLane
		var newestMs int64
		for priority := range lanes {
			lanes[priority] = old.lanes[priority].Inherit(start)
			if listed.ID == last.ID {
				newestMs = max(newestMs, device.lanes[priority].newestMs)
			}
		}
		device.ledger.Inherit(owner.InstallationID, &listed, start.Lineage, &lanes, newestMs)
		if len(old.lineages) == 0 || start.Lineage == 1 && listed.Number < old.lineages.GetFirstBootCount() {
			device.markUnnumberedRuns()
		}
	}
	device.ledger.AddCheckpoint(device.getSettled())
	device.firstCountedRun = position.Position{Lineage: 1, BootCount: request.BootCount}
	if len(old.lineages) > 0 {
		device.firstCountedRun.BootCount = old.lineages.GetFirstBootCount()
	}
	return start.WithIndex(0)
}

// markUnnumberedRuns gives the times that history lacks to the runs that the ledger has inherited so far.
func (d *deviceState) markUnnumberedRuns() {
	var missing [schema.PriorityCount][]ledger.InheritedRows
	for priority := range missing {
		missing[priority] = d.legacy.lanes[priority].ListUnsavedTimes()
	}
	// The second release added both skips and checkpoints. A restore sets only a checkpoint's time.
	d.ledger.MarkUnnumbered(&missing, d.refill.checkpoint.EndIndex > 0)
}

// storeLegacyTimes stores the device's gaps that are not pending. The pending ones are lost unless isSameSpool.
func (i *ingester) storeLegacyTimes(device *deviceState, isSameSpool bool) {
	// This writer is outside of the digest, like the legacy state.
	writer := i.archive.NewWriter()
	i.recorder.MarkLocalChange()
	defer func() { i.workers[0].err = errors.Join(i.workers[0].err, writer.Commit()) }()
	var names []string
	for _, channels := range device.schemas {
		for index := range channels.Channels {
			names = append(names, channels.Channels[index].Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		stream, _ := device.findStream(name)
		for _, times := range device.listLegacyTimes(stream.Channel, i.timeMs) {
			if !times.IsLost && !times.IsUncertain && !isSameSpool {
				times.IsLost, times.IsUncertain = true, true
			}
			if times.IsLost || times.IsUncertain {
				writer.WriteMissingTimes(device.name, name, times)
			}
		}
	}
}

// appendState appends the encoding that readState reads.
func (l *legacyRows) appendState(dst []byte) []byte {
	for priority := range l.lanes {
		dst = l.lanes[priority].Missing.Append(l.lanes[priority].Append(dst))
	}
	return appendList(l.listStart.Append(l.lineages.Append(dst)), l.refusedRows,
		func(dst []byte, rows protocol.RefusedRows) []byte { return rows.AppendFields(dst) })
}

func (d *deviceState) readLegacyState(reader *wire.Reader) {
	for priority := range schema.Priority(schema.PriorityCount) {
		d.readLegacyLane(reader, priority, snapshotVersion)
	}
	d.legacy.lineages, d.legacy.listStart = legacy.ReadLineages(reader), position.Read(reader)
	d.legacy.refusedRows = readList(reader, protocol.ReadRefusedRows)
}

// readReleasedRows reads what follows the lanes in the snapshot of an earlier release.
func (d *deviceState) readReleasedRows(reader *wire.Reader, version uint8) {
	skipReceivedEnd := func() {
		protocol.ReadRowPosition(reader)
		reader.ReadVarint()
	}
	if version == thirdReleaseVersion {
		d.legacy.lineages = legacy.ReadLineagesWithoutParents(reader)
		skipReceivedEnd()
	} else if version > thirdReleaseVersion {
		d.legacy.lineages = legacy.ReadLineages(reader)
		skipReceivedEnd()
		d.legacy.listStart, d.refill.rollbackMs = position.Read(reader), reader.ReadVarint()
		d.legacy.refusedRows = readList(reader, protocol.ReadRefusedRows)
	}
}

// readLegacyLane reads the ledger and the missing rows of a lane whose values are read.
func (d *deviceState) readLegacyLane(source *wire.Reader, priority schema.Priority, version uint8) {
	reader := legacy.LaneReader{
		Reader: source, Schemas: d.schemas, Priority: priority, HasCleanCounts: version > thirdReleaseVersion,
	}
	target := &d.legacy.lanes[priority]
	if version > secondReleaseVersion {
		readLedger := legacy.ReadLedger
		if version == thirdReleaseVersion {
			readLedger = legacy.ReadLedgerOfVersion3
		}
		target.Ledger, target.Missing = readLedger(reader.Reader), reader.ReadMissingRows()
		return
	}
	if version == secondReleaseVersion {
		target.Missing = reader.ReadBacklog(d.refill.checkpoint.TimeMs)
	}
	var asOfMs []int64
	for column := range d.lanes[priority].values {
		asOfMs = append(asOfMs, d.lanes[priority].values[column].AsOfMs)
	}
	target.Ledger = target.Missing.AdoptLiveValues(d.info.Schema, asOfMs)
}
