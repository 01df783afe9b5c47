package config

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/internal/ops/revision"
)

const (
	auditDirectoryName = "audit"
	// provisionalRetention exceeds the age of any data.
	provisionalRetention = 100 * 365 * 24 * time.Hour
)

// GetAuditDirectory returns a directory that each start of a twin creates. No release without revisions has it.
func (c *Twin) GetAuditDirectory() string { return filepath.Join(c.DataDirectory, auditDirectoryName) }

// isCacheDetached reports whether no revision has run on the present content of the data directory, whose path is
// relative to directory. That content is then empty, restored or of an earlier release, and a cached revision that
// shares no history with the installed one is from an abandoned upgrade.
func (c *Twin) isCacheDetached(directory string) bool {
	resolved := Twin{DataDirectory: c.DataDirectory}
	_ = ResolvePath("", &resolved.DataDirectory, directory) // Complete reports an empty path.
	_, err := os.Stat(resolved.GetAuditDirectory())
	return errors.Is(err, os.ErrNotExist)
}

// RemoveDetachedCache deletes a cached revision that Load has passed over. It precedes the twin's start, after which
// that revision would count as the one in force.
func (c *Twin) RemoveDetachedCache() error {
	if !c.hasDetachedCache {
		return nil
	}
	return os.Remove(c.Credential + cacheExtension)
}

// GetLastUsedRevision returns the node's cached revision as of Load, or nil.
func (o *Origin) GetLastUsedRevision() *revision.Revision { return o.lastUsed }

// NeedsConfirmation reports whether the revision of c could replace one that its author did not know of, for all that a
// twin with lastUsed knows. That of `init` replaces none.
func (c *Twin) NeedsConfirmation(lastUsed *revision.Revision) bool {
	return c.inUse.GetNumber() > max(lastUsed.GetNumber(), 1)
}

// NewProvisional returns c for a twin whose revision is not confirmed. It has no revision to pass on, does nothing
// irreversible, and has a topology that yields to that of any later revision than the first.
func (c *Twin) NewProvisional() Twin {
	next := *c
	// Revisions after the first are numbered by the clock. Of two provisional topologies, the successor's wins.
	next.Topology.Generation = uint64(max(len(c.inUse.Ancestors), 1))
	next.Topology.HoldsCapabilities = true
	next.inUse, next.state.Number, next.unconfirmed = nil, 0, c.inUse
	next.Retention, next.SiteRetentions = provisionalRetention, nil
	next.RollupRetention, next.AlarmRetention = provisionalRetention, provisionalRetention
	next.AuditRetention = provisionalRetention
	return next
}

// IsProvisional reports whether the settings are from NewProvisional.
func (o *Origin) IsProvisional() bool { return o.unconfirmed != nil }
