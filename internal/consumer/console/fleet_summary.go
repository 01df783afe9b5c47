package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

const (
	// maxDetailedSiteCount is the number of sites up to which their details follow the summary.
	maxDetailedSiteCount = 5
	// maxNamedSiteCount limits the sites that one line names.
	maxNamedSiteCount = 5
)

// urgency orders what needs attention.
type urgency uint8

const (
	urgencyUnavailable urgency = iota
	urgencyLoss
	urgencyLink
	urgencyRedundancy
	urgencyDegraded
)

// finding is a fault that any number of sites share.
type finding struct {
	urgency urgency
	text    string
}

// fleetSummary merges the states of sites.
type fleetSummary struct {
	sitesByFinding map[finding][]string
	// reasons holds, for a finding whose reason differs by site, that of its first site.
	reasons map[finding]string

	servingCount, deviceCount, streamCount int
	twins                                  map[string]*twinCounts
}

type twinCounts struct{ replicaCount, readyCount, leaderCount int }

func (s *fleetSummary) addFinding(site string, urgency urgency, text, reason string) {
	key := finding{urgency, text}
	if sites := s.sitesByFinding[key]; len(sites) == 0 {
		s.reasons[key] = reason
	} else if sites[len(sites)-1] == site {
		return
	}
	s.sitesByFinding[key] = append(s.sitesByFinding[key], site)
}

func (s *fleetSummary) addSite(site string, replicas siteReplicas) {
	newest := replicas.getNewest()
	s.deviceCount, s.streamCount = s.deviceCount+int(newest.DeviceCount), s.streamCount+int(newest.StreamCount)
	if replicas.isServing() {
		s.servingCount++
	} else {
		s.addFinding(site, urgencyUnavailable, "NO READY REPLICA", newest.Replica.GetReason())
	}
	for node, status := range replicas {
		s.addReplica(site, node, status.Replica)
	}
	for _, line := range replicas.listRedundancyFaults() {
		s.addFinding(site, urgencyRedundancy, line, "")
	}
	if line := replicas.describeClockOffset(); line != "" {
		s.addFinding(site, urgencyRedundancy, line, "")
	}
	for _, note := range replicas.listCapabilityNotes() {
		if note.isRefusal {
			s.addFinding(site, urgencyLink, note.summary, note.nodes)
		} else {
			s.addFinding(site, urgencyDegraded, note.summary, note.nodes)
		}
	}
	if forecast := newest.GatewayTotals.GetForecast(); forecast.GetLossIn() != nil {
		s.addFinding(site, urgencyLoss, "ROWS WILL BE LOST", describeForecast(forecast))
	} else if forecast != nil {
		s.addFinding(site, urgencyDegraded, "history is incomplete", describeForecast(forecast))
	}
	for _, link := range newest.Links {
		if link.State == apiv1.LinkState_LINK_STATE_DOWN || len(link.DownGateways) > 0 {
			s.addFinding(site, urgencyLink, "A LINK IS DOWN", link.Name+" "+describeLink(link))
		}
		if link.ExhaustedIn != nil {
			s.addFinding(site, urgencyLink, "A LINK'S BUDGET RUNS OUT", link.Name+" "+describeLink(link))
		}
	}
	for _, lanes := range newest.Lanes {
		for state, count := range map[string]uint32{
			"shed": lanes.Shed, "decimated": lanes.Decimated, "widened": lanes.Widened,
		} {
			if count > 0 {
				s.addFinding(site, urgencyDegraded, formatEnum(lanes.Priority, "PRIORITY_")+" lanes are "+state, "")
			}
		}
	}
	for _, refusal := range newest.Refusals {
		s.addFinding(site, urgencyDegraded, "a device was refused", refusal.Device+": "+refusal.Reason)
	}
}

