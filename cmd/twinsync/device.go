package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/edge/source"
)

func newDeviceCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "device --config FILE",
		Short: "Run a device that reads OPC UA, Modbus TCP, MQTT, or CSV or JSON Lines on standard input",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			useOneThread()
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			node := source.NewNode(configPath, command.InOrStdin(), slog.Default())
			go reloadUntilDone(ctx, func() error { return node.Reload(ctx) })
			return node.Run(ctx)
		},
	}
	addConfigFlag(command, &configPath)
	return command
}
