// Command twinsync runs every kind of node, the demo, the benchmark and the readers' commands.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/build"
	"twinsync.example/twinsync/internal/base/hangup"
)

func main() {
	var level slog.Level
	if err := level.UnmarshalText([]byte(cmp.Or(os.Getenv("TWINSYNC_LOG_LEVEL"), "info"))); err != nil {
		fmt.Fprintln(os.Stderr, "twinsync: TWINSYNC_LOG_LEVEL must be debug, info, warn or error:", err)
		os.Exit(1)
	}
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal the default handler returns, so a second one ends a slow shutdown.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "twinsync:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "twinsync",
		Short:         "Live twins of sensor streams, within a stated error bound, over a slow and lossy link",
		Version:       build.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		// A command that reloads nothing ends with its terminal.
		PersistentPreRun: func(*cobra.Command, []string) { hangup.Release() },
	}
	root.AddCommand(
		// One line per command, in alphabetical order.
		newAggregateCommand(),
		newAnnouncementsCommand(),
		newApplyCommand(),
		newAuditCommand(),
		newBackupCommand(),
		newBenchCommand(),
		newConditionCommand(),
		newDemoCommand(),
		newDeviceCommand(),
		newEmulateNetworkCommand(),
		newEvalCommand(),
		newGatewayCommand(),
		newGetCommand(),
		newAlarmCommand(),
		newSitesCommand(),
		newGuardCommand(),
		newHistoryCommand(),
		newIdentifyCommand(),
		newInitCommand(),
		newLeaseCommand(),
		newLinkCommand(),
		newProbeCommand(),
		newRecoverCommand(),
		newRestoreCommand(),
		newRolloutCommand(),
		newSimulateCommand(),
		newSimulateDevicesCommand(),
		newSparkplugCommand(),
		newStatusCommand(),
		newStreamsCommand(),
		newTwinCommand(),
		newWatchCommand(),
	)
	return root
}
