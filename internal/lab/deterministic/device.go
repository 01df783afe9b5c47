package deterministic

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	spoolSyncInterval = time.Second
	// refusalDelay is the wait before a refused device connects again.
	refusalDelay = time.Second
)

// deviceProcess is a device and the program that writes to it. Killing it keeps unsynced writes.
type deviceProcess struct {
	process
	schema *schema.Schema
	truth  *check.Truth
	// usesOwnClock selects Write instead of WriteAt.
	usesOwnClock bool
	// repeatsTimestamps makes the caller of WriteAt give some rows the timestamps of others.
	repeatsTimestamps bool
	source            workload.Source
	// row is the next row to write, at rowAt after the workload's start.
	row   schema.Block
	rowAt time.Duration
	// writtenRows holds the rows of all starts; this start's begin at firstRowIndex.
	writtenRows   []writtenRow
	firstRowIndex int
	writer        writerState
	// failure is the device's first error. Devices run in parallel, so they cannot use require.
	failure error

	disk         *spoolDirectory
	spool        *spool.Spool
	sender       *session.Sender
	connection   *connection
	gatewayIndex int
	// switchAt is when the device tries the other gateway, and pollAt the sender's deadline.
	switchAt, pollAt time.Duration
	decoder          lan.Decoder
	syncTicker       ticker
}

func (s *simulation) createDevices() {
	for index, device := range s.Workload.Devices {
		d := &deviceProcess{
			process: process{simulation: s, name: device.Name}, truth: check.NewTruth(device.Name, device.Channels),
		}
		d.usesOwnClock = s.Stress && s.random.IntN(2) == 0
		d.repeatsTimestamps = s.Stress && index == 0 && !slices.ContainsFunc(s.Scenario.Events, destroysDeviceDisk)
		d.truth.HasIrregularTimes = d.repeatsTimestamps
		var schemaErr, sourceErr error
		d.schema, schemaErr = schema.New(device.Channels)
		d.source, sourceErr = s.Workload.OpenSource(index)
		if d.require(errors.Join(schemaErr, sourceErr)); s.err != nil {
			return
		}
		d.readRow()
		d.disk = newSpoolDirectory()
		d.boot()
		s.devices, s.deviceIndexes[d.name] = append(s.devices, d), index
	}
}

// destroysDeviceDisk matters because the checker tells saved readings from destroyed ones by time.
func destroysDeviceDisk(event workload.Event) bool {
	return (event.Action == workload.ActionWipe || event.Action == workload.ActionRollback) &&
		strings.HasPrefix(event.Target, "device")
}

func (d *deviceProcess) readRow() {
	if err := d.source.Next(&d.row); err != nil {
		if !errors.Is(err, io.EOF) {
			d.recordFailure(err)
		}
		d.rowAt = never
		return
	}
	if d.rowAt = time.Duration(d.row.Times[0]) * time.Millisecond; d.rowAt >= d.Scenario.DurationS.Duration() {
		d.rowAt = never
	}
}

func (d *deviceProcess) boot() {
	if d.isRunning {
		return
	}
	// Saved rows take memory, and only a rollback needs them.
	options := spool.Options{InstallationID: d.random.Uint64(), SavedMaxBytes: 1}
	if d.hasRollback() {
		options.SavedMaxBytes = 0
	}
	var err error
	d.spool, err = spool.Open(d.disk, d.schema, options, 0)
	if err != nil {
		d.require(err)
		return
	}
	d.markStarted()
	d.sender = session.New(session.Options{
		Name: d.name, Incarnation: d.random.Uint64(), Spool: d.spool,
	}, d.getNow(), d.getWallMs())
	d.gatewayIndex = -1
	d.switchAt = 0
	d.firstRowIndex = len(d.writtenRows)
	for d.start+d.rowAt < d.now {
		d.readRow()
	}
}

func (d *deviceProcess) kill() {
	if !d.isRunning {
		return
	}
	d.markSaved()
	d.writer.endStart()
	d.disconnect()
	d.isRunning = false
}

// markSaved records which rows the device has been told are saved.
func (d *deviceProcess) markSaved() {
	if d.hasRollback() && slices.ContainsFunc(d.Scenario.Events, destroysDeviceDisk) {
		return // Together they can destroy both copies of a saved row.
	}
	if d.mayClusterTimeLag() && slices.ContainsFunc(d.Scenario.Events, destroysDeviceDisk) {
		return // Write then repeats timestamps, so a range of times can hold destroyed rows too.
	}
	if saved := d.writtenRows[d.firstRowIndex:][:d.sender.GetStatus(d.getNow()).RowsSaved]; len(saved) > 0 {
		for priority := range schema.Priority(schema.PriorityCount) {
			d.truth.MarkSaved(priority, saved[0].timeMs, saved[len(saved)-1].timeMs)
		}
	}
}

