// Package localcluster runs a site or a fleet on one machine: the twins, and each site's two gateways, link
// emulator and simulated devices, as separate processes with real sockets and disks. It also
// plays a scenario's faults against them. The twins can instead be those of a running deployment.
package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/runfile"
)

// DefaultSite is the name of the simulated site, unless Options.Site is set.
const DefaultSite = "fenmark"

// Cluster is a running fleet of one or more sites. Its exported fields do not change after Start.
type Cluster struct {
	DataDirectory string
	Fleet         *workload.Fleet
	Sites         []*Site
	// Twins holds all twins.
	Twins
	// StartTime is the time of the workload's time 0.
	StartTime time.Time
	// ReadyTime is how long the twins took from their start until they served every site.
	ReadyTime time.Duration
	// HasEarlierRun means that the twins may hold values from before StartTime.
	HasEarlierRun bool
	// Token is the twins' administrator token, which HTTP adds to its requests.
	Token string
	HTTP  *http.Client
	// TLSConfig verifies the certificates of a deployment's twins.
	TLSConfig *tls.Config
	// WrapRollback, if it is set, must call rollBack, which kills the twins and restores or recovers the site.
	WrapRollback func(rollBack func() error) error

	options  Options
	lockFile *os.File
	ports    portSet
	nodes    []*node
	network  network
	// fail ends the context that Start returned.
	fail context.CancelCauseFunc

	mutex sync.Mutex
	// isServing means that run.json exists and follows the processes.
	isServing bool
	schedule  devicehost.Schedule
	records   []EventRecord
}

// Start launches the nodes and returns once the twins serve and have accepted every device.
// The devices' first rows are due at StartTime, shortly afterwards.
//
// The returned context ends with ctx, or with the cause when a node fails by itself. A node that a
// script kills is not a failure, and the cluster does not restart it.
func Start(ctx context.Context, options Options) (*Cluster, context.Context, error) {
	c := &Cluster{options: options}
	ctx, c.fail = context.WithCancelCause(ctx)
	err := c.prepare()
	if err == nil {
		err = c.launch(ctx)
	}
	if err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	return c, ctx, nil
}

func (c *Cluster) prepare() (err error) {
	options := &c.options
	if options.DevicesPerProcess < 0 {
		return fmt.Errorf("the number of devices per process is %d; expected at least 1", options.DevicesPerProcess)
	}
	if err := options.ValidateFaults(); err != nil {
		return err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := c.openDataDirectory(); err != nil {
		return err
	}
	// A script may restart a device host from another working directory.
	for _, directory := range []*string{&options.Workload.TraceDirectory, &options.Workload.FleetDirectory} {
		if *directory != "" {
			if *directory, err = filepath.Abs(*directory); err != nil {
				return err
			}
			options.Workload.CacheDirectory = c.getPath(runDirectory)
		}
	}
	if c.Fleet, err = options.openFleet(); err != nil {
		return err
	}
	for _, described := range c.Fleet.Sites {
		site, err := newSite(c, described)
		if err != nil {
			return err
		}
		c.Sites = append(c.Sites, site)
	}
	return c.deploy()
}

// openDataDirectory locks the directory and removes what an earlier run left that is not node data.
func (c *Cluster) openDataDirectory() (err error) {
	if c.options.DataDirectory == "" {
		c.DataDirectory, err = os.MkdirTemp("", "twinsync-")
	} else if c.DataDirectory, err = filepath.Abs(c.options.DataDirectory); err == nil {
		err = os.MkdirAll(c.DataDirectory, 0o700)
	}
	if err != nil {
		return err
	}
	lockFile, err := os.OpenFile(c.getPath("lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another demo or benchmark uses %s: %w", c.DataDirectory, err), lockFile.Close())
	}
	c.lockFile = lockFile
	_, err = os.Stat(c.getPath(runDirectory))
	c.HasEarlierRun = err == nil
	return errors.Join(os.RemoveAll(c.getPath(runfile.Name)), os.RemoveAll(c.getPath(runDirectory)),
		os.Mkdir(c.getPath(runDirectory), 0o700))
}

