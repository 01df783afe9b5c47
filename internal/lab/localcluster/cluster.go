// Package localcluster runs a whole site on one machine: three twins, two gateways, the link
// emulator and simulated devices, as separate processes with real sockets and disks. It also
// plays a scenario's faults against them. The twins can instead be those of a running deployment.
package localcluster

import (
	"cmp"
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

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/schema"
)

// DefaultSite is the name of the simulated site, unless Options.Site is set.
const DefaultSite = "fenmark"

// Cluster is a running site. Its exported fields do not change after Start.
type Cluster struct {
	Site          string
	DataDirectory string
	Workload      *workload.Workload
	// StartTime is the time of the workload's time 0.
	StartTime time.Time
	// InitialStatus is the site's status before any device has written a row.
	InitialStatus *apiv1.SiteStatus
	// IsTrained means that devices had a model at StartTime.
	IsTrained bool
	// HasEarlierRun means that the twins may hold values from before StartTime.
	HasEarlierRun bool
	// APIURLs holds the twins' base URLs, and Token their administrator token.
	APIURLs []string
	Token   string
	// TLSConfig verifies the certificates of a deployment's twins.
	TLSConfig *tls.Config
	// HTTP adds Token to its requests. Replicas holds a client for each of APIURLs.
	HTTP     *http.Client
	Replicas []twinsyncv1connect.TwinServiceClient
	// ReaderURLs and Readers are APIURLs and Replicas behind the scenario's impairments of clients.
	ReaderURLs []string
	Readers    []twinsyncv1connect.TwinServiceClient
	// Links holds the primary link, and then any backup link.
	Links []linkemu.Client
	// WrapRollback, if it is set, must call rollBack, which kills the twins and restores or recovers the site.
	WrapRollback func(rollBack func() error) error

	options  Options
	lockFile *os.File
	ports    portSet
	nodes    []*node
	network  network
	// schemaHashes holds the hash of each device's channel list.
	schemaHashes []schema.Hash
	// fail ends the context that Start returned.
	fail context.CancelCauseFunc

	mutex sync.Mutex
	// isServing means that run.json exists and follows the processes.
	isServing bool
	schedule  devicehost.Schedule
	// scenario is the workload's scenario plus the link events that were injected since.
	scenario workload.Scenario
	records  []EventRecord
}

// Start launches the nodes and returns once the twins serve and have accepted every device.
// The devices' first rows are due at StartTime, shortly afterwards.
//
// The returned context ends with ctx, or with the cause when a node fails by itself. A node that a
// script kills is not a failure, and the cluster does not restart it.
func Start(ctx context.Context, options Options) (*Cluster, context.Context, error) {
	c := &Cluster{Site: cmp.Or(options.Site, DefaultSite), options: options}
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
	options.DevicesPerProcess = cmp.Or(options.DevicesPerProcess, DefaultDevicesPerProcess)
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
	if trace := &options.Workload.TraceDirectory; *trace != "" {
		// A script may restart a device host from another working directory.
		if *trace, err = filepath.Abs(*trace); err != nil {
			return err
		}
		options.Workload.CacheDirectory = c.getPath(runDirectory)
	}
	if c.Workload, err = workload.Open(options.Workload); err != nil {
		return err
	}
	for _, device := range c.Workload.Devices {
		channels, err := schema.New(device.Channels)
		if err != nil {
			return err
		}
		c.schemaHashes = append(c.schemaHashes, channels.Hash)
	}
	c.scenario = options.AdjustScenario(c.Workload)
	if err := c.scenario.Link.Validate(); err != nil {
		return fmt.Errorf("link: %w", err)
	}
	c.Workload.Scenario = c.scenario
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
	c.connectReplicas()
	if err := c.startNodes(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	// Every host reads the schedule within its poll interval, so all of them start on time.
	c.StartTime = time.Now().Add(max(workload.StartDelay, 2*devicehost.PollInterval)).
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

// writeRunFile needs the mutex.
func (c *Cluster) writeRunFile() error {
	// A trace row's as-of time is start_time plus its time column, also if the run skips the trace's empty start.
	startTime := c.StartTime.Add(-c.Workload.TraceOffset)
	run := runfile.Run{
		StartTime: startTime.UTC().Format(runfile.TimeLayout), Site: c.Site, Token: c.Token, API: c.ReaderURLs,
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

// ReadSessions returns what the device hosts have recorded, by device index.
func (c *Cluster) ReadSessions() ([][]devicehost.Session, error) {
	return devicehost.ReadSessions(c.getPath(runDirectory), len(c.Workload.Devices))
}

// TriggerStorm adds a front to a built-in workload, as soon as all device hosts can know of it.
func (c *Cluster) TriggerStorm() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := time.Since(c.StartTime) + 4*devicehost.PollInterval
	if err := c.Workload.TriggerStorm(start); err != nil {
		return err
	}
	c.schedule.Storms = append(c.schedule.Storms, start)
	return devicehost.WriteSchedule(c.getPath(runDirectory), c.schedule)
}

func (c *Cluster) listNodes(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.role != role })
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
	if c.Workload != nil {
		errs = append(errs, c.Workload.Close())
	}
	if c.lockFile != nil {
		errs = append(errs, os.RemoveAll(c.getPath(runfile.Name)), c.lockFile.Close())
		if c.options.DataDirectory == "" {
			errs = append(errs, os.RemoveAll(c.DataDirectory))
		}
	}
	return errors.Join(errs...)
}
