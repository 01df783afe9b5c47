package ledger

import (
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	modelChannelCount = 4
	modelStartMs      = 1_000_000_000
	// delayedChannel has timestamps of its own, which trail the others by modelDelayMs.
	delayedChannel, modelDelayMs = 1, 3050
)

var (
	modelList = expect.Must(schema.New([]schema.Channel{
		{Name: "fast"}, {Name: "delayed"}, {Name: "slow"}, {Name: "low", Priority: schema.Low},
	}))
	modelLanes = []schema.Priority{schema.High, schema.Low}
)

// modelDevice writes rows, and makes the statements of docs/format/device-protocol.md to a Ledger.
type modelDevice struct {
	random *rand.Rand
	ledger Ledger
	// hasRoughLosses is Archive.HasRoughLosses.
	hasRoughLosses bool
	// stored holds the times that the ledger has archived, by channel.
	stored map[string][]history.MissingTimes
	// written holds all rows, and spool those of the present disk by index.
	written, spool []*modelRow
	runs           []protocol.Run
	// acceptedCount is the number of runs that shore has accepted, and start the position of the last of them.
	acceptedCount int
	start         position.Position
	nowMs         int64
	// liveEnds follows each lane's rows in live frames.
	liveEnds       [schema.PriorityCount]uint64
	hasSteppedBack bool
}

func (d *modelDevice) getRun() *protocol.Run { return &d.runs[len(d.runs)-1] }

func (d *modelDevice) getEnd() uint64 { return uint64(len(d.spool)) }

func (d *modelDevice) writeRow() {
	d.nowMs += 100
	row := &modelRow{runNumber: d.getRun().Number, index: d.getEnd(), timeMs: d.nowMs}
	switch d.random.IntN(10) {
	case 0:
		row.isRefused, row.isSampled[0], row.timeMs = true, true, 1000+d.random.Int64N(modelStartMs/2)
	case 1, 2, 3:
		row.isSampled[delayedChannel], row.timeMs = true, d.nowMs-modelDelayMs
	default:
		row.isSampled = [...]bool{true, false, d.random.IntN(8) == 0, d.random.IntN(3) == 0}
	}
	d.written, d.spool = append(d.written, row), append(d.spool, row)
}

// restart begins a run. A power loss takes some of the last rows of the present one.
func (d *modelDevice) restart() {
	run := protocol.Run{ID: protocol.RunID(len(d.runs) + 1), ParentID: protocol.RunID(len(d.runs))}
	if len(d.runs) > 0 && d.random.IntN(2) == 0 {
		run.ParentEnd = protocol.RunInterrupted
		end := max(d.getRun().FirstIndex, d.getEnd()-min(d.getEnd(), d.random.Uint64N(8)))
		for _, row := range d.spool[end:] {
			row.isDestroyed = true
		}
		d.spool = d.spool[:end]
	}
	if d.nowMs += 2 * modelDelayMs; d.random.IntN(8) == 0 {
		d.nowMs, d.hasSteppedBack = d.nowMs-10_033, true
	}
	run.Number, run.FirstIndex = uint64(run.ID), d.getEnd()
	run.Lists = []protocol.RunList{{FirstIndex: run.FirstIndex, SchemaHash: modelList.Hash}}
	d.runs, d.liveEnds = append(d.runs, run), [...]uint64{run.FirstIndex, run.FirstIndex, run.FirstIndex}
}

func (d *modelDevice) register() {
	if d.acceptedCount < len(d.runs) {
		d.start, _ = d.ledger.AddRegistration(&protocol.Register{Runs: d.runs}, d.nowMs)
		d.acceptedCount = len(d.runs)
		d.statePending()
	}
}

func hasLaneSample(row *modelRow, lane schema.Priority) bool {
	return slices.ContainsFunc(modelList.Lanes[lane].Indexes, func(channel int) bool { return row.isSampled[channel] })
}

func isPending(row *modelRow, lane schema.Priority) bool {
	return hasLaneSample(row, lane) && !row.isSaved[lane] && !row.isLost
}

