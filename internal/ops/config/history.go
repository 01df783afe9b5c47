package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// DefaultRollupRetention is 25 years with their leap days.
	DefaultRollupRetention = (25*365 + 7) * 24 * time.Hour
	// The limits of History.PartitionLength. A day keeps the memory of sealing and the store's size small.
	minPartitionLength, maxPartitionLength = time.Second, 24 * time.Hour
)

// History holds the settings of history that a plan and its twins share.
type History struct {
	// RollupRetention is how long the statistics of 10 minutes are kept. They never expire before their readings.
	RollupRetention time.Duration `yaml:"rollup_retention,omitempty"`
	// PartitionLength is the uptime that one sealed file of frames covers, or 0 for the default.
	PartitionLength time.Duration `yaml:"partition_length,omitempty"`
}

// GetRollupRetention returns RollupRetention or its default.
func (h *History) GetRollupRetention() time.Duration {
	return cmp.Or(h.RollupRetention, DefaultRollupRetention)
}

func (c *Twin) validateHistory() error {
	var problems []error
	if c.RollupRetention < 0 {
		problems = append(problems, fmt.Errorf("rollup_retention %v is negative", c.RollupRetention))
	}
	if length := c.PartitionLength; length != 0 && (length < minPartitionLength || length > maxPartitionLength) {
		problems = append(problems,
			fmt.Errorf("partition_length is %v, expected %v to %v", length, minPartitionLength, maxPartitionLength))
	}
	for _, site := range slices.Sorted(maps.Keys(c.SiteRetentions)) {
		if retention := c.SiteRetentions[site]; retention <= 0 {
			problems = append(problems, fmt.Errorf("retention %v of site %q is not positive", retention, site))
		}
	}
	return errors.Join(problems...)
}

// FindLongestRetention returns the longest of retention, with its default, and siteRetentions.
func FindLongestRetention(retention time.Duration, siteRetentions map[string]time.Duration) time.Duration {
	return slices.Max(slices.AppendSeq([]time.Duration{cmp.Or(retention, DefaultRetention)},
		maps.Values(siteRetentions)))
}

// GetSiteRetention returns how long site keeps its readings. A peer can bring a site that c lacks, whose retention is
// then unknown, so it gets that of the rollups until c is replaced.
func (c *Twin) GetSiteRetention(site string) time.Duration {
	if retention, found := c.SiteRetentions[site]; found {
		return retention
	}
	isStored := func(stored Site) bool { return stored.Name == site }
	if slices.ContainsFunc(c.Topology.Sites, isStored) || slices.ContainsFunc(c.Topology.RemovedSites, isStored) {
		return c.Retention
	}
	return max(c.Retention, c.GetRollupRetention())
}

// GetMeanRetention returns a figure that falls with the retention of any site.
func (c *Twin) GetMeanRetention() time.Duration {
	mean, sites := c.Retention, c.Topology.ListStoredSites()
	for _, site := range sites {
		mean += (c.GetSiteRetention(site.Name) - c.Retention) / time.Duration(len(sites))
	}
	return mean
}
