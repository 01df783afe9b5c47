package shore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/twin"
)

// configRetryInterval is the time until a SiteConfig that was lost is proposed again.
const configRetryInterval = 500 * time.Millisecond

// PlannedConfig is a site's configuration as the node's settings have it.
type PlannedConfig struct {
	revision uint64
	// command is nil if the configuration is too large for the log.
	command []byte
	// content is what command encodes, and source describes its revision.
	content twin.SiteConfig
	source  *twin.RetentionSource
	// unconfirmed is the installed revision if the node's settings are provisional, or else nil.
	unconfirmed *revision.Revision
}

func newSiteConfig(settings *config.Twin, site string) twin.SiteConfig {
	nodes := settings.Planned[site]
	siteConfig := twin.SiteConfig{
		Revision: settings.Topology.Generation, Gateways: nodes.Gateways, RemovedDevices: settings.RemovedDevices[site],
		Rules: settings.AlarmRules[site], LagLimits: settings.LagLimits.Resolve(),
		WatchedChannels: nodes.WatchedChannels,
		RetentionMs:     settings.GetSiteRetention(site).Milliseconds(),
		// No node can get a generation that was set by hand. The twin reports that edit itself.
		IsSigned: settings.GetRevision() != nil && settings.GetRevision().Number == settings.Topology.Generation,
	}
	for _, name := range nodes.Devices {
		siteConfig.Devices = append(siteConfig.Devices,
			twin.PlannedDevice{Name: name, IsCommissioned: !slices.Contains(nodes.Uncommissioned, name)})
	}
	return siteConfig
}

// EncodeSiteConfig returns the log command that commits the part of settings for site. It fails if that exceeds
// core.MaxCommandBytes.
func EncodeSiteConfig(settings *config.Twin, site string) ([]byte, error) {
	siteConfig := newSiteConfig(settings, site)
	command := WrapConfigCommand(&siteConfig)
	if len(command) > core.MaxCommandBytes {
		return nil, fmt.Errorf("the %d devices and %d planned alarm rules take %d bytes, and the limit is %d; "+
			"combine rules with wildcards, or define some with `alarm rule set`",
			len(siteConfig.Devices), len(siteConfig.Rules), len(command), core.MaxCommandBytes)
	}
	return command, nil
}

// WrapConfigCommand returns the log command that commits siteConfig.
func WrapConfigCommand(siteConfig *twin.SiteConfig) []byte {
	return siteConfig.Append([]byte{kindConfig})
}

// NewPlannedConfig returns the error of EncodeSiteConfig beside a configuration that is never proposed.
func NewPlannedConfig(settings *config.Twin, site string) (*PlannedConfig, error) {
	command, err := EncodeSiteConfig(settings, site)
	return &PlannedConfig{
		revision: settings.Topology.Generation, command: command, content: newSiteConfig(settings, site),
		source: NewRetentionSource(settings, site),
	}, err
}

// encodeFor returns p.command, with the retention that site keeps after a restore.
func (p *PlannedConfig) encodeFor(site *twin.Site) []byte {
	content := p.content
	content.RetentionMs = site.ChooseRetentionMs(p.source, content.RetentionMs)
	if command := WrapConfigCommand(&content); len(command) <= core.MaxCommandBytes {
		return command
	}
	return p.command
}

func (n *Node) setPlannedConfigs(settings *config.Twin) {
	bySite := map[string]*PlannedConfig{}
	defer n.plannedConfigs.Store(&bySite)
	isProvisional := settings.IsProvisional()
	if isProvisional {
		if settings = n.installed.settings.Load(); settings == nil {
			return
		}
	}
	for _, site := range settings.Topology.Sites {
		planned, err := NewPlannedConfig(settings, site.Name)
		if err != nil {
			n.logger.Error("the site's configuration is too large to apply", "site", site.Name, "error", err)
		}
		if isProvisional {
			planned.unconfirmed = settings.GetRevision()
		}
		bySite[site.Name] = planned
	}
}

// findPlannedConfig returns nil if the node has none for the site of group. While no catalog answers, a restored site
// takes that of an unconfirmed revision which its backup's has led to, so that its refill meets the newest rules.
func (n *Node) findPlannedConfig(group *cluster.Group) *PlannedConfig {
	planned := (*n.plannedConfigs.Load())[group.Site()]
	if planned == nil || planned.unconfirmed == nil {
		return planned
	}
	restoredNumber := getMachine(group).Twin.GetRestoredRevision()
	if restoredNumber == 0 || planned.unconfirmed.CheckSuccessorOf(restoredNumber) != nil ||
		n.follower.GetState().RefusedNumber != 0 || n.awaitsRevision() {
		return nil
	}
	return planned
}