// listExtents returns one extent per run for the accepted samples of the unsaved rows, and one per refused row.
func listExtents(rows []*modelRow, isLost bool) (list []protocol.Extent) {
	open, runNumber := -1, uint64(0)
	for _, row := range rows {
		extent := protocol.Extent{
			Start: row.index, MinMs: row.timeMs, MaxMs: row.timeMs, IsRefused: row.isRefused, IsLost: isLost,
		}
		for _, lane := range modelLanes {
			if isPending(row, lane) {
				extent.Ends[lane] = row.index + 1
			}
		}
		switch {
		case extent.GetRows().Count() == 0:
		case row.isRefused:
			extent.Channels = rangeset.Set{{End: 1}}
			list = append(list, extent)
		case runNumber == row.runNumber:
			list[open].Join(&extent)
		default:
			open, runNumber, list = len(list), row.runNumber, append(list, extent)
		}
	}
	return list
}

func (d *modelDevice) statePending() {
	d.ledger.AddExtents(
		d.start,
		&protocol.Extents{Rows: rangeset.Range{End: d.getEnd()}, List: listExtents(d.spool, false)},
	)
	for _, row := range d.spool {
		row.isKnown = row.isSampled
	}
	d.compact()
}

func (d *modelDevice) compact() {
	d.ledger.Compact(&Archive{
		HasRoughLosses: d.hasRoughLosses,
		Lists:          Lists{modelList.Hash: modelList},
		DeviceLists:    []*schema.Schema{modelList},
		Write: func(channel string, times history.MissingTimes) {
			d.stored[channel] = append(d.stored[channel], times)
		},
	})
}

func (d *modelDevice) loseRows() {
	if d.getEnd() == 0 {
		return
	}
	first := d.random.Uint64N(d.getEnd())
	rows := d.spool[first:min(d.getEnd(), first+1+d.random.Uint64N(6))]
	d.ledger.AddExtents(d.start, &protocol.Extents{List: listExtents(rows, true)})
	for _, row := range rows {
		row.isLost, row.isKnown = true, row.isSampled
	}
	d.compact()
}

// sendFrame sends the lane's samples in rows for which isSent holds.
func (d *modelDevice) sendFrame(frame *Frame, rows []*modelRow, isSent func(row *modelRow, channel int) bool) {
	lane := &modelList.Lanes[frame.Priority]
	frame.Schema, frame.Rows = modelList, &schema.RowTable{Width: len(lane.Indexes)}
	for _, row := range rows {
		var qualities []schema.Quality
		for column, channel := range lane.Indexes {
			if !row.isSampled[channel] || !isSent(row, channel) {
				continue
			}
			if qualities == nil && row.isRefused {
				frame.Tags = append(frame.Tags, protocol.RowTag{Row: uint64(len(frame.Rows.Times)), Index: row.index})
			}
			if qualities == nil {
				qualities, _ = frame.Rows.AppendRow(row.timeMs)
			}
			qualities[column], row.isDelivered[channel] = schema.Good, true
		}
		row.isSaved[frame.Priority] = row.isSaved[frame.Priority] || frame.IsNominal
	}
	d.ledger.AddFrame(frame)
}

