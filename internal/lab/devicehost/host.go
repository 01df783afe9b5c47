// Package devicehost runs simulated devices in one process. Each is a device.Device with its own
// credential, connection and data directory, fed from a workload in real time. The host records
// what it wrote and what was saved in a ledger that survives SIGKILL.
package devicehost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
)

// CommandName is the twinsync subcommand that calls Run.
const CommandName = "simulate-devices"

// openParallelism overlaps the directory syncs of the devices' spools.
const openParallelism = 16

// Config is the content of a host's configuration file.
type Config struct {
	Workload workload.Options `yaml:"workload"`
	// Devices holds indexes into the workload's devices.
	Devices  []int    `yaml:"devices,flow"`
	Gateways []string `yaml:"gateways,flow"`
	// CredentialDirectory holds NAME.pem, and DataDirectory the directory NAME, for each device.
	CredentialDirectory string `yaml:"credential_dir"`
	DataDirectory       string `yaml:"data_dir"`
	// SyncInterval is device.Config.SyncInterval.
	SyncInterval time.Duration `yaml:"sync_interval"`
	// SavedSpoolBytes, unless it is 0, lowers device.Config.SpoolSavedMaxBytes from maxSavedSpoolBytes.
	SavedSpoolBytes int64 `yaml:"saved_spool_bytes,omitempty"`
	// PathCount is device.Config.LookAheadPathCount.
	PathCount int `yaml:"path_count,omitempty"`
	// UsesAllCores lifts the limit of one thread.
	UsesAllCores bool `yaml:"uses_all_cores"`
	// RunDirectory holds the schedule, and LedgerDirectory, which defaults to one in it, the ledgers of the site.
	RunDirectory    string `yaml:"run_dir"`
	LedgerDirectory string `yaml:"ledger_dir"`
}

// maxSavedSpoolBytes holds 20 minutes of a turbine's saved rows. All devices share one disk.
const maxSavedSpoolBytes = 8 << 20

// Complete implements config.File.
func (c *Config) Complete(directory string) error {
	c.LedgerDirectory = cmp.Or(c.LedgerDirectory, filepath.Join(c.RunDirectory, "ledgers"))
	return errors.Join(
		config.ResolvePath("ledger_dir", &c.LedgerDirectory, directory),
		config.ResolvePath("credential_dir", &c.CredentialDirectory, directory),
		config.ResolvePath("data_dir", &c.DataDirectory, directory),
		config.ResolvePath("run_dir", &c.RunDirectory, directory))
}

// hostedDevice is a device and its next write.
type hostedDevice struct {
	*device.Device
	name string
	feed workload.Feed
	next workload.Write
	// rows is next with its timestamps.
	rows    schema.RowTable
	session *Session
	// hasWarned limits the log to the first of consecutive write problems.
	hasWarned bool
	// isRefusing means that the device did not take next.
	isRefusing bool
}

type host struct {
	config   Config
	workload *workload.Workload
	wall     clock.Wall
	ledger   *ledger
	schedule Schedule
	devices  []hostedDevice
	sessions []Session
	// precedesStart means that the process existed before the run had a start time.
	precedesStart bool
}

// Run writes each row at its time until ctx ends. Rows that were due while the process did not
// exist are skipped; rows that were due while it was paused are written late. After the last row
// the devices keep running, so that their spools drain.
func Run(ctx context.Context, settings Config) (err error) {
	h := &host{
		config: settings, devices: make([]hostedDevice, len(settings.Devices)),
		sessions: make([]Session, len(settings.Devices)),
	}
	if h.workload, err = workload.Open(settings.Workload); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.close()) }()
	if h.ledger, err = createLedger(settings.LedgerDirectory); err != nil {
		return err
	}
	if err := h.runOnDevices(h.openDevice); err != nil {
		return err
	}
	return h.runLoop(supervise.Watch(ctx, h.injectFault))
}

func (h *host) runOnDevices(action func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(openParallelism)
	for index := range h.devices {
		group.Go(func() error { return action(index) })
	}
	return group.Wait()
}

func (h *host) openDevice(index int) (err error) {
	hosted, deviceIndex := &h.devices[index], h.config.Devices[index]
	if hosted.feed, err = h.workload.OpenFeed(deviceIndex); err != nil {
		return err
	}
	h.sessions[index] = Session{DeviceIndex: int64(deviceIndex)}
	hosted.name, hosted.session = h.workload.Devices[deviceIndex].Name, &h.sessions[index]
	hosted.Device, err = device.Open(device.Config{
		CredentialFile:     filepath.Join(h.config.CredentialDirectory, hosted.name+".pem"),
		DataDirectory:      filepath.Join(h.config.DataDirectory, hosted.name),
		Gateways:           h.config.Gateways,
		Channels:           h.workload.Devices[deviceIndex].Channels,
		SyncInterval:       h.config.SyncInterval,
		WallClock:          h.wall.NowMs,
		SpoolSavedMaxBytes: min(cmp.Or(h.config.SavedSpoolBytes, maxSavedSpoolBytes), maxSavedSpoolBytes),
		LookAheadPathCount: h.config.PathCount,
	})
	if err != nil {
		return fmt.Errorf("open device %s: %w", hosted.name, err)
	}
	return nil
}

func (h *host) close() error {
	err := h.runOnDevices(func(index int) error {
		if opened := h.devices[index].Device; opened != nil {
			return opened.Close()
		}
		return nil
	})
	if h.ledger != nil {
		err = errors.Join(err, h.ledger.file.Close())
	}
	return errors.Join(err, h.workload.Close())
}

