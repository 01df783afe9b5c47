package console

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// statusTimeout is how long one node may take to answer.
const statusTimeout = 3 * time.Second

// siteReplicas holds the statuses of one site by node.
type siteReplicas map[string]*apiv1.SiteStatus

func (r siteReplicas) getNewest() (newest *apiv1.SiteStatus) {
	for _, status := range r {
		if newest == nil || status.Replica.GetAppliedIndex() > newest.Replica.GetAppliedIndex() {
			newest = status
		}
	}
	return newest
}

func (r siteReplicas) isServing() bool {
	for _, status := range r {
		if status.Replica.GetReady() {
			return true
		}
	}
	return false
}

// PrintStatus asks every node for the sites that match site. It prints a summary of several sites, and the details of a
// few, or with JSON each replica that answered. It fails unless every site has a ready replica.
func (p *Printer) PrintStatus(ctx context.Context, options client.Options, site string) error {
	sites, failures := collectStatuses(ctx, options, site)
	if len(sites) == 0 {
		return errors.Join(failures...)
	}
	names, unanswered := slices.Sorted(maps.Keys(sites)), listUnansweredSites(sites, failures)
	unready := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return sites[name].isServing() })
	var health fleetHealth
	if !p.isJSON && len(unready) < len(names) {
		health = collectHealth(ctx, options, site)
	}
	if !p.isJSON && len(names) > 1 {
		p.printFleetSummary(sites, unanswered, health)
	}
	if p.isJSON || len(names) <= maxDetailedSiteCount {
		for _, name := range names {
			p.printSite(sites[name])
			if sites[name].isServing() {
				p.printHealthSummary(health, name)
			}
		}
	}
	if !p.isJSON {
		p.printTwins(ctx, options)
	}
	for _, err := range failures {
		p.printText("# " + failover.GetMessage(err))
	}
	for _, missing := range unanswered {
		unready = append(unready, missing.Site)
	}
	if len(unready) > 0 {
		return fmt.Errorf("no replica is ready for: %s", joinSiteNames(unready))
	}
	return nil
}

// listUnansweredSites returns the sites that failures name, and of which no node has sent a status.
func listUnansweredSites(sites map[string]siteReplicas, failures []error) (unanswered []*apiv1.SiteError) {
	isListed := map[string]bool{}
	for _, err := range failures {
		if partial, isPartial := errors.AsType[*client.PartialError](err); isPartial {
			for _, missing := range partial.Sites {
				if sites[missing.Site] == nil && !isListed[missing.Site] {
					unanswered, isListed[missing.Site] = append(unanswered, missing), true
				}
			}
		}
	}
	return unanswered
}

// collectStatuses returns the statuses by site and node.
func collectStatuses(
	ctx context.Context, options client.Options, site string,
) (map[string]siteReplicas, []error) {
	replies, failures := make([][]*apiv1.SiteStatus, len(options.URLs)), make([]error, len(options.URLs))
	var group sync.WaitGroup
	for index, url := range options.URLs {
		group.Go(func() {
			c, err := client.New(client.Options{
				URLs: []string{url}, Token: options.Token, TLSConfig: options.TLSConfig, Timeout: statusTimeout,
			})
			failures[index] = err
			if err == nil {
				defer c.Close()
				replies[index], failures[index] = c.GetStatus(ctx, site)
			}
		})
	}
	group.Wait()
	replicasBySite := map[string]siteReplicas{}
	for _, status := range slices.Concat(replies...) {
		if replicasBySite[status.Site] == nil {
			replicasBySite[status.Site] = siteReplicas{}
		}
		replicasBySite[status.Site][status.Replica.GetNode()] = status
	}
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return replicasBySite, slices.CompactFunc(failures, func(a, b error) bool { return a.Error() == b.Error() })
}

