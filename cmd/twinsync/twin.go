package main

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/heaplimit"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore"
)

func newTwinCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "twin --config FILE",
		Short: "Run a shore node, which holds one replica of each of its sites",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var settings config.Twin
			if err := config.Load(configPath, &settings); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			context.AfterFunc(ctx, exitAfterShutdownTimeout)
			go heaplimit.Run(ctx)
			var disk supervise.Disk
			node, err := shore.StartOnFS(settings, disk.NewFS(), slog.Default())
			if err != nil {
				return err
			}
			slog.Info("twin started", "data_dir", settings.DataDirectory)
			supervised := supervise.Watch(ctx, func(fault supervise.Fault) { injectTwinFault(node, &disk, fault) })
			go func() {
				<-node.Cluster.Done()
				cancel()
			}()
			reloadUntilDone(supervised, func() error {
				var changed config.Twin
				if err := config.Load(configPath, &changed); err != nil {
					return err
				}
				return node.Reload(changed)
			})
			return node.Close()
		},
	}
	addConfigFlag(command, &configPath)
	return command
}

// exitAfterShutdownTimeout ends a process whose shutdown waits for a disk that never answers. That
// loses nothing, because a node acknowledges only what is durable.
func exitAfterShutdownTimeout() {
	const shutdownTimeout = 8 * time.Second
	time.Sleep(shutdownTimeout)
	slog.Error("exiting, because the shutdown has not finished", "timeout", shutdownTimeout.String())
	os.Exit(1)
}

func injectTwinFault(node *shore.Node, disk *supervise.Disk, fault supervise.Fault) {
	switch fault.Action {
	case supervise.ClockStep:
		node.Clock.Step(time.Duration(fault.OffsetSeconds * float64(time.Second)))
	case supervise.Isolate:
		node.Cluster.SetIsolated(fault.Enabled)
	case supervise.SlowDisk:
		disk.SetSyncDelay(fault.SyncDelay)
	case supervise.Diverge:
		if err := node.InjectDivergence(fault.Device); err != nil {
			slog.Error("divergence was not injected", "device", fault.Device, "error", err)
		}
	}
}