func (c *Cluster) launch(ctx context.Context) error {
	if err := c.startNodes(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	// Every host reads the schedule within its poll interval, so all of them start on time.
	c.StartTime = time.Now().Add(max(workload.StartDelay, 2*devicehost.PollInterval, c.getFleetStartDelay())).
		Truncate(100 * time.Millisecond)
	if requested := c.options.StartTime; !requested.IsZero() {
		if requested.Before(c.StartTime) {
			return fmt.Errorf("the site was ready %v after the start time %v", c.StartTime.Sub(requested), requested)
		}
		c.StartTime = requested
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.StartMs, c.isServing = c.StartTime.UnixMilli(), true
	return errors.Join(devicehost.WriteSchedule(c.getPath(runDirectory), c.schedule), c.writeRunFile())
}

// getFleetStartDelay returns the time that the readers of a fleet get to prepare and to subscribe.
func (c *Cluster) getFleetStartDelay() time.Duration {
	if c.Fleet.IsSingleSite {
		return 0
	}
	_, streamCount := c.Fleet.CountDevices()
	return time.Duration(len(c.Sites))*5*time.Millisecond + time.Duration(streamCount)*4*time.Microsecond
}

// writeRunFile needs the mutex.
func (c *Cluster) writeRunFile() error {
	// A trace row's as-of time is start_time plus its time column, also if the run skips the trace's empty start.
	startTime := c.StartTime.Add(-c.Sites[0].Workload.TraceOffset)
	run := runfile.Run{
		StartTime: startTime.UTC().Format(runfile.TimeLayout), Site: c.Sites[0].Name, Token: c.Token, API: c.ReaderURLs,
	}
	for _, site := range c.Sites {
		run.Sites = append(run.Sites, site.Name)
	}
	for _, node := range c.nodes {
		run.Processes = append(run.Processes, node.describe())
	}
	return runfile.Write(c.DataDirectory, &run)
}

func (c *Cluster) handleChange(crash error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isServing {
		crash = errors.Join(crash, c.writeRunFile())
	}
	if crash != nil && c.isServing && c.options.TolerateCrashes {
		slog.Error("a node failed", "error", crash)
	} else if crash != nil {
		c.fail(crash)
	}
}

// TriggerStorm adds a front to every site, as soon as all device hosts can know of it.
func (c *Cluster) TriggerStorm() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := time.Since(c.StartTime) + 4*devicehost.PollInterval
	for _, site := range c.Sites {
		if site.Options.TraceDirectory != "" {
			return errors.New("a storm cannot be added to a trace")
		}
	}
	for _, site := range c.Sites {
		if err := site.Workload.TriggerStorm(start); err != nil {
			return err
		}
	}
	c.schedule.Storms = append(c.schedule.Storms, start)
	return devicehost.WriteSchedule(c.getPath(runDirectory), c.schedule)
}

func (c *Cluster) listNodes(role string) []*node { return selectNodes(c.nodes, role) }

func selectNodes(nodes []*node, role string) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.role != role })
}

// maxParallelSiteCount limits the requests of the harness itself that a fleet's twins get at once.
const maxParallelSiteCount = 16

// RunOnSites calls action for every site, until one fails. The error names the site of a fleet.
func (c *Cluster) RunOnSites(ctx context.Context, action func(ctx context.Context, siteIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelSiteCount)
	for index, site := range c.Sites {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return site.WrapError(action(ctx, index))
		})
	}
	return group.Wait()
}

// runOnNodes calls action for all nodes at once and waits.
func runOnNodes[N any](nodes []N, action func(N) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { errs[index] = action(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// Close stops every node and removes run.json. No Play or Inject call may be in progress.
func (c *Cluster) Close() error {
	c.fail(nil)
	c.mutex.Lock()
	c.isServing = false
	c.mutex.Unlock()
	errs := []error{runOnNodes(c.nodes, func(n *node) error { return n.terminate(false) }), c.ports.close()}
	if c.Fleet != nil {
		errs = append(errs, c.Fleet.Close())
	}
	if c.lockFile != nil {
		errs = append(errs, os.RemoveAll(c.getPath(runfile.Name)), c.lockFile.Close())
		if c.options.DataDirectory == "" {
			errs = append(errs, os.RemoveAll(c.DataDirectory))
		}
	}
	return errors.Join(errs...)
}