func (p *Printer) printSite(replicas siteReplicas) {
	newest := replicas.getNewest()
	p.printText(fmt.Sprintf("site %s: %d devices, %d streams, cluster time %s, epoch %s",
		newest.Site, newest.DeviceCount, newest.StreamCount, formatTime(newest.Time), newest.Epoch))
	for _, node := range slices.Sorted(maps.Keys(replicas)) {
		replica, state := replicas[node].Replica, "ready"
		if !replica.GetReady() {
			state = "NOT READY: " + replica.GetReason()
		}
		if stalled := replica.GetStalledGateways(); len(stalled) > 0 {
			state += "; LINK STALLED: nothing is saved from " + strings.Join(stalled, ", ")
		}
		if refused := replica.GetIncompatibleGateways(); len(refused) > 0 {
			state += "; GATEWAY REFUSED: install this release on " + strings.Join(refused, ", ")
		}
		p.printRow(replicas[node], "  replica "+node,
			fmt.Sprintf("%s, term %d, applied %d, %s", replica.GetRole(), replica.GetTerm(), replica.GetAppliedIndex(),
				state))
	}
	for _, line := range replicas.listRedundancyFaults() {
		p.printText("  redundancy", line)
	}
	for _, note := range replicas.listCapabilityNotes() {
		p.printText("  upgrade", note.String())
	}
	if line := replicas.describeClockOffset(); line != "" {
		p.printText("  clocks", line)
	}
	if totals := newest.GatewayTotals; totals != nil {
		p.printText("  link", fmt.Sprintf("%d of %d kbps, %d rows to backfill on %d of %d devices, reported %s ago",
			totals.SendKbps, totals.CapacityKbps, totals.BackfillPending, totals.DeviceCount, newest.DeviceCount,
			formatDuration(totals.Age)))
		if totals.Forecast != nil {
			p.printText("  history", describeForecast(totals.Forecast))
		}
	}
	for _, link := range newest.Links {
		p.printText("  link "+link.Name, describeLink(link))
	}
	for _, gateway := range newest.Gateways {
		if gateway.Superseded {
			p.printText("  gateway "+gateway.Name,
				fmt.Sprintf("another gateway reports its devices, reported %s ago", formatDuration(gateway.Age)))
			continue
		}
		p.printText("  gateway "+gateway.Name,
			fmt.Sprintf(
				"%d devices, %d of %d kbps, %d rows to backfill, %d rows lost, %d timestamps refused, reported %s ago",
				gateway.DeviceCount, gateway.SendKbps, gateway.CapacityKbps, gateway.BackfillPending, gateway.SpoolLost,
				gateway.TimestampsRefused, formatDuration(gateway.Age)))
		if slices.ContainsFunc(newest.Models, hasModel) && gateway.DeviceCount > 0 {
			p.printText("  models at "+gateway.Name,
				fmt.Sprintf("save about %d%% of the live bits of bounded samples", gateway.ModelSavingPercent))
		}
		if gateway.ClaimantsRefused > 0 {
			p.printText("  refused at "+gateway.Name,
				fmt.Sprintf("%d connections of a device whose name was in use; the gateway's log names it",
					gateway.ClaimantsRefused))
		}
	}
	for _, lanes := range newest.Lanes {
		p.printText("  "+formatEnum(lanes.Priority, "PRIORITY_")+" lanes",
			fmt.Sprintf("%d widened, %d decimated, %d shed", lanes.Widened, lanes.Decimated, lanes.Shed))
	}
	for _, model := range newest.Models {
		p.printText("  model", describeModel(model))
	}
	counters := newest.Counters
	p.printText("  readings", fmt.Sprintf("%d live, %d corrections, %d backfilled, %d late, %d in the future",
		counters.GetReadings(), counters.GetCorrections(), counters.GetBackfillReadings(), counters.GetLateReadings(),
		counters.GetFutureReadings()))
	p.printText("  segments",
		fmt.Sprintf("%d keyframes, %d divergences, %d local repairs", counters.GetKeyframes(),
			counters.GetDivergences(), counters.GetLocalRepairs()))
	for _, refusal := range newest.Refusals {
		p.printText("  refused "+refusal.Device, formatTime(refusal.Time)+" "+refusal.Reason)
	}
}

func hasModel(model *apiv1.ModelStatus) bool { return model.Model != "" }

func describeForecast(forecast *apiv1.HistoryForecast) string {
	text := "incomplete, with no forecast until the backlog shrinks"
	if forecast.CompleteIn != nil {
		text = "complete in about " + formatDuration(forecast.CompleteIn)
	}
	if forecast.LossIn != nil {
		text += "; ROWS WILL BE LOST in about " + formatDuration(forecast.LossIn) + ", when a spool is full"
	}
	return text
}

func describeModel(model *apiv1.ModelStatus) string {
	text := fmt.Sprintf("%d devices with the %d channels of %s: ",
		model.DeviceCount, model.ChannelCount, model.FirstDevice)
	if model.Model == "" {
		text += "none"
	} else {
		text += fmt.Sprintf("%s, saved %s ago, used by %d of %d lanes", model.Model, formatDuration(model.Age),
			model.ModelLaneCount, model.LaneCount)
	}
	if model.TrainingNode != "" {
		text += fmt.Sprintf("; training %s on %s",
			formatEnum(model.TrainingState, "TRAINING_STATE_"), model.TrainingNode)
	}
	if model.TrainingReason != "" {
		text += ": " + model.TrainingReason
	}
	return text
}
