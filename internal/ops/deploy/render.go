package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/edge/source"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/table"
)

// Names in a node's directory, and of a token's file.
const (
	configName     = "config.yaml"
	credentialName = "credential.pem"
	identityName   = "identity"
	channelsName   = "channels.csv"
	dataName       = "data"
	tokenExtension = ".token"
)

// renderer computes the files of a deployment from its plan and its previous state.
type renderer struct {
	// authority signs the revision. nextAuthority is nil unless it is being replaced.
	authority, nextAuthority *pki.Authority
	previous, next           state
	replaced                 []string
	// revoked holds the nodes and tokens whose previous secrets end.
	revoked  []string
	warnings []string
	// files maps a relative path to its content. A secret is here only when it is new.
	files map[string][]byte
	// nodeNames holds each node's name by its directory.
	nodeNames map[string]pki.Name
	// draft holds what travels, and files what does not.
	draft *revision.Draft
	// earlierPlan is the number under which the plan has been applied before, or 0 for the present plan.
	earlierPlan uint64
	isUndo      bool
	// archivedLists holds the paths of the channel lists of earlier plans.
	archivedLists []string
	// isRotation means that previous has changes that must be recorded before any file has their effects.
	isRotation bool
}

func newRenderer(authority *pki.Authority, previous state, replaced []string) *renderer {
	return &renderer{
		authority: authority, previous: previous, next: newState(), replaced: replaced, files: map[string][]byte{},
		nodeNames: map[string]pki.Name{}, draft: revision.NewDraft(),
	}
}

// loadRenderer continues from the state and the generated files in directory.
func loadRenderer(directory string, replaced []string) (*renderer, error) {
	authority, previous, err := loadState(directory)
	if err != nil {
		return nil, err
	}
	r := newRenderer(authority, previous, replaced)
	if r.nextAuthority, err = loadNextAuthority(directory, authority); err != nil {
		return nil, err
	}
	r.previous.mergeGeneratedFiles(directory, authority)
	r.archivedLists = listArchivedLists(directory)
	return r, nil
}

func (r *renderer) render(plan *Plan) error {
	r.next.Version, r.next.Revoked = stateVersion, slices.Clone(r.previous.Revoked)
	r.next.RotationState = r.previous.RotationState
	maps.Copy(r.next.RevokedRoles, r.previous.RevokedRoles)
	maps.Copy(r.next.RevokedSites, r.previous.RevokedSites)
	plan, err := r.resolveExpressionRules(plan)
	if err != nil {
		return err
	}
	// Credentials come first, because every configuration holds the revocation list.
	if err := r.issueCredentials(plan); err != nil {
		return err
	}
	planned, err := listPlannedNodes(plan)
	if err != nil {
		return err
	}
	r.updateTopology(plan)
	tokens := r.issueTokens(plan)
	r.files[clientAuthorityName] = append(pki.EncodeRevoked(r.next.listRevoked("", pki.RoleTwin)),
		r.authority.EncodeCertificate()...)
	shared := config.Twin{
		Origin:         config.Origin{FirstRevision: revisionName},
		Credential:     credentialName,
		DataDirectory:  dataName,
		Topology:       r.next.Topology,
		Planned:        planned,
		RemovedDevices: r.next.RemovedDevices,
		AlarmRules:     listAlarmRules(plan),
		Alertmanagers:  plan.Alertmanagers,
		Tokens:         tokens,
		OIDC:           plan.OIDC,
		AuditRetention: plan.AuditRetention,
		Revoked:        r.next.Revoked,
		Retention:      plan.Retention,
		AlarmRetention: plan.AlarmRetention,
		SiteRetentions: r.next.SiteRetentions,
		History:        plan.History,
		APIMemoryMiB:   plan.APIMemoryMiB,
		LagLimits:      plan.LagLimits,
		Training:       plan.Training,
	}
	r.draft.Alertmanagers = config.HashAlertmanagers(plan.Alertmanagers)
	if err := addLabels(plan, &shared); err != nil {
		return err
	}
	for _, twin := range plan.Twins {
		settings := shared
		settings.APICertificate, settings.Listen = twin.APICertificate, config.Listen{
			API: twin.getListenAddress(0), Link: twin.getListenAddress(1), Peer: twin.getListenAddress(2),
		}
		planned, err := r.addConfig(twin.Name, &settings)
		if err != nil {
			return err
		}
		r.draft.Settings = r.draft.AddObject(planned)
	}
	for _, site := range plan.Sites {
		r.draft.Sites[site.Name] = &revision.SiteDraft{
			Devices: map[string]revision.DevicePart{}, Revoked: r.next.listRevoked(site.Name, pki.RoleGateway),
		}
		if err := errors.Join(r.renderGateways(plan, site), r.renderDevices(site)); err != nil {
			return err
		}
		if err := errors.Join(checkSiteConfig(shared, site.Name), r.checkAlarmRules(&site)); err != nil {
			return err
		}
	}
	r.addRotation()
	return errors.Join(r.addHolders(), r.addYAML(inventoryName, newInventory(plan)))
}