func (s *fleetSummary) addReplica(site, node string, replica *apiv1.ReplicaStatus) {
	counts := cmp.Or(s.twins[node], new(twinCounts))
	s.twins[node] = counts
	counts.replicaCount++
	if replica.GetReady() {
		counts.readyCount++
	} else {
		s.addFinding(site, urgencyRedundancy, "NOT READY on "+node, replica.GetReason())
	}
	if replica.GetLeader() == node {
		counts.leaderCount++
	}
	if stalled := replica.GetStalledGateways(); len(stalled) > 0 {
		s.addFinding(site, urgencyLink, "LINK STALLED", "nothing is saved from "+strings.Join(stalled, ", "))
	}
	if refused := replica.GetIncompatibleGateways(); len(refused) > 0 {
		s.addFinding(site, urgencyLink, "GATEWAY REFUSED", "install this release on "+strings.Join(refused, ", "))
	}
}

// addGateways takes those of one site.
func (s *fleetSummary) addGateways(site string, gateways []*apiv1.GatewayHealth) {
	for _, gateway := range gateways {
		if !slices.ContainsFunc(gateways, (*apiv1.GatewayHealth).GetReporting) {
			s.addFinding(site, urgencyLink, "NO GATEWAY REPORTS", "")
		} else if !gateway.Reporting {
			s.addFinding(site, urgencyRedundancy, "GATEWAY NOT REPORTING", gateway.Gateway)
		} else if difference := gateway.GetRevision().GetDifference(); difference != "" {
			s.addFinding(site, urgencyDegraded, "a gateway differs from the plan", gateway.Gateway+" "+difference)
		}
	}
}

// printFleetSummary prints the totals, and then each fault once, with its sites, the most urgent first.
func (p *Printer) printFleetSummary(sites map[string]siteReplicas, unanswered []*apiv1.SiteError, health fleetHealth) {
	s := fleetSummary{
		sitesByFinding: map[finding][]string{}, reasons: map[finding]string{}, twins: map[string]*twinCounts{},
	}
	var devices []*apiv1.DeviceHealth
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		s.addSite(name, sites[name])
		s.addGateways(name, health.sites[name].GetGateways())
		devices = append(devices, health.sites[name].GetDevices()...)
		if sites[name].isServing() && health.getFailure(name) != "" {
			s.addFinding(name, urgencyRedundancy, "the devices' health is unknown", health.getFailure(name))
		}
	}
	for _, site := range unanswered {
		s.addFinding(site.Site, urgencyUnavailable, "NO READY REPLICA", site.Reason)
	}
	p.printText(fmt.Sprintf("%d sites, %d of them serving: %d devices, %d streams",
		len(sites)+len(unanswered), s.servingCount, s.deviceCount, s.streamCount))
	for _, node := range slices.Sorted(maps.Keys(s.twins)) {
		counts := s.twins[node]
		p.printText("  twin "+node, fmt.Sprintf("%d of %d replicas ready, leads %d",
			counts.readyCount, counts.replicaCount, counts.leaderCount))
	}
	unhealthy := p.printDeviceCounts(devices)
	if len(s.sitesByFinding)+len(unhealthy) == 0 {
		p.printText("nothing needs attention")
		return
	}
	p.printText("needs attention; 'twinsync status SITE' has the details")
	for _, key := range slices.SortedFunc(maps.Keys(s.sitesByFinding), func(a, b finding) int {
		return cmp.Or(cmp.Compare(a.urgency, b.urgency), cmp.Compare(a.text, b.text))
	}) {
		names, text := s.sitesByFinding[key], key.text
		if reason := removeControls(s.reasons[key]); reason != "" {
			text += fmt.Sprintf(" (%s: %s)", names[0], reason)
		}
		p.printText("  "+joinSiteNames(names), text)
	}
	p.printDeviceProblems(unhealthy,
		func(device *apiv1.DeviceHealth) string { return device.Site + "/" + device.Device })
}

func joinSiteNames(names []string) string {
	if len(names) <= maxNamedSiteCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedSiteCount], ", "), len(names)-maxNamedSiteCount)
}
