package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/internal/gateway"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

func newGatewayCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "gateway --config FILE",
		Short: "Run a site's gateway",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var settings config.Gateway
			if err := config.Load(configPath, &settings); err != nil {
				return err
			}
			credential, err := pki.LoadRole(settings.Credential, pki.RoleGateway)
			if err != nil {
				return err
			}
			node, err := gateway.Start(gateway.Options{
				Config: settings, Credential: credential, Logger: slog.Default(),
			})
			if err != nil {
				return err
			}
			slog.Info("gateway started", "site", credential.Site, "name", credential.Node, "address", node.GetAddress())
			supervised := supervise.Watch(command.Context(), func(fault supervise.Fault) {
				if fault.Action == supervise.Isolate {
					node.SetIsolated(fault.Enabled)
				}
			})
			reloadUntilDone(supervised, func() error {
				var changed config.Gateway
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
