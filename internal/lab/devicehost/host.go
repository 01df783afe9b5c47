// Package devicehost runs simulated devices in one process. Each is a device.Device with its own
// credential, connection and data directory, fed from a workload in real time. The host records
// what it wrote and what was saved in a ledger that survives SIGKILL.
package devicehost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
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
	devices  []hostedDevice
	sessions []Session

	// scheduleMutex guards the other fields.
	scheduleMutex sync.Mutex
	schedule      Schedule
	nextReadTime  time.Time
	// precedesStart means that the process existed before the run had a start time.
	precedesStart bool
	// firstMs is the sessions' FirstMs. It is constant once schedule has a start time.
	firstMs int64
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
	if err := runInParallel(len(h.devices), h.openDevice); err != nil {
		return err
	}
	if _, err := h.ledger.write(nil, 0, h.sessions); err != nil {
		return err
	}
	return h.runWriters(supervise.Watch(ctx, h.injectFault))
}

func runInParallel(count int, action func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(openParallelism)
	for index := range count {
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
	err := runInParallel(len(h.devices), func(index int) error {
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

// runWriters gives each device a writer of its own, unless the host has one thread. A write waits while its device
// encodes, and that must delay no other device.
func (h *host) runWriters(ctx context.Context) error {
	groupSize := len(h.devices)
	if h.config.UsesAllCores {
		groupSize = 1
	}
	group, ctx := errgroup.WithContext(ctx)
	for first := 0; first < len(h.devices); first += groupSize {
		w := &writer{
			host: h, firstIndex: first,
			devices: h.devices[first:][:groupSize], sessions: h.sessions[first:][:groupSize],
		}
		group.Go(func() error { return w.run(ctx) })
	}
	return group.Wait()
}

// followSchedule reads the schedule if that is due, and returns its StartMs.
func (h *host) followSchedule(now time.Time) (startMs int64, err error) {
	h.scheduleMutex.Lock()
	defer h.scheduleMutex.Unlock()
	if now.Before(h.nextReadTime) {
		return h.schedule.StartMs, nil
	}
	h.nextReadTime = now.Add(PollInterval)
	schedule, err := readSchedule(h.config.RunDirectory)
	if err != nil || schedule.StartMs == 0 {
		h.precedesStart = true
		return h.schedule.StartMs, err
	}
	for _, start := range schedule.Storms[min(len(h.schedule.Storms), len(schedule.Storms)):] {
		if err := h.workload.TriggerStorm(start); err != nil {
			return 0, err
		}
	}
	if h.schedule.StartMs == 0 && !h.precedesStart {
		h.firstMs = max(0, now.UnixMilli()-schedule.StartMs)
	}
	h.schedule = schedule
	return schedule.StartMs, nil
}
