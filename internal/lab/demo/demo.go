// Package demo runs a local cluster for a person: it says how to read the twins, shows a status
// line, and lets the dashboard inject faults.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/ops/runfile"
)

// sampledDeviceCount is the number of devices from which the workload's figures are extrapolated.
const sampledDeviceCount = 100

// Run serves until ctx ends or, if options.Workload.Duration is set, until that has passed.
func Run(ctx context.Context, options localcluster.Options, output io.Writer) (err error) {
	// A trace ends, also in a fleet, because a row's as-of time is promised to be start_time plus its time.
	options.Workload.Endless = options.Workload.Duration == 0 && options.Workload.TraceDirectory == ""
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	options.ControlURL, options.TolerateCrashes = "http://"+listener.Addr().String(), true
	fmt.Fprintln(output, "Starting the twins, the gateways, the link emulator and the simulated devices.")
	cluster, clusterCtx, err := localcluster.Start(ctx, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := runfile.SetCurrent(cluster.DataDirectory); err != nil {
		slog.Warn("the readers' commands will not find this demo without flags", "error", err)
	}

	runCtx, stop := context.WithCancel(clusterCtx)
	defer stop()
	group, runCtx := errgroup.WithContext(runCtx)
	group.Go(func() error { return cluster.Play(runCtx) })
	group.Go(func() error { return serveControl(runCtx, cluster, listener) })
	group.Go(func() error {
		if err := printIntroduction(cluster, output); err != nil {
			return err
		}
		showStatus(runCtx, cluster, output)
		return nil
	})
	if duration := options.Workload.Duration; duration > 0 {
		cluster.SleepUntil(runCtx, duration)
		stop()
	}
	return group.Wait()
}

func printIntroduction(cluster *localcluster.Cluster, output io.Writer) error {
	site := cluster.Sites[0]
	w, link := site.Workload, site.Workload.Scenario.Link
	deviceCount, streamCount := cluster.Fleet.CountDevices()
	if cluster.Fleet.IsSingleSite {
		fmt.Fprintf(output, "\n%d devices, %d streams, over %v kbps with %v ms delay and %v%% loss, %s.\n\n",
			deviceCount, streamCount, link.RateKbps, link.DelayMs, link.LossPercent,
			localcluster.DescribeStart(site.IsTrained))
	} else {
		fmt.Fprintf(output, "\n%d sites, %d devices, %d streams, on %d twins.\n\n", len(cluster.Sites), deviceCount,
			streamCount, len(cluster.TwinNames))
	}
	fmt.Fprintf(output, "  Dashboard  %s/#token=%s\n", cluster.ReaderURLs[0], cluster.Token)
	fmt.Fprintf(output, "  Processes  %s\n", filepath.Join(cluster.DataDirectory, runfile.Name))
	stream := site.Name + "/" + w.Devices[0].Name + "/" + w.Devices[0].Channels[0].Name
	fmt.Fprintf(output, "  Read       twinsync get %s\n\n", quoteForShell(stream))
	fmt.Fprintf(output,
		"  curl -H 'Authorization: Bearer %s' -H 'Content-Type: application/json' \\\n    -d %s %s%s\n\n",
		cluster.Token, quoteForShell(fmt.Sprintf(`{"streams": [%q]}`, stream)), cluster.ReaderURLs[0],
		twinsyncv1connect.TwinServiceGetValuesProcedure)
	if cluster.Fleet.IsSingleSite {
		figures, err := w.MeasureHold(min(len(w.Devices), sampledDeviceCount))
		if err != nil {
			return err
		}
		fmt.Fprintln(output, figures)
	}
	fmt.Fprint(output, "Press Ctrl-C to stop.\n\n")
	return nil
}

// quoteForShell keeps a trace's device and channel names text in a command that the user pastes.
func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
