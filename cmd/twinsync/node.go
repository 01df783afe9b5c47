package main

import (
	"context"
	"log/slog"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/base/hangup"
)

// addConfigFlag adds the flag that names a node's configuration file.
func addConfigFlag(command *cobra.Command, path *string) {
	// This replaces the root command's hook, which releases SIGHUP.
	command.PersistentPreRun = func(*cobra.Command, []string) {}
	command.Flags().StringVar(path, "config", "config.yaml", "the node's configuration file; SIGHUP reloads it")
}

// useOneThread is for a node that needs far less than a core, where waking further threads costs
// more than its work; see journal/decisions/field-sources.md. The GOMAXPROCS variable overrides it.
func useOneThread() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}

// reloadUntilDone calls reload at each SIGHUP until ctx ends. After a failed reload the node
// keeps its configuration.
func reloadUntilDone(ctx context.Context, reload func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangup.Signals:
			if err := reload(); err != nil {
				slog.Error("configuration was not reloaded", "error", err)
			} else {
				slog.Info("configuration reloaded")
			}
		}
	}
}
