package shore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/alertmanager"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/audit"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// directoryInterval is the time until a new or moved replica is served.
const directoryInterval = 100 * time.Millisecond

// Node is a running shore node.
type Node struct {
	// Clock is the node's wall clock, which fault injection steps.
	Clock clock.Wall
	// Cluster stops on its own after a disk failure; its owner then closes the Node.
	Cluster *cluster.Node

	credential *pki.Credential
	logger     *slog.Logger
	directory  atomic.Pointer[directory]
	link       *dtls.Listener
	api        *api.Server
	audit      *audit.Log
	stop       context.CancelFunc
	workers    sync.WaitGroup
	// settings are those that the node started with.
	settings       config.Twin
	apiCertificate atomic.Pointer[tls.Certificate]
	alertMetrics   *alertmanager.Metrics
	follower       *config.Follower[config.Twin, *config.Twin]
	startGate      startGate
	// newestRevision is the highest that can be in force on any twin.
	newestRevision atomic.Uint64
	installed      installedRevision
	controller     controller
	load           loadMonitor
	// inForce holds the settings of the last reload or revision.
	inForce atomic.Pointer[config.Twin]
	labels  atomic.Pointer[label.Index]
	served  atomic.Pointer[servedRevision]
	// plannedConfigs holds, by site, what the settings of the last reload give.
	plannedConfigs atomic.Pointer[map[string]*PlannedConfig]

	sealingErrorCount atomic.Uint64
}

// Start opens the node's data directory and its three listeners.
func Start(settings config.Twin, logger *slog.Logger) (*Node, error) {
	return StartOnFS(settings, vfs.Default, logger)
}

// StartOnFS is Start with the data directory on fs, which can inject faults.
func StartOnFS(settings config.Twin, fs vfs.FS, logger *slog.Logger) (*Node, error) {
	credential, err := pki.LoadRole(settings.Credential, pki.RoleTwin)
	if err != nil {
		return nil, err
	}
	credential.AddRevoked(settings.Revoked, logger)()
	initialModels, err := readInitialModels(settings.InitialModels)
	if err != nil {
		return nil, err
	}
	n := &Node{credential: credential, logger: logger}
	n.controller.node, n.controller.usages = n, map[string]timedUsage{}
	if err := errors.Join(n.checkRevision(&settings), settings.RemoveDetachedCache()); err != nil {
		return nil, err
	}
	meanRetention := settings.GetMeanRetention()
	settings = n.holdInstalledRevision(settings)
	n.inForce.Store(&settings)
	n.labels.Store(new(settings.BuildLabelIndex(nil)))
	if err := n.openAuditLog(fs); err != nil {
		return nil, err
	}
	n.follower = config.NewFollower(settings, config.FollowerOptions[config.Twin]{
		Apply: n.applySettings, Revoke: n.revoke, Report: n.setServedRevision, Logger: logger,
	})
	// The revision can have renewed the credential.
	if _, err := credential.Refresh(); err != nil {
		return nil, err
	}
	limiter := history.NewLimiter(runtime.GOMAXPROCS(0) / 2)
	n.load.scheduler = twin.NewScheduler(runtime.GOMAXPROCS(0))
	n.Cluster, err = cluster.Open(cluster.Options{
		DataDirectory: settings.DataDirectory, Topology: settings.Topology, Credential: credential,
		ListenAddress: settings.Listen.Peer, Clock: &n.Clock, Logger: logger, ExpectsGatewayTimes: true,
		Retention: meanRetention, FS: fs, HasCatalog: true, Answer: n.answerPeer,
		AnswerForAuditLog: n.audit.Answer,
		NewStateMachine: func(site string, storage store.Store) cluster.StateMachine {
			return n.newStateMachine(site, storage, limiter)
		},
	})
	if err != nil {
		return nil, err
	}
	// Without it, the next start asks the peers about the cached revision.
	_ = fs.MkdirAll(settings.GetAuditDirectory(), 0o700)
	n.importOfflineEvents()
	n.directory.Store(newDirectory(n.credential.Node, n.Cluster.GetServingTopology(), n.Cluster.Groups()))
	n.setPlannedConfigs(&settings)
	if err := n.listen(settings); err != nil {
		return nil, errors.Join(err, n.Cluster.Close())
	}
	n.confirmAccounts(&settings)
	ctx, stop := context.WithCancel(context.Background())
	n.stop = stop
	n.registerDiskMetric()
	n.registerRevisionMetric()
	n.registerPlacementMetric()
	n.alertMetrics = alertmanager.NewMetrics(n.api.GetMetricsRegisterer())
	n.workers.Go(func() { n.followGroups(ctx) })
	n.workers.Go(func() { n.proposeConfigs(ctx) })
	n.workers.Go(func() { n.maintainAuditLog(ctx) })
	n.workers.Go(func() { n.api.MonitorSessions(ctx) })
	n.workers.Go(func() { n.followRevisions(ctx) })
	n.workers.Go(func() { n.confirmInstalledRevisions(ctx) })
	n.workers.Go(func() { n.journalOwnRevision(ctx) })
	n.workers.Go(func() { n.controller.measureUsage(ctx) })
	n.workers.Go(func() { n.controller.run(ctx) })
	n.workers.Go(func() { n.monitorLoad(ctx) })
	n.workers.Go(func() { n.load.releaseCommands(ctx) })
	n.workers.Go(func() {
		n.trainModels(throttle.WithThrottle(ctx, &n.load.background), settings.Training, initialModels)
	})
	return n, nil
}

