// Package device writes a machine's sensor readings to its twin on shore.
//
// A write puts its samples in a spool on disk and returns. The device sends them through a
// gateway within their channels' bounds, and keeps them until shore has saved them at their
// nominal bounds, across outages and restarts. It keeps them longer while there is room, for a
// twin that is restored from a backup.
package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/codec/modelpool"
	"twinsync.example/twinsync/internal/edge/modelcache"
	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/schema"
)

// sharedModels gives the devices of a process one copy of each model.
var sharedModels modelpool.Pool

// Device is an open device. Its methods are safe for concurrent use.
type Device struct {
	name          pki.Name
	dataDirectory string
	logger        *slog.Logger
	wallClock     func() int64
	directory     *spool.DiskDirectory
	models        *modelcache.Cache
	// stop ends the background goroutines, which workers counts.
	stop    context.CancelFunc
	workers sync.WaitGroup
	// stopGateways ends the connections and waits for that. dialMutex guards it, and is taken before mutex.
	stopGateways func()
	// dialed is what they were started with, and config the last one that was applied.
	dialed    dialSettings
	config    Config
	dialMutex sync.Mutex
	// syncMutex orders syncs. It is taken before mutex, and held without it while the disk works.
	syncMutex sync.Mutex
	// syncDelay is the argument of InjectSyncDelay. mutex guards it.
	syncDelay time.Duration
	revisions revisionFollower

	mutex    sync.Mutex
	isClosed bool
	spool    *spool.Spool
	sender   *session.Sender
	gateways *session.GatewaySelector
	// gatewayRefusal describes a gateway's refusal of the device's certificate.
	gatewayRefusal string
	// timer calls poll at timerDeadline.
	timer         *time.Timer
	timerDeadline time.Duration
	backfillDue   chan struct{}
	// warning is a background error that the next write returns.
	warning   error
	qualities []Quality
	values    []Value
	// syncedLostCount is the number of rows lost since Open, as of the last call of Sync.
	syncedLostCount uint64
	// hasRoom is the result of the last test of the disk, which applies until roomExpiry.
	hasRoom    bool
	roomExpiry time.Duration
}

// Open recovers the spool and starts connecting. It does not wait for a gateway: readings can be
// written at once, also during an outage.
func Open(config Config) (*Device, error) {
	channels, err := config.validate()
	if err != nil {
		return nil, fmt.Errorf("open device: %w", err)
	}
	credential, err := config.getCredential()
	if err != nil {
		return nil, fmt.Errorf("open device: %w", err)
	}
	d := &Device{
		name:          credential.Name,
		dataDirectory: config.DataDirectory,
		logger:        cmp.Or(config.Logger, slog.Default()).With("device", credential.Node),
		wallClock:     config.WallClock,
		qualities:     make([]Quality, len(channels.Channels)),
		values:        make([]Value, len(channels.Channels)),
		timerDeadline: session.Never,
		backfillDue:   make(chan struct{}, 1),
	}
	if d.wallClock == nil {
		d.wallClock = new(clock.Wall).NowMs
	}
	if err := d.openSpool(config, channels); err != nil {
		return nil, fmt.Errorf("open device %s: %w", credential.Node, err)
	}
	d.models = modelcache.New(config.DataDirectory, &sharedModels, d.logger)
	d.sender = session.New(session.Options{
		Name: credential.Node, Incarnation: rand.Uint64(), Spool: d.spool, Models: d.models,
		PathCount: config.LookAheadPathCount,
	}, clock.Now(), d.wallClock())
	d.gateways = session.NewGatewaySelector(d.sender, clock.Now())
	d.timer = time.AfterFunc(session.Never, d.poll)
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	d.config, d.revisions = config, newRevisionFollower()
	d.startGateways(&config, credential)
	d.startFollower(ctx, config)
	d.workers.Go(func() { d.syncPeriodically(ctx, cmp.Or(config.SyncInterval, DefaultSyncInterval)) })
	d.workers.Go(func() { d.runBackfill(ctx) })
	return d, nil
}

func (d *Device) openSpool(config Config, channels *schema.Schema) (err error) {
	d.directory, err = spool.OpenDiskDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	options := config.getSpoolOptions()
	options.InstallationID, options.HostBootID, options.HostUptime = rand.Uint64(), spool.ReadHostBootID(),
		spool.ReadHostUptime()
	options.CloseWitnessPath = d.directory.GetCloseWitnessPath()
	if err = d.checkOwner(); err == nil {
		d.spool, err = spool.Open(d.directory, channels, options, clock.Now())
	}
	if err != nil {
		return errors.Join(err, d.directory.Close())
	}
	if damagedBytes := d.spool.GetUsage().DamagedBytes; damagedBytes > 0 {
		d.logger.Warn("skipped an incomplete or damaged part of the spool", "bytes", damagedBytes)
	}
	d.setWarning(d.spool.TakeLossError())
	return nil
}