// sendLiveFrame sends the lane's new rows in full, decimated, or as the samples that it resumes with.
func (d *modelDevice) sendLiveFrame(lane schema.Priority) {
	rows := d.spool[d.liveEnds[lane]:]
	for len(rows) > 0 && (!hasLaneSample(rows[len(rows)-1], lane) || rows[len(rows)-1].isRefused) {
		rows = rows[:len(rows)-1]
	}
	if len(rows) == 0 {
		return
	}
	parameters := &schema.Parameters{Omissions: schema.Omissions{IsStated: true}}
	frame := Frame{Priority: lane, Parameters: parameters, CountsSamples: true}
	frame.Range = position.Range{
		Start: d.start.WithIndex(rows[0].index),
		End:   d.start.WithIndex(rows[len(rows)-1].index + 1),
	}
	if lane == schema.High && slices.ContainsFunc(rows, func(row *modelRow) bool { return row.isRefused }) {
		parameters.Rows.LacksSamples, parameters.Omissions.Channels = true, rangeset.Set{{End: 1}}
	}
	hasSample := func(rows []*modelRow, channel int) bool {
		return slices.ContainsFunc(rows, func(row *modelRow) bool { return row.isSampled[channel] && !row.isRefused })
	}
	isLast := func(row *modelRow, channel int) bool {
		return !hasSample(d.spool[row.index+1:frame.End.Index], channel)
	}
	isFirst := func(row *modelRow, channel int) bool {
		return !hasSample(d.spool[d.getRun().FirstIndex:row.index], channel)
	}
	isSent := func(*modelRow, int) bool { return true }
	switch d.random.IntN(4) {
	case 0:
		parameters.Decimated = true
		isSent = func(row *modelRow, channel int) bool { return isLast(row, channel) || isFirst(row, channel) }
	case 1:
		parameters.Skip, parameters.Rows.LacksSamples = schema.SkipInterruption, false
		frame.Start, isSent = frame.End, isLast
		if slices.ContainsFunc(modelList.Lanes[lane].Indexes, func(channel int) bool {
			return hasSample(rows, channel) && !hasSample(d.spool[d.getRun().FirstIndex:rows[0].index], channel)
		}) {
			d.statePending()
		}
	default:
		frame.IsNominal = !parameters.Rows.LacksSamples
	}
	d.sendFrame(&frame, rows, func(row *modelRow, channel int) bool { return !row.isRefused && isSent(row, channel) })
	for _, row := range rows {
		for _, channel := range modelList.Lanes[lane].Indexes {
			row.isKnown[channel] = row.isKnown[channel] || !row.isRefused
		}
	}
	d.liveEnds[lane] = frame.End.Index
}

// sendBackfill sends some of the lane's oldest pending rows, and reports whether it had any.
func (d *modelDevice) sendBackfill(lane schema.Priority) bool {
	first := slices.IndexFunc(d.spool, func(row *modelRow) bool { return isPending(row, lane) })
	if first < 0 {
		return false
	}
	end := first + 1
	for end < len(d.spool) && d.spool[end].runNumber == d.spool[first].runNumber && !d.spool[end].isLost &&
		d.random.IntN(6) > 0 {
		end++
	}
	start := d.ledger.Locate(d.start, protocol.RowPosition{BootCount: d.spool[first].runNumber, Index: uint64(first)})
	d.sendFrame(&Frame{
		Frame: position.Frame{
			Range:      position.Range{Start: start, End: start.WithIndex(uint64(end))},
			IsNominal:  true,
			IsBackfill: true,
		},
		Priority:   lane,
		Parameters: &schema.Parameters{},
	}, d.spool[first:end], func(*modelRow, int) bool { return true })
	return true
}

func (d *modelDevice) sendCheckpoint() {
	end := protocol.RowPosition{BootCount: d.getRun().Number, Index: d.getEnd()}
	if first := slices.IndexFunc(d.spool, func(row *modelRow) bool {
		return isPending(row, schema.High) || isPending(row, schema.Low)
	}); first >= 0 {
		end = protocol.RowPosition{BootCount: d.spool[first].runNumber, Index: uint64(first)}
	}
	d.ledger.AddCheckpoint(d.ledger.Locate(d.start, end))
	d.compact()
}

// takeStep does one random thing. All but writes and restarts need a connection.
func (d *modelDevice) takeStep() {
	draw, lane := d.random.IntN(40), modelLanes[d.random.IntN(len(modelLanes))]
	if draw < 22 {
		d.writeRow()
		return
	} else if draw == 22 {
		d.restart()
		return
	}
	d.register()
	switch {
	case draw < 32:
		d.sendLiveFrame(lane)
	case draw < 36:
		d.sendBackfill(lane)
	case draw < 37:
		d.loseRows()
	case draw < 38:
		d.statePending()
	default:
		d.sendCheckpoint()
	}
}
