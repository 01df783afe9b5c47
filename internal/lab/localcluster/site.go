package localcluster

import (
	"fmt"
	"path"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/devicehost"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// Site is one site of a Cluster. Its exported fields do not change after Start.
type Site struct {
	workload.Site
	// Twins holds the twins that host the site, or with Options.ReadsAnyNode all twins.
	Twins
	// InitialStatus is the site's status before any device has written a row.
	InitialStatus *apiv1.SiteStatus
	// IsTrained means that devices had a model at the start.
	IsTrained bool
	// Links holds the primary link, and then any backup link.
	Links []linkemu.Client

	cluster *Cluster
	// nodes holds the processes that run nothing but parts of this site.
	nodes []*node
	// schemaHashes holds the hash of each device's channel list.
	schemaHashes []schema.Hash
	// scenario is the workload's scenario plus the link events that were injected since. The cluster's mutex guards it.
	scenario workload.Scenario
}

func newSite(cluster *Cluster, described workload.Site) (*Site, error) {
	s := &Site{Site: described, cluster: cluster, scenario: described.Workload.Scenario}
	hashes := map[*schema.Channel]schema.Hash{}
	for _, device := range s.Workload.Devices {
		// Devices often share one slice of channels.
		hash, isKnown := hashes[&device.Channels[0]]
		if !isKnown {
			channels, err := schema.New(device.Channels)
			if err != nil {
				return nil, err
			}
			hash, hashes[&device.Channels[0]] = channels.Hash, channels.Hash
		}
		s.schemaHashes = append(s.schemaHashes, hash)
	}
	return s, nil
}

// qualifyName returns the name of one of the site's nodes or directories in the whole run.
func (s *Site) qualifyName(name string) string {
	if s.cluster.Fleet.IsSingleSite {
		return name
	}
	return path.Join("sites", s.Name, name)
}

// WrapError adds the site's name to err in a fleet. It returns nil for nil.
func (s *Site) WrapError(err error) error {
	if err == nil || s.cluster.Fleet.IsSingleSite {
		return err
	}
	return fmt.Errorf("site %s: %w", s.Name, err)
}

func (s *Site) getLedgerDirectory() string {
	return s.cluster.getPath(runDirectory, s.qualifyName("ledgers"))
}

// ReadSessions returns what the device hosts have recorded, by device index.
func (s *Site) ReadSessions() ([][]devicehost.Session, error) {
	return devicehost.ReadSessions(s.getLedgerDirectory(), len(s.Workload.Devices))
}

// CountDevices returns the number of devices whose newest session satisfies isCounted.
func (s *Site) CountDevices(isCounted func(devicehost.Session) bool) (count int, err error) {
	devices, err := s.ReadSessions()
	for _, sessions := range devices {
		if len(sessions) > 0 && isCounted(sessions[len(sessions)-1]) {
			count++
		}
	}
	return count, err
}

// GetLinkConditions returns what the scenario and the injected events make of the primary link at present.
func (s *Site) GetLinkConditions() linkemu.Conditions {
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	return s.scenario.GetLinkAt(time.Since(s.cluster.StartTime))
}
