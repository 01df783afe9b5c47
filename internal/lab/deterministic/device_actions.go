package deterministic

import (
	"maps"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// Actions of a workload.Event that only the simulation plays. Their target is a device or a share of the devices.
const (
	// ActionDamageSpool inverts one byte of the spool, at most AgeS before its end, or anywhere if AgeS is 0.
	ActionDamageSpool = "damage_spool"
	// ActionChangePriorities restarts the device with every third channel in the next lane, and ActionRemoveChannels
	// without every seventh channel. After ForS the device restarts with its former channel list.
	ActionChangePriorities = "change_priorities"
	ActionRemoveChannels   = "remove_channels"
	// ActionStepSourceClock adds OffsetS to the timestamps that the caller of WriteAt gives, for ForS.
	ActionStepSourceClock = "step_source_clock"
)

// deviceActionState is the sum of the device actions in force.
type deviceActionState struct {
	priorityChangeCount, removalCount int
	sourceClockOffset                 time.Duration
	// listHashes holds that of each argument of Truth.ChangeChannels.
	listHashes []schema.Hash
}

// spooledRow locates the bytes of a row in the spool.
type spooledRow struct {
	workloadMs int64
	fileRange
}

func isDeviceAction(event workload.Event) bool {
	return slices.Contains([]string{
		ActionDamageSpool, ActionChangePriorities, ActionRemoveChannels, ActionStepSourceClock,
	}, event.Action)
}

func (s *simulation) hasAction(action string) bool {
	return slices.ContainsFunc(s.Scenario.Events, func(event workload.Event) bool { return event.Action == action })
}

func (s *simulation) scheduleDeviceAction(event workload.Event) {
	for _, index := range event.SelectDevices(s.Workload.Devices) {
		d := s.devices[index]
		s.timers.add(s.start+event.AtS.Duration(), func() {
			faultSite{s}.RecordEvent(&event, []faults.Node{d})
			d.applyAction(&event, 1)
		})
		if end, hasEnd := event.GetEnd(); hasEnd && event.Action != ActionDamageSpool {
			s.timers.add(s.start+end, func() { d.applyAction(&event, -1) })
		}
	}
}

// applyAction starts event if sign is 1, and ends it if sign is -1.
func (d *deviceProcess) applyAction(event *workload.Event, sign int) {
	switch event.Action {
	case ActionDamageSpool:
		d.damageSpool(event.AgeS.Duration())
	case ActionStepSourceClock:
		d.actions.sourceClockOffset += time.Duration(sign) * event.OffsetS.Duration()
	case ActionChangePriorities:
		d.actions.priorityChangeCount += sign
		d.changeChannelList()
	case ActionRemoveChannels:
		d.actions.removalCount += sign
		d.changeChannelList()
	}
}

// changeChannelList restarts or reconfigures the device, if it runs, with the list that d.actions gives.
func (d *deviceProcess) changeChannelList() {
	channels := slices.Clone(d.schema.Channels)
	var listed []schema.Channel
	for index := range channels {
		if channel := &channels[index]; index%3 == 1 {
			channel.Priority += schema.Priority(d.actions.priorityChangeCount)
			channel.Priority %= schema.PriorityCount
		}
		if d.actions.removalCount == 0 || index%7 != 2 {
			listed = append(listed, channels[index])
		} else {
			channels[index].Name = ""
		}
	}
	listedSchema, err := schema.New(listed)
	d.require(err)
	if d.ReconfiguresDevices && d.isScheduled() {
		d.sender.SetSchema(d.getNow(), listedSchema)
		d.pollAt = d.now
		d.wake()
	} else {
		d.kill()
	}
	d.listedSchema = listedSchema
	d.truth.ChangeChannels(channels)
	d.actions.listHashes = append(d.actions.listHashes, listedSchema.Hash)
	d.require(d.ChangeFaults(func(*faults.State) {}))
}

// selectListedSamples returns the samples of d.row in the order of d.listedSchema, and removes the others from d.row.
func (d *deviceProcess) selectListedSamples() (listedQualities []schema.Quality, listedValues []schema.Value) {
	qualities, values := d.row.Row(0)
	if len(d.listedSchema.Channels) == len(qualities) {
		return qualities, values
	}
	for index, channel := range d.schema.Channels {
		if _, isListed := d.listedSchema.FindChannel(channel.Name); isListed {
			listedQualities = append(listedQualities, qualities[index])
			listedValues = append(listedValues, values[index])
		} else {
			qualities[index] = schema.Absent
		}
	}
	return listedQualities, listedValues
}

// findStream returns the stream of the channel at index in listed, which is one of the device's lists.
func (d *deviceProcess) findStream(listed *schema.Schema, index int) check.Stream {
	if len(listed.Channels) != len(d.schema.Channels) {
		index, _ = d.schema.FindChannel(listed.Channels[index].Name)
	}
	return check.Stream{Device: d.index, Channel: index}
}

// damageSpool inverts one byte. It destroys the row that holds it, or all rows of a file if it lies before the first.
func (d *deviceProcess) damageSpool(maxAge time.Duration) {
	if d.isRunning {
		d.markSaved()
	}
	var candidates []fileRange
	totalSize := 0
	for _, name := range slices.Sorted(maps.Keys(d.disk.files)) {
		candidate := fileRange{name, 0, len(d.disk.files[name].data)}
		for _, row := range d.disk.listRows(name) {
			if maxAge > 0 && row.workloadMs < (d.now-d.start-maxAge).Milliseconds() {
				candidate.start = row.end
			}
		}
		if strings.HasSuffix(name, ".spool") {
			candidates, totalSize = append(candidates, candidate), totalSize+candidate.end-candidate.start
		}
	}
	if totalSize == 0 {
		return
	}
	offset := d.random.IntN(totalSize)
	for offset >= candidates[0].end-candidates[0].start {
		offset, candidates = offset-(candidates[0].end-candidates[0].start), candidates[1:]
	}
	name, offset := candidates[0].name, candidates[0].start+offset
	d.disk.invertByte(name, offset)
	file, rows := d.disk.files[name], d.disk.listRows(name)
	file.isHeaderDamaged = file.isHeaderDamaged || len(rows) == 0 || offset < rows[0].start
	d.hasDamagedMetadata = d.hasDamagedMetadata ||
		!slices.ContainsFunc(rows, func(row spooledRow) bool { return row.start <= offset && offset < row.end })
	for _, row := range rows {
		if file.isHeaderDamaged || row.start <= offset && offset < row.end {
			d.damagedRows[row.workloadMs] = true
		}
	}
}

// locateLastRow records where the spool holds the row that was just written, if the scenario has a disk fault.
func (d *deviceProcess) locateLastRow() {
	if d.hasSpoolLimit() {
		d.workloadTimesMs = append(d.workloadTimesMs[:d.spool.EndIndex()-1], d.rowAt.Milliseconds())
	}
	if !d.hasAction(ActionDamageSpool) && !slices.ContainsFunc(d.Scenario.Events, destroysDeviceDisk) {
		return
	}
	row := spooledRow{d.rowAt.Milliseconds(), d.disk.lastWrite}
	d.disk.rows = append(d.disk.rows, row)
	if file := d.disk.files[row.name]; file != nil && file.isHeaderDamaged {
		d.damagedRows[row.workloadMs] = true
	}
}

func (s *simulation) hasSpoolLimit() bool { return s.SpoolMaxBytes != 0 || s.SpoolRetention != 0 }

// markDroppedRows lets history lack the rows that the spool is about to report as lost, but only within a lost gap.
func (d *deviceProcess) markDroppedRows() {
	if !d.hasSpoolLimit() {
		return
	}
	for _, lost := range d.spool.ListUnreportedLosses() {
		for index := lost.Start; index < min(lost.GetRows().End, uint64(len(d.workloadTimesMs))); index++ {
			d.damagedRows[d.workloadTimesMs[index]] = true
		}
	}
}
