package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/lab/netemu"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/ops/config"
)

func newEmulateNetworkCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:    netemu.CommandName + " --config FILE",
		Short:  "Run the network between a demo's nodes",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var settings netemu.Config
			if err := config.Load(configPath, &settings); err != nil {
				return err
			}
			network, err := netemu.Start(settings, slog.Default())
			if err != nil {
				return err
			}
			<-supervise.Watch(command.Context(), func(fault supervise.Fault) {
				if err := network.SetPath(fault.Path); err != nil {
					slog.Error("the path was not changed", "error", err)
				}
			}).Done()
			return network.Close()
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the configuration file that demo or bench wrote")
	return command
}
