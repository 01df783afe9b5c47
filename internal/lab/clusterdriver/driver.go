// Package clusterdriver runs one node of package core on a virtual clock and a disk in memory, on the
// caller's goroutine. A simulation connects several drivers through its own network.
package clusterdriver

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// Directory is the node's data directory in Options.FS.
const Directory = "/data"

// Options configure a driver. Logger defaults to none.
type Options struct {
	core.Options
	// FS must come from vfs.NewCrashableMem, Driver.CopyDisk or Driver.Crash.
	FS *vfs.MemFS
	// RunSeed, Name and the time of Open replace Options.Seed.
	RunSeed uint64
	// GetLatency returns how long a job takes. The job takes effect at the end, so a crash before
	// then loses a log write. The default is 1 ms.
	GetLatency func(core.JobKind) time.Duration
}

type scheduledJob struct {
	*core.Job
	dueAt time.Duration
}

// Driver embeds the node: the caller uses its Tick, Receive, Propose, Barrier and GetStatus
// directly, and calls Poll afterwards instead of Flush and Complete.
type Driver struct {
	*core.Node
	options Options
	disk    *storage.Disk
	// jobs is sorted by dueAt.
	jobs []scheduledJob
}

func openDisk(fs *vfs.MemFS, logger *slog.Logger, capabilities capability.Registry) (*storage.Disk, error) {
	return storage.Open(storage.Options{
		FS: fs, Directory: Directory, MemoryBytes: 1 << 20, Logger: logger, OnFatal: func(err error) { panic(err) },
		Capabilities: capabilities,
	})
}

// ChangeDisk commits what change does to the disk of a stopped node, as an operator's command does with a
// release that has every capability.
func ChangeDisk(fs *vfs.MemFS, change func(*storage.Disk) error) error {
	disk, err := openDisk(fs, slog.New(slog.DiscardHandler), capability.Registry{{Bit: math.MaxUint64}})
	if err != nil {
		return err
	}
	err = change(disk)
	if err == nil {
		err = disk.Seal(disk.Clock).Commit()
	}
	return errors.Join(err, disk.Close())
}

// Open starts a node. Two starts of one node in a run must differ in now or in wallMs.
func Open(options Options, now time.Duration, wallMs int64) (*Driver, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Seed = sha256.Sum256(fmt.Append(nil, options.RunSeed, " ", options.Name, " ", int64(now), wallMs))
	if options.GetLatency == nil {
		options.GetLatency = func(core.JobKind) time.Duration { return time.Millisecond }
	}
	disk, err := openDisk(options.FS, options.Logger, options.Capabilities)
	if err != nil {
		return nil, err
	}
	node, err := core.New(options.Options, disk, now, wallMs)
	if err != nil {
		_ = disk.Close() // err is the cause
		return nil, err
	}
	return &Driver{Node: node, options: options, disk: disk}, nil
}

// Poll runs the jobs that are due and returns the messages to send.
func (d *Driver) Poll(now time.Duration) []core.Message {
	var messages []core.Message
	for {
		output := d.Flush()
		messages = append(messages, output.Messages...)
		for _, job := range output.Jobs {
			d.jobs = append(d.jobs, scheduledJob{job, now + d.options.GetLatency(job.Kind)})
		}
		slices.SortStableFunc(d.jobs, func(a, b scheduledJob) int { return cmp.Compare(a.dueAt, b.dueAt) })
		if dueAt, found := d.GetNextDeadline(); !found || dueAt > now {
			return messages
		}
		job := d.jobs[0].Job
		d.jobs = slices.Delete(d.jobs, 0, 1)
		d.Complete(now, job, job.Run())
	}
}

// GetNextDeadline returns when the next job is due.
func (d *Driver) GetNextDeadline() (time.Duration, bool) {
	if len(d.jobs) == 0 || d.Err() != nil {
		return 0, false
	}
	return d.jobs[0].dueAt, true
}

// NowMs returns cluster time and whether a peer has confirmed it within the last second.
func (d *Driver) NowMs(now time.Duration) (int64, bool) {
	_, validUntil := d.GetClock().GetOffset()
	return d.GetClock().GetTimeMs(now), now <= validUntil
}

// GetMaxTimeMs is NowMs for ages: no replica's NowMs is later.
func (d *Driver) GetMaxTimeMs(now time.Duration) (int64, bool) {
	offset, _ := d.GetClock().GetOffset()
	timeMs, isValid := d.NowMs(now)
	return max(timeMs, (now + offset + d.GetClock().GetMaxPeerLead()).Milliseconds()), isValid
}

// CopyDisk returns what a power loss would leave of the disk now.
func (d *Driver) CopyDisk() *vfs.MemFS { return d.options.FS.CrashClone(vfs.CrashCloneCfg{}) }

// Crash cuts the node's power and returns its disk. The barriers that are waiting fail.
func (d *Driver) Crash() *vfs.MemFS {
	fs := d.CopyDisk()
	d.Fail(fmt.Errorf("node %s has crashed", d.options.Name))
	_ = d.disk.Close() // only stops Pebble's goroutines: the files are discarded
	return fs
}

// Stop ends the node cleanly, and returns its disk.
func (d *Driver) Stop() (*vfs.MemFS, error) {
	d.Fail(fmt.Errorf("node %s has stopped", d.options.Name))
	var err error
	for _, scheduled := range d.jobs {
		if scheduled.Kind == core.JobLogWrite {
			err = scheduled.Run()
		}
	}
	if err == nil {
		err = d.SealCleanStop().Commit()
	}
	return d.Crash(), err
}