func (n *Node) newStateMachine(site string, storage store.Store, limiter *history.Limiter) cluster.StateMachine {
	if site == topology.CatalogName {
		return catalog.NewMachine()
	}
	settings := n.inForce.Load()
	machine := NewMachine(site, storage, twin.Options{
		Retention: settings.GetSiteRetention(site), RollupRetention: settings.GetRollupRetention(),
		AlarmRetention: settings.AlarmRetention, PartitionLength: settings.PartitionLength, Limiter: limiter,
		Scheduler: n.load.scheduler, RetentionSource: NewRetentionSource(settings, site),
	}, n.logger)
	machine.SetRevisionSource(func(name string) ([]byte, bool) {
		return n.served.Load().getSites()[site].FindDownload(name)
	})
	return machine
}

func (n *Node) listen(settings config.Twin) (err error) {
	completeListen(&settings, n.credential.Node)
	n.settings = settings
	n.link, err = dtls.Listen(dtls.ListenerOptions{
		Address: settings.Listen.Link, Credential: n.credential, Logger: n.logger,
		GetGatewayCapabilities: n.getGatewayCapabilities,
		GetLoad:                n.load.getLoad,
		ObserveGatewayTime:     n.Cluster.ObserveGatewayTime,
		GetRevision:            func() uint64 { return n.follower.GetRevision().GetNumber() },
		FindSite:               n.findLinkSite,
		GetTopology:            func() config.Topology { return n.directory.Load().topology },
	})
	if err != nil {
		return err
	}
	if err := n.startAPI(settings); err != nil {
		return errors.Join(err, n.link.Close())
	}
	return nil
}

// followGroups keeps the directory current and runs history maintenance for each hosted replica.
func (n *Node) followGroups(ctx context.Context) {
	maintained := map[*cluster.Group]context.CancelFunc{}
	var lastVersion uint64
	for ticks := time.Tick(directoryInterval); ; {
		if version := n.Cluster.GetPlacementVersion(); version != lastVersion || n.directory.Load().hasMovingReplica {
			groups := n.Cluster.Groups()
			n.directory.Store(newDirectory(n.credential.Node, n.Cluster.GetServingTopology(), groups))
			n.updateMaintenance(ctx, groups, maintained)
			lastVersion = version
		}
		n.reportGateways()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) updateMaintenance(
	ctx context.Context, groups []*cluster.Group, maintained map[*cluster.Group]context.CancelFunc,
) {
	for group, cancel := range maintained {
		if n.Cluster.Group(group.Site()) != group {
			cancel()
			delete(maintained, group)
		}
	}
	for _, group := range groups {
		if maintained[group] == nil {
			maintained[group] = n.startMaintenance(ctx, group)
		}
	}
}

func (n *Node) startMaintenance(ctx context.Context, group *cluster.Group) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	n.startNotifiers(ctx, group)
	ctx = throttle.WithThrottle(ctx, &n.load.background)
	n.workers.Go(func() { getMachine(group).Twin.RunMaintenance(ctx, n.logger) })
	n.workers.Go(func() {
		getMachine(group).Twin.RunSealing(ctx, n.logger, &n.sealingErrorCount, group.ListPeerReplicas)
	})
	return cancel
}

// completeListen fills each empty listen address of the named node with its address in the topology.
func completeListen(settings *config.Twin, nodeName string) {
	self, _ := settings.Topology.FindNode(nodeName)
	settings.Listen.API = cmp.Or(settings.Listen.API, self.APIAddress)
	settings.Listen.Link = cmp.Or(settings.Listen.Link, self.LinkAddress)
	settings.Listen.Peer = cmp.Or(settings.Listen.Peer, self.PeerAddress)
}

// applySettings is config.FollowerOptions.Apply.
func (n *Node) applySettings(settings config.Twin) (restartKeys []string, _ error) {
	if _, err := n.credential.Refresh(); err != nil {
		return nil, err
	}
	credential, err := n.loadAPICredential(settings.APICertificate)
	if err = errors.Join(err, n.checkRevision(&settings)); err != nil {
		return nil, err
	}
	if err := n.Cluster.SetTopology(settings.Topology); err != nil {
		return nil, err
	}
	saveRevoked := n.credential.AddRevoked(settings.Revoked, n.logger)
	defer saveRevoked()
	n.setPlannedConfigs(&settings)
	n.api.SetAccounts(n.selectValidTokens(settings.Tokens), settings.OIDC)
	n.confirmAccounts(&settings)
	n.labels.Store(new(settings.BuildLabelIndex(*n.labels.Load())))
	n.api.SetLabels(*n.labels.Load())
	n.setAPICredential(credential)
	completeListen(&settings, n.credential.Node)
	n.recordRevision(&settings)
	n.inForce.Store(&settings)
	return config.ListRestartKeys(n.settings, settings, "topology", "tokens",
		"revoked", "planned", "removed_devices", "alarm_rules", "lag_limits", "api_certificate", "retention",
		"alarm_retention", "rollup_retention", "site_retentions",
		"descriptions", "oidc", "audit_retention"), nil
}

// InjectDivergence corrupts a predictor of device on this node alone, in every site that has it.
func (n *Node) InjectDivergence(device string) error {
	var problems []error
	for _, group := range n.Cluster.Groups() {
		problems = append(problems, getMachine(group).Twin.InjectDivergence(device))
	}
	return errors.Join(problems...)
}

// Close sends clients and gateways to the other replicas, hands over leadership and stops.
func (n *Node) Close() error {
	err := errors.Join(n.api.Shutdown(context.Background()), n.link.Close())
	n.stop()
	n.workers.Wait()
	return errors.Join(n.Cluster.Err(), err, n.Cluster.Close())
}
