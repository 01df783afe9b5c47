package deploy

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

// mergeGeneratedFiles adds what the nodes' files in directory know and s lacks: s can be from a backup, from an earlier
// release, or from before an interrupted run. Files that are absent, unreadable or older than s change nothing.
func (s *state) mergeGeneratedFiles(directory string, authority *pki.Authority) {
	// The patterns are valid, and Glob has no other error.
	twins, _ := fs.Glob(os.DirFS(directory), "*/"+configName)
	siteNodes, _ := fs.Glob(os.DirFS(directory), "*/*/"+configName)
	for _, file := range twins {
		if settings := new(config.Twin); config.Load(filepath.Join(directory, file), settings) == nil {
			s.mergeTwin(settings)
		}
	}
	for _, file := range siteNodes {
		var device config.Device
		var gateway config.Gateway
		if config.Load(filepath.Join(directory, file), &device) == nil {
			known, found := s.Spools[path.Dir(file)], resolveSpoolLimits(device.SpoolRetention, device.SpoolMaxBytes)
			s.Spools[path.Dir(file)] = spoolLimits{
				Retention: max(known.Retention, found.Retention), MaxBytes: max(known.MaxBytes, found.MaxBytes),
			}
		} else if config.Load(filepath.Join(directory, file), &gateway) == nil {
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
	s.addRevoked(settings.Revoked...)
	if settings.Topology.Generation < s.Topology.Generation {
		return
	}
	if settings.Topology.Generation > s.Topology.Generation {
		s.Topology, s.RemovedDevices, s.AlarmRules = settings.Topology, settings.RemovedDevices, settings.AlarmRules
		s.Retention, s.AlarmRetention = settings.Retention, settings.AlarmRetention
	}
	s.Retention = max(s.Retention, settings.Retention)
	s.AlarmRetention = max(s.AlarmRetention, settings.AlarmRetention)
	// Revocations only grow, so a file that lacks one is older.
	if len(settings.Revoked) < len(s.Revoked) {
		return
	}
	for _, token := range settings.Tokens {
		s.TokenHashes[token.Name+tokenExtension] = token.SHA256
	}
}

// mergeCredential adopts a valid credential that s lacks, so that a later run can revoke it. An older one is revoked,
// so this one has replaced any that s has.
func (s *state) mergeCredential(node string, credential *pki.Credential) {
	known, isKnown := s.Credentials[node]
	if s.isRevoked(credential.Serial) || known.Serial == credential.Serial {
		return
	}
	if isKnown {
		s.addRevoked(known.Serial)
	}
	issued, leaf := issuedCredential{Serial: credential.Serial}, credential.Certificate.Leaf
	if len(leaf.DNSNames) > 0 {
		issued.Host = leaf.DNSNames[0]
	} else if len(leaf.IPAddresses) > 0 {
		issued.Host = leaf.IPAddresses[0].String()
	}
	s.Credentials[node] = issued
}