func (h *host) injectFault(fault supervise.Fault) {
	switch fault.Action {
	case supervise.ClockStep:
		h.wall.Step(workload.Seconds(fault.OffsetSeconds).Duration())
	case supervise.SlowDisk:
		for index := range h.devices {
			h.devices[index].InjectSyncDelay(fault.SyncDelay)
		}
	case supervise.Diverge:
		for index := range h.devices {
			if h.devices[index].name == fault.Device {
				h.devices[index].InjectDivergence()
			}
		}
	}
}

// runLoop makes at most one write per device between two updates of the ledger, so a SIGKILL
// leaves at most one write per device in doubt.
func (h *host) runLoop(ctx context.Context) error {
	var nextPoll time.Time
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		}
		now := time.Now()
		if !now.Before(nextPoll) {
			if err := h.poll(now); err != nil {
				return err
			}
			nextPoll = now.Add(PollInterval)
		}
		wakeTime, err := h.writeDueRows(now, nextPoll)
		if err = errors.Join(err, h.ledger.write(h.sessions)); err != nil {
			return err
		}
		timer.Reset(time.Until(wakeTime))
	}
}

// poll copies the devices' status into their sessions and follows the schedule.
func (h *host) poll(now time.Time) error {
	for index := range h.devices {
		status, session := h.devices[index].Status(), &h.sessions[index]
		session.SavedCount, session.IsAccepted = int64(status.RowsSaved), status.Accepted
		session.ModelHash, _ = strconv.ParseUint(status.Model, 16, 64) // It is 0 for an empty Model.
		session.IsDrained = session.IsFinished && status.RowsSaved == status.RowsWritten && status.BackfillPending == 0
	}
	schedule, err := readSchedule(h.config.RunDirectory)
	if err != nil || schedule.StartMs == 0 {
		h.precedesStart = true
		return err
	}
	for _, start := range schedule.Storms[min(len(h.schedule.Storms), len(schedule.Storms)):] {
		if err := h.workload.TriggerStorm(start); err != nil {
			return err
		}
	}
	isStarting := h.schedule.StartMs == 0
	h.schedule = schedule
	if isStarting {
		return h.startSessions(now)
	}
	return nil
}

func (h *host) startSessions(now time.Time) error {
	firstMs := max(0, now.UnixMilli()-h.schedule.StartMs)
	if h.precedesStart {
		firstMs = 0
	}
	err := h.runOnDevices(func(index int) error {
		hosted := &h.devices[index]
		hosted.session.FirstMs, hosted.session.IsStarted = firstMs, true
		if err := hosted.feed.SkipTo(firstMs); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		return hosted.readWrite()
	})
	return errors.Join(err, h.ledger.write(h.sessions))
}

// writeDueRows returns when the next row is due, or wakeTime if that is earlier.
func (h *host) writeDueRows(now, wakeTime time.Time) (time.Time, error) {
	var group errgroup.Group
	for index := range h.devices {
		hosted := &h.devices[index]
		if !hosted.isWriting() || h.getDueMs(hosted) > now.UnixMilli() {
			continue
		}
		if h.config.UsesAllCores {
			// A write waits while its device encodes, and those waits must not add up over the devices.
			group.Go(func() error { return h.makeNextWrite(hosted) })
		} else if err := h.makeNextWrite(hosted); err != nil {
			return wakeTime, err
		}
	}
	err := group.Wait()
	for index := range h.devices {
		// A row that the device refused is offered again at the next wake-up.
		if hosted := &h.devices[index]; hosted.isWriting() && !hosted.isRefusing {
			if dueTime := time.UnixMilli(h.getDueMs(hosted)); dueTime.Before(wakeTime) {
				wakeTime = dueTime
			}
		}
	}
	return wakeTime, err
}

func (d *hostedDevice) isWriting() bool { return d.session.IsStarted && !d.session.IsFinished }

func (h *host) getDueMs(hosted *hostedDevice) int64 { return h.schedule.StartMs + hosted.next.DueMs }

func (h *host) makeNextWrite(hosted *hostedDevice) error {
	skewMs := h.workload.Scenario.SourceSkewS.Duration().Milliseconds()
	hosted.session.MaxLateMs = max(hosted.session.MaxLateMs, time.Now().UnixMilli()-h.getDueMs(hosted))
	hosted.isRefusing = !hosted.writeRows(h.schedule.StartMs + skewMs)
	if hosted.isRefusing {
		return nil
	}
	return hosted.readWrite()
}

// writeRows adds offsetMs to the times of d.next, and reports whether the device took it.
func (d *hostedDevice) writeRows(offsetMs int64) bool {
	times := d.rows.Times[:0]
	for _, timeMs := range d.next.Times {
		times = append(times, timeMs+offsetMs)
	}
	d.rows = d.next.RowTable
	d.rows.Times = times
	err := d.WriteRows(&d.rows)
	if err != nil && !d.hasWarned {
		slog.Warn("a write reported a problem", "device", d.name, "error", err)
	}
	d.hasWarned = err != nil
	if err != nil && !device.IsWarning(err) {
		return false
	}
	d.session.WrittenCount += int64(len(times))
	return true
}

func (d *hostedDevice) readWrite() error {
	err := d.feed.NextWrite(&d.next)
	d.session.IsFinished = errors.Is(err, io.EOF)
	if err != nil && !d.session.IsFinished {
		return fmt.Errorf("read the next row of %s: %w", d.name, err)
	}
	return nil
}
