package deploy

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

// mergeGeneratedFiles adds what the nodes' files in directory know and s lacks: s can be from a backup, from an earlier
// release, or from before an interrupted run. Files that are absent, unreadable or older than s change nothing.
func (s *state) mergeGeneratedFiles(directory string, authority *pki.Authority) {
	// The patterns are valid, and Glob has no other error.
	twins, _ := fs.Glob(os.DirFS(directory), "*/"+configName)
	siteNodes, _ := fs.Glob(os.DirFS(directory), "*/*/"+configName)
	load := func(file string, settings config.NodeFile) bool {
		site, node := path.Split(path.Dir(file))
		name := pki.Name{Site: strings.TrimSuffix(site, "/"), Node: node}
		return config.LoadFirst(filepath.Join(directory, file), settings, authority, name) == nil
	}
	var twinSettings []*config.Twin
	// The twins' directories can have been moved to their machines.
	if applied, err := config.ReadRevision(filepath.Join(directory, revisionName), authority); err == nil {
		var settings config.Twin
		if config.DecodePart(applied, applied.Settings, &settings) == nil {
			s.auditRetention, s.alarmRules = settings.AuditRetention, settings.AlarmRules
		}
	}
	for _, file := range twins {
		if settings := new(config.Twin); load(file, settings) {
			s.addKnownRevision(settings.GetRevision())
			s.addRevoked(settings.Revoked...)
			// A copy under another name is not what apply wrote last.
			if _, isNode := settings.Topology.FindNode(path.Dir(file)); isNode {
				twinSettings = append(twinSettings, settings)
			}
		}
	}
	// The newest generation comes first, so that older files are never compared with each other.
	slices.SortStableFunc(twinSettings, func(a, b *config.Twin) int {
		return cmp.Compare(b.Topology.Generation, a.Topology.Generation)
	})
	for _, settings := range twinSettings {
		if settings.Topology.Generation > s.Topology.Generation {
			s.mergeHolders(settings.GetRevision())
		}
		s.mergeTwin(settings)
	}
	for _, file := range siteNodes {
		var device config.Device
		var gateway config.Gateway
		if load(file, &device) {
			known, found := s.Spools[path.Dir(file)], resolveSpoolLimits(device.SpoolRetention, device.SpoolMaxBytes)
			s.Spools[path.Dir(file)] = spoolLimits{
				Retention: max(known.Retention, found.Retention), MaxBytes: max(known.MaxBytes, found.MaxBytes),
			}
		} else if load(file, &gateway) {
			s.addRevoked(gateway.Revoked...)
		}
	}
	for _, file := range slices.Concat(twins, siteNodes) {
		node := path.Dir(file)
		credential, err := pki.Load(filepath.Join(directory, node, credentialName))
		if err == nil && node == path.Join(credential.Site, credential.Node) && authority.HasIssued(credential) {
			s.mergeCredential(node, credential)
		}
	}
}

func (s *state) mergeTwin(settings *config.Twin) {
	if settings.Topology.Generation < s.Topology.Generation {
		return
	}
	for _, token := range settings.Tokens {
		s.mergeToken(token.Name+tokenExtension, token.SHA256, settings.Topology.Generation > s.Topology.Generation)
	}
	if settings.Topology.Generation > s.Topology.Generation {
		s.Topology, s.RemovedDevices = settings.Topology, settings.RemovedDevices
		s.Retention, s.AlarmRetention = settings.Retention, settings.AlarmRetention
		s.SiteRetentions, s.RollupRetention = settings.SiteRetentions, settings.RollupRetention
	}
	s.auditRetention, s.alarmRules = settings.AuditRetention, settings.AlarmRules
	s.Retention = max(s.Retention, settings.Retention)
	s.AlarmRetention = max(s.AlarmRetention, settings.AlarmRetention)
}

// mergeToken takes the hash that a twin's file has for the token called name. Earlier releases replaced a token without
// a revocation or a new generation, so of two valid hashes in one generation either can be the replaced one.
func (s *state) mergeToken(name, hash string, isNewer bool) {
	switch known, isKnown := s.TokenHashes[name]; {
	case known == hash || s.isRevoked(hash):
	case !isKnown || isNewer || s.isRevoked(known):
		s.TokenHashes[name] = hash
	default:
		s.addRevoked(known, hash)
	}
}

// mergeCredential adopts a valid credential that s lacks, so that a later run can revoke it. An older one is revoked,
// so this one has replaced any that s has.
func (s *state) mergeCredential(node string, credential *pki.Credential) {
	known, isKnown := s.Credentials[node]
	if successor, _ := known.getSuccessor(); s.isRevoked(credential.Serial) || successor.Serial == credential.Serial {
		return
	}
	if known.Serial == credential.Serial {
		known.Role, known.PublicKey = credential.Role, getPublicKey(credential)
		s.Credentials[node] = known
		return
	}
	if isKnown {
		s.addRevoked(known.Serial)
	}
	issued, leaf := issuedCredential{Serial: credential.Serial, Role: credential.Role}, credential.Certificate.Leaf
	issued.PublicKey = getPublicKey(credential)
	if len(leaf.DNSNames) > 0 {
		issued.Host = leaf.DNSNames[0]
	} else if len(leaf.IPAddresses) > 0 {
		issued.Host = leaf.IPAddresses[0].String()
	}
	s.Credentials[node] = issued
}
