package demo

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/schema"
)

const (
	statusInterval = time.Second
	// replicaTimeout keeps the line moving while a replica is paused.
	replicaTimeout = 700 * time.Millisecond
)

// statusLine remembers the counters of the previous line, because rates are differences.
type statusLine struct {
	site        *localcluster.Site
	linkTime    time.Time
	uplinkBytes int64
	counters    *apiv1.Counters
}

// showStatus prints events as they are played, and a status line that a terminal shows in place.
func showStatus(ctx context.Context, cluster *localcluster.Cluster, output io.Writer) {
	line := &statusLine{site: cluster.Sites[0]}
	line.describeLink(ctx)
	eventCount := 0
	for cluster.SleepUntil(ctx, time.Since(cluster.StartTime).Truncate(statusInterval)+statusInterval) {
		text := fmt.Sprintf("%4.0f s  ", time.Since(cluster.StartTime).Seconds())
		if cluster.Fleet.IsSingleSite {
			text += line.describeLink(ctx) + "  " + line.describeTwins(ctx)
		} else {
			text += describeFleet(ctx, cluster)
		}
		if ctx.Err() != nil {
			break
		}
		prefix, suffix := "", "\n"
		if width := getTerminalWidth(output); width > 0 {
			prefix = "\r\x1b[K"
			suffix = ""
			text = text[:min(len(text), width-1)]
		}
		for _, record := range cluster.ListEvents()[eventCount:] {
			fmt.Fprintf(output, "%s%4.0f s  %v\n", prefix, record.AtS, record)
			eventCount++
		}
		fmt.Fprint(output, prefix, text, suffix)
	}
	fmt.Fprintln(output, "\nStopping.")
}

// getTerminalWidth returns 0 if output is not a terminal.
func getTerminalWidth(output io.Writer) (width int) {
	if file, isFile := output.(*os.File); isFile {
		width, _, _ = term.GetSize(int(file.Fd()))
	}
	return width
}

func (s *statusLine) describeLink(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, statusInterval)
	defer cancel()
	status, err := s.site.Links[0].GetStatus(ctx, linkemu.NoIntervals)
	if err != nil {
		return "link emulator unreachable"
	}
	kbps := 8 * float64(status.Uplink.OfferedBytes-s.uplinkBytes) / time.Since(s.linkTime).Seconds() / 1000
	s.linkTime, s.uplinkBytes = time.Now(), status.Uplink.OfferedBytes
	if status.Link.UplinkDown || status.Link.DownlinkDown {
		return "link down"
	}
	return fmt.Sprintf("link %4.0f/%.0f kbps", kbps, status.Link.RateKbps)
}

func (s *statusLine) describeTwins(ctx context.Context) string {
	var status *apiv1.SiteStatus
	var overview *apiv1.GetOverviewResponse
	readyCount, lag := 0, ""
	for index, replica := range s.site.Replicas {
		replicaCtx, cancel := context.WithTimeout(ctx, replicaTimeout)
		replicaStatus, err := s.site.GetReplicaStatus(replicaCtx, index)
		if err == nil {
			readyCount++
		}
		if err == nil && overview == nil {
			if response, err := replica.GetOverview(replicaCtx, &apiv1.GetOverviewRequest{}); err == nil {
				status = replicaStatus
				overview = response
				channel := findLagChannel(s.site)
				lag = describeLag(replicaCtx, replica, channel.Priority.String(), s.site.Name+"/*/"+channel.Name)
			}
		}
		cancel()
	}
	if overview == nil {
		return "no replica answers"
	}
	return lag + "  " + strings.Join(s.listFigures(status, overview, readyCount), "  ")
}

// findLagChannel returns the first of the site's first device's channels with the highest priority.
func findLagChannel(site *localcluster.Site) schema.Channel {
	return slices.MinFunc(site.Workload.Devices[0].Channels, func(a, b schema.Channel) int {
		return cmp.Compare(a.Priority, b.Priority)
	})
}

// describeFleet counts the twins that serve all of their sites, and reads one stream of each site.
func describeFleet(ctx context.Context, cluster *localcluster.Cluster) string {
	var streams []string
	for _, site := range cluster.Sites {
		streams = append(streams, site.Name+"/"+site.Workload.Devices[0].Name+"/"+findLagChannel(site).Name)
	}
	servingCount, lag := 0, "lag unknown"
	for index, twin := range cluster.Replicas {
		twinCtx, cancel := context.WithTimeout(ctx, replicaTimeout)
		if cluster.CheckServing(twinCtx, index) == nil {
			if servingCount++; servingCount == 1 {
				lag = describeLag(twinCtx, twin, "site", streams...)
			}
		}
		cancel()
	}
	return fmt.Sprintf("%s  twins %d/%d", lag, servingCount, len(cluster.Replicas))
}

// describeLag compares as-of times with this machine's clock. The twins' ages are upper bounds,
// which exceed the lag by the uncertainty of the clock mapping.
func describeLag(
	ctx context.Context, twin twinsyncv1connect.TwinServiceClient, label string, patterns ...string,
) string {
	response, _ := twin.GetValues(ctx, &apiv1.GetValuesRequest{Streams: patterns})
	var lags []int64
	for _, value := range response.GetValues() {
		if value.GetAsOf() != nil {
			lags = append(lags, time.Since(value.GetAsOf().AsTime()).Milliseconds())
		}
	}
	if len(lags) == 0 {
		return "lag unknown"
	}
	slices.Sort(lags)
	return fmt.Sprintf("%v lag %d ms (max %d)", label, lags[len(lags)/2], lags[len(lags)-1])
}

func (s *statusLine) listFigures(
	status *apiv1.SiteStatus, overview *apiv1.GetOverviewResponse, readyCount int,
) []string {
	var widenedCount, staleCount uint32
	for _, device := range overview.GetDevices() {
		widenedCount, staleCount = widenedCount+device.GetWidenedCount(), staleCount+device.GetStaleCount()
	}
	var figures []string
	counters := status.GetCounters()
	if counters.GetReadings() > s.counters.GetReadings() {
		share := float64(
			counters.GetCorrections()-s.counters.GetCorrections()) / float64(
			counters.GetReadings()-s.counters.GetReadings())
		figures = append(figures, fmt.Sprintf("suppressed %.1f%%", 100*(1-share)))
		s.counters = counters
	}
	figures = append(figures,
		fmt.Sprintf("widened %d  stale %d  replicas %d/%d", widenedCount, staleCount, readyCount,
			len(s.site.Replicas)))
	if pendingCount := status.GetGatewayTotals().GetBackfillPending(); pendingCount > 0 {
		figures = append(figures, fmt.Sprintf("backfill %d rows", pendingCount))
	}
	return figures
}
