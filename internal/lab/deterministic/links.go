package deterministic

import (
	"cmp"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	backupLinkName = "backup"
	// ampleBudget is a daily budget in bytes that no run uses up.
	ampleBudget = 1e12
)

// emulatedLink is one of the site's links.
type emulatedLink struct {
	options          send.LinkOptions
	conditions       linkemu.Conditions
	uplink, downlink *linkemu.Bottleneck
}

// LinkResult describes the use of one link during the workload.
type LinkResult struct {
	// Bytes counts what was offered to the link in both directions, from the IP header inward.
	Bytes int64 `json:"bytes"`
	// Intervals divides Bytes among periods of linkemu.IntervalLength. TotalBytes includes the time before the
	// workload.
	Intervals  []int64 `json:"-"`
	TotalBytes int64   `json:"-"`
}

func (s *simulation) createLinks() {
	s.addLink(send.LinkOptions{Name: protocol.DefaultLinkName}, s.Scenario.Link, s.Seed)
	if backup := s.Scenario.BackupLink; backup != nil {
		options := send.LinkOptions{Name: backupLinkName, DailyBudget: cmp.Or(s.BackupBudget, ampleBudget)}
		s.addLink(options, backup.Conditions, s.Seed+1<<32)
	}
}

func (s *simulation) addLink(options send.LinkOptions, conditions linkemu.Conditions, seed uint64) {
	options.RateKbps, options.MinDelay = int(conditions.RateKbps), conditions.GetMinDelay()
	s.links = append(s.links, &emulatedLink{
		options: options, conditions: conditions, uplink: linkemu.NewBottleneck(linkemu.Uplink, conditions, seed),
		downlink: linkemu.NewBottleneck(linkemu.Downlink, conditions, seed),
	})
}

func (s *simulation) listLinkOptions() (list []send.LinkOptions) {
	for _, item := range s.links {
		list = append(list, item.options)
	}
	return list
}

func (l *emulatedLink) setConditions(now time.Duration, conditions linkemu.Conditions) {
	l.conditions = conditions
	l.uplink.SetConditions(now, conditions)
	l.downlink.SetConditions(now, conditions)
}

// measureLinks sets the result's fields about the links, at the end of the workload.
func (s *simulation) measureLinks(result *Result) {
	firstInterval := int(s.start / linkemu.IntervalLength)
	result.Links = map[string]LinkResult{}
	for index, item := range s.links {
		up, down := item.uplink.GetCounters(s.now, firstInterval), item.downlink.GetCounters(s.now, firstInterval)
		if index == 0 {
			result.Uplink, result.Downlink = up, down
		}
		use := LinkResult{TotalBytes: up.OfferedBytes + down.OfferedBytes}
		for interval, size := range up.Intervals {
			if index > 0 {
				result.Uplink.Intervals[interval] += size
				result.Downlink.Intervals[interval] += down.Intervals[interval]
			}
			use.Intervals = append(use.Intervals, size+down.Intervals[interval])
			use.Bytes += use.Intervals[interval]
		}
		result.Links[item.options.Name] = use
	}
}