func (r *renderer) issueCredentials(plan *Plan) error {
	var problems []error
	for _, twin := range plan.Twins {
		problems = append(problems, r.issueCredential(pki.Name{Role: pki.RoleTwin, Node: twin.Name}, twin.Host))
	}
	for _, site := range plan.Sites {
		for _, gateway := range site.Gateways {
			problems = append(problems,
				r.issueCredential(pki.Name{Role: pki.RoleGateway, Site: site.Name, Node: gateway.Name}, ""))
		}
		for _, group := range site.Devices {
			for _, name := range group.Names {
				problems = append(problems,
					r.issueCredential(pki.Name{Role: pki.RoleDevice, Site: site.Name, Node: name}, ""))
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(r.previous.Credentials)) {
		if serial := r.previous.Credentials[node].Serial; serial != r.next.Credentials[node].Serial {
			r.revokeSecret(node, serial, r.getFormerRole(node))
			if successor, found := r.previous.Credentials[node].getSuccessor(); found {
				r.next.recordRevoked(node, successor.Serial, successor.Role)
			}
		}
	}
	return errors.Join(problems...)
}

// getFormerRole returns the role of a node of the previous run. A device with an unknown spool counts as a
// gateway, which only lengthens the devices' revocation list.
func (r *renderer) getFormerRole(node string) pki.Role {
	_, isDevice := r.previous.Spools[node]
	switch {
	case path.Dir(node) == ".":
		return pki.RoleTwin
	case isDevice:
		return pki.RoleDevice
	}
	return pki.RoleGateway
}

// revokeSecret revokes the secret of the node or token called name. id is its serial number or hash.
func (r *renderer) revokeSecret(name, id string, role pki.Role) {
	r.next.recordRevoked(name, id, role)
	r.revoked = append(r.revoked, name)
}

func (r *renderer) mayKeepSecret(name, id string) bool {
	return !slices.Contains(r.replaced, name) && !r.previous.isRevoked(id)
}

// issueCredential keeps the node's credential unless it is revoked, is being replaced or names another host.
func (r *renderer) issueCredential(name pki.Name, host string) error {
	node := path.Join(name.Site, name.Node)
	r.nodeNames[node] = name
	old, exists := r.previous.Credentials[node]
	if exists && old.Host == host && (old.Role == "" || old.Role == name.Role) && r.mayKeepSecret(node, old.Serial) {
		r.next.Credentials[node] = old
		return nil
	}
	text, err := r.getIssuer().Issue(name, strings.Fields(host)...)
	if err != nil {
		return err
	}
	credential, err := pki.Parse(text)
	if err != nil {
		return err
	}
	r.files[path.Join(node, credentialName)] = pki.ExemptFromRotation(text, r.next.Rotation)
	r.next.Credentials[node] = issuedCredential{
		Serial: credential.Serial, Host: host, Role: name.Role, PublicKey: getPublicKey(credential),
		TrustsNextAuthority: r.nextAuthority != nil, Installation: old.Installation,
	}
	return nil
}

func (r *renderer) issueTokens(plan *Plan) []config.Token {
	var tokens []config.Token
	for _, planned := range plan.Tokens {
		file := planned.Name + tokenExtension
		token, secret := config.NewToken(planned.Name, planned.Role, planned.Sites)
		if hash, exists := r.previous.TokenHashes[file]; exists && r.mayKeepSecret(file, hash) {
			token.SHA256 = hash
		} else {
			r.files[file] = []byte(secret + "\n")
		}
		if token.Expires = planned.Expires; !token.Expires.IsZero() && token.Expires.Before(time.Now()) {
			r.warnings = append(r.warnings, fmt.Sprintf("token %q has expired", token.Name))
		}
		r.next.TokenHashes[file] = token.SHA256
		tokens = append(tokens, token)
	}
	for _, file := range slices.Sorted(maps.Keys(r.previous.TokenHashes)) {
		if hash := r.previous.TokenHashes[file]; hash != r.next.TokenHashes[file] {
			r.revokeSecret(file, hash, roleToken)
		}
	}
	return tokens
}

func listAlarmRules(plan *Plan) map[string][]alarmrule.Rule {
	bySite := map[string][]alarmrule.Rule{}
	for _, site := range plan.Sites {
		if len(site.Alarms) > 0 {
			bySite[site.Name] = site.Alarms
		}
	}
	return bySite
}

// updateTopology leaves the generation to the revision, whose number it is.
func (r *renderer) updateTopology(plan *Plan) {
	topology := config.Topology{
		HoldsCapabilities: plan.HoldsCapabilities, Controller: plan.Placement.getControllerOptions(),
	}
	for _, twin := range plan.Twins {
		topology.Nodes = append(topology.Nodes, twin.GetNode())
	}
	var siteNames []string
	for _, site := range plan.Sites {
		siteNames = append(siteNames, site.Name)
	}
	topology.Sites, topology.RemovedSites = placeSites(siteNames, plan.listActiveNodes(), &r.previous.Topology)
	r.warnings = append(r.warnings, listFatalZoneLosses(&topology)...)
	r.next.FormerReplicas = r.previous.listFormerReplicas(topology.ListStoredSites(), plan.listActiveTwins())
	r.next.RemovedDevices = r.listRemovedDevices()
	r.updateRetentions(plan, topology.RemovedSites)
	r.next.Topology = topology
}

func (r *renderer) renderGateways(plan *Plan, site Site) error {
	placed, _ := r.next.Topology.FindSite(site.Name)
	var replicas []config.Endpoint
	for _, twin := range plan.Twins {
		// A twin serves until its replicas have moved, and can be the only one that a gateway reaches. The controller
		// can move them to any.
		if slices.Contains(slices.Concat(placed.Replicas, r.next.FormerReplicas[site.Name]), twin.Name) || twin.Drain ||
			!plan.Placement.IsManual {
			replicas = append(replicas, config.Endpoint{
				Name: twin.Name, Address: cmp.Or(twin.LinkAddress, twin.GetNode().LinkAddress),
			})
		}
	}
	for _, gateway := range site.Gateways {
		file := &config.Gateway{
			Origin:        config.Origin{FirstRevision: revisionName},
			Credential:    credentialName,
			Listen:        gateway.getListenAddress(0),
			Replicas:      replicas,
			LinkKbps:      site.LinkKbps,
			Links:         site.Links,
			BatchRows:     site.BatchRows,
			BackfillSpeed: site.BackfillSpeed,
			LagLimits:     plan.LagLimits,
			Revoked:       r.next.listRevoked(site.Name, pki.RoleTwin, pki.RoleGateway, pki.RoleDevice),
		}
		planned, err := r.addConfig(path.Join(site.Name, gateway.Name), file)
		if err != nil {
			return err
		}
		r.draft.Sites[site.Name].Settings = r.draft.AddObject(planned)
	}
	return nil
}

func (g *DeviceGroup) readSchema() (*schema.Schema, error) {
	settings := config.Device{Channels: g.Channels, ChannelsEncoding: g.ChannelsEncoding, RuleChannels: g.ruleChannels}
	rows, err := settings.ReadChannelRows()
	if err != nil {
		return nil, err
	}
	list, err := schema.New(table.ListChannels(rows))
	if err = errors.Join(err, table.CheckAmbiguity(rows)); err != nil {
		return nil, fmt.Errorf("%s: %w", g.Channels, err)
	}
	return list, nil
}

func (r *renderer) renderDevices(site Site) error {
	var gateways []string
	for _, gateway := range site.Gateways {
		gateways = append(gateways, gateway.getAddress(0))
	}
	readers := tagReaders{}
	for _, group := range site.Devices {
		rows, err := table.ReadChannelRows(group.Channels, group.ChannelsEncoding)
		if err != nil {
			return err
		}
		if _, err := group.readSchema(); err != nil {
			return err
		}
		channels, err := os.ReadFile(group.Channels)
		if err != nil {
			return err
		}
		sourceID, err := group.Source.GetLocalID()
		if err != nil {
			return err
		}
		shared := config.Device{
			Origin:           config.Origin{FirstRevision: revisionName},
			Credential:       credentialName,
			DataDirectory:    dataName,
			Gateways:         gateways,
			Channels:         channelsName,
			ChannelsEncoding: group.ChannelsEncoding,
			Source:           group.Source,
			RuleChannels:     group.ruleChannels,
			SpoolRetention:   group.SpoolRetention,
			SpoolMaxBytes:    group.SpoolMaxBytes,
			SourceID:         sourceID,
			PlannedSourceID:  sourceID,
		}
		_, planned, err := config.Split(&shared)
		if err != nil {
			return err
		}
		part := revision.DevicePart{Settings: r.draft.AddObject(planned), Channels: r.draft.AddObject(channels)}
		for _, name := range group.Names {
			node, settings := path.Join(site.Name, name), shared
			settings.Source = group.Source.ForDevice(name)
			r.files[path.Join(node, channelsName)], r.draft.Sites[site.Name].Devices[name] = channels, part
			r.next.Spools[node] = resolveSpoolLimits(group.SpoolRetention, group.SpoolMaxBytes)
			if _, err := r.addConfig(node, &settings); err != nil {
				return err
			}
			ignored, err := source.ValidateChannels(settings.Source, source.ExpandDeviceName(rows, name))
			if err != nil {
				return err
			}
			if !group.SeparateNetworks {
				if err := r.checkTags(readers, name, settings.Source, source.ExpandDeviceName(rows, name)); err != nil {
					return err
				}
			}
			warning := fmt.Sprintf("%s: ignoring the columns %q", group.Channels, ignored)
			if settings.Source.URL == "" {
				warning += ", which stay in the list, until the plan has a source that uses them"
			}
			if len(ignored) > 0 && !slices.Contains(r.warnings, warning) {
				r.warnings = append(r.warnings, warning)
			}
		}
	}
	return nil
}

// addConfig adds a node's own file, and returns the rest of its settings. It validates them as the node will.
func (r *renderer) addConfig(node string, file config.File) (planned []byte, err error) {
	r.files[path.Join(node, configName)], planned, err = config.Split(file)
	if err = errors.Join(err, file.Complete(node)); err != nil {
		return nil, fmt.Errorf("configuration of %s: %w", node, err)
	}
	return planned, nil
}

func (r *renderer) addYAML(path string, file any) (err error) {
	r.files[path], err = config.Encode(file)
	return err
}