// ConfigStatus is what a replica knows of its site's configuration.
type ConfigStatus struct {
	site    *twin.Site
	inForce *twin.SiteConfig
	// planned is nil if a peer has brought a topology with the site, which the node's settings lack, or if those are
	// provisional.
	planned *PlannedConfig
	// isNewSite means that the site has neither been restored nor had an alarm event.
	isNewSite bool
	// newestGeneration is the highest that the node or one of its peers has, or that the site's backup had.
	newestGeneration uint64
}

// NewConfigStatus describes a replica of site.
func NewConfigStatus(site *twin.Site, planned *PlannedConfig, newestGeneration uint64) ConfigStatus {
	return ConfigStatus{site, site.GetConfig(), planned, site.GetAlarms().Sequence == 0, newestGeneration}
}

func (n *Node) getConfigStatus(group *cluster.Group) ConfigStatus {
	return NewConfigStatus(getMachine(group).Twin, n.findPlannedConfig(group),
		max(n.Cluster.GetNewestGeneration(), n.getExpectedRevision(group)))
}

// needsProposal reports whether the planned configuration is newer than the one in force. After a rollback the site
// accepts any revision, so only newestGeneration keeps an outdated one from undoing a later one.
func (s ConfigStatus) needsProposal() bool {
	return s.planned != nil && s.planned.command != nil && s.inForce.IsReplacedBy(s.planned.revision) &&
		(s.inForce.IsCommitted() || s.isNewSite || s.planned.revision >= s.newestGeneration)
}

// BlocksLinkData reports whether the site lacks a committed configuration and can expect one, from this twin or, if it
// is new, from another. Rules do not evaluate what was saved before them, and readers would take the first devices
// for all.
func (s ConfigStatus) BlocksLinkData() bool {
	return !s.inForce.IsCommitted() && (s.needsProposal() || s.planned == nil && s.isNewSite)
}

// awaitsConfig is ConfigStatus.BlocksLinkData, without a lock in the usual case. It also waits for the confirmation of
// an installed revision, for as long as the start gate does.
func (n *Node) awaitsConfig(group *cluster.Group) bool {
	return !getMachine(group).Twin.GetConfig().IsCommitted() &&
		(n.isProvisional() && n.awaitsRevision() || n.getConfigStatus(group).BlocksLinkData())
}

// ConfigProposer repeats one replica's proposal of its configuration. The zero value is ready to use.
type ConfigProposer struct{ retryTime time.Duration }

// TakeCommand returns the command to propose now, or nil. The replica must have been ready before status was read, so
// that status has the leader's generation.
func (p *ConfigProposer) TakeCommand(now time.Duration, status ConfigStatus) []byte {
	if now < p.retryTime || !status.needsProposal() {
		return nil
	}
	p.retryTime = now + configRetryInterval
	return status.planned.encodeFor(status.site)
}

// configProgress is what proposeConfigs has done for one replica.
type configProgress struct {
	retention retentionProgress
	proposer  ConfigProposer
}

// proposeConfigs brings the planned configurations into the logs of the replicas' sites, and the retention into their
// state machines, until ctx ends.
func (n *Node) proposeConfigs(ctx context.Context) {
	progress := map[*cluster.Group]configProgress{}
	for clock.Sleep(ctx, directoryInterval) {
		groups := n.Cluster.Groups()
		for _, group := range groups {
			progress[group] = n.proposeConfig(group, progress[group])
		}
		if len(progress) > len(groups) {
			maps.DeleteFunc(progress, func(group *cluster.Group, _ configProgress) bool {
				return n.Cluster.Group(group.Site()) != group
			})
		}
	}
}

func (n *Node) proposeConfig(group *cluster.Group, progress configProgress) configProgress {
	site := getMachine(group).Twin
	n.followRetention(site, &progress.retention)
	planned := n.findPlannedConfig(group)
	if planned == nil || !site.GetConfig().IsReplacedBy(planned.revision) || !group.GetSummary().Ready {
		return progress
	}
	command := progress.proposer.TakeCommand(clock.Now(), n.getConfigStatus(group))
	if command != nil && n.isSitePlanned(group.Site()) {
		group.Propose(command)
	}
	return progress
}

func (n *Node) isSitePlanned(site string) bool {
	_, found := new(n.Cluster.GetTopology()).FindSite(site)
	return found
}
