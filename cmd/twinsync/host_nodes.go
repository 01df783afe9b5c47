package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/lab/localcluster"
)

// newHostNodesCommand runs a role's own command once for each configuration, all in this process.
func newHostNodesCommand() *cobra.Command {
	return &cobra.Command{
		Use:    localcluster.HostCommandName + " ROLE FILE...",
		Short:  "Run several of a fleet's links, gateways or device hosts",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			newCommand := map[string]func() *cobra.Command{
				localcluster.RoleLink: newLinkCommand, localcluster.RoleGateway: newGatewayCommand,
				localcluster.RoleDevice: newSimulateDevicesCommand,
			}[arguments[0]]
			if newCommand == nil {
				return fmt.Errorf("role %q is not link, gateway or device", arguments[0])
			}
			group, ctx := errgroup.WithContext(command.Context())
			for _, configPath := range arguments[1:] {
				node := newCommand()
				node.SetContext(ctx)
				if err := node.ParseFlags([]string{"--config", configPath}); err != nil {
					return err
				}
				group.Go(func() error {
					if err := node.RunE(node, nil); err != nil {
						return fmt.Errorf("the node of %s: %w", configPath, err)
					}
					return nil
				})
			}
			return group.Wait()
		},
	}
}