func (d *deviceProcess) ChangeFaults(change func(*faults.State)) error {
	return d.changeFaults(d, change)
}

func (d *deviceProcess) CopyDisk() (faults.DiskCopy, error) {
	disk := d.disk.copySynced()
	return newDiskCopy(func() { d.replaceDisk(disk) })
}

func (d *deviceProcess) WipeDisk() error {
	d.replaceDisk(newSpoolDirectory())
	return nil
}

// replaceDisk destroys the only copy of the rows that are not saved.
func (d *deviceProcess) replaceDisk(disk *spoolDirectory) {
	d.disk = disk
	d.truth.MarkOptional(0, d.getTrueTimeMs()+(time.Second+max(d.Scenario.SourceSkewS.Duration(), 0)).Milliseconds())
}

func (d *deviceProcess) InjectDivergence() {
	if d.isRunning && d.sender.InjectDivergence() {
		d.divergenceCount++
	}
}

func (d *deviceProcess) hasUnsavedRows() bool {
	return d.isScheduled() &&
		(d.spool.GetFirstPending() < d.spool.EndIndex() || !d.sender.GetStatus(d.getNow()).Accepted ||
			!d.isInSiteEpoch())
}

func (d *deviceProcess) recordFailure(err error) { d.failure = cmp.Or(d.failure, err) }

// stepDevices runs the devices that have input or a deadline. What touches a gateway runs in
// device order, and the rest in parallel.
func (s *simulation) stepDevices() {
	s.dueDevices = s.dueDevices[:0]
	for _, d := range s.devices {
		if d.isScheduled() && d.handleConnection() {
			s.dueDevices = append(s.dueDevices, d)
		}
	}
	s.runParallel(len(s.dueDevices), func(index int) { s.dueDevices[index].writeAndPoll() })
	for _, d := range s.dueDevices {
		if output := d.sender.TakeOutput(); d.connection != nil {
			d.connection.send(output)
		}
		d.require(d.failure)
	}
}

// handleConnection reads the gateway's messages, and reports whether the device runs in this step.
func (d *deviceProcess) handleConnection() bool {
	c := d.connection
	hasInput := c != nil && (len(c.received) > 0 || c.isClosed)
	if !hasInput && d.now < min(d.switchAt, d.pollAt, d.start+d.rowAt) {
		return false
	}
	if hasInput {
		d.receive(c)
	}
	if d.now >= d.switchAt {
		d.switchGateway()
	}
	return true
}

func (d *deviceProcess) writeAndPoll() {
	for d.start+d.rowAt <= d.now {
		d.writeRow()
		d.readRow()
	}
	d.sender.Poll(d.getNow())
	d.sender.SendBackfill(d.getNow())
	if d.pollAt = d.startedAt + min(d.sender.NextDeadline(), never); d.sender.HasBackfill(d.getNow()) {
		d.pollAt = d.now
	}
	if d.syncTicker.isDue(d.now, spoolSyncInterval) {
		d.recordFailure(errors.Join(d.sender.TakeError(), d.spool.PrepareSync(d.getNow()).Run()))
	}
}

func (d *deviceProcess) receive(c *connection) {
	d.switchAt = d.now + session.HeartbeatTimeout
	d.require(decodeMessages(&d.decoder, c.received, func(message lan.Message) {
		if d.connection != nil && d.sender.Handle(d.getNow(), d.getWallMs(), message) != nil {
			d.disconnect()
			d.gatewayIndex, d.switchAt = d.gatewayIndex-1, d.now+refusalDelay
		}
		d.recordMappedRows()
	}))
	if c.received = c.received[:0]; c.isClosed && d.connection != nil {
		d.switchAt = d.now
	}
}

func (d *deviceProcess) disconnect() {
	if d.connection != nil {
		d.connection.close()
		d.connection = nil
		d.sender.Disconnect(d.getNow())
	}
}

func (d *deviceProcess) switchGateway() {
	d.disconnect()
	d.switchAt = d.now + session.HeartbeatTimeout
	for range d.gateways {
		d.gatewayIndex = (d.gatewayIndex + 1) % len(d.gateways)
		if gateway := d.gateways[d.gatewayIndex]; gateway.isRunning {
			d.connection = gateway.accept(d.name)
			d.sender.Connect(d.getNow())
			return
		}
	}
}
