package sparkplug

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// knownSites holds the sites that this run and earlier ones with its patterns have seen. It tells a site that was added
// while the publisher was down from one whose state file was deleted to skip that downtime.
type knownSites struct {
	mutex sync.Mutex
	names map[string]bool
	// firstStartedAt is the first start of those runs, or zero.
	firstStartedAt time.Time
}

// readKnownSites skips the files that it cannot read, which loadState reports, and those of a publisher that has seen
// none of ownSites, whose token is then another. Without ownSites, every file counts.
func readKnownSites(options *Options, ownSites []*apiv1.Site) *knownSites {
	known := &knownSites{names: map[string]bool{}}
	entries, _ := os.ReadDir(options.StateDirectory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), options.getStatePrefix()) {
			continue
		}
		var file stateFile
		data, _ := os.ReadFile(filepath.Join(options.StateDirectory, entry.Name()))
		if json.Unmarshal(data, &file) != nil || len(file.Sites) == 0 ||
			!slices.Equal(file.Patterns, options.Patterns) {
			continue
		}
		isSeen := func(site *apiv1.Site) bool { return slices.Contains(file.Sites, site.GetName()) }
		if len(ownSites) > 0 && !slices.ContainsFunc(ownSites, isSeen) {
			continue
		}
		for _, name := range file.Sites {
			known.names[name] = true
		}
		if known.firstStartedAt.IsZero() || file.StartedAt.Before(known.firstStartedAt) {
			known.firstStartedAt = file.StartedAt
		}
	}
	return known
}

// addSite returns the time from which the host needs the site's samples, unless its own state file has one. That is
// startedAt, the start of this run, or for a site that no run has seen, the first start.
func (k *knownSites) addSite(name string, startedAt time.Time) time.Time {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.names[name] && !k.firstStartedAt.IsZero() {
		startedAt = k.firstStartedAt
	}
	k.names[name] = true
	return startedAt
}

// listNames accepts a nil k.
func (k *knownSites) listNames() []string {
	if k == nil {
		return nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Sorted(maps.Keys(k.names))
}