// Write records samples that were taken now. Channels without a sample keep their value and its
// age. The timestamp never steps backward, and is right even if the wall clock is wrong.
//
// See IsWarning for errors after which the samples were taken.
func (d *Device) Write(samples ...Sample) error {
	calledAt := clock.Now() // Backfill can hold the mutex while it reads a slow disk.
	return d.write(func(now time.Duration) error {
		if err := fillRow(d.spool.Schema(), samples, d.qualities, d.values); err != nil {
			return err
		}
		_, err := d.sender.WriteDelayed(now, calledAt, d.qualities, d.values)
		return err
	})
}

// WriteAt is Write with the source's own timestamp, which is truncated to a millisecond.
func (d *Device) WriteAt(timestamp time.Time, samples ...Sample) error {
	return d.write(func(now time.Duration) error {
		if err := fillRow(d.spool.Schema(), samples, d.qualities, d.values); err != nil {
			return err
		}
		return d.sender.WriteAt(now, d.wallClock(), timestamp.UnixMilli(), d.qualities, d.values)
	})
}

// WriteRow is WriteAt without name lookups: timeMs is Unix milliseconds, and qualities and values
// have one element per entry of Config.Channels.
func (d *Device) WriteRow(timeMs int64, qualities []Quality, values []Value) error {
	return d.write(func(now time.Duration) error {
		return d.sender.WriteAt(now, d.wallClock(), timeMs, qualities, values)
	})
}

func (d *Device) write(writeRow func(now time.Duration) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return ErrClosed
	}
	now := clock.Now()
	err := writeRow(now)
	if errors.Is(err, ErrInvalidRow) {
		return err
	}
	d.flush(now)
	err, d.warning = errors.Join(err, d.warning, d.getRefusal()), nil
	return err
}

func (d *Device) getRefusal() error {
	if refusal := cmp.Or(d.sender.GetRefusal(), d.gatewayRefusal); refusal != "" {
		return fmt.Errorf("%w by %s", ErrRefused, refusal)
	}
	return nil
}

// setWarning logs a background error and keeps it for the next write. The mutex is held.
func (d *Device) setWarning(err error) {
	if err != nil {
		d.logger.Warn("spool error", "error", err)
		d.warning = err
	}
}

// flush sends the sender's output in one socket write and schedules its next work. The mutex is held.
func (d *Device) flush(now time.Duration) {
	d.setWarning(errors.Join(d.sender.TakeError(), d.spool.TakeLossError()))
	if err := d.sender.TakeRetentionWarning(now); err != nil {
		d.warning = errors.Join(d.warning, err)
	}
	if err := d.sender.TakeFutureWarning(); err != nil {
		// The input may have ended, and no write would return the warning.
		d.logger.Warn("the device has taken rows with future timestamps", "error", err)
		d.warning = errors.Join(d.warning, err)
	}
	d.gateways.Flush()
	d.sendRevisionStatus()
	if d.sender.HasBackfill(now) {
		d.requestBackfill()
	}
	if deadline := min(d.gateways.GetDeadline(), d.sender.GetComputeDeadline()); deadline != d.timerDeadline {
		d.timerDeadline = deadline
		d.timer.Reset(deadline - now)
	}
}

func (d *Device) poll() {
	d.update(func(now time.Duration) {
		d.timerDeadline = session.Never
		d.gateways.Poll(now)
		d.sender.Poll(now)
	})
}

// InjectDivergence corrupts one lane's predictor, for fault tests. Shore rejects the lane's next
// frame, and the device starts a new segment. It reports whether a lane was live.
func (d *Device) InjectDivergence() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sender.InjectDivergence()
}

// Close syncs the spool and disconnects. It does not wait for shore: the next Open of the data
// directory sends what is unsaved. Call WaitUntilSaved first to wait.
func (d *Device) Close() error {
	d.mutex.Lock()
	if d.isClosed {
		d.mutex.Unlock()
		return nil
	}
	d.sender.FlushComputed(clock.Now())
	d.isClosed = true
	d.timer.Stop()
	d.mutex.Unlock()
	d.stop()
	d.dialMutex.Lock()
	d.stopGateways()
	d.stopGateways = nil
	d.dialMutex.Unlock()
	d.workers.Wait()
	d.models.Wait()

	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if errors.Is(d.warning, ErrBeyondRetention) {
		d.logger.Warn("no write has returned this warning", "error", d.warning)
	}
	return errors.Join(d.spool.Close(clock.Now()), d.directory.Close())
}
