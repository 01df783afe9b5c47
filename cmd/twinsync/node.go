package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"
)

// hangups receives the process's SIGHUP.
var hangups = make(chan os.Signal, 1)

// addConfigFlag adds the flag that names a node's configuration file.
func addConfigFlag(command *cobra.Command, path *string) {
	// Without a handler, a SIGHUP that arrives while the node starts would end it.
	command.PreRun = func(*cobra.Command, []string) { signal.Notify(hangups, syscall.SIGHUP) }
	command.Flags().StringVar(path, "config", "config.yaml", "the node's configuration file; SIGHUP reloads it")
}

// useOneThread is for a node that needs far less than a core, where waking further threads costs
// more than its work; see journal/field-sources.md. The GOMAXPROCS variable overrides it.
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
		case <-hangups:
			if err := reload(); err != nil {
				slog.Error("configuration was not reloaded", "error", err)
			} else {
				slog.Info("configuration reloaded")
			}
		}
	}
}
